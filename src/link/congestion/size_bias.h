#pragma once

#include "link/congestion/delivery_span.h"

namespace wovenline {

// Tests whether the lost datagrams are larger than the delivered ones. A full queue or a policer has that effect, and
// random loss has not. The test needs no change of rate, so it also works for one of many links through a bottleneck.
class SizeBias {
 public:
  void add_sample(const DeliverySpan& span);

  // The correlation of size and loss in standard deviations, or zero if it is too small to matter.
  double get_score() const;
  // The exponentially weighted sum of the samples.
  const DeliverySpan& get_recent_span() const { return recent_span_; }

 private:
  DeliverySpan recent_span_;
  DeliverySpan local_span_;
  double lossy_sample_count_ = 0;
  double covariance_ = 0;
  // Of covariance_. Each sample counts as one observation, so that the datagrams of an outage are not taken for
  // independent ones.
  double variance_ = 0;
  // The sum of the squared deviations from the mean size.
  double size_deviation_ = 0;
};

}  // namespace wovenline
