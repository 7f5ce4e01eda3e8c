#include "link/congestion/overflow_monitor.h"

#include <cmath>

#include "link/congestion/tolerance.h"

namespace wovenline {
namespace {

// The average spans both, so that a thin trunk has enough losses in it.
constexpr Duration kAverageDuration = 300ms;
constexpr double kAverageDatagramCount = 50;
constexpr double kMinLostCount = 4;  // Fewer losses have no meaningful mean size.
// The mean size of n lost datagrams must exceed that of the delivered ones by the ratio 1 + kSizeRatioMargin / sqrt(n),
// which is three standard deviations if sizes vary by 60%, and by kMinSizeRatio.
constexpr double kSizeRatioMargin = 1.8;
constexpr double kMinSizeRatio = 1.2;
// Losses are reported later than deliveries, so the ratio is also high for a moment when video stops.
constexpr Duration kMinBiasDuration = 150ms;
// Loss counts as overflow from this fraction plus these standard deviations above the random loss.
constexpr double kMinExcessLoss = 0.03;
constexpr double kSignificantDeviations = 2;
// Less delay than this is scheduling, and the loss a policer's.
constexpr Duration kMinQueueLength = 8ms;
// The unscaled thresholds, of up to 33 ms, suit a queue of this length or more.
constexpr Duration kReferenceQueueLength = 40ms;
constexpr Duration kQueueLengthMemory = 30s;  // Many probe intervals.
constexpr int kQueueLengthSmoothing = 4;      // Samples.

}  // namespace

void OverflowMonitor::add_sample(const DeliverySpan& span) {
  const double decay = 1 / (1 + std::min(to_seconds(span.send_duration) / to_seconds(kAverageDuration),
                                         span.get_datagram_count() / kAverageDatagramCount));
  recent_span_ = {.delivered_count = recent_span_.delivered_count * decay + span.delivered_count,
                  .lost_count = recent_span_.lost_count * decay + span.lost_count,
                  .delivered_bytes = recent_span_.delivered_bytes * decay + span.delivered_bytes,
                  .lost_bytes = recent_span_.lost_bytes * decay + span.lost_bytes};
  bias_duration_ = is_size_ratio_significant() ? bias_duration_ + span.send_duration : 0us;
}

void OverflowMonitor::update_queue_length(Instant now, const DelayMonitor& delay, double random_loss_fraction) {
  const Duration length =
      std::min(delay.get_smoothed_queue_delay(), delay.get_queue_delay()) - delay.get_noise_margin();
  if (length < kMinQueueLength) return;
  if (now - overflow_time_ >= kQueueLengthMemory) queue_length_ = 0us;
  const double deviation = std::sqrt(random_loss_fraction / std::max(recent_span_.get_datagram_count(), 1.0));
  if (recent_span_.lost_count >= kMinLostCount &&
      recent_span_.get_loss_fraction() > random_loss_fraction + kMinExcessLoss + kSignificantDeviations * deviation) {
    overflow_time_ = now;
    queue_length_ += (length - queue_length_) / (queue_length_ == 0us ? 1 : kQueueLengthSmoothing);
  }
  queue_length_ = std::max(queue_length_, length);
}

bool OverflowMonitor::has_size_bias() const { return bias_duration_ > kMinBiasDuration; }

bool OverflowMonitor::is_size_ratio_significant() const {
  if (recent_span_.lost_count < kMinLostCount || recent_span_.delivered_count < 1) return false;
  const double ratio = (recent_span_.lost_bytes / recent_span_.lost_count) /
                       (recent_span_.delivered_bytes / recent_span_.delivered_count);
  return ratio > std::max(kMinSizeRatio, 1 + kSizeRatioMargin / std::sqrt(recent_span_.lost_count));
}

Duration OverflowMonitor::scale_threshold(Instant now, Duration threshold) const {
  if (now - overflow_time_ >= kQueueLengthMemory || queue_length_ >= kReferenceQueueLength) return threshold;
  return kQueueOnsetDelay + (threshold - kQueueOnsetDelay) * (queue_length_ - kQueueOnsetDelay).count() /
                                (kReferenceQueueLength - kQueueOnsetDelay).count();
}

}  // namespace wovenline
