#pragma once

#include "link/rate/access/packet_limit_detector.h"
#include "link/rate/access/queue_classifier.h"

namespace wovenline {

// Bounds the rate behind a bottleneck that an own queue does not reveal: a policer, a short queue, or a link that other
// calls share. It tells those from random loss and from TCP by experiment: it lowers the rate, and keeps the limit only
// if the loss or the queue falls with it. Calls that share a link get the signal together, and so test together.
// If most of the media still arrives, the first round only paces it, since bursts alone can overflow a bottleneck.
class OverloadLimiter {
 public:
  void record_feedback(const LinkFeedback& feedback, const AccessMeasurement& measurement,
                       const QueueClassifier& queue);
  // The loss of the datagrams that were sent until now is explained.
  void discard_pending_loss(Instant now);

  // nullopt without a bound.
  std::optional<DataRate> get_limit() const { return test_ ? test_->rate : limit_; }
  // Without a test that is likely to find random loss, which must not stop a layer.
  std::optional<DataRate> get_confirmed_limit() const {
    return test_ && test_->signal != Signal::kLoss ? test_->rate : limit_;
  }
  // A queue has measured the capacity, which answers a test at a higher rate.
  void record_capacity(Instant now, DataRate capacity);
  bool is_testing() const { return test_.has_value(); }
  bool is_in_pacing_round() const { return test_ && test_->is_pacing_round; }
  // Whether the bottleneck has recently dropped datagrams, or is suspected to.
  bool has_overflowed(Instant now) const;
  // Whether that loss came without a queue.
  bool is_policed(Instant now) const {
    return test_ ? test_->signal == Signal::kLoss : is_policed_ && has_overflowed(now);
  }
  // Whether a frame has recently lost several datagrams, so that the queue may be shorter than a frame.
  bool has_lost_burst(Instant now) const;
  // Whether the bottleneck counts packets, so that smaller datagrams would do harm.
  bool counts_packets() const { return counts_packets_; }
  double get_random_loss_fraction() const { return random_loss_fraction_; }

 private:
  // Consecutive feedback.
  struct Run {
    Instant start_time = kNever;
    Instant end_time;
    double delivered_bytes = 0;
    double lost_bytes = 0;
    // See PacketLimitDetector::take_irregular_outage_bytes.
    double outage_bytes = 0;
    int sample_count = 0;
    int lossy_sample_count = 0;

    void append_sample(const Run& sample);
    double get_loss_fraction() const { return lost_bytes / std::max(delivered_bytes + lost_bytes, 1.0); }
    DataRate get_delivery_rate() const { return DataRate::from_bytes(delivered_bytes, end_time - start_time); }
    DataRate get_send_rate() const { return DataRate::from_bytes(delivered_bytes + lost_bytes, end_time - start_time); }
  };
  enum class Signal : uint8_t { kLoss, kLossBehindQueue, kLongSharedQueue };
  struct Test {
    Signal signal;
    // Of further reductions before the signal counts as independent of the rate.
    int remaining_round_count = 0;
    DataRate rate;
    // What the previous rate gave.
    Run reference;
    bool is_first_round = true;
    // rate is above the rate in use, so the round only spreads frames in time.
    bool is_pacing_round = false;
  };

  // Without video, a limit could only remove the repair of audio.
  bool limits_only_repair(const AccessDemand& demand) const {
    return demand.carried_video_rate == DataRate() && !limit_;
  }
  void detect_packet_limit(const LinkFeedback& feedback, const AccessMeasurement& measurement);
  void detect_long_queue(const AccessMeasurement& measurement);
  void detect_excess_loss(const Run& sample, const AccessMeasurement& measurement, const QueueClassifier& queue);
  void learn_random_loss(double loss_fraction);
  void record_pulse_sample(Instant now, const Run& sample);
  void start_loss_test(const AccessMeasurement& measurement);
  void start_round(Test& test, const AccessMeasurement& measurement, double gain);
  void evaluate_round(Test& test, const AccessMeasurement& measurement);
  void evaluate_pacing_round(const Test& test, const AccessMeasurement& measurement);
  void evaluate_queue_round(Test& test, const AccessMeasurement& measurement);
  void evaluate_loss_round(Test& test, const AccessMeasurement& measurement);
  void set_limit(Instant now, std::optional<DataRate> limit);
  void raise_limit(Instant now, Duration elapsed, bool is_nearly_full);
  void set_random_loss_fraction(double fraction);

  // Feedback that is too short for a sample yet.
  Run pending_;
  // The samples of the test's round, or since excess_loss_ was zero.
  Run run_;
  // A CUSUM statistic of the loss beyond the random loss.
  double excess_loss_ = 0;
  double random_loss_fraction_ = 0;
  // That the fraction averages. It starts above zero, so that one early loss does not dominate.
  double random_sample_count_ = 30;
  std::optional<Test> test_;
  std::optional<DataRate> limit_;
  Instant min_send_time_ = kDistantPast;
  // When a queue last measured the capacity.
  Instant capacity_time_ = kDistantPast;
  Instant loss_time_ = kDistantPast;
  Instant burst_loss_time_ = kDistantPast;
  Instant overflow_time_ = kDistantPast;
  // When a bottleneck that had overflowed last dropped part of a pulse.
  Instant pulse_loss_time_ = kDistantPast;
  // When a long queue last stood that a test had not shortened.
  Instant unresponsive_queue_time_ = kDistantPast;
  // When the standing delay last exceeded that of a drained queue.
  Instant standing_queue_time_ = kDistantPast;
  // The standing delay at the last signal of loss, at the last that a test confirmed, and at the last such signal whose
  // queue has drained since. Zero without a queue.
  Duration signal_delay_{};
  Duration confirmed_delay_{};
  Duration full_queue_delay_{};
  PacketLimitDetector packet_limit_;
  // When it last reported a rate.
  Instant packet_limit_time_ = kDistantPast;
  bool is_policed_ = false;
  bool counts_packets_ = false;
  // The outages have returned with the rate.
  bool holds_packet_limit_ = false;
};

}  // namespace wovenline
