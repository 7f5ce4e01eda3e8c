#include "clock/access_clock.h"

namespace wovenline {

void AccessClock::record_reading(Instant now, const RelayClockReading& reading, const CallClock& call_clock) {
  select_clock(reading.clock_id);
  update_offset(now, call_clock);
}

void AccessClock::add_exchange(Instant request_time, Instant now, const RelayClockReading& reading, Duration min_delay,
                               CallClock& call_clock) {
  select_clock(reading.clock_id);
  const OffsetInterval offset{reading.time - now, reading.time - request_time};
  clock_.add_exchange({request_time, now, offset});
  if (min_delay > 0us) asserted_bounds_.add_exchange({request_time, now, offset.widen_by(-min_delay)});
  if (call_clock.application_report)
    clock_.add_reports(to_report(call_clock.application_report->get_offset_at(now)), reading.report);
  call_clock.min_round_trip_time = std::min(call_clock.min_round_trip_time, offset.get_width());
  update_offset(now, call_clock);
}

void AccessClock::select_clock(uint32_t clock_id) {
  if (clock_id != clock_id_) *this = {};
  clock_id_ = clock_id;
}

void AccessClock::update_offset(Instant now, const CallClock& call_clock) {
  offset_ = clock_.get_offset(now, asserted_bounds_.get_interval(now));
  // The receiver may hold a bound from a shorter link of this caller, or from before a standstill.
  const Duration move =
      offset_.proven.get_width() - clock_.get_bounds().get_interval(now).value_or(offset_.proven).get_width();
  offset_.margin = std::max((offset_.trusted.get_width() - call_clock.min_round_trip_time) / 2, move);
}

std::optional<ClockTranslation> AccessClock::create_uplink_translation(Instant now, Instant origin) const {
  LinkOffset from_origin = offset_;
  from_origin.proven = offset_.proven.shift_by(origin.time_since_epoch());
  from_origin.trusted = offset_.trusted.shift_by(origin.time_since_epoch());
  std::optional<ClockTranslation> translation(std::in_place);
  from_origin.translate_to_remote(now, translation);
  return translation;
}

}  // namespace wovenline
