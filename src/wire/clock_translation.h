#pragma once

#include <algorithm>

#include "common/units.h"

namespace wovenline {

// Relates a packet's sender time to the clock of one node. In a packet on a trunk or a downlink, that node is the
// transmitting relay; on an uplink it is the receiving relay.
struct ClockTranslation {
  using Ticks = std::chrono::duration<int64_t, std::ratio<1, 4000>>;
  static constexpr int kOffsetBitCount = 31;
  static constexpr int64_t kMaxCreditTicks = 2046;
  static constexpr Duration kMarginUnit = 64ms;
  static constexpr int64_t kMaxMarginUnits = 6;

  // A lower bound on that node's clock minus the sender time, of which kOffsetBitCount bits count. It depends on no
  // wall clock.
  uint32_t offset_ticks = 0;
  // How much higher the bound is if wall clocks and assertions are true.
  uint16_t credit_ticks = 0;
  // See get_margin.
  uint8_t margin_units = 0;
  // A clock on the path runs at a wrong rate or has just jumped, so the bound holds for this packet only.
  bool has_rate_error = false;

  bool operator==(const ClockTranslation&) const = default;

  // The value nearest to zero that has the same low kOffsetBitCount bits as difference.
  static constexpr int32_t unwrap_ticks(int64_t difference) {
    return static_cast<int32_t>(static_cast<uint32_t>(difference) << (32 - kOffsetBitCount)) >> (32 - kOffsetBitCount);
  }

  // Each bound is rounded down.
  void add_link(Duration min_offset, Duration credit, Duration margin) {
    const Ticks offset = std::chrono::floor<Ticks>(min_offset);
    offset_ticks += static_cast<uint32_t>(offset.count());
    const Ticks added_credit = std::chrono::floor<Ticks>(min_offset + credit) - offset;
    credit_ticks = std::clamp<int64_t>(credit_ticks + added_credit.count(), 0, kMaxCreditTicks);
    // The error of synchronized wall clocks adds nothing.
    margin_units = std::clamp<int64_t>(margin_units + (margin + kMarginUnit * 3 / 4) / kMarginUnit, 0, kMaxMarginUnits);
  }

  // The earliest that the packet was sent, on the clock of the translation. now is within three days of it.
  Instant get_proven_send_time(uint32_t send_time_ms, Instant now) const {
    const int64_t now_ticks = std::chrono::floor<Ticks>(now.time_since_epoch()).count();
    const int64_t send_ticks = Ticks(std::chrono::milliseconds(send_time_ms)).count() + offset_ticks;
    return Instant{Ticks(now_ticks + unwrap_ticks(send_ticks - now_ticks))};
  }
  Instant get_trusted_send_time(uint32_t send_time_ms, Instant now) const {
    return get_proven_send_time(send_time_ms, now) + get_credit();
  }
  Duration get_credit() const { return Ticks(credit_ticks); }
  // How much later still the packet may have been sent, which a receiver may know from earlier packets. It proves
  // nothing. The largest value stands for any.
  Duration get_margin() const { return margin_units < kMaxMarginUnits ? margin_units * kMarginUnit : 24h; }
};

}  // namespace wovenline
