// A relay's routing control plane: neighbour choice, the link-state database and its dissemination.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <span>
#include <vector>

#include "routing/advertiser.h"
#include "routing/gap_repairer.h"
#include "routing/neighbour_manager.h"

namespace wovenline {

struct RouterConfig {
  RelayContact self;
  // Any subset of the mesh. Other members are learned from link state and from the control nodes.
  std::vector<RelayContact> seeds;
};

class Router {
 public:
  Router(const RouterConfig& config, Instant now, uint64_t seed);
  Router(const Router&) = delete;
  Router& operator=(const Router&) = delete;

  // members is the whole list of the control nodes.
  void add_members(Instant now, std::span<const RelayContact> members);
  // Called at once when `usable` changes, every 100 ms for a trunk that carries media, and every second otherwise.
  void update_link(Instant now, const LinkMeasurement& measurement);
  // Called for each new trunk session, before update_link. The neighbour may have restarted and lost its database.
  void notify_trunk_established(Instant now, RelayId neighbour);
  // Returns false if message is malformed.
  bool receive_message(Instant now, RelayId neighbour, Bytes message);
  // Media for destination has no working path, so other relay pairs are worth probing.
  void request_path(Instant now, RelayId destination);
  // Tells the mesh to move transit traffic and callers away from this relay.
  void set_draining(Instant now, bool is_draining, bool is_stopping = false);
  void set_policy(Instant now, std::shared_ptr<const TrafficPolicy> policy);
  // Called on a change. Other relays prefer routes that do not transit a saturated one.
  void set_cpu_load(Instant now, double load, bool is_saturated) { advertiser_.set_cpu_load(now, load, is_saturated); }
  void set_clock_precise(Instant now, bool is_precise) { advertiser_.set_clock_precise(now, is_precise); }

  // Returns the next timeout. Any other call can bring it forward, so poll follows each batch of calls.
  Instant poll(Instant now, RouterOutput& output);
  // Never null. The pointer changes only in poll.
  std::shared_ptr<const Topology> get_topology() const { return topology_; }

 private:
  struct DeferredUpdate {
    RelayId source = kNoRelay;
    AdvertUpdate update;
  };

  RegionSlot get_region(RelayId relay) const;
  void invalidate_topology(Instant now, Urgency urgency);
  void publish_topology(Instant now);
  void publish_advert(Instant now);
  void synchronize_neighbour(Instant now, RelayId neighbour);
  void send_region_adverts(Instant now, RelayId neighbour);
  void forward_update(Instant now, RelayId source, const AdvertUpdate& update, Version previous_version);
  void handle_record(Instant now, RelayId neighbour, const AdvertUpdate& update);
  void handle_record(Instant now, RelayId neighbour, const VersionNotice& notice);
  void handle_record(Instant now, RelayId neighbour, const AdvertRequest& request);
  void handle_record(Instant now, RelayId neighbour, const DigestRequest& request);
  void handle_record(Instant now, RelayId neighbour, const PathRequest& request);

  RelayId self_;
  LinkStateDatabase database_;
  Advertiser advertiser_;
  FloodingQueue flooding_queue_;
  GapRepairer gap_repairer_;
  NeighbourManager neighbour_manager_;
  // The neighbours that need a full advert.
  std::set<RelayId> new_sessions_;
  // Gets the adverts of this region together with the next own one, which has the link that their trees need.
  RelayId reconnecting_neighbour_ = kNoRelay;
  // Urgent full adverts that are applied and not yet forwarded, by origin.
  std::map<RelayId, DeferredUpdate> deferred_updates_;
  Instant deferred_forward_time_ = kNever;
  std::vector<RelayId> children_;
  std::shared_ptr<const TrafficPolicy> policy_;
  std::shared_ptr<const Topology> topology_;
  Instant last_topology_time_;
  Instant next_topology_time_;
  Instant plane_claim_time_ = kNever;
};

}  // namespace wovenline
