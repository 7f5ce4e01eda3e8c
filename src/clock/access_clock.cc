#include "clock/access_clock.h"

#include <utility>

namespace wovenline {

void AccessClock::record_reading(Instant now, const RelayClockReading& reading, const CallClock& call_clock) {
  select_clock(reading.clock_id);
  if (reading.revokes_reports) clock_.access_claim().discard_offset();
  update_offset(now, call_clock);
}

void AccessClock::add_exchange(Instant request_time, Instant now, const RelayClockReading& reading, Duration min_delay,
                               CallClock& call_clock) {
  if (request_time < std::max(call_clock.resume_time, request_time_) || request_time > now) return;
  record_reading(now, reading, call_clock);
  const OffsetInterval offset{reading.time - now, reading.time - request_time};
  const OffsetInterval sample = ClockExchange{request_time, now, offset}.get_sample();
  const bool had_offset = get_offset(call_clock).is_valid_at(now);
  OffsetInterval move;
  if (request_time_ < call_clock.resume_time) move = measure_suspension(now, sample, call_clock);
  move = move.extend_to(get_unapplied_move(call_clock));
  clock_.cover_move(now, move);
  asserted_bounds_.cover_move(now, move);
  last_sample_ = {sample, now};
  const std::optional<OffsetInterval> previous = clock_.get_bounds().get_interval(now);
  clock_.add_exchange({request_time, now, offset});
  if (previous && !clock_.has_rate_error()) record_move(now, *previous, call_clock);
  // Without a valid offset, both clocks may have moved unseen. A new call sends its first packets when it has an
  // offset, which is after their stamps.
  if (!had_offset) first_stamp_time_ = call_clock.has_sent_packet ? now : kDistantPast;
  move_sum_ = call_clock.move_sum;
  request_time_ = request_time;
  if (min_delay > 0us) asserted_bounds_.add_exchange({request_time, now, offset.widen_by(-min_delay)});
  if (call_clock.application_report)
    clock_.add_reports(to_report(call_clock.application_report->get_offset_at(now)), reading.report);
  call_clock.min_round_trip_time = std::min(call_clock.min_round_trip_time, offset.get_width());
  update_offset(now, call_clock);
}

void AccessClock::record_move(Instant now, const OffsetInterval& previous, const CallClock& call_clock) {
  OffsetInterval move = previous.get_extension_to(clock_.get_bounds().get_interval(now).value_or(previous));
  // A clock gains no time while its process runs, so the relay's clock has stood still.
  if (request_time_ - call_clock.inactivity_end_time > kExchangeLifetime) move.min = 0us;
  if (move.get_width() <= kMoveTolerance) return;
  unreported_move_ = move + (move_time_ > call_clock.checked_time ? unreported_move_ : OffsetInterval{});
  move_time_ = now;
}

void AccessClock::report_move(Instant now, CallClock& call_clock) {
  const OffsetInterval move = std::exchange(unreported_move_, {});
  if (move_time_ > call_clock.checked_time) move_sum_ = move_sum_ + call_clock.record_move(now, move);
  call_clock.checked_time = std::max(call_clock.checked_time, request_time_);
}

void AccessClock::select_clock(uint32_t clock_id) {
  if (clock_id != clock_id_) *this = {};
  clock_id_ = clock_id;
}

// The delays may have changed too, so any change of a bound since the last exchange can be an error of the clock.
OffsetInterval AccessClock::measure_suspension(Instant now, const OffsetInterval& sample, CallClock& call_clock) {
  OffsetInterval move = OffsetInterval{}.widen_by(kUnknownClockMove);
  Duration hidden_gain{};
  if (last_sample_) {
    const OffsetInterval last = last_sample_->get_offset_at(now);
    // A standstill that other links have measured since then raises the sample, and hides time that the clock gained.
    hidden_gain = get_unapplied_move(call_clock).max - std::min(sample.min - last.min, sample.max - last.max);
    const auto [min, max] = std::minmax({sample.min - last.min, sample.max - last.max, 0us});
    move = {min, max};
    // Opposite changes of the delays can hide any error that the sample allows, or be one.
    const std::optional<OffsetInterval> bounds = clock_.get_bounds().get_interval(now);
    if (bounds && std::chrono::abs(last.get_displacement_to(sample)) > kMoveTolerance) {
      const bool has_moved = sample.get_extension_to(*bounds).get_width() > kMoveTolerance;
      move = move.extend_to(has_moved ? sample - *bounds : bounds->get_extension_to(sample));
    }
  }
  if (std::exchange(call_clock.awaits_exchange, false))
    call_clock.record_move(now, {std::min(move.min, -hidden_gain), move.max});
  // The application's report has moved with the clock.
  clock_.access_claim() = {};
  return move;
}

void AccessClock::update_offset(Instant now, const CallClock& call_clock) {
  const LinkOffset previous = std::exchange(offset_, clock_.get_offset(now, asserted_bounds_.get_interval(now)));
  // The receiver may hold a bound from a shorter link of this caller, or from before a standstill.
  const Duration move =
      offset_.proven.get_width() - clock_.get_bounds().get_interval(now).value_or(offset_.proven).get_width();
  offset_.margin = std::max((offset_.trusted.get_width() - call_clock.min_round_trip_time) / 2, move);
  offset_.recent = clock_.get_bounds().get_recent_interval();
  const Duration rise = offset_.proven.min - previous.proven.min;
  if (previous.expiry_time == kDistantPast || rise <= kMoveTolerance) return;
  recent_rise_ = rise + (now - rise_time_ < kDeliveryDeadline ? recent_rise_ : 0us);
  rise_time_ = now;
}

LinkOffset AccessClock::get_offset(const CallClock& call_clock) const {
  if (request_time_ < call_clock.resume_time) return {};
  LinkOffset offset = offset_;
  offset.cover_move(get_unapplied_move(call_clock));
  return offset;
}

std::optional<ClockTranslation> AccessClock::create_uplink_translation(Instant now, Instant origin,
                                                                       uint32_t send_time_ms,
                                                                       const CallClock& call_clock) const {
  const Instant stamp_time = now - static_cast<uint32_t>((now - origin) / 1ms - send_time_ms) * 1ms;
  if (stamp_time < first_stamp_time_) return std::nullopt;
  LinkOffset from_origin = get_offset(call_clock);
  if (stamp_time < rise_time_) from_origin.cover_move({-recent_rise_, 0us});
  from_origin.proven = from_origin.proven.shift_by(origin.time_since_epoch());
  from_origin.trusted = from_origin.trusted.shift_by(origin.time_since_epoch());
  std::optional<ClockTranslation> translation(std::in_place);
  translation->has_rate_error = call_clock.has_recent_jump(now);
  from_origin.translate_to_remote(now, translation);
  return translation;
}

}  // namespace wovenline
