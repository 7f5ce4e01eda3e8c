#include "link/rate/access_delay_detector.h"

#include <utility>

#include "common/datagram.h"

namespace wovenline {
namespace {

// Longer than a queue of the link's own making stands. The clocks drift apart by 1 ms in this time.
constexpr Duration kBaseDelayWindow = 5s;
// Thirty video frames, of at least a full datagram each.
constexpr Duration kDatagramTimeWindow = 1s;
constexpr size_t kMinBurstSize = 1200;
// A span covers one to two times this, which keeps the error from 25 ms of jitter under a tenth.
constexpr Duration kSpanRenewalTime = 300ms;
// A shorter span is one video frame, or a late wake-up of the receiver.
constexpr Duration kMinSpanDuration = 50ms;
constexpr uint64_t kMinSpanSampleCount = 2;
// The thresholds on a link without jitter.
constexpr Duration kMinQueueDelay = 3ms;
constexpr Duration kMinDelayGrowth = 10ms;
constexpr int kJitterSampleCount = 12;
constexpr int kSmoothingSampleCount = 3;

}  // namespace

void AccessDelayDetector::add_sample(const AccessSample& sample, Duration round_trip_excess) {
  const Duration delay = sample.get_delay();
  const bool is_first = newest_.send_time == kDistantPast;
  const Duration change = is_first ? 0us : delay - newest_.get_delay();
  newest_ = sample;
  update_jitter(change);
  smoothed_delay_ = is_first ? delay : smoothed_delay_ + (delay - smoothed_delay_) / kSmoothingSampleCount;
  base_delay_.add_sample(sample.send_time, delay, kBaseDelayWindow);
  initial_base_delay_ = std::max(initial_base_delay_, delay - round_trip_excess);
  if (initial_base_delay_ > base_delay_.get_minimum() - kMinDelayGrowth) initial_base_delay_ = Duration::max();
  reference_delay_ = std::clamp(reference_delay_, get_base_delay(), delay);

  const Duration queue_threshold = reference_delay_ + 2 * jitter_ + kMinQueueDelay;
  if (delay <= queue_threshold) return span_starts_.reset();
  // Before a step of the delay, jitter alone may have begun the span, whose bytes then passed at an earlier capacity.
  const Duration growth_threshold = get_growth_threshold();
  if (!span_starts_ ||
      (change > growth_threshold && span_starts_->front().get_delay() < queue_threshold + growth_threshold)) {
    span_starts_ = {sample, sample};
  } else if (sample.arrival_time - span_starts_->back().arrival_time >= kSpanRenewalTime) {
    span_starts_ = {span_starts_->back(), sample};
  }
}

void AccessDelayDetector::record_burst(size_t size) {
  if (size < kMinBurstSize) return;
  const double datagram_time_s = to_seconds(get_queue_delay()) * kMaxDatagramSize / static_cast<double>(size);
  datagram_time_.add_sample(newest_.send_time, from_seconds(datagram_time_s), kDatagramTimeWindow);
}

// Only reversals count, so that a queue that grows or drains does not raise the thresholds.
void AccessDelayDetector::update_jitter(Duration delay_change) {
  const Duration previous_change = std::exchange(last_delay_change_, delay_change);
  if ((previous_change > 0us && delay_change > 0us) || (previous_change < 0us && delay_change < 0us)) return;
  const Duration reversal = std::min(std::chrono::abs(previous_change), std::chrono::abs(delay_change));
  jitter_ += (reversal - jitter_) / kJitterSampleCount;
}

void AccessDelayDetector::restart_detection() {
  reference_delay_ = Duration::max();
  span_starts_.reset();
}

Duration AccessDelayDetector::get_growth_threshold() const { return jitter_ * 5 / 2 + kMinDelayGrowth; }

std::optional<AccessSample> AccessDelayDetector::find_growth_start() const {
  if (!span_starts_) return std::nullopt;
  const AccessSpan span(span_starts_->front(), newest_);
  if (span.arrival_duration < kMinSpanDuration || span.sample_count < kMinSpanSampleCount) return std::nullopt;
  // Slow growth shows only against the reference, because the span is renewed.
  const bool has_grown_slowly = span.arrival_duration >= kSpanRenewalTime && span.get_delay_growth() > jitter_ + 2ms &&
                                newest_.get_delay() - reference_delay_ > 2 * get_growth_threshold();
  if (span.get_delay_growth() <= get_growth_threshold() && !has_grown_slowly) return std::nullopt;
  return span_starts_->front();
}

}  // namespace wovenline
