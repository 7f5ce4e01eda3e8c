#include "link/recovery/liveness_monitor.h"

#include <cmath>

#include "link/link_policy.h"

namespace wovenline {
namespace {

// Counted from when the first missing acknowledgement could have arrived. It leaves time to send audio on a backup.
constexpr Duration kMinSuspicionDelay = 80ms;
// On a link with outages the delay grows, up to this, until they cause about one false alarm per interval.
constexpr Duration kMaxSuspicionDelay = 180ms;
constexpr Duration kFalseAlarmInterval = 300s;
// A frame interval plus a full datagram at 0.15 Mbit/s, and the longest queue of them that delays suspicion.
constexpr Duration kMaxDatagramTime = 115ms;
constexpr Duration kMaxPeerQueueDelay = 450ms;
// Allows for a late wake-up at either end.
constexpr Duration kTimeoutMargin = 10ms;
// Covers a usual queue too. Otherwise its onset would make all idle trunks of a region pair probe at once.
constexpr Duration kIdleTimeoutMargin = 70ms;
// Suspicion also needs this many datagrams overdue, so that the loss of one idle probe raises none. At 15% loss in
// each direction, 6 probes in a row fail once in 2,000 times.
constexpr double kMinOverdueCount = 3;
constexpr double kOverdueCountPerLoss = 20;
// Probes follow each other this fast for the first 200 ms, and then back off to the longest interval.
constexpr Duration kMinRetryInterval = 20ms;
constexpr uint32_t kFastRetryCount = 10;
// In phase with the audio of another link, every probe would evict an audio packet from a small policer.
constexpr Duration kRetryJitter = 5ms;
// A trunk without media sends only the probes that suspicion needs at that pace. A relay has dozens of them, and under
// loss their probes and the replies took 20 kbit/s each.
constexpr Duration kIdleRetryInterval = 100ms;
// A healed link is noticed within this time, at a cost of 2 kbit/s while it is dead.
constexpr Duration kMaxRetryInterval = 200ms;
constexpr Duration kBackgroundRetryInterval = 700ms;  // About the rate of its heartbeats.
// After about 10 s the peer is probably gone, and the idle interval applies.
constexpr uint32_t kMaxRetryCount = 65;

Duration draw_idle_interval(Random& random, Duration interval) {
  return random.draw_duration(interval * 3 / 4, interval);
}

// Outages have exponential lengths, and those of both directions interrupt acknowledgements.
Duration choose_suspicion_delay(double loss_fraction, Duration burst_duration) {
  if (burst_duration < 1ms) return kMinSuspicionDelay;
  const double outage_count = 2 * loss_fraction * to_seconds(kFalseAlarmInterval) / to_seconds(burst_duration);
  const Duration longest_outage = from_seconds(to_seconds(burst_duration) * std::log1p(outage_count));
  return std::clamp(longest_outage + kMaxAckDelay, kMinSuspicionDelay, kMaxSuspicionDelay);
}

}  // namespace

LivenessMonitor::LivenessMonitor(Instant now, Duration round_trip_bound, Duration idle_probe_interval, uint64_t seed)
    : last_eliciting_time_(now),
      last_arrival_time_(now),
      round_trip_bound_(round_trip_bound),
      suspicion_delay_(kMinSuspicionDelay),
      idle_probe_interval_(idle_probe_interval),
      random_(seed),
      required_count_(kMinOverdueCount) {
  next_idle_interval_ = draw_idle_interval(random_, idle_probe_interval);
}

void LivenessMonitor::record_outstanding_datagram(Instant send_time, bool is_acknowledged_immediately) {
  if (has_enough_outstanding()) return;
  // A growing queue delays acknowledgements beyond the estimate, but they keep coming.
  const Instant due_time = std::max(send_time + round_trip_bound_, last_progress_time_) + extension_;
  const Duration margin = is_idle_trunk_ && !is_probe_requested_ ? kIdleTimeoutMargin : kTimeoutMargin;
  const Instant overdue_time = due_time + (is_acknowledged_immediately ? 0ms : kMaxAckDelay) + margin;
  if (++outstanding_count_ == 1) first_due_time_ = due_time;
  if (timeout_count_ == 0) timeout_time_ = std::min(timeout_time_, overdue_time);
  if (has_enough_outstanding()) suspicion_time_ = std::max(first_due_time_ + suspicion_delay_, overdue_time);
}

// The later the datagram arrives, the longer that queue is.
void LivenessMonitor::record_full_datagram(Instant now) {
  const Duration queue_delay = outstanding_count_ > 0 ? std::max(now - first_due_time_, 0us) : 0us;
  if (queue_delay < kMaxPeerQueueDelay)
    min_suspicion_time_ =
        std::max(min_suspicion_time_, now + kMaxDatagramTime + std::min(queue_delay, 2 * kMaxDatagramTime));
}

void LivenessMonitor::set_loss(const LossEstimator& loss) {
  if (outstanding_count_ > 0) return;
  const double loss_fraction = loss.get_loss_fraction();
  suspicion_delay_ = choose_suspicion_delay(loss_fraction, loss.get_burst_duration());
  required_count_ = static_cast<uint8_t>(kMinOverdueCount + kOverdueCountPerLoss * std::min(loss_fraction, 0.3));
}

void LivenessMonitor::record_progress(Instant now, Duration round_trip_bound) {
  last_progress_time_ = now;
  round_trip_bound_ = round_trip_bound;
  outstanding_count_ = 0;
  timeout_count_ = 0;
  timeout_time_ = suspicion_time_ = kNever;
  is_suspect_ = is_probe_requested_ = false;
}

bool LivenessMonitor::take_probe(Instant now) {
  if (now >= timeout_time_) {
    ++timeout_count_;
    Duration interval = kMinRetryInterval * std::max<int64_t>(1, int64_t{timeout_count_} - kFastRetryCount);
    interval = std::min(interval, timeout_count_ > kMaxRetryCount ? idle_probe_interval_ : kMaxRetryInterval);
    // An address that has never answered may be a third party's, named by a replayed handshake.
    if (last_progress_time_ == kDistantPast) interval = std::max(interval, kMaxRetryInterval / 2);
    if (is_idle_trunk_ && timeout_count_ >= kMinOverdueCount - 1) interval = std::max(interval, kIdleRetryInterval);
    // On a lossy idle trunk the missing reply is probably lost, so the next probe waits for the answer to this one.
    if (is_idle_trunk_ && required_count_ > kMinOverdueCount) {
      interval = std::max({interval, kIdleRetryInterval, round_trip_bound_ + kTimeoutMargin});
    }
    interval = std::max({interval, queue_delay_ / 2, extension_ / 4});
    if (has_enough_outstanding()) interval = std::max(interval, min_retry_interval_);
    if (is_background_) interval = std::max(interval, kBackgroundRetryInterval);
    timeout_time_ = now + random_.draw_duration(interval - kRetryJitter, interval + kRetryJitter);
  } else if (is_idle(now)) {
    next_idle_interval_ = draw_idle_interval(random_, idle_probe_interval_);
  } else if (now < requested_probe_time_) {
    return false;
  }
  requested_probe_time_ = kNever;
  last_eliciting_time_ = now;
  return true;
}

void LivenessMonitor::postpone_timeouts(Duration duration) {
  for (Instant* time : {&first_due_time_, &timeout_time_, &suspicion_time_}) {
    if (*time != kNever) *time += duration;
  }
}

void LivenessMonitor::reset_backoff(Instant now) {
  timeout_count_ = std::min<uint32_t>(timeout_count_, 1);
  if (timeout_count_ > 0) timeout_time_ = now + kMinRetryInterval;
  request_probe(now);
}

}  // namespace wovenline
