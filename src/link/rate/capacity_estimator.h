#pragma once

#include "link/rate/congestion_detector.h"

namespace wovenline {

// Loss up to this is taken for random without a test. If it is a bottleneck's, its repair raises it further.
inline constexpr double kMaxUntestedLoss = 0.16;

struct RateNeeds {
  // The least that must arrive for the admitted audio.
  DataRate audio_rate;
  // What all offered media would cost.
  DataRate media_cost;
  Duration round_trip_time{};
};

// Finds the capacity of a region pair, and the rate at which its lanes may send together. See docs/congestion.md.
class CapacityEstimator {
 public:
  // Starts from the capacity that another estimator has found, which may be zero.
  void adopt_capacity(Instant now, DataRate capacity);
  void update_estimate(Instant now, const LanePool& pool, const RateNeeds& needs);

  // Zero while unlimited.
  DataRate get_send_rate() const;
  // Before random loss. Zero until a bottleneck is confirmed.
  DataRate get_capacity() const { return capacity_; }
  // What can arrive. It is known from the start of a backoff, and zero while unlimited.
  DataRate get_deliverable_rate() const;
  double get_path_loss() const { return path_loss_; }
  // Beyond the path's own delay.
  Duration get_queue_delay() const { return queue_delay_; }
  bool is_policed() const { return is_policed_; }
  bool is_competing() const { return phase_ == Phase::kCompete; }
  bool is_backing_off() const { return phase_ == Phase::kBackoff; }
  bool is_probing() const { return phase_ == Phase::kProbe; }
  // When a backoff last found the delay and the loss to be those of the path.
  Instant get_lossy_path_time() const { return lossy_path_time_; }
  bool needs_reports() const { return phase_ != Phase::kUnlimited || detector_.has_evidence(); }

 private:
  enum class Phase : uint8_t {
    kUnlimited,
    // The rate is below what arrived during a signal. That drains a queue, and shows whether the rate was the cause.
    kBackoff,
    kHold,
    // Padding raises the rate until a signal, or until all media fits.
    kProbe,
    // Other traffic, such as TCP, keeps a long queue and takes what the trunks yield. So delay is no signal.
    kCompete,
  };
  struct Backoff {
    Delivery signal;
    // The best measurement of what the congested path delivers.
    DataRate delivered_rate;
    DataRate previous_capacity;
    Duration start_queue_delay{};
    Duration max_queue_delay{};
    // The queue delay at the start of the running test, which covers test_range.
    Duration test_queue_delay{};
    SampleRange test_range;
    // The signal has disproved the previous verdict.
    bool is_confirmed = false;
    bool is_repeated = false;
  };

  bool has_queue() const;
  void enter_phase(Instant now, Phase phase);
  CongestionThresholds get_thresholds() const;
  DataRate add_path_loss(DataRate delivered_rate) const;
  void track_path_delay(Instant now, const LanePool& pool);
  void track_path_loss(Instant now, const LanePool& pool);
  void start_backoff(Instant now, const LanePool& pool, const Delivery& signal);
  void retest_lossy_path(Instant now, const LanePool& pool);
  bool is_signal_refuted(Instant now, const LanePool& pool) const;
  void continue_backoff(Instant now, const LanePool& pool);
  bool needs_larger_sample(Instant now, const Delivery& test) const;
  bool may_be_lossy_path() const;
  void judge_test(Instant now, const Delivery& test, bool is_growing, bool has_grown);
  bool is_bottleneck_confirmed(const Delivery& test) const;
  void finish_backoff(Instant now, const Delivery& test, bool is_bottleneck);
  bool is_loss_independent(const Delivery& test) const;
  void continue_hold(Instant now, const LanePool& pool);
  void continue_probe(Instant now, const LanePool& pool);
  void end_probe(Instant now, const Delivery& signal);

  Phase phase_ = Phase::kUnlimited;
  Instant phase_start_time_ = kDistantPast;
  Instant update_time_ = kDistantPast;
  CongestionDetector detector_;
  RateNeeds needs_;
  DataRate capacity_;
  bool is_policed_ = false;
  DataRate peak_capacity_;
  // The loss and the queue delay that sending less does not remove.
  double path_loss_ = 0;
  Duration path_delay_{};
  // The last backoff allows path_loss_ to rise to this.
  double tested_loss_ = 0;
  // Set if the last backoff found a lossy path in place of a known bottleneck.
  std::optional<DataRate> retest_send_rate_;
  // The last backoff that found no bottleneck.
  Instant lossy_path_time_ = kDistantPast;
  Delivery lossy_path_test_;
  Duration queue_delay_{};
  // The last change of a long delay. That of a longer path is constant.
  Duration long_queue_delay_{};
  Instant queue_change_time_ = kDistantPast;
  Backoff backoff_;
  DataRate probe_rate_;
  DataRate probe_start_capacity_;
  double probe_start_loss_ = 0;
  int failed_probe_count_ = 0;
};

}  // namespace wovenline
