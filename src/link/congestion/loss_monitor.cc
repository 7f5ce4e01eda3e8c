#include "link/congestion/loss_monitor.h"

#include <cmath>

namespace wovenline {
namespace {

constexpr Duration kMinIntervalDuration = 8ms;  // Longer than a policer's bucket.
constexpr double kMinIntervalDatagramCount = 8;
// Independent loss reaches this score about once in e^8 runs.
constexpr double kSignalScore = 8;
// A signal takes 80 ms of uninterrupted loss and at least four intervals.
constexpr double kMaxScorePerMillisecond = 0.1;
constexpr double kMaxScorePerInterval = 2.5;
// An overloaded bottleneck drops in every interval, whereas outages alternate with intervals without loss.
constexpr double kCleanIntervalWeight = 2;
constexpr Duration kOutageMemory = 3s;
constexpr double kMinAssumedLoss = 0.005;  // Keeps the ratio of one loss finite.
constexpr double kMaxLoss = 0.9;           // Keeps divisions by the delivered share finite.
// The average spans both: several outages of a bursty link, and enough datagrams on an idle one.
constexpr Duration kAverageDuration = 2s;
constexpr double kAverageDatagramCount = 300;
// Per second. A load that grows slowly into a policer is still detected.
constexpr double kMaxVerifiedLossRise = 0.01;

}  // namespace

void LossMonitor::add_sample(const DeliverySpan& span, const LossTolerance& tolerance) {
  tolerance_ = tolerance;
  interval_ += span;
  if (interval_.send_duration < kMinIntervalDuration || interval_.get_datagram_count() < kMinIntervalDatagramCount)
    return;
  const DeliverySpan interval = interval_;
  interval_ = {};

  outage_count_ *= std::max(1 - to_seconds(interval.send_duration) / to_seconds(kOutageMemory), 0.0);
  if (has_severe_interval_ && interval.lost_count == 0 && !tolerance.is_policed) ++outage_count_;
  has_severe_interval_ = interval.get_loss_fraction() > kSevereLoss;
  if (interval.lost_count > 0 || score_ > 0) {
    const double usual_loss = std::max(verified_loss_, kMinAssumedLoss);
    const double raised_loss = usual_loss + (tolerance.detected_increase + usual_loss / 2) * (1 - usual_loss);
    const double ratio = interval.lost_count * std::log(raised_loss / usual_loss) +
                         interval.delivered_count * std::log((1 - raised_loss) / (1 - usual_loss));
    const double max_score =
        std::min(kMaxScorePerInterval, kMaxScorePerMillisecond * to_milliseconds(interval.send_duration));
    (score_ > 0 ? suspect_span_ : first_suspect_interval_) += interval;
    double change = std::min(ratio, max_score);
    if (tolerance.is_policed) {
      change = std::max(change, -max_score);
    } else if (interval.lost_count == 0) {
      change = std::min(change, -kCleanIntervalWeight * max_score);
    }
    score_ = std::min(score_ + change, 2 * kSignalScore);
    if (score_ > 0) return;
    learn_loss(suspect_span_ += first_suspect_interval_);
    restart_run();
  } else {
    learn_loss(interval);
  }
}

void LossMonitor::accept_as_random(const DeliverySpan& span, bool is_tested) {
  is_tested_ = is_tested;
  window_fill_ = 0;
  is_refining_ = true;
  learn_loss(span);
  verified_loss_ = mean_loss_;
  restart_run();
}

void LossMonitor::bound_random_loss(double max_loss_fraction) {
  mean_loss_ = std::min(mean_loss_, max_loss_fraction);
  verified_loss_ = std::min(verified_loss_, mean_loss_);
}

void LossMonitor::restart_run() {
  interval_ = first_suspect_interval_ = suspect_span_ = {};
  score_ = 0;
}

bool LossMonitor::is_suspect() const { return score_ >= kSignalScore / 2; }

bool LossMonitor::has_signal() const {
  return score_ >= kSignalScore && (suspect_span_.get_loss_fraction() > verified_loss_ + tolerance_.brief_increase ||
                                    suspect_span_.send_duration > tolerance_.brief_duration);
}

void LossMonitor::learn_loss(const DeliverySpan& span) {
  const double weight = std::min({to_seconds(span.send_duration) / to_seconds(kAverageDuration),
                                  span.get_datagram_count() / kAverageDatagramCount, 1.0});
  if (weight <= 0) return;
  window_fill_ = std::min(window_fill_ + weight, 1.0);
  mean_loss_ += (std::min(span.get_loss_fraction(), kMaxLoss) - mean_loss_) * weight / window_fill_;
  const double max_rise = is_refining_ ? 1 : kMaxVerifiedLossRise * to_seconds(span.send_duration);
  verified_loss_ = std::min(mean_loss_, verified_loss_ + (tolerance_.is_policed ? 0 : max_rise));
  is_refining_ = is_refining_ && window_fill_ < 1;
}

}  // namespace wovenline
