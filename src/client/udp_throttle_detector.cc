#include "client/udp_throttle_detector.h"

#include <algorithm>
#include <utility>

namespace wovenline {
namespace {

// UDP is taken to be throttled when it degrades the call for this long, with twice the loss of a bad mobile link.
constexpr Duration kMinThrottledTime = 2s;
constexpr double kMinThrottledLossFraction = 0.3;
// For this long after a move from working TLS, the first sign is enough, with any loss above that of a bad mobile link.
constexpr Duration kProbationTime = 15s;
constexpr double kMinProbationLossFraction = 0.2;
// The stream of the last test has been closed after this long.
constexpr Duration kTestInterval = 6s;
constexpr Duration kTestMargin = 100ms;
// A link that is silent for this long is redialled, so a fallback after it follows an outage and not a throttle.
constexpr Duration kMinOutageTime = 300ms;
// A fallback to TLS ends within this time of the failure that caused it.
constexpr Duration kMaxFallbackTime = 1s;
constexpr int kMaxQuickReturnCount = 3;
constexpr Duration kQuickReturnTime = 1min;
// Each move to throttled UDP costs some audio, so a call that is whole over TLS seldom repeats it.
constexpr Duration kHoldTime = 16min;
// Single retransmissions show for less than this, and cost no audio.
constexpr Duration kMinStreamLossTime = 1s;
// The losses before a change of transport degrade the call for less than this.
constexpr Duration kDegradedStatusLifetime = 8s;

}  // namespace

void UdpThrottleDetector::add_sample(Instant now, const Sample& sample) {
  if (std::exchange(uses_tls_, sample.uses_tls) != sample.uses_tls) record_transport_change(now);
  uses_tls_ ? add_tls_sample(now, sample) : add_udp_sample(now, sample);
}

// A throttle still passes some datagrams. An outage suspends UDP only when it recurs.
void UdpThrottleDetector::record_transport_change(Instant now) {
  const bool is_quick_return =
      now - std::exchange(change_time_, now) < kQuickReturnTime && now - udp_failure_time_ < kMaxFallbackTime;
  hold_end_time_ = test_end_time_ = kDistantPast;
  udp_loss_start_time_ = stream_loss_start_time_ = kNever;
  is_tls_impaired_ = false;
  if (!uses_tls_) {
    was_jitter_harmless_ =
        now - harmless_jitter_time_ < kMinStreamLossTime && harmful_loss_time_ < harmless_jitter_time_;
    return;
  }
  quick_return_count_ = is_quick_return ? quick_return_count_ + 1 : 0;
  if (!is_quick_return) min_hold_time_ = {};
  if (quick_return_count_ < (now - udp_receive_time_ < kMinOutageTime ? 1 : kMaxQuickReturnCount)) return;
  min_hold_time_ = std::clamp(4 * min_hold_time_, kDegradedStatusLifetime, kHoldTime);
  hold_end_time_ = now + kHoldTime;
}

// A suspension may have mistaken heavy loss for a throttle, and TCP suffers more from loss than UDP.
void UdpThrottleDetector::add_tls_sample(Instant now, const Sample& sample) {
  stream_loss_start_time_ = sample.has_stream_loss ? std::min(stream_loss_start_time_, now) : kNever;
  const bool has_stream_loss = now - stream_loss_start_time_ >= kMinStreamLossTime;
  if (sample.has_stream_loss) (sample.is_call_degraded ? harmful_loss_time_ : harmless_jitter_time_) = now;
  const bool counts_stream_loss = !was_jitter_harmless_ && min_hold_time_ <= kDegradedStatusLifetime;
  is_tls_impaired_ =
      (has_stream_loss && counts_stream_loss) ||
      (sample.is_call_degraded && now - change_time_ > std::max(kDegradedStatusLifetime, min_hold_time_));
  if (is_tls_impaired_) hold_end_time_ = kDistantPast;
}

void UdpThrottleDetector::add_udp_sample(Instant now, const Sample& sample) {
  if (change_time_ == kDistantPast) return;
  udp_receive_time_ = sample.last_receive_time;
  const bool has_heavy_loss = sample.is_call_degraded && (sample.is_suspect || sample.has_repeated_suspicion ||
                                                          sample.loss_fraction >= kMinThrottledLossFraction);
  udp_loss_start_time_ = has_heavy_loss ? std::min(udp_loss_start_time_, now) : kNever;
  const bool has_first_sign = sample.has_repeated_suspicion ||
                              (sample.is_call_interrupted && sample.loss_fraction >= kMinProbationLossFraction);
  const bool is_on_probation =
      now - change_time_ < kProbationTime && change_time_ - harmful_loss_time_ > kMinStreamLossTime;
  // The status and the estimate of loss both outlast a burst.
  const Duration min_loss_time = sample.is_call_interrupted ? kMinThrottledTime : 2 * kDegradedStatusLifetime;
  const bool is_throttled = now - udp_loss_start_time_ >= min_loss_time || (has_first_sign && is_on_probation);
  if (is_throttled || sample.is_suspect) udp_failure_time_ = now;
  // Loss that hits TCP too is no throttle, so a test leaves the three handshakes no time for a retransmission.
  if (is_throttled && now - test_end_time_ >= kTestInterval)
    test_end_time_ = now + 3 * sample.round_trip_time + kTestMargin;
}

}  // namespace wovenline
