// The rate of one direction of a caller's last mile. docs/congestion.md explains the method. Rates are in IP bytes.
#pragma once

#include "link/link_feedback.h"
#include "link/rate/access_delay_detector.h"
#include "link/rate/access_loss_detector.h"
#include "link/rate/access_prober.h"
#include "link/rate/cross_traffic_detector.h"
#include "link/rate/frame_smoother.h"
#include "link/rate/saturation_detector.h"
#include "link/rate/shared_link_limiter.h"

namespace wovenline {

// What the call would send without a limit.
struct AccessDemand {
  // Original audio with its retransmissions, headers, acknowledgements and control messages.
  DataRate essential_rate;
  // The same at the highest audio rate so far. Loss before this link does not lower it.
  DataRate peak_essential_rate;
  // The same while the caller speaks, if its audio has recently paused. Otherwise zero.
  DataRate speech_rate;
  // The copies of audio that take precedence over video, and all that the repair policy asks for.
  DataRate reserved_copy_rate;
  DataRate copy_rate;
  // Of all video, and of the layers that are being sent.
  DataRate video_rate;
  DataRate carried_video_rate;
  // The bytes by which the largest recent frames have exceeded the mean rate of video.
  double key_frame_bytes = 0;
  // What a failover could add. A link is probed up to that, even if it has shown no limit.
  DataRate recovery_rate;
  // The call sends next to nothing, so its throughput says nothing about the capacity.
  bool is_muted = false;
};

struct AccessRate {
  // Bounds every byte. Zero means unpaced.
  DataRate pacing_rate;
  // Padding should fill the pacing rate.
  bool is_probing = false;
  // Set while a queue makes audio late: the time that a datagram would wait in it.
  Duration late_queue_delay{};
};

class AccessRateController {
 public:
  explicit AccessRateController(uint64_t seed) : prober_(seed) {}

  void record_feedback(Instant now, const LinkFeedback& feedback, Duration base_round_trip_time);
  // What the caller's other links sent through the same bottleneck counts as this link's throughput.
  void record_external_bytes(Instant now, size_t size);
  // Feedback on the datagrams that were sent until now yields no signal.
  void discard_pending_feedback(Instant now) { signal_time_ = now; }
  // Video is waiting because acknowledgements are late.
  void record_late_feedback(Instant now) { smoother_.record_late_feedback(now); }
  // Takes over what another link has measured of the same last mile.
  void adopt_capacity(Instant now, DataRate capacity);
  // As above for a guess, which pulses should correct soon.
  void guess_capacity(Instant now, DataRate capacity) {
    adopt_capacity(now, capacity);
    prober_.postpone_pulses(now, /*has_capacity_changed=*/true);
  }
  // bytes_in_flight were sent after the newest acknowledged datagram.
  AccessRate update_rate(Instant now, const AccessDemand& demand, size_t bytes_in_flight);

  // nullopt while the link has shown no limit that matters to the call.
  std::optional<DataRate> get_capacity() const { return is_limited_ ? std::optional(capacity_) : std::nullopt; }
  // The capacity, or without one the highest throughput so far.
  DataRate get_proven_rate() const { return capacity_; }
  // The highest recent throughput between two samples.
  DataRate get_burst_rate() const { return burst_rate_; }
  // What decides the rate of video. It differs from get_capacity in that a reduction for loss counts only once the
  // loss has proven to depend on the rate, and that the limit of a shared link applies.
  std::optional<DataRate> get_confirmed_capacity() const;
  // Whether each acknowledgement is needed as a sample of its own.
  bool is_measuring() const { return prober_.is_active() || delay_.has_queue(); }
  bool has_cross_traffic() const { return has_cross_traffic_; }
  // The bottleneck drops datagrams without queueing them first.
  bool is_policed() const { return is_limited_ && is_policed_; }
  double get_random_loss_fraction() const { return loss_.get_random_loss_fraction(); }
  // The smoothed queue beyond the mean of the jitter.
  Duration get_standing_queue_delay() const { return delay_.get_smoothed_queue_delay() - 2 * get_jitter(); }
  Duration get_datagram_time() const { return delay_.get_datagram_time(); }
  Duration get_jitter() const { return delay_.get_jitter(); }

 private:
  // Runs from a signal until the datagrams that were in flight at that time have been reported.
  struct Measurement {
    AccessSample start;
    AccessSample signal;
    DataRate min_capacity;
    // It ends early with the queue.
    bool needs_queue = false;
    DataRate max_capacity;
  };
  // Checks whether loss falls with the rate.
  struct LossTest {
    std::optional<DataRate> former_capacity;
    double loss_fraction = 0;
    bool is_repeated = false;
    DataRate delivery_rate;
    // The last sample at the former rate.
    AccessSample start;
  };

  AccessPathState get_path_state(Instant now) const;
  void process_sample(Instant now, const AccessSample& previous, const AccessPathState& path);
  void restart_detection();
  bool had_spare_capacity(Instant now) const;
  void detect_saturation(Instant now, const AccessSpan& span);
  void raise_saturated_capacity(Instant now, Duration elapsed);
  bool tolerates_queue(Instant now) const;
  void raise_capacity(Instant now);
  void detect_congestion(Instant now, const AccessSample& previous);
  void detect_excess_loss(Instant now, const AccessSample& previous);
  bool is_own_queue(Instant now, const AccessSpan& span) const;
  void start_measurement(Instant now, const Measurement& measurement);
  void continue_measurement(Instant now);
  void continue_loss_test(Instant now);
  DataRate get_min_lossy_capacity() const;

  void update_probing(Instant now);
  void apply_probe_result(Instant now, const AccessProbeResult& result);
  AccessRate get_drain_rate(Instant now, size_t bytes_in_flight) const;
  // The queue that jitter cannot explain.
  Duration get_excess_delay() const { return delay_.get_queue_delay() - 4 * get_jitter(); }

  AccessSample totals_;
  AccessSample sample_;
  // The start of the span whose throughput may raise the capacity.
  AccessSample throughput_start_;
  // External bytes that were sent after sample_, up to that time.
  uint64_t external_bytes_ = 0;
  Instant external_time_ = kDistantPast;
  AccessDemand demand_;
  DataRate capacity_;
  DataRate burst_rate_;
  // The throughput of a link that audio alone has filled, until it holds the audio twice or is seen to be shared.
  std::optional<DataRate> saturated_rate_;
  bool is_limited_ = false;
  bool is_policed_ = false;
  // As of the newest sample.
  bool has_cross_traffic_ = false;
  Instant signal_time_ = kDistantPast;
  // The start of the span whose throughput may disprove saturated_rate_.
  AccessSample saturation_sample_;
  Instant saturation_start_time_ = kDistantPast;
  Instant saturation_time_ = kDistantPast;
  // Until then, a queue may remain from before adopt_capacity.
  Instant replay_end_time_ = kDistantPast;
  Instant spare_capacity_time_ = kDistantPast;
  Instant drain_end_time_ = kDistantPast;
  AccessDelayDetector delay_;
  AccessLossDetector loss_;
  CrossTrafficDetector cross_traffic_;
  SaturationDetector saturation_;
  SharedLinkLimiter shared_link_;
  FrameSmoother smoother_;
  AccessProber prober_;
  std::optional<Measurement> measurement_;
  std::optional<LossTest> loss_test_;
};

}  // namespace wovenline
