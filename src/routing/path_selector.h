// One worker's path choice: splits the flows that enter here over paths, checks those paths, and finds detours.
#pragma once

#include <deque>
#include <memory>

#include "common/random.h"
#include "routing/bottleneck_table.h"
#include "routing/detour_cache.h"
#include "routing/ingress_rates.h"
#include "routing/silent_route_log.h"

namespace wovenline {

// An end-to-end check. The relay sends it along route, without detours, and the egress echoes it.
struct PathProbe {
  uint32_t probe_id = 0;
  Route route;
};

struct PathProbeResult {
  uint32_t probe_id = 0;
  // False if a relay on the route reported that it cannot forward the probe.
  bool delivered = false;
  Priority priority_limit = kNoPriorityLimit;
};

class PathSelector {
 public:
  PathSelector(const PathSelectorConfig& config, RelayId self, uint64_t seed);
  ~PathSelector();

  void set_topology(std::shared_ptr<const Topology> topology);
  // Local knowledge of a first hop, which is ahead of the topology. Neighbours are usable until reported otherwise.
  void set_neighbour_usable(Instant now, RelayId neighbour, bool usable);

  // Called for every packet that enters the mesh here for another relay, shed ones included. Returns null if egress
  // is unreachable. The result is valid until the next call of any method. On a path longer than max_delay, the flow is
  // late. No optional move takes it there, and it ignores a policy that would.
  const PathChoice* select_path(Instant now, RelayId egress, uint64_t flow_hash, Priority priority, size_t size,
                                Duration max_delay = Duration::max());

  // The cheapest way on to destination for a packet that has crossed `crossed`, which ends with this relay. It repeats
  // no relay, stays within kMaxRouteLength and does not start with a hop to avoided_next_hop, which may be kNoRelay.
  // flow_hash chooses among disjoint detours of similar cost. Results are cached, because this runs for every packet
  // while a hop is suspect.
  std::optional<Detour> find_detour(Instant now, const Route& crossed, RelayId destination, RelayId avoided_next_hop,
                                    uint64_t flow_hash = 0);

  // The same for a video packet whose next hop on route has failed. It takes only a detour that is known to have
  // capacity, because video that overflows a narrow detour destroys the audio that needs it.
  std::optional<Detour> find_video_detour(Instant now, const Route& route, size_t hop_index, RelayId destination,
                                          uint64_t flow_hash);

  // A second route for audio with time_left, if a failover of path would come after the deadline. It shares no relay
  // with path where possible, and no region pair if there is time. Its last transit relay is one of standbys, which
  // is near the egress, so it notices the egress's failure quickly and can deliver in its place.
  std::optional<Detour> find_protection_route(Instant now, const PathChoice& path, const AttachmentList& standbys,
                                              Duration time_left);

  // The send time of the newest probe that egress has answered, on any path. Only the egresses of flows that enter here
  // are probed; for any other it is kDistantPast.
  Instant get_egress_alive_time(RelayId egress) const;
  // The send time of the newest probe that route has answered. nullopt if route is no candidate, and so has no probes.
  std::optional<Instant> find_route_alive_time(const Route& route) const;
  bool offers_duplicates() const { return config_.offer_duplicates; }
  void record_probe_result(Instant now, const PathProbeResult& result);
  std::vector<Route> collect_suspect_groups(Instant now) { return silent_routes_.collect_suspect_groups(now); }
  void add_suspects(Instant now, const Route& group);
  // See BottleneckNotice.
  void record_bottleneck(Instant now, RelayId from, RelayId to, const BottleneckLoad& load);
  // Appends the probes that are due, and moves flows between paths.
  void poll(Instant now, std::vector<PathProbe>& probes);
  // Cheap; kNever while no path is in use or silent.
  Instant get_next_timeout() const { return next_tick_time_; }
  // Searches then draw on budget, which outlives the selector.
  void set_recovery_budget(RecoveryBudget& budget) {
    finder_.set_recovery_budget(budget);
    policy_free_finder_.set_recovery_budget(budget);
  }
  // For a relay with several workers. rates outlives the selector.
  void share_ingress_rates(IngressRates& rates, size_t worker_index) {
    ingress_rates_ = &rates;
    worker_index_ = worker_index;
  }
  // Likewise.
  void share_searches(SearchCache& cache) { finder_.set_search_cache(cache); }
  uint64_t get_searched_link_count() const { return finder_.get_searched_link_count(); }

 private:
  struct Egress;
  struct SentProbe {
    Route route;
    Instant send_time;
    bool ignores_policy = false;
  };

  Egress* find_egress(RelayId relay, bool ignores_policy = false) const;
  // Adds the egress or updates its metrics as needed. Returns null if relay is no live member.
  Egress* activate_egress(Instant now, RelayId relay, bool ignores_policy);
  Egress* add_egress(Instant now, RelayId relay, bool ignores_policy);
  // Whether the flow's path to egress, which obeys the policy, takes longer than max_delay.
  bool is_too_slow(Instant now, Egress& egress, uint64_t flow_hash, Duration max_delay) const;
  PathFinder& get_finder(const Egress& egress);
  void remove_idle_egresses(Instant now);
  void probe_silent_routes(Instant now, std::vector<PathProbe>& probes);
  void invalidate_paths();
  // Publishes this worker's rate, and returns the sum of all workers.
  IngressLoad update_relay_load();
  bool is_search_due(Instant now, const Egress& egress, bool is_tick);
  void update_egress(Instant now, Egress& egress, bool is_tick);

  PathSelectorConfig config_;
  RelayId self_;
  Random random_;
  IngressRates* ingress_rates_ = nullptr;
  size_t worker_index_ = 0;
  PathFinder finder_;
  // For the flows that the policy would make late. get_finder gives it its topology.
  PathFinder policy_free_finder_;
  bool is_policy_free_topology_stale_ = true;
  const PathChoice withheld_choice_{.route = {self_}, .priority_limit = kAllAudioLimit};
  PathChoice copied_choice_;
  // Rises whenever the topology or the usability of a first hop changes.
  uint64_t generation_ = 1;
  // The second holds those that ignore the policy.
  std::array<std::vector<Egress*>, 2> egress_by_id_;
  std::vector<std::unique_ptr<Egress>> egresses_;
  DetourCache detours_{finder_};
  BottleneckTable bottlenecks_;
  SilentRouteLog silent_routes_;
  // Consecutive probe IDs, ending before next_probe_id_.
  std::deque<SentProbe> sent_probes_;
  uint32_t next_probe_id_;
  size_t routine_search_count_ = 0;
  Instant next_tick_time_ = kNever;
};

}  // namespace wovenline
