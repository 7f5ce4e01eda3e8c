#include "link/rate/trunk/loss_response.h"

#include <cmath>

#include "link/rate/trunk/path_model.h"

namespace wovenline {
namespace {

// A period counts as raised from this multiple of the reference's send rate.
constexpr double kMinRateRatio = 1.35;
// At each rate, and at the higher one for a verdict before the end of the test.
constexpr double kMinDatagramCount = 40;
constexpr double kMinEarlyDatagramCount = 80;
// Beyond this loss, the predictions of the two are too close to tell apart.
constexpr double kMaxSevereLoss = 0.65;
// Between the loss that a random path predicts (0) and that which a bottleneck predicts (1). The final one is above a
// half because a false bottleneck sheds audio, whereas a missed one is soon tested again.
constexpr double kEarlyThreshold = 0.3;
constexpr double kFinalThreshold = 0.6;
// Between kFinalThreshold and this, a verdict needs the second many datagrams at the higher rate.
constexpr double kMaxAmbiguousThreshold = 0.85;
constexpr double kMaxAmbiguousDatagramCount = 400;

}  // namespace

void LossResponse::PeriodSum::add_period(const Delivery& period) {
  datagram_count += period.datagram_count;
  sent_bytes += period.sent_bytes;
  lost_bytes += period.lost_bytes;
  send_rate += (period.send_rate - send_rate) * (period.datagram_count / std::max(datagram_count, 1.0));
}

void LossResponse::add_period(const Delivery& period, bool may_be_raised) {
  if (may_be_raised && reference_.datagram_count > kMinDatagramCount &&
      period.send_rate > reference_.send_rate * kMinRateRatio) {
    raised_.add_period(period);
  } else if (raised_.datagram_count == 0) {
    reference_.add_period(period);
  }
}

bool LossResponse::has_severe_loss() const {
  return reference_.get_loss() > kMaxUsualLoss && reference_.get_loss() < kMaxSevereLoss;
}

bool LossResponse::is_measured() const { return has_severe_loss() && raised_.datagram_count > kMinDatagramCount; }

bool LossResponse::indicates_random_loss(bool is_final) const {
  if (!is_measured() || (!is_final && raised_.datagram_count <= kMinEarlyDatagramCount)) return false;
  return is_loss_below(is_final ? kFinalThreshold : kEarlyThreshold);
}

bool LossResponse::is_ambiguous() const {
  return is_measured() && raised_.datagram_count < kMaxAmbiguousDatagramCount && !is_loss_below(kFinalThreshold) &&
         is_loss_below(kMaxAmbiguousThreshold);
}

bool LossResponse::is_loss_below(double threshold) const {
  const double bottleneck_loss = 1 - (1 - reference_.get_loss()) * (reference_.send_rate / raised_.send_rate);
  return raised_.get_loss() < std::lerp(reference_.get_loss(), bottleneck_loss, threshold);
}

}  // namespace wovenline
