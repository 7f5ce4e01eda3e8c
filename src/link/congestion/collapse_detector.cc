#include "link/congestion/collapse_detector.h"

namespace wovenline {
namespace {

// Evidence is counted in bytes, because a full queue or a policer still passes small datagrams.
constexpr double kFullDatagramSize = 1200;
// The log-likelihood ratios of one datagram, for 75% loss against the most that is taken for random loss.
constexpr double kLostScore = 0.76;
constexpr double kDeliveredScore = -0.96;
// Lower thresholds gained nothing in simulation.
constexpr double kSignalScore = 6;
// An outage is reported by one acknowledgement, so that alone is no signal, and neither are 40 ms on a busy link.
constexpr double kMaxSpanScore = 3.3;
constexpr double kMaxScorePerMillisecond = 0.12;
// A run that reached this score and then ended was an outage. The more there are, the more often several coincide.
constexpr double kMinOutageScore = 1;
constexpr double kScorePerOutage = 0.6;
constexpr Duration kOutageMemory = 3s;
constexpr double kNegligibleOutageCount = 0.1;

}  // namespace

void CollapseDetector::add_sample(const DeliverySpan& span, bool has_queue) {
  if (span.lost_count == 0 && score_ == 0 && outage_count_ == 0) return;
  outage_count_ *= std::max(1 - to_seconds(span.send_duration) / to_seconds(kOutageMemory), 0.0);
  if (outage_count_ < kNegligibleOutageCount) outage_count_ = 0;
  const double ratio = (span.lost_bytes * kLostScore + span.delivered_bytes * kDeliveredScore) / kFullDatagramSize;
  const double max_score =
      std::min(kMaxSpanScore * (has_queue ? 2 : 1), kMaxScorePerMillisecond * to_milliseconds(span.send_duration));
  score_ += std::min(ratio, max_score);
  span_ += span;
  peak_score_ = std::max(peak_score_, score_);
  if (score_ > 0) return;
  if (peak_score_ >= kMinOutageScore) ++outage_count_;
  restart_run();
}

void CollapseDetector::restart_run() {
  score_ = peak_score_ = 0;
  span_ = {};
}

bool CollapseDetector::has_signal() const { return score_ >= kSignalScore + kScorePerOutage * outage_count_; }

}  // namespace wovenline
