// The part of a relay that exists once, on a thread of its own: it runs the router, decides which
// trunks exist, and publishes the results for the workers.
#pragma once

#include <map>

#include "relay/lane_placement.h"
#include "relay/lane_set.h"
#include "relay/region_pair_exchange.h"
#include "relay/stall_detector.h"
#include "relay/thread_context.h"
#include "routing/router.h"
#include "wire/relay_messages.h"

namespace wovenline {

class Coordinator final : private RouterOutput, private RegionPairOutput {
 public:
  Coordinator(SharedState& shared, Instant start_time);

  // Returns the next timeout.
  Instant poll(Instant now);

 private:
  struct Neighbour {
    LaneSet lanes;
    LanePlacement placement;
    // Set while the router requests the trunk.
    std::optional<RelayContact> requested_contact;
    // The last time at which either end requested the trunk or it carried media.
    Instant last_needed_time;
    Instant idle_time = kDistantPast;
    LinkMeasurement measurement;
    NeighbourView view;
    Instant next_heartbeat_time = kNever;
  };

  void send_routing_message(RelayId neighbour, Bytes message) override;
  void request_neighbour(const RelayContact& contact) override;
  void release_neighbour(RelayId neighbour) override;
  void send_report(RelayId relay, const LaneReportMessage& message) override;
  void send_allocation(RelayId relay, const AllocationMessage& message) override;

  void handle_message(const LaneOpened& message);
  void handle_message(const LaneClosed& message);
  void handle_message(const LaneMeasured& message);
  void handle_message(const SubmitLaneReport& message);
  void handle_message(const RedialLane& message);
  void handle_message(const RekeyLane& message);
  void handle_message(const TrunkMessageReceived& message);
  void handle_message(const RequestPath& message);

  // For calls into the router; the next poll runs it.
  Router& access_router();
  void read_inputs();
  void poll_router();
  void publish_views();
  void publish_status();
  void redial_lane(LaneKey key);
  // Dials from that worker, which then takes the lane over. By default it is the lane's own, unless that is stalled.
  void dial_lane(LaneKey key, const RelayContact& contact, std::optional<size_t> worker_index = std::nullopt);
  void cancel_dials(RelayId id, LaneMask lanes);
  void set_dial_worker(LaneKey key, size_t worker_index);
  // Starts a new session of a lane, even if only the neighbour needs it.
  void replace_session(LaneKey key, std::optional<size_t> worker_index = std::nullopt);
  void balance_workers();
  LaneMask find_stalled_lanes(const Neighbour& neighbour) const;
  Neighbour& find_or_add_neighbour(RelayId id);
  template <typename Message>
  void post_to_lanes(RelayId id, LaneMask lanes);
  template <typename Message>
  void post_to_lane(Message message);
  void check_workers();
  uint8_t choose_min_lane_count(Neighbour& neighbour);
  void publish_neighbour(RelayId id, Neighbour& neighbour);
  // Null for a relay that the topology does not list.
  const std::string* find_region(RelayId id) const;
  std::vector<RelayId> list_usable_neighbours(const std::string& region) const;
  void probe_trunks_after_failure(RelayId id, bool had_media);
  void update_region_peers();
  void receive_report(RelayId sender, const LaneReportMessage& message);
  void apply_allocation(const AllocationMessage& message);
  void run_heartbeats();
  void send_heartbeat(RelayId id, const Neighbour& neighbour);
  void send_trunk_message(RelayId neighbour, TrunkMessageType type, Bytes body);

  ThreadContext context_;
  std::vector<CoordinatorMessage> inbox_;
  Published<std::vector<RelayContact>>::Reader members_reader_{context_.shared.members};
  Published<TrafficPolicy>::Reader policy_reader_{context_.shared.policy};
  Router router_;
  RegionPairExchange region_pairs_;
  StallDetector stall_detector_;
  WorkerBalancer balancer_{context_.shared.loads, context_.now};
  std::map<RelayId, Neighbour> neighbours_;
  std::shared_ptr<const Topology> topology_;
  Instant router_timeout_ = kDistantPast;
  Instant saturation_time_ = kDistantPast;
  Instant full_probe_time_ = kDistantPast;
  Instant heartbeat_timeout_ = kDistantPast;
  Instant status_timeout_ = kDistantPast;
  Instant stall_check_timeout_ = kDistantPast;
  Instant media_time_ = kDistantPast;
  bool has_new_views_ = false;
  // Whether the relay drains, and whether it does so before its exit.
  std::pair<bool, bool> drain_state_;
};

}  // namespace wovenline
