// The state of a CongestionController. congestion_controller.cc dispatches feedback and timers; controller_backoff.cc,
// controller_probing.cc, controller_pacing.cc and controller_sharing.cc define the other methods.
#pragma once

#include "common/random.h"
#include "link/congestion/audio_guard.h"
#include "link/congestion/audio_reporter.h"
#include "link/congestion/busy_period.h"
#include "link/congestion/capacity_probe.h"
#include "link/congestion/collapse_detector.h"
#include "link/congestion/congestion_controller.h"
#include "link/congestion/signal_monitor.h"
#include "link/congestion/stall_detector.h"

namespace wovenline {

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

  void record_offered_message(Priority priority, size_t size) {
    shedder_.record_offered_message(priority, size);
    if (priority < std::min(shedder_.get_limit(), kEstablishedAudioLimit)) established_audio_bytes_[0] += size;
    reporter_.record_offered_message(priority, size);
  }

  void record_sent_datagram(Instant now, size_t size, size_t padding_size) {
    shedder_.record_sent_bytes(size - padding_size);
    stall_.record_send(now);
  }

  void record_local_stall(Instant now, Duration duration) {
    stall_.record_local_stall(now);
    delay_.record_local_stall(duration);
  }

  void record_feedback(Instant now, const LinkFeedback& feedback);
  void update_state(Instant now, size_t queued_bytes);
  std::optional<DataRate> get_pacing_rate() const;
  std::optional<DataRate> get_audio_pacing_rate() const;
  DataRate get_probe_rate() const {
    if (is_stalled_) return {};
    if (reporter_.is_probing()) return reporter_.get_send_rate();
    return probe_ ? probe_->get_rate() : DataRate();
  }
  bool is_stalled() const { return is_stalled_; }
  bool is_policed() const { return backoff_ ? !backoff_->has_seen_queue() : is_policed_; }
  double get_random_loss_fraction() const {
    return std::min(is_policed_ && capacity_ ? get_verified_loss() : loss_.get_random_loss_fraction(), kMaxRandomLoss);
  }
  std::optional<DataRate> get_capacity() const { return capacity_; }
  Priority get_priority_limit() const { return shedder_.get_limit(); }

  BottleneckSummary get_summary() const;
  void set_shared_summary(Instant now, const BottleneckSummary& summary) {
    shared_ = summary;
    shared_time_ = now;
  }
  std::optional<AudioReport> take_audio_report() { return reporter_.take_report(); }
  void set_audio_allowance(Instant now, const AudioAllowance& allowance);
  Duration get_min_batch_delay() const;

 private:
  static constexpr Duration kRateUpdateInterval = 100ms;  // Three video frames.
  // A paced backlog drains within this time.
  static constexpr Duration kSmoothingDrainTime = 200ms;
  // Pacing just below the capacity keeps bursts in the link's own queue, where audio overtakes them.
  static constexpr double kHoldPacingGain = 0.96;
  static constexpr Duration kLongStall = 70ms;  // With the stall timeout, above two full queues of 50 ms.
  static constexpr DataRate kMinTestedRate = DataRate::from_kbit_s(30);  // Half an audio flow.
  // The bottleneck is forgotten once probing has reached this multiple of the demand.
  static constexpr double kProbeGoalHeadroom = 1.4;

  bool has_media() const { return shedder_.get_offered_rate(shedder_.get_limit()) >= kMinTestedRate; }
  // has_media also counts the remembered rates of shed video, which outlast the flows that routing has moved away.
  bool is_sending_media() const { return has_media() && shedder_.get_admitted_rate() >= kMinTestedRate; }
  const Backoff* get_backoff() const { return backoff_ ? &*backoff_ : nullptr; }
  double get_verified_loss() const { return loss_.get_verified_loss_fraction(); }
  DataRate get_carried_cost() const { return shedder_.get_cost(shedder_.get_limit()); }
  DataRate get_min_pacing_rate() const {
    if (reporter_.is_limited())
      return reporter_.get_min_pacing_rate(DataRate::from_bytes(queued_bytes_, kAudioReportInterval));
    return audio_.get_min_pacing_rate(get_random_loss_fraction(), get_backoff());
  }

  // The averages lag behind the audio that a failover moves to this trunk, which must not wait for them.
  DataRate get_takeover_rate() const;
  DataRate get_draining_rate() const { return usual_rate_ + DataRate::from_bytes(queued_bytes_, kSmoothingDrainTime); }
  // Copies of audio precede the video of other trunks too, which yield to the queue that the copies cause.
  DataRate get_copy_allowance() const;
  // As after a failover.
  bool has_load_jumped() const;
  bool expects_bottleneck() const { return capacity_ || shared_.has_bottleneck; }

  // On a link's own bottleneck, a video datagram's transmission time is part of its delay.
  Duration get_transmission_allowance() const;
  // Tells congestion that the media alone would cause from a probe's own.
  bool is_capacity_fall(const DeliverySpan& signal_span) const;
  void handle_signal(Instant now, const DeliverySpan& span);
  // Starts or corrects a backoff on evidence that cannot wait for a signal. span is not filtered for outages.
  void check_overload(Instant now, Instant send_time, const DeliverySpan& span);
  void start_backoff(Instant now, const DeliverySpan& signal_span);
  bool is_backoff_conclusive(Instant now, Backoff::Outcome outcome) const;
  void continue_backoff(Instant now, Backoff::Outcome outcome);
  void schedule_probe(Instant now);
  void start_probe(Instant now);
  void cancel_probe();
  // The capacity may fall to what the probe measured, but not so far that media is shed.
  void fail_probe(Instant now, const DeliverySpan& signal_span);
  void end_probe(Instant now);
  void update_probing(Instant now);
  void update_rates(Instant now);
  // After a pause, video resumes at a rate that rises until its backlog has drained.
  void start_resumption(Instant now, std::optional<DataRate> start_rate);
  void update_resumption(Instant now);
  // A trunk that takes over flows from another must not find their bottleneck by overloading it.
  void adopt_shared_bottleneck(Instant now);
  // Another trunk's backoff has not ended the congestion, so this one may have accepted its loss as random.
  void yield_to_congested_trunk(Instant now);
  // The tolerances order the trunks' layers only slowly, so a trunk also gives up what a lower layer elsewhere lacks.
  void yield_to_lower_layer(Instant now);
  void measure_layers();
  void update_audio_report(Instant now);
  // Under an audio limit the trunk runs no backoff or probe, which would measure only its share of the overload.
  void follow_audio_allowance(Instant now, bool was_limited);
  void update_limits(Instant now);
  Tolerance get_tolerance() const;
  const bool is_trunk_;
  bool is_stalled_ = false;
  // Video waited for lagging acknowledgements, and its backlog has not drained yet.
  bool is_resuming_ = false;
  bool is_policed_ = false;
  Random random_;
  SignalMonitor signals_;
  DelayMonitor& delay_ = signals_.get_delay();
  LossMonitor& loss_ = signals_.get_loss();
  CollapseDetector collapse_;
  BusyPeriod busy_period_;
  StallDetector stall_;
  LoadShedder shedder_;
  AudioGuard audio_;
  AudioReporter reporter_;
  // capacity_ as of the last rate update, so that a summary does not change with each acknowledgement.
  DataRate summary_capacity_;
  // The rates of video in this trunk's summary.
  BottleneckSummary layers_;
  BottleneckSummary shared_;
  Instant shared_time_ = kDistantPast;

  // At most one of backoff_ and probe_ is set, and probe_ only with capacity_.
  std::optional<DataRate> capacity_;
  std::optional<DataRate> capacity_before_backoff_;
  std::optional<Backoff> backoff_;
  std::optional<CapacityProbe> probe_;

  Duration stall_duration_{};
  double initial_resume_gain_ = 1;
  Instant resume_time_ = kDistantPast;
  double resume_gain_ = 1;
  Duration probe_start_queue_delay_{};
  DataRate smoothing_rate_;
  DataRate usual_rate_;
  DataRate former_rate_;
  // Offered in the present and the previous kRateUpdateInterval.
  std::array<size_t, 2> established_audio_bytes_{};
  size_t queued_bytes_ = 0;
  size_t min_queued_bytes_ = 0;
  int failed_probe_count_ = 0;
  Instant rate_update_time_;
  Instant next_probe_time_ = kNever;
  Instant backoff_end_time_ = kDistantPast;
  Instant probe_end_time_ = kDistantPast;
  Instant layer_yield_time_ = kDistantPast;
  Instant suspicion_time_ = kDistantPast;
  Instant policer_time_ = kDistantPast;
};

}  // namespace wovenline
