#include "link/rate/access_prober.h"

#include <array>
#include <cmath>
#include <utility>

namespace wovenline {
namespace {

// The rate and length of a pulse, by the number of successes before it. At worst they leave 28 to 48 ms of queue.
constexpr std::array<double, 3> kPulseGains{1.25, 1.45, 1.6};
constexpr std::array<Duration, 3> kPulseDurations{110ms, 90ms, 80ms};
// A smaller pulse has too few datagrams, and too few of padding, to give a result.
constexpr double kMinPulseBytes = 1400;
constexpr DataRate kMinPulseRateStep = DataRate::from_kbit_s(28);
// A pulse has succeeded if its queue and its loss together amount to less than this. TCP adds about as much meanwhile.
constexpr Duration kMaxPulseExcess = 13ms;
// More jitter alone would fail most pulses, so it is subtracted from their queue.
constexpr Duration kMaxUsualJitter = 7ms;
// The relative error of what one pulse measures.
constexpr double kPulseError = 0.08;
// Pulse::share_moment of one sample at 70% of the pulse.
constexpr double kMinShareMoment = 0.5;
// Loss counts from two standard errors of the random loss plus kLossFloor. A pulse has at least kMinDatagramCount.
constexpr double kLossFloor = 0.02;
constexpr double kMinDatagramCount = 10;
constexpr double kFullDatagramBytes = 1500;

constexpr Duration kMinHoldTime = 400ms;
constexpr Duration kMaxUrgentHoldTime = 1600ms;
constexpr Duration kMaxHoldTime = 15s;
constexpr int kMaxFailureCount = 6;

}  // namespace

bool AccessProber::is_pulse_due(Instant now, bool is_urgent) const {
  const Duration hold_time =
      std::min(kMinHoldTime * (1 << failure_count_), is_urgent ? kMaxUrgentHoldTime : kMaxHoldTime);
  return !pulse_ && (success_count_ > 0 || to_seconds(now - hold_start_time_) >= to_seconds(hold_time) * hold_factor_);
}

void AccessProber::start_pulse(Instant now, DataRate capacity, bool is_limited) {
  if (now - hold_start_time_ > kMinHoldTime) success_count_ = 0;
  const size_t index = std::min<size_t>(is_limited ? success_count_ : SIZE_MAX, kPulseGains.size() - 1);
  const DataRate rate = std::max(capacity * kPulseGains[index], capacity + kMinPulseRateStep);
  const double min_size = kMinPulseBytes * (needs_longer_pulse_ ? 2 : 1);
  pulse_ = {now, now + std::max(kPulseDurations[index], rate.get_time_for(min_size)), capacity, rate, index};
}

void AccessProber::postpone_pulses(Instant now, bool has_capacity_changed) {
  pulse_.reset();
  success_count_ = 0;
  if (has_capacity_changed) failure_count_ = 0;
  hold_start_time_ = now;
  // The two links of a flow must not keep probing at the same time.
  hold_factor_ = 1 - random_.draw_fraction() / 4;
}

std::optional<AccessProbeResult> AccessProber::add_sample(Instant now, const AccessSample& sample,
                                                          const AccessPathState& path) {
  Pulse& pulse = *pulse_;
  if (!pulse.first_sample) {
    pulse.first_sample = sample;
    pulse.initial_delay = path.smoothed_delay;
  }
  // After the pulse, its queue drains about as fast as it grew.
  const Duration distance = std::chrono::abs(sample.send_time - pulse.end_time);
  const double share = std::max(1 - to_seconds(distance) / to_seconds(pulse.end_time - pulse.start_time), 0.0);
  pulse.growth_moment += share * to_seconds(sample.get_delay() - pulse.initial_delay);
  pulse.share_moment += share * share;
  if (sample.send_time <= pulse.end_time) {
    pulse.last_sample = sample;
    return std::nullopt;
  }

  const AccessProbeResult result = evaluate_pulse(pulse, sample, path);
  needs_longer_pulse_ = !result.is_conclusive || (needs_longer_pulse_ && result.has_succeeded);
  const int previous_success_count = success_count_;
  postpone_pulses(now, result.has_succeeded && previous_success_count > 0);
  if (result.has_succeeded) {
    success_count_ = previous_success_count + 1;
  } else if (previous_success_count == 0) {
    failure_count_ = std::min(failure_count_ + 1, kMaxFailureCount);
  }
  return result;
}

AccessProbeResult AccessProber::evaluate_pulse(const Pulse& pulse, const AccessSample& next_sample,
                                               const AccessPathState& path) {
  const AccessSample& start = *pulse.first_sample;
  if (pulse.last_sample.index <= start.index || pulse.share_moment < kMinShareMoment) return {start};
  const DataRate rate = std::min(pulse.rate, AccessSpan(start, pulse.last_sample).get_send_rate() * (1 + kPulseError));
  if (rate < (pulse.capacity + pulse.rate) * 0.5) return {start};
  const AccessSpan span(start, next_sample);
  const double datagram_count = std::max(span.sent_bytes / kFullDatagramBytes, kMinDatagramCount);
  const double excess_loss = span.get_loss_fraction() - path.random_loss_fraction;
  const bool has_loss = excess_loss > 2 * std::sqrt((path.random_loss_fraction + kLossFloor) / datagram_count);
  const double duration_s = to_seconds(pulse.end_time - pulse.start_time);
  // What the pulse adds to a full link of twice its rate, on which that rate is still a fair share.
  const double fair_growth_s =
      path.shared_send_rate ? std::max(1 - *path.shared_send_rate / rate, 0.0) * duration_s / 2 : 0;
  const Duration excess_jitter = std::max(path.jitter - kMaxUsualJitter, 0us);
  const Duration growth = from_seconds(pulse.growth_moment / pulse.share_moment) - 3 * excess_jitter -
                          (path.shared_send_rate ? std::max(kMaxPulseExcess, from_seconds(fair_growth_s)) : 0ms);
  const double excess_s = std::max(to_seconds(growth), 0.0) + (has_loss ? excess_loss * duration_s : 0);
  const DataRate throughput = rate * (duration_s / (duration_s + excess_s));

  AccessProbeResult result{.start = start,
                           .is_conclusive = true,
                           .has_succeeded = excess_s < to_seconds(kMaxPulseExcess),
                           .has_queue = growth >= kMaxPulseExcess};
  const double error =
      kPulseError * (result.has_succeeded ? 1 : 0.5) + to_seconds(path.jitter - excess_jitter) / duration_s;
  result.min_capacity = throughput * (1 / (1 + error));
  // Jitter can hide the queue of the smallest pulse, and an outage can explain the loss of any.
  if (result.has_succeeded && pulse.step_index == 0) result.min_capacity = {};
  result.max_capacity = std::max(throughput * (1 + kPulseError / 2), pulse.capacity * (has_loss ? 1 : 1 - kPulseError));
  return result;
}

}  // namespace wovenline
