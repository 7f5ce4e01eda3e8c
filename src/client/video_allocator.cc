#include "client/video_allocator.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace wovenline {
namespace {

// A layer is tried if this much of the rate is left for it: about the least for video at all, and for a layer above
// another a share of its admitted rate.
constexpr double kMinVideoKbitS = 50;
constexpr double kMinUpperLayerShare = 0.4;
constexpr Duration kMinTrialDelay = 1s;
constexpr Duration kMaxTrialDelay = 60s;
constexpr int kTrialDelayFactor = 3;
// The rest of the rate drains the backlog of a key frame.
constexpr double kTargetUtilization = 0.95;

}  // namespace

SendTarget VideoAllocator::update_target(Instant now, const LayerRates& rates_kbit_s, const VideoLimits& limits) {
  shedder_.update_backlogs(now, limits.rate);
  if (shedder_.get_layer_count() < layer_count_) {
    const bool is_repeated = now - std::exchange(stop_time_, now) < 2 * kMaxTrialDelay;
    trial_delay_ = is_repeated ? std::min(trial_delay_ * kTrialDelayFactor, kMaxTrialDelay) : kMinTrialDelay;
  }
  const double limit_kbit_s = limits.rate ? limits.rate->to_kbit_s() : std::numeric_limits<double>::infinity();
  const uint8_t previous_count = std::exchange(layer_count_, 1);
  SendTarget target{.active_layer_mask = rates_kbit_s[0] != 0 ? uint8_t{1} : uint8_t{0}};
  double total_kbit_s = 0;
  double active_kbit_s = 0;
  for (; layer_count_ < shedder_.get_layer_count(); ++layer_count_) {
    const double layer_kbit_s = rates_kbit_s[layer_count_];
    if (layer_kbit_s == 0) continue;
    double min_kbit_s = layer_kbit_s;
    if (layer_count_ < previous_count) {
      min_kbit_s = -total_kbit_s;
    } else if (now - stop_time_ >= trial_delay_) {
      min_kbit_s = total_kbit_s > 0 ? layer_kbit_s * kMinUpperLayerShare : std::min(layer_kbit_s, kMinVideoKbitS);
    }
    if (total_kbit_s + min_kbit_s > limit_kbit_s) break;
    total_kbit_s += layer_kbit_s;
    if (layer_count_ >= limits.layer_count) continue;
    target.active_layer_mask |= 1U << layer_count_;
    active_kbit_s = total_kbit_s;
  }
  target.rate_kbit_s =
      rates_kbit_s[0] + static_cast<uint32_t>(std::min(active_kbit_s, limit_kbit_s * kTargetUtilization));
  return target;
}

}  // namespace wovenline
