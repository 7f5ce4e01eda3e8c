#include "clock/rate_monitor.h"

#include <cmath>
#include <utility>

namespace wovenline {
namespace {

// A standstill can show as two displacements, if the first exchange after it was delayed.
constexpr int kRequiredDisplacementCount = 3;
// Above the timestamp noise of a short link.
constexpr Duration kMinDisplacement = 2ms;
// Jitter delays the displacement of a wrong rate by less.
constexpr Duration kMinJump = 20ms;
// Jitter changes a measured rate by less than this factor.
constexpr double kMaxRateRatio = 5;
// Covers the jitter in a measured rate.
constexpr double kRateSafetyFactor = 1.5;
// No packet is provable on a clock that is further off.
constexpr double kMaxRateError = 1;

}  // namespace

void ClockRateMonitor::add_exchange(const ClockExchange& exchange, const OffsetBounds& bounds) {
  const Instant now = exchange.reply_time;
  const std::optional<OffsetInterval> current = bounds.get_interval(now);
  if (!current) return;
  if (!reference_) reference_ = {*current, now};
  const RelativeInterval last = std::exchange(last_bounds_, RelativeInterval{*current, now}).value_or(*reference_);
  const Duration elapsed = now - reference_->time;
  if (elapsed <= 0us) return;
  // An error is found before it exceeds half of the round trip, by which the bounds of a symmetric link are too wide.
  const Duration threshold =
      std::max(bounds.get_min_round_trip_time() / (2 * kRequiredDisplacementCount), kMinDisplacement);
  const Duration drift = get_max_relative_drift(elapsed);
  const Duration displacement = reference_->offset.get_displacement_to(*current);
  // A rate spreads its displacement over time, so several standstills do not add up to one.
  const Duration jump = std::chrono::abs(last.offset.get_displacement_to(*current));
  const bool is_concentrated = 4 * jump > 3 * std::chrono::abs(displacement) && 3 * (now - last.time) < elapsed;
  // The replies to the requests that have waited for a standstill arrive together, and each shows a further part.
  if (jump > kMinJump && (is_concentrated || jump > now - last.time)) {
    displacement_count_ = 0;
    reference_ = {*current, now};
  } else if (std::chrono::abs(displacement) > threshold + drift) {
    const double rate = to_seconds(displacement) / to_seconds(elapsed);
    const bool is_same_rate = rate * last_rate_ > 0 && std::max(rate / last_rate_, last_rate_ / rate) < kMaxRateRatio;
    displacement_count_ = is_same_rate ? std::min(displacement_count_ + 1, kRequiredDisplacementCount) : 1;
    if (displacement_count_ == kRequiredDisplacementCount)
      rate_error_ = std::min(kRateSafetyFactor * std::abs(rate + last_rate_) / 2, kMaxRateError);
    last_rate_ = rate;
    reference_ = {*current, now};
  } else if (drift > 2 * threshold &&
             exchange.get_sample().get_width() <= bounds.get_min_round_trip_time() + threshold) {
    *this = {};
  }
}

}  // namespace wovenline
