// The few paths to one egress that an ingress keeps ready, and the health of each.
#pragma once

#include <algorithm>
#include <bitset>
#include <vector>

#include "common/token_bucket.h"
#include "routing/bottleneck_table.h"
#include "routing/path_choice.h"
#include "routing/path_finder.h"
#include "routing/probe_monitor.h"

namespace wovenline {

// A position in CandidatePaths, stable while flows use the path.
using PathIndex = uint8_t;
inline constexpr PathIndex kNoPath = UINT8_MAX;
inline constexpr size_t kMaxPathCount = 10;
using PathIndexList = InlineVector<PathIndex, kMaxPathCount>;
using PathIndexSet = std::bitset<kMaxPathCount>;

// In ascending order of severity.
enum class PathHealth : uint8_t {
  kHealthy,
  // Probes are overdue: audio is copied to another path.
  kSuspect,
  // Probes are long overdue although every hop is acknowledged: flows move to a path that answers.
  kSilent,
  // A relay on the path reports that a hop has failed: flows move to any other path.
  kDown,
};

struct CandidatePath {
  // An empty route marks a free position.
  PathChoice choice;
  // Each flow's audio is duplicated to one of these.
  PathIndexList copy_paths;
  PathMetrics metrics;
  ProbeMonitor probes;
  PathHealth health = PathHealth::kHealthy;
  // When health last left kHealthy, and the last time that it was anything else.
  Instant failure_start = kDistantPast;
  Instant failure_end = kDistantPast;
  // Paths to the egress are failing, and this one has not answered a probe since the first of those failures.
  bool is_unconfirmed = false;
  // The lower of the advertised and the probed limit.
  Priority priority_limit = kNoPriorityLimit;
  std::optional<Bottleneck> bottleneck;
  bool has_unmeasured_queue = false;
  // The last search that found this path, or the last time that flows used it.
  Instant last_needed_time = kDistantPast;

  // The state of FlowSplitter.
  uint16_t slot_count = 0;
  // Since when the path has been overloaded, and since when another one has been better.
  Instant overload_start = kNever;
  Instant suboptimal_start = kNever;
  // When flows last left it for an overload.
  Instant offload_time = kDistantPast;
  // When all flows last left it at once.
  Instant evacuation_time = kDistantPast;
  // The fraction of a slot that earlier moves have left over. It starts at a random value, so that ingresses differ.
  std::optional<double> move_remainder;
  // No flow moves here from a working path until this time, because the path has failed a trial.
  Instant next_trial_time = kDistantPast;

  bool is_free() const { return choice.route.empty(); }
  bool is_healthy() const { return !is_free() && health == PathHealth::kHealthy; }
  // Only a probe shows that a transit relay forwards.
  bool is_untested() const { return choice.route.size() > 2 && probes.get_answered_send_time() == kDistantPast; }
  bool is_shedding_audio() const { return priority_limit < kFirstCopyRank; }
  bool is_unrepairable() const { return metrics.max_loss_fraction >= kUnrepairableLossFraction; }
  // What counts for moving flows onto the path.
  float get_target_cost() const { return metrics.cost + metrics.risk; }
  Duration get_overdue_time(Instant now) const;
  // As its bottleneck currently reports it.
  Duration get_reported_queue_delay(Instant now) const {
    return bottleneck && bottleneck->is_current(now) ? bottleneck->load.queue_delay : 0us;
  }
  // Of both directions together.
  Duration get_queue_delay(Instant now) const;
};

class CandidatePaths {
 public:
  CandidatePaths(RelayId self, RelayId egress) : self_(self), egress_(egress) { paths_.reserve(2); }

  // Searches for count paths, each as disjoint from the earlier ones and from failed paths as is worthwhile.
  // Returns the positions whose path it has dropped or replaced.
  PathIndexSet search_paths(Instant now, PathFinder& finder, size_t count);
  void update_metrics(const PathFinder& finder);
  void update_bottlenecks(const PathFinder& finder, const BottleneckTable& table);
  // Derives each path's health from its metrics and probes. Returns true if that of a path in use became worse.
  bool update_health(Instant now);
  // Fills in each path's PathChoice.
  void update_choices(Instant now, TwoPathCopyMode copy_mode);
  // Returns the paths to probe now, and records their probes as sent. Without has_audio, the flows have only reports,
  // as those of a standby do, and every path is probed as a backup. worker_count workers probe the same links.
  PathIndexList take_due_probes(Instant now, bool has_audio, size_t worker_count);

  template <typename Predicate>
  bool has_path(Predicate predicate) const {
    return std::any_of(paths_.begin(), paths_.end(),
                       [&](const auto& path) { return !path.is_free() && predicate(path); });
  }
  // True if a path with flows is not healthy.
  bool is_failing() const;
  // See PathSelector::get_egress_alive_time.
  Instant get_alive_time() const { return alive_time_; }
  CandidatePath* find_path(const Route& route);
  std::vector<CandidatePath>& get_paths() { return paths_; }
  const std::vector<CandidatePath>& get_paths() const { return paths_; }

 private:
  void add_path(Instant now, const PathFinder& finder, const Route& route, PathIndexSet& dropped_paths);
  bool take_probe(Instant now, const CandidatePath& path, bool carries_audio, size_t worker_count);
  PathIndexList choose_copy_paths(const CandidatePath& path) const;

  RelayId self_;
  RelayId egress_;
  std::vector<CandidatePath> paths_;
  // When a path in use last failed.
  Instant last_failure_time_ = kDistantPast;
  // The first failure that followed a second without any.
  Instant first_failure_time_ = kDistantPast;
  Instant alive_time_ = kDistantPast;
  TokenBucket extra_probe_bucket_;
  TokenBucket full_link_probe_bucket_;
};

bool share_region_pair(const CandidatePath& first, const CandidatePath& second);

}  // namespace wovenline
