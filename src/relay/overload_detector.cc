#include "relay/overload_detector.h"

#include <algorithm>
#include <utility>

namespace wovenline {
namespace {

// A thinner trunk has too few datagrams to tell a collapse from a loss burst.
constexpr DataRate kMinSendRate = DataRate::from_kbit_s(200);
// Far above the 15% that repair is designed for.
constexpr double kOverloadLossFraction = 0.5;
// Acknowledgements lag this far behind the round trip only if most are lost or queued. It is above the longest
// acknowledgement delay plus ordinary jitter.
constexpr Duration kMaxAcknowledgementLag = 80ms;
// Twice the longest acknowledgement delay.
constexpr Duration kMaxProgressGap = 60ms;
// Evidence comes and goes with each acknowledgement.
constexpr Duration kHoldTime = 100ms;

}  // namespace

void OverloadDetector::record_statistics(const LinkStatistics& statistics) {
  min_round_trip_time_ = statistics.min_round_trip_time;
  has_capacity_ = statistics.capacity.has_value();
  has_min_send_rate_ = statistics.send_rate >= kMinSendRate;
}

bool OverloadDetector::update_state(Instant now, const Link& link) {
  const bool is_busy = has_min_send_rate_ && now - last_media_time_ <= kMaxBusyGap;
  const Duration lag = now - std::max(link.get_last_acknowledged_send_time(), busy_since_) - min_round_trip_time_;
  const Instant acknowledged_send_time = link.get_last_acknowledged_send_time();
  if (std::exchange(acknowledged_send_time_, acknowledged_send_time) != acknowledged_send_time) progress_time_ = now;
  // Failover sends the same packets a moment later. A link with a known capacity is suspected too late for that.
  const bool is_nearly_suspect = !has_capacity_ && !is_overloaded() && now - progress_time_ > kMaxProgressGap;
  const double loss_fraction = link.get_instant_loss_fraction();
  const bool is_collapsed =
      is_busy && ((lag > kMaxAcknowledgementLag && !is_nearly_suspect) || loss_fraction > kOverloadLossFraction);
  if (link.get_priority_limit() < kFirstCopyRank || is_collapsed) {
    last_evidence_time_ = now;
    return std::exchange(overload_since_, std::min(overload_since_, now)) == kNever;
  }
  if (now - last_evidence_time_ > kHoldTime) overload_since_ = kNever;
  return false;
}

}  // namespace wovenline
