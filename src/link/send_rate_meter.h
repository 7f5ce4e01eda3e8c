#pragma once

#include <utility>

#include "link/link_policy.h"

namespace wovenline {

// The IP bytes per byte of chunks in a full datagram.
inline constexpr double kFullDatagramOverhead = 1.04;

// Turns a link's counters into rates.
class SendRateMeter {
 public:
  explicit SendRateMeter(Instant now) : start_time_(now) {}

  // Returns whether an interval has ended.
  bool update_rates(Instant now, const LinkCounters& counters) {
    if (now - start_time_ < kInterval) return false;
    const Duration elapsed = now - std::exchange(start_time_, now);
    const auto take_rate = [elapsed](uint64_t total, uint64_t& start) {
      return DataRate::from_bytes(static_cast<double>(total - std::exchange(start, total)), elapsed);
    };
    send_rate_ = take_rate(counters.sent_bytes, start_bytes_);
    audio_rate_ = take_rate(counters.audio_bytes, start_audio_bytes_) * kFullDatagramOverhead;
    return true;
  }

  void inherit_rates(const SendRateMeter& previous) {
    send_rate_ = previous.send_rate_;
    audio_rate_ = previous.audio_rate_;
  }

  // See LinkSummary.
  DataRate get_send_rate() const { return send_rate_; }
  DataRate get_audio_rate() const { return audio_rate_; }
  DataRate get_partial_audio_rate(const LinkCounters& counters) const {
    return DataRate::from_bytes(static_cast<double>(counters.audio_bytes - start_audio_bytes_), kInterval);
  }

 private:
  // Long enough to average several video frames.
  static constexpr Duration kInterval = 250ms;

  Instant start_time_;
  uint64_t start_bytes_ = 0;
  uint64_t start_audio_bytes_ = 0;
  DataRate send_rate_;
  DataRate audio_rate_;
};

}  // namespace wovenline
