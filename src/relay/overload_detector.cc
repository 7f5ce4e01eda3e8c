#include "relay/overload_detector.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace wovenline {
namespace {

// A thinner trunk has too few datagrams to tell a collapse from a loss burst.
constexpr DataRate kMinThickRate = DataRate::from_mbit_s(2);
// Far above the 15% that repair is designed for.
constexpr double kOverloadLossFraction = 0.5;
// Acknowledgements lag this far behind the round trip only if most are lost or queued. It is above the longest
// acknowledgement delay plus ordinary jitter.
constexpr Duration kMaxAcknowledgementLag = 80ms;
// Twice the longest acknowledgement delay.
constexpr Duration kMaxProgressGap = 60ms;
// Evidence comes and goes with each acknowledgement.
constexpr Duration kHoldTime = 100ms;
constexpr Duration kLastingDuration = 150ms;
// Per report, which a busy trunk makes every 100 ms.
constexpr double kLossCountDecay = 0.75;
// The loss must exceed this by two standard errors. Bursts at a mean of 15% seldom do.
constexpr double kSevereLossFraction = 0.25;

}  // namespace

void OverloadDetector::record_statistics(const LinkStatistics& statistics) {
  min_round_trip_time_ = statistics.min_round_trip_time;
  has_capacity_ = statistics.capacity.has_value();
  is_thick_ = statistics.send_rate >= kMinThickRate;
  const auto add_increase = [](double& recent_count, uint64_t& previous_total, uint64_t total) {
    recent_count = recent_count * kLossCountDecay + static_cast<double>(total - std::exchange(previous_total, total));
  };
  add_increase(recent_sent_count_, sent_datagrams_, statistics.sent_datagrams);
  add_increase(recent_lost_count_, lost_datagrams_, statistics.lost_datagrams);
}

// The counts lag each other by a round trip, so the result is kept below the loss that means a collapse.
double OverloadDetector::get_severe_loss_fraction() const {
  const double margin = 2 * std::sqrt(recent_sent_count_ * kSevereLossFraction * (1 - kSevereLossFraction));
  if (has_capacity_ || recent_lost_count_ <= recent_sent_count_ * kSevereLossFraction + margin) return 0;
  return std::min(recent_lost_count_ / recent_sent_count_, kOverloadLossFraction * 0.9);
}

bool OverloadDetector::update_state(Instant now, const Link& link) {
  const bool is_busy = is_thick_ && now - last_media_time_ <= kMaxBusyGap;
  const Duration lag = now - std::max(link.get_last_acknowledged_send_time(), busy_since_) - min_round_trip_time_;
  const Instant acknowledged_send_time = link.get_last_acknowledged_send_time();
  if (std::exchange(acknowledged_send_time_, acknowledged_send_time) != acknowledged_send_time) progress_time_ = now;
  // Failover sends the same packets a moment later. A link with a known capacity is suspected too late for that.
  const bool is_nearly_suspect = !has_capacity_ && !is_overloaded() && now - progress_time_ > kMaxProgressGap;
  const double loss_fraction = link.get_instant_loss_fraction();
  const bool is_collapsed =
      is_busy && ((lag > kMaxAcknowledgementLag && !is_nearly_suspect) || loss_fraction > kOverloadLossFraction);
  if (is_collapsed) collapse_time_ = now;
  // A link that sheds audio stays overloaded after its loss has ended.
  if (now - collapse_time_ > kHoldTime) peak_loss_fraction_ = 0;
  if (link.get_priority_limit() < kFirstCopyRank || is_collapsed) {
    last_evidence_time_ = now;
    peak_loss_fraction_ = std::max(peak_loss_fraction_, loss_fraction);
    return std::exchange(overload_since_, std::min(overload_since_, now)) == kNever;
  }
  if (now - last_evidence_time_ > kHoldTime) overload_since_ = kNever;
  return false;
}

double OverloadDetector::get_lasting_loss_fraction() const {
  return last_evidence_time_ - overload_since_ >= kLastingDuration ? peak_loss_fraction_ : 0;
}

}  // namespace wovenline
