#include "link/rate/delivery_sampler.h"

#include <utility>

namespace wovenline {
namespace {

// The base delay rises by 1 ms a second until a sample lowers it, which covers five times the clocks' drift.
constexpr int kBaseRiseDivisor = 1000;
constexpr int kJitterSmoothing = 16;  // Acknowledgements.
constexpr Duration kRoundTripWindow = 150ms;
// After a longer pause, the time since the previous datagram says nothing about a rate.
constexpr Duration kMaxSendGap = 300ms;
// A stall ends with a fall of the delay by at least this much, during which this multiple of the peak rate arrives.
constexpr Duration kMinStallDelay = 15ms;
constexpr double kMinReleaseRatio = 2;
constexpr uint32_t kMinReleaseDatagramCount = 12;
// The host will stall again, so such a delay counts as no queue, up to this limit and for about kStallMemory.
constexpr Duration kMaxStallDelay = 100ms;
constexpr Duration kStallMemory = 4s;

}  // namespace

void DeliverySampler::Interval::append_interval(const Interval& next) {
  if (next.feedback_count > 0) last_send_time = next.last_send_time;
  send_duration += next.send_duration;
  arrival_duration += next.arrival_duration;
  datagram_count += next.datagram_count;
  delivered_bytes += next.delivered_bytes;
  lost_bytes += next.lost_bytes;
  queue_delay_sum += next.queue_delay_sum;
  feedback_count += next.feedback_count;
}

DeliverySample DeliverySampler::Interval::to_sample(Instant now) const {
  return {now - last_send_time,
          static_cast<uint32_t>(send_duration.count()),
          static_cast<uint32_t>(arrival_duration.count()),
          datagram_count,
          delivered_bytes,
          lost_bytes,
          queue_delay_sum / feedback_count};
}

void DeliverySampler::record_feedback(Instant now, const LinkFeedback& feedback, DataRate send_rate) {
  if (now - window_start_time_ >= kRoundTripWindow) {
    min_round_trip_times_ = {feedback.round_trip_time, min_round_trip_times_[0]};
    window_start_time_ = now;
  }
  min_round_trip_times_[0] = std::min(min_round_trip_times_[0], feedback.round_trip_time);

  Interval interval{.last_send_time = feedback.send_time,
                    .datagram_count = feedback.delivered_datagrams + feedback.lost_datagrams,
                    .delivered_bytes = feedback.delivered_bytes + feedback.delivered_passive_bytes,
                    .lost_bytes = feedback.lost_bytes + feedback.lost_passive_bytes};
  if (feedback.send_time > send_time_) {
    const Duration previous_delay = delay_;
    const Duration queue_delay = measure_queue_delay(feedback);
    interval.feedback_count = 1;
    interval.send_duration = feedback.send_time - std::exchange(send_time_, feedback.send_time);
    interval.arrival_duration = std::max(interval.send_duration + delay_ - previous_delay, 0us);
    update_stall_delay(interval, previous_delay - base_delay_, send_rate);
    interval.queue_delay_sum = std::max(queue_delay - stall_delay_, 0us);
  }
  if (interval.send_duration <= kMaxSendGap) running_.append_interval(interval);
}

Duration DeliverySampler::measure_queue_delay(const LinkFeedback& feedback) {
  const Duration delay = feedback.peer_arrival_time - feedback.send_time.time_since_epoch();
  if (send_time_ == kDistantPast) delay_ = base_delay_ = delay;
  // The limit keeps a step or a growing queue from being learned as jitter.
  const Duration change = std::min(std::chrono::abs(delay - std::exchange(delay_, delay)), 2 * jitter_ + 2ms);
  jitter_ += (change - jitter_) / kJitterSmoothing;
  base_delay_ = std::min(base_delay_ + (feedback.send_time - send_time_) / kBaseRiseDivisor, delay);
  return std::max(delay - base_delay_ - 2 * jitter_, 0us);
}

// A stalled host releases its datagrams at once, and a queue no faster than the bottleneck.
void DeliverySampler::update_stall_delay(const Interval& interval, Duration previous_queue_delay, DataRate send_rate) {
  const double decay = std::max(1 - to_seconds(interval.send_duration) / to_seconds(kStallMemory), 0.0);
  peak_send_rate_ = std::max(peak_send_rate_ * decay, send_rate);
  stall_delay_ = from_seconds(to_seconds(stall_delay_) * decay);
  const bool is_release =
      interval.send_duration - interval.arrival_duration >= std::max(kMinStallDelay, interval.arrival_duration) &&
      interval.delivered_bytes > kMinReleaseRatio * peak_send_rate_.get_bytes_in(interval.arrival_duration) &&
      interval.datagram_count >= kMinReleaseDatagramCount;
  if (is_release && previous_queue_delay < kMaxStallDelay) stall_delay_ = std::max(stall_delay_, previous_queue_delay);
}

bool DeliverySampler::finish_interval() {
  if (running_.feedback_count == 0) return false;
  earlier_.append_interval(newest_);
  newest_ = std::exchange(running_, {});
  return newest_.to_sample({}).may_be_congested();
}

InlineVector<DeliverySample, 2> DeliverySampler::take_samples(Instant now) {
  InlineVector<DeliverySample, 2> samples;
  for (const Interval& interval : {std::exchange(earlier_, {}), std::exchange(newest_, {})}) {
    if (interval.feedback_count > 0) samples.push_back(interval.to_sample(now));
  }
  return samples;
}

}  // namespace wovenline
