#include "link/rate/saturation_detector.h"

#include <utility>

namespace wovenline {
namespace {

constexpr Duration kMinQueueDelay = 15ms;
// About thirty samples, with several control messages that vary their sizes.
constexpr Duration kIntervalDuration = 600ms;
// A queue harms audio if it adds this much to the random loss, or is this long.
constexpr double kMinOverflowLoss = 0.05;
constexpr Duration kMinLongQueueDelay = 50ms;
// The squared error of the fit to the sizes, over that of the fit to the send times. Noise brings it towards 1.
constexpr double kMaxOwnErrorRatio = 0.4;
constexpr double kMinOtherErrorRatio = 2;
constexpr double kMinSuggestiveErrorRatio = 1.5;
// In square seconds. It makes two exact fits a tie.
constexpr double kMinSquaredError = 1e-5;

}  // namespace

void SaturationDetector::Fit::add_sample(double predictor, double interval_s) {
  predictor_square_sum += predictor * predictor;
  product_sum += predictor * interval_s;
  interval_square_sum += interval_s * interval_s;
}

double SaturationDetector::Fit::get_squared_error() const {
  return kMinSquaredError + interval_square_sum -
         (predictor_square_sum > 0 ? product_sum * product_sum / predictor_square_sum : 0);
}

std::optional<QueuedInterval> SaturationDetector::add_sample(const AccessSpan& span, Duration queue_delay,
                                                             double random_loss_fraction) {
  if (queue_delay < kMinQueueDelay) {
    interval_ = next_interval_ = {};
    unqueued_loss_fraction_ = random_loss_fraction;
    return std::nullopt;
  }
  for (Interval* interval : {&interval_, &next_interval_}) {
    interval->duration += span.arrival_duration;
    interval->sent_bytes += span.sent_bytes;
    interval->delivered_bytes += span.delivered_bytes;
    interval->size_fit.add_sample(span.delivered_bytes, to_seconds(span.arrival_duration));
    interval->send_time_fit.add_sample(to_seconds(span.send_duration), to_seconds(span.arrival_duration));
  }
  if (next_interval_.duration < kIntervalDuration / 2) return std::nullopt;
  const Interval interval = std::exchange(interval_, std::exchange(next_interval_, {}));
  const bool overflows =
      interval.delivered_bytes < interval.sent_bytes * (1 - unqueued_loss_fraction_ - kMinOverflowLoss);
  if (interval.duration < kIntervalDuration || (!overflows && queue_delay < kMinLongQueueDelay)) return std::nullopt;
  const double passed_bytes = std::min(interval.delivered_bytes / (1 - unqueued_loss_fraction_), interval.sent_bytes);
  QueuedInterval result{.throughput = DataRate::from_bytes(passed_bytes, interval.duration)};
  const double error_ratio = interval.get_error_ratio();
  if (error_ratio < kMaxOwnErrorRatio) result.source = QueuedInterval::Source::kOwnTraffic;
  if (error_ratio > kMinOtherErrorRatio) result.source = QueuedInterval::Source::kOtherTraffic;
  return result;
}

bool SaturationDetector::suggests_other_traffic() const {
  return interval_.duration >= kIntervalDuration / 2 && interval_.get_error_ratio() > kMinSuggestiveErrorRatio;
}

}  // namespace wovenline
