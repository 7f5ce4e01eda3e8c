#pragma once

#include <optional>

#include "link/rate/access_sample.h"

namespace wovenline {

// An interval throughout which a queue stood, and was long or overflowed.
struct QueuedInterval {
  enum class Source : uint8_t { kUnknown, kOwnTraffic, kOtherTraffic };

  Source source = Source::kUnknown;
  DataRate throughput;
};

// Finds an access link whose queue holds only the link's own datagrams. Those arrive back to back, so their sizes
// predict the intervals between their arrivals. Behind other traffic on a faster link, their send times do.
class SaturationDetector {
 public:
  // span ends with the newest sample. queue_delay is the part that jitter does not explain. Returns the interval
  // that the sample completes, if any.
  std::optional<QueuedInterval> add_sample(const AccessSpan& span, Duration queue_delay, double random_loss_fraction);

  // Weaker evidence than add_sample gives, but sooner, and for a queue of any length.
  bool suggests_other_traffic() const;
  // The random loss before the queue began.
  double get_unqueued_loss_fraction() const { return unqueued_loss_fraction_; }

 private:
  // A least-squares fit of the arrival intervals as a multiple of one predictor.
  struct Fit {
    double predictor_square_sum = 0;
    double product_sum = 0;
    double interval_square_sum = 0;

    void add_sample(double predictor, double interval_s);
    double get_squared_error() const;
  };
  struct Interval {
    Duration duration{};
    double sent_bytes = 0;
    double delivered_bytes = 0;
    Fit size_fit;
    Fit send_time_fit;

    double get_error_ratio() const { return size_fit.get_squared_error() / send_time_fit.get_squared_error(); }
  };

  // While the queue stands. The second starts halfway through the first, and then replaces it.
  Interval interval_;
  Interval next_interval_;
  double unqueued_loss_fraction_ = 0;
};

}  // namespace wovenline
