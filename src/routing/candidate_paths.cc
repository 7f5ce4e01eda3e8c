#include "routing/candidate_paths.h"

#include <algorithm>

namespace wovenline {
namespace {

// A backup is worth this much more delay for each link, region pair and transit relay that it does not share.
constexpr float kSharedLinkCost = 20;
constexpr float kSharedRegionPairCost = 100;
constexpr float kSharedRelayCost = 40;
// Nobody knows which relay or link of a silent path is at fault, so the search avoids them all.
constexpr float kSilentPartCost = 300;

// One lost probe is covered by the answer to the next; two in a row make the path suspect.
constexpr Duration kSuspectOverdueTime = 130ms;
constexpr Duration kSilentOverdueTime = 350ms;
// A failure is recent for this long. After that, the failed path is probed as a backup.
constexpr Duration kFailureDuration = 1s;

// A little under every second and every fourth tick of the selector, so a late tick skips no probe.
constexpr Duration kActiveProbeInterval = 90ms;
constexpr Duration kFullLinkProbeInterval = 190ms;
constexpr Duration kBackupProbeInterval = 1s;
// Above the jitter of a wired path.
constexpr Duration kMaxNormalOverdueTime = 20ms;
// Bounds the probes of the backups beyond their routine ones. A failover needs a burst of them, but on a narrow link a
// lasting failure would fill the link with probes and so sustain itself. The workers of a relay share both rates below.
constexpr double kExtraProbesPerSecond = 4;
constexpr double kMaxExtraProbeCount = 24;
// Bounds the routine probes of all backups that cross a full region pair.
constexpr double kFullLinkProbesPerSecond = 1;
constexpr double kMaxFullLinkProbeCount = 3;

// A path that no search finds any more is dropped after this long. A silent one is kept longer, because only its entry
// keeps the search away from it.
constexpr Duration kPathRetention = 5s;
constexpr Duration kSilentPathRetention = 60s;

// The suspicion delay of a link without loss, and the extra delay of a typical detour.
constexpr Duration kFailoverDelay = 100ms;

// Audio is copied when retransmission alone would leave this share late.
constexpr float kCopyMissProbability = 0.005;
// A fuller bottleneck cannot take its audio twice. The copies are those of at least one flow.
constexpr double kMaxCopyUtilization = 0.45;
constexpr DataRate kMinCopyRate = DataRate::from_kbit_s(70);
// Above the 15% that repair is designed for; acknowledgements are then lost too often for the model to hold.
constexpr float kSevereLossFraction = 0.19;

// The number of links, region pairs and transit relays that two paths have in common.
size_t count_shared_parts(const CandidatePath& first, const CandidatePath& second) {
  const Route& route = first.choice.route;
  const Route& other = second.choice.route;
  size_t count = 0;
  for (size_t hop = 1; hop < route.size(); ++hop) {
    const RelayId* match = std::find(other.begin() + 1, other.end(), route[hop]);
    if (match != other.end()) count += (hop + 1 < route.size()) + (match[-1] == route[hop - 1]);
  }
  for (RegionPair pair : first.metrics.region_pairs) count += second.metrics.region_pairs.contains(pair);
  return count;
}

// The cost of duplicating the audio of path to other, or kInfiniteCost if that would not help.
float compute_copy_cost(const CandidatePath& path, const CandidatePath& other) {
  if (&other == &path || !other.is_healthy() || other.is_shedding_audio() || other.has_unmeasured_queue ||
      from_milliseconds(other.metrics.delay_ms) >= kDeliveryDeadline ||
      (other.bottleneck && other.bottleneck->get_audio_utilization(kMinCopyRate) > kMaxCopyUtilization) ||
      (path.bottleneck && path.bottleneck->load.is_shared && share_region_pair(path, other))) {
    return kInfiniteCost;
  }
  return other.get_target_cost() + kSharedRegionPairCost * static_cast<float>(count_shared_parts(path, other));
}

}  // namespace

bool share_region_pair(const CandidatePath& first, const CandidatePath& second) {
  return share_region_pair(first.metrics.region_pairs, second.metrics.region_pairs);
}

Duration CandidatePath::get_overdue_time(Instant now) const {
  return probes.get_overdue_time(now, from_milliseconds(metrics.round_trip_ms));
}

Duration CandidatePath::get_queue_delay(Instant now) const {
  return probes.get_latest_round_trip(now) - from_milliseconds(metrics.round_trip_ms);
}

CandidatePath* CandidatePaths::find_path(const Route& route) {
  const auto path =
      std::find_if(paths_.begin(), paths_.end(), [&](const auto& item) { return item.choice.route == route; });
  return path == paths_.end() ? nullptr : &*path;
}

bool CandidatePaths::is_failing() const {
  return has_path([](const CandidatePath& path) { return path.slot_count > 0 && !path.is_healthy(); });
}

void CandidatePaths::add_path(Instant now, const PathFinder& finder, const Route& route, PathIndexSet& dropped_paths) {
  CandidatePath* path = find_path(route);
  if (path == nullptr) {
    path = find_path({});
    if (path == nullptr && paths_.size() < kMaxPathCount) path = &paths_.emplace_back();
    if (path == nullptr) {
      // A full table gives up a path without flows: a down one, else an unconfirmed one, else the least needed one.
      const auto get_rank = [](const CandidatePath& item) {
        return std::tuple(item.slot_count > 0, item.health != PathHealth::kDown, !item.is_unconfirmed,
                          item.last_needed_time);
      };
      path = &*std::min_element(paths_.begin(), paths_.end(),
                                [&](const auto& left, const auto& right) { return get_rank(left) < get_rank(right); });
      // Flows on a down path have nowhere else to go, so they stay in its position and take the new route.
      if (path->slot_count > 0 && path->health != PathHealth::kDown) return;
      dropped_paths.set(path - paths_.data());
    }
    *path = {.choice = {.route = route}, .metrics = finder.evaluate_route(route), .slot_count = path->slot_count};
  }
  path->last_needed_time = now;
}

PathIndexSet CandidatePaths::search_paths(Instant now, PathFinder& finder, size_t count) {
  PathIndexSet dropped_paths;
  SearchPenalties penalties;
  for (CandidatePath& path : paths_) {
    if (path.slot_count > 0) path.last_needed_time = now;
    const bool is_failing_unadvertised = path.health != PathHealth::kHealthy && path.metrics.usable;
    if (now - path.last_needed_time > (is_failing_unadvertised ? kSilentPathRetention : kPathRetention)) {
      path = {};
      dropped_paths.set(&path - paths_.data());
    } else if (is_failing_unadvertised) {
      penalties.add_route(path.choice.route, kSilentPartCost, 0, kSilentPartCost);
    }
  }
  for (size_t round = 0; round < count; ++round) {
    const std::optional<Route> route = finder.find_route({self_}, egress_, penalties);
    if (!route) break;
    add_path(now, finder, *route, dropped_paths);
    penalties.add_route(*route, kSharedLinkCost, kSharedRegionPairCost, kSharedRelayCost);
  }
  return dropped_paths;
}

void CandidatePaths::update_metrics(const PathFinder& finder) {
  for (CandidatePath& path : paths_) {
    if (path.is_free()) continue;
    const PathMetrics metrics = finder.evaluate_route(path.choice.route);
    // The probes that an advertised outage swallowed say nothing about the path once it is over.
    if (metrics.usable && !path.metrics.usable) path.probes = {};
    if (metrics.usable) path.metrics = metrics;
    path.metrics.usable = metrics.usable;
  }
}

void CandidatePaths::update_bottlenecks(const PathFinder& finder, const BottleneckTable& table) {
  for (CandidatePath& path : paths_) {
    path.bottleneck = table.find_bottleneck(finder.get_topology()->get_directory(), path.choice.route);
    path.has_unmeasured_queue = table.has_unmeasured_queue(path.metrics.region_pairs);
  }
}

bool CandidatePaths::update_health(Instant now) {
  bool has_new_failure = false;
  for (CandidatePath& path : paths_) {
    if (path.is_free()) continue;
    // Congestion is no failure. The reverse direction probably has the same queue.
    const Duration overdue_time = path.get_overdue_time(now) - 2 * path.get_reported_queue_delay(now);
    const PathHealth health = !path.metrics.usable || path.probes.is_rejected() ? PathHealth::kDown
                              : overdue_time >= kSilentOverdueTime              ? PathHealth::kSilent
                              : overdue_time >= kSuspectOverdueTime             ? PathHealth::kSuspect
                                                                                : PathHealth::kHealthy;
    if (health != PathHealth::kHealthy) {
      if (path.health == PathHealth::kHealthy) path.failure_start = now;
      if (path.slot_count > 0 && health > path.health) {
        has_new_failure = true;
        if (health >= PathHealth::kSilent) {
          if (now - last_failure_time_ > kFailureDuration) first_failure_time_ = path.failure_start;
          last_failure_time_ = now;
        }
      }
      path.failure_end = now;
    }
    path.health = health;
    path.priority_limit = std::min(path.metrics.priority_limit, path.probes.get_priority_limit(now));
  }
  const bool has_recent_failure = now - last_failure_time_ <= kFailureDuration && is_failing();
  for (CandidatePath& path : paths_) {
    path.is_unconfirmed = has_recent_failure && path.probes.get_answered_send_time() < first_failure_time_;
  }
  return has_new_failure;
}

// Every ingress duplicates at the same time, so the cheapest backup alone would get the load of the whole failed link.
PathIndexList CandidatePaths::choose_copy_paths(const CandidatePath& path) const {
  InlineVector<std::pair<float, PathIndex>, kMaxPathCount> ranking;
  for (const CandidatePath& other : paths_) ranking.push_back({compute_copy_cost(path, other), ranking.size()});
  std::ranges::sort(ranking);
  PathIndexList chosen;
  for (const auto& [cost, index] : ranking) {
    if (cost == kInfiniteCost || cost > ranking[0].first + kSpreadTolerance) break;
    const CandidatePath& next = paths_[index];
    if (std::ranges::none_of(chosen, [&](PathIndex other) { return share_region_pair(paths_[other], next); }))
      chosen.push_back(index);
  }
  return chosen;
}

void CandidatePaths::update_choices(Instant now, TwoPathCopyMode copy_mode) {
  for (const CandidatePath& path : paths_) alive_time_ = std::max(alive_time_, path.probes.get_answered_send_time());
  const bool has_displaced_flows = last_failure_time_ != kDistantPast || has_path([](const CandidatePath& path) {
                                     return path.bottleneck || (!path.is_free() && !path.is_healthy());
                                   });
  for (CandidatePath& path : paths_) {
    if (path.is_free()) continue;
    // The detours of displaced flows may have no room for copies.
    const bool is_untested = path.is_untested() && !has_displaced_flows;
    // The relay in front of a hop that sheds audio makes its own copies.
    const bool needs_copy = !path.is_shedding_audio() && (!path.is_healthy() || is_untested ||
                                                          path.metrics.miss_probability > kCopyMissProbability ||
                                                          path.metrics.max_loss_fraction >= kSevereLossFraction);
    const bool uses_copy = copy_mode == TwoPathCopyMode::kAdaptive ? needs_copy : copy_mode == TwoPathCopyMode::kAlways;
    path.copy_paths = uses_copy ? choose_copy_paths(path) : PathIndexList{};
    PathChoice& choice = path.choice;
    choice.delay = from_milliseconds(path.metrics.delay_ms);
    // The packets in flight on a failed hop are sent again only after its round trip.
    choice.failover_time = from_milliseconds(2 * path.metrics.longest_hop_ms) + kFailoverDelay;
    choice.priority_limit = path.probes.get_priority_limit(now);
    if (path.has_unmeasured_queue) choice.priority_limit = std::min(choice.priority_limit, kAllAudioLimit);
    choice.is_egress_suspect = alive_time_ < last_failure_time_;
    choice.has_long_queue = path.has_unmeasured_queue || path.get_reported_queue_delay(now) >= kLongQueueDelay;
    choice.failure_time = last_failure_time_;
  }
}

bool CandidatePaths::take_probe(Instant now, const CandidatePath& path, bool carries_audio, size_t worker_count) {
  const Duration age = now - path.probes.get_last_send_time();
  const bool is_full = path.metrics.crosses_full_region_pair || path.choice.has_long_queue;
  const bool needs_confirmation = path.is_healthy() ? is_failing() || path.get_overdue_time(now) > kMaxNormalOverdueTime
                                                    : now - path.failure_start < kFailureDuration;
  // A long queue explains late answers, and more probes would only add to it.
  const bool needs_extra_probe = (path.is_healthy() && now - age < last_failure_time_) ||
                                 (needs_confirmation && age >= kActiveProbeInterval && !path.choice.has_long_queue);
  if (carries_audio) return needs_extra_probe || age >= (is_full ? kFullLinkProbeInterval : kActiveProbeInterval);
  const double share = 1 / static_cast<double>(worker_count);
  if (age >= kBackupProbeInterval &&
      (!is_full ||
       full_link_probe_bucket_.take_tokens(now, 1, kFullLinkProbesPerSecond * share, kMaxFullLinkProbeCount))) {
    return true;
  }
  return needs_extra_probe && (!is_full || is_failing()) &&
         extra_probe_bucket_.take_tokens(now, 1, kExtraProbesPerSecond * share, kMaxExtraProbeCount);
}

PathIndexList CandidatePaths::take_due_probes(Instant now, bool has_audio, size_t worker_count) {
  // The path that has waited longest gets the next token.
  InlineVector<std::pair<Instant, PathIndex>, kMaxPathCount> ranking;
  for (const CandidatePath& path : paths_) ranking.push_back({path.probes.get_last_send_time(), ranking.size()});
  std::ranges::sort(ranking);
  PathIndexList due_paths;
  for (const auto& [send_time, index] : ranking) {
    CandidatePath& path = paths_[index];
    if (!path.metrics.usable || !take_probe(now, path, has_audio && path.slot_count > 0, worker_count)) continue;
    path.probes.record_sent_probe(now);
    due_paths.push_back(index);
  }
  return due_paths;
}

}  // namespace wovenline
