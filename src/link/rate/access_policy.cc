#include "link/rate/access_policy.h"

#include <utility>

#include "common/datagram.h"

namespace wovenline {
namespace {

// An unconstrained link gets few calls, which keeps its policy out of the CPU's cache.
constexpr Duration kUpdateInterval = 10ms;
constexpr Duration kUnconstrainedUpdateInterval = 100ms;
constexpr Duration kDeferredFeedbackTolerance = 5ms;
constexpr Duration kDemandInterval = 200ms;
constexpr Duration kDemandAveragingTime = 1s;
// A rise by more than a key frame causes is the start of a flow, which an average follows at once.
constexpr double kStartFactor = 4;
// Several intervals between key frames.
constexpr Duration kKeyFrameMemory = 60s;
constexpr Duration kBaseRoundTripWindow = 10s;
// The headers and acknowledgements of 50 datagrams a second, and control messages.
constexpr DataRate kOverheadRate = DataRate::from_kbit_s(24);
// Offered bytes per payload byte of video: the seal, and the headers of packet, chunk and datagram.
constexpr double kVideoHeaderFactor = 1.08;
// Offered sizes assume full datagrams, and few are.
constexpr double kVideoPackingFactor = 1.03;
// Repair of video sends this many bytes per lost byte.
constexpr double kVideoRepairPerLoss = 1.4;
// The share of the capacity that media may use on average. A backlog drains at the rest of the pacing rate.
constexpr double kMediaUtilization = 0.89;
// Each change of the video rate costs a notice, a report and an event of the application.
constexpr double kVideoRateTolerance = 0.04;
constexpr DataRate kMinVideoRateChange = DataRate::from_kbit_s(10);
// This many copies of each audio packet take precedence over video.
constexpr double kReservedCopyCount = 1.3;
// Without a known capacity, copies may raise the rate to this multiple of the highest throughput so far.
constexpr double kUnprovenRateGain = 1.3;
// With one, they fill this share of the pacing rate.
constexpr double kCopyUtilization = 0.97;
// Copies that fill a narrow link yield to a queue between these two, so that an error of the capacity leaves none.
constexpr Duration kMaxFullCopyQueueDelay = 20ms;
constexpr Duration kMaxCopyQueueDelay = 55ms;
// The credit for copies holds this long of their rate, and at least eight audio packets.
constexpr Duration kCopyCreditTime = 60ms;
constexpr double kMinCopyCreditBytes = 1200;
// Each further copy of a message leaves this share of the credit to the first copies of later ones.
constexpr double kCopyReserveShare = 0.2;
constexpr double kMaxCopyReserveShare = 0.6;
// A copy that waits this long shares the datagram of the next audio packet, and otherwise needs its own headers.
constexpr Duration kPiggybackTime = 25ms;
constexpr Duration kMaxMinimalCopySpacing = 10ms;
constexpr double kDatagramHeaderBytes = 55;
// The transmission time of an audio datagram on two minimal links, which a retransmission needs beyond its round.
constexpr Duration kMinimalRetransmissionMargin = 25ms;
// From this spare rate on, extra acknowledgements, probes and repeats cannot congest the link.
constexpr DataRate kMinSpareRepairRate = DataRate::from_kbit_s(300);
// From this multiple of the audio rate on, a bare report of each gap fits, and starts the repair 20 ms sooner.
constexpr double kMinPromptAckGain = 1.2;
// A second flow of audio needs no control messages of its own.
constexpr double kMinSecondFlowShare = 0.85;
// A link is probed for kMinSpareRepairRate once it has carried audio for this long, which is after the burst of a
// call's start.
constexpr DataRate kMinProbingAudioRate = DataRate::from_kbit_s(12);
constexpr Duration kFirstProbeDelay = 1500ms;
// Of the highest rate so far. Comfort noise takes less.
constexpr double kMaxMutedAudioShare = 0.25;
// More is speech from an encoder that has lowered its rate.
constexpr DataRate kMaxMutedAudioRate = DataRate::from_kbit_s(16);
// Timeouts come every 20 ms. A longer silence is a failure or a queue, and repeats would help with neither.
constexpr uint32_t kMaxOutageRepeatCount = 6;
// Holds the audio of a caller that is muted at the moment.
constexpr DataRate kMinAudioOnlyCapacity = DataRate::from_kbit_s(130);
// Repair covers this much loss beyond what the controller has accepted as random.
constexpr double kMaxUnverifiedLoss = 0.17;

// The caller's other links may take this share of the pacing rate from audio, and their bytes are owed for this long.
constexpr double kMinExternalShare = 0.2;
constexpr Duration kMaxExternalDebt = 200ms;
// Absorbs a wake-up that is 2 ms late.
constexpr Duration kBurstTime = 3ms;
// Without a known capacity, a frame leaves at once up to this long of the admitted rates. The rest is paced, so that
// late acknowledgements stop it before its queue makes audio late: at a multiple of those rates that sends the largest
// frame in 250 ms, or at a multiple of the rate at which bursts have arrived.
constexpr Duration kMaxUnpacedFrameTime = 250ms;
constexpr double kLargeFrameGain = 6;
constexpr double kBurstRateGain = 2;
// Audio may run ahead of the pacer by one datagram of video and this much.
constexpr double kAudioLeadBytes = 300;
// Audio waits for one datagram of video, which takes at most this long. The minimum keeps the headers under a tenth.
constexpr Duration kMaxDatagramTime = 15ms;
constexpr double kMinDatagramBytes = 600;
// Audio shares a full datagram with video only from about 15 Mbit/s on.
constexpr Duration kMaxSharedDatagramTime = 800us;
// A datagram must fit the bucket of a strict policer. The minimum holds one audio packet and its copy.
constexpr Duration kMaxPolicedDatagramTime = 4ms;
constexpr double kMinPolicedDatagramBytes = 400;
// While audio alone exceeds the capacity, a longer backlog would make all of it late.
constexpr double kAudioOverloadShare = 0.9;
constexpr Duration kMaxOverloadedAudioBacklog = 24ms;

}  // namespace

void AccessPolicy::RateAverage::finish_interval(Duration elapsed) {
  const DataRate sample = DataRate::from_bytes(std::exchange(pending_bytes, 0), elapsed);
  // The first interval of a flow holds the packets that waited for the link, and must not dominate for long.
  averaged_time = sample > rate * kStartFactor ? elapsed : std::min(averaged_time + elapsed, kDemandAveragingTime);
  const double weight = std::min(to_seconds(elapsed) / to_seconds(averaged_time), 1.0);
  rate += (sample - rate) * weight;
  if (rate < DataRate::from_kbit_s(1)) rate = {};
}

AccessPolicy::AccessPolicy(const LinkConfig& config, Instant now, uint64_t seed)
    : seed_(seed),
      controller_(seed),
      repair_(config),
      tuning_(config.tuning),
      interval_start_time_(now),
      update_time_(now) {}

void AccessPolicy::record_offered_bytes(Priority priority, size_t size, bool /*is_duplicate*/) {
  const Layer layer = get_priority_layer(priority);
  const auto byte_count = static_cast<double>(size);
  shedder_.record_offered_bytes(layer, size);
  (layer == Layer::kAudio ? offered_audio_ : offered_video_).pending_bytes += byte_count;
  if (layer != Layer::kAudio && to_index(layer) < shedder_.get_layer_count())
    carried_video_.pending_bytes += byte_count;
}

void AccessPolicy::record_feedback(const LinkSummary& summary, Instant receive_time, const LinkFeedback& feedback) {
  stream_.record_feedback(summary, feedback);
  // A standby's few datagrams meet the queues and losses of the primary's, and measure nothing.
  if (!is_standby()) controller_.record_feedback(receive_time, feedback, get_base_round_trip_time());
}

void AccessPolicy::set_role(AccessRole role) {
  if (is_standby() && role != role_) controller_ = AccessRateController(seed_);
  role_ = role;
}

void AccessPolicy::record_local_stall(Instant now, Duration /*duration*/) { controller_.discard_pending_feedback(now); }

void AccessPolicy::adopt_capacity(Instant now, DataRate capacity) {
  controller_.adopt_capacity(now, capacity);
  update_video_payload_rate();
}

void AccessPolicy::charge_external_bytes(Instant now, size_t size) {
  controller_.record_external_bytes(now, size);
  external_bytes_ += size;
  copy_credit_bytes_ = std::max(copy_credit_bytes_ - static_cast<double>(size), 0.0);
}

void AccessPolicy::update_decision(const LinkSummary& summary, LinkDecision& decision) {
  const Instant now = summary.now;
  if (now - interval_start_time_ >= kDemandInterval) update_demand(summary);
  if (summary.backlog_bytes > 0 && now - summary.oldest_unacknowledged_time > decision.rate.max_unacknowledged_time)
    controller_.record_late_feedback(now);
  if (stream_.track_video_start(summary, carried_video_.pending_bytes > 0)) controller_.discard_pending_feedback(now);
  if (stream_.detect_collapse(summary, demand_.carried_video_rate))
    controller_.guess_capacity(now, get_audio_only_capacity());
  const AccessRate rate = controller_.update_rate(now, demand_, summary.bytes_in_flight);
  shedder_.update_backlogs(now, get_video_rate());
  update_video_payload_rate();
  decide_rate(summary, rate, decision.rate);
  base_round_trip_time_.add_sample(now, summary.round_trip.get_minimum(), kBaseRoundTripWindow);
  queue_delay_ = summary.round_trip.get_minimum() - get_base_round_trip_time();
  refill_copy_credit(now, rate);
  decide_repair(summary, decision);
  stream_.adjust_decision(summary, get_video_rate() == DataRate(), decision);
  const bool is_unconstrained = rate.pacing_rate == DataRate() && !controller_.is_measuring() &&
                                !window_.is_feedback_overdue() &&
                                (decision.rate.optional_traffic_rate == DataRate() ||
                                 static_cast<double>(summary.backlog_bytes) <= decision.rate.optional_burst_bytes);
  decision.update_interval = is_unconstrained ? kUnconstrainedUpdateInterval : kUpdateInterval;
  decision.deferred_feedback_tolerance = is_unconstrained ? kDeferredFeedbackTolerance : 0ms;
}

void AccessPolicy::update_demand(const LinkSummary& summary) {
  const Duration elapsed = summary.now - std::exchange(interval_start_time_, summary.now);
  const double key_frame_bytes =
      std::max({demand_.key_frame_bytes * (1 - to_seconds(elapsed) / to_seconds(kKeyFrameMemory)),
                offered_video_.pending_bytes - video_demand_.get_bytes_in(elapsed), 0.0});
  speech_.add_interval(elapsed, offered_audio_.pending_bytes);
  for (RateAverage* average : {&offered_audio_, &offered_video_, &carried_video_, &requested_copies_})
    average->finish_interval(elapsed);
  repair_.finish_rate_interval(elapsed, summary.send_rate);
  const DataRate video_rate = std::max(offered_video_.rate, video_demand_ * (is_standby() ? 0 : kVideoHeaderFactor));
  demand_ = {.essential_rate = offered_audio_.rate * (1 + controller_.get_random_loss_fraction()) + kOverheadRate,
             .reserved_copy_rate = std::min(requested_copies_.rate, offered_audio_.rate * kReservedCopyCount),
             .copy_rate = requested_copies_.rate,
             .video_rate = video_rate * get_video_repair_factor(),
             .carried_video_rate = carried_video_.rate * get_video_repair_factor(),
             .key_frame_bytes = key_frame_bytes};
  if (offered_audio_.averaged_time == kDemandAveragingTime)
    peak_audio_rate_ = std::max(peak_audio_rate_, offered_audio_.rate);
  demand_.peak_essential_rate = std::max(peak_audio_rate_, offered_audio_.rate) + kOverheadRate;
  if (speech_.get_rate() > DataRate())
    demand_.speech_rate = speech_.get_rate() * (1 + controller_.get_random_loss_fraction()) + kOverheadRate;
  demand_.is_muted = carried_video_.rate == DataRate() &&
                     offered_audio_.rate <
                         std::clamp(peak_audio_rate_ * kMaxMutedAudioShare, kMinProbingAudioRate, kMaxMutedAudioRate);
  if (role_ != AccessRole::kPrimary || offered_audio_.rate < kMinProbingAudioRate) audio_start_time_ = summary.now;
  if (summary.now - audio_start_time_ >= kFirstProbeDelay && summary.is_repairable)
    demand_.recovery_rate = kMinSpareRepairRate;
}

double AccessPolicy::get_video_repair_factor() const {
  return kVideoPackingFactor + kVideoRepairPerLoss * controller_.get_random_loss_fraction();
}

// In offered bytes.
std::optional<DataRate> AccessPolicy::get_video_rate() const {
  const std::optional<DataRate> capacity = controller_.get_confirmed_capacity();
  if (!capacity) return std::nullopt;
  const DataRate rate = *capacity * kMediaUtilization - demand_.essential_rate - demand_.reserved_copy_rate;
  return std::max(stream_.limit_video_rate(rate) * (1 / get_video_repair_factor()), DataRate());
}

void AccessPolicy::update_video_payload_rate() {
  const std::optional<DataRate> rate = get_video_rate();
  if (!rate) return video_payload_rate_.reset();
  const DataRate payload_rate = *rate * (1 / kVideoHeaderFactor);
  const DataRate tolerance = payload_rate * kVideoRateTolerance + kMinVideoRateChange;
  if (!video_payload_rate_ || payload_rate > *video_payload_rate_ + tolerance ||
      payload_rate < *video_payload_rate_ - tolerance)
    video_payload_rate_ = payload_rate;
}

DataRate AccessPolicy::get_audio_only_capacity() const {
  const DataRate capacity = std::max(demand_.essential_rate * kUnprovenRateGain, kMinAudioOnlyCapacity);
  return std::min(capacity, get_capacity().value_or(capacity));
}

bool AccessPolicy::is_narrow() const { return get_capacity() && get_spare_rate() < kMinSpareRepairRate; }

bool AccessPolicy::is_minimal() const {
  return get_capacity() && get_spare_rate() < demand_.essential_rate * kMinSecondFlowShare;
}

bool AccessPolicy::has_spare_repair_rate() const {
  return !is_standby() && !window_.is_feedback_overdue() && get_spare_rate() >= kMinSpareRepairRate;
}

void AccessPolicy::decide_rate(const LinkSummary& summary, const AccessRate& rate, RateDecision& decision) {
  const bool is_policed = controller_.is_policed();
  decision.capacity = get_capacity();
  decision.rate = rate.pacing_rate;
  decision.burst_bytes = rate.pacing_rate.get_bytes_in(is_policed ? kBurstTime / 3 : kBurstTime);
  decision.audio_lead_bytes = is_policed ? 0 : kUnlimitedBytes;
  if (decision.capacity && !is_policed)
    decision.audio_lead_bytes =
        static_cast<double>(std::min(decision.max_datagram_size, kMaxDatagramSize)) + kAudioLeadBytes;
  decision.max_debt_bytes = 2 * kMaxDatagramSize;
  const DataRate media_rate = demand_.essential_rate + demand_.copy_rate + video_demand_;
  decision.optional_burst_bytes = media_rate.get_bytes_in(kMaxUnpacedFrameTime);
  decision.optional_traffic_rate =
      video_demand_ > DataRate() && !decision.capacity
          ? std::max(media_rate * kLargeFrameGain, controller_.get_burst_rate() * kBurstRateGain)
          : DataRate();
  // Recovery must not starve the primary, whose silence would then sustain it.
  const DataRate max_external_rate =
      std::max(rate.pacing_rate - demand_.essential_rate, rate.pacing_rate * kMinExternalShare);
  const auto max_size = static_cast<size_t>(max_external_rate.get_bytes_in(summary.now - update_time_));
  const size_t charged_size = rate.is_probing ? 0 : std::min(external_bytes_, max_size);
  decision.external_bytes += charged_size;
  external_bytes_ =
      std::min(external_bytes_ - charged_size, static_cast<size_t>(max_external_rate.get_bytes_in(kMaxExternalDebt)));

  decision.padding_rate = rate.is_probing && !is_standby() && !summary.is_suspect ? rate.pacing_rate : DataRate();
  decision.priority_limit = shedder_.get_layer_count() * kRanksPerLayer;
  decision.min_slack = rate.late_queue_delay;
  const double datagram_size =
      is_policed ? std::max(rate.pacing_rate.get_bytes_in(kMaxPolicedDatagramTime), kMinPolicedDatagramBytes)
                 : std::max(decision.capacity.value_or(DataRate()).get_bytes_in(kMaxDatagramTime), kMinDatagramBytes);
  decision.max_datagram_size = decision.capacity ? static_cast<size_t>(datagram_size) : SIZE_MAX;
  // The replay of a failover must not wait for the transmission of whole large datagrams on both callers' links.
  if (is_standby() && video_demand_ == DataRate()) decision.max_datagram_size = kMinPolicedDatagramBytes;
  decision.separates_audio = !decision.capacity && controller_.get_datagram_time() > kMaxSharedDatagramTime;
  const bool is_audio_overloaded = decision.capacity && rate.pacing_rate < demand_.essential_rate * kAudioOverloadShare;
  decision.max_audio_backlog_bytes =
      is_audio_overloaded ? rate.pacing_rate.get_bytes_in(kMaxOverloadedAudioBacklog) : kUnlimitedBytes;
  window_.limit_decision(summary, controller_, demand_,
                         repair_.expects_outages() && summary.timeout_count <= kMaxOutageRepeatCount, decision);
  decision.control_waits_for_audio =
      is_audio_overloaded || is_minimal() || window_.is_feedback_overdue() || (is_policed && !has_spare_repair_rate());
}

void AccessPolicy::refill_copy_credit(Instant now, const AccessRate& rate) {
  const DataRate video_rate = demand_.carried_video_rate;
  const DataRate total_rate = get_capacity() ? std::min(rate.pacing_rate, *get_capacity()) * kCopyUtilization
                                             : controller_.get_proven_rate() * kUnprovenRateGain + video_rate;
  const DataRate spare_rate = std::max(total_rate - demand_.essential_rate, DataRate());
  copy_rate_ = std::max(spare_rate - video_rate, std::min(spare_rate, offered_audio_.rate * kReservedCopyCount));
  const Duration elapsed = now - std::exchange(update_time_, now);
  if (window_.is_feedback_overdue()) copy_rate_ = {};
  if (window_.is_feedback_overdue() && !repair_.has_had_outages() && video_rate > DataRate()) copy_credit_bytes_ = 0;
  if (is_narrow()) {
    const Duration margin = kMaxCopyQueueDelay - controller_.get_standing_queue_delay();
    copy_rate_ =
        copy_rate_ * std::clamp(to_seconds(margin) / to_seconds(kMaxCopyQueueDelay - kMaxFullCopyQueueDelay), 0.0, 1.0);
  }
  copy_credit_bytes_ = std::min(copy_credit_bytes_ + copy_rate_.get_bytes_in(elapsed), get_max_copy_credit());
}

double AccessPolicy::get_max_copy_credit() const {
  return std::max(copy_rate_.get_bytes_in(kCopyCreditTime), kMinCopyCreditBytes);
}

void AccessPolicy::decide_repair(const LinkSummary& summary, LinkDecision& decision) {
  const bool has_spare_rate = has_spare_repair_rate();
  const bool may_repeat = has_spare_rate && !controller_.is_policed() && summary.timeout_count <= kMaxOutageRepeatCount;
  AckDecision& acks = decision.acks;
  acks.sends_redundant_acks = has_spare_rate;
  acks.reports_gaps_at_once = is_minimal() && !window_.is_feedback_overdue() && !controller_.is_policed() &&
                              decision.rate.rate > demand_.essential_rate * kMinPromptAckGain;
  acks.paces_acks = controller_.is_policed();
  acks.sends_tail_probes =
      has_spare_rate && summary.loss.get_recent_loss_fraction() >= tuning_.min_tail_probe_loss_fraction;
  acks.requests_immediate_audio_ack =
      (may_repeat && repair_.expects_outages()) || decision.rate.padding_rate > DataRate();
  acks.detects_outage_losses = repair_.expects_outages() && !controller_.is_measuring();
  acks.sends_mtu_probes = has_spare_rate || !get_capacity();

  // A loss is reported once its outage has ended, unless the peer's report of the silence reveals it sooner.
  const Duration burst_duration = summary.loss.get_burst_duration();
  const Duration detection_delay = summary.reorder_window + std::min(summary.send_gap, kMaxAckDelay) +
                                   burst_duration / (acks.detects_outage_losses ? 5 : 1);
  RepairConditions conditions{
      .burst_duration = burst_duration,
      .round_duration = summary.round_trip.get_smoothed() + summary.round_trip.get_variation() + detection_delay + 1us,
      .send_gap = summary.send_gap};
  if (summary.is_repairable && !is_standby()) {
    conditions.audio_loss_fraction = summary.loss.get_recent_loss_fraction();
    conditions.loss_fraction = std::min(conditions.audio_loss_fraction, controller_.get_random_loss_fraction() +
                                                                            (get_capacity() ? 0 : kMaxUnverifiedLoss));
    conditions.has_spare_rate_for_audio = has_spare_rate;
  }
  repair_.set_conditions(conditions);
  repair_.fill_decision(decision.repair);
  decision.repair.max_copy_backlog_bytes = has_spare_rate ? kUnlimitedBytes : kMinCopyCreditBytes / 2;
  decision.repair.splits_messages =
      conditions.loss_fraction < tuning_.max_splitting_loss_fraction || repair_.is_parity_dominant(summary.send_rate);
  decision.repair.timeout_repeat = !tuning_.uses_retransmission || is_minimal() ? TimeoutRepeat::kNone
                                   : may_repeat && repair_.has_had_outages()    ? TimeoutRepeat::kUntilAcknowledged
                                                                                : TimeoutRepeat::kOnce;
}

RepairPlan AccessPolicy::plan_repair(const RepairRequest& original_request) {
  if (is_standby()) return {};
  if (stream_.is_active()) return stream_.plan_repair(original_request);
  RepairRequest request = original_request;
  // The other caller's link may have a queue as well.
  request.slack = std::max(request.slack - 2 * queue_delay_, std::min(request.slack, 2 * kPiggybackTime));
  RepairPlan plan = repair_.plan_transmission(request);
  const bool is_audio = request.traffic_class == TrafficClass::kAudio;
  if (request.is_duplicate || (!is_audio && !has_spare_repair_rate())) plan.copy_count = 0;
  if (plan.copy_count == 0) return plan;
  if (is_audio && !has_spare_repair_rate()) {
    const Duration max_interval = request.slack / (plan.copy_count + (request.hops_ahead > 0 ? 1 : 0));
    if (max_interval >= kPiggybackTime * 3 / 5)
      plan.copy_grace = kPiggybackTime - std::min<Duration>(plan.copy_spacing, 5ms);
  }
  const bool shares_datagram = plan.copy_spacing + plan.copy_grace >= kPiggybackTime;
  const double cost = static_cast<double>(request.size) + (shares_datagram ? 5 : kDatagramHeaderBytes);
  if (is_audio) requested_copies_.pending_bytes += cost * plan.copy_count;
  // A retransmission waits for the outcome of the last copy, and for the pacer that copies fill. A link that holds
  // the audio twice keeps its copies, because a single retransmission may be lost too.
  if (is_minimal() && copy_rate_ < demand_.copy_rate && !request.is_retransmission &&
      original_request.slack > repair_.get_conditions().round_duration + kMinimalRetransmissionMargin)
    plan.copy_count = 0;
  // More or later copies of a retransmission would be late on so slow a link.
  if (is_minimal() && request.is_retransmission) {
    plan.copy_count = 1;
    plan.copy_spacing = std::min(plan.copy_spacing, kMaxMinimalCopySpacing);
  }
  const uint8_t requested_count = std::exchange(plan.copy_count, 0);
  for (; plan.copy_count < requested_count; ++plan.copy_count) {
    const double reserve_share =
        is_audio ? std::min(kCopyReserveShare * plan.copy_count, kMaxCopyReserveShare) : kMaxCopyReserveShare;
    if (copy_credit_bytes_ <= get_max_copy_credit() * reserve_share) break;
    copy_credit_bytes_ -= cost;
  }

  return plan;
}

}  // namespace wovenline
