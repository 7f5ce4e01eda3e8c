#include "link/rate/access_loss_detector.h"

namespace wovenline {
namespace {

// A sample counts with at most this loss, so a signal takes at least five.
constexpr double kMaxSampleLoss = 0.5;
// A sample is in excess above the random loss times kToleranceFactor, plus kMinTolerance.
constexpr double kToleranceFactor = 1.2;
constexpr double kMinTolerance = 0.03;
// The threshold of the statistic grows with the random loss, as its noise does.
constexpr double kMinThreshold = 2;
constexpr double kThresholdPerLoss = 6;
// About four seconds of a call.
constexpr double kMemorySampleCount = 200;
// Repair cannot keep up with more.
constexpr double kMaxRandomLossFraction = 0.45;

}  // namespace

std::optional<AccessSample> AccessLossDetector::add_sample(const AccessSample& previous, const AccessSample& sample,
                                                           double min_expected_loss) {
  const double expected_loss = std::max(random_loss_fraction_, min_expected_loss);
  if (excess_ <= 0) run_start_ = previous;
  const double loss_fraction = std::min(AccessSpan(previous, sample).get_loss_fraction(), kMaxSampleLoss);
  excess_ = std::max(excess_ + loss_fraction - expected_loss * kToleranceFactor - kMinTolerance, 0.0);
  if (excess_ <= 0) {
    // Only a run that has ended without a signal is known to be random.
    const AccessSpan run(run_start_, sample);
    const double weight = std::min(static_cast<double>(run.sample_count) / kMemorySampleCount, 1.0);
    set_random_loss_fraction(random_loss_fraction_ + (run.get_loss_fraction() - random_loss_fraction_) * weight);
  }
  const double threshold = kMinThreshold + kThresholdPerLoss * expected_loss;
  if (excess_ <= threshold) return std::nullopt;
  excess_ = 0;
  return run_start_;
}

void AccessLossDetector::set_random_loss_fraction(double fraction) {
  // Zero avoids subnormal arithmetic on a clean link.
  random_loss_fraction_ = fraction < 1e-6 ? 0 : std::min(fraction, kMaxRandomLossFraction);
}

}  // namespace wovenline
