#include "link/rate/access/overload_limiter.h"

#include <cmath>

namespace wovenline {
namespace {

// Of send time. Acknowledgements of gaps follow each other more closely.
constexpr Duration kMinSampleDuration = 15ms;
// A sample counts with at most this loss, so that one outage raises no signal.
constexpr double kMaxSampleLoss = 0.5;
// A sample is in excess above the random loss times kToleranceFactor, plus kMinTolerance.
constexpr double kToleranceFactor = 1.4;
constexpr double kMinTolerance = 0.03;
// The threshold of the statistic grows with the random loss, as its noise does. A test confirms nearly every false
// signal, since the loss then returns to its mean as it would behind a bottleneck.
constexpr double kMinThreshold = 2;
constexpr double kThresholdPerLoss = 60;
// About four seconds.
constexpr double kRandomLossSampleCount = 200;
// Repair is designed for the first, more than the second is seldom random, and repair cannot keep up beyond the third.
constexpr double kRepairableLoss = 0.15;
constexpr double kMaxPlausibleRandomLoss = 0.25;
constexpr double kMaxRandomLoss = 0.45;
// Beyond this, the copies of audio meet a policer. Their samples then count in full, as the threshold is high.
constexpr double kMinImplausibleLoss = 0.65;
// The onset of a policer teaches less than this before its signal.
constexpr double kMinKnownRandomLoss = 0.015;
// Three full datagrams, which random loss of 1% seldom takes from one sample.
constexpr double kMinLostBurstBytes = 3200;
// With the first on both callers' links, audio is about to be late. TCP does not let such a queue fall to the second.
constexpr Duration kLongQueueDelay = 100ms;
constexpr Duration kDrainedQueueDelay = 40ms;
// A queue that stays drained for this long has responded to the calls' rates after all.
constexpr Duration kMinDrainedDuration = 600ms;

// A pacing round needs deliveries of the first multiple of the rate in use, and runs at the second.
constexpr double kMinPacingRoundShare = 0.6;
constexpr double kPacingRoundGain = 1.3;
// With this share of the lost bytes in irregular outages, the rest may be shorter ones.
constexpr double kMinOutageShare = 0.3;
// The loss of a pacing round is in excess with this tolerance, if it has more lossy samples than one outage causes.
constexpr double kPacingRoundTolerance = 0.05;
constexpr int kMinLossySampleCount = 4;
// Pacing has ended the loss if under this share of the random loss remains.
constexpr double kMaxPacedLossShare = 0.3;

// The rates of the first and of later rounds, as shares of the rate that passed before.
constexpr double kFirstRoundGain = 0.9;
constexpr double kLaterRoundGain = 0.65;
// These reduce the rate to a quarter.
constexpr int kMaxLaterRoundCount = 3;
// A signal and two rounds.
constexpr Duration kCapacityMemory = 3s;
constexpr int kMinRoundSampleCount = 14;
constexpr double kMaxRoundSampleCount = 40;
// Between the two predictions. It is under a half because the run that raised the signal was selected for its loss.
constexpr double kVerdictThreshold = 0.35;
// Audio and acknowledgements keep their packets when the rate falls.
constexpr double kPacketLimitGain = 0.75;
// Outages that return after a pause between these have followed the rate, which those of a Wi-Fi scan do not.
constexpr Duration kMinPacketLimitRecurrence = 2500ms;
constexpr Duration kMaxPacketLimitRecurrence = 60s;

// Growth of the limit per second: a rate, which evens out the shares of several calls, and a share that rises with
// the time since the overflow, or on a link with room with its square.
constexpr DataRate kAdditiveGrowth = DataRate::from_kbit_s(15);
constexpr double kLinearGrowth = 0.02;
constexpr double kQuadraticGrowth = 0.1;
constexpr Duration kOverflowMemory = 20s;

}  // namespace

void OverloadLimiter::Run::append_sample(const Run& sample) {
  start_time = std::min(start_time, sample.start_time);
  end_time = sample.end_time;
  delivered_bytes += sample.delivered_bytes;
  lost_bytes += sample.lost_bytes;
  outage_bytes += sample.outage_bytes;
  ++sample_count;
  if (sample.lost_bytes > 0) ++lossy_sample_count;
}

void OverloadLimiter::record_feedback(const LinkFeedback& feedback, const AccessMeasurement& measurement,
                                      const QueueClassifier& queue) {
  const Instant now = measurement.now;
  detect_packet_limit(feedback, measurement);
  // The rate of audio that a new link has measured when its first test starts is too low.
  const DataRate min_rate = measurement.demand.speech_rate * kAudioHeadroom;
  if (test_) test_->rate = std::max(test_->rate, min_rate);
  pending_.outage_bytes += static_cast<double>(packet_limit_.take_irregular_outage_bytes());
  if (pending_.start_time == kNever || pending_.start_time <= min_send_time_) {
    pending_ = {.start_time = feedback.send_time};
    return;
  }
  pending_.end_time = feedback.send_time;
  pending_.delivered_bytes += feedback.delivered_bytes + feedback.delivered_passive_bytes;
  pending_.lost_bytes += feedback.lost_bytes;
  if (pending_.end_time - pending_.start_time < kMinSampleDuration) return;
  const Run sample = std::exchange(pending_, {.start_time = feedback.send_time});
  // A link that has carried nothing meanwhile has tested nothing.
  if (test_ && sample.end_time - sample.start_time > kDeliveryDeadline) {
    test_.reset();
    return discard_pending_loss(now);
  }
  run_.append_sample(sample);
  if (sample.lost_bytes >= kMinLostBurstBytes + 3 * random_loss_fraction_ * sample.delivered_bytes)
    burst_loss_time_ = now;
  if (test_) {
    if (run_.sample_count < kMinRoundSampleCount) return;
    evaluate_round(*test_, measurement);
    if (!test_) run_ = {};
    return;
  }
  if (sample.lost_bytes > 0) loss_time_ = now;
  const bool is_drained = measurement.history.get_standing_delay() <= kDrainedQueueDelay;
  const bool is_nearly_full =
      measurement.span && queue.has_recent_queue(now) && (!is_drained || now - loss_time_ < kDeliveryDeadline);
  if (!is_drained) standing_queue_time_ = now;
  // Otherwise this link would ignore the next queue, and the tests of the other calls would then fail too.
  if (now - standing_queue_time_ > kMinDrainedDuration) unresponsive_queue_time_ = kDistantPast;
  // A test can confirm random loss on a longer path by chance, but that delay does not end.
  if (!measurement.span && confirmed_delay_ > 0us) full_queue_delay_ = std::exchange(confirmed_delay_, 0us);
  raise_limit(now, sample.end_time - sample.start_time, is_nearly_full);
  if (queue.has_cross_traffic() && queue.has_recent_queue(now) &&
      queue.get_source() != QueueClassifier::Source::kOwnTraffic)
    detect_long_queue(measurement);
  if (test_) return;
  if (measurement.is_probing && has_overflowed(now)) return record_pulse_sample(now, sample);
  detect_excess_loss(sample, measurement, queue);
}

// The loss of a pulse is neither random nor an overload by media. It shows that the bottleneck still has no queue.
void OverloadLimiter::record_pulse_sample(Instant now, const Run& sample) {
  if (sample.lost_bytes > 0) pulse_loss_time_ = now;
  run_ = {};
  excess_loss_ = 0;
}

void OverloadLimiter::discard_pending_loss(Instant now) {
  min_send_time_ = now;
  run_ = {};
  excess_loss_ = 0;
}

void OverloadLimiter::record_capacity(Instant now, DataRate capacity) {
  capacity_time_ = now;
  if (test_ && capacity < test_->rate * kFirstRoundGain) test_.reset();
  if (!test_) discard_pending_loss(now);
}

bool OverloadLimiter::has_overflowed(Instant now) const {
  return test_ || now - std::max(overflow_time_, pulse_loss_time_) < kOverflowMemory;
}

bool OverloadLimiter::has_lost_burst(Instant now) const { return now - burst_loss_time_ < kOverflowMemory; }

void OverloadLimiter::detect_packet_limit(const LinkFeedback& feedback, const AccessMeasurement& measurement) {
  const Instant now = measurement.now;
  const Duration age = now - packet_limit_time_;
  const bool is_recurrence = age > kMinPacketLimitRecurrence && age < kMaxPacketLimitRecurrence;
  const std::optional<DataRate> rate =
      packet_limit_.add_deliveries(feedback.deliveries, /*expects_outage=*/is_recurrence && counts_packets_);
  if (!rate || !measurement.demand.has_video()) return;
  set_limit(now, std::max(*rate * kPacketLimitGain, measurement.demand.get_protected_audio_rate() * kAudioHeadroom));
  counts_packets_ = true;
  holds_packet_limit_ = holds_packet_limit_ || is_recurrence;
  packet_limit_time_ = now;
  discard_pending_loss(now);
}

void OverloadLimiter::detect_long_queue(const AccessMeasurement& measurement) {
  const AccessDemand& demand = measurement.demand;
  if (measurement.history.get_standing_delay() <= kLongQueueDelay) return;
  if (measurement.now - unresponsive_queue_time_ < kOverflowMemory) {
    unresponsive_queue_time_ = measurement.now;
  } else if (demand.carried_video_rate > DataRate() && measurement.span) {
    test_ = {.signal = Signal::kLongSharedQueue,
             .remaining_round_count = kMaxLaterRoundCount - 1,
             .rate = std::max(measurement.span->throughput * kLaterRoundGain,
                              demand.get_protected_audio_rate() * kAudioHeadroom)};
    discard_pending_loss(measurement.now);
  }
}

void OverloadLimiter::detect_excess_loss(const Run& sample, const AccessMeasurement& measurement,
                                         const QueueClassifier& queue) {
  const AccessDemand& demand = measurement.demand;
  const double expected_loss = std::max(random_loss_fraction_, limits_only_repair(demand) ? kRepairableLoss : 0);
  const double threshold = kMinThreshold + kThresholdPerLoss * expected_loss;
  const double max_loss =
      limits_only_repair(demand) && run_.get_loss_fraction() > kMinImplausibleLoss ? 1 : kMaxSampleLoss;
  excess_loss_ += std::min(sample.get_loss_fraction(), max_loss) - expected_loss * kToleranceFactor - kMinTolerance;
  // Only a run that has ended without a signal is known to be random.
  if (excess_loss_ <= 0) return learn_random_loss(run_.get_loss_fraction());
  if (excess_loss_ <= threshold) return;

  signal_delay_ = measurement.span ? measurement.history.get_standing_delay() : 0us;
  // A queue that other calls keep full does not grow. Only an overflow at the same delay tells it from a longer path.
  const bool is_known_full_queue =
      has_overflowed(measurement.now) && std::chrono::abs(signal_delay_ - full_queue_delay_) < full_queue_delay_ / 3;
  const bool delivers_most =
      demand.has_video() && run_.get_delivery_rate() > demand.get_used_rate() * kMinPacingRoundShare;
  if (queue.has_recent_queue(measurement.now) || is_known_full_queue) {
    start_round(test_.emplace(Test{Signal::kLossBehindQueue, kMaxLaterRoundCount}), measurement, kFirstRoundGain);
  } else if (limits_only_repair(demand) && random_loss_fraction_ > kMinKnownRandomLoss) {
    // Loss that was random is probably still so, and a test would remove the redundancy that it needs.
    set_random_loss_fraction(run_.get_loss_fraction());
    discard_pending_loss(measurement.now);
  } else if (delivers_most && run_.outage_bytes > run_.lost_bytes * kMinOutageShare) {
    // A bottleneck keeps delivering while it drops. A round would be too short to meet the next outage.
    learn_random_loss(run_.get_loss_fraction() * std::min(run_.outage_bytes / run_.lost_bytes, 1.0));
  } else if (delivers_most && !is_policed(measurement.now)) {
    test_ = {.signal = Signal::kLoss,
             .rate = std::max(demand.get_used_rate(), run_.get_delivery_rate()) * kPacingRoundGain,
             .is_pacing_round = true};
    discard_pending_loss(measurement.now);
  } else {
    start_loss_test(measurement);
  }
}

// Ends run_, of which loss_fraction was lost at random.
void OverloadLimiter::learn_random_loss(double loss_fraction) {
  random_sample_count_ = std::min(random_sample_count_ + run_.sample_count, kRandomLossSampleCount);
  const double weight = std::min(run_.sample_count / random_sample_count_, 1.0);
  set_random_loss_fraction(std::lerp(random_loss_fraction_, loss_fraction, weight));
  run_ = {};
  excess_loss_ = 0;
}

void OverloadLimiter::start_loss_test(const AccessMeasurement& measurement) {
  // Bytes that passed before a fall, or through a policer's full bucket, may leave the first round's rate too high.
  const bool needs_second_round =
      run_.get_loss_fraction() > kMaxPlausibleRandomLoss && !limits_only_repair(measurement.demand);
  start_round(test_.emplace(Test{Signal::kLoss, needs_second_round ? 1 : 0}), measurement, kFirstRoundGain);
}

void OverloadLimiter::start_round(Test& test, const AccessMeasurement& measurement, double gain) {
  const AccessDemand& demand = measurement.demand;
  const bool keeps_redundancy = demand.carried_video_rate > DataRate() || random_loss_fraction_ > kMinKnownRandomLoss;
  const DataRate min_rate =
      demand.speech_rate * kAudioHeadroom + (keeps_redundancy ? demand.reserved_redundancy_rate : DataRate());
  test.reference = run_;
  test.rate = std::max(run_.get_delivery_rate() * (gain / (1 - random_loss_fraction_)), min_rate);
  discard_pending_loss(measurement.now);
}

void OverloadLimiter::evaluate_round(Test& test, const AccessMeasurement& measurement) {
  if (test.is_pacing_round) return evaluate_pacing_round(test, measurement);
  if (test.signal == Signal::kLongSharedQueue) return evaluate_queue_round(test, measurement);
  evaluate_loss_round(test, measurement);
}

// Unlike the run that raised the signal, this one was not selected for its loss. So it dismisses most false signals,
// and a false confirmation leaves a limit that the media fits.
void OverloadLimiter::evaluate_pacing_round(const Test& test, const AccessMeasurement& measurement) {
  const double loss_fraction = run_.get_loss_fraction();
  if (loss_fraction > random_loss_fraction_ * kToleranceFactor + kPacingRoundTolerance &&
      run_.lossy_sample_count >= kMinLossySampleCount) {
    start_loss_test(measurement);
  } else if (loss_fraction < std::max(random_loss_fraction_ * kMaxPacedLossShare, kMinKnownRandomLoss)) {
    set_limit(measurement.now, test.rate);
  } else {
    test_.reset();
  }
}

void OverloadLimiter::evaluate_queue_round(Test& test, const AccessMeasurement& measurement) {
  if (measurement.history.get_standing_delay() < kDrainedQueueDelay) return set_limit(measurement.now, test.rate);
  // TCP keeps its loss lower.
  if (run_.get_loss_fraction() > random_loss_fraction_ + 3 * kMinTolerance) {
    test = {Signal::kLossBehindQueue, kMaxLaterRoundCount};
  } else if (test.remaining_round_count-- == 0) {
    unresponsive_queue_time_ = measurement.now;
    return test_.reset();
  }
  start_round(test, measurement, kLaterRoundGain);
}

// Random loss stays at its fraction, whereas a bottleneck keeps its delivery rate. The nearer prediction wins, and the
// margin that a bottleneck needs shrinks as samples accumulate.
void OverloadLimiter::evaluate_loss_round(Test& test, const AccessMeasurement& measurement) {
  const double loss_fraction = run_.get_loss_fraction();
  const double former_loss = test.reference.get_loss_fraction();
  const double bottleneck_loss =
      std::max(1 - test.reference.get_delivery_rate() / run_.get_send_rate(), random_loss_fraction_);
  const double threshold = std::lerp(bottleneck_loss, former_loss, kVerdictThreshold);
  const bool has_queue = test.signal == Signal::kLossBehindQueue;
  // A bottleneck that has queued the link's own datagrams drops none while that queue is empty.
  const bool has_drained_own_queue = !measurement.span && measurement.now - capacity_time_ < kCapacityMemory;
  if (loss_fraction <= threshold) {
    if (loss_fraction > std::lerp(bottleneck_loss, threshold, run_.sample_count / kMaxRoundSampleCount)) return;
    // Loss that has outlasted a reduction and then ends was probably a burst. If it returns, it was not.
    const bool was_burst = !test.is_first_round && !has_queue && measurement.now - overflow_time_ >= kOverflowMemory;
    set_limit(measurement.now, was_burst ? limit_ : test.rate);
  } else if (test.remaining_round_count-- > 0 &&
             ((has_queue && !has_drained_own_queue) || loss_fraction > kMaxPlausibleRandomLoss)) {
    test.is_first_round = false;
    start_round(test, measurement, kLaterRoundGain);
  } else {
    set_random_loss_fraction((loss_fraction + former_loss) / 2);
    test_.reset();
  }
}

void OverloadLimiter::set_limit(Instant now, std::optional<DataRate> limit) {
  limit_ = limit;
  if (signal_delay_ > 0us) confirmed_delay_ = std::exchange(signal_delay_, 0us);
  is_policed_ = test_ && test_->signal == Signal::kLoss;
  overflow_time_ = now;
  test_.reset();
}

void OverloadLimiter::raise_limit(Instant now, Duration elapsed, bool is_nearly_full) {
  // Each test of a packet limit costs an outage, so one that has recurred is held first.
  const double age_s = to_seconds(now - overflow_time_ - (holds_packet_limit_ ? kOverflowMemory : 0s));
  if (!limit_ || age_s < 0) return;
  const double growth = is_nearly_full ? kLinearGrowth * age_s : kQuadraticGrowth * age_s * age_s;
  *limit_ += (kAdditiveGrowth + *limit_ * growth) * to_seconds(elapsed);
  if (*limit_ < kMaxAccessCapacity) return;
  limit_.reset();
  counts_packets_ = holds_packet_limit_ = false;
}

void OverloadLimiter::set_random_loss_fraction(double fraction) {
  // Zero avoids subnormal arithmetic on a clean link.
  random_loss_fraction_ = fraction < 1e-6 ? 0 : std::min(fraction, kMaxRandomLoss);
}

}  // namespace wovenline
