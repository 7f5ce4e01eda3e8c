#include "link/rate/trunk/delivery_sampler.h"

#include <utility>

namespace wovenline {
namespace {

// The base delay rises by 1 ms a second until a sample lowers it, which covers five times the clocks' drift.
constexpr int kBaseRiseDivisor = 1000;
constexpr int kJitterSmoothing = 16;  // Acknowledgements.
constexpr Duration kMaxQueueJitter = 3ms;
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
// A shorter standstill of the local clock is not told apart from jitter.
constexpr Duration kMinStandstill = 10ms;
// Jitter does not keep the delay high for this many acknowledgements.
constexpr int kStandstillFeedbackCount = 16;
// A standstill shortens the round trips of the datagrams that are under way.
constexpr Duration kMaxShortenedTime = 1s;

void append_sample(DeliverySample& sum, const DeliverySample& next) {
  sum.send_duration_us += next.send_duration_us;
  sum.arrival_duration_us += next.arrival_duration_us;
  sum.datagram_count += next.datagram_count;
  sum.delivered_bytes += next.delivered_bytes;
  sum.lost_bytes += next.lost_bytes;
  sum.queue_delay += (next.queue_delay - sum.queue_delay) * next.datagram_count / std::max(sum.datagram_count, 1U);
}

}  // namespace

void DeliverySampler::record_feedback(Instant now, const LinkFeedback& feedback, DataRate send_rate) {
  min_round_trip_time_.add_sample(now, feedback.round_trip_time, kRoundTripWindow);
  DeliverySample sample{.datagram_count = feedback.delivered_datagrams + feedback.lost_datagrams,
                        .delivered_bytes = feedback.delivered_bytes + feedback.delivered_passive_bytes,
                        .lost_bytes = feedback.lost_bytes + feedback.lost_passive_bytes};
  if (feedback.send_time > send_time_) {
    const Duration previous_delay = delay_;
    track_delay(now, feedback);
    const Duration send_duration = feedback.send_time - std::exchange(send_time_, feedback.send_time);
    if (std::exchange(skips_sample_, false) || send_duration > kMaxSendGap) return;
    sample.send_duration_us = send_duration.count();
    sample.arrival_duration_us = std::clamp<Duration>(send_duration + delay_ - previous_delay, 0us, 10s).count();
    update_stall_delay(sample, previous_delay - base_delay_, send_rate);
  }
  // A queue of a few packets varies, and so is learned as a little jitter.
  const Duration noise = 2 * jitter_ - std::min(jitter_ / 2, kMaxQueueJitter);
  sample.queue_delay = std::max(delay_ - base_delay_ - standstill_.duration - noise - stall_delay_, 0us);
  append_sample(running_, sample);
}

void DeliverySampler::track_delay(Instant now, const LinkFeedback& feedback) {
  const Duration delay = feedback.peer_arrival_time - feedback.send_time.time_since_epoch();
  if (send_time_ == kDistantPast) delay_ = base_delay_ = delay;
  track_standstill(now, feedback, delay);
  // The limit keeps a step or a growing queue from being learned as jitter.
  const Duration change = std::min(std::chrono::abs(delay - std::exchange(delay_, delay)), 2 * jitter_ + 2ms);
  jitter_ += (change - jitter_) / kJitterSmoothing;
  base_delay_ = std::min(base_delay_ + (feedback.send_time - send_time_) / kBaseRiseDivisor, delay);
}

// After the local clock has stood still, the delay seems longer for good, and the reverse delay shorter by as much.
void DeliverySampler::track_standstill(Instant now, const LinkFeedback& feedback, Duration delay) {
  // After a long silence, the feedback has only an earlier round trip.
  const Duration elapsed = now - feedback.send_time;
  const Duration reverse_delay = (elapsed > kMaxShortenedTime ? elapsed : feedback.round_trip_time) - delay;
  const Duration min_duration = kMinStandstill + 4 * jitter_;
  if (standstill_.duration == 0us) standstill_ = {Duration::max(), delay_, usual_reverse_delay_};
  standstill_.duration =
      std::min({standstill_.duration, delay - standstill_.delay, standstill_.reverse_delay - reverse_delay});
  if (standstill_.duration <= min_duration) standstill_ = {};
  if (standstill_.duration > 0us || reverse_delay > usual_reverse_delay_ - min_duration ||
      feedback.send_time - usual_reverse_delay_time_ > kMaxShortenedTime) {
    usual_reverse_delay_ = reverse_delay;
    usual_reverse_delay_time_ = feedback.send_time;
  }
  if (standstill_.duration > 0us && ++standstill_.feedback_count == kStandstillFeedbackCount)
    base_delay_ += std::exchange(standstill_, {}).duration;
}

// A stalled host releases its datagrams at once, and a queue no faster than the bottleneck.
void DeliverySampler::update_stall_delay(const DeliverySample& sample, Duration previous_queue_delay,
                                         DataRate send_rate) {
  const Duration send_duration{sample.send_duration_us};
  const Duration arrival_duration{sample.arrival_duration_us};
  const double decay = 1 - to_seconds(send_duration) / to_seconds(kStallMemory);
  peak_send_rate_ = std::max(peak_send_rate_ * decay, send_rate);
  stall_delay_ = from_seconds(to_seconds(stall_delay_) * decay);
  const bool is_release = send_duration - arrival_duration >= std::max(kMinStallDelay, arrival_duration) &&
                          sample.delivered_bytes > kMinReleaseRatio * peak_send_rate_.get_bytes_in(arrival_duration) &&
                          sample.datagram_count >= kMinReleaseDatagramCount;
  if (is_release && previous_queue_delay < kMaxStallDelay) stall_delay_ = std::max(stall_delay_, previous_queue_delay);
}

bool DeliverySampler::finish_interval() {
  if (running_.send_duration_us == 0) return false;
  append_sample(earlier_, newest_);
  newest_ = std::exchange(running_, {});
  newest_send_time_ = send_time_;
  return newest_.may_be_congested();
}

InlineVector<DeliverySample, 2> DeliverySampler::take_samples(Instant now) {
  newest_.age = now - newest_send_time_;
  earlier_.age = newest_.age + Duration{newest_.send_duration_us};
  InlineVector<DeliverySample, 2> samples;
  for (const DeliverySample& sample : {std::exchange(earlier_, {}), std::exchange(newest_, {})}) {
    if (sample.send_duration_us > 0) samples.push_back(sample);
  }
  return samples;
}

}  // namespace wovenline
