#include "link/congestion/size_bias.h"

#include <cmath>

namespace wovenline {
namespace {

// The average spans both, so that a thin link has enough losses in it.
constexpr Duration kAverageDuration = 500ms;
constexpr double kAverageDatagramCount = 150;
// Deviations are taken from the means over this shorter time. Otherwise the end of loss, which ends the repair that
// filled the datagrams, would look like a bias.
constexpr Duration kLocalDuration = 60ms;
constexpr double kLocalDatagramCount = 20;
constexpr double kNegligibleLostCount = 0.01;
constexpr double kMinLostCount = 4;  // Fewer losses have no meaningful mean size.
// Of the mean sizes. On a busy link, a change of the traffic mix at the onset of loss is significant but smaller.
constexpr double kMinSizeRatio = 1.15;
// Video pauses after an outage, so the samples that follow have small datagrams and no loss. They are one observation
// together with the outage, which this bound expresses.
constexpr double kMaxScorePerRootSample = 1.3;

double get_decay(const DeliverySpan& span, Duration duration, double datagram_count) {
  return 1 / (1 + std::min(to_seconds(span.send_duration) / to_seconds(duration),
                           span.get_datagram_count() / datagram_count));
}

}  // namespace

void SizeBias::add_sample(const DeliverySpan& span) {
  if (span.lost_count == 0 && recent_span_.lost_count < kNegligibleLostCount) {
    *this = {};
    return;
  }
  const double decay = get_decay(span, kAverageDuration, kAverageDatagramCount);
  recent_span_.scale_by(decay);
  recent_span_ += span;
  local_span_.scale_by(get_decay(span, kLocalDuration, kLocalDatagramCount));
  local_span_ += span;

  const double mean_size = local_span_.get_mean_size();
  const double covariance =
      span.lost_bytes - mean_size * span.lost_count -
      recent_span_.get_loss_fraction() * (span.get_byte_count() - mean_size * span.get_datagram_count());
  lossy_sample_count_ = lossy_sample_count_ * decay + (span.lost_count > 0 ? 1 : 0);
  covariance_ = covariance_ * decay + covariance;
  variance_ = variance_ * decay * decay + covariance * covariance;
  size_deviation_ = size_deviation_ * decay * decay + span.squared_bytes -
                    mean_size * (2 * span.get_byte_count() - mean_size * span.get_datagram_count());
}

double SizeBias::get_score() const {
  const DeliverySpan& span = recent_span_;
  if (span.lost_count < kMinLostCount ||
      span.lost_bytes * span.delivered_count <= kMinSizeRatio * span.delivered_bytes * span.lost_count) {
    return 0;
  }
  // The observed variance is too low if by chance no small datagram was lost, and the expected one under outages.
  const double expected_variance = span.get_loss_fraction() * (1 - span.get_loss_fraction()) * size_deviation_;
  return std::min(covariance_ / std::sqrt(std::max({variance_, expected_variance, 1.0})),
                  kMaxScorePerRootSample * std::sqrt(lossy_sample_count_));
}

}  // namespace wovenline
