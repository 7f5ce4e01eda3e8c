#pragma once

#include "link/congestion/delivery_span.h"

namespace wovenline {

// Estimates random loss, and detects a lasting rise above it with a cumulative sum of log-likelihood ratios (CUSUM).
// Each interval adds a bounded amount, so an outage, which one acknowledgement reports whole, raises no signal.
class LossMonitor {
 public:
  // detected_increase is the rise of the loss fraction that the test looks for.
  // Behind a policer, loss becomes verified only by accept_as_random.
  void add_sample(const DeliverySpan& span, double detected_increase, bool is_policed);
  // Records that the loss of span is not caused by the sending rate. is_tested: a lower rate has shown so.
  void accept_as_random(const DeliverySpan& span, bool is_tested);
  // Lowers the estimate to what the loss of span allows.
  void bound_random_loss(const DeliverySpan& span);
  // Discards the suspect run without learning from it.
  void restart_run();

  double get_random_loss_fraction() const { return mean_loss_; }
  // The loss that is accepted as random. It follows get_random_loss_fraction upward only slowly.
  double get_verified_loss_fraction() const { return verified_loss_; }
  bool is_tested() const { return is_tested_; }
  bool is_suspect() const { return score_ > 0; }
  bool has_signal() const;
  // The suspect run without its first interval, which may predate the rise.
  const DeliverySpan& get_suspect_span() const { return suspect_span_; }

 private:
  void learn_loss(const DeliverySpan& span);

  DeliverySpan interval_;
  DeliverySpan first_suspect_interval_;
  DeliverySpan suspect_span_;
  double score_ = 0;
  double mean_loss_ = 0;
  double verified_loss_ = 0;
  // How much of the averaging window mean_loss_ covers, from 0 to 1.
  double window_fill_ = 0;
  // The window began with a test, whose short sample the following ones correct in both directions.
  bool is_refining_ = false;
  bool is_tested_ = false;
  bool is_policed_ = false;
};

}  // namespace wovenline
