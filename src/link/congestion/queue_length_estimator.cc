#include "link/congestion/queue_length_estimator.h"

#include "link/congestion/tolerance.h"

namespace wovenline {
namespace {

// Less delay than this is scheduling, and the loss a policer's.
constexpr Duration kMinQueueLength = 8ms;
// The unscaled thresholds, of up to 33 ms, suit a queue of this length or more.
constexpr Duration kReferenceQueueLength = 40ms;
constexpr Duration kQueueLengthMemory = 30s;  // Many probe intervals.
constexpr int kQueueLengthSmoothing = 4;      // Samples.

}  // namespace

void QueueLengthEstimator::record_overflow(Instant now, const DelayMonitor& delay) {
  const Duration length =
      std::min(delay.get_smoothed_queue_delay(), delay.get_queue_delay()) - delay.get_noise_margin();
  if (length < kMinQueueLength) return;
  if (now - overflow_time_ >= kQueueLengthMemory) queue_length_ = 0us;
  overflow_time_ = now;
  queue_length_ = std::max(queue_length_ + (length - queue_length_) / kQueueLengthSmoothing, length);
}

Duration QueueLengthEstimator::scale_threshold(Instant now, Duration threshold) const {
  if (now - overflow_time_ >= kQueueLengthMemory || queue_length_ >= kReferenceQueueLength) return threshold;
  return kQueueOnsetDelay + (threshold - kQueueOnsetDelay) * (queue_length_ - kQueueOnsetDelay).count() /
                                (kReferenceQueueLength - kQueueOnsetDelay).count();
}

}  // namespace wovenline
