#include "link/congestion/tolerance.h"

namespace wovenline {
namespace {

// Above the 40 ms of jitter that a path may have, and below the usual 50 ms of buffer.
constexpr DelayTolerance kUnlimitedDelay{.threshold = 42ms, .area_ms2 = 50};
// From the top of video2 to the bottom of audio, the threshold rises from 5 to 37 ms.
constexpr Duration kMinDelayThreshold = 5ms;
constexpr double kDelayThresholdMsPerLayer = 8;
// Twice what the overshoot of a probe for the same layer causes.
constexpr double kHoldDelayAreaMs2 = 3000;
constexpr double kMinLossIncrease = 0.03;
constexpr double kLossIncreasePerLayer = 0.02;
// Audio has nothing cheaper to shed, and repair delivers it through this much loss.
constexpr double kAudioLossIncrease = 0.25;
constexpr double kBriefLossIncrease = 0.2;
constexpr Duration kBriefLossDuration = 400ms;
// Links with more important traffic probe sooner, and so take freed capacity first.
constexpr Duration kMaxProbeInterval = 1600ms;
constexpr double kProbeIntervalMsPerLayer = 250;
// With nothing shed, a probe only refreshes the capacity that routing and admission read.
constexpr Duration kIdleProbeInterval = 2500ms;

// 0 at the top of video2, 4 at the bottom of audio.
double get_importance(Priority priority) { return static_cast<double>(kNoPriorityLimit - priority) / kRanksPerLayer; }

Duration get_delay_threshold(Priority priority) {
  return kMinDelayThreshold + from_milliseconds(kDelayThresholdMsPerLayer * get_importance(priority));
}

double get_loss_increase(Priority priority) {
  return kMinLossIncrease + kLossIncreasePerLayer * get_importance(priority);
}

double get_carried_loss_increase(Priority marginal_priority) {
  return marginal_priority < make_priority(Layer::kAudio, kFirstCopyRank) ? kAudioLossIncrease
                                                                          : get_loss_increase(marginal_priority);
}

}  // namespace

Tolerance get_unlimited_tolerance(Priority marginal_priority) {
  return {.delay = kUnlimitedDelay,
          .detected_loss_increase = kMinLossIncrease + get_carried_loss_increase(marginal_priority)};
}

Tolerance get_hold_tolerance(Priority marginal_priority) {
  return {.delay = {get_delay_threshold(marginal_priority), kHoldDelayAreaMs2},
          .detected_loss_increase = get_carried_loss_increase(marginal_priority),
          .brief_loss_increase = kBriefLossIncrease,
          .brief_loss_duration = kBriefLossDuration};
}

Tolerance get_probe_tolerance(Priority limit) {
  return {.delay = {.threshold = get_delay_threshold(limit)}, .detected_loss_increase = get_loss_increase(limit)};
}

Duration get_probe_interval(Priority limit, int failed_probe_count) {
  if (limit == kNoPriorityLimit) return kIdleProbeInterval;
  const Duration interval = kMaxProbeInterval - from_milliseconds(kProbeIntervalMsPerLayer * get_importance(limit));
  // The first measurement is taken during the overload and is often too low.
  return failed_probe_count == 0 ? interval / 2 : interval;
}

}  // namespace wovenline
