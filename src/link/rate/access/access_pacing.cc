#include "link/rate/access/access_pacing.h"

#include "common/datagram.h"

namespace wovenline {
namespace {

// Covers the error of the capacity.
constexpr double kPacingGain = 0.96;
// Without a capacity, large frames leave at this multiple of the link rate, so that their queue stays at the sender,
// where audio passes it. While the link rate is unknown, it counts as the second multiple of the demand.
constexpr double kLinkRateGain = 1.15;
constexpr double kDefaultLinkRateGain = 5;
// After the loss of a burst. A key frame of twelve times the mean then takes 150 ms.
constexpr double kSpreadFrameGain = 2.6;
// A burst may take this long of the link. It holds two datagrams, whose arrivals then show the link rate.
constexpr Duration kBurstTime = 15ms;
// Absorbs a late wake-up. Behind a policer, the burst and one datagram together take at most the second,
// and the burst at least the third.
constexpr Duration kShortQueueBurstTime = 2ms;
constexpr Duration kMaxPolicedBurstTime = 4500us;
constexpr Duration kMinPolicedBurstTime = 500us;

// Audio waits for one datagram of video, which takes at most this long. The minimum keeps the headers under a tenth.
constexpr Duration kMaxDatagramTime = 15ms;
constexpr size_t kMinDatagramSize = 600;
// A datagram must fit the bucket of a strict policer.
constexpr Duration kMaxPolicedDatagramTime = 4ms;
// Audio shares a full datagram with video only where that takes under a millisecond.
constexpr Duration kMaxSharedDatagramTime = 800us;

// Two audio packets then share their headers, which saves a fifth of the bytes. They do so below this multiple of their
// rate, and behind this much queue.
constexpr Duration kAudioBatchDelay = 42ms;
constexpr double kMinUnbatchedGain = 1.05;
constexpr Duration kMinBatchingDelay = 120ms;
// While audio alone exceeds the capacity and this much queue stands, it gets this share, with this much backlog.
constexpr Duration kMinDrainedDelay = 20ms;
constexpr double kAudioDrainGain = 0.8;
constexpr Duration kMaxAudioBacklog = 35ms;
// From this share of the audio's rate on, batching or the error of the capacity may cover the rest, so a queue of up to
// the second may stand before audio is dropped. A lossy link needs that time for its repair.
constexpr double kMinUncertainShare = 0.85;
constexpr Duration kMaxToleratedDelay = 100ms;
// Below kMaxOverloadedShare, it may take this share of the audio's slack beyond the batches and transmissions of two
// such links.
constexpr double kToleratedSlackShare = 0.7;
constexpr Duration kNarrowPathDelay = 150ms;
// A queue of other traffic that is taken for the link's own measures more than this share of the audio's rate.
constexpr double kMaxOverloadedShare = 0.9;
// A measured delay includes the transmission of its own batch.
constexpr Duration kBatchTransmissionTime = 40ms;
// Behind a measured queue of this length, what would be late is not sent. The margin is for the jitter and the
// transmission on both callers' links, and the error of the prediction.
constexpr Duration kMinLateDelay = 300ms;
constexpr Duration kLateDelayMargin = 70ms;
// Audio pauses while the acknowledgement of video is late by between these.
constexpr Duration kMinPauseLateness = 240ms;
constexpr Duration kMaxPauseLateness = 700ms;
// Two full datagrams at 0.14 Mbit/s. A longer silence is an outage, which leaves no queue to drain.
constexpr Duration kMaxQueuedSilence = 170ms;
// Acknowledgements take about all of it.
constexpr DataRate kPausedRate = DataRate::from_kbit_s(16);
constexpr size_t kPausedDatagramSize = 280;

void pace_at_capacity(const PacingInputs& inputs, DataRate capacity, RateDecision& decision) {
  const AccessRateController& controller = inputs.controller;
  const bool has_short_queue = controller.has_short_queue(inputs.summary.now);
  const bool is_policed = controller.is_policed(inputs.summary.now);
  const auto size = static_cast<size_t>(capacity.get_bytes_in(is_policed ? kMaxPolicedDatagramTime : kMaxDatagramTime));
  decision.max_datagram_size =
      controller.counts_packets()
          ? kMaxDatagramSize
          : std::clamp(size, is_policed ? kMinAccessDatagramSize : kMinDatagramSize, kMaxDatagramSize);
  if (is_policed) decision.audio_lead_bytes = 0;
  decision.rate = capacity * kPacingGain;
  const auto datagram_bytes = static_cast<double>(decision.max_datagram_size);
  decision.burst_bytes = has_short_queue ? capacity.get_bytes_in(kShortQueueBurstTime)
                                         : std::max(capacity.get_bytes_in(kBurstTime), 1.2 * datagram_bytes);
  if (is_policed)
    decision.burst_bytes = std::clamp(capacity.get_bytes_in(kMaxPolicedBurstTime) - datagram_bytes,
                                      capacity.get_bytes_in(kMinPolicedBurstTime), decision.burst_bytes);
}

void spread_large_frames(const PacingInputs& inputs, RateDecision& decision) {
  const std::optional<DataRate> link_rate = inputs.history.get_link_rate();
  const DataRate total_rate = inputs.demand.get_total_rate();
  decision.optional_traffic_rate = std::max({link_rate.value_or(total_rate * kDefaultLinkRateGain),
                                             inputs.controller.get_proven_rate(), total_rate * kLinkRateGain}) *
                                   kLinkRateGain;
  decision.optional_burst_bytes = decision.optional_traffic_rate.get_bytes_in(kBurstTime) + kMaxDatagramSize;
  if (inputs.controller.has_lost_burst(inputs.summary.now)) {
    decision.optional_traffic_rate = std::min(decision.optional_traffic_rate, total_rate * kSpreadFrameGain);
    decision.optional_burst_bytes = kMaxDatagramSize;
  }
  decision.separates_audio =
      !decision.capacity && link_rate &&
      link_rate->get_time_for(kMaxDatagramSize) > std::max(kMaxSharedDatagramTime, 2 * inputs.history.get_jitter());
}

// After a deep fall of a steady link, the first feedback waits in the full queue of the other direction. If this
// direction has the queue too, more audio would be late and slow its drain. If not, the audio that waits here leaves
// with the next feedback. A stall ends too soon for either.
bool needs_audio_pause(const PacingInputs& inputs) {
  const LinkSummary& summary = inputs.summary;
  return inputs.lateness > kMinPauseLateness && inputs.lateness < kMaxPauseLateness && inputs.demand.has_video() &&
         summary.now - summary.last_receive_time < kMaxQueuedSilence && summary.is_repairable &&
         !inputs.expects_stalls && !inputs.controller.has_own_queue();
}

// Audio with less slack than the result would be late behind the link's own queue.
Duration compute_min_slack(const PacingInputs& inputs, DataRate capacity) {
  const Duration predicted_delay = inputs.predicted_delay;
  const Duration measured_delay = inputs.history.get_queue_delay();
  // The first feedback after a fall ends the pause, but shows only the start of the queue. Without a minimum slack, the
  // pause's whole backlog would leave at once, arrive late, and delay newer audio on both callers' links. Shorter
  // queues have dropped much of what is in flight, so predicted_delay is too long for them.
  const bool follows_deep_fall = inputs.controller.has_own_queue() && inputs.lateness > kDeliveryDeadline;
  if (follows_deep_fall || (predicted_delay > kLateDelayMargin && measured_delay > kMinLateDelay))
    return predicted_delay + kLateDelayMargin;
  // Some audio must be dropped anyway.
  if (capacity < inputs.demand.essential_rate * kMaxOverloadedShare && predicted_delay > kBatchTransmissionTime)
    return std::min(predicted_delay, measured_delay) + kLateDelayMargin;
  return 0us;
}

// For a capacity below the audio's rate.
bool needs_audio_drain(const PacingInputs& inputs, DataRate capacity) {
  const auto spare_slack =
      std::chrono::duration_cast<Duration>((inputs.summary.audio_slack - kNarrowPathDelay) * kToleratedSlackShare);
  const Duration tolerated_delay = capacity < inputs.demand.essential_rate * kMaxOverloadedShare
                                       ? std::clamp(spare_slack, kMinDrainedDelay, kMaxToleratedDelay)
                                       : kMaxToleratedDelay;
  const bool may_hold_audio =
      capacity >= inputs.demand.essential_rate * kMinUncertainShare && !inputs.history.has_unqueued_loss();
  return inputs.predicted_delay >= (may_hold_audio ? tolerated_delay : kMinDrainedDelay);
}

void limit_audio(const PacingInputs& inputs, DataRate capacity, RateDecision& decision) {
  const DataRate audio_rate = inputs.demand.essential_rate;
  decision.min_slack = std::min(compute_min_slack(inputs, capacity), kDeliveryDeadline);
  if (capacity >= audio_rate * kMinUnbatchedGain && inputs.predicted_delay < kMinBatchingDelay) return;
  decision.batch_delay = decision.control_interval = kAudioBatchDelay;
  // A backlog that never drains would make every packet late.
  decision.max_audio_backlog_bytes = capacity.get_bytes_in(3 * kAudioBatchDelay);
  if (capacity >= audio_rate || !needs_audio_drain(inputs, capacity)) return;
  decision.rate = capacity * kAudioDrainGain;
  decision.audio_lead_bytes = 0;
  decision.burst_bytes = decision.max_audio_backlog_bytes = decision.rate.get_bytes_in(kMaxAudioBacklog);
  decision.max_debt_bytes = kMinDatagramSize;
}

}  // namespace

Duration predict_queue_delay(const LinkSummary& summary, const AccessRateController& controller,
                             const DeliveryHistory& history) {
  const std::optional<DataRate> capacity = controller.get_capacity();
  if (!capacity || history.empty() || !controller.has_own_queue()) return 0us;
  return std::max(history.get_queue_delay() + capacity->get_time_for(static_cast<double>(summary.bytes_in_flight)) -
                      (summary.now - history.get_newest().send_time),
                  0us);
}

void decide_pacing(const PacingInputs& inputs, RateDecision& decision) {
  decision.capacity = inputs.controller.get_capacity();
  decision.queue_delay = std::min(inputs.predicted_delay, kDeliveryDeadline);
  decision.max_debt_bytes = 2 * kMaxDatagramSize;
  decision.audio_lead_bytes = kUnlimitedBytes;
  if (decision.capacity) pace_at_capacity(inputs, *decision.capacity, decision);
  if (inputs.demand.video_rate > DataRate()) spread_large_frames(inputs, decision);

  const DataRate pulse_rate = inputs.controller.get_pulse_rate(inputs.summary.now);
  if (needs_audio_pause(inputs)) {
    decision.rate = kPausedRate;
    decision.audio_lead_bytes = decision.burst_bytes = 0;
    decision.max_debt_bytes = kPausedDatagramSize;
    decision.max_datagram_size = kPausedDatagramSize;
  } else if (pulse_rate > DataRate() && !inputs.summary.is_suspect) {
    decision.padding_rate = pulse_rate;
    decision.optional_traffic_rate = std::max(decision.optional_traffic_rate, pulse_rate);
    if (decision.capacity) decision.rate = std::max(decision.rate, pulse_rate);
  } else if (decision.capacity) {
    limit_audio(inputs, *decision.capacity, decision);
  }
  // Recovery on other links could take all of so low a rate, and this link would then never measure a higher one.
  if (decision.capacity && *decision.capacity < inputs.demand.essential_rate * kAudioHeadroom)
    decision.external_bytes = 0;
}

}  // namespace wovenline
