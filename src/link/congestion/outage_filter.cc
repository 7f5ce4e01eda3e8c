#include "link/congestion/outage_filter.h"

#include <bit>

namespace wovenline {
namespace {

// Shorter bursts vary no more than independent loss over the spans that are tested.
constexpr Duration kMinBurstDuration = 3ms;
// Outages recur in many intervals of the last 1.5 or 4 s, whereas a probe into a policer causes loss in one or two.
constexpr Duration kIntervalDuration = 250ms;
constexpr uint16_t kRecentIntervalMask = 0x3f;
constexpr int kMinRecentLossyCount = 3;
constexpr int kMinLossyCount = 6;
// The slow mean varies by about 0.02 under outages of 10 ms. The fast one spans 40 outage lengths, so that it rarely
// exceeds kMaxFilteredLoss unless a bottleneck causes that.
constexpr Duration kSlowMemory = 3s;
constexpr int kBurstsPerFastMemory = 40;
constexpr Duration kMinFastMemory = 300ms;
constexpr Duration kMaxFastMemory = 1200ms;
constexpr double kMaxFilteredLoss = 0.45;
// An outage is one span with severe loss. A collapse of capacity makes about half of the last eight spans such ones,
// long before the fast mean shows it.
constexpr double kSevereSpanMemory = 8;
constexpr double kMaxSevereShare = 0.45;

}  // namespace

DeliverySpan OutageFilter::filter_span(Instant now, const DeliverySpan& span, Duration burst_duration) {
  if (span.lost_count == 0 && lossy_intervals_ == 0) return span;
  if (lossy_intervals_ == 0) {
    *this = {};
    interval_start_time_ = now;
  }
  const int64_t interval_count = (now - interval_start_time_) / kIntervalDuration;
  interval_start_time_ += interval_count * kIntervalDuration;
  lossy_intervals_ = lossy_intervals_ << std::min<int64_t>(interval_count, 16) | (span.lost_count > 0 ? 1 : 0);

  const auto update_mean = [&](double& mean, Duration memory) {
    mean +=
        (span.get_loss_fraction() - mean) * to_seconds(span.send_duration) / to_seconds(span.send_duration + memory);
  };
  update_mean(fast_loss_, std::clamp(kBurstsPerFastMemory * burst_duration, kMinFastMemory, kMaxFastMemory));
  update_mean(slow_loss_, kSlowMemory);

  severe_share_ += ((span.get_loss_fraction() > kSevereLoss ? 1 : 0) - severe_share_) / kSevereSpanMemory;

  const bool is_recurring = std::popcount(lossy_intervals_) >= kMinLossyCount ||
                            std::popcount<uint16_t>(lossy_intervals_ & kRecentIntervalMask) >= kMinRecentLossyCount;
  if (burst_duration < kMinBurstDuration || !is_recurring || fast_loss_ > kMaxFilteredLoss ||
      severe_share_ > kMaxSevereShare)
    return span;
  DeliverySpan filtered = span;
  const double byte_count = span.delivered_bytes + span.lost_bytes;
  filtered.lost_count = slow_loss_ * span.get_datagram_count();
  filtered.delivered_count = span.get_datagram_count() - filtered.lost_count;
  filtered.lost_bytes = slow_loss_ * byte_count;
  filtered.delivered_bytes = byte_count - filtered.lost_bytes;
  filtered.lost_by_lost = filtered.lost_by_delivered = filtered.delivered_by_delivered = 0;
  filtered.filtered_count = 1;
  return filtered;
}

}  // namespace wovenline
