#pragma once

#include "link/congestion/delivery_span.h"

namespace wovenline {

// When loss above the random loss counts as congestion.
struct LossTolerance {
  // The rise of the loss fraction that is detected at all.
  double detected_increase = 0;
  // A smaller rise for a shorter time is accepted: it is what a probe causes.
  double brief_increase = 0;
  Duration brief_duration{};
  // Behind a policer, intermittent loss counts too, and loss becomes verified only by accept_as_random.
  bool is_policed = false;
};

// Estimates random loss, and detects a lasting rise above it with a cumulative sum of log-likelihood ratios (CUSUM).
// Each interval adds a bounded amount, so an outage, which one acknowledgement reports whole, raises no signal.
class LossMonitor {
 public:
  void add_sample(const DeliverySpan& span, const LossTolerance& tolerance);
  // Records that the loss of span is not caused by the sending rate. is_tested: a lower rate has shown so.
  void accept_as_random(const DeliverySpan& span, bool is_tested);
  void bound_random_loss(double max_loss_fraction);
  // Discards the suspect run without learning from it.
  void restart_run();

  double get_random_loss_fraction() const { return mean_loss_; }
  // The loss that is accepted as random. It follows get_random_loss_fraction upward only slowly.
  double get_verified_loss_fraction() const { return verified_loss_; }
  // Severe loss has ended by itself more than once in the last seconds.
  bool has_outages() const { return outage_count_ > 1; }
  void forget_outages() { outage_count_ = 0; }
  bool is_tested() const { return is_tested_; }
  // The evidence is halfway to a signal.
  bool is_suspect() const;
  bool has_signal() const;
  // The suspect run without its first interval, which may predate the rise.
  const DeliverySpan& get_suspect_span() const { return suspect_span_; }

 private:
  void learn_loss(const DeliverySpan& span);

  DeliverySpan interval_;
  DeliverySpan first_suspect_interval_;
  DeliverySpan suspect_span_;
  double score_ = 0;
  double outage_count_ = 0;
  bool has_severe_interval_ = false;
  double mean_loss_ = 0;
  double verified_loss_ = 0;
  // How much of the averaging window mean_loss_ covers, from 0 to 1.
  double window_fill_ = 0;
  // The window began with a test, whose short sample the following ones correct in both directions.
  bool is_refining_ = false;
  bool is_tested_ = false;
  LossTolerance tolerance_;
};

}  // namespace wovenline
