#include "routing/flow_splitter.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "common/assertion.h"

namespace wovenline {
namespace {

// A move from a path that works leaves each flow this much time for jitter, unless it adds next to no delay.
constexpr Duration kMoveDelayMargin = 20ms;
constexpr Duration kEqualDelayTolerance = 5ms;
// The score of each step of PathHealth.
constexpr float kSuspectCost = 200;
// After a partition most idle links that look usable are dead, and each one that is tried costs about 150 ms of audio.
constexpr float kUnconfirmedCost = 150;
// A relay that does not forward costs as much audio on an untested path, but is much rarer.
constexpr float kUntestedCost = 80;
// That surcharge raises the shortest delay to at most this, since a longer tested path can make calls late.
constexpr float kMaxSurchargedDelayMs = 100;

// A region below this rate spreads a forced move over a proportional part of kSpreadTolerance.
constexpr DataRate kFullSpreadRate = DataRate::from_mbit_s(2);
// Audio that does not fit takes any timely path.
constexpr float kAudioSpreadTolerance = 200;

// An outage this short is undone, so a false alarm leaves every flow where it was.
constexpr Duration kFalseAlarmWindow = 150ms;
// A probe confirms that if it meets less queue delay than this, within kMaxRevertDelay of the failure.
constexpr Duration kMaxFalseAlarmQueueDelay = 40ms;
constexpr Duration kMaxRevertDelay = 1s;
// For this long after a failure, notices count the replayed audio, which at most doubles a detour's load and then ends.
constexpr Duration kReplayNoticeTime = 600ms;
constexpr double kMaxReplayUtilization = 1.9;

// Flows leave an overloaded bottleneck until it has this utilization: by its audio, and by all its media.
constexpr double kTargetAudioUtilization = 0.72;
constexpr double kTargetMediaUtilization = 0.87;
// What the audio of one new flow adds to a thin trunk.
constexpr DataRate kFlowAudioRate = DataRate::from_kbit_s(70);
// Other moves fill a bottleneck to this much less.
constexpr double kUtilizationHysteresis = 0.15;
// If no path has spare capacity, flows leave those that exceed the common utilization by this factor.
constexpr double kMinAudioImbalance = 1.06;
constexpr double kMinMediaImbalance = 1.25;
// A path without a known bottleneck is taken to have this share of the overloaded one's load to spare.
constexpr double kAssumedSpareShare = 0.4;
// With more loss, repair overflows a narrow path that an offload has filled.
constexpr float kMaxNarrowTargetLoss = 0.05;
// A path that must give up more is not worth keeping for the remainder.
constexpr double kMaxPartialFraction = 0.75;
// The time for a bottleneck's load to reflect a move of audio, and of video, which follows in a ramp.
constexpr Duration kAudioOffloadInterval = 400ms;
constexpr Duration kVideoOffloadInterval = 1200ms;
// Of both directions together.
constexpr Duration kMinOffloadQueueDelay = 2 * kLongQueueDelay;
// Video leaves after kOffloadDelay, plus kOffloadDelayPerCost for each millisecond that its alternative costs more. So
// the flows with the cheapest alternative leave first, and the others need not.
constexpr Duration kOffloadDelay = 300ms;
constexpr Duration kOffloadDelayPerCost = 20ms;
constexpr Duration kMaxOffloadDelay = 3s;

// A flow moves for a gain above kMinGain and kMinRelativeGain. One that has just moved needs kMoveHysteresis more,
// which halves every kHysteresisHalfLife.
constexpr float kMinGain = 6;
constexpr float kMinRelativeGain = 0.08;
constexpr float kMoveHysteresis = 60;
constexpr Duration kHysteresisHalfLife = 10s;
// A gain must last for kGainDuration, or for one interval if it is at least kLargeGain.
constexpr Duration kGainDuration = 1500ms;
constexpr float kLargeGain = 40;
// A gain of 100 ms moves a quarter of the flows per interval.
constexpr float kFractionPerGain = 0.0025;
constexpr float kMaxGainFraction = 0.5;
// The share of a target's spare capacity that the region's moves for a gain take in one interval.
constexpr double kSpareCapacityShare = 0.25;
// A path attracts flows once it has been healthy for this long and has answered a probe within kConfirmationAge.
constexpr Duration kRecoveryDuration = 1s;
constexpr Duration kConfirmationAge = 2s;
// After flows have left a path for an overload, it attracts none for this long.
constexpr Duration kHoldDown = 20s;

// Probes cannot show that a path holds the audio. Under that load, a narrow or lossy link shows within half this
// time. The rest covers the flows that follow in the next intervals.
constexpr Duration kTrialDuration = 1200ms;
constexpr Duration kTrialRetryDelay = 10s;

// Ranks the paths for every kind of move, in milliseconds of latency or their equivalent.
float get_score(const CandidatePath& path) {
  return path.get_target_cost() + kCostPerShedRank * static_cast<float>(kNoPriorityLimit - path.priority_limit) +
         kSuspectCost * static_cast<float>(path.health) + (path.is_unconfirmed ? kUnconfirmedCost : 0);
}

double get_utilization(const CandidatePath& path, bool is_for_audio = false) {
  return is_for_audio ? path.bottleneck->get_audio_utilization() : path.bottleneck->get_media_utilization();
}

// The share of a move of rate that fits into the bottleneck of path; 1 if none is known.
double get_fitting_share(const CandidatePath& path, DataRate rate) {
  if (!path.bottleneck) return 1;
  const double spare_utilization = std::min(kTargetMediaUtilization - get_utilization(path),
                                            kTargetAudioUtilization - path.bottleneck->get_audio_utilization());
  const DataRate spare_rate =
      path.bottleneck->load.capacity * std::max(spare_utilization - kUtilizationHysteresis, 0.0);
  return spare_rate < rate ? spare_rate / rate : 1;
}

bool is_overloaded_by_audio(Instant now, const CandidatePath& path) {
  return path.bottleneck && path.bottleneck->is_current(now) && path.bottleneck->is_overloaded_by_audio();
}

// A bottleneck that its flows have left sheds nothing, so its paths have a low score however narrow it is.
bool lacks_room_for_flow(const CandidatePath& path) {
  return path.bottleneck && path.bottleneck->get_audio_utilization(kFlowAudioRate) > kTargetAudioUtilization;
}

bool can_carry_audio(Instant now, const CandidatePath& path) {
  return path.is_healthy() && !path.is_shedding_audio() && !path.is_unrepairable() &&
         !is_overloaded_by_audio(now, path) && path.get_queue_delay(now) < kLongQueueDelay;
}

// A link whose capacity has collapsed also ends its outage, with one late acknowledgement. Audio that returns to it is
// duplicated, which overflows the detours unless it is a small share of the load. Video cannot wait for a probe.
bool needs_recovery_probe(const SlotTable& slots) { return slots.get_audio_rate() * 2 > slots.get_rate(); }

bool has_recovered(Instant now, const CandidatePath& path, const SlotTable& slots) {
  if (!needs_recovery_probe(slots)) return path.is_healthy() && !path.is_shedding_audio() && !path.is_unrepairable();
  return can_carry_audio(now, path) && path.probes.get_answered_send_time() >= path.failure_start &&
         path.get_queue_delay(now) < kMaxFalseAlarmQueueDelay &&
         (!path.bottleneck || path.bottleneck->load.capacity * kTargetAudioUtilization > slots.get_audio_rate());
}

bool share_bottleneck(const CandidatePath& first, const CandidatePath& second) {
  return first.bottleneck && second.bottleneck && first.bottleneck->key == second.bottleneck->key;
}

// A narrow path with loss or a queue. One that all flows have just left counts as narrow, since it sends no notices.
bool lacks_repair_capacity(Instant now, const CandidatePath& path) {
  return (path.bottleneck || now - std::max(path.evacuation_time, path.offload_time) < kHoldDown) &&
         (!can_carry_audio(now, path) || path.metrics.max_loss_fraction > kMaxNarrowTargetLoss);
}

bool can_take_offload(Instant now, const CandidatePath& path, const CandidatePath& target, bool is_for_audio) {
  if (!target.is_healthy() || target.metrics.crosses_draining_relay || share_bottleneck(path, target) ||
      target.metrics.delay_ms > std::max(kMeshBudgetMs, path.metrics.delay_ms)) {
    return false;
  }
  // A collapsed link reports no bottleneck once its flows have left.
  if (!target.bottleneck && target.get_queue_delay(now) >= kMinOffloadQueueDelay) return false;
  // Audio that still fits moves only to restore a margin, which is not worth any loss.
  if (is_overloaded_by_audio(now, path) && get_utilization(path, true) < 1 && !path.is_shedding_audio() &&
      lacks_repair_capacity(now, target)) {
    return false;
  }
  // Only audio is worth testing whether another trunk of the same region pair shares the bottleneck.
  return is_for_audio || (!target.is_unrepairable() && now >= target.next_trial_time &&
                          target.metrics.region_pairs != path.metrics.region_pairs);
}

}  // namespace

FlowSplitter::FlowSplitter(std::vector<CandidatePath>& paths, SlotTable& slots, uint64_t seed)
    : paths_(paths), slots_(slots), random_(seed) {}

float FlowSplitter::get_spread_tolerance() const {
  return kSpreadTolerance * static_cast<float>(std::min(1.0, region_rate_ / kFullSpreadRate));
}

std::optional<PathWeights> FlowSplitter::choose_targets(float tolerance, const TargetCapacity& get_capacity) const {
  PathWeights capacities{};
  PathWeights scores;
  scores.fill(kInfiniteCost);
  float shortest_delay_ms = kMaxSurchargedDelayMs;
  for (size_t index = 0; index < paths_.size(); ++index) {
    if (!paths_[index].is_free()) capacities[index] = static_cast<float>(get_capacity(paths_[index]));
    if (capacities[index] > 0) shortest_delay_ms = std::min(shortest_delay_ms, paths_[index].metrics.delay_ms);
  }
  // A region at kFullSpreadRate needs the capacity of untested paths too.
  const float untested_cost = std::min(kUntestedCost * (1 - get_spread_tolerance() / kSpreadTolerance),
                                       kMaxSurchargedDelayMs - shortest_delay_ms);
  for (size_t index = 0; index < paths_.size(); ++index) {
    if (capacities[index] > 0)
      scores[index] = get_score(paths_[index]) + (paths_[index].is_untested() ? untested_cost : 0);
  }
  const auto lowest = std::min_element(scores.begin(), scores.end());
  if (*lowest == kInfiniteCost) return std::nullopt;
  PathWeights weights{};
  weights[lowest - scores.begin()] = 1;
  if (tolerance <= 0) return weights;

  PathWeights unshared{};
  for (size_t index = 0; index < paths_.size(); ++index) {
    unshared[index] = std::clamp(2 - (scores[index] - *lowest) / tolerance, 0.0F, 1.0F);
  }
  for (size_t index = 0; index < paths_.size(); ++index) {
    if (unshared[index] == 0) continue;
    // Paths through the same region pair share its capacity, so together they get the weight of one.
    float shared_weight = unshared[index];
    for (size_t other = 0; other < paths_.size(); ++other) {
      if (other != index && share_region_pair(paths_[index], paths_[other])) shared_weight += unshared[other];
    }
    weights[index] = capacities[index] * unshared[index] * unshared[index] / shared_weight;
  }
  const float sum = std::accumulate(weights.begin(), weights.end(), 0.0F);
  for (float& weight : weights) weight /= sum;
  return weights;
}

PathIndex FlowSplitter::place_flow(Instant now, uint64_t flow_hash) {
  std::optional<PathWeights> weights;
  if (std::ranges::any_of(paths_, lacks_room_for_flow)) {
    weights = choose_targets(0, [&](const CandidatePath& path) {
      return !lacks_room_for_flow(path) && can_carry_audio(now, path) && path.metrics.delay_ms <= kMeshBudgetMs;
    });
  }
  if (!weights) weights = choose_targets(0, [](const CandidatePath& path) { return path.metrics.usable; });
  if (!weights) return kNoPath;
  FlowSlot& slot = slots_.get_slot(flow_hash);
  slots_.move_slots(now, {&slot}, *weights);
  return slot.path;
}

void FlowSplitter::move_flows(Instant now, bool seeks_gain) {
  if (std::exchange(has_revertible_moves_, false)) revert_moves(now);
  for (CandidatePath& path : paths_) {
    if (path.slot_count == 0) {
      path.overload_start = path.suboptimal_start = kNever;
      continue;
    }
    std::optional<Move> move = plan_evacuation(path);
    if (!move) move = plan_offload(now, path);
    if (!move) move = plan_queue_offload(now, path);
    if (!move && seeks_gain) move = plan_improvement(now, path);
    if (move) execute_move(now, path, *move);
  }
}

std::optional<FlowSplitter::Move> FlowSplitter::plan_evacuation(const CandidatePath& path) const {
  if (path.health < PathHealth::kSilent && !path.metrics.crosses_draining_relay) return std::nullopt;
  const auto is_target = [&](const CandidatePath& target) {
    if (!path.metrics.usable) return target.metrics.usable;
    if (!target.is_healthy()) return false;
    // If the egress is dead or this relay was paused, every path is silent and a move would gain nothing.
    if (path.health == PathHealth::kSilent) return target.probes.get_answered_send_time() >= path.failure_start;
    return path.health == PathHealth::kDown ||
           (!target.metrics.crosses_draining_relay && target.metrics.cost < path.metrics.cost);
  };
  const auto weights = choose_targets(get_spread_tolerance(), is_target);
  return weights ? std::optional(Move{.weights = *weights}) : std::nullopt;
}

// A bottleneck never sees the video that ingresses withhold, so its excess may be much larger than it reports. No flow
// has a reason to stay while a cheaper path has no bottleneck.
std::optional<FlowSplitter::Move> FlowSplitter::plan_return(Instant now, CandidatePath& path) const {
  if (path.priority_limit == kNoPriorityLimit) return std::nullopt;
  const auto weights = choose_targets(kSpreadTolerance, [&](const CandidatePath& target) {
    return !target.bottleneck && target.metrics.cost < path.metrics.cost &&
           can_take_offload(now, path, target, /*is_for_audio=*/false);
  });
  if (!weights) return std::nullopt;
  path.offload_time = now;
  return Move{.weights = *weights, .needs_trial = true};
}

// Every ingress that crosses the bottleneck computes the same fraction, so together they move the excess.
std::optional<FlowSplitter::Move> FlowSplitter::plan_offload(Instant now, CandidatePath& path) const {
  const bool is_for_audio = is_overloaded_by_audio(now, path);
  if (!is_for_audio && (!path.bottleneck || !path.bottleneck->is_current(now) || get_utilization(path) <= 1)) {
    path.overload_start = kNever;
    return std::nullopt;
  }
  path.overload_start = std::min(path.overload_start, now);
  const Duration interval = is_for_audio ? kAudioOffloadInterval : kVideoOffloadInterval;
  if (path.bottleneck->notice_time < path.offload_time + interval) return std::nullopt;
  // The path that raised the alarm has carried no replay.
  const bool may_carry_replay = path.failure_end < path.choice.failure_time;
  if (is_for_audio && may_carry_replay && path.bottleneck->notice_time < path.choice.failure_time + kReplayNoticeTime &&
      path.bottleneck->get_audio_utilization() < kMaxReplayUtilization) {
    return std::nullopt;
  }

  if (!is_for_audio && now - path.overload_start >= kOffloadDelay) {
    if (const std::optional<Move> move = plan_return(now, path)) return move;
  }

  const auto get_load = [&](const CandidatePath& other) {
    return other.bottleneck->load.capacity * get_utilization(other, is_for_audio);
  };
  const DataRate load = get_load(path);
  DataRate pooled_load = load;
  DataRate pooled_capacity = path.bottleneck->load.capacity;
  bool has_unlimited_target = false;
  float extra_cost = kInfiniteCost;
  InlineVector<uint64_t, kMaxPathCount> pooled_keys;
  for (const CandidatePath& target : paths_) {
    if (!can_take_offload(now, path, target, is_for_audio)) continue;
    extra_cost = std::clamp(target.metrics.cost - path.metrics.cost, 0.0F, extra_cost);
    has_unlimited_target |= !target.bottleneck;
    if (!target.bottleneck || pooled_keys.contains(target.bottleneck->key)) continue;
    pooled_keys.push_back(target.bottleneck->key);
    pooled_load += get_load(target);
    pooled_capacity += target.bottleneck->load.capacity;
  }
  double goal = is_for_audio ? kTargetAudioUtilization : kTargetMediaUtilization;
  const double utilization = get_utilization(path, is_for_audio);
  if (!has_unlimited_target && pooled_load / pooled_capacity > goal) {
    goal = pooled_load / pooled_capacity;
    if (utilization < goal * (is_for_audio ? kMinAudioImbalance : kMinMediaImbalance)) return std::nullopt;
  }
  const double fraction = 1 - goal / utilization;
  const Duration delay =
      std::min(kOffloadDelay + kOffloadDelayPerCost * static_cast<int>(extra_cost), kMaxOffloadDelay);
  const bool is_abandoned = has_unlimited_target && 1 - goal / get_utilization(path) > kMaxPartialFraction;
  if (!is_for_audio && now - path.overload_start < (is_abandoned ? delay - kOffloadDelay : delay)) return std::nullopt;

  const auto weights =
      choose_targets(is_for_audio ? kAudioSpreadTolerance : kSpreadTolerance, [&](const CandidatePath& target) {
        if (!can_take_offload(now, path, target, is_for_audio)) return 0.0;
        return target.bottleneck ? (target.bottleneck->load.capacity * goal - get_load(target)) / load
                                 : kAssumedSpareShare;
      });
  if (!weights) return std::nullopt;
  WOVENLINE_ASSERT(fraction > 0 && utilization * (1 - fraction) >= kTargetAudioUtilization * 0.99,
                   "an offload's fraction is at most the bottleneck's excess");
  for (size_t index = 0; index < paths_.size(); ++index) {
    WOVENLINE_ASSERT((*weights)[index] == 0 || !paths_[index].bottleneck ||
                         get_utilization(paths_[index], is_for_audio) < utilization,
                     "an offload moves flows only to a bottleneck with a lower utilization");
  }
  path.offload_time = now;
  if (is_abandoned || !is_for_audio) return Move{is_abandoned ? 1 : fraction, *weights, !is_for_audio};
  // Less than a whole slot cannot leave, however small the excess.
  const double bottleneck_slot_count =
      std::max(std::floor(load / std::max(slots_.get_audio_rate_per_slot(), DataRate::from_kbit_s(1))), 1.0);
  return Move{std::ceil(fraction * bottleneck_slot_count) / bottleneck_slot_count, *weights};
}

// Probes show a queue that no controller has measured, such as that of one trunk among clean ones. The excess is
// unknown, so the region moves at most kFullSpreadRate in an interval.
std::optional<FlowSplitter::Move> FlowSplitter::plan_queue_offload(Instant now, CandidatePath& path) const {
  // So does a transit relay that sheds audio for CPU, of which no link reports a bottleneck.
  const bool is_shed_in_transit = path.is_shedding_audio() && !path.bottleneck && path.choice.route.size() > 2 &&
                                  path.metrics.priority_limit >= kAllAudioLimit;
  if (!path.is_healthy() || (path.get_queue_delay(now) < kMinOffloadQueueDelay && !is_shed_in_transit) ||
      now < path.offload_time + kAudioOffloadInterval) {
    return std::nullopt;
  }
  // plan_offload knows the excess of a whole region pair. Its queue may be that of TCP, and the detours narrower.
  if (path.bottleneck && path.bottleneck->load.is_shared) return std::nullopt;
  const Instant late_probe_time =
      now - (is_shed_in_transit ? kConfirmationAge : path.probes.get_latest_round_trip(now));
  const auto weights =
      choose_targets(is_shed_in_transit ? get_spread_tolerance() : 0, [&](const CandidatePath& target) {
        return can_take_offload(now, path, target, /*is_for_audio=*/true) && can_carry_audio(now, target) &&
               target.probes.get_answered_send_time() > late_probe_time;
      });
  if (!weights) return std::nullopt;
  path.offload_time = now;
  // A slot does not know the ranks of its flows, so a fraction would leave some of the shed ones behind.
  return Move{is_shed_in_transit ? 1 : kFullSpreadRate / std::max(region_rate_, kFullSpreadRate), *weights, true};
}

std::optional<FlowSplitter::Move> FlowSplitter::plan_improvement(Instant now, CandidatePath& path) const {
  const float min_gain = std::max(kMinGain, kMinRelativeGain * path.metrics.delay_ms);
  // Audio is better off on a path that sheds all video than on one that cannot be repaired.
  const bool is_urgent = path.is_unrepairable();
  const auto get_fitting_fraction = [&](const CandidatePath& target) {
    if (is_urgent) return target.is_shedding_audio() || is_overloaded_by_audio(now, target) ? 0.0 : 1.0;
    if (now < std::max(target.next_trial_time, target.offload_time + kHoldDown) ||
        target.priority_limit < kNoPriorityLimit)
      return 0.0;
    return get_fitting_share(target, region_rate_ * (1 / kSpareCapacityShare));
  };
  const auto get_gain = [&](const CandidatePath& target) {
    const bool is_ready = target.is_healthy() && !share_bottleneck(target, path) &&
                          now - target.failure_end >= kRecoveryDuration &&
                          now - target.probes.get_answered_send_time() < kConfirmationAge;
    return is_ready && get_fitting_fraction(target) > 0 ? path.metrics.cost - target.get_target_cost() : 0;
  };
  float gain = 0;
  for (const CandidatePath& target : paths_) gain = std::max(gain, get_gain(target));
  if (gain <= min_gain) {
    path.suboptimal_start = kNever;
    return std::nullopt;
  }
  const Instant suboptimal_start = std::exchange(path.suboptimal_start, std::min(path.suboptimal_start, now));
  if (now - suboptimal_start < (gain >= kLargeGain ? 0ms : kGainDuration)) return std::nullopt;

  // A large gain means that this path has degraded. Every ingress sees that at once, so the move is spread.
  const auto weights =
      choose_targets(gain >= kLargeGain ? get_spread_tolerance() : 0, [&](const CandidatePath& target) {
        return get_gain(target) >= std::max(min_gain, gain / 2) ? get_fitting_fraction(target) : 0;
      });
  double fitting_fraction = 0;
  for (size_t index = 0; index < paths_.size(); ++index) {
    if ((*weights)[index] > 0) fitting_fraction += get_fitting_fraction(paths_[index]);
  }
  const double fraction = std::min(kMaxGainFraction, gain * kFractionPerGain);
  const double half_life_count = std::log2(std::max(kMoveHysteresis / (gain - min_gain), 1.0F));
  return Move{std::min(fraction, fitting_fraction), *weights, true,
              now - from_seconds(to_seconds(kHysteresisHalfLife) * half_life_count)};
}

// A trial shows whether a path delivers, but not whether that is in time for the callers' own links.
PathWeights FlowSplitter::find_timely_weights(const FlowSlot& slot, const Move& move) const {
  if (!move.needs_trial) return move.weights;
  const Duration max_delay = std::max(slot.get_max_delay() - kMoveDelayMargin,
                                      from_milliseconds(paths_[slot.path].metrics.delay_ms) + kEqualDelayTolerance);
  PathWeights weights = move.weights;
  for (size_t index = 0; index < paths_.size(); ++index) {
    if (from_milliseconds(paths_[index].metrics.delay_ms) > max_delay) weights[index] = 0;
  }
  const float sum = std::accumulate(weights.begin(), weights.end(), 0.0F);
  if (weights == move.weights || sum == 0) return weights;
  for (float& weight : weights) weight /= sum;
  return weights;
}

void FlowSplitter::execute_move(Instant now, CandidatePath& path, const Move& move) {
  const auto path_index = static_cast<PathIndex>(&path - paths_.data());
  if (move.fraction >= 1) path.evacuation_time = now;
  SlotList slots = slots_.list_slots(path_index);
  std::erase_if(slots, [&](const FlowSlot* slot) {
    return slot->move_time > move.latest_move_time || find_timely_weights(*slot, move) == PathWeights{};
  });
  const double slot_count =
      move.fraction * static_cast<double>(slots.size()) + path.move_remainder.value_or(random_.draw_fraction());
  slots.resize(std::min(static_cast<size_t>(slot_count), slots.size()));
  path.move_remainder = slot_count - std::floor(slot_count);
  SlotList unrestricted_slots;
  for (FlowSlot* slot : slots) {
    const PathWeights weights = find_timely_weights(*slot, move);
    weights == move.weights ? unrestricted_slots.push_back(slot) : slots_.move_slots(now, {slot}, weights);
  }
  slots_.move_slots(now, unrestricted_slots, move.weights);
  for (FlowSlot* slot : slots) {
    if (move.needs_trial) slot->fallback_path = path_index;
    if (slot->evacuated_path == kNoPath && path.health == PathHealth::kDown) slot->evacuated_path = path_index;
  }
  has_revertible_moves_ = true;
}

void FlowSplitter::revert_moves(Instant now) {
  for (FlowSlot& slot : slots_.get_slots()) {
    if (slot.evacuated_path != kNoPath) {
      const CandidatePath& evacuated = paths_[slot.evacuated_path];
      // Each new failure of a collapsed link restarts failure_start.
      const Duration age = now - std::min(evacuated.failure_start, slot.move_time);
      if (evacuated.failure_end - evacuated.failure_start > kFalseAlarmWindow ||
          age > (needs_recovery_probe(slots_) ? kMaxRevertDelay : kFalseAlarmWindow)) {
        slot.evacuated_path = kNoPath;
      } else if (has_recovered(now, evacuated, slots_)) {
        slots_.assign_slot(slot, std::exchange(slot.evacuated_path, kNoPath));
        slot.move_time = kDistantPast;
      } else if (evacuated.is_healthy() && slot.path != slot.evacuated_path && paths_[slot.path].is_untested()) {
        // The alarm may have been false, and a transit relay of the new path may forward nothing.
        slot.fallback_path = slot.evacuated_path;
      }
    }
    if (slot.fallback_path != kNoPath) {
      CandidatePath& path = paths_[slot.path];
      CandidatePath& fallback = paths_[slot.fallback_path];
      fallback.last_needed_time = now;
      if (!can_carry_audio(now, path) && can_carry_audio(now, fallback)) {
        path.next_trial_time = now + kTrialRetryDelay;
        slots_.assign_slot(slot, slot.fallback_path);
      } else if (!fallback.is_healthy() || path.probes.get_answered_send_time() >= slot.move_time + kTrialDuration) {
        slot.fallback_path = kNoPath;
      }
    }
    has_revertible_moves_ |= slot.evacuated_path != kNoPath || slot.fallback_path != kNoPath;
  }
}

void FlowSplitter::move_to_best_path() {
  const auto weights = choose_targets(0, [](const CandidatePath& path) { return path.metrics.usable; });
  if (!weights) return;
  const auto best = static_cast<PathIndex>(std::max_element(weights->begin(), weights->end()) - weights->begin());
  for (FlowSlot& slot : slots_.get_slots()) {
    if (slot.path != kNoPath) slots_.assign_slot(slot, best);
  }
}

}  // namespace wovenline
