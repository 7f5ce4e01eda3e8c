// docs/congestion.md describes the states and thresholds.
#include "link/congestion/congestion_controller.h"

#include <cmath>
#include <utility>

#include "common/prefetch.h"
#include "common/random.h"
#include "link/congestion/backoff.h"
#include "link/congestion/capacity_probe.h"
#include "link/congestion/load_shedder.h"
#include "link/congestion/loss_monitor.h"
#include "link/congestion/stall_detector.h"
#include "link/congestion/tolerance.h"

namespace wovenline {
namespace {

constexpr Duration kRateUpdateInterval = 100ms;  // Three video frames.
// Pacing just below the capacity keeps bursts in the link's own queue, where audio overtakes them.
constexpr double kHoldPacingGain = 0.96;
// Protected audio is paced at no less than these multiples of its rate: for the headers of small datagrams, for
// repairing what congestion dropped, and with no repair while a long queue drains.
constexpr double kAudioHeadroom = 1.25;
constexpr double kBackoffAudioHeadroom = 1.5;
constexpr double kDrainingAudioHeadroom = 1.1;
// Without acknowledgements a trunk sends its usual audio with copies, but not what failover adds, and then ever less.
constexpr double kStalledAudioHeadroom = 2.5;
constexpr Duration kStallHalfLife = 250ms;
constexpr Duration kBackoffStallMargin = 70ms;  // With the timeout, above two full queues of 50 ms.
constexpr DataRate kMinStalledRate = DataRate::from_kbit_s(250);
constexpr Duration kUsualRateAveragingTime = 1s;  // Longer than a failover takes.
// One audio flow and control messages.
constexpr DataRate kMinPacingRate = DataRate::from_kbit_s(90);
// Other links get this long to shed less important traffic before new, and then established, audio is shed.
constexpr Duration kNewAudioProtectionTime = 900ms;
constexpr Duration kEstablishedAudioProtectionTime = 1500ms;
// New audio beyond this multiple of the usual audio plus three flows is a burst, and is not protected.
constexpr double kMaxProtectedAudioGrowth = 1.5;
constexpr DataRate kProtectedAudioMargin = DataRate::from_kbit_s(250);

constexpr double kCapacityFallRatio = 0.7;  // Beyond the error of a short measurement.
// Moderate loss that fell once may have been a burst; a second time within this period confirms a policer.
constexpr Duration kSuspicionPeriod = 1s;
constexpr DataRate kMinTestedRate = DataRate::from_kbit_s(30);  // Half an audio flow.
// Below this many datagrams a second, a test for moderate loss would take long enough to cost video. Such a link
// first observes the loss for some round trips instead.
constexpr double kMinTestedDatagramRate = 2000;
constexpr int kObservedRoundTripCount = 2;
constexpr Duration kMinObservationTime = 250ms;

constexpr double kSevereLossMargin = 0.7;   // 1.5 standard deviations of one datagram's loss.
constexpr Duration kMaxProbeDeferral = 1s;  // A probe waits this long for a queue to drain.
// The bottleneck is forgotten once probing has reached this multiple of the demand.
constexpr double kProbeGoalHeadroom = 1.4;
// Traffic that routing moved away returns only when the capacity is seen to be back, so probing aims for the rate
// before the congestion, which is forgotten with this time constant.
constexpr Duration kFormerRateMemory = 60s;
// A policer above the mean rate still drops the end of each video frame, so the link stays paced for this long, at the
// probe goal plus what drains its backlog in kSmoothingDrainTime.
constexpr Duration kPolicerMemory = 60s;
constexpr Duration kSmoothingDrainTime = 200ms;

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
        stall_(config.kind),
        shedder_(config.kind, now),
        rate_update_time_(now) {}

  void record_offered_message(Priority priority, size_t size) { shedder_.record_offered_message(priority, size); }

  void record_sent_datagram(Instant now, size_t size, size_t padding_size) {
    shedder_.record_sent_bytes(size - padding_size);
    stall_.record_send(now);
  }

  void record_feedback(Instant now, const LinkFeedback& feedback) {
    LinkFeedback newest = feedback;
    if (previous_feedback_ &&
        (feedback.delivered_datagrams == 0 || feedback.send_time < previous_feedback_->send_time)) {
      newest.send_time = previous_feedback_->send_time;
      newest.peer_arrival_time = previous_feedback_->peer_arrival_time;
      pending_span_ += DeliverySpan::from_feedback(newest, newest);
      --pending_span_.feedback_count;
      return;
    }
    if (feedback.delivered_datagrams == 0) return;
    DeliverySpan span = DeliverySpan::from_feedback(previous_feedback_.value_or(feedback), feedback);
    span += std::exchange(pending_span_, {});
    previous_feedback_ = feedback;
    stall_.record_feedback(now, feedback);
    delay_.add_sample(feedback, span, tolerance_.delay);

    if (backoff_) {
      continue_backoff(now, backoff_->add_sample(now, feedback.send_time, span, delay_));
      return;
    }
    loss_.add_sample(span, tolerance_.loss);
    // The loss that was accepted together with a longer path has ended with it, or was a full queue's.
    if (delay_.is_elevated()) loss_.forget_outages();
    if (delay_.take_base_reversal()) loss_.bound_random_loss(0);
    if (feedback.send_time <= probe_end_time_) {
      // These datagrams were sent at the probe's rate, which is already known to be too high.
      if (get_signal_span() && is_capacity_fall(*get_signal_span()))
        start_backoff(now, *get_signal_span());
      else if (loss_.has_signal())
        loss_.restart_run();
    } else if (feedback.send_time - span.send_duration <= probe_end_time_) {
      loss_.restart_run();
      delay_.restart_period();
    } else if (const DeliverySpan* signal_span = get_signal_span()) {
      handle_signal(now, *signal_span);
    } else if (probe_) {
      probe_->add_sample(now, feedback.send_time, span, get_verified_loss(),
                         delay_.get_smoothed_queue_delay() > probe_start_queue_delay_ + kQueueOnsetDelay +
                                                                 delay_.get_noise_margin() +
                                                                 get_transmission_allowance() ||
                             loss_.is_suspect());
      capacity_ = std::max(*capacity_, probe_->get_validated_rate());
    }
  }

  void update_state(Instant now, size_t queued_bytes) {
    queued_bytes_ = queued_bytes;
    min_queued_bytes_ = std::min(min_queued_bytes_, queued_bytes);
    if (now - rate_update_time_ >= kRateUpdateInterval) update_rates(now);
    if (probe_) probe_->update_rate(now);
    stall_duration_ = stall_.get_stall_duration(now, delay_.get_noise_margin());
    // A backoff expects late acknowledgements while the queue drains, and measures with the rate it has set.
    is_stalled_ = stall_duration_ > (backoff_ && !backoff_->has_long_queue() ? kBackoffStallMargin : 0us);
  }

  std::optional<DataRate> get_pacing_rate() const {
    const std::optional<DataRate> rate = get_state_pacing_rate();
    if (!is_stalled_) return rate;
    if (!is_trunk_) return stall_duration_ > kBackoffStallMargin ? get_min_pacing_rate() : rate;
    const double decay = std::exp2(-std::max(to_seconds(stall_duration_) / to_seconds(kStallHalfLife) - 1, 0.0));
    const DataRate stalled_rate = std::max(usual_audio_cost_ * (kStalledAudioHeadroom * decay), kMinStalledRate);
    return std::min(rate.value_or(stalled_rate), stalled_rate);
  }

  DataRate get_min_pacing_rate() const {
    double headroom = kAudioHeadroom / (1 - get_random_loss_fraction());
    if (backoff_)
      headroom = backoff_->has_long_queue() ? kDrainingAudioHeadroom : std::max(headroom, kBackoffAudioHeadroom);
    return std::max(protected_rate_ * headroom, kMinPacingRate);
  }

  std::optional<DataRate> get_state_pacing_rate() const {
    if (backoff_ && is_stalled_) return get_min_pacing_rate();
    if (backoff_) return std::max(backoff_->get_pacing_rate(), get_min_pacing_rate());
    if (!capacity_ && !is_policed_) return std::nullopt;
    if (!capacity_) return smoothing_rate_ + DataRate::from_bytes(queued_bytes_, kSmoothingDrainTime);
    return std::max({*capacity_ * kHoldPacingGain, get_min_pacing_rate(), probe_ ? probe_->get_rate() : DataRate()});
  }

  DataRate get_probe_rate() const { return probe_ && !is_stalled_ ? probe_->get_rate() : DataRate(); }
  bool is_stalled() const { return is_stalled_; }
  bool is_policed() const { return backoff_ ? !backoff_->has_seen_queue() : is_policed_; }
  double get_random_loss_fraction() const {
    return std::min(is_policed_ && capacity_ ? get_verified_loss() : loss_.get_random_loss_fraction(), kMaxRandomLoss);
  }
  std::optional<DataRate> get_capacity() const { return capacity_; }
  Priority get_priority_limit() const { return shedder_.get_limit(); }

 private:
  void update_protected_limit() {
    if (!is_trunk_) return;
    const Priority limit = shedder_.get_limit();
    if (!backoff_)
      protected_limit_ = limit >= kOriginalAudioLimit      ? kOriginalAudioLimit
                         : limit >= kEstablishedAudioLimit ? kEstablishedAudioLimit
                                                           : 0;
    if (shedder_.get_offered_rate(kOriginalAudioLimit) >
        usual_audio_cost_ * kMaxProtectedAudioGrowth + kProtectedAudioMargin) {
      protected_limit_ = std::min(protected_limit_, kEstablishedAudioLimit);
    }
  }

  Backoff::Bottleneck get_known_bottleneck() const {
    if (!capacity_) return Backoff::Bottleneck::kNone;
    return is_policed_ ? Backoff::Bottleneck::kPolicer : Backoff::Bottleneck::kQueue;
  }

  double get_verified_loss() const { return loss_.get_verified_loss_fraction(); }

  // The datagrams that show congestion, or null.
  const DeliverySpan* get_signal_span() const {
    if (delay_.has_signal()) return &delay_.get_elevated_span();
    return loss_.has_signal() ? &loss_.get_suspect_span() : nullptr;
  }

  // Tells a probe's own congestion from one that the media alone would cause.
  bool is_capacity_fall(const DeliverySpan& signal_span) const {
    return signal_span.get_throughput(get_verified_loss()) <
           shedder_.get_cost(shedder_.get_limit()) * kCapacityFallRatio;
  }

  void handle_signal(Instant now, const DeliverySpan& signal_span) {
    // Without media there is no rate to lower, so a test would take any queue for a longer path.
    if (!probe_ && shedder_.get_offered_rate(shedder_.get_limit()) < kMinTestedRate) {
      loss_.restart_run();
      return delay_.restart_period();
    }
    if (probe_) {
      return is_capacity_fall(signal_span) ? start_backoff(now, signal_span) : end_probe(now, &signal_span);
    }
    const bool is_thin =
        signal_span.get_datagram_count() < kMinTestedDatagramRate * to_seconds(signal_span.send_duration);
    if (capacity_ || delay_.is_elevated() || !is_thin) return start_backoff(now, signal_span);
    // Repair raises the rate, which turns a policer's loss severe and leaves random loss as it is.
    const double margin = kSevereLossMargin / std::sqrt(signal_span.get_datagram_count());
    if (signal_span.get_loss_fraction() > kSevereLoss + margin) return start_backoff(now, signal_span);
    if (signal_span.send_duration < kObservedRoundTripCount * stall_.get_round_trip_time() + kMinObservationTime)
      return;
    if (signal_span.get_loss_fraction() > kMaxUntestedLoss) return start_backoff(now, signal_span);
    loss_.accept_as_random(signal_span, /*is_tested=*/false);
  }

  void start_backoff(Instant now, const DeliverySpan& signal_span) {
    backoff_.emplace(now, signal_span, delay_,
                     loss_.is_tested() || delay_.is_elevated() || capacity_ ? get_verified_loss() : 0, usual_rate_,
                     get_known_bottleneck(), loss_.has_outages());
    capacity_before_backoff_ = capacity_;
    probe_.reset();
    probe_end_time_ = kDistantPast;
    loss_.restart_run();
    continue_backoff(now, Backoff::Outcome::kPending);
    update_limits(now);
  }

  void continue_backoff(Instant now, Backoff::Outcome outcome) {
    const bool was_suspected = now - suspicion_time_ < kSuspicionPeriod || capacity_before_backoff_.has_value();
    std::optional<DataRate> throughput = backoff_->get_confirmed_throughput();
    // While the evidence is uncertain, pacing alone protects audio from video, but not from other audio.
    if (!backoff_->is_certain() && throughput > shedder_.get_offered_rate(kAllAudioLimit)) throughput.reset();
    if (outcome == Backoff::Outcome::kRelieved && (was_suspected || backoff_->has_seen_queue()))
      throughput = backoff_->get_throughput();
    const Priority previous_protection = protected_limit_;
    const std::optional<DataRate> previous_capacity = capacity_;
    if (throughput) {
      capacity_ = std::max(*throughput, kMinPacingRate);
      former_rate_ = std::max(former_rate_, usual_rate_);
      policer_time_ = backoff_->has_seen_queue() ? kDistantPast : now;
    } else {
      capacity_ = capacity_before_backoff_;
    }
    if (is_trunk_ && outcome == Backoff::Outcome::kPending) reduce_audio_protection(now);

    if (outcome != Backoff::Outcome::kPending) {
      if (outcome == Backoff::Outcome::kRelieved) {
        suspicion_time_ = now;
        if (backoff_->get_overflow_delay() > 0us) delay_.set_known_queue_limit(backoff_->get_overflow_delay());
        if (!backoff_->has_seen_queue() && throughput)
          loss_.bound_random_loss(backoff_->get_test_span().get_loss_fraction());
      }
      if (outcome == Backoff::Outcome::kIndependent) {
        loss_.accept_as_random(backoff_->get_test_span(), /*is_tested=*/true);
        if (delay_.is_elevated()) delay_.raise_base_delay();
      }
      backoff_.reset();
      delay_.restart_period();
      backoff_end_time_ = now;
      update_limits(now);
      failed_probe_count_ = 0;
      schedule_probe(now);
    } else if (capacity_ != previous_capacity || protected_limit_ != previous_protection) {
      update_limits(now);
    }
  }

  void reduce_audio_protection(Instant now) {
    const Duration duration = backoff_->get_round_count() > 1 ? now - backoff_->get_start_time() : 0us;

    if (duration > kNewAudioProtectionTime && backoff_->has_failed_to_carry(protected_rate_ * kDrainingAudioHeadroom))
      protected_limit_ = std::min(protected_limit_, kEstablishedAudioLimit);
    if (duration > kEstablishedAudioProtectionTime &&
        backoff_->has_failed_to_carry(shedder_.get_offered_rate(kEstablishedAudioLimit)))
      protected_limit_ = 0;
  }

  void schedule_probe(Instant now) {
    const Duration interval = get_probe_interval(shedder_.get_limit(), failed_probe_count_);
    next_probe_time_ = now + random_.draw_duration(interval * 3 / 4, interval * 5 / 4);
  }

  // signal_span is null if the probe ended without congestion.
  void end_probe(Instant now, const DeliverySpan* signal_span) {
    if (signal_span) {
      const DataRate throughput = signal_span->get_throughput(get_verified_loss());
      capacity_ = std::min(*capacity_, std::max({throughput, probe_->get_validated_rate(),
                                                 shedder_.get_required_budget() * (1 / kHoldPacingGain)}));
      if (is_policed_) policer_time_ = delay_.has_signal() ? kDistantPast : now;
      loss_.restart_run();
      delay_.restart_period();
    }
    probe_.reset();
    probe_end_time_ = now;
    ++failed_probe_count_;
    schedule_probe(now);
    update_limits(now);
  }

  void update_rates(Instant now) {
    former_rate_ =
        former_rate_ * std::max(1 - to_seconds(now - rate_update_time_) / to_seconds(kFormerRateMemory), 0.0);
    if (!is_stalled_ && !backoff_) {
      const double weight = std::min(to_seconds(now - rate_update_time_) / to_seconds(kUsualRateAveragingTime), 1.0);
      usual_rate_ += (shedder_.get_cost(shedder_.get_limit()) - usual_rate_) * weight;
      usual_audio_cost_ +=
          (shedder_.get_cost(std::min(shedder_.get_limit(), kAllAudioLimit)) - usual_audio_cost_) * weight;
    }
    rate_update_time_ = now;
    const bool is_congested = backoff_ || is_stalled_ || now - backoff_end_time_ < kDeliveryDeadline;
    const bool has_backlog = capacity_ && !is_congested && min_queued_bytes_ > get_tolerated_backlog(*capacity_);
    min_queued_bytes_ = queued_bytes_;
    shedder_.update_rates(now, get_random_loss_fraction(), is_congested, has_backlog ? *capacity_ : DataRate());
    if (capacity_ && !backoff_) update_probing(now);
    update_limits(now);
  }

  void update_probing(Instant now) {
    const DataRate goal = std::max(shedder_.get_cost(kNoPriorityLimit) * kProbeGoalHeadroom, former_rate_);
    if (*capacity_ >= goal && shedder_.get_limit() == kNoPriorityLimit && (probe_ || now >= next_probe_time_)) {
      probe_.reset();
      probe_end_time_ = kDistantPast;
      capacity_.reset();
    } else if (probe_ && probe_->has_timed_out(now)) {
      end_probe(now, nullptr);
    } else if (!probe_ && now >= next_probe_time_ && !is_stalled_ &&
               (!delay_.is_elevated() || now >= next_probe_time_ + kMaxProbeDeferral)) {
      loss_.restart_run();
      probe_start_queue_delay_ = delay_.get_smoothed_queue_delay();
      probe_.emplace(now, shedder_.get_cost(shedder_.get_limit()), *capacity_, stall_.get_round_trip_time(),
                     is_policed_                ? CapacityProbe::Pace::kCautious
                     : failed_probe_count_ == 0 ? CapacityProbe::Pace::kFast
                                                : CapacityProbe::Pace::kNormal);
    }
  }

  void update_limits(Instant now) {
    update_protected_limit();
    shedder_.update_limit(now, capacity_ ? std::optional(*capacity_ * kHoldPacingGain) : std::nullopt,
                          protected_limit_);
    is_policed_ = now - policer_time_ < kPolicerMemory;
    if (is_policed_)
      smoothing_rate_ = std::max(shedder_.get_cost(kNoPriorityLimit) * kProbeGoalHeadroom, kMinPacingRate);

    protected_rate_ = shedder_.get_offered_rate(protected_limit_);
    if (probe_) {
      tolerance_ = get_probe_tolerance(shedder_.get_limit(), is_trunk_, is_policed_);
    } else if (capacity_) {
      tolerance_ = get_hold_tolerance(shedder_.get_marginal_priority(), is_trunk_, is_policed_);
    } else {
      tolerance_ = get_unlimited_tolerance(shedder_.get_marginal_priority());
    }
    tolerance_.delay.threshold += get_transmission_allowance();
  }

  // On a link's own bottleneck, a video datagram's transmission time is part of its delay.
  Duration get_transmission_allowance() const {
    return capacity_ && !is_trunk_ && shedder_.get_limit() > kAllAudioLimit ? capacity_->get_time_for(kMaxPayloadSize)
                                                                            : 0us;
  }

  const bool is_trunk_;
  bool is_stalled_ = false;
  bool is_policed_ = false;
  Random random_;
  DelayMonitor delay_;
  LossMonitor loss_;
  StallDetector stall_;
  LoadShedder shedder_;
  Tolerance tolerance_ = get_unlimited_tolerance(0);
  std::optional<LinkFeedback> previous_feedback_;
  // Reported by acknowledgements without a newer datagram.
  DeliverySpan pending_span_;

  // At most one of backoff_ and probe_ is set, and probe_ only with capacity_.
  std::optional<DataRate> capacity_;
  std::optional<DataRate> capacity_before_backoff_;
  std::optional<Backoff> backoff_;
  std::optional<CapacityProbe> probe_;

  // Priorities below this are neither shed nor paced below their cost.
  Priority protected_limit_ = kAllAudioLimit;
  DataRate protected_rate_;

  DataRate usual_audio_cost_;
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
void CongestionController::prefetch_state() const { prefetch_object(*implementation_); }
bool CongestionController::is_stalled() const { return implementation_->is_stalled(); }
bool CongestionController::is_policed() const { return implementation_->is_policed(); }
DataRate CongestionController::get_probe_rate() const { return implementation_->get_probe_rate(); }
double CongestionController::get_random_loss_fraction() const { return implementation_->get_random_loss_fraction(); }
std::optional<DataRate> CongestionController::get_capacity() const { return implementation_->get_capacity(); }
Priority CongestionController::get_priority_limit() const { return implementation_->get_priority_limit(); }

}  // namespace wovenline
