// The part of a relay that exists once, on worker 0: it runs the router and the mesh clock, decides which trunks exist,
// and tells every worker the results.
#pragma once

#include <map>

#include "clock/mesh_clock.h"
#include "relay/mailbox.h"
#include "relay/region_pair_exchange.h"
#include "relay/relay_status.h"
#include "relay/trunk_table.h"
#include "routing/router.h"
#include "wire/relay_messages.h"

namespace wovenline {

class Coordinator final : private RouterOutput, private RegionPairOutput {
 public:
  Coordinator(WorkerContext& worker, MeshTime wall_time);

  // Events from the workers that own the lanes. A lane's round_trip_time is its minimum; its delay is not set.
  void open_lane(const LaneSession& session);
  void close_lane(LaneKey key);
  void update_lane(LaneKey key, const LinkMeasurement& measurement);
  void submit_report(const LaneReportMessage& message);
  void redial_lane(LaneKey key);
  // Replaces a lane whose key is retired, even if only the neighbour needs it.
  void rekey_lane(LaneKey key);
  void receive_trunk_message(RelayId neighbour, Bytes message);

  MeshClock& access_clock() { return clock_; }
  // For calls into the router; the next poll runs it.
  Router& access_router();

  // Returns the next timeout.
  Instant poll();
  void fill_status(RelayStatus& status) const;

 private:
  struct Neighbour {
    // Set while the router requests the trunk.
    std::optional<RelayContact> requested_contact;
    // The last time at which either end requested the trunk or it carried media.
    Instant last_needed_time;
    // The lanes that this end sends on once they are open, and the limit that the handshake settled.
    uint8_t lane_count = 1;
    uint8_t max_lane_count = 1;
    // The open lanes, by index.
    std::map<uint8_t, LinkMeasurement> lanes;
    LinkMeasurement measurement;
    NeighbourView view;
    Instant next_heartbeat_time = kNever;
  };

  void send_routing_message(RelayId neighbour, Bytes message) override;
  void request_neighbour(const RelayContact& contact) override;
  void release_neighbour(RelayId neighbour) override;
  void send_report(RelayId relay, const LaneReportMessage& message) override;
  void send_allocation(RelayId relay, const AllocationMessage& message) override;

  LinkMeasurement merge_lanes(RelayId id, const Neighbour& neighbour) const;
  void update_lane_count(RelayId id, Neighbour& neighbour);
  void publish_neighbour(RelayId id, Neighbour& neighbour);
  // Null for a relay that the topology does not list.
  const std::string* find_region(RelayId id) const;
  std::vector<RelayId> list_usable_neighbours(const std::string& region) const;
  void probe_trunks_after_failure(RelayId id, bool had_media);
  void update_region_peers();
  void dial_lane(LaneKey key, const RelayContact& contact);
  void receive_report(RelayId sender, const LaneReportMessage& message);
  void apply_allocation(const AllocationMessage& message);
  void run_heartbeats();
  void send_heartbeat(RelayId id, const Neighbour& neighbour);
  void send_trunk_message(RelayId neighbour, TrunkMessageType type, Bytes body);
  bool is_in_other_region(RelayId id) const;
  void publish_clock();
  void post_to_lane(LaneKey key, std::function<void(Worker&, LaneKey)> task);

  WorkerContext& worker_;
  Router router_;
  MeshClock clock_;
  RegionPairExchange region_pairs_;
  std::map<RelayId, Neighbour> neighbours_;
  std::shared_ptr<const Topology> topology_;
  Instant router_timeout_ = kDistantPast;
  Instant saturation_time_ = kDistantPast;
  Instant full_probe_time_ = kDistantPast;
  Instant heartbeat_timeout_ = kDistantPast;
  Instant clock_timeout_ = kDistantPast;
  bool has_clock_ = false;
};

}  // namespace wovenline
