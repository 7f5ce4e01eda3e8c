#include "clock/standstill_detector.h"

namespace wovenline {
namespace {

constexpr Duration kArrivalPeriod = 500ms;
constexpr int kRequiredPacketCount = 3;
// So that a few delayed packets do not end a detection.
constexpr int kMaxPacketCount = 8;
// From a standstill to its detection by a trunk, or from the acceptance of a link to its first exchange.
constexpr Duration kMaxNoticeTime = 1500ms;

int32_t get_difference(uint32_t first, uint32_t second) { return static_cast<int32_t>(first - second); }

}  // namespace

std::optional<Duration> ArrivalMonitor::add_packet(Instant now, uint32_t send_time_ms) {
  const uint32_t delay_ms = static_cast<uint32_t>(now.time_since_epoch() / 1ms) - send_time_ms;
  auto& [current, previous, oldest] = min_delays_ms_;
  if (now - period_start_time_ >= kArrivalPeriod) {
    // After a silence, the caller's clock may have moved.
    period_count_ = now - period_start_time_ < 2 * kArrivalPeriod ? std::min(period_count_ + 1, 3U) : 1;
    period_start_time_ = now;
    min_delays_ms_ = {delay_ms, current, previous};
  }
  if (get_difference(delay_ms, current) < 0) current = delay_ms;
  if (period_count_ < min_delays_ms_.size()) return std::nullopt;
  return std::min(get_difference(previous, delay_ms), get_difference(oldest, delay_ms)) * 1ms;
}

void StandstillDetector::record_arrival(Instant now, Duration gain) {
  const bool is_early = gain > kMoveTolerance;
  early_packet_count_ = std::clamp(early_packet_count_ + (is_early ? 1 : -1), 0, kMaxPacketCount);
  if (is_early && early_packet_count_ >= kRequiredPacketCount) record_standstill(now, gain + 1ms);
}

void StandstillDetector::record_standstill(Instant now, Duration duration) {
  // One detection lasts no longer, so that it does not sustain itself on varying links.
  if (now >= end_time_) {
    duration_ = {};
    start_time_ = now - kMaxNoticeTime;
    end_time_ = now + kExchangeLifetime;
  }
  duration_ = std::max(duration_, duration);
}

}  // namespace wovenline
