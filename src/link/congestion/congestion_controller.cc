// docs/congestion.md describes the states and thresholds.
#include "link/congestion/congestion_controller.h"

#include <cmath>

#include "link/congestion/controller_implementation.h"

namespace wovenline {
namespace {

constexpr Duration kUsualRateAveragingTime = 1s;  // Longer than a failover takes.
// Traffic that routing moved away returns only when the capacity is seen to be back, so probing aims for the rate
// before the congestion, which is forgotten with this time constant.
constexpr Duration kFormerRateMemory = 60s;
// A policer above the mean rate still drops the end of each video frame, so the link stays paced for this long, at the
// probe goal plus what drains its backlog in kSmoothingDrainTime.
constexpr Duration kPolicerMemory = 60s;
// Of the usual rate. A backlog this small may leave at once.
constexpr Duration kResumedBacklog = 20ms;
// The usual rate lags behind a load that has just begun, and omits the copies that waiting calls for. A backlog would
// stand at that rate, so it doubles this often: after the feedback of a usual round trip.
constexpr Duration kResumeDoublingTime = 200ms;
constexpr double kLagResumeShare = 0.5;  // Of the usual rate; one doubling restores it.
constexpr double kMaxResumeDoublingCount = 10;

// The noise margin covers most of a datagram's transmission time, and a probe's queue grows with its threshold.
constexpr Duration kMaxProbeAllowance = 8ms;

// One key frame, but between 30 and 120 ms of the capacity.
double get_tolerated_backlog(DataRate capacity) {
  return std::clamp(30'000.0, capacity.get_bytes_in(30ms), capacity.get_bytes_in(120ms));
}

}  // namespace

void CongestionController::Implementation::record_feedback(Instant now, const LinkFeedback& feedback) {
  std::optional<DeliverySpan> span = signals_.build_span(feedback);
  if (!span) return;
  if (is_trunk_) reporter_.add_sample(*span);
  stall_.record_feedback(now, feedback);
  const DeliverySpan raw_span = *span;
  span = signals_.add_sample(now, feedback, *span, std::max(usual_rate_, capacity_.value_or(DataRate())), is_resuming_);
  if (reporter_.is_limited()) return;
  const bool had_backoff = backoff_.has_value();
  check_overload(now, feedback.send_time, raw_span);
  if (backoff_ && !had_backoff) return update_limits(now);
  if (backoff_ && backoff_->is_collapse()) span = raw_span;
  if (backoff_)
    return continue_backoff(now, backoff_->add_sample(now, feedback.send_time, *span, audio_.get_protected_rate()));

  signals_.add_loss_sample(*span);
  const DeliverySpan* signal_span = signals_.get_signal_span(probe_.has_value());
  if (feedback.send_time <= probe_end_time_) {
    // These datagrams were sent at the probe's rate, which is already known to be too high.
    if (signal_span && is_capacity_fall(*signal_span)) return start_backoff(now, *signal_span);
    signals_.discard_loss_signal();
  } else if (feedback.send_time - span->send_duration <= probe_end_time_) {
    signals_.discard_signal();
  } else if (signal_span) {
    handle_signal(now, *signal_span);
  } else if (probe_) {
    const Duration onset_delay = probe_start_queue_delay_ + kQueueOnsetDelay + delay_.get_noise_margin();
    const bool is_suspect = delay_.get_smoothed_queue_delay() > onset_delay || loss_.is_suspect();
    probe_->add_sample(now, feedback.send_time, *span, get_verified_loss(), is_suspect);
    capacity_ = std::max(*capacity_, probe_->get_validated_rate());
    // A trunk endures loss for longer, so that trunks with less important traffic yield.
    if (const DeliverySpan* lossy_span = probe_->get_lossy_span(); lossy_span != nullptr && !is_trunk_)
      fail_probe(now, *lossy_span);
  }
}

void CongestionController::Implementation::update_state(Instant now, size_t queued_bytes) {
  queued_bytes_ = queued_bytes;
  min_queued_bytes_ = std::min(min_queued_bytes_, queued_bytes);
  if (now - rate_update_time_ >= kRateUpdateInterval) update_rates(now);
  if (is_trunk_ && reporter_.is_update_due(now)) update_audio_report(now);
  if (probe_) probe_->update_rate(now);
  stall_.set_expects_queue(is_trunk_ && capacity_);
  stall_duration_ = stall_.get_stall_duration(now, delay_.get_jitter_margin());
  // A backoff expects late acknowledgements while the queue drains, and measures with the rate it has set.
  is_stalled_ = stall_duration_ > (backoff_ && !backoff_->has_long_queue() ? kLongStall : 0us);
  update_resumption(now);
}

void CongestionController::Implementation::update_resumption(Instant now) {
  if (is_stalled_ && stall_.is_lagging()) {
    // On an access link, lag together with delay in the sending direction is most likely a fall of its capacity.
    const bool has_queue = !is_trunk_ && !capacity_ && delay_.is_elevated();
    return start_resumption(now, has_queue ? std::optional(usual_rate_ * kLagResumeShare) : std::nullopt);
  }
  if (!is_resuming_ || is_stalled_) return;
  is_resuming_ = resume_gain_ < 1 || queued_bytes_ > usual_rate_.get_bytes_in(kResumedBacklog);
  const double doubling_count = to_seconds(now - resume_time_) / to_seconds(kResumeDoublingTime);
  resume_gain_ = initial_resume_gain_ * std::exp2(std::min(doubling_count, kMaxResumeDoublingCount));
}

void CongestionController::Implementation::start_resumption(Instant now, std::optional<DataRate> start_rate) {
  is_resuming_ = true;
  resume_time_ = now;
  const DataRate full_rate = std::max(get_draining_rate(), kMinPacingRate);
  resume_gain_ = initial_resume_gain_ =
      std::clamp(start_rate.value_or(full_rate), kMinPacingRate, full_rate) / full_rate;
}

Duration CongestionController::Implementation::get_transmission_allowance() const {
  const bool applies = capacity_ && !is_trunk_ && shedder_.get_limit() > kAllAudioLimit;
  if (!applies) return 0us;
  const Duration allowance = capacity_->get_time_for(kMaxPayloadSize);
  return probe_ ? std::min(allowance, kMaxProbeAllowance) : allowance;
}

void CongestionController::Implementation::update_rates(Instant now) {
  const double elapsed = to_seconds(now - std::exchange(rate_update_time_, now));
  if (now - shared_time_ > kBottleneckSummaryLifetime) shared_ = {};
  established_audio_bytes_ = {0, established_audio_bytes_[0]};
  former_rate_ = former_rate_ * std::max(1 - elapsed / to_seconds(kFormerRateMemory), 0.0);
  if (!is_stalled_ && !backoff_) {
    const double weight = std::min(elapsed / to_seconds(kUsualRateAveragingTime), 1.0);
    usual_rate_ += (get_carried_cost() - usual_rate_) * weight;
    audio_.average_usual_rate(shedder_, weight);
  }
  const bool is_congested = backoff_ || is_stalled_ || now - backoff_end_time_ < kDeliveryDeadline;
  const bool has_backlog = capacity_ && !is_congested && min_queued_bytes_ > get_tolerated_backlog(*capacity_);
  min_queued_bytes_ = queued_bytes_;
  shedder_.update_rates(now, get_random_loss_fraction(), is_congested, has_backlog ? *capacity_ : DataRate());
  summary_capacity_ = capacity_.value_or(DataRate());
  if (reporter_.is_limited()) return update_limits(now);
  if (is_trunk_) {
    adopt_shared_bottleneck(now);
    yield_to_lower_layer(now);
    yield_to_congested_trunk(now);
  }
  if (capacity_ && !backoff_) update_probing(now);
  update_limits(now);
}

void CongestionController::Implementation::update_limits(Instant now) {
  audio_.update_protection(shedder_, reporter_.get_limit());
  const std::optional<DataRate> budget = capacity_ ? std::optional(*capacity_ * kHoldPacingGain) : std::nullopt;
  if (reporter_.is_limited()) {
    shedder_.set_limit(now, reporter_.get_limit());
  } else {
    shedder_.update_limit(now, budget, audio_.get_protected_limit());
  }
  is_policed_ = now - policer_time_ < kPolicerMemory;
  if (is_policed_) smoothing_rate_ = std::max(shedder_.get_cost(kNoPriorityLimit) * kProbeGoalHeadroom, kMinPacingRate);

  signals_.set_tolerance(now, get_tolerance(), get_transmission_allowance());
}

Tolerance CongestionController::Implementation::get_tolerance() const {
  // A trunk without media has no traffic for which others should yield.
  if (probe_) return get_probe_tolerance(shedder_.get_limit(), is_trunk_ && is_sending_media(), is_policed_);
  if (!capacity_) return get_unlimited_tolerance(shedder_.get_marginal_priority());
  // A link that carries all its audio has copies to give up.
  const Priority copy_priority = std::min(shedder_.get_limit(), kOriginalAudioLimit);
  return get_hold_tolerance(std::max(shedder_.get_marginal_priority(), copy_priority), is_trunk_, is_policed_);
}

CongestionController::CongestionController(const LinkConfig& config, Instant now, uint64_t seed)
    : implementation_(std::make_unique<Implementation>(config, now, seed)) {}
CongestionController::~CongestionController() = default;

void CongestionController::record_offered_bytes(Priority priority, size_t size) {
  implementation_->record_offered_message(priority, size);
}
void CongestionController::record_sent_bytes(Instant now, size_t size, size_t padding_size) {
  implementation_->record_sent_datagram(now, size, padding_size);
}
void CongestionController::record_feedback(Instant now, const LinkFeedback& feedback) {
  implementation_->record_feedback(now, feedback);
}
void CongestionController::record_local_stall(Instant now, Duration duration) {
  implementation_->record_local_stall(now, duration);
}
void CongestionController::update_state(Instant now, size_t queued_bytes) {
  implementation_->update_state(now, queued_bytes);
}
std::optional<DataRate> CongestionController::get_pacing_rate() const { return implementation_->get_pacing_rate(); }
BottleneckSummary CongestionController::get_summary() const { return implementation_->get_summary(); }
void CongestionController::set_shared_summary(Instant now, const BottleneckSummary& summary) {
  implementation_->set_shared_summary(now, summary);
}
std::optional<DataRate> CongestionController::get_audio_pacing_rate() const {
  return implementation_->get_audio_pacing_rate();
}
std::optional<AudioReport> CongestionController::take_audio_report() { return implementation_->take_audio_report(); }
void CongestionController::set_audio_allowance(Instant now, const AudioAllowance& allowance) {
  implementation_->set_audio_allowance(now, allowance);
}
Duration CongestionController::get_min_batch_delay() const { return implementation_->get_min_batch_delay(); }
bool CongestionController::is_stalled() const { return implementation_->is_stalled(); }
bool CongestionController::is_policed() const { return implementation_->is_policed(); }
DataRate CongestionController::get_probe_rate() const { return implementation_->get_probe_rate(); }
double CongestionController::get_random_loss_fraction() const { return implementation_->get_random_loss_fraction(); }
std::optional<DataRate> CongestionController::get_capacity() const { return implementation_->get_capacity(); }
Priority CongestionController::get_priority_limit() const { return implementation_->get_priority_limit(); }

}  // namespace wovenline
