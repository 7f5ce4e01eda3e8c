#include "link/congestion/tolerance.h"

namespace wovenline {
namespace {

// Above the 40 ms of jitter that a path may have, and below the usual 50 ms of buffer.
constexpr DelayTolerance kUnlimitedDelay{.threshold = 42ms, .area_ms2 = 50};
// From the top of video2 to the bottom of audio, the threshold rises from 5 to 37 ms.

constexpr double kDelayThresholdMsPerLayer = 8;
// More than another trunk's probe for the same priority causes, and less than one for the layer below.
constexpr double kSharedHoldAreaMs2 = 1000;
// An access link has nobody to yield to, and its key frames queue briefly.
constexpr double kHoldAreaMs2 = 3000;
constexpr double kMinLossIncrease = 0.03;
constexpr double kLossIncreasePerLayer = 0.02;
// Audio has nothing cheaper to shed, and repair delivers it through this much loss.
constexpr double kAudioLossIncrease = 0.25;
constexpr double kBriefLossIncrease = 0.2;
// A probe endures loss for this long per layer, and a link that holds its rate for kBriefLossMargin longer.
constexpr double kBriefLossMsPerLayer = 150;
constexpr Duration kBriefLossMargin = 200ms;
// Links with more important traffic probe sooner, and so take freed capacity first.
constexpr Duration kMaxProbeInterval = 1600ms;
constexpr double kProbeIntervalMsPerLayer = 250;
// With nothing shed, a probe only refreshes the capacity that routing and admission read.
constexpr Duration kIdleProbeInterval = 2500ms;

// 0 at the top of video2, 4 at the bottom of audio.
double get_importance(Priority priority) { return static_cast<double>(kNoPriorityLimit - priority) / kRanksPerLayer; }

Duration get_delay_threshold(Priority priority) {
  return kQueueOnsetDelay + from_milliseconds(kDelayThresholdMsPerLayer * get_importance(priority));
}

Duration get_brief_loss_duration(Priority priority) {
  return from_milliseconds(kBriefLossMsPerLayer * get_importance(priority));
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

Tolerance get_hold_tolerance(Priority marginal_priority, bool is_shared) {
  return {.delay = {get_delay_threshold(marginal_priority), is_shared ? kSharedHoldAreaMs2 : kHoldAreaMs2},
          .detected_loss_increase = get_carried_loss_increase(marginal_priority),
          .brief_loss_increase = kBriefLossIncrease,
          .brief_loss_duration = get_brief_loss_duration(marginal_priority) + kBriefLossMargin};
}

Tolerance get_probe_tolerance(Priority limit, bool is_shared) {
  const Priority priority = is_shared ? limit : kNoPriorityLimit;
  return {.delay = {.threshold = get_delay_threshold(priority)},
          .detected_loss_increase = get_loss_increase(priority),
          .brief_loss_increase = kBriefLossIncrease / 2,
          .brief_loss_duration = get_brief_loss_duration(priority)};
}

Duration get_probe_interval(Priority limit, int failed_probe_count) {
  if (limit == kNoPriorityLimit) return kIdleProbeInterval;
  const Duration interval = kMaxProbeInterval - from_milliseconds(kProbeIntervalMsPerLayer * get_importance(limit));
  // The first measurement is taken during the overload and is often too low.
  return failed_probe_count == 0 ? interval / 2 : interval;
}

}  // namespace wovenline
