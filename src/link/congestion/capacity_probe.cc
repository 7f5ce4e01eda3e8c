#include "link/congestion/capacity_probe.h"

#include <array>
#include <cmath>

namespace wovenline {
namespace {

// Relative growth per second: slow near the known capacity, where congestion is likely, and fast far from it.
constexpr std::array<double, 3> kMinGrowthByPace{0.17, 0.3, 0.6};

constexpr double kMaxGrowth = 1.5;
// Once a queue forms it grows slowly, which gives links with less important traffic the time to yield.
constexpr double kSuspectedGrowth = 0.06;
constexpr double kSlowDistance = 0.08;  // Natural logarithm of the ratio to the known capacity.
constexpr double kGrowthPerDistance = 5;
constexpr double kValidatedDistanceWeight = 2;  // The validated rate lags about as far behind the rate as it has come.
// The rate overshoots by the growth during one round trip and the detection time.
constexpr double kMaxOvershoot = 0.25;
constexpr Duration kDetectionTime = 80ms;
constexpr Duration kMinSignalDelay = 30ms;  // The part of it that a queue needs.
// Slower links grow as if they had this rate, so that a very low estimate does not delay recovery.
constexpr DataRate kMinGrowthBase = DataRate::from_kbit_s(150);
// Without feedback the rate stops at this multiple of what is validated.
constexpr double kMaxLead = 1.6;
constexpr Duration kMinSpanDuration = 80ms;
constexpr double kMinSpanDatagramCount = 10;
constexpr Duration kProgressTimeout = 2s;
// A run of loss lasts while it exceeds the random loss by this much. An outage is reported by one or two
// acknowledgements.
constexpr double kMinOverflowLoss = 0.08;
constexpr int kMinLossyFeedbackCount = 3;

// At growth g, the queue is g t^2 / 2 long t after the rate has passed the capacity. This g lets it rise from the
// threshold of video0 to just under a usual 50 ms while the feedback is under way.
double get_max_safe_growth(Duration round_trip_time) {
  constexpr double kThresholdSeconds = 0.019;
  constexpr double kMaxQueueSeconds = 0.045;
  constexpr double kMinGrowth = 0.1;  // Passes the capacity before kProgressTimeout.
  const double root = (std::sqrt(2 * kMaxQueueSeconds) - std::sqrt(2 * kThresholdSeconds)) /
                      to_seconds(round_trip_time + kMinSignalDelay);
  return std::max(root * root, kMinGrowth);
}

}  // namespace

CapacityProbe::CapacityProbe(Instant now, DataRate start_rate, DataRate known_capacity, Duration round_trip_time,
                             Pace pace)
    : start_time_(now),
      update_time_(now),
      progress_time_(now),
      rate_(std::clamp(start_rate, known_capacity * 0.3, known_capacity)),
      known_capacity_(known_capacity),
      min_growth_(std::min(kMinGrowthByPace[static_cast<size_t>(pace)], get_max_safe_growth(round_trip_time))),
      max_growth_(std::clamp(kMaxOvershoot / to_seconds(round_trip_time + kDetectionTime), min_growth_, kMaxGrowth)) {}

void CapacityProbe::update_rate(Instant now) {
  const Duration elapsed = std::min(now - update_time_, kDetectionTime);
  if (elapsed < 5ms) return;
  update_time_ = now;
  // Above the known capacity, only feedback can show that it is out of date.
  const double distance = rate_ < known_capacity_
                              ? std::log(known_capacity_ / rate_)
                              : std::log(std::max(validated_rate_ / known_capacity_, 1.0)) * kValidatedDistanceWeight;
  const double growth =
      is_congestion_suspected_
          ? kSuspectedGrowth
          : std::clamp(min_growth_ + kGrowthPerDistance * (distance - kSlowDistance), min_growth_, max_growth_);
  rate_ += std::max(rate_, kMinGrowthBase) * (growth * to_seconds(elapsed));
  rate_ = std::min(rate_, std::max(validated_rate_, known_capacity_) * kMaxLead);
}

void CapacityProbe::add_sample(Instant now, Instant send_time, const DeliverySpan& span, double random_loss_fraction,
                               bool is_congestion_suspected) {
  if (send_time <= start_time_) return;
  span_ += span;
  track_loss(span, random_loss_fraction);
  is_congestion_suspected_ = is_congestion_suspected;
  if (is_congestion_suspected || span_.send_duration < kMinSpanDuration ||
      span_.get_datagram_count() < kMinSpanDatagramCount)
    return;
  const DataRate throughput = std::min(span_.get_throughput(random_loss_fraction), rate_);
  span_ = {};
  if (throughput <= validated_rate_) return;
  validated_rate_ = throughput;
  progress_time_ = now;
}

void CapacityProbe::track_loss(const DeliverySpan& span, double random_loss_fraction) {
  lossy_span_ += span;
  lossy_feedback_count_ += span.lost_count >= 1 ? 1 : 0;
  if (lossy_span_.get_loss_fraction() <= random_loss_fraction + kMinOverflowLoss) {
    lossy_span_ = {};
    lossy_feedback_count_ = 0;
  }
  has_excess_loss_ =
      lossy_feedback_count_ >= kMinLossyFeedbackCount && lossy_span_.has_more_loss_than(random_loss_fraction);
}

bool CapacityProbe::has_found_capacity() const { return validated_rate_ > known_capacity_ * std::exp(kSlowDistance); }

bool CapacityProbe::has_timed_out(Instant now) const { return now - progress_time_ > kProgressTimeout; }

}  // namespace wovenline
