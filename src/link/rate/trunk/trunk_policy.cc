#include "link/rate/trunk/trunk_policy.h"

#include <utility>

#include "link/path_mtu.h"

namespace wovenline {
namespace {

// Video waits while acknowledgements lag this much more than they recently did. That acts before any feedback when
// both directions fill at once. The maximum covers the gap between audio packets and the peer's acknowledgement delay.
constexpr Duration kAckLagMargin = 12ms;
constexpr Duration kMaxAckLag = 60ms;
constexpr Duration kMaxPacedAckLag = 100ms;
constexpr Duration kAckLagMemory = 3s;
// The video that has waited is paced for this long.
constexpr Duration kResumptionTime = 400ms;
// The same pacer bounds the copies that a lossy path needs.
constexpr double kResumeGainPerLoss = 6;

// Acknowledgements are overdue at this lag, plus allowances for jitter and for each unit of loss.
constexpr Duration kOverdueLag = 42ms;
constexpr Duration kPacedOverdueLag = 80ms;
constexpr Duration kOverdueLagPerLoss = 300ms;
// An outage rarely lasts longer.
constexpr Duration kMaxOutageLag = 200ms;
// A stalled lane sends little but its audio, in full datagrams, so that a queue drains before it can be measured.
constexpr Duration kStalledBatchDelay = 15ms;
constexpr Duration kMaxStalledBatchDelay = 60ms;
// A smaller lag may be a longer path with jitter, which long batches would make look like a bottleneck.
constexpr Duration kMinLongBatchLag = 300ms;
// Late acknowledgements with a smaller lag may be the onset of a collapse, in which the wait for a complete batch costs
// each flow about half a packet.
constexpr Duration kMaxOnsetLag = 150ms;
constexpr Duration kSlowProbeInterval = 100ms;
constexpr Duration kStalledControlInterval = 250ms;
// One late acknowledgement may precede a cut by chance. A queue is seen to grow within this time.
constexpr Duration kLateSuspicionDelay = 180ms;

// A lane is overloaded at this lag or loss. A thinner one has too few datagrams to tell that from a burst of loss.
constexpr Duration kOverloadLag = 75ms;
constexpr double kOverloadLoss = 0.5;
constexpr DataRate kMinOverloadRate = DataRate::from_kbit_s(200);
// The evidence comes and goes with each acknowledgement.
constexpr Duration kOverloadHoldTime = 100ms;

// Any gain above 1 sends the backlog of an outage in time if the oldest message goes first.
constexpr double kRecoveryGain = 1.7;
constexpr DataRate kMinRecoveryRate = DataRate::from_kbit_s(500);
// A shorter suspicion is usually a false alarm of an overloaded or lossy lane, and leaves little backlog.
constexpr Duration kMinOutageSuspicion = 60ms;

// Much longer than the interval between the probes of a bottleneck, each of which shows it to the lanes that cross it.
constexpr Duration kEvidenceLifetime = 60s;

// Queues beyond this postpone suspicion, by a multiple that allows for their growth, and at most by kMaxQueueDelay.
constexpr Duration kMinQueueDelay = 50ms;
constexpr int kQueueGrowthFactor = 2;
constexpr Duration kMaxQueueDelay = 450ms;
// Admitted audio and its repair may use these multiples of its rate, whatever the lane's share: usually, while a queue
// drains, and while it exceeds the link. Parity comes in bursts, so the first follows the room for them.
constexpr double kMinAudioHeadroom = 2.2;
constexpr double kMaxAudioHeadroom = 4;
constexpr double kAudioBurstGain = 1.3;
constexpr double kDrainingAudioHeadroom = 1.5;
constexpr double kShedAudioHeadroom = 1.05;
// The audio of the oldest calls and its retransmissions, while that of the others waits.
constexpr double kUndeferredAudioHeadroom = 1.15;
// Audio waits for an unconfirmed bottleneck only from this multiple of what arrives.
constexpr double kMinUnconfirmedAudioShare = 1.09;
// Audio that nearly fills a known capacity sends its backlog at little more than that capacity.
constexpr double kMinFittingAudioHeadroom = 1.2;
constexpr DataRate kMinLaneRate = DataRate::from_kbit_s(150);
// Bounds a probe by the lane's own demand, whatever the allocation. All layers of a call are about 25 times its audio.
constexpr double kMaxPaddingRatio = 40;
// A lane stops padding as soon as it sees a queue, before the controller has the evidence to end the probe.
constexpr Duration kMaxPaddedRoundTripRise = 8ms;
// Control and audio may run ahead of the pacer by one video datagram and this long, so they never wait behind video.
constexpr Duration kAudioPacingLead = 15ms;
// Absorbs a wake-up that is late. A policer's bucket may hold little more.
constexpr Duration kMaxBurst = 3ms;
constexpr Duration kMaxPolicedBurst = 1ms;
// A datagram takes at most this long of the bottleneck, so that a short queue or a policer holds those of several
// lanes. The minimum holds two audio packets.
constexpr Duration kMaxDatagramDuration = 4ms;
constexpr Duration kMaxPolicedDatagramDuration = 2ms;
constexpr int kMinDatagramSize = 450;
// Where audio takes this share of a bottleneck, fuller datagrams make room for its repair or for more calls.
constexpr double kMinBatchedAudioShare = 0.3;
constexpr Duration kLimitedBatchDelay = 10ms;
constexpr Duration kPolicedBatchDelay = 3ms;
// Where audio fills a bottleneck, a lane with one flow sends a datagram per packet, and none in between.
constexpr Duration kMaxFilledBatchDelay = 22ms;
// The last datagram of a batch is half empty. A long trunk sends fewer batches, which adds about 1% to its delay.
constexpr Duration kRoundTripPerBatchDelay = 70ms;
constexpr int kMaxBatchDelayFactor = 3;

// Copies included. With one video layer, audio sent twice is 28% of a call.
constexpr double kMaxLowAudioShare = 0.35;
// Repair covers this much loss beyond the path's own, without and behind a bottleneck. More is likely overload.
constexpr double kMaxUnverifiedLoss = 0.22;
constexpr double kMaxPacedUnverifiedLoss = 0.04;
// Parity of audio is sized for at most this loss, and then adds two thirds.
constexpr double kMaxAudioParityLoss = 0.18;
// Beside a larger share of audio, redundancy would overflow a bottleneck and so sustain the loss for which it is sent.
constexpr double kMaxParityAudioShare = 0.7;
// It may be the cause of a longer queue than this, and then obeys the lane's share.
constexpr Duration kMaxEssentialParityDelay = 12ms;
// Up to this loss, a duplicate on another route replaces redundancy. A jitter buffer would wait for more
// packets that the egress has to request.
constexpr double kMaxDuplicateCoveredLoss = 0.001;
// What the repair of audio assumes before an expected overflow.
constexpr double kExpectedOverflowLoss = 0.25;
constexpr Duration kExpectedRoundTripRise = 150ms;
// Audio with this share of a bottleneck has room for no duplicates.
constexpr double kMinConstrainedAudioShare = 0.2;
// Beyond this share, it gets only the most valuable copies, since the others would displace video0.
constexpr double kMaxFullRedundancyAudioShare = 0.1;
// From about this loss on, late acknowledgements usually mean no queue, and repair needs its rate.
constexpr double kMinLastingLoss = 0.06;
// Timeouts come every 20 ms. After this many, the silence is a failure, which another path has to bridge.
constexpr int kMaxOutageRepeatCount = 12;
// About 300 flows. The failure of a busier lane needs the CPU for its detours.
constexpr DataRate kMaxRepeatedAudioRate = DataRate::from_mbit_s(20);
// A lane's surge lasts until the controller has measured the capacity.
constexpr Duration kSurgeDuration = 400ms;
// Long enough to average several video frames.
constexpr Duration kRateInterval = 250ms;
// From this rate on, datagrams of unequal sizes would cost a quarter of a core in kernel messages.
constexpr DataRate kMinForcedSplittingRate = DataRate::from_mbit_s(350);

Duration get_ack_lag(const LinkSummary& summary) {
  return summary.now - summary.oldest_unacknowledged_time - summary.round_trip.get_minimum();
}

// A lane may be taking over the audio of a failed one, with an unknown capacity, so the running interval counts too.
bool is_audio_share_low(const LinkSummary& summary) {
  return summary.audio_rate > DataRate() &&
         std::max(summary.audio_rate, summary.partial_audio_rate) < summary.send_rate * kMaxLowAudioShare;
}

}  // namespace

TrunkPolicy::TrunkPolicy(const LinkConfig& config, Instant now, ReportHandler handle_report)
    : tuning_(config.tuning),
      handle_report_(std::move(handle_report)),
      reporter_(now),
      repair_(config),
      rate_interval_start_(now),
      peak_ack_lag_(kMaxAckLag) {}

void TrunkPolicy::record_offered_bytes(Priority priority, size_t size, bool is_duplicate) {
  if (is_duplicate && !has_room_for_duplicates()) return;
  reporter_.record_offered_bytes(priority, size, priority < allocation_.priority_limit);
}

void TrunkPolicy::record_feedback(const LinkSummary& summary, Instant receive_time, const LinkFeedback& feedback) {
  reporter_.record_feedback(summary, receive_time, feedback);
  feedback_time_ = receive_time;
  if (reporter_.get_round_trip_rise() < kMinQueueDelay) timely_feedback_time_ = receive_time;
  if (feedback.send_time <= acknowledged_send_time_) return;
  const Instant previous_send_time = std::exchange(acknowledged_send_time_, feedback.send_time);
  const Duration elapsed = std::min(feedback.send_time - previous_send_time, kAckLagMemory);
  const Duration lag = receive_time - previous_send_time - reporter_.get_sampler().get_round_trip_time();
  peak_ack_lag_ -= peak_ack_lag_ * elapsed.count() / kAckLagMemory.count();
  // A growing queue must not raise the bound as fast as the lag.
  peak_ack_lag_ = std::min(std::clamp(lag, peak_ack_lag_, peak_ack_lag_ + elapsed / 4), kMaxAckLag);
}

void TrunkPolicy::set_allocation(Instant now, const TrunkAllocation& allocation) {
  allocation_ = allocation;
  allocation_time_ = now;
  // A lane that has shown no congestion itself may not cross the bottleneck.
  if (now - reporter_.get_evidence_time() > kEvidenceLifetime) {
    if (!allocation.load.is_shared) allocation_.load = {};
    allocation_.priority_limit = std::max(allocation_.priority_limit, kOriginalAudioLimit);
  }
}

void TrunkPolicy::inherit_state(const TrunkPolicy& previous) {
  reporter_.inherit_load(previous.reporter_);
  allocation_ = previous.allocation_;
  allocation_time_ = previous.allocation_time_;
  repair_ = previous.repair_;
  rate_interval_start_ = previous.rate_interval_start_;
}

void TrunkPolicy::update_decision(const LinkSummary& summary, LinkDecision& decision) {
  const Instant now = summary.now;
  if (!has_allocation(now)) allocation_ = {};
  track_acknowledgements(summary);
  if (now - rate_interval_start_ >= kRateInterval) {
    repair_.finish_rate_interval(now - std::exchange(rate_interval_start_, now), summary.send_rate);
  }
  const bool is_video_waiting = now - summary.oldest_unacknowledged_time > decision.rate.max_unacknowledged_time;
  if (allocation_.is_paced() || (is_video_waiting && allocation_.get_path_loss() < kMinLastingLoss)) lag_time_ = now;
  if (summary.partial_audio_rate > summary.audio_rate * kMinSurgeRatio + kMinSurgeRate &&
      summary.loss.get_recent_loss_fraction() < kMinLastingLoss)
    surge_end_time_ = now + kSurgeDuration;
  decide_rate(summary, decision.rate);
  if (decision.rate.priority_limit < kOriginalAudioLimit) overload_end_time_ = now + kOverloadHoldTime;
  update_repair_conditions(summary, decision.rate);
  decide_repair(summary, decision.repair);
  decide_acks(summary, decision.acks);
  decision.update_interval = allocation_.requests_reports ? kTrunkReportInterval / 2 : kTrunkReportInterval;
}

void TrunkPolicy::track_acknowledgements(const LinkSummary& summary) {
  const Instant now = summary.now;
  const Duration lag = get_ack_lag(summary);
  const Duration allowance = 4 * reporter_.get_sampler().get_jitter() +
                             from_seconds(to_seconds(kOverdueLagPerLoss) * summary.loss.get_recent_loss_fraction());
  const bool is_overdue = lag > (allocation_.is_paced() ? kPacedOverdueLag : kOverdueLag) + allowance;
  if (const std::optional<TrunkReport> report = reporter_.take_due_report(summary, allocation_, is_overdue)) {
    if (handle_report_) handle_report_(now, *report);
  }
  const bool loses_acks = repair_.expects_outages() ||
                          (summary.loss.get_recent_loss_fraction() > kMaxUnverifiedLoss && !allocation_.has_capacity());
  is_stalled_ = allocation_.ack_delay != AckDelayState::kNone &&
                (is_overdue || now - timely_feedback_time_ > kMaxAckLag) && (!loses_acks || lag > kMaxOutageLag);

  if (now - std::min(suspicion_time_, now) > kMinOutageSuspicion && allocation_.get_path_loss() < kMinLastingLoss)
    recovery_end_time_ = now + kDeliveryDeadline;
  suspicion_time_ = summary.is_suspect ? std::min(suspicion_time_, now) : kNever;
  is_recovering_ = !summary.is_suspect && now < recovery_end_time_;

  // Failover sends the same packets a moment later, unless a bottleneck or a queue postpones it.
  const bool is_nearly_suspect = !allocation_.has_capacity() && allocation_.ack_delay < AckDelayState::kLate &&
                                 !is_overloaded(now) && now - feedback_time_ > kMaxAckLag;
  if (summary.send_rate >= kMinOverloadRate &&
      ((lag > kOverloadLag && !is_nearly_suspect) || summary.loss.get_instant_loss_fraction() > kOverloadLoss)) {
    overload_end_time_ = now + kOverloadHoldTime;
  }
}

// The lane's present demand replaces the reported one, so a key frame or a failover raises its share at once.
DataRate TrunkPolicy::get_rate_share(const LinkSummary& summary) const {
  const DataRate demand = reporter_.get_demand(summary.backlog_bytes);
  const DataRate other_demand = std::max(allocation_.total_demand - reporter_.get_reported_demand(), DataRate());
  return allocation_.send_rate * (demand / (demand + other_demand));
}

void TrunkPolicy::decide_rate(const LinkSummary& summary, RateDecision& decision) const {
  const DeliverySampler& sampler = reporter_.get_sampler();
  decision = {};
  decision.batch_delay = tuning_.trunk_batch_delay;
  // Fewer datagrams would weaken the parity inside them, and delay the reports of heavy loss.
  if (!allocation_.is_paced() && summary.loss.get_delivered_count() > 0 &&
      !repair_.relies_on_inline_parity(summary.now) && summary.loss.get_recent_loss_fraction() < kMinLastingLoss)
    decision.batch_delay *=
        std::clamp<int64_t>(summary.round_trip.get_minimum() / kRoundTripPerBatchDelay, 1, kMaxBatchDelayFactor);
  decision.max_unacknowledged_time =
      sampler.get_round_trip_time() + 4 * sampler.get_jitter() +
      (allocation_.is_paced() ? kMaxPacedAckLag : std::min(peak_ack_lag_ + kAckLagMargin, kMaxAckLag));
  const Duration queue_delay = std::max(reporter_.get_round_trip_rise(), 2 * allocation_.load.queue_delay);
  if (queue_delay > kMinQueueDelay) decision.queue_delay = std::min(kQueueGrowthFactor * queue_delay, kMaxQueueDelay);
  // A datagram of its own adds 60 bytes to a probe or an acknowledgement, which on a narrow link can exceed the audio.
  decision.control_waits_for_audio = allocation_.is_paced();
  if (allocation_.is_paced() && (summary.now - summary.last_media_time < kSlowTrunkReportInterval ||
                                 TrunkReporter::measures_bottleneck(summary, allocation_))) {
    decide_pacing(summary, decision);
  } else if (summary.backlog_bytes > 0 && summary.now - lag_time_ < kResumptionTime) {
    decision.optional_traffic_rate =
        reporter_.get_demand(summary.backlog_bytes) * (1 + kResumeGainPerLoss * allocation_.get_path_loss());
  }
  if (exceeds_audio_share(kMinConstrainedAudioShare)) decision.min_probe_interval = kSlowProbeInterval;
  if (is_stalled_) decide_stall(summary, decision);

  if (is_recovering_ && decision.rate == DataRate())
    decision.rate = std::max(reporter_.get_demand(0) * kRecoveryGain, kMinRecoveryRate);

  decision.burst_bytes = decision.rate.get_bytes_in(allocation_.is_policed ? kMaxPolicedBurst : kMaxBurst);
  decision.audio_lead_bytes =
      allocation_.is_policed ? 0 : PathMtu::kMaxPacketSize + decision.rate.get_bytes_in(kAudioPacingLead);
  decision.accepts_duplicates = allows_redundancy() && has_room_for_duplicates();
  // While audio is shed, what remains fits the link, so a backlog is served oldest first and nothing expires in it.
  decision.repairs_audio_first =
      is_recovering_ || holds_excess_audio() || decision.priority_limit < kOriginalAudioLimit;
}

// The time in which the lane's audio fills a datagram of up to max_size bytes.
Duration TrunkPolicy::get_audio_fill_time(size_t max_size) const {
  const DataRate rate = std::max(reporter_.get_audio_rate(), DataRate::from_kbit_s(10));
  return rate.get_time_for(static_cast<double>(std::min<size_t>(max_size, PathMtu::kMaxPacketSize)));
}

// On a thin lane, the headers of one datagram per audio packet would halve the rate at which a queue drains.
Duration TrunkPolicy::choose_stalled_batch_delay(const LinkSummary& summary) const {
  if (allocation_.ack_delay != AckDelayState::kGrowing || get_ack_lag(summary) < kMinLongBatchLag)
    return kStalledBatchDelay;
  return std::clamp(get_audio_fill_time(SIZE_MAX), kStalledBatchDelay, kMaxStalledBatchDelay);
}

void TrunkPolicy::decide_stall(const LinkSummary& summary, RateDecision& decision) const {
  decision.max_unacknowledged_time = -1us;
  // A policer or a full queue drops the tail of each batch.
  if (!allocation_.is_policed && !allocation_.expects_overflow)
    decision.batch_delay = choose_stalled_batch_delay(summary);
  decision.completes_batches = allocation_.ack_delay != AckDelayState::kLate || get_ack_lag(summary) >= kMaxOnsetLag;
  decision.control_waits_for_audio = true;
  // The end of a cut is known only from the answer to a probe.
  if (allocation_.ack_delay == AckDelayState::kOverdue) return;
  // It is no cut. Failover would only send the audio again through the same queue.
  decision.min_probe_interval = kSlowProbeInterval;
  decision.control_interval = kStalledControlInterval;
  decision.queue_delay = std::max(
      decision.queue_delay, allocation_.ack_delay == AckDelayState::kGrowing ? kMaxQueueDelay : kLateSuspicionDelay);
}

// Any excess would only overflow the queue, which drops the audio of all calls alike. In the lane it can wait until the
// newest calls are shed.
bool TrunkPolicy::holds_excess_audio() const {
  if (allocation_.expects_overflow || allocation_.priority_limit < kOriginalAudioLimit) return false;
  if (allocation_.has_capacity())
    return allocation_.load.queue_delay > kMinSaturatedDelay && allocation_.load.audio_rate > allocation_.capacity;
  // Before that, only a standing queue forbids redundancy. Beside much video, the estimate is too inexact.
  return allocation_.defers_audio() && !allocation_.allows_redundancy &&
         exceeds_audio_share(kMinUnconfirmedAudioShare) &&
         allocation_.load.audio_rate * 2 > allocation_.load.media_rate;
}

double TrunkPolicy::get_audio_headroom() const {
  if (holds_excess_audio()) return allocation_.load.capacity / allocation_.load.audio_rate;
  if (allocation_.priority_limit < kOriginalAudioLimit || (!allocation_.allows_redundancy && exceeds_audio_share(1)))
    return kShedAudioHeadroom;
  if (!allows_redundancy()) return kDrainingAudioHeadroom;
  const double spare_ratio = allocation_.send_rate / std::max(allocation_.load.audio_rate, kMinLaneRate);
  if (is_filled_by_audio() && spare_ratio > 1) return std::max(spare_ratio, kMinFittingAudioHeadroom);
  return std::clamp(kAudioBurstGain * spare_ratio, kMinAudioHeadroom, kMaxAudioHeadroom);
}

void TrunkPolicy::decide_pacing(const LinkSummary& summary, RateDecision& decision) const {
  const DataRate share = get_rate_share(summary);
  decision.rate = std::max({share, reporter_.get_audio_rate() * get_audio_headroom(), kMinLaneRate});
  decision.optional_traffic_rate = share;
  decision.priority_limit = allocation_.priority_limit;
  decision.deferred_audio_limit = std::min(allocation_.deferred_audio_limit, kEstablishedAudioLimit);
  // A lane may have more than its share of the oldest calls.
  if (allocation_.defers_audio() && holds_excess_audio()) {
    const DataRate undeferred_rate = reporter_.get_offered_rate_below(decision.deferred_audio_limit);
    decision.rate = std::max(decision.rate, undeferred_rate * kUndeferredAudioHeadroom);
  }
  if (allocation_.is_probing && !summary.is_suspect && reporter_.get_round_trip_rise() < kMaxPaddedRoundTripRise) {
    decision.padding_rate =
        std::min(share, std::max(reporter_.get_demand(0) * kMaxPaddingRatio, reporter_.get_peak_media_cost()));
  }
  if (!allocation_.has_capacity()) return;

  decision.capacity = share * (allocation_.capacity / allocation_.send_rate);
  const Duration datagram_duration = allocation_.is_policed ? kMaxPolicedDatagramDuration : kMaxDatagramDuration;
  decision.max_datagram_size = std::max<double>(allocation_.capacity.get_bytes_in(datagram_duration), kMinDatagramSize);
  if (exceeds_audio_share(kMinBatchedAudioShare) && !repair_.uses_audio_parity()) {
    decision.batch_delay =
        std::max(decision.batch_delay, allocation_.is_policed ? kPolicedBatchDelay : kLimitedBatchDelay);
    // The controller counts only the headers of full datagrams. A policer or a tiny queue drops more of those.
    if (is_filled_by_audio() && !allocation_.is_policed) {
      const Duration fill_time = get_audio_fill_time(decision.max_datagram_size);
      decision.batch_delay = std::max(decision.batch_delay, std::min(fill_time * 4 / 5, kMaxFilledBatchDelay));
    }
  }
}

void TrunkPolicy::update_repair_conditions(const LinkSummary& summary, const RateDecision& rate) {
  const LossEstimator& loss = summary.loss;
  // A loss is reported once its outage has ended, or else once an outage of the reverse direction has, if there is one.
  const Duration outage_wait = loss.get_burst_duration() / (detects_outage_losses() ? 5 : 1);
  const Duration detection_delay =
      summary.reorder_window + std::min(summary.send_gap, kMaxAckDelay) + outage_wait + 2 * rate.batch_delay;
  // Redundancy that is planned for a queue would keep it from draining.
  const Duration own_queue_delay = exceeds_audio_share(kMinBatchedAudioShare) ? 2 * allocation_.load.queue_delay : 0us;
  const Duration round_trip_time =
      std::max(summary.round_trip.get_smoothed() - own_queue_delay, summary.round_trip.get_minimum() / 2);
  RepairConditions conditions{
      .burst_duration = loss.get_burst_duration(),
      .round_duration = round_trip_time + summary.round_trip.get_variation() + detection_delay + 1us,
      .send_gap = summary.send_gap};
  const bool is_paced = allocation_.is_paced();
  const double path_loss = allocation_.get_path_loss();
  const double observed_loss = std::max(loss.get_recent_loss_fraction(), is_paced ? path_loss : 0);
  // Behind a bottleneck, part of the loss may be overflow. Copies of audio with a low share only displace video.
  conditions.loss_fraction = std::min(observed_loss, path_loss + (is_paced ? 0 : kMaxUnverifiedLoss));
  conditions.has_spare_rate_for_audio = is_audio_share_low(summary);
  conditions.is_audio_constrained = exceeds_audio_share(kMaxFullRedundancyAudioShare);
  const double unverified_loss = allocation_.has_capacity() ? kMaxPacedUnverifiedLoss : kMaxUnverifiedLoss;
  conditions.audio_loss_fraction =
      conditions.has_spare_rate_for_audio ? observed_loss : std::min(observed_loss, path_loss + unverified_loss);
  if (allocation_.expects_overflow) {
    conditions.audio_loss_fraction = std::max(conditions.audio_loss_fraction, kExpectedOverflowLoss);
    conditions.round_duration += kExpectedRoundTripRise;
    conditions.expects_overflow = true;
  }
  conditions.has_spare_rate_for_video = !is_paced;
  conditions.is_relay_busy = is_relay_busy_;
  conditions.allows_control_copies = !is_paced;
  conditions.allows_copies = allows_redundancy() && !has_audio_surge(summary.now) && !is_filled_by_audio() &&
                             rate.priority_limit >= kOriginalAudioLimit;
  if (!conditions.allows_copies) conditions.max_audio_redundancy = 0;
  // Parity needs small datagrams, whose headers would displace a fifth of the calls on a link that sheds audio.
  if ((is_paced || allocation_.expects_overflow) && tuning_.parity_mode == ParityMode::kBlock &&
      rate.priority_limit >= kOriginalAudioLimit && allows_redundancy() && !exceeds_audio_share(kMaxParityAudioShare)) {
    conditions.audio_parity_loss_fraction = std::min(conditions.audio_loss_fraction, kMaxAudioParityLoss);
  }
  repair_.set_conditions(conditions);
}

void TrunkPolicy::decide_repair(const LinkSummary& summary, RepairDecision& decision) const {
  repair_.fill_decision(decision);
  decision.plans_duplicated_audio =
      allocation_.is_paced() || repair_.get_conditions().audio_loss_fraction > kMaxDuplicateCoveredLoss;
  decision.is_audio_parity_essential =
      allocation_.expects_overflow || allocation_.load.queue_delay < kMaxEssentialParityDelay;
  decision.splits_messages = repair_.get_conditions().loss_fraction < tuning_.max_splitting_loss_fraction ||
                             summary.send_rate > kMinForcedSplittingRate ||
                             repair_.is_parity_dominant(summary.send_rate);
  // Long outages are too rare to keep the loss estimate up, so an earlier one suffices unless the link is full.
  const bool is_outage = is_outage_possible(summary) && (repair_.expects_outages() || !allocation_.is_paced());
  decision.timeout_repeat = is_outage && !repair_.relies_on_inline_parity(summary.now)
                                ? TimeoutRepeat::kUntilAcknowledged
                                : TimeoutRepeat::kOnce;
  if (!tuning_.uses_retransmission || !repair_.get_conditions().allows_copies) {
    decision.timeout_repeat = TimeoutRepeat::kNone;
  }
  // Behind a queue, which repeats would lengthen, the peer is never silent. After a cut, its datagrams precede its
  // reports.
  const bool was_silent = decision.sends_final_repeats || summary.now - summary.last_receive_time > kMaxAckLag;
  decision.sends_final_repeats = tuning_.uses_retransmission && summary.is_suspect && was_silent &&
                                 !allocation_.has_capacity() && allocation_.ack_delay < AckDelayState::kLate &&
                                 summary.audio_rate < kMaxRepeatedAudioRate;
}

void TrunkPolicy::decide_acks(const LinkSummary& summary, AckDecision& decision) const {
  decision.sends_redundant_acks = !allocation_.is_paced() && !is_stalled_;
  // A policer would drop an acknowledgement that closely follows a datagram, or the datagram that follows it.
  decision.paces_acks = allocation_.is_policed;
  decision.sends_tail_probes =
      decision.sends_redundant_acks && summary.loss.get_recent_loss_fraction() >= tuning_.min_tail_probe_loss_fraction;
  // This shortens the timeout by the peer's acknowledgement delay.
  decision.requests_immediate_audio_ack =
      repair_.expects_outages() && is_outage_possible(summary) && !repair_.relies_on_inline_parity(summary.now);
  decision.detects_outage_losses = detects_outage_losses();
}

bool TrunkPolicy::is_filled_by_audio() const {
  return allocation_.has_capacity() && exceeds_audio_share(kMaxParityAudioShare);
}

bool TrunkPolicy::has_room_for_duplicates() const {
  return !allocation_.expects_overflow && !exceeds_audio_share(kMinConstrainedAudioShare);
}

bool TrunkPolicy::allows_redundancy() const {
  return allocation_.expects_overflow || (!is_stalled_ && !is_recovering_ && allocation_.allows_redundancy);
}

// A policer that has run out of tokens looks the same, and repeats would prolong that.
bool TrunkPolicy::is_outage_possible(const LinkSummary& summary) const {
  return repair_.has_had_outages() && !allocation_.is_policed && summary.timeout_count <= kMaxOutageRepeatCount;
}

}  // namespace wovenline
