#include "link/congestion/tolerance.h"

namespace wovenline {
namespace {

// Above the stalls of a busy host, and low enough to notice a queue that limited trunks keep partly filled.
constexpr DelayTolerance kUnlimitedDelay{.threshold = 22ms, .area_ms2 = 2500};
// From the top of video2 to established audio, the threshold rises from 5 to 33 ms.
constexpr double kDelayThresholdMsPerLevel = 7;
// More than another trunk's probe for the same layer causes, and less than one for the layer below.
constexpr double kSharedHoldAreaMs2 = 650;
// An access link has nobody to yield to, and its key frames queue briefly.
constexpr double kHoldAreaMs2 = 3000;
constexpr double kMinLossIncrease = 0.03;
constexpr double kLossIncreasePerLevel = 0.02;
// Audio has nothing cheaper to shed, and repair delivers it through this much loss.
constexpr double kAudioLossIncrease = 0.25;
constexpr double kBriefLossIncrease = 0.2;
// A probe endures loss for this long per level, and a link that holds its rate for kBriefLossMargin longer.
constexpr double kBriefLossMsPerLevel = 70;
constexpr Duration kBriefLossMargin = 150ms;
// Links with more important traffic probe sooner, and so take freed capacity first.
constexpr Duration kMaxProbeInterval = 1600ms;
constexpr double kProbeIntervalMsPerLevel = 250;
// With nothing shed, a probe only refreshes the capacity that routing and admission read.
constexpr Duration kIdleProbeInterval = 2500ms;

// 0 to 0.5 for video2, 1 to 1.5 for video1, 2 to 2.5 for video0, and above that for audio. The gaps make the order of
// layers dependable; the slope within a layer evens out the ranks more slowly.
double get_importance_level(Priority priority) {
  if (priority >= kNoPriorityLimit) return 0;
  if (priority < kEstablishedAudioLimit) return 4;
  if (priority < kOriginalAudioLimit) return 3.3;
  if (priority < kAllAudioLimit) return 2.5;
  const double rank_fraction = static_cast<double>(priority % kRanksPerLayer) / kRanksPerLayer;
  return static_cast<double>(to_index(Layer::kVideo2) - to_index(get_priority_layer(priority))) +
         (1 - rank_fraction) / 2;
}

Duration get_delay_threshold(double level) {
  return kQueueOnsetDelay + from_milliseconds(kDelayThresholdMsPerLevel * level);
}

double get_loss_increase(Priority marginal_priority, bool is_policed) {
  if (marginal_priority < kOriginalAudioLimit && !is_policed) return kAudioLossIncrease;
  return kMinLossIncrease + kLossIncreasePerLevel * get_importance_level(marginal_priority);
}

}  // namespace

Tolerance get_unlimited_tolerance(Priority marginal_priority) {
  return {.delay = kUnlimitedDelay,
          .loss = {.detected_increase = kMinLossIncrease + get_loss_increase(marginal_priority, false)}};
}

Tolerance get_hold_tolerance(Priority marginal_priority, bool is_shared, bool is_policed) {
  const double level = get_importance_level(marginal_priority);
  return {.delay = {get_delay_threshold(level), is_shared ? kSharedHoldAreaMs2 : kHoldAreaMs2},
          .loss = {.detected_increase = get_loss_increase(marginal_priority, is_policed),
                   .brief_increase = kBriefLossIncrease,
                   .brief_duration = from_milliseconds(kBriefLossMsPerLevel * level) + kBriefLossMargin,
                   .is_policed = is_policed}};
}

Tolerance get_probe_tolerance(Priority limit, bool is_shared, bool is_policed) {
  const double level = is_shared ? get_importance_level(limit) : 0;
  return {.delay = {.threshold = get_delay_threshold(level)},
          .loss = {.detected_increase = kMinLossIncrease + kLossIncreasePerLevel * level,
                   .brief_increase = kBriefLossIncrease / 2,
                   .brief_duration = from_milliseconds(kBriefLossMsPerLevel * level),
                   .is_policed = is_policed}};
}

Duration get_probe_interval(Priority limit, int failed_probe_count) {
  if (limit == kNoPriorityLimit) return kIdleProbeInterval;
  const Duration interval =
      kMaxProbeInterval - from_milliseconds(kProbeIntervalMsPerLevel * get_importance_level(limit));
  // The first measurement is taken during the overload and is often too low.
  return failed_probe_count == 0 ? interval / 2 : interval;
}

}  // namespace wovenline
