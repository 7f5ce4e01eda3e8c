// The clock fields of access links and trunks. docs/clocks.md explains their use.
#pragma once

#include <optional>

#include "wire/message_fields.h"

namespace wovenline {

// True within about 1,100 years of zero, where sums of clock values cannot overflow.
constexpr bool is_in_clock_range(Duration value) {
  return value.count() >= INT64_MIN / 256 && value.count() <= INT64_MAX / 256;
}

// UTC minus a relay's monotonic clock.
struct WallClockReport {
  Duration offset{};
  // Absent if offset is only an estimate.
  std::optional<Duration> max_error;
  // Bounds on the sum of the recent steps of offset.
  Duration min_step{};
  Duration max_step{};

  auto tie_fields() {
    return std::tuple(field<1>(offset), field<2>(max_error), field<3>(min_step), field<4>(max_step));
  }
  bool is_well_formed() const {
    const Duration error = max_error.value_or(0us);
    return is_in_clock_range(offset) && is_in_clock_range(min_step) && is_in_clock_range(max_step) && error >= 0us &&
           is_in_clock_range(error);
  }
};

// A relay's clocks, read before the message left.
struct RelayClockReading {
  // Random per boot, or per process without a saved state. An offset is valid for only one clock_id.
  uint32_t clock_id = 0;
  Instant time;
  WallClockReport report;
  // For callers: the earlier reports of this clock_id may have been false too.
  bool revokes_reports = false;

  auto tie_fields() {
    return std::tuple(field<1>(clock_id), field<2>(time), field<3>(report), field<4>(revokes_reports));
  }
  bool is_well_formed() const { return is_in_clock_range(time.time_since_epoch()); }
};

// A trunk's least one-way delays by the two wall clocks, as one of its ends sees them.
struct LinkDelays {
  Duration incoming{};
  Duration outgoing{};
  // The part of the wall clocks' error bound that exceeds the usual one.
  Duration excess_error{};
  // ClockProbe::has_dissenting_kernel of the clock that was lost.
  bool had_dissenting_kernel = false;

  auto tie_fields() {
    return std::tuple(field<1>(incoming), field<2>(outgoing), field<3>(excess_error), field<4>(had_dissenting_kernel));
  }
  bool is_well_formed() const {
    return is_in_clock_range(incoming) && is_in_clock_range(outgoing) && is_in_clock_range(excess_error);
  }
};

// Why a relay's report of UTC gives no credit on a new trunk. kSinceBoot applies to all its trunks. See ReportVote.
enum class ReportDispute : uint8_t { kNone, kAwaitingNeighbours, kInherited, kSinceStandstill, kSinceBoot };

// Sent on each lane of a trunk when it opens, and about once a second on any lane.
struct ClockProbe {
  RelayClockReading reading;
  bool requests_reply = false;
  // The reading.time of the receiver's newest probe, and the time since that probe arrived.
  std::optional<Instant> echo_time;
  Duration hold_time{};
  // The report of the sender's own kernel is reading.report if uses_kernel_report, or else kernel_report.
  bool uses_kernel_report = false;
  std::optional<WallClockReport> kernel_report;
  // The trunk's delays before the receiver's clock_id changed, and how long they still apply.
  std::optional<LinkDelays> baseline;
  Duration baseline_lifetime{};
  ReportDispute dispute = ReportDispute::kNone;
  // dispute rests only on those of the sender's neighbours, so the receiver does not inherit it.
  bool is_dispute_inherited = false;
  // See HostClock::has_dissenting_kernel.
  bool has_dissenting_kernel = false;

  auto tie_fields() {
    return std::tuple(field<1>(reading), field<2>(requests_reply), field<3>(echo_time), field<4>(hold_time),
                      field<5>(uses_kernel_report), field<6>(kernel_report), field<7>(baseline),
                      field<8>(baseline_lifetime), field<9>(dispute), field<10>(is_dispute_inherited),
                      field<11>(has_dissenting_kernel));
  }
  bool is_well_formed() const {
    return is_in_clock_range(echo_time.value_or(Instant{}).time_since_epoch()) && hold_time >= 0us &&
           is_in_clock_range(hold_time) && is_in_clock_range(baseline_lifetime);
  }
};

}  // namespace wovenline
