#include "link/rate/access/queue_classifier.h"

namespace wovenline {
namespace {

// Other traffic fills a queue of which the link's own datagrams take less than this share of the time. A call
// therefore yields to TCP only above this share of the link.
constexpr double kMinOwnShare = 0.55;
// A queue is not the link's own while it sends under this share of its capacity, up to this delay.
constexpr double kMaxUnderusedShare = 0.4;
constexpr Duration kMaxUnderusedDelay = 220ms;
// A radio link delivers about this much at once, so datagrams wait for up to its transmission time on an idle link too.
constexpr double kSlotBytes = 1500;
// An own queue of this length measures the capacity even if it no longer grows.
constexpr Duration kLongQueueDelay = 40ms;
// Only a queue this long, or one that loses this much, shows that audio alone exceeds the capacity.
constexpr Duration kMinAudioOverloadDelay = 150ms;
constexpr double kMinOverflowLoss = 0.08;
constexpr Duration kGrowthMemory = 3s;
// The times in which the score of cross traffic rises to 1, and falls to 0 with and without an own queue.
constexpr Duration kScoreRiseTime = 400ms;
constexpr Duration kScoreRefutationTime = 1s;
constexpr Duration kScoreDecayTime = 7s;

}  // namespace

std::optional<DataRate> QueueClassifier::classify_queue(const AccessMeasurement& measurement, DataRate capacity,
                                                        double random_loss_fraction) {
  std::optional<DataRate> measured_capacity;
  if (measurement.span) {
    measured_capacity = classify_span(measurement, *measurement.span, capacity, random_loss_fraction);
  } else {
    source_ = Source::kNoQueue;
  }
  const double change = source_ == Source::kOtherTraffic ? measurement.get_step(kScoreRiseTime)
                        : source_ == Source::kOwnTraffic ? -measurement.get_step(kScoreRefutationTime)
                                                         : -measurement.get_step(kScoreDecayTime);
  cross_traffic_score_ = std::clamp(cross_traffic_score_ + change, 0.0, 1.0);
  return measured_capacity;
}

bool QueueClassifier::has_recent_queue(Instant now) const { return now - growth_time_ < kGrowthMemory; }

std::optional<DataRate> QueueClassifier::classify_span(const AccessMeasurement& measurement, const QueuedSpan& span,
                                                       DataRate capacity, double random_loss_fraction) {
  const Instant now = measurement.now;
  const Duration delay = measurement.history.get_standing_delay();
  // The burst of a call's start fills the queue of a link that has never carried the audio before any span shows it.
  const bool is_unproven = capacity < measurement.demand.essential_rate * kAudioHeadroom && delay > kLongQueueDelay;
  if (span.is_growing || is_unproven || (source_ != Source::kNoQueue && has_recent_queue(now))) growth_time_ = now;

  const bool is_own = span.own_share - span.own_share_error > kMinOwnShare;
  const bool has_excess_loss = span.loss_fraction > random_loss_fraction + kMinOverflowLoss;
  if (span.own_share + span.own_share_error < kMinOwnShare) {
    const bool exceeds_slot =
        !measurement.demand.has_video() || delay > std::max(capacity, span.throughput).get_time_for(kSlotBytes);
    source_ = exceeds_slot ? Source::kOtherTraffic : Source::kUnknown;
    return std::nullopt;
  }

  const bool is_underused =
      span.send_rate < std::min(capacity * kMaxUnderusedShare, measurement.demand.get_protected_audio_rate() * 2);
  const bool may_be_own = is_own || delay >= kMaxUnderusedDelay || (!is_underused && !suspects_cross_traffic());
  const bool is_long = delay > kLongQueueDelay;
  const bool overflows = is_long && has_recent_queue(now) && has_excess_loss;
  if (!may_be_own || !(span.is_growing || overflows || (is_long && is_own))) {
    // An own queue has drained by then.
    if (now - own_queue_time_ > 2 * delay + kDeliveryDeadline) source_ = Source::kUnknown;
    return std::nullopt;
  }
  source_ = Source::kOwnTraffic;
  own_queue_time_ = now;
  // Beside other traffic, dropped audio would only leave its share to that traffic.
  if (!suspects_cross_traffic() && (overflows || (is_long && is_own) || delay > kMinAudioOverloadDelay))
    return span.throughput;
  return std::max(span.throughput, std::min(measurement.demand.speech_rate * kAudioHeadroom, capacity));
}

}  // namespace wovenline
