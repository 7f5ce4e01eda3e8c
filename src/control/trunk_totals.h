#pragma once

#include "wire/load_report.h"

namespace wovenline {

// Combines the trunks from one region to another into the measurement of the link that they share.
class TrunkTotals {
 public:
  // A trunk that is not usable contributes only its delay.
  void add_trunk(const LinkMeasurement& trunk);
  bool has_delay() const { return delay_.has_value(); }
  // The lowest delay and priority limit, the sums of the rates, and the loss weighted by traffic.
  LinkMeasurement get_measurement() const;

 private:
  LinkMeasurement sum_;
  std::optional<Duration> delay_;
  double weighted_loss_ = 0;
  double weighted_displayed_loss_ = 0;
  bool has_displayed_loss_ = false;
  double loss_weight_ = 0;
  // Of the trunks that have found a bottleneck.
  DataRate limited_send_rate_;
  DataRate limited_capacity_;
};

}  // namespace wovenline
