// Decides when a link over TLS returns to UDP. A firewall that throttles UDP passes single hellos, so the first answer
// starts a series of them at the rate of audio.
#pragma once

#include <algorithm>
#include <utility>

#include "common/units.h"

namespace wovenline {

class UdpTrial {
 public:
  static constexpr Duration kHelloInterval = 20ms;

  // Returns true if UDP should replace TLS. Random loss is tolerated only if TLS is impaired too.
  bool record_answer(Instant now, Duration round_trip_time, bool is_tls_impaired) {
    if (!is_running()) {
      end_time_ = now + kHelloCount * kHelloInterval + round_trip_time + kAnswerMargin;
      unsent_count_ = kHelloCount;
      answer_count_ = 0;
      return false;
    }
    return ++answer_count_ >= (is_tls_impaired ? kMinDegradedAnswerCount : kMinAnswerCount);
  }

  void record_hello() { --unsent_count_; }

  // Ends a trial that has had too few answers, and any backoff while TLS meets loss or degrades the call too.
  void run_maintenance(Instant now, bool is_call_degraded, bool has_stream_loss) {
    stream_loss_start_time_ = has_stream_loss ? std::min(stream_loss_start_time_, now) : kNever;
    if (now - stream_loss_start_time_ >= kMinStreamLossTime ||
        (uses_tls_ && is_call_degraded && now - change_time_ > kDegradedStatusLifetime)) {
      hold_end_time_ = kDistantPast;
      retry_interval_ = kMinRetryInterval;
    }
    if (now < end_time_) return;
    end_time_ = kNever;
    retry_interval_ = std::min(2 * retry_interval_, kMaxRetryInterval);
  }

  // A throttle with a deep bucket passes the trial, so a quick return to TLS suspends further ones. has_udp_trickle
  // tells it from an outage, which does so only when it recurs.
  void record_new_link(Instant now, bool uses_tls, bool has_udp_trickle) {
    end_time_ = kNever;
    if (std::exchange(uses_tls_, uses_tls) == uses_tls) return;
    const bool is_quick_return = now - std::exchange(change_time_, now) < kMinHoldTime;
    if (!uses_tls) return;
    quick_return_count_ = is_quick_return ? quick_return_count_ + 1 : 0;
    if (quick_return_count_ < (has_udp_trickle ? 1 : kMaxQuickReturnCount)) return;
    hold_time_ = std::clamp(2 * hold_time_, kMinHoldTime, kMaxHoldTime);
    hold_end_time_ = now + hold_time_;
  }

  bool is_running() const { return end_time_ != kNever; }
  bool has_unsent_hellos() const { return unsent_count_ > 0; }
  bool has_left_tls() const { return !uses_tls_ && change_time_ != kDistantPast; }
  bool is_suspended(Instant now) const { return now < hold_end_time_; }
  // The interval of single hellos.
  Duration get_retry_interval() const { return retry_interval_; }

 private:
  // A relay answers 25 hellos of one ticket in a second.
  static constexpr int kHelloCount = 20;
  static constexpr int kMinAnswerCount = 18;
  // 15% loss in each direction leaves 14.
  static constexpr int kMinDegradedAnswerCount = 12;
  static constexpr Duration kAnswerMargin = 500ms;
  static constexpr Duration kMinRetryInterval = 2s;
  static constexpr Duration kMaxRetryInterval = 64s;
  static constexpr Duration kMinHoldTime = 1min;
  static constexpr Duration kMaxHoldTime = 16min;
  // Single retransmissions show for less than this, and cost no audio.
  static constexpr Duration kMinStreamLossTime = 1s;
  static constexpr int kMaxQuickReturnCount = 3;
  // The losses before a change of transport degrade the call for less than this.
  static constexpr Duration kDegradedStatusLifetime = 8s;

  Instant end_time_ = kNever;
  int unsent_count_ = 0;
  int answer_count_ = 0;
  Duration retry_interval_ = kMinRetryInterval;
  bool uses_tls_ = false;
  // When uses_tls_ last changed.
  Instant change_time_ = kDistantPast;
  int quick_return_count_ = 0;
  Instant stream_loss_start_time_ = kNever;
  Duration hold_time_{};
  Instant hold_end_time_ = kDistantPast;
};

}  // namespace wovenline
