// docs/congestion.md describes the states and thresholds.
#include "link/congestion/congestion_controller.h"

#include "common/prefetch.h"
#include "common/random.h"
#include "link/congestion/audio_guard.h"
#include "link/congestion/capacity_probe.h"
#include "link/congestion/signal_monitor.h"
#include "link/congestion/stall_detector.h"

namespace wovenline {
namespace {

constexpr Duration kRateUpdateInterval = 100ms;   // Three video frames.
constexpr Duration kUsualRateAveragingTime = 1s;  // Longer than a failover takes.
// Pacing just below the capacity keeps bursts in the link's own queue, where audio overtakes them.
constexpr double kHoldPacingGain = 0.96;
// While a backoff sheds new audio, only this share of the capacity is filled. The first estimates of several trunks
// add up to more than the link, and established audio is lost for as long as the queue overflows.
constexpr double kAudioBurstGain = 0.6;
// A trunk whose load jumps to this multiple behind a known bottleneck starts from this multiple of its audio.
constexpr double kTakeoverRatio = 3;
constexpr double kTakeoverHeadroom = 2;
constexpr double kYieldRatio = 0.95;        // Per rate update: a quarter within two rounds of a backoff.
constexpr double kCopyAllowance = 3.5;      // Of the audio: three transmissions and their headers.
constexpr Duration kLongStall = 70ms;       // With the stall timeout, above two full queues of 50 ms.
constexpr double kCapacityFallRatio = 0.7;  // Beyond the error of a short measurement.
// Moderate loss that fell once may have been a burst; a second time within this period confirms a policer.
constexpr Duration kSuspicionPeriod = 1s;
constexpr DataRate kMinTestedRate = DataRate::from_kbit_s(30);  // Half an audio flow.
constexpr Duration kMaxProbeDeferral = 1s;                      // A probe waits this long for a queue to drain.
// The bottleneck is forgotten once probing has reached this multiple of the demand.
constexpr double kProbeGoalHeadroom = 1.4;
// Traffic that routing moved away returns only when the capacity is seen to be back, so probing aims for the rate
// before the congestion, which is forgotten with this time constant.
constexpr Duration kFormerRateMemory = 60s;
// A policer above the mean rate still drops the end of each video frame, so the link stays paced for this long, at the
// probe goal plus what drains its backlog in kSmoothingDrainTime.
constexpr Duration kPolicerMemory = 60s;
constexpr Duration kSmoothingDrainTime = 200ms;
// Of the usual rate. A backlog this small may leave at once.
constexpr Duration kResumedBacklog = 20ms;

// One key frame, but between 30 and 120 ms of the capacity.
double get_tolerated_backlog(DataRate capacity) {
  return std::clamp(30'000.0, capacity.get_bytes_in(30ms), capacity.get_bytes_in(120ms));
}

}  // namespace

class CongestionController::Implementation {
 public:
  Implementation(const LinkConfig& config, Instant now, uint64_t seed)
      : is_trunk_(config.kind == LinkKind::kTrunk),
        random_(seed),
        signals_(config.kind),
        stall_(config.kind),
        shedder_(config.kind, now),
        audio_(config.kind),
        rate_update_time_(now) {}

  void record_offered_message(Priority priority, size_t size) { shedder_.record_offered_message(priority, size); }

  void record_sent_datagram(Instant now, size_t size, size_t padding_size) {
    shedder_.record_sent_bytes(size - padding_size);
    stall_.record_send(now);
  }

  void record_feedback(Instant now, const LinkFeedback& feedback) {
    std::optional<DeliverySpan> span = signals_.build_span(feedback);
    if (!span) return;
    if (is_trunk_) audio_.add_sample(*span);
    stall_.record_feedback(now, feedback);
    span =
        signals_.add_sample(now, feedback, *span, std::max(usual_rate_, capacity_.value_or(DataRate())), is_resuming_);
    // A burst of new audio is shed at its first loss.
    if (backoff_ && is_trunk_ && span->lost_count > 0) update_limits(now);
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
      const Duration onset_delay =
          probe_start_queue_delay_ + kQueueOnsetDelay + delay_.get_noise_margin() + get_transmission_allowance();
      const bool is_suspect = delay_.get_smoothed_queue_delay() > onset_delay || loss_.is_suspect();
      probe_->add_sample(now, feedback.send_time, *span, get_verified_loss(), is_suspect);
      capacity_ = std::max(*capacity_, probe_->get_validated_rate());
    }
  }

  void update_state(Instant now, size_t queued_bytes) {
    queued_bytes_ = queued_bytes;
    min_queued_bytes_ = std::min(min_queued_bytes_, queued_bytes);
    if (now - rate_update_time_ >= kRateUpdateInterval) update_rates(now);
    if (probe_) probe_->update_rate(now);
    stall_.set_expects_queue(is_trunk_ && capacity_);
    stall_duration_ = stall_.get_stall_duration(now, delay_.get_jitter_margin());
    // A backoff expects late acknowledgements while the queue drains, and measures with the rate it has set.
    is_stalled_ = stall_duration_ > (backoff_ && !backoff_->has_long_queue() ? kLongStall : 0us);
    is_resuming_ = is_stalled_ ? is_resuming_ || stall_.is_lagging()
                               : is_resuming_ && queued_bytes > usual_rate_.get_bytes_in(kResumedBacklog);
  }

  std::optional<DataRate> get_pacing_rate() const {
    if (is_stalled_ && (backoff_ || stall_.is_lagging())) return DataRate();
    if (backoff_)
      return std::min(backoff_->get_pacing_rate(), capacity_before_backoff_.value_or(backoff_->get_pacing_rate()));
    if (capacity_)
      return std::max({*capacity_ * kHoldPacingGain, probe_ ? probe_->get_rate() : DataRate(), get_copy_allowance()});
    if (is_policed_) return smoothing_rate_ + DataRate::from_bytes(queued_bytes_, kSmoothingDrainTime);
    if (is_resuming_) return usual_rate_ + DataRate::from_bytes(queued_bytes_, kSmoothingDrainTime);
    return std::nullopt;
  }

  std::optional<DataRate> get_audio_pacing_rate() const {
    std::optional<DataRate> rate = get_pacing_rate();
    if (rate) rate = std::max(*rate, get_min_pacing_rate());
    if (!is_stalled_) return rate;
    if (!is_trunk_) return stall_duration_ > kLongStall ? get_min_pacing_rate() : rate;
    const DataRate stalled_rate = audio_.get_stalled_trunk_rate(stall_duration_);
    return std::min(rate.value_or(stalled_rate), stalled_rate);
  }

  DataRate get_probe_rate() const { return probe_ && !is_stalled_ ? probe_->get_rate() : DataRate(); }
  bool is_stalled() const { return is_stalled_; }
  bool is_policed() const { return backoff_ ? !backoff_->has_seen_queue() : is_policed_; }
  double get_random_loss_fraction() const {
    return std::min(is_policed_ && capacity_ ? get_verified_loss() : loss_.get_random_loss_fraction(), kMaxRandomLoss);
  }
  std::optional<DataRate> get_capacity() const { return capacity_; }
  Priority get_priority_limit() const { return shedder_.get_limit(); }

  BottleneckSummary get_summary() const {
    if (!has_media() || (!capacity_ && !backoff_)) return {};
    BottleneckSummary summary = measured_rates_;
    summary.has_bottleneck = capacity_.has_value();
    summary.is_congested = backoff_ && backoff_->is_congested();
    summary.carries_video = shedder_.get_marginal_priority() >= kAllAudioLimit;
    return summary;
  }

  void set_shared_summary(Instant now, const BottleneckSummary& summary) {
    shared_ = summary;
    shared_time_ = now;
  }

 private:
  bool has_media() const { return shedder_.get_offered_rate(shedder_.get_limit()) >= kMinTestedRate; }
  const Backoff* get_backoff() const { return backoff_ ? &*backoff_ : nullptr; }
  double get_verified_loss() const { return loss_.get_verified_loss_fraction(); }
  DataRate get_carried_cost() const { return shedder_.get_cost(shedder_.get_limit()); }
  DataRate get_min_pacing_rate() const { return audio_.get_min_pacing_rate(get_random_loss_fraction(), get_backoff()); }

  bool is_audio_unprotected() const { return audio_.get_protected_limit() < kOriginalAudioLimit; }
  // Copies of audio precede the video of other trunks too, which yield to the queue that the copies cause.
  DataRate get_copy_allowance() const {
    const bool applies = shared_.carries_video && shedder_.get_limit() <= kAllAudioLimit;
    return applies ? audio_.get_protected_rate() * kCopyAllowance : DataRate();
  }

  bool expects_bottleneck() const { return capacity_ || shared_.has_bottleneck; }

  // On a link's own bottleneck, a video datagram's transmission time is part of its delay.
  Duration get_transmission_allowance() const {
    const bool applies = capacity_ && !is_trunk_ && shedder_.get_limit() > kAllAudioLimit;
    return applies ? capacity_->get_time_for(kMaxPayloadSize) : 0us;
  }

  // Tells congestion that the media alone would cause from a probe's own.
  bool is_capacity_fall(const DeliverySpan& signal_span) const {
    return signal_span.get_throughput(get_verified_loss()) < get_carried_cost() * kCapacityFallRatio;
  }

  void handle_signal(Instant now, const DeliverySpan& span) {
    if (probe_) return is_capacity_fall(span) ? start_backoff(now, span) : fail_probe(now, span);
    // Without media there is no rate to lower, so a test would take any queue for a longer path.
    if (!has_media()) return signals_.discard_signal();
    if (expects_bottleneck() || signals_.screen_signal(span, stall_.get_round_trip_time())) start_backoff(now, span);
  }

  void start_backoff(Instant now, const DeliverySpan& signal_span) {
    Backoff::Context context{.usual_rate = std::min(usual_rate_, capacity_.value_or(usual_rate_)),
                             .expects_bottleneck = expects_bottleneck(),
                             .has_outages = loss_.has_outages()};
    // Untested loss may be the mild beginning of the policer that now shows itself.
    if (loss_.is_tested() || delay_.is_elevated() || capacity_) context.random_loss_fraction = get_verified_loss();
    backoff_.emplace(now, signal_span, delay_, signals_.get_size_bias(), context);
    capacity_before_backoff_ = capacity_;
    cancel_probe();
    loss_.restart_run();
    update_limits(now);
    continue_backoff(now, Backoff::Outcome::kPending);
  }

  bool is_backoff_conclusive(Instant now, Backoff::Outcome outcome) const {
    if (backoff_->is_confirmed()) return true;
    if (outcome == Backoff::Outcome::kRelieved) {
      return now - suspicion_time_ < kSuspicionPeriod || capacity_before_backoff_ || shared_.has_bottleneck;
    }
    if (outcome == Backoff::Outcome::kIndependent) {
      return shared_.has_bottleneck && !capacity_before_backoff_ &&
             backoff_->get_residual_span().get_loss_fraction() > kMaxUntestedLoss;
    }
    return false;
  }

  void continue_backoff(Instant now, Backoff::Outcome outcome) {
    const std::optional<DataRate> previous_capacity = std::exchange(capacity_, capacity_before_backoff_);
    // A longer and lossier path is unlikely to begin together with a burst of new audio.
    if (outcome == Backoff::Outcome::kPending && backoff_->is_probable() && is_audio_unprotected() &&
        backoff_->get_capacity() < shedder_.get_offered_rate(kOriginalAudioLimit)) {
      backoff_->confirm_bottleneck();
    }
    const bool is_conclusive = is_backoff_conclusive(now, outcome);
    if (is_conclusive) {
      capacity_ = std::max(backoff_->get_capacity(), kMinPacingRate);
      // A trunk that repairs harder, or reacts later, measures a larger share, so only a probe raises the capacity.
      if (capacity_before_backoff_) capacity_ = std::min(capacity_, capacity_before_backoff_);
      former_rate_ = std::max(former_rate_, usual_rate_);
      policer_time_ = backoff_->has_seen_queue() ? kDistantPast : now;
    }
    if (outcome == Backoff::Outcome::kPending) {
      if (capacity_ != previous_capacity) update_limits(now);
      return;
    }
    if (outcome == Backoff::Outcome::kRelieved) {
      suspicion_time_ = now;
      if (is_conclusive && !backoff_->has_seen_queue())
        loss_.bound_random_loss(backoff_->get_residual_span().get_loss_fraction());
    } else if (outcome == Backoff::Outcome::kIndependent) {
      loss_.accept_as_random(backoff_->get_residual_span(), /*is_tested=*/true);
      if (delay_.is_elevated()) delay_.raise_base_delay();
    }
    backoff_.reset();
    is_resuming_ = outcome != Backoff::Outcome::kIndependent;
    delay_.restart_period();
    backoff_end_time_ = now;
    failed_probe_count_ = 0;
    schedule_probe(now);
  }

  void schedule_probe(Instant now) {
    update_limits(now);
    const Duration interval = get_probe_interval(shedder_.get_limit(), failed_probe_count_);
    next_probe_time_ = now + random_.draw_duration(interval * 3 / 4, interval * 5 / 4);
  }

  void start_probe(Instant now) {
    using Pace = CapacityProbe::Pace;
    const Pace queue_pace = failed_probe_count_ == 0 ? Pace::kFast : Pace::kNormal;
    loss_.restart_run();
    delay_.accept_constant_delay();
    probe_start_queue_delay_ = delay_.get_smoothed_queue_delay();
    probe_.emplace(
        now, is_trunk_ ? get_carried_cost() : *capacity_ * kHoldPacingGain, *capacity_, stall_.get_round_trip_time(),
        (is_policed_ && is_trunk_) || shedder_.get_limit() < kOriginalAudioLimit ? Pace::kCautious : queue_pace);
  }

  void cancel_probe() {
    probe_.reset();
    probe_end_time_ = kDistantPast;
  }

  // The capacity may fall to what the probe measured, but not so far that media is shed.
  void fail_probe(Instant now, const DeliverySpan& signal_span) {
    capacity_ =
        std::min(*capacity_, std::max({signal_span.get_throughput(get_verified_loss()), probe_->get_validated_rate(),
                                       shedder_.get_required_budget() * (1 / kHoldPacingGain)}));
    if (is_policed_) policer_time_ = delay_.has_signal() ? kDistantPast : now;
    signals_.discard_signal();
    end_probe(now);
  }

  void end_probe(Instant now) {
    probe_.reset();
    probe_end_time_ = now;
    ++failed_probe_count_;
    schedule_probe(now);
  }

  void update_probing(Instant now) {
    const DataRate goal = std::max(shedder_.get_cost(kNoPriorityLimit) * kProbeGoalHeadroom, former_rate_);
    const bool is_due = probe_ || now >= next_probe_time_;
    if (is_due && *capacity_ >= goal && shedder_.get_limit() == kNoPriorityLimit) {
      cancel_probe();
      capacity_.reset();
    } else if (probe_) {
      if (probe_->has_timed_out(now)) end_probe(now);
    } else if (is_due && !is_stalled_ && (!delay_.is_elevated() || now >= next_probe_time_ + kMaxProbeDeferral)) {
      start_probe(now);
    }
  }

  void update_rates(Instant now) {
    const double elapsed = to_seconds(now - std::exchange(rate_update_time_, now));
    if (now - shared_time_ > kBottleneckSummaryLifetime) shared_ = {};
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
    if (is_trunk_) {
      check_audio_overload(now);
      adopt_shared_bottleneck(now);
      yield_to_congested_trunk(now);
    }
    if (capacity_ && !backoff_) update_probing(now);
    update_limits(now);
  }

  // A trunk that takes over flows from another must not find their bottleneck by overloading it.
  void adopt_shared_bottleneck(Instant now) {
    if (capacity_ || backoff_ || !shared_.has_bottleneck || is_audio_unprotected() ||
        get_carried_cost() < usual_rate_ * kTakeoverRatio + kMinTestedRate)
      return;
    capacity_ = std::max({shedder_.get_offered_rate(kAllAudioLimit) * kTakeoverHeadroom, usual_rate_, kMinPacingRate});
    failed_probe_count_ = 0;
    schedule_probe(now);
  }

  // Another trunk's backoff has not ended the congestion, so this one may have accepted its loss as random.
  void yield_to_congested_trunk(Instant now) {
    if (!shared_.is_congested || !capacity_ || backoff_ || shedder_.get_limit() < kOriginalAudioLimit) return;
    const DataRate min_capacity = std::min(*capacity_, std::max(audio_.get_protected_rate(), kMinPacingRate));
    capacity_ = std::max(*capacity_ * kYieldRatio, min_capacity);
    cancel_probe();
    schedule_probe(now);
  }

  // The backoff ends, since it would measure this trunk's share of the collapse.
  void check_audio_overload(Instant now) {
    audio_.measure_rates(shedder_, measured_rates_);
    const std::optional<DataRate> kept_rate = audio_.check_overload(now, shedder_, shared_);
    if (!kept_rate || (!capacity_ && !backoff_)) return;
    if (backoff_) policer_time_ = backoff_->has_seen_queue() ? kDistantPast : now;
    backoff_.reset();
    cancel_probe();
    signals_.discard_signal();
    loss_.bound_random_loss(0);
    probe_end_time_ = backoff_end_time_ = now;
    const DataRate budget = shedder_.get_audio_budget(*kept_rate);
    capacity_ = std::max(budget * (1 / kHoldPacingGain), kMinPacingRate);
    shedder_.update_limit(now, budget, audio_.get_protected_limit());
    schedule_probe(now);
  }

  void update_limits(Instant now) {
    audio_.update_protection(now, shedder_, shared_);
    const bool is_audio_burst =
        backoff_ && audio_.get_protected_limit() == kEstablishedAudioLimit && shedder_.get_limit() < kAllAudioLimit;
    const double gain = is_audio_burst ? kAudioBurstGain : kHoldPacingGain;
    const std::optional<DataRate> budget = capacity_ ? std::optional(*capacity_ * gain) : std::nullopt;
    shedder_.update_limit(now, budget, audio_.get_protected_limit());
    is_policed_ = now - policer_time_ < kPolicerMemory;
    if (is_policed_)
      smoothing_rate_ = std::max(shedder_.get_cost(kNoPriorityLimit) * kProbeGoalHeadroom, kMinPacingRate);

    signals_.set_tolerance(now, get_tolerance(), get_transmission_allowance());
  }

  Tolerance get_tolerance() const {
    if (probe_) return get_probe_tolerance(shedder_.get_limit(), is_trunk_, is_policed_);
    if (!capacity_) return get_unlimited_tolerance(shedder_.get_marginal_priority());
    // A link that carries all its audio has copies to give up.
    const Priority copy_priority = std::min(shedder_.get_limit(), kOriginalAudioLimit);
    return get_hold_tolerance(std::max(shedder_.get_marginal_priority(), copy_priority), is_trunk_, is_policed_);
  }

  const bool is_trunk_;
  bool is_stalled_ = false;
  // Video waited for lagging acknowledgements, and its backlog has not drained yet.
  bool is_resuming_ = false;
  bool is_policed_ = false;
  Random random_;
  SignalMonitor signals_;
  DelayMonitor& delay_ = signals_.get_delay();
  LossMonitor& loss_ = signals_.get_loss();
  StallDetector stall_;
  LoadShedder shedder_;
  AudioGuard audio_;
  BottleneckSummary measured_rates_;
  BottleneckSummary shared_;
  Instant shared_time_ = kDistantPast;

  // At most one of backoff_ and probe_ is set, and probe_ only with capacity_.
  std::optional<DataRate> capacity_;
  std::optional<DataRate> capacity_before_backoff_;
  std::optional<Backoff> backoff_;
  std::optional<CapacityProbe> probe_;

  Duration stall_duration_{};
  Duration probe_start_queue_delay_{};
  DataRate smoothing_rate_;
  DataRate usual_rate_;
  DataRate former_rate_;
  size_t queued_bytes_ = 0;
  size_t min_queued_bytes_ = 0;
  int failed_probe_count_ = 0;
  Instant rate_update_time_;
  Instant next_probe_time_ = kNever;
  Instant backoff_end_time_ = kDistantPast;
  Instant probe_end_time_ = kDistantPast;
  Instant suspicion_time_ = kDistantPast;
  Instant policer_time_ = kDistantPast;
};

CongestionController::CongestionController(const LinkConfig& config, Instant now, uint64_t seed)
    : implementation_(std::make_unique<Implementation>(config, now, seed)) {}
CongestionController::~CongestionController() = default;

void CongestionController::record_offered_message(Instant /*now*/, Priority priority, size_t size) {
  implementation_->record_offered_message(priority, size);
}
void CongestionController::record_sent_datagram(Instant now, size_t size, size_t /*repair_size*/, size_t padding_size) {
  implementation_->record_sent_datagram(now, size, padding_size);
}
void CongestionController::record_feedback(Instant now, const LinkFeedback& feedback) {
  implementation_->record_feedback(now, feedback);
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
void CongestionController::prefetch_state() const { prefetch_object(*implementation_); }
bool CongestionController::is_stalled() const { return implementation_->is_stalled(); }
bool CongestionController::is_policed() const { return implementation_->is_policed(); }
DataRate CongestionController::get_probe_rate() const { return implementation_->get_probe_rate(); }
double CongestionController::get_random_loss_fraction() const { return implementation_->get_random_loss_fraction(); }
std::optional<DataRate> CongestionController::get_capacity() const { return implementation_->get_capacity(); }
Priority CongestionController::get_priority_limit() const { return implementation_->get_priority_limit(); }

}  // namespace wovenline
