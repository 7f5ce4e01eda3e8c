#include "link/congestion/audio_overload_detector.h"

#include <algorithm>

namespace wovenline {
namespace {

// Audio travels in small datagrams, so it fits only if this multiple of its rate arrives.
constexpr double kHeaderFactor = 1.1;
// With less, the senders and not the path limit what arrives.
constexpr double kMinSendMargin = 1.1;
// How long too little must arrive. Established audio outlasts a stalled host and the onset of a policer.
constexpr Duration kNewAudioDelay = 150ms;
constexpr Duration kEstablishedAudioDelay = 350ms;
// The share of the delivered rate that audio keeps. The rest is for headers, repair and draining the queue.
constexpr double kKeptShare = 0.75;
// Bounds the harm of one wrong measurement.
constexpr double kMinEstablishedShare = 0.4;
// A round trip, the repair of what was sent before, and the averaging of the rates.
constexpr Duration kResponseTime = 700ms;
// Shedding was useless if it left this share of the loss, and what arrives fell with what is sent.
constexpr double kMaxRemainingLossShare = 0.7;
constexpr Duration kUselessTime = 3s;

}  // namespace

std::optional<AudioShares> AudioOverloadDetector::update_state(Instant now, const BottleneckSummary& summary) {
  const double established_rate = summary.established_audio_kbit_s;
  const double new_rate = summary.new_audio_kbit_s;
  const double delivered_rate = summary.delivered_kbit_s;
  const double audio_rate = established_rate + new_rate;
  const bool is_overloaded =
      !summary.carries_video && delivered_rate < audio_rate * kHeaderFactor &&
      summary.sent_kbit_s > std::max(delivered_rate, established_rate * kHeaderFactor) * kMinSendMargin;
  if (summary.is_congested) congestion_time_ = now;
  overload_start_time_ = is_overloaded ? std::min(overload_start_time_, now) : kNever;
  if (!is_overloaded || now - shed_time_ < kResponseTime || is_shedding_useless(now)) return std::nullopt;

  const double loss = 1 - delivered_rate / summary.sent_kbit_s;
  if (overload_start_time_ < shed_time_ && loss > loss_before_shedding_ * kMaxRemainingLossShare &&
      delivered_rate < delivered_rate_before_shedding_ * kKeptShare) {
    useless_end_time_ = now + kUselessTime;
    shed_time_ = kDistantPast;
    return std::nullopt;
  }
  if (congestion_time_ < overload_start_time_) return std::nullopt;
  const double kept_rate = delivered_rate * kKeptShare;
  const bool sheds_established = delivered_rate < established_rate * kHeaderFactor;
  if (now - overload_start_time_ < (sheds_established ? kEstablishedAudioDelay : kNewAudioDelay)) return std::nullopt;
  shed_time_ = now;
  loss_before_shedding_ = loss;
  delivered_rate_before_shedding_ = delivered_rate;
  if (sheds_established) return AudioShares{std::max(kept_rate / established_rate, kMinEstablishedShare), 0};
  return AudioShares{1, std::max(kept_rate - established_rate, 0.0) / new_rate};
}

}  // namespace wovenline
