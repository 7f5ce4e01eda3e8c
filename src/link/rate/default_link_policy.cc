#include "link/rate/default_link_policy.h"

#include <algorithm>
#include <utility>

#include "common/random.h"
#include "link/path_mtu.h"

namespace wovenline {
namespace {

// Copies included. With one video layer, audio sent twice is 28% of a call.
constexpr double kMaxCheapAudioShare = 0.35;
// Parity of audio may exceed the pacing rate, so it is sized for at most this loss, and adds at most two thirds.
constexpr double kMaxAudioParityLoss = 0.18;
// It covers this much loss beyond the accepted one, as in the backoff that tests a new loss.
constexpr double kMaxUnverifiedParityLoss = 0.08;
// It cannot repair more loss than this, which it may be causing, and then obeys the pacing rate.
constexpr double kMaxEssentialParityLoss = 0.33;
// Control and audio may run ahead of the pacer by one video datagram and this long, so they never wait behind video.
constexpr Duration kAudioPacingLead = 15ms;
// Absorbs a wake-up that is 2 ms late.
constexpr Duration kMaxBurst = 3ms;
// Of a strict policer. A burst and the datagram that ends it must fit its bucket.
constexpr Duration kPolicerBucket = 5ms;
// A rate of zero would deactivate the pacer.
constexpr DataRate kMinOptionalTrafficRate = DataRate::from_kbit_s(1);
// Repair covers this much loss beyond what the congestion controller has accepted as random. More is likely overload.
constexpr double kMaxUnverifiedLoss = 0.17;
// From about this loss on, audio gets copies even with rounds to spare.
constexpr double kMinLastingLoss = 0.06;
// Timeouts come every 20 ms. After this many, the silence is a failure, which another path has to bridge.
constexpr uint32_t kMaxOutageRepeatCount = 12;
// Long enough to average several video frames.
constexpr Duration kRateInterval = 250ms;
// A link whose last media is more recent than this sends its next audio packet soon.
constexpr Duration kMaxAudioGap = 40ms;
// From this rate on, datagrams of unequal sizes would cost a quarter of a core in kernel messages.
constexpr DataRate kMinForcedSplittingRate = DataRate::from_mbit_s(350);
// On a slow link, a full datagram would delay audio, and a short queue would drop it. The minimum keeps the headers
// under an eighth.
constexpr Duration kMaxPacedDuration = 15ms;
constexpr size_t kMinPacedSize = 500;
// A datagram that exceeds a policer's bucket is dropped whenever another link has just sent, and blocks the others in
// turn. The minimum holds one audio packet.
constexpr Duration kMaxPolicedDuration = 4ms;
constexpr size_t kMinPolicedSize = 280;

// A link may be taking over the audio of a failed one, with an unknown capacity, so the running interval counts too.
bool is_audio_cheap(const LinkSummary& summary) {
  return summary.audio_rate > DataRate() &&
         std::max(summary.audio_rate, summary.partial_audio_rate) < summary.send_rate * kMaxCheapAudioShare;
}

size_t choose_datagram_size(DataRate rate, bool is_policed) {
  if (rate == DataRate()) return SIZE_MAX;
  const auto size = static_cast<size_t>(rate.get_bytes_in(is_policed ? kMaxPolicedDuration : kMaxPacedDuration));
  return std::max(size, is_policed ? kMinPolicedSize : kMinPacedSize);
}

}  // namespace

DefaultLinkPolicy::DefaultLinkPolicy(const LinkConfig& config, Instant now, uint64_t seed)
    : tuning_(config.tuning),
      is_trunk_(config.kind == LinkKind::kTrunk),
      controller_(config, now, combine_hashes(seed, 2)),
      repair_(config),
      rate_interval_start_(now) {}

void DefaultLinkPolicy::record_offered_bytes(Priority priority, size_t size, bool is_duplicate) {
  controller_.record_offered_bytes(priority, size);
  if (!is_duplicate) offered_bytes_ += size;
}

void DefaultLinkPolicy::record_feedback(const LinkSummary& summary, Instant receive_time,
                                        const LinkFeedback& feedback) {
  record_sent_bytes(summary);
  controller_.record_feedback(receive_time, feedback);
  has_new_feedback_ = true;
}

void DefaultLinkPolicy::record_sent_bytes(const LinkSummary& summary) {
  const LinkCounters& counters = summary.counters;
  if (counters.eliciting_bytes == eliciting_bytes_) return;
  controller_.record_sent_bytes(std::min(summary.oldest_unacknowledged_time, summary.last_eliciting_time), 0, 0);
  controller_.record_sent_bytes(summary.last_eliciting_time,
                                counters.eliciting_bytes - std::exchange(eliciting_bytes_, counters.eliciting_bytes),
                                counters.padding_bytes - std::exchange(padding_bytes_, counters.padding_bytes));
}

void DefaultLinkPolicy::set_shared_summary(Instant now, const BottleneckSummary& summary) {
  shares_bottleneck_ = summary.has_bottleneck;
  controller_.set_shared_summary(now, summary);
}

void DefaultLinkPolicy::update_decision(const LinkSummary& summary, LinkDecision& decision) {
  const Instant now = summary.now;
  decision.update_interval = 0us;
  record_sent_bytes(summary);
  recovery_.record_offered_bytes(now, std::exchange(offered_bytes_, 0));
  const bool has_outage_ended = std::exchange(was_suspect_, summary.is_suspect) && !summary.is_suspect;
  if (has_outage_ended && is_trunk_ && !has_lasting_loss(summary)) recovery_.start_recovery(now);
  // Within a batch of acknowledgements, the later ones would seem overdue.
  const bool has_new_feedback = std::exchange(has_new_feedback_, false);
  if (!has_new_feedback) {
    controller_.update_state(now, summary.backlog_bytes);
    decide_pacing(summary, decision.rate);
  }
  if (now - rate_interval_start_ >= kRateInterval) {
    repair_.finish_rate_interval(now - std::exchange(rate_interval_start_, now), summary.send_rate);
  }
  decide_rate(summary, decision.rate);
  if (has_new_feedback || summary.counters.sent_datagrams == 0) update_repair_conditions(summary, decision.rate);
  decide_repair(summary, decision.repair);
  decide_acks(summary, decision.rate, decision.acks);
}

void DefaultLinkPolicy::decide_pacing(const LinkSummary& summary, RateDecision& decision) const {
  // A stall is paced as a collapse of capacity, unless an outage explains it. Video waits either way.
  const bool is_in_outage = controller_.is_stalled() && !controller_.get_capacity() && is_outage_likely(summary);
  const DataRate audio_rate = is_in_outage ? DataRate() : controller_.get_audio_pacing_rate().value_or(DataRate());
  const DataRate rate = decision.rate = recovery_.limit_rate(summary.now, audio_rate);
  decision.burst_bytes = rate.get_bytes_in(kMaxBurst);
  if (controller_.is_policed()) {
    decision.burst_bytes =
        std::clamp(rate.get_bytes_in(kPolicerBucket) - PathMtu::kMaxPacketSize, 0.0, decision.burst_bytes);
  }
  const std::optional<DataRate> budget = is_in_outage ? std::nullopt : controller_.get_pacing_rate();
  decision.optional_traffic_rate = budget ? std::max(*budget, kMinOptionalTrafficRate) : DataRate();
  decision.padding_rate =
      summary.is_suspect || recovery_.is_active(summary.now) ? DataRate() : controller_.get_probe_rate();
}

void DefaultLinkPolicy::decide_rate(const LinkSummary& summary, RateDecision& decision) const {
  const bool is_recovering = recovery_.is_active(summary.now);
  const bool is_policed = controller_.is_policed();
  const DataRate rate = decision.rate;
  decision.capacity = controller_.get_capacity();
  decision.priority_limit = controller_.get_priority_limit();
  decision.blocks_video = controller_.is_stalled();
  decision.audio_lead_bytes = is_policed ? 0 : PathMtu::kMaxPacketSize + rate.get_bytes_in(kAudioPacingLead);
  decision.accepts_duplicates = !is_recovering;
  decision.max_datagram_size = choose_datagram_size(rate, is_policed);
  if (is_trunk_) decision.batch_delay = std::max(tuning_.trunk_batch_delay, controller_.get_min_batch_delay());
  // A datagram of its own adds 60 bytes to a probe or an acknowledgement, which on a narrow link can exceed the audio.
  decision.control_waits_for_audio = is_trunk_behind_bottleneck() || is_policed_audio_link();
  // While audio is shed, what remains fits the link, so a backlog is served oldest first and nothing expires in it.
  decision.repairs_established_audio_first = is_recovering || decision.priority_limit < kOriginalAudioLimit;
  decision.repairs_new_audio_first = is_recovering;
}

void DefaultLinkPolicy::update_repair_conditions(const LinkSummary& summary, const RateDecision& rate) {
  const LossEstimator& loss = summary.loss;
  // A loss is reported once its outage has ended, or else once an outage of the reverse direction has, if there is one.
  const Duration outage_wait = loss.get_burst_duration() / (detects_outage_losses() ? 5 : 1);
  const Duration detection_delay =
      summary.reorder_window + std::min(summary.send_gap, kMaxAckDelay) + outage_wait + 2 * rate.batch_delay;
  RepairConditions conditions{
      .burst_duration = loss.get_burst_duration(),
      .round_duration = summary.round_trip.get_smoothed() + summary.round_trip.get_variation() + detection_delay + 1us,
      .send_gap = summary.send_gap};
  if (summary.is_repairable) {
    const double observed_loss = loss.get_recent_loss_fraction();
    const double random_loss = controller_.get_random_loss_fraction();
    const bool has_budget = rate.optional_traffic_rate > DataRate();
    // Behind a bottleneck, part of the loss may be this link's own doing. Copies of cheap audio only displace video.
    conditions.loss_fraction = std::min(observed_loss, random_loss + (rate.rate > DataRate() ? 0 : kMaxUnverifiedLoss));
    conditions.is_audio_cheap = is_audio_cheap(summary);
    conditions.is_audio_constrained = has_budget && !conditions.is_audio_cheap;
    conditions.audio_loss_fraction = conditions.is_audio_cheap ? observed_loss : conditions.loss_fraction;
    // Parity needs small datagrams, whose headers would displace a fifth of the calls on a link that sheds audio.
    if (is_trunk_ && tuning_.parity_mode == ParityMode::kBlock && rate.priority_limit >= kOriginalAudioLimit &&
        (is_trunk_behind_bottleneck() || has_budget)) {
      conditions.audio_parity_loss_fraction =
          std::min({observed_loss, kMaxAudioParityLoss, random_loss + kMaxUnverifiedParityLoss});
    }
  }
  conditions.allows_control_copies = !is_trunk_behind_bottleneck();
  conditions.allows_copies = !recovery_.is_active(summary.now);
  repair_.set_conditions(conditions);
}

void DefaultLinkPolicy::decide_repair(const LinkSummary& summary, RepairDecision& decision) const {
  repair_.fill_decision(decision);
  decision.is_audio_parity_essential = summary.loss.get_instant_loss_fraction() < kMaxEssentialParityLoss;
  decision.splits_messages = repair_.get_conditions().loss_fraction < tuning_.max_splitting_loss_fraction ||
                             summary.send_rate > kMinForcedSplittingRate ||
                             repair_.is_parity_dominant(summary.send_rate);
  // Long outages are too rare to keep the loss estimate up, so an earlier one suffices unless the link is full.
  const bool is_outage = is_outage_likely(summary) || (is_outage_possible(summary) && !controller_.get_capacity());
  decision.timeout_repeat = is_outage ? TimeoutRepeat::kUntilAcknowledged : TimeoutRepeat::kOnce;
  if (!tuning_.uses_retransmission || recovery_.is_active(summary.now)) decision.timeout_repeat = TimeoutRepeat::kNone;
}

void DefaultLinkPolicy::decide_acks(const LinkSummary& summary, const RateDecision& rate, AckDecision& decision) const {
  decision.sends_redundant_acks = !is_trunk_behind_bottleneck();
  // A policer would drop an acknowledgement that closely follows a datagram, or the datagram that follows it.
  decision.paces_acks = rate.rate > DataRate() && controller_.is_policed();
  decision.sends_tail_probes = summary.loss.get_recent_loss_fraction() >= tuning_.min_tail_probe_loss_fraction &&
                               !(is_policed_audio_link() && summary.now - summary.last_media_time < kMaxAudioGap);
  // This shortens the timeout by the peer's acknowledgement delay.
  decision.requests_immediate_audio_ack = is_outage_likely(summary);
  decision.detects_outage_losses = detects_outage_losses();
}

bool DefaultLinkPolicy::is_policed_audio_link() const {
  return !is_trunk_ && controller_.is_policed() && controller_.get_priority_limit() <= kAllAudioLimit;
}

// Such loss raises suspicion without a failure, and its repair needs copies and duplicates.
bool DefaultLinkPolicy::has_lasting_loss(const LinkSummary& summary) const {
  return controller_.get_random_loss_fraction() >= kMinLastingLoss ||
         (repair_.expects_outages() && is_audio_cheap(summary));
}

// A policer that has run out of tokens looks the same, and repeats would prolong that.
bool DefaultLinkPolicy::is_outage_possible(const LinkSummary& summary) const {
  return repair_.has_had_outages() && !controller_.is_policed() && summary.timeout_count <= kMaxOutageRepeatCount;
}

}  // namespace wovenline
