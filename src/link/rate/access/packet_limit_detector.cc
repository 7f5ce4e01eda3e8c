#include "link/rate/access/packet_limit_detector.h"

#include <utility>

namespace wovenline {
namespace {

// A bottleneck that passes most of a call's video delivers more often than this while it drops.
constexpr Duration kMinGapDuration = 50ms;
constexpr int32_t kMinGapBytes = 1000;
// Retransmissions repair a shorter outage in time. The size excludes a lost datagram of an idle link.
constexpr Duration kMinOutageDuration = 70ms;
constexpr int32_t kMinOutageBytes = 2000;
// Firewalls count per second. The ends of their outages are known to about one audio packet each.
constexpr Duration kMinPeriod = 450ms;
constexpr Duration kMaxPeriod = 2100ms;
constexpr Duration kPeriodTolerance = 45ms;
// Two outages within kMinPeriod show for this long that the link has random ones.
constexpr Duration kRandomOutageMemory = 15s;
// Outages that outlast this many reductions of the rate do not depend on it.
constexpr int kMaxReductionCount = 4;
// With more loss between two outages, as shares of the later one and of the bytes sent, they may be runs of random
// loss.
constexpr double kMaxOtherLossRatio = 0.3;
constexpr double kMaxOtherLossFraction = 0.25;

int32_t count_missing_bytes(const DatagramDelivery& first, const DatagramDelivery& last) {
  return static_cast<int32_t>((last.sent_bytes - first.sent_bytes) - (last.delivered_bytes - first.delivered_bytes));
}

}  // namespace

std::optional<DataRate> PacketLimitDetector::add_deliveries(std::span<const DatagramDelivery> deliveries,
                                                            bool expects_outage) {
  std::optional<DataRate> rate;
  for (const DatagramDelivery& delivery : deliveries) {
    const DatagramDelivery previous = std::exchange(previous_, delivery);
    const int32_t missing_bytes = count_missing_bytes(previous, delivery);
    const Duration duration = delivery.send_time - previous.send_time;
    if (duration < kMinGapDuration || missing_bytes < kMinGapBytes) continue;
    record_gap(delivery.send_time, missing_bytes);
    if (duration < kMinOutageDuration || missing_bytes < kMinOutageBytes) continue;
    if (const std::optional<DataRate> period_rate = record_outage(delivery, missing_bytes)) {
      rate = passed_rate_ = *period_rate;
    } else if (expects_outage && was_only_loss_ && !has_random_outages()) {
      rate = passed_rate_;
    }
  }
  return rate;
}

void PacketLimitDetector::record_gap(Instant end_time, int32_t missing_bytes) {
  const Duration spacing = end_time - std::exchange(gap_end_time_, end_time);
  if (spacing < kMinPeriod) close_outage_time_ = end_time;
  if (std::chrono::abs(spacing - std::exchange(gap_spacing_, spacing)) >= kPeriodTolerance)
    irregular_outage_bytes_ += missing_bytes;
}

bool PacketLimitDetector::has_random_outages() const {
  return outage_end_.send_time - close_outage_time_ < kRandomOutageMemory;
}

std::optional<DataRate> PacketLimitDetector::record_outage(const DatagramDelivery& end, int32_t outage_bytes) {
  const DatagramDelivery start = std::exchange(outage_end_, end);
  const Duration period = end.send_time - start.send_time;
  const bool is_regular = std::chrono::abs(period - std::exchange(period_, period)) < kPeriodTolerance;
  // Heavy random loss has long runs too, and one that takes a burst of video can be most of it.
  const int32_t other_lost_bytes = count_missing_bytes(start, end) - outage_bytes;
  const double other_sent_bytes = static_cast<double>(end.sent_bytes - start.sent_bytes) - outage_bytes;
  const bool is_only_loss = other_lost_bytes < outage_bytes * kMaxOtherLossRatio &&
                            other_lost_bytes < other_sent_bytes * kMaxOtherLossFraction;
  const bool was_only_loss = std::exchange(was_only_loss_, is_only_loss);
  const bool is_periodic = is_regular && period > kMinPeriod && period < kMaxPeriod;
  regular_count_ = is_periodic && was_only_loss && is_only_loss ? regular_count_ + 1 : 0;
  if (regular_count_ == 0 || regular_count_ > kMaxReductionCount) return std::nullopt;
  // Two equal periods can be chance on a link with random outages.
  if (regular_count_ == 1 && has_random_outages()) return std::nullopt;
  close_outage_time_ = kDistantPast;
  return DataRate::from_bytes(end.delivered_bytes - start.delivered_bytes, period);
}

}  // namespace wovenline
