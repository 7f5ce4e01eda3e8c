#include "link/rate/access/stream_policy.h"

#include <utility>

namespace wovenline {
namespace {

constexpr Duration kBaseDelayWindow = 10s;
// More than the usual jitter.
constexpr Duration kMinQueueDelay = 30ms;
constexpr Duration kMaxSpanDuration = 1s;
// A retransmission takes a round trip, and this long for the detection of the loss and for the acknowledgement.
constexpr Duration kRetransmissionMargin = 80ms;
// The request for the video stream, the handshakes of TCP and TLS, and TCP's slow start with the video that has waited.
constexpr int kVideoStartRoundTripCount = 6;
// On a short path, the queue of a pulse or a key frame outlasts a retransmission, and does no harm.
constexpr Duration kMinStalledAge = 160ms;
// A retransmission timeout of TCP behind full queues.
constexpr Duration kMaxTcpTimeout = 450ms;
// A stall delivers less than this share of the media's rate, and less than three times the rate of audio.
constexpr double kMaxStalledShare = 0.5;
constexpr DataRate kMaxStalledRate = DataRate::from_kbit_s(300);
// A stall behind a queue is a collapse after this long, just before the link gives up its gaps and sends video again.
// Without a queue, random loss or an outage is more likely, and it takes twice as long.
constexpr Duration kCollapseTime = 350ms;
// Two timeouts of TCP.
constexpr Duration kMinSilenceDuration = 2 * kMaxTcpTimeout;
// A controller that has just shed a layer has measured the new capacity, and a stall is left over from the old one.
constexpr Duration kMeasurementLifetime = 800ms;
// Two audio packets then share their headers and TCP's acknowledgement, which saves a quarter of the bytes.
constexpr Duration kCongestedBatchDelay = 42ms;
// From this round trip on, the audio behind a retransmission is late on usual routes, so each packet gets a copy. The
// spacing keeps the two from meeting the same full queue.
constexpr Duration kMinCopiedRoundTripTime = 130ms;
constexpr Duration kCopySpacing = 10ms;
// Behind the first of queue that audio alone has built, TCP gets no media beside a backlog of this age and size.
constexpr Duration kMinOverloadDelay = 100ms;
constexpr Duration kMaxBacklogAge = 500ms;
constexpr size_t kMaxBacklogBytes = 3000;
// The larger headers of audio, and TCP's acknowledgements of the other direction.
constexpr DataRate kOverheadRate = DataRate::from_kbit_s(50);
// An error of the capacity may explain a lower rate.
constexpr DataRate kMinVideoRate = DataRate::from_kbit_s(100);

}  // namespace

void StreamPolicy::record_feedback(const LinkSummary& summary, const LinkFeedback& feedback) {
  if (!is_active_) return;
  const Instant now = summary.now;
  const Duration delay = feedback.peer_arrival_time - feedback.send_time.time_since_epoch();
  base_one_way_delay_.add_sample(now, delay, kBaseDelayWindow);
  span_bytes_ += feedback.delivered_bytes + feedback.delivered_passive_bytes;
  queue_delay_ = delay - base_one_way_delay_.get_minimum();
  if (queue_delay_ > kMinQueueDelay) {
    queue_time_ = now;
  } else if (summary.oldest_unacknowledged_time >= feedback.send_time &&
             feedback.round_trip_time < summary.round_trip.get_minimum() + kRetransmissionMargin) {
    span_start_time_ = now;
    span_bytes_ = 0;
  }
  if (const Duration duration = now - span_start_time_; duration > kMaxSpanDuration) {
    span_start_time_ += duration / 2;
    span_bytes_ /= 2;
  }
}

bool StreamPolicy::track_video_start(const LinkSummary& summary, bool has_video) {
  is_active_ = !summary.is_repairable;
  if (!is_active_) {
    video_start_end_time_ = kNever;
  } else if (has_video && video_start_end_time_ == kNever) {
    video_start_end_time_ =
        summary.now + kVideoStartRoundTripCount * summary.round_trip.get_minimum() + kRetransmissionMargin;
  }
  return is_video_starting_ = video_start_end_time_ != kNever && summary.now < video_start_end_time_;
}

bool StreamPolicy::detect_collapse(const LinkSummary& summary, DataRate video_rate) {
  if (!is_active_) return false;
  const Instant now = summary.now;
  const Duration round_trip_time = summary.round_trip.get_minimum();
  if (now - summary.last_receive_time > kMinSilenceDuration) silence_time_ = now;
  const Duration lateness = now - std::min(summary.oldest_unacknowledged_time, now) - round_trip_time;
  const DataRate max_rate = std::min((video_rate + summary.audio_rate) * kMaxStalledShare, kMaxStalledRate);
  is_stalled_ = video_rate > DataRate() && !is_video_starting_ && lateness > round_trip_time + kRetransmissionMargin &&
                lateness + round_trip_time > kMinStalledAge &&
                span_bytes_ < max_rate.get_bytes_in(now - span_start_time_);
  if (now - shed_time_ < kMeasurementLifetime) return false;
  return is_stalled_ && lateness > kCollapseTime * (now - queue_time_ < kMaxTcpTimeout ? 1 : 2);
}

bool StreamPolicy::follows_silence(Instant now) const { return now - silence_time_ < kMinSilenceDuration; }

void StreamPolicy::adjust_decision(const LinkSummary& summary, Duration path_round_trip_time, bool is_audio_only,
                                   LinkDecision& decision) {
  is_congested_ = is_active_ && (is_audio_only || is_stalled_);
  if (!is_active_) return;
  const Duration round_trip_time = summary.round_trip.get_minimum();
  RateDecision& rate = decision.rate;
  if (rate.priority_limit < std::exchange(priority_limit_, rate.priority_limit)) shed_time_ = summary.now;
  rate.discards_stream_video = is_stalled_;
  rate.batch_delay = rate.control_interval = is_congested_ ? kCongestedBatchDelay : 0ms;
  rate.control_waits_for_audio = rate.control_waits_for_audio || rate.capacity;
  is_closed_ = summary.last_receive_time <= close_time_;
  rate.queue_delay = is_closed_ ? 0ms : kMaxTcpTimeout;
  // TCP's stalls make the capacity look lower than it is, so audio yields only to a lasting backlog.
  if (round_trip_time < kDeliveryDeadline) rate.audio_lead_bytes = rate.max_audio_backlog_bytes = kUnlimitedBytes;
  // TCP cannot discard what it has taken, so more audio would only keep the overflowing queue full.
  const Duration unacknowledged_duration = summary.now - std::min(summary.oldest_unacknowledged_time, summary.now);
  if (round_trip_time > path_round_trip_time && queue_delay_ > kMinOverloadDelay &&
      unacknowledged_duration > kMaxBacklogAge && summary.bytes_in_flight > kMaxBacklogBytes)
    rate.min_slack = kDeliveryDeadline;
  sends_copies_ = path_round_trip_time > kMinCopiedRoundTripTime && !is_audio_only;
  decision.repair.planning_slack[static_cast<size_t>(TrafficClass::kAudio)] = sends_copies_ ? kUnlimitedDuration : 0ms;
  // TCP loses no acknowledgement.
  decision.acks.sends_redundant_acks = decision.acks.sends_tail_probes = decision.acks.detects_outage_losses = false;
}

RepairPlan StreamPolicy::plan_repair(const RepairRequest& request) const {
  if (!sends_copies_ || request.traffic_class != TrafficClass::kAudio) return {};
  return {.copy_count = 1, .copy_spacing = kCopySpacing};
}

DataRate StreamPolicy::limit_video_rate(DataRate rate) const {
  if (!is_active_) return rate;
  return rate < kOverheadRate + kMinVideoRate ? DataRate() : rate - kOverheadRate;
}

}  // namespace wovenline
