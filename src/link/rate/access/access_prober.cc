#include "link/rate/access/access_prober.h"

#include <algorithm>
#include <array>

#include "common/random.h"

namespace wovenline {
namespace {

// By the number of successes before the pulse. At worst they leave 30 to 70 ms of queue.
constexpr std::array<double, 3> kPulseGains{1.3, 1.5, 1.7};
constexpr Duration kPulseDuration = 100ms;
// A smaller pulse has too few datagrams for a rate.
constexpr double kMinPulseBytes = 1400;
// A pulse has succeeded if the carried rate has covered this share of the distance to its rate.
constexpr double kMinSuccessShare = 0.45;
// The pause doubles with each failure.
constexpr Duration kMinHoldTime = 250ms;
constexpr Duration kMaxUrgentHoldTime = 1s;
constexpr int kMaxFailureCount = 6;

}  // namespace

void AccessProber::start_due_pulse(Instant now, DataRate carried_rate, DataRate max_rate, bool is_urgent) {
  const Duration hold_time = kMinHoldTime * (1 << failure_count_);
  if (pulse_ || now - hold_start_time_ < (is_urgent ? std::min(hold_time, kMaxUrgentHoldTime) : hold_time)) return;
  const DataRate rate =
      std::min(carried_rate * kPulseGains[std::min<size_t>(success_count_, kPulseGains.size() - 1)], max_rate);
  pulse_ = {now + std::max(kPulseDuration, rate.get_time_for(kMinPulseBytes)), carried_rate, rate};
}

bool AccessProber::finish_pulse(Instant now, Instant acknowledged_send_time, DataRate carried_rate) {
  if (!pulse_ || acknowledged_send_time < pulse_->end_time) return false;
  if (carried_rate - pulse_->former_rate < (pulse_->rate - pulse_->former_rate) * kMinSuccessShare) {
    postpone_pulses(now, /*has_capacity_fallen=*/false);
    return true;
  }
  pulse_.reset();
  // Jitter can hide the queue of the smallest pulse.
  if (++success_count_ > 1) failure_count_ = 0;
  hold_start_time_ = kDistantPast;
  return false;
}

void AccessProber::expedite_pulses() {
  failure_count_ = 0;
  success_count_ = kPulseGains.size() - 1;
  hold_start_time_ = kDistantPast;
}

void AccessProber::postpone_pulses(Instant now, bool has_capacity_fallen) {
  failure_count_ = has_capacity_fallen ? 1 : std::clamp(failure_count_ + (pulse_ ? 1 : 0), 1, kMaxFailureCount);
  success_count_ = 0;
  pulse_.reset();
  // The two links of a flow must not keep probing at the same time.
  hold_start_time_ = now + Random(now.time_since_epoch().count()).draw_duration(0us, kMinHoldTime);
}

}  // namespace wovenline
