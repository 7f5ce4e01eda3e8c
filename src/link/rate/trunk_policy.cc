#include "link/rate/trunk_policy.h"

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
// The video that has waited is paced for this long. While feedback shows congestion, it resumes at a share of that
// rate, until the controller has had kAllocationDelay to react.
constexpr Duration kResumptionTime = 400ms;
constexpr double kUnallocatedResumeShare = 0.1;
constexpr Duration kAllocationDelay = 120ms;

// Much longer than the interval between the probes of a bottleneck, each of which shows it to the lanes that cross it.
constexpr Duration kEvidenceLifetime = 60s;

// Redundancy would arrive late behind such queues, and keep them from draining.
constexpr Duration kLongQueueRoundTripRise = 150ms;
// A round trip that has risen so far in this many steps is a queue. A longer path adds one step for each direction.
constexpr Duration kMinRisingStep = 20ms;
constexpr int kMinRisingStepCount = 3;
// Queues beyond this postpone suspicion, by a multiple that allows for their growth, and at most by kMaxQueueDelay.
constexpr Duration kMinQueueDelay = 50ms;
constexpr int kQueueGrowthFactor = 2;
constexpr Duration kMaxQueueDelay = 400ms;
// Admitted audio and its retransmissions may use these multiples of its rate, whatever the lane's share: usually, while
// a queue drains, and while other audio is shed.
constexpr double kAudioHeadroom = 2.2;
constexpr double kDrainingAudioHeadroom = 1.5;
constexpr double kShedAudioHeadroom = 1.05;
constexpr DataRate kMinLaneRate = DataRate::from_kbit_s(150);
// Bounds a probe by the lane's own demand, whatever the allocation. All layers of a call are about 25 times its audio.
constexpr double kMaxPaddingRatio = 40;
// Control and audio may run ahead of the pacer by one video datagram and this long, so they never wait behind video.
constexpr Duration kAudioPacingLead = 15ms;
// Absorbs a wake-up that is late. A policer's bucket may hold little more.
constexpr Duration kMaxBurst = 3ms;
constexpr Duration kMaxPolicedBurst = 1ms;
// A datagram takes at most this long of the bottleneck, so that a short queue or a policer holds those of several
// lanes. The minimum holds two audio packets.
constexpr Duration kMaxDatagramDuration = 4ms;
constexpr Duration kMaxPolicedDatagramDuration = 1ms;
constexpr int kMinDatagramSize = 450;
// Where audio takes this share of a bottleneck, fuller datagrams make room for its repair or for more calls.
constexpr double kMinBatchedAudioShare = 0.3;
constexpr Duration kLimitedBatchDelay = 10ms;
constexpr Duration kPolicedBatchDelay = 3ms;

// Copies included. With one video layer, audio sent twice is 28% of a call.
constexpr double kMaxLowAudioShare = 0.35;
// Repair covers this much loss beyond the path's own, without and behind a bottleneck. More is likely overload.
constexpr double kMaxUnverifiedLoss = 0.22;
constexpr double kMaxPacedUnverifiedLoss = 0.08;
// Parity of audio is sized for at most this loss, and then adds two thirds.
constexpr double kMaxAudioParityLoss = 0.18;
// It cannot repair more loss than this, which it may be causing, and then obeys the lane's share.
constexpr double kMaxEssentialParityLoss = 0.33;
// Audio with this share of a bottleneck has room for only the most valuable copies.
constexpr double kMinConstrainedAudioShare = 0.2;
// From about this loss on, suspicion is usually no outage, and audio needs its copies.
constexpr double kMinLastingLoss = 0.06;
// Timeouts come every 20 ms. After this many, the silence is a failure, which another path has to bridge.
constexpr int kMaxOutageRepeatCount = 12;
// A surge is twice the earlier audio plus that of four flows. It lasts until the controller has measured the capacity.
constexpr DataRate kMinSurgeRate = DataRate::from_kbit_s(300);
constexpr Duration kSurgeDuration = 400ms;
// Long enough to average several video frames.
constexpr Duration kRateInterval = 250ms;
// From this rate on, datagrams of unequal sizes would cost a quarter of a core in kernel messages.
constexpr DataRate kMinForcedSplittingRate = DataRate::from_mbit_s(350);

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
  reporter_.record_offered_bytes(priority, size, priority < allocation_.priority_limit);
  if (!is_duplicate) offered_bytes_ += size;
}

void TrunkPolicy::record_feedback(const LinkSummary& summary, Instant receive_time, const LinkFeedback& feedback) {
  const Duration rise = feedback.round_trip_time - summary.round_trip.get_minimum();
  const Duration step = rise - std::exchange(round_trip_rise_, rise);
  rising_step_count_ = rise < kMinRisingStep ? 0
                                             : rising_step_count_ + (step >= kMinRisingStep    ? 1
                                                                     : step <= -kMinRisingStep ? -1
                                                                                               : 0);
  if (step >= kMinRisingStep && rising_step_count_ >= kMinRisingStepCount && rise > kLongQueueRoundTripRise)
    growing_queue_time_ = receive_time;
  reporter_.record_feedback(receive_time, feedback, summary.send_rate);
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

void TrunkPolicy::update_decision(const LinkSummary& summary, LinkDecision& decision) {
  const Instant now = summary.now;
  if (const std::optional<TrunkReport> report = reporter_.take_due_report(summary, allocation_)) {
    handle_report_(now, *report);
  }
  if (!has_allocation(now)) allocation_ = {};
  recovery_.record_offered_bytes(now, std::exchange(offered_bytes_, 0));
  const bool has_outage_ended = std::exchange(was_suspect_, summary.is_suspect) && !summary.is_suspect;
  if (has_outage_ended && allocation_.get_path_loss() < kMinLastingLoss) recovery_.start_recovery(now);
  if (now - rate_interval_start_ >= kRateInterval) {
    repair_.finish_rate_interval(now - std::exchange(rate_interval_start_, now), summary.send_rate);
  }
  if (now - summary.oldest_unacknowledged_time > decision.rate.max_unacknowledged_time) lag_time_ = now;
  if (summary.partial_audio_rate > summary.audio_rate * 2 + kMinSurgeRate &&
      summary.loss.get_recent_loss_fraction() < kMinLastingLoss)
    surge_end_time_ = now + kSurgeDuration;
  decide_rate(summary, decision.rate);
  update_repair_conditions(summary, decision.rate);
  decide_repair(summary, decision.repair);
  decide_acks(summary, decision.acks);
  decision.update_interval = allocation_.requests_reports ? kTrunkReportInterval / 2 : kTrunkReportInterval;
}

// The lane's present demand replaces the reported one, so a key frame or a failover raises its share at once.
DataRate TrunkPolicy::get_rate_share(const LinkSummary& summary) const {
  const DataRate demand = reporter_.get_demand(summary.backlog_bytes);
  const DataRate other_demand = std::max(allocation_.total_demand - reporter_.get_reported_demand(), DataRate());
  return allocation_.send_rate * (demand / (demand + other_demand));
}

void TrunkPolicy::decide_rate(const LinkSummary& summary, RateDecision& decision) const {
  const bool is_recovering = recovery_.is_active(summary.now);
  const DeliverySampler& sampler = reporter_.get_sampler();
  decision = {};
  decision.batch_delay = tuning_.trunk_batch_delay;
  decision.max_unacknowledged_time =
      sampler.get_round_trip_time() + 4 * sampler.get_jitter() +
      (allocation_.is_paced() ? kMaxPacedAckLag : std::min(peak_ack_lag_ + kAckLagMargin, kMaxAckLag));
  const Duration queue_delay = std::max(round_trip_rise_, 2 * allocation_.load.queue_delay);
  if (queue_delay > kMinQueueDelay) decision.queue_delay = std::min(kQueueGrowthFactor * queue_delay, kMaxQueueDelay);
  // A datagram of its own adds 60 bytes to a probe or an acknowledgement, which on a narrow link can exceed the audio.
  decision.control_waits_for_audio = allocation_.is_paced();
  if (allocation_.is_paced() && summary.now - summary.last_media_time < kSlowTrunkReportInterval) {
    decide_pacing(summary, decision);
  } else if (summary.backlog_bytes > 0 && summary.now - lag_time_ < kResumptionTime &&
             allocation_.get_path_loss() < kMinLastingLoss) {
    const bool awaits_allocation = reporter_.has_new_evidence() && summary.now - lag_time_ < kAllocationDelay;
    decision.optional_traffic_rate =
        reporter_.get_demand(summary.backlog_bytes) * (awaits_allocation ? kUnallocatedResumeShare : 1);
  }
  decision.rate = recovery_.limit_rate(summary.now, decision.rate);
  decision.burst_bytes = decision.rate.get_bytes_in(allocation_.is_policed ? kMaxPolicedBurst : kMaxBurst);
  decision.audio_lead_bytes =
      allocation_.is_policed ? 0 : PathMtu::kMaxPacketSize + decision.rate.get_bytes_in(kAudioPacingLead);
  decision.accepts_duplicates = !is_recovering && allows_redundancy();
  // While audio is shed, what remains fits the link, so a backlog is served oldest first and nothing expires in it.
  decision.repairs_established_audio_first = is_recovering || decision.priority_limit < kOriginalAudioLimit;
  decision.repairs_new_audio_first = is_recovering;
}

void TrunkPolicy::decide_pacing(const LinkSummary& summary, RateDecision& decision) const {
  const DataRate share = get_rate_share(summary);
  const double audio_headroom = allocation_.priority_limit < kOriginalAudioLimit ? kShedAudioHeadroom
                                : allows_redundancy()                            ? kAudioHeadroom
                                                                                 : kDrainingAudioHeadroom;
  decision.rate = std::max({share, reporter_.get_audio_rate() * audio_headroom, kMinLaneRate});
  decision.optional_traffic_rate = share;
  decision.priority_limit = allocation_.priority_limit;
  if (allocation_.is_probing && !summary.is_suspect) {
    decision.padding_rate = std::min(share, reporter_.get_demand(0) * kMaxPaddingRatio);
  }
  if (allocation_.capacity == DataRate()) return;

  decision.capacity = share * (allocation_.capacity / allocation_.send_rate);
  const Duration datagram_duration = allocation_.is_policed ? kMaxPolicedDatagramDuration : kMaxDatagramDuration;
  decision.max_datagram_size = std::max<double>(allocation_.capacity.get_bytes_in(datagram_duration), kMinDatagramSize);
  if (allocation_.load.audio_rate > allocation_.load.capacity * kMinBatchedAudioShare && !repair_.uses_audio_parity()) {
    decision.batch_delay =
        std::max(decision.batch_delay, allocation_.is_policed ? kPolicedBatchDelay : kLimitedBatchDelay);
  }
}

void TrunkPolicy::update_repair_conditions(const LinkSummary& summary, const RateDecision& rate) {
  const LossEstimator& loss = summary.loss;
  // A loss is reported once its outage has ended, or else once an outage of the reverse direction has, if there is one.
  const Duration outage_wait = loss.get_burst_duration() / (detects_outage_losses() ? 5 : 1);
  const Duration detection_delay =
      summary.reorder_window + std::min(summary.send_gap, kMaxAckDelay) + outage_wait + 2 * rate.batch_delay;
  RepairConditions conditions{
      .burst_duration = loss.get_burst_duration(),
      .round_duration = summary.round_trip.get_smoothed() + summary.round_trip.get_variation() + detection_delay + 1us,
      .send_gap = summary.send_gap};
  const bool is_paced = allocation_.is_paced();
  const double path_loss = allocation_.get_path_loss();
  const double observed_loss = std::max(loss.get_recent_loss_fraction(), is_paced ? path_loss : 0);
  // Behind a bottleneck, part of the loss may be overflow. Copies of audio with a low share only displace video.
  conditions.loss_fraction = std::min(observed_loss, path_loss + (is_paced ? 0 : kMaxUnverifiedLoss));
  conditions.has_spare_rate_for_audio = is_audio_share_low(summary);
  conditions.is_audio_constrained =
      is_paced && allocation_.load.audio_rate > allocation_.load.capacity * kMinConstrainedAudioShare;
  const double unverified_loss = is_paced ? kMaxPacedUnverifiedLoss : kMaxUnverifiedLoss;
  conditions.audio_loss_fraction =
      conditions.has_spare_rate_for_audio ? observed_loss : std::min(observed_loss, path_loss + unverified_loss);
  // Parity needs small datagrams, whose headers would displace a fifth of the calls on a link that sheds audio.
  if (is_paced && tuning_.parity_mode == ParityMode::kBlock && rate.priority_limit >= kOriginalAudioLimit &&
      allows_redundancy()) {
    conditions.audio_parity_loss_fraction = std::min(conditions.audio_loss_fraction, kMaxAudioParityLoss);
  }
  conditions.allows_control_copies = !is_paced;
  conditions.allows_copies = rate.accepts_duplicates && !has_audio_surge(summary.now);
  repair_.set_conditions(conditions);
}

void TrunkPolicy::decide_repair(const LinkSummary& summary, RepairDecision& decision) const {
  repair_.fill_decision(decision);
  decision.is_audio_parity_essential = summary.loss.get_instant_loss_fraction() < kMaxEssentialParityLoss;
  decision.splits_messages = repair_.get_conditions().loss_fraction < tuning_.max_splitting_loss_fraction ||
                             summary.send_rate > kMinForcedSplittingRate ||
                             repair_.is_parity_dominant(summary.send_rate);
  // Long outages are too rare to keep the loss estimate up, so an earlier one suffices unless the link is full.
  const bool is_outage = is_outage_possible(summary) && (repair_.expects_outages() || !allocation_.is_paced());
  decision.timeout_repeat = is_outage ? TimeoutRepeat::kUntilAcknowledged : TimeoutRepeat::kOnce;
  if (!tuning_.uses_retransmission || !repair_.get_conditions().allows_copies) {
    decision.timeout_repeat = TimeoutRepeat::kNone;
  }
}

void TrunkPolicy::decide_acks(const LinkSummary& summary, AckDecision& decision) const {
  decision.sends_redundant_acks = !allocation_.is_paced();
  // A policer would drop an acknowledgement that closely follows a datagram, or the datagram that follows it.
  decision.paces_acks = allocation_.is_policed;
  decision.sends_tail_probes = summary.loss.get_recent_loss_fraction() >= tuning_.min_tail_probe_loss_fraction;
  // This shortens the timeout by the peer's acknowledgement delay.
  decision.requests_immediate_audio_ack = repair_.expects_outages() && is_outage_possible(summary);
  decision.detects_outage_losses = detects_outage_losses();
}

bool TrunkPolicy::allows_redundancy() const {
  return allocation_.allows_redundancy && round_trip_rise_ < kLongQueueRoundTripRise;
}

// A policer that has run out of tokens looks the same, and repeats would prolong that.
bool TrunkPolicy::is_outage_possible(const LinkSummary& summary) const {
  return repair_.has_had_outages() && !allocation_.is_policed && summary.timeout_count <= kMaxOutageRepeatCount;
}

}  // namespace wovenline
