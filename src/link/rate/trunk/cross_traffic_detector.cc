#include "link/rate/trunk/cross_traffic_detector.h"

namespace wovenline {
namespace {

constexpr Duration kRateWindow = 100ms;
// A queue begins at the first delay, and is long from the second on. A smaller change than the third is noise.
constexpr Duration kMinQueueDelay = 14ms;
constexpr Duration kMinLongDelay = 60ms;
constexpr Duration kMinDelayChange = 16ms;
constexpr double kMaxLowRateShare = 0.65;
// On a narrower link, the callers' and the idle trunks' own datagrams are cross traffic.
constexpr DataRate kMinPeakRate = DataRate::from_mbit_s(5);
constexpr Duration kDetectionTimeout = 5s;
// The share is measured again after this time.
constexpr Duration kDetectionLifetime = 20s;
// TCP's slow start overflows the queue for this long. After it, more delay or loss means a fall of the capacity,
// or that the queue is the lanes' own: TCP keeps no long queue at that loss.
constexpr Duration kSlowStartTime = 2s;
constexpr Duration kMaxCompetingDelay = 250ms;
constexpr double kMaxCompetingLoss = 0.05;
constexpr Duration kLossWindow = 500ms;
// A share that is used without loss grows by this factor per update.
constexpr double kMinUsedShare = 0.8;
constexpr double kShareGrowth = 1.002;
// While a new queue is within this range, audio of up to this share of the delivered rate gets parity.
constexpr Duration kMinFillingDelay = 25ms;
constexpr Duration kMaxFillingDelay = 210ms;
constexpr double kMaxProtectedAudioShare = 0.45;

}  // namespace

void CrossTrafficDetector::update_state(Instant now, const LanePool& pool, DataRate audio_rate) {
  const Delivery recent = pool.sum_delivery({now - kRateWindow});
  if (recent.datagram_count == 0) return;
  const Duration delay = recent.queue_delay;
  const Duration latest_delay = std::max(delay, pool.sum_delivery({now - kTrunkReportInterval}).queue_delay);
  if (delay > kMinLongDelay && abs(delay - long_delay_) > kMinDelayChange / 2) {
    long_delay_ = delay;
    delay_change_time_ = now;
  }
  if (detection_time_ != kNever) {
    if (recent.lost_bytes == 0 && recent.send_rate > peak_rate_ * kMinUsedShare) peak_rate_ = peak_rate_ * kShareGrowth;
    const bool has_capacity_fallen =
        delay > kMaxCompetingDelay || (now - detection_time_ > kSlowStartTime &&
                                       pool.sum_delivery({now - kLossWindow}).get_loss() > kMaxCompetingLoss);
    if (has_capacity_fallen || now - delay_change_time_ > kDetectionTimeout ||
        now - detection_time_ > kDetectionLifetime)
      *this = {};
    return;
  }
  if (delay < kMinQueueDelay) {
    *this = {};
    return;
  }
  queue_start_time_ = std::min(queue_start_time_, now);
  const DataRate rate = std::max(peak_rate_, recent.delivered_rate);
  expects_overflow_ = now - queue_start_time_ < kSlowStartTime / 2 && delay > kMinFillingDelay &&
                      latest_delay < kMaxFillingDelay && rate > kMinPeakRate &&
                      audio_rate < rate * kMaxProtectedAudioShare;
  // A queue that has filled at once leaves deliveries from before it in the window.
  if (now - queue_start_time_ < kRateWindow && latest_delay > kMinLongDelay) return;
  peak_rate_ = std::max(peak_rate_, recent.delivered_rate);
  const bool is_rate_low = std::max(recent.send_rate, audio_rate) < peak_rate_ * kMaxLowRateShare;
  if (!is_rate_low) own_delay_ = std::max(own_delay_, latest_delay);
  if (peak_rate_ > kMinPeakRate && delay < kMaxCompetingDelay &&
      delay > std::max(kMinLongDelay, own_delay_ + kMinDelayChange))
    detection_time_ = now;
  expects_overflow_ = expects_overflow_ || detection_time_ == now;
}

}  // namespace wovenline
