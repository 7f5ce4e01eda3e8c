#include "link/rate/access_window.h"

namespace wovenline {
namespace {

// The bounds follow a growing round trip this far. After a fall to a third of the rate, each further millisecond adds
// two to the queue.
constexpr Duration kMaxRoundTripGrowth = 15ms;
// Beyond the round trip, its jitter and the peer's acknowledgement delay: one lost acknowledgement, or an outage.
constexpr Duration kOverdueMargin = 25ms;
constexpr Duration kMaxOutageTime = 100ms;
// The byte window holds the mean rate for a round trip plus this, which exceeds the mean acknowledgement delay.
constexpr Duration kWindowMargin = 15ms;
// A larger frame would lose too much of its deadline in the window.
constexpr Duration kMaxWindowBacklog = 100ms;
// By then, the video that waited during a stall has been sent or has expired.
constexpr Duration kStallMemory = 300ms;
// Beyond these, acknowledgements are too irregular to release video at its mean rate.
constexpr double kMaxWindowLossFraction = 0.08;
constexpr Duration kMaxWindowJitter = 9ms;
// Audio pauses while the acknowledgement of the last video is late by between these.
constexpr Duration kMinPauseDelay = 340ms;
constexpr Duration kMaxPauseDelay = kMinPauseDelay + kDeliveryDeadline;
// Two full datagrams at 0.14 Mbit/s. A longer silence is an outage, which leaves no queue to drain.
constexpr Duration kMaxQueuedSilence = 170ms;
// Acknowledgements take about all of it.
constexpr DataRate kPausedRate = DataRate::from_kbit_s(16);
constexpr size_t kPausedDatagramSize = 280;

}  // namespace

void AccessWindow::limit_decision(const LinkSummary& summary, const AccessRateController& controller,
                                  const AccessDemand& demand, bool expects_outage, RateDecision& decision) {
  const Instant now = summary.now;
  const Duration jitter = controller.get_jitter();
  const bool is_shared = controller.has_cross_traffic();
  const bool may_fill_queue = demand.carried_video_rate > DataRate() && !is_shared && summary.is_repairable;
  const Duration unqueued_time = summary.round_trip.get_minimum() + 4 * jitter;
  const Duration round_trip_time =
      std::min(summary.round_trip.get_smoothed(), is_shared ? kUnlimitedDuration : unqueued_time + kMaxRoundTripGrowth);
  decision.max_unacknowledged_time = round_trip_time + 2 * jitter + kMaxAckDelay * (is_shared ? 2 : 1);
  const Duration unacknowledged_time = now - summary.oldest_unacknowledged_time;
  is_feedback_overdue_ =
      unacknowledged_time > decision.max_unacknowledged_time + (expects_outage ? kMaxOutageTime : kOverdueMargin);
  stall_time_ = unacknowledged_time > decision.max_unacknowledged_time ? std::min(stall_time_, now) : kNever;

  const bool has_byte_window = may_fill_queue && !decision.capacity && decision.padding_rate == DataRate() &&
                               jitter < kMaxWindowJitter &&
                               summary.loss.get_recent_loss_fraction() < kMaxWindowLossFraction;
  const DataRate mean_rate = demand.essential_rate + demand.copy_rate + demand.video_rate;
  decision.window_bytes =
      has_byte_window ? static_cast<uint32_t>(mean_rate.get_bytes_in(round_trip_time + kWindowMargin)) : UINT32_MAX;
  // The backlog of a stall is no key frame, and would fill the queue that may have caused the stall.
  if (stall_time_ != kNever) stall_end_time_ = now;
  decision.max_window_backlog_bytes = now - stall_end_time_ < kStallMemory
                                          ? UINT32_MAX
                                          : static_cast<uint32_t>(mean_rate.get_bytes_in(kMaxWindowBacklog));

  // If this direction has the queue, more audio would be late and slow its drain. If only the other has, the audio
  // that waits here leaves with the next feedback.
  const Duration delay = unacknowledged_time - unqueued_time;
  if (may_fill_queue && delay > kMinPauseDelay && delay < kMaxPauseDelay &&
      summary.oldest_unacknowledged_time < stall_time_ && now - summary.last_receive_time < kMaxQueuedSilence &&
      !(decision.capacity && controller.is_measuring())) {
    decision.rate = kPausedRate;
    decision.audio_lead_bytes = decision.burst_bytes = 0;
    decision.max_debt_bytes = kPausedDatagramSize;
    decision.max_datagram_size = kPausedDatagramSize;
  }
}

}  // namespace wovenline
