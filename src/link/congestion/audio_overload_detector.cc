#include "link/congestion/audio_overload_detector.h"

#include <algorithm>
#include <cmath>

#include "link/congestion/delay_monitor.h"

namespace wovenline {
namespace {

// One sample can hold a host's stall or an outage, and the next its end.
constexpr size_t kMinSampleCount = 4;
// Rates are compared between means of this many samples.
constexpr size_t kMeanSampleCount = 2;
// Under random loss, delivery follows the send rate with an elasticity of 1, and behind a bottleneck with 0.
constexpr double kMinSendRatio = 1.3;
constexpr double kMaxElasticity = 0.3;
constexpr Duration kMinGrowthPerSample = 4ms;
// The onset of 40 ms of jitter is reported as up to 30 ms of queue, so a deficit with less delay may be random loss.
constexpr Duration kMinConclusiveDelay = 35ms;
// A full queue delivers rates within this ratio in this many consecutive samples, and random loss seldom does.
constexpr double kMaxConstantRatio = 1.12;
constexpr size_t kSteadySampleCount = 3;
// The same with the noise of a policer or of thin trunks.
constexpr double kMaxSteadyRatio = 1.3;
// Bursts of random loss can hide the elasticity of two means, but seldom keep this many samples steady.
constexpr size_t kInelasticSampleCount = 6;
// Of the audio. A higher send rate is repair or failover, which moves calls to a trunk without adding any.
constexpr double kMinBurstShare = 0.25;
constexpr double kMaxBurstSendRatio = 2;
// The audio fits a queue that its own repair and small datagrams keep overflowing, with this much loss, in this many
// more samples than not. That is longer than a backoff takes.
constexpr Duration kMinOverflowDelay = 30ms;
constexpr double kMinOverflowLoss = 0.2;
constexpr int kMaxOverflowScore = 8;
// While no trunk has measured a capacity, less delay may be a lossy path that gained 30 ms and 40 ms of jitter.
constexpr Duration kMinUnconfirmedOverflowDelay = 70ms;
// With a burst of new audio, this much loss makes a bottleneck likely.
constexpr double kMinLikelyLoss = 0.35;
// The less of the audio arrives, the less evidence is needed, since no flow is whole anyway and a probe undoes a wrong
// decision. These shares suffice: for kMaxSampleCount samples; at a steady rate behind a queue; if only new flows need
// to yield; and at any rate behind a queue. 15% random loss leaves 0.95.
constexpr double kLastingDeliveredShare = 0.9;
constexpr double kSteadyDeliveredShare = 0.85;
constexpr double kBurstDeliveredShare = 0.8;
constexpr double kQueuedDeliveredShare = 0.6;
constexpr size_t kMaxSampleCount = 20;
// Three flows. The samples of fewer cannot tell a policer from severe random loss.
constexpr DataRate kMinTrialRate = DataRate::from_kbit_s(200);

}  // namespace

std::optional<AudioOverloadDetector::Overload> AudioOverloadDetector::add_sample(const AudioSample& sample,
                                                                                 const AudioReport& report) {
  samples_.push_back(sample);
  if (samples_.size() > kMaxSampleCount) samples_.pop_front();
  const size_t count = samples_.size();
  const AudioSample recent = sum_samples(count - std::min(count, kMeanSampleCount), kMeanSampleCount);
  const Duration min_overflow_delay = report.capacity_kbit_s > 0 ? kMinOverflowDelay : kMinUnconfirmedOverflowDelay;
  const bool is_overflow = sample.queue_delay >= min_overflow_delay && recent.get_loss_fraction() > kMinOverflowLoss &&
                           recent.delivered_bytes < recent.audio_bytes * kNearlyFullFactor;
  overflow_score_ = is_overflow ? overflow_score_ + 1 : std::max(overflow_score_ - 1, 0);
  if (overflow_score_ >= kMaxOverflowScore) {
    overflow_score_ = 0;
    return Overload{recent, false};
  }
  if (!recent.has_deficit()) {
    samples_.clear();
    return std::nullopt;
  }
  if (count < kMeanSampleCount) return std::nullopt;

  const double delivered_share = recent.delivered_bytes / recent.audio_bytes;
  const bool has_queue = sample.queue_delay >= kMinReportedQueueDelay;
  const bool is_burst =
      recent.sent_bytes < recent.audio_bytes * kMaxBurstSendRatio &&
      report.burst_kbit_s > report.audio_kbit_s * kMinBurstShare &&
      report.get_offered_rate(kEstablishedAudioLimit) * kAudioHeaderFactor < recent.get_delivered_rate();
  if (is_burst && delivered_share < kBurstDeliveredShare && get_delivery_ratio(kMeanSampleCount) < kMaxSteadyRatio &&
      (has_queue || recent.get_loss_fraction() > kMinLikelyLoss)) {
    return Overload{recent, true};
  }
  if (count < kSteadySampleCount) return std::nullopt;
  const double delivery_ratio = get_delivery_ratio(kSteadySampleCount);
  const bool has_conclusive_queue = sample.queue_delay >= kMinConclusiveDelay;
  if ((sample.is_congested || (has_conclusive_queue && delivered_share < kSteadyDeliveredShare)) &&
      delivery_ratio < kMaxConstantRatio) {
    return Overload{recent, true};
  }
  if (count < kMinSampleCount) return std::nullopt;
  const bool is_lasting =
      count == kMaxSampleCount && report.capacity_kbit_s > 0 && delivered_share < kLastingDeliveredShare;
  const bool is_overloaded = sample.is_congested || is_queue_growing() ||
                             (has_conclusive_queue && delivered_share < kQueuedDeliveredShare) ||
                             (recent.get_audio_rate() > kMinTrialRate && (is_delivery_inelastic() || is_lasting));
  if (!is_overloaded) return std::nullopt;
  // The first sample may precede the overload in part.
  return Overload{sum_samples(count - kSteadySampleCount, kSteadySampleCount), delivery_ratio < kMaxSteadyRatio};
}

AudioSample AudioOverloadDetector::sum_samples(size_t first_index, size_t count) const {
  AudioSample sum;
  for (size_t index = first_index; index < std::min(first_index + count, samples_.size()); ++index) {
    sum += samples_[index];
  }
  return sum;
}

// Retransmissions raise the send rate, and a backoff from video lowers it.
bool AudioOverloadDetector::is_delivery_inelastic() const {
  // The first sample may precede the overload in part, so the others must be steady.
  const size_t count = samples_.size() - 1;
  if (count < kMinSampleCount || get_delivery_ratio(std::min(count, kInelasticSampleCount)) > kMaxSteadyRatio)
    return false;
  const AudioSample recent = sum_samples(samples_.size() - kMeanSampleCount, kMeanSampleCount);
  const AudioSample earlier = sum_samples(0, std::min(samples_.size() / 2, kMinSampleCount));
  const double send_change = std::abs(std::log(recent.get_send_rate() / earlier.get_send_rate()));
  const double delivery_change = std::abs(std::log(recent.get_delivered_rate() / earlier.get_delivered_rate()));
  return send_change > std::log(kMinSendRatio) && delivery_change < kMaxElasticity * send_change;
}

double AudioOverloadDetector::get_delivery_ratio(size_t sample_count) const {
  const auto [lowest, highest] = std::minmax_element(samples_.end() - sample_count, samples_.end(),
                                                     [](const AudioSample& first, const AudioSample& second) {
                                                       return first.get_delivered_rate() < second.get_delivered_rate();
                                                     });
  return highest->get_delivered_rate() / std::max(lowest->get_delivered_rate(), DataRate::from_kbit_s(1));
}

bool AudioOverloadDetector::is_queue_growing() const {
  const auto stops_growing = [](const AudioSample& earlier, const AudioSample& later) {
    return later.queue_delay < earlier.queue_delay + kMinGrowthPerSample;
  };
  return samples_.back().queue_delay > kMaxJitterDelay &&
         std::adjacent_find(samples_.end() - kMinSampleCount, samples_.end(), stops_growing) == samples_.end();
}

}  // namespace wovenline
