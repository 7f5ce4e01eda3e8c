#pragma once

#include <optional>

#include "link/rate/access_sample.h"

namespace wovenline {

// Learns the random loss of an access link, and finds runs of samples that exceed it, with a CUSUM test. An outage is
// one sample whatever its length, so it never suffices by itself.
class AccessLossDetector {
 public:
  // Returns the sample before the run if its loss significantly exceeds the random loss and min_expected_loss.
  std::optional<AccessSample> add_sample(const AccessSample& previous, const AccessSample& sample,
                                         double min_expected_loss);

  // Forgets the current run, whose loss congestion explains.
  void discard_run() { excess_ = 0; }

  double get_random_loss_fraction() const { return random_loss_fraction_; }
  void set_random_loss_fraction(double fraction);

 private:
  double random_loss_fraction_ = 0.02;
  // The CUSUM statistic, and the last sample at which it was zero.
  double excess_ = 0;
  AccessSample run_start_;
};

}  // namespace wovenline
