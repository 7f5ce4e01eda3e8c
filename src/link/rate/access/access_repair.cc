#include "link/rate/access/access_repair.h"

#include <cmath>
#include <utility>

namespace wovenline {
namespace {

// Beyond the usual feedback delay: one lost acknowledgement, or an outage.
constexpr Duration kOverdueMargin = 45ms;
constexpr Duration kMaxOutageTime = 110ms;
// Timeouts come every 20 ms. A longer silence is a failure or a queue, and repeats would help with neither.
constexpr uint32_t kMaxOutageRepeatCount = 6;
// On a stalling link with less loss, a repeat at a timeout would only lengthen the queue.
constexpr double kMinRepeatLossFraction = 0.001;
// Repair covers this much loss beyond what the controller has accepted as random.
constexpr double kMaxUnverifiedLoss = 0.17;
// From this multiple of the audio rate on, a bare report of each gap fits, and starts the repair 20 ms sooner.
constexpr double kMinPromptAckGain = 1.3;
// The estimate of a light loss falls to zero between its episodes, but a jitter buffer remembers each of them. So
// repair assumes at least the mean over this time, to which a heavy loss adds no more than a light one.
constexpr Duration kLossMemory = 20s;
constexpr double kMaxRememberedLoss = 0.018;
// Avoids subnormal arithmetic.
constexpr double kMinRememberedLoss = 1e-6;
// More than heartbeats and reports.
constexpr DataRate kMinMediaRate = DataRate::from_kbit_s(25);

// Redundancy may raise the rate to this multiple of the capacity, or without one of the highest rate so far.
constexpr double kRedundancyUtilization = 0.9;
constexpr double kUnprovenRateGain = 1.3;
// Redundancy that fills a narrow link yields to a queue between these two, so that an error of the capacity leaves
// none.
constexpr Duration kMaxFullRedundancyDelay = 15ms;
constexpr Duration kMaxRedundancyDelay = 50ms;
// Such a queue on a link without a capacity may be a fall, which the redundancy of audio alone would then overflow.
constexpr Duration kMinUnexplainedDelay = 40ms;
constexpr double kMaxUnexplainedRedundancyRatio = 1;
// The credit holds this long of its rate, and at least eight audio packets.
constexpr Duration kCreditTime = 60ms;
constexpr double kMinCreditBytes = 1200;
// Each further copy of a message leaves this share of the credit to the first copies of later ones.
constexpr double kCopyReserveShare = 0.2;
constexpr double kMaxCopyReserveShare = 0.6;
// A copy that waits this long shares the datagram of the next audio packet, and otherwise needs its own headers.
constexpr Duration kPiggybackTime = 25ms;
constexpr Duration kMaxMinimalCopySpacing = 10ms;
constexpr double kDatagramHeaderBytes = 55;
// The transmission time of an audio datagram on two minimal links, which a retransmission needs beyond its round.
constexpr Duration kMinimalRetransmissionMargin = 25ms;

// A narrow link without video repairs by parity alone up to this loss, beyond which its own overflow is the likelier
// cause, and while a message has fewer than this many rounds left.
constexpr double kMaxNarrowParityLoss = 0.2;
constexpr double kMaxParityRoundCount = 1.5;
// The estimate of the loss lags by seconds on such a link. The minimum keeps every packet in the code, since one
// pause of the parity would leave all losses of its window unrecovered.
constexpr double kParityRatioPerLoss = 20;
constexpr double kMinParityRatio = 0.25;
constexpr double kMaxParityRatio = 1.5;
constexpr Duration kMinParityWindow = 60ms;
// The delay of a datagram with parity includes about this much of its own transmission.
constexpr Duration kParityDatagramTime = 20ms;
// A relay forwards only the header of a late packet.
constexpr size_t kMaxHeaderOnlySize = 40;
constexpr Duration kBaseRateAveragingTime = 600ms;

// Larger datagrams would overflow the bucket of a policer.
bool has_room_for_parity_only(const AccessDemand& demand, DataRate base_rate,
                              const AccessRepair::Conditions& conditions) {
  return conditions.last_mile.is_narrow() && demand.carried_video_rate == DataRate() && !conditions.is_policed &&
         conditions.last_mile.get_capacity().value_or(DataRate()) * kRedundancyUtilization >
             std::max(demand.essential_rate, base_rate) + demand.audio_rate * kMinParityRatio;
}

}  // namespace

void AccessRepair::finish_rate_interval(Duration elapsed, const LinkSummary& summary) {
  repair_.finish_rate_interval(elapsed, summary.send_rate);
  const LinkCounters& counters = summary.counters;
  const uint64_t base_bytes = counters.sent_bytes - counters.redundant_bytes - counters.padding_bytes;
  const DataRate base_rate =
      DataRate::from_bytes(static_cast<double>(base_bytes - std::exchange(base_bytes_, base_bytes)), elapsed);
  base_rate_ += (base_rate - base_rate_) * std::min(to_seconds(elapsed) / to_seconds(kBaseRateAveragingTime), 1.0);
  if (summary.send_rate < kMinMediaRate) return;
  media_duration_ = std::min(media_duration_, kLossMemory) + elapsed;
  mean_loss_fraction_ = std::lerp(mean_loss_fraction_, std::min(path_loss_fraction_, kMaxRememberedLoss),
                                  to_seconds(elapsed) / to_seconds(media_duration_));
  if (mean_loss_fraction_ < kMinRememberedLoss) mean_loss_fraction_ = 0;
}

void AccessRepair::update_decision(const LinkSummary& summary, const AccessDemand& demand, const Conditions& conditions,
                                   LinkDecision& decision) {
  const bool may_be_outage = summary.timeout_count <= kMaxOutageRepeatCount;
  prefers_parity_ = has_room_for_parity_only(demand, base_rate_, conditions) && conditions.has_unqueued_loss &&
                    summary.loss.get_loss_fraction() < kMaxNarrowParityLoss;
  // The few datagrams of audio alone leave a silence like that of an outage when two in a row are lost.
  const bool expects_silence = repair_.expects_outages() || prefers_parity_;
  is_feedback_overdue_ = !conditions.is_standby &&
                         conditions.lateness > (may_be_outage && expects_silence ? kMaxOutageTime : kOverdueMargin);
  has_spare_rate_ =
      !conditions.is_standby && !is_feedback_overdue_ && conditions.last_mile.get_spare_rate() >= kMinSpareRepairRate;
  is_minimal_ = conditions.last_mile.is_minimal();
  added_round_trip_time_ = conditions.added_round_trip_time;
  refill_credit(summary.now, demand, conditions, decision.rate);

  const bool may_repeat = has_spare_rate_ && !conditions.is_policed && may_be_outage;
  decision.rate.control_waits_for_audio =
      is_minimal_ || is_feedback_overdue_ || (conditions.is_policed && !has_spare_rate_);
  decision.acks = {.sends_redundant_acks = has_spare_rate_,
                   .reports_gaps_at_once = is_minimal_ && !is_feedback_overdue_ && !conditions.is_policed &&
                                           decision.rate.capacity > demand.essential_rate * kMinPromptAckGain,
                   .paces_acks = conditions.is_policed,
                   .sends_tail_probes = has_spare_rate_ &&
                                        summary.loss.get_recent_loss_fraction() >= tuning_.min_tail_probe_loss_fraction,
                   .requests_immediate_audio_ack =
                       (may_repeat && repair_.expects_outages()) || decision.rate.padding_rate > DataRate(),
                   .detects_outage_losses = repair_.expects_outages() && !conditions.is_measuring,
                   .sends_mtu_probes = has_spare_rate_ || !conditions.last_mile.get_capacity()};
  set_repair_conditions(summary, demand, conditions, decision);
  decision.repair.max_copy_backlog_bytes = has_spare_rate_ ? kUnlimitedBytes : kMinCreditBytes / 2;
  const bool is_stall_likely = conditions.expects_stalls && summary.loss.get_loss_fraction() < kMinRepeatLossFraction;
  decision.repair.timeout_repeat = !tuning_.uses_retransmission || is_minimal_ || is_stall_likely ? TimeoutRepeat::kNone
                                   : may_repeat && repair_.has_had_outages() ? TimeoutRepeat::kUntilAcknowledged
                                                                             : TimeoutRepeat::kOnce;
}

void AccessRepair::refill_credit(Instant now, const AccessDemand& demand, const Conditions& conditions,
                                 const RateDecision& rate) {
  const LastMile& last_mile = conditions.last_mile;
  const DataRate total_rate = (last_mile.get_spare_rate() + demand.essential_rate) *
                              (rate.capacity ? kRedundancyUtilization : kUnprovenRateGain);
  const DataRate spare_rate = std::max(
      total_rate - (prefers_parity_ ? std::max(demand.essential_rate, base_rate_) : demand.essential_rate), DataRate());
  const DataRate video_rate = rate.capacity ? demand.carried_video_rate : DataRate();
  credit_rate_ = std::max(spare_rate - video_rate, std::min(spare_rate, demand.audio_rate * kReservedRedundancyRatio));
  if (!rate.capacity && demand.carried_video_rate == DataRate() && conditions.standing_delay > kMinUnexplainedDelay)
    credit_rate_ = std::min(credit_rate_, demand.audio_rate * kMaxUnexplainedRedundancyRatio);
  if (is_feedback_overdue_) {
    credit_rate_ = {};
    if (!repair_.has_had_outages() && demand.carried_video_rate > DataRate()) credit_bytes_ = 0;
  }
  if (last_mile.is_narrow()) {
    const Duration margin =
        kMaxRedundancyDelay - last_mile.get_queue_delay() + (prefers_parity_ ? kParityDatagramTime : 0ms);
    credit_rate_ = credit_rate_ *
                   std::clamp(to_seconds(margin) / to_seconds(kMaxRedundancyDelay - kMaxFullRedundancyDelay), 0.0, 1.0);
  }
  credit_bytes_ -= std::clamp(credit_bytes_, 0.0, static_cast<double>(rate.external_bytes));
  credit_bytes_ =
      std::min(credit_bytes_ + credit_rate_.get_bytes_in(now - std::exchange(update_time_, now)), get_max_credit());
}

double AccessRepair::get_max_credit() const {
  return std::max(credit_rate_.get_bytes_in(kCreditTime), kMinCreditBytes);
}

// Parity falls with the credit, so that it is steady on a link that cannot afford all of it.
double AccessRepair::get_credit_share() const { return std::clamp(2 * credit_bytes_ / get_max_credit(), 0.0, 1.0); }

void AccessRepair::set_repair_conditions(const LinkSummary& summary, const AccessDemand& demand,
                                         const Conditions& conditions, LinkDecision& decision) {
  // A loss is reported once its outage has ended, unless the peer's report of the silence reveals it sooner.
  const Duration burst_duration = summary.loss.get_burst_duration();
  const Duration detection_delay = summary.reorder_window + std::min(summary.send_gap, kMaxAckDelay) +
                                   burst_duration / (decision.acks.detects_outage_losses ? 5 : 1);
  RepairConditions repair{
      .burst_duration = burst_duration,
      .round_duration = summary.round_trip.get_smoothed() + summary.round_trip.get_variation() + detection_delay + 1us,
      .send_gap = summary.send_gap};
  if (summary.is_repairable && !conditions.is_standby) {
    repair.audio_loss_fraction = summary.loss.get_recent_loss_fraction();
    repair.loss_fraction =
        std::min(repair.audio_loss_fraction,
                 conditions.random_loss_fraction + (conditions.is_rate_bounded ? 0 : kMaxUnverifiedLoss));
    path_loss_fraction_ = repair.loss_fraction;
    // On a narrow link, redundancy for a remembered loss costs more audio than it saves.
    if (has_spare_rate_) {
      repair.loss_fraction = std::max(repair.loss_fraction, mean_loss_fraction_);
      repair.audio_loss_fraction = std::max(repair.audio_loss_fraction, mean_loss_fraction_);
    }
    repair.has_spare_rate_for_audio = has_spare_rate_;
    if (demand.audio_rate > DataRate()) repair.max_audio_redundancy = credit_rate_ / demand.audio_rate;
  }
  repair.is_relay_busy = is_relay_busy_;
  repair_.set_conditions(repair);
  repair_.fill_decision(decision.repair);
  decision.repair.splits_messages =
      repair.loss_fraction < tuning_.max_splitting_loss_fraction || repair_.is_parity_dominant(summary.send_rate);
}

// A copy of every second packet repairs half of the loss, and the same bytes as parity most of it.
RepairPlan AccessRepair::plan_narrow_parity(const RepairRequest& request) {
  if (request.is_retransmission || request.is_report || request.size <= kMaxHeaderOnlySize) return {};
  const RepairConditions& conditions = repair_.get_conditions();
  const double max_ratio = std::min(
      {conditions.audio_loss_fraction * kParityRatioPerLoss, conditions.max_audio_redundancy, kMaxParityRatio});
  const double ratio = std::max(max_ratio * get_credit_share(), kMinParityRatio);
  credit_bytes_ = std::max(credit_bytes_ - static_cast<double>(request.size) * ratio, 0.0);
  return {.audio_parity_ratio = static_cast<float>(ratio),
          .audio_parity_window = std::max(request.slack - added_round_trip_time_, kMinParityWindow)};
}

RepairPlan AccessRepair::plan_transmission(const RepairRequest& original_request, AccessDemandMeter& demand_meter) {
  RepairRequest request = original_request;
  // The other caller's link may have a queue as well.
  request.slack = std::max(request.slack - 2 * added_round_trip_time_, std::min(request.slack, 2 * kPiggybackTime));
  RepairPlan plan = repair_.plan_transmission(request);
  const bool is_audio = request.traffic_class == TrafficClass::kAudio;
  if (request.is_duplicate || (!is_audio && !has_spare_rate_)) plan.copy_count = 0;
  if (is_audio && prefers_parity_ && request.allows_inline_parity && !request.is_duplicate &&
      (plan.copy_count > 0 || plan.audio_parity_ratio > 0) &&
      request.slack < repair_.get_conditions().round_duration * kMaxParityRoundCount) {
    demand_meter.record_redundancy(static_cast<double>(request.size) * (plan.copy_count + plan.audio_parity_ratio));
    return plan_narrow_parity(original_request);
  }
  if (plan.audio_parity_ratio > 0) {
    const auto size = static_cast<double>(request.size);
    demand_meter.record_redundancy(size * plan.audio_parity_ratio);
    plan.audio_parity_ratio *= static_cast<float>(get_credit_share());
    credit_bytes_ -= size * plan.audio_parity_ratio;
  }
  if (plan.copy_count == 0) return plan;
  if (is_audio && !has_spare_rate_) {
    const Duration max_interval = request.slack / (plan.copy_count + (request.hops_ahead > 0 ? 1 : 0));
    if (max_interval >= kPiggybackTime * 3 / 5)
      plan.copy_grace = kPiggybackTime - std::min<Duration>(plan.copy_spacing, 5ms);
  }
  const bool shares_datagram = plan.copy_spacing + plan.copy_grace >= kPiggybackTime;
  const double cost = static_cast<double>(request.size) + (shares_datagram ? 5 : kDatagramHeaderBytes);
  if (is_audio) demand_meter.record_redundancy(cost * plan.copy_count);
  // A retransmission waits for the outcome of the last copy, and for the pacer that copies fill. A link that holds
  // the audio twice keeps its copies, because a single retransmission may be lost too.
  if (is_minimal_ && credit_rate_ < demand_meter.get_demand().redundancy_rate && !request.is_retransmission &&
      original_request.slack > repair_.get_conditions().round_duration + kMinimalRetransmissionMargin)
    plan.copy_count = 0;
  // More or later copies of a retransmission would be late on so slow a link.
  if (is_minimal_ && request.is_retransmission) {
    plan.copy_count = 1;
    plan.copy_spacing = std::min(plan.copy_spacing, kMaxMinimalCopySpacing);
  }
  const uint8_t requested_count = std::exchange(plan.copy_count, 0);
  for (; plan.copy_count < requested_count; ++plan.copy_count) {
    const double reserve_share =
        is_audio ? std::min(kCopyReserveShare * plan.copy_count, kMaxCopyReserveShare) : kMaxCopyReserveShare;
    if (credit_bytes_ <= get_max_credit() * reserve_share) break;
    credit_bytes_ -= cost;
  }
  return plan;
}

}  // namespace wovenline
