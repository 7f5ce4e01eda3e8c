// Decides when a link over TLS returns to UDP. A firewall that throttles UDP passes single hellos, so the first answer
// starts a series of them at the rate of audio.
#pragma once

#include <algorithm>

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

  // Ends a trial that has had too few answers, and the backoff while is_tls_impaired.
  void run_maintenance(Instant now, bool is_tls_impaired) {
    if (is_tls_impaired) retry_interval_ = kMinRetryInterval;
    if (now < end_time_) return;
    end_time_ = kNever;
    retry_interval_ = std::min(2 * retry_interval_, kMaxRetryInterval);
  }

  void record_new_link() { end_time_ = kNever; }

  bool is_running() const { return end_time_ != kNever; }
  bool has_unsent_hellos() const { return unsent_count_ > 0; }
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

  Instant end_time_ = kNever;
  int unsent_count_ = 0;
  int answer_count_ = 0;
  Duration retry_interval_ = kMinRetryInterval;
};

}  // namespace wovenline
