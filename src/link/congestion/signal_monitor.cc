#include "link/congestion/signal_monitor.h"

#include <cmath>
#include <utility>

namespace wovenline {
namespace {

// Below this many datagrams a second, a test for moderate loss would take long enough to cost video. Such a link
// first observes the loss for some round trips instead.
constexpr double kMinTestedDatagramRate = 2000;
constexpr int kObservedRoundTripCount = 2;
constexpr Duration kMinObservationTime = 250ms;
constexpr double kSevereLossMargin = 0.7;  // 1.5 standard deviations of one datagram's loss.
// A signal selects the worst run of datagrams, in which 15% of random loss often measures 28%. Loss within this margin
// (2.5 standard deviations of one datagram's loss) above kMaxUntestedLoss is observed further, up to this count.
constexpr double kUntestedLossMargin = 1.1;
constexpr double kMaxObservedDatagramCount = 250;
// A run that is this long and was sent at less than this share of the present load predates that load.
constexpr Duration kMinOutdatedDuration = 1s;
constexpr double kMaxOutdatedShare = 0.5;
// In standard deviations: the size bias that marks loss as a bottleneck's, and that is a signal without any other.
constexpr double kMinOverflowScore = 3;
constexpr double kMinSignalScore = 4.3;
// Without a rise of the loss beyond this ratio, size bias must occur twice within this time.
constexpr double kMaxSteadyLossRatio = 1.6;
constexpr Duration kSizeBiasMemory = 10s;

}  // namespace

DeliverySpan SignalMonitor::add_sample(Instant now, const LinkFeedback& feedback, DeliverySpan span,
                                       DataRate usual_rate, bool is_paused) {
  size_bias_.add_sample(span);
  if (!delay_.is_elevated() && !has_size_bias()) span = outages_.filter_span(now, span, feedback.burst_duration);
  // The pause drains a full queue before its delay could add up to the usual area.
  const double area_ms2 = is_paused && span.lost_count > 0 ? 0 : tolerance_.delay.area_ms2;
  delay_.add_sample(feedback, span, {tolerance_.delay.threshold, area_ms2}, usual_rate);
  if (is_trunk_ && span.lost_count > 0 && has_size_bias()) queue_length_.record_overflow(now, delay_);
  return span;
}

void SignalMonitor::add_loss_sample(const DeliverySpan& span) {
  loss_.add_sample(span, tolerance_.loss);
  if (delay_.is_elevated()) loss_.forget_outages();
  // Loss that was accepted together with a longer path has ended with it, or was a full queue's.
  if (delay_.take_base_reversal()) loss_.bound_random_loss(0);
}

void SignalMonitor::set_tolerance(Instant now, const Tolerance& tolerance, Duration transmission_time) {
  tolerance_ = tolerance;
  tolerance_.delay.threshold = queue_length_.scale_threshold(now, tolerance.delay.threshold) + transmission_time;
}

const DeliverySpan* SignalMonitor::get_signal_span(bool is_probing) const {
  if (delay_.has_signal()) return &delay_.get_elevated_span();
  if (loss_.has_signal()) return &loss_.get_suspect_span();
  const double min_score = is_probing ? kMinOverflowScore : kMinSignalScore;
  return size_bias_.get_score() > min_score ? &size_bias_.get_recent_span() : nullptr;
}

bool SignalMonitor::is_outdated(const DeliverySpan& span, DataRate carried_rate) const {
  return !delay_.has_signal() && span.send_duration > kMinOutdatedDuration &&
         span.get_send_rate() < carried_rate * kMaxOutdatedShare;
}

// Steady random loss is tested at every acknowledgement, and reaches kMinSignalScore about once in 10 hours. A
// bottleneck reaches it again on new datagrams.
bool SignalMonitor::is_size_bias_repeated(Instant now) {
  if (now - std::exchange(size_bias_time_, now) < kSizeBiasMemory) return true;
  size_bias_ = {};
  return false;
}

bool SignalMonitor::screen_signal(Instant now, const DeliverySpan& span, Duration round_trip_time) {
  if (delay_.is_elevated()) return true;
  if (!loss_.has_signal() && span.get_loss_fraction() < loss_.get_verified_loss_fraction() * kMaxSteadyLossRatio &&
      !is_size_bias_repeated(now)) {
    return false;
  }
  // The mean loss of recurring outages could not respond to a test.
  if (2 * span.filtered_count > span.feedback_count) {
    loss_.accept_as_random(span, /*is_tested=*/true);
    return false;
  }
  const bool is_thin = span.get_datagram_count() < kMinTestedDatagramRate * to_seconds(span.send_duration);
  const bool is_severe =
      span.get_loss_fraction() > kSevereLoss + kSevereLossMargin / std::sqrt(span.get_datagram_count());
  if (!is_thin || is_severe || has_size_bias()) return true;
  // Repair raises the rate, which turns a policer's loss severe and leaves random loss as it is.
  if (span.send_duration < kObservedRoundTripCount * round_trip_time + kMinObservationTime) return false;
  if (const double excess_loss = span.get_loss_fraction() - kMaxUntestedLoss; excess_loss > 0) {
    return excess_loss > kUntestedLossMargin / std::sqrt(span.get_datagram_count()) ||
           span.get_datagram_count() >= kMaxObservedDatagramCount;
  }
  loss_.accept_as_random(span, /*is_tested=*/false);
  return false;
}

void SignalMonitor::discard_signal() {
  loss_.restart_run();
  delay_.restart_period();
  size_bias_ = {};
}

void SignalMonitor::discard_loss_signal() {
  if (loss_.has_signal()) loss_.restart_run();
  size_bias_ = {};
}

bool SignalMonitor::has_size_bias() const { return size_bias_.get_score() > kMinOverflowScore; }

}  // namespace wovenline
