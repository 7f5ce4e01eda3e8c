#include "client/video_allocator.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "wire/video_limit.h"

namespace wovenline {
namespace {

// A layer starts and continues if this much of the rate is left for it: about the least for video at all, and for a
// layer above another a share of its admitted rate.
constexpr double kMinStartingKbitS = 50;
constexpr double kMinActiveKbitS = 30;
constexpr double kMinStartingShare = 0.4;
constexpr double kMinActiveShare = 0.1;
constexpr Duration kMinTrialDelay = 4s;
constexpr Duration kMaxTrialDelay = 60s;
constexpr int kTrialDelayFactor = 4;
// The time constant with which an encoder's rate control follows a lower target.
constexpr Duration kEncoderResponseTime = 500ms;
// The rest of the rate drains the backlog of a key frame.
constexpr double kTargetUtilization = 0.95;

}  // namespace

void VideoAllocator::record_offered_bytes(Layer layer, size_t size) {
  if ((active_layer_mask_ >> to_index(layer) & 1) == 0) return;
  shedder_.record_offered_bytes(layer, size);
  if (layer != Layer::kAudio) response_.record_offered_bytes(size);
}

SendTarget VideoAllocator::update_target(Instant now, const LayerRates& rates_kbit_s, const VideoLimits& limits) {
  const double decay = to_seconds(now - std::exchange(update_time_, now)) / to_seconds(kEncoderResponseTime);
  peak_rate_ = std::max(peak_rate_ * (1 - decay), limits.rate.value_or(sum_video_rates(rates_kbit_s)));
  shedder_.update_backlogs(now, limits.rate > DataRate() ? peak_rate_ : limits.rate);
  if (shedder_.get_layer_count() < layer_count_ && limits.rate > DataRate()) {
    const bool is_repeated = now - std::exchange(stop_time_, now) < 2 * kMaxTrialDelay;
    trial_delay_ = is_repeated ? std::min(trial_delay_ * kTrialDelayFactor, kMaxTrialDelay) : kMinTrialDelay;
  }
  const double limit_kbit_s = limits.rate ? limits.rate->to_kbit_s() : std::numeric_limits<double>::infinity();
  const uint8_t previous_count = std::exchange(layer_count_, 1);
  SendTarget target{.active_layer_mask = rates_kbit_s[0] != 0 ? uint8_t{1} : uint8_t{0}};
  double total_kbit_s = 0;
  double active_kbit_s = 0;
  double min_target_kbit_s = 0;
  for (; layer_count_ < shedder_.get_layer_count(); ++layer_count_) {
    const double layer_kbit_s = rates_kbit_s[layer_count_];
    if (layer_kbit_s == 0) continue;
    double min_kbit_s = layer_kbit_s;
    if (layer_count_ < previous_count) {
      min_kbit_s = total_kbit_s > 0 ? layer_kbit_s * kMinActiveShare : kMinActiveKbitS;
    } else if (now - stop_time_ >= trial_delay_) {
      min_kbit_s = total_kbit_s > 0 ? layer_kbit_s * kMinStartingShare : kMinStartingKbitS;
    }
    // A stop costs a key frame, whose backlog would lower the limit again.
    const double room_kbit_s =
        layer_count_ < previous_count ? std::max(limit_kbit_s, peak_rate_.to_kbit_s()) : limit_kbit_s;
    if (std::min((total_kbit_s + min_kbit_s) / kTargetUtilization, total_kbit_s + layer_kbit_s) > room_kbit_s) break;
    total_kbit_s += layer_kbit_s;
    if (layer_count_ >= limits.layer_count) continue;
    target.active_layer_mask |= 1U << layer_count_;
    min_target_kbit_s = active_kbit_s > 0 ? active_kbit_s + layer_kbit_s * kMinActiveShare : 0;
    active_kbit_s = total_kbit_s;
  }
  target.rate_kbit_s = rates_kbit_s[0] + static_cast<uint32_t>(std::clamp(limit_kbit_s * kTargetUtilization,
                                                                          min_target_kbit_s, active_kbit_s));
  active_layer_mask_ = target.active_layer_mask;
  response_.record_target(now, DataRate::from_kbit_s(active_kbit_s),
                          DataRate::from_kbit_s(target.rate_kbit_s - rates_kbit_s[0]));
  return target;
}

}  // namespace wovenline
