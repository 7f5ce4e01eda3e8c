// One worker's path choice: splits the flows that enter here over paths, checks those paths, and finds detours.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "common/recovery_budget.h"
#include "common/units.h"
#include "routing/topology.h"
#include "wire/bottleneck_load.h"
#include "wire/priority.h"
#include "wire/route.h"

namespace wovenline {

enum class TwoPathCopyMode : uint8_t { kOff, kAdaptive, kAlways };

struct PathSelectorConfig {
  // Puts every flow on the path that is cheapest now. That gives the lowest latency while no link is full, and is off
  // because all ingresses then overload the same detour and oscillate. Turn it on only to reproduce that herd; see
  // journal/traffic-split.md.
  bool always_best_path = false;
  // Sends audio on a second route all the time when its path is too long to fail over within the deadline. That about
  // doubles the trunk bytes of such audio; see journal/failover.md.
  bool protect_long_paths = true;
  // kAdaptive copies audio to a second path while its own is suspect or too lossy to repair. kAlways also bridges long
  // outages from their start, but doubles audio's trunk bytes; turn it on if links often fail for 50 ms or more. kOff
  // is for comparisons; see journal/link-repair.md.
  TwoPathCopyMode two_path_copies = TwoPathCopyMode::kAdaptive;
  // Video follows its audio to another region pair only as far as it is known to fit. Without this a failover loses no
  // video where the detour is wide, and loses audio where it is narrow. Turn it off if every link has ample capacity;
  // see journal/failover-load.md.
  bool ramp_moved_video = true;
};

struct PathChoice {
  // Starts with this relay.
  Route route;
  Duration delay{};
  // The lowest priority limit along route.
  Priority priority_limit = kNoPriorityLimit;
  // A disjoint route that also gets the flow's audio while route is suspect or cannot be repaired in time; else empty.
  Route audio_copy_route;
  Duration audio_copy_delay{};
  // A path to the egress has failed and none has answered a probe since, so the egress itself may be dead.
  bool is_egress_suspect = false;
  // A bottleneck on route reports a queue that can make audio late, so silence is no sign of a failure.
  bool has_long_queue = false;
  // When a path to the egress last failed under flows.
  Instant failure_time = kDistantPast;
  // How much later the packets in flight arrive if a link of route is cut.
  Duration failover_time{};
};

struct Detour {
  // The crossed relays followed by the new remainder.
  Route route;
  // From this relay to the destination.
  Duration delay{};
  // The route carries all audio and has no link between the regions of this relay and of the avoided hop.
  bool bypasses_bottleneck = false;
};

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

  void set_topology(Instant now, std::shared_ptr<const Topology> topology);
  // Local knowledge of a first hop, which is ahead of the topology. Neighbours are usable until reported otherwise.
  void set_neighbour_usable(Instant now, RelayId neighbour, bool usable);

  // Called for every packet that enters the mesh here for another relay, shed ones included. Returns null if egress
  // is unreachable. The result is valid until the next call of any method.
  const PathChoice* select_path(Instant now, RelayId egress, uint64_t flow_hash, Priority priority, size_t size);

  // The cheapest way on to destination for a packet that has crossed `crossed`, which ends with this relay. It repeats
  // no relay, stays within kMaxRouteLength and does not start with a hop to avoided_next_hop, which may be kNoRelay.
  // flow_hash chooses among disjoint detours of similar cost. Results are cached, because this runs for every packet
  // while a hop is suspect.
  std::optional<Detour> find_detour(Instant now, const Route& crossed, RelayId destination, RelayId avoided_next_hop,
                                    uint64_t flow_hash = 0);

  // The same for a video packet whose next hop on route has failed. It takes only a detour that is known to have room,
  // because video that overflows a narrow detour destroys the audio that needs it.
  std::optional<Detour> find_video_detour(Instant now, const Route& route, size_t hop_index, RelayId destination,
                                          uint64_t flow_hash);

  // A second route for audio with time_left, if a failover of path would come after the deadline. It shares no relay
  // with path where possible, and no region pair if there is time. Its last transit relay is one of standbys, which
  // is near the egress, so it notices the egress's failure quickly and can deliver in its place.
  std::optional<Detour> find_protection_route(Instant now, const PathChoice& path, const AttachmentList& standbys,
                                              Duration time_left);

  // The send time of the newest probe that egress has answered, on any path, or the present while egress itself reports
  // a failure. Only the egresses of flows that enter here are probed; for any other it is kDistantPast.
  Instant get_egress_alive_time(Instant now, RelayId egress);
  void record_probe_result(Instant now, const PathProbeResult& result);
  // See BottleneckNotice.
  void record_bottleneck(Instant now, RelayId from, RelayId to, const BottleneckLoad& load);
  // Appends the probes that are due, and moves flows between paths.
  void poll(Instant now, std::vector<PathProbe>& probes);
  // Cheap; kNever while no path is in use.
  Instant get_next_timeout() const;
  // Searches then draw on budget, which outlives the selector.
  void set_recovery_budget(RecoveryBudget& budget);
  uint64_t get_searched_link_count() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace wovenline
