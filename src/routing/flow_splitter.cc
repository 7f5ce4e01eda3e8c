#include "routing/flow_splitter.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "routing/decay.h"

namespace wovenline {
namespace {

// Capacity is unknown until a link is full, so a forced move is spread evenly over the backups within this much of the
// cheapest, and less up to twice as much. An ingress below kHerdRate cannot fill a link and spreads in proportion.
constexpr float kSpreadTolerance = 30;
constexpr DataRate kHerdRate = DataRate::from_mbit_s(10);
// New flows are spread too for this long after a forced move.
constexpr Duration kSpreadDuration = 10s;
// The share of a link's advertised headroom that one ingress takes in one move.
constexpr double kHeadroomShare = 0.25;
constexpr float kShedCost = 300;
constexpr float kHoldDownCost = 30;
constexpr float kSuspectCost = 200;
// After a partition most idle links that look usable are dead, and each one that is tried costs about 150 ms of audio.
constexpr float kUnconfirmedCost = 150;

// An outage this short is undone, so a false alarm leaves every flow where it was.
constexpr Duration kFalseAlarmWindow = 150ms;

// Flows leave a shedding path after kReliefDelay, plus kReliefDelayPerCost for each millisecond that their alternative
// costs more. So those with the cheapest alternative leave first, and the others need not.
constexpr Duration kReliefDelay = 300ms;
constexpr Duration kReliefDelayPerCost = 20ms;
constexpr Duration kMaxReliefDelay = 3s;
// The time for a priority limit to reflect a move, and for that to be reported.
constexpr Duration kReliefInterval = 1s;
// Flows move between two shedding paths only if their shed fractions differ by this much.
constexpr float kMinShedDifference = 0.3;
// Several paths may choose the same target at once, so each moves only this part of the difference.
constexpr float kEqualizationGain = 0.25;
// Moving slightly more than the excess leaves room for key frames and repair.
constexpr float kReliefMargin = 0.05;
// A path that sheds more is not worth keeping for the remainder.
constexpr float kAbandonShedFraction = 0.75;
// Doubles with each overload, up to 16 times.
constexpr Duration kHoldDown = 20s;
constexpr uint8_t kMaxHoldDownDoublings = 4;

// A flow moves for a gain above kMinGain and kMinRelativeGain. One that has just moved needs kStickiness more, which
// halves every kStickinessHalfLife.
constexpr float kMinGain = 6;
constexpr float kMinRelativeGain = 0.08;
constexpr float kStickiness = 60;
constexpr Duration kStickinessHalfLife = 10s;
// The cost of loss is steep and its estimate noisy, so this share of it adds to the stickiness.
constexpr float kCostUncertainty = 0.7;
// A gain must last for kGainDuration, or for one interval if it is at least kLargeGain.
constexpr Duration kGainDuration = 1500ms;
constexpr float kLargeGain = 40;
// A gain of 100 ms moves a quarter of the flows per interval.
constexpr float kFractionPerGain = 1.0 / 400;
constexpr float kMaxMoveFraction = 0.5;
// A path attracts flows once it has been healthy for this long and has answered a probe within kConfirmationAge.
constexpr Duration kRecoveryDuration = 1s;
constexpr Duration kConfirmationAge = 2s;

// Probes cannot show that a path holds the audio. Under that load, a narrow or lossy link shows within this time.
constexpr Duration kTrialDuration = 600ms;
constexpr Duration kTrialRetryDelay = 10s;
// A trial that meets the same bottleneck overloads it for a round trip, so it is rare.
constexpr Duration kSiblingTrialInterval = 60s;
constexpr Duration kMaxSiblingProbeAge = 1s;

bool can_carry_audio(const CandidatePath& path) {
  return path.is_healthy() && !path.is_shedding_audio() && !path.is_unrepairable() &&
         path.probes.get_queue_start() == kNever;
}

bool shares_known_bottleneck(const CandidatePath& path, const CandidatePath& used) {
  return (used.metrics.headroom || used.priority_limit < kNoPriorityLimit) && crosses_bottleneck(path, used);
}

}  // namespace

FlowSplitter::FlowSplitter(std::vector<CandidatePath>& paths, SlotTable& slots, uint64_t seed)
    : paths_(paths), slots_(slots), random_(seed) {}

const CandidatePath* FlowSplitter::find_overloaded_path(Instant now, const CandidatePath& path) const {
  if (now < path.hold_down_end) return &path;
  const auto sibling = std::find_if(paths_.begin(), paths_.end(), [&](const CandidatePath& other) {
    return now < other.hold_down_end && crosses_bottleneck(path, other);
  });
  return sibling == paths_.end() ? nullptr : &*sibling;
}

float FlowSplitter::get_placement_cost(Instant now, const CandidatePath& path) const {
  // Spreading flows over the trunks of one bottleneck gains no capacity, and thin trunks control it worse.
  float shed_fraction = get_shed_fraction(path);
  float cost = path.get_target_cost();
  for (const CandidatePath& used : paths_) {
    if (path.slot_count > 0 || used.slot_count == 0 || !used.is_healthy() || !shares_known_bottleneck(path, used))
      continue;
    shed_fraction = std::max(shed_fraction, get_shed_fraction(used));
    cost = std::max(cost, used.get_target_cost() + kMinGain);
  }
  return cost + kShedCost * shed_fraction + (find_overloaded_path(now, path) != nullptr ? kHoldDownCost : 0) +
         kSuspectCost * static_cast<float>(path.health) + (path.is_unconfirmed ? kUnconfirmedCost : 0);
}

std::optional<DataRate> FlowSplitter::estimate_room(Instant now, const CandidatePath& path) const {
  const CandidatePath* overloaded = find_overloaded_path(now, path);
  if (overloaded == nullptr) return path.metrics.headroom;
  const DataRate rate =
      slots_.get_path_rate(path) + (overloaded == &path ? DataRate() : slots_.get_path_rate(*overloaded));
  return std::max(overloaded->carried_rate - rate, DataRate());
}

float FlowSplitter::get_spread_tolerance() const {
  return kSpreadTolerance * static_cast<float>(std::min(1.0, ingress_rate_ / kHerdRate));
}

std::optional<PathWeights> FlowSplitter::choose_targets(Instant now, float tolerance, DataRate moved_rate,
                                                        const PathFilter& is_eligible) const {
  PathWeights costs;
  costs.fill(kInfiniteCost);
  for (size_t index = 0; index < paths_.size(); ++index) {
    if (!paths_[index].is_free() && is_eligible(paths_[index])) costs[index] = get_placement_cost(now, paths_[index]);
  }
  const auto cheapest = std::min_element(costs.begin(), costs.end());
  if (*cheapest == kInfiniteCost) return std::nullopt;
  PathWeights weights{};
  weights[cheapest - costs.begin()] = 1;
  if (tolerance <= 0) return weights;

  for (size_t index = 0; index < paths_.size(); ++index) {
    weights[index] = std::clamp(2 - (costs[index] - *cheapest) / tolerance, 0.0F, 1.0F);
  }
  // A path that only adds relays to another one adds no capacity.
  for (size_t index = 0; index < paths_.size(); ++index) {
    for (size_t other = 0; other < paths_.size(); ++other) {
      if (costs[other] < costs[index] && paths_[other].choice.route.size() < paths_[index].choice.route.size() &&
          paths_[other].metrics.region_pairs == paths_[index].metrics.region_pairs) {
        weights[index] = 0;
      }
    }
  }
  const PathWeights unshared = weights;
  for (size_t index = 0; index < paths_.size(); ++index) {
    if (weights[index] == 0) continue;
    // Paths through the same region pair share its capacity, so together they get the weight of one.
    float shared_weight = unshared[index];
    for (size_t other = 0; other < paths_.size(); ++other) {
      if (other != index && share_region_pair(paths_[index], paths_[other])) shared_weight += unshared[other];
    }
    weights[index] *= unshared[index] / shared_weight;
    const std::optional<DataRate> headroom = estimate_room(now, paths_[index]);
    if (headroom && *headroom < moved_rate)
      weights[index] *= static_cast<float>(std::max(0.05, *headroom / moved_rate));
  }
  const float sum = std::accumulate(weights.begin(), weights.end(), 0.0F);
  for (float& weight : weights) weight /= sum;
  return weights;
}

PathIndex FlowSplitter::place_flow(Instant now, uint64_t flow_hash) {
  const float tolerance = now - last_forced_move_time_ < kSpreadDuration ? get_spread_tolerance() : 0;
  const auto weights =
      choose_targets(now, tolerance, {}, [](const CandidatePath& path) { return path.metrics.usable; });
  if (!weights) return kNoPath;
  FlowSlot& slot = slots_.get_slot(flow_hash);
  slots_.move_slots(now, {&slot}, *weights);
  if (tolerance > 0) slot.move_time = last_forced_move_time_;
  return slot.path;
}

void FlowSplitter::move_on_trial(Instant now, const CandidatePath& path, const SlotList& slots,
                                 const PathWeights& weights) {
  slots_.move_slots(now, slots, weights);
  if (path.is_shedding_audio()) return;
  for (FlowSlot* slot : slots) {
    const CandidatePath& target = paths_[slot->path];
    if (&target == &path || (target.metrics.crosses_full_region_pair && share_region_pair(path, target))) continue;
    slot->fallback_path = static_cast<PathIndex>(&path - paths_.data());
    has_trials_ = true;
  }
}

void FlowSplitter::finish_trials(Instant now) {
  if (!std::exchange(has_trials_, false)) return;
  for (FlowSlot& slot : slots_.get_slots()) {
    if (slot.fallback_path == kNoPath) continue;
    CandidatePath& path = paths_[slot.path];
    CandidatePath& fallback = paths_[slot.fallback_path];
    if (!can_carry_audio(path) && can_carry_audio(fallback)) {
      path.next_trial_time = now + kTrialRetryDelay;
      slots_.assign_slot(slot, slot.fallback_path);
    } else if (!fallback.is_healthy() || path.probes.get_answered_send_time() >= slot.move_time + kTrialDuration) {
      slot.fallback_path = kNoPath;
    } else {
      fallback.last_needed_time = now;
      has_trials_ = true;
    }
  }
}

void FlowSplitter::undo_false_alarms(Instant now) {
  for (FlowSlot& slot : slots_.get_slots()) {
    if (slot.evacuated_path == kNoPath) continue;
    const CandidatePath& path = paths_[slot.evacuated_path];
    if (now - path.failure_start > kFalseAlarmWindow) {
      slot.evacuated_path = kNoPath;
    } else if (can_carry_audio(path)) {
      slots_.assign_slot(slot, std::exchange(slot.evacuated_path, kNoPath));
      slot.move_time = kDistantPast;
    }
  }
}

void FlowSplitter::evacuate_paths(Instant now) {
  if (now - last_evacuation_time_ < 2 * kFalseAlarmWindow) undo_false_alarms(now);
  for (CandidatePath& path : paths_) {
    if (path.slot_count == 0 || (path.health < PathHealth::kSilent && !path.metrics.crosses_draining_relay)) continue;
    const SlotList slots = slots_.list_slots(path);
    const auto weights =
        choose_targets(now, get_spread_tolerance(), sum_rates(slots), [&](const CandidatePath& target) {
          if (!path.metrics.usable) return target.metrics.usable;
          if (path.health == PathHealth::kDown) return target.is_healthy();
          // If the egress is dead or this relay was paused, every path is silent and a move would gain nothing.
          if (path.health == PathHealth::kSilent) {
            return target.is_healthy() && target.probes.get_answered_send_time() >= path.failure_start;
          }
          return target.is_healthy() && !target.metrics.crosses_draining_relay &&
                 target.metrics.cost < path.metrics.cost;
        });
    if (!weights) continue;
    for (FlowSlot* slot : slots) {
      if (slot->evacuated_path == kNoPath && path.health == PathHealth::kDown) slot->evacuated_path = slot->path;
    }
    slots_.move_slots(now, slots, *weights);
    last_evacuation_time_ = last_forced_move_time_ = now;
  }
}

bool FlowSplitter::can_relieve(Instant now, const CandidatePath& path, const CandidatePath& target) const {
  if (&target == &path || !target.is_healthy() || target.metrics.crosses_draining_relay ||
      target.metrics.delay_ms > std::max(kMeshBudgetMs, path.metrics.delay_ms)) {
    return false;
  }
  // Another trunk into the same queue looks free only until it is used.
  if (crosses_bottleneck(target, path)) return false;
  if (path.is_shedding_audio()) return !target.is_shedding_audio();
  if (target.is_unrepairable() || now < target.next_trial_time) return false;
  if (get_shed_fraction(target) == 0) return now >= target.next_relief_time;
  return get_shed_fraction(target) + kMinShedDifference <= get_shed_fraction(path);
}

void FlowSplitter::relieve_path(Instant now, CandidatePath& path) {
  const float shed_fraction = get_shed_fraction(path);
  SlotList slots = slots_.list_slots(path);
  const DataRate rate = sum_rates(slots);
  const auto weights = choose_targets(now, kSpreadTolerance, rate * shed_fraction,
                                      [&](const CandidatePath& target) { return can_relieve(now, path, target); });
  if (!weights) return try_sibling_trunk(now, path);

  float extra_cost = kInfiniteCost;
  float target_shed_fraction = 0;
  DataRate room;
  for (size_t index = 0; index < paths_.size(); ++index) {
    const CandidatePath& target = paths_[index];
    if ((*weights)[index] == 0) continue;
    extra_cost = std::min(extra_cost, std::max(0.0F, target.metrics.cost - path.metrics.cost));
    target_shed_fraction += (*weights)[index] * get_shed_fraction(target);
    if (get_shed_fraction(target) == 0) room += estimate_room(now, target).value_or(rate);
  }
  const Duration delay = std::min(kReliefDelay + kReliefDelayPerCost * static_cast<int>(extra_cost), kMaxReliefDelay);
  const bool is_abandoned = path.is_shedding_audio() || shed_fraction > kAbandonShedFraction;
  if (!path.is_shedding_audio() && now - path.shedding_start < (is_abandoned ? delay - kReliefDelay : delay)) return;

  // The excess moves as far as there is room. Beyond that, a part of the difference in shedding moves.
  const double excess = is_abandoned ? 1 : shed_fraction + kReliefMargin;
  const double fitting = std::min(excess, room.to_bytes_per_second() / (rate.to_bytes_per_second() + 1));
  const double fraction = std::max<double>(fitting, (shed_fraction - target_shed_fraction) * kEqualizationGain);
  const auto move_count = static_cast<size_t>(fraction * static_cast<double>(slots.size()) + random_.draw_fraction());
  slots.resize(std::min(slots.size(), move_count));
  move_on_trial(now, path, slots, *weights);
  start_hold_down(now, path, rate * std::max(0.0F, 1 - shed_fraction - kReliefMargin));
}

// The trunks of a region pair are taken to share a bottleneck, but one may also belong to a single pair of relays.
void FlowSplitter::leave_own_bottleneck(Instant now, CandidatePath& path) {
  const SlotList slots = slots_.list_slots(path);
  const auto choose_among = [&](const PathFilter& is_eligible) {
    return choose_targets(now, get_spread_tolerance(), sum_rates(slots), is_eligible);
  };
  auto weights = choose_among([&](const CandidatePath& target) {
    if (!target.is_healthy() || target.is_shedding_audio()) return false;
    return path.metrics.crosses_collapsed_link ? !target.is_unrepairable() : bypasses_queue(target, path);
  });
  if (!weights) return;
  // A sibling's advert may predate a shared collapse, so a spread that includes other region pairs uses only those.
  const auto is_disjoint_target = [&](const CandidatePath& target) {
    return (*weights)[&target - paths_.data()] > 0 && !share_region_pair(target, path);
  };
  if (path.metrics.crosses_collapsed_link) weights = choose_among(is_disjoint_target).value_or(*weights);
  slots_.move_slots(now, slots, *weights);
  start_hold_down(now, path, DataRate());
}

// Idle trunks give no evidence on whether they share a collapse, so only the audio itself can test them.
void FlowSplitter::try_sibling_trunk(Instant now, CandidatePath& path) {
  if (path.metrics.priority_limit >= kEstablishedAudioLimit || now < next_sibling_trial_time_) return;
  const SlotList slots = slots_.list_slots(path);
  const auto weights = choose_targets(now, 0, sum_rates(slots), [&](const CandidatePath& target) {
    return target.is_healthy() && target.metrics.priority_limit == kNoPriorityLimit &&
           target.probes.get_answered_send_time() >= path.shedding_start - kMaxSiblingProbeAge;
  });
  if (!weights) return;
  slots_.move_slots(now, slots, *weights);
  start_hold_down(now, path, DataRate());
  next_sibling_trial_time_ = now + kSiblingTrialInterval;
}

void FlowSplitter::start_hold_down(Instant now, CandidatePath& path, DataRate carried_rate) {
  last_forced_move_time_ = now;
  path.carried_rate = carried_rate;
  path.next_relief_time = now + random_.draw_duration(kReliefInterval, kReliefInterval * 3 / 2);
  if (now >= path.hold_down_end) {
    path.overload_count = std::min<uint8_t>(path.overload_count, kMaxHoldDownDoublings) + 1;
  }
  path.hold_down_end = now + kHoldDown * (1 << (path.overload_count - 1));
}

void FlowSplitter::relieve_paths(Instant now) {
  for (CandidatePath& path : paths_) {
    if (path.slot_count > 0 && path.may_have_own_bottleneck()) {
      leave_own_bottleneck(now, path);
    }
    if (path.slot_count == 0 || get_shed_fraction(path) == 0) {
      path.shedding_start = kNever;
      continue;
    }
    path.shedding_start = std::min(path.shedding_start, now);
    // Shed audio cannot wait for a whole interval.
    if (now >= path.next_relief_time - (path.is_shedding_audio() ? kReliefInterval * 3 / 4 : 0ms))
      relieve_path(now, path);
  }
}

void FlowSplitter::improve_path(Instant now, CandidatePath& path) {
  const float min_gain = std::max(kMinGain, kMinRelativeGain * path.metrics.delay_ms);
  const Priority min_limit = path.is_unrepairable() ? kOriginalAudioLimit : kNoPriorityLimit;
  const auto get_gain = [&](const CandidatePath& target) {
    const bool is_ready = target.is_healthy() && !shares_known_bottleneck(target, path) &&
                          (now >= target.next_trial_time || path.is_unrepairable()) &&
                          target.priority_limit >= min_limit && now - target.failure_end >= kRecoveryDuration &&
                          now - target.probes.get_answered_send_time() < kConfirmationAge;
    const float hold_down_cost = find_overloaded_path(now, target) != nullptr ? 2 * kLargeGain : 0;
    return is_ready ? path.metrics.cost - target.get_target_cost() - hold_down_cost : 0;
  };
  float gain = 0;
  for (const CandidatePath& target : paths_) gain = std::max(gain, get_gain(target));
  if (gain < min_gain) {
    path.inferior_start = kNever;
    return;
  }
  const Instant inferior_start = std::exchange(path.inferior_start, std::min(path.inferior_start, now));
  if (now - inferior_start < (gain >= kLargeGain ? 0ms : kGainDuration)) return;

  SlotList slots = slots_.list_slots(path);
  // Where audio is being copied, the other path carries it already, and a slow move only prolongs the double load.
  const bool is_copied = gain >= kLargeGain && !path.choice.audio_copy_route.empty();
  const float fraction = is_copied ? 1 : std::min(kMaxMoveFraction, gain * kFractionPerGain);
  std::erase_if(slots, [&](const FlowSlot* slot) {
    const float stickiness = (kStickiness + kCostUncertainty * (path.metrics.cost - path.metrics.delay_ms)) *
                             get_decay(now - slot->move_time, kStickinessHalfLife);
    return gain < min_gain + stickiness || !random_.draw_chance(fraction);
  });
  // A large gain means that this path has degraded. Every ingress sees that at once, so the move is spread.
  const float tolerance = gain >= kLargeGain ? get_spread_tolerance() : 0;
  const auto weights = choose_targets(now, tolerance, sum_rates(slots), [&](const CandidatePath& target) {
    return get_gain(target) >= std::max(min_gain, gain / 2);
  });
  for (size_t index = 0; index < paths_.size() && gain < kLargeGain; ++index) {
    const std::optional<DataRate> headroom = paths_[index].metrics.headroom;
    if ((*weights)[index] == 0 || !headroom) continue;
    while (!slots.empty() && sum_rates(slots) > *headroom * kHeadroomShare) slots.pop_back();
  }
  move_on_trial(now, path, slots, *weights);
}

void FlowSplitter::improve_paths(Instant now) {
  for (CandidatePath& path : paths_) {
    if (path.slot_count > 0) {
      improve_path(now, path);
    } else {
      path.inferior_start = kNever;
    }
  }
}

void FlowSplitter::move_to_best_path(Instant now) {
  const auto weights = choose_targets(now, 0, {}, [](const CandidatePath& path) { return path.metrics.usable; });
  if (!weights) return;
  const auto best = static_cast<PathIndex>(std::max_element(weights->begin(), weights->end()) - weights->begin());
  for (FlowSlot& slot : slots_.get_slots()) {
    if (slot.path != kNoPath) slots_.assign_slot(slot, best);
  }
}

}  // namespace wovenline
