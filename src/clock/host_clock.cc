#include "clock/host_clock.h"

#include "clock/clock_serialization.h"

namespace wovenline {
namespace {

bool is_expired(const DriftingInterval& interval, Instant now) {
  return interval.get_offset_at(now).get_width() > kMaxProvenWidth;
}

}  // namespace

void HostClock::record_report(Instant now, const std::optional<OffsetInterval>& report) {
  if (step_ && is_expired(step_->previous, now)) step_.reset();
  if (!report) return;
  const std::optional<OffsetInterval> expected = get_interval_after_step(now);
  if (report_ && expected && !expected->overlaps(*report)) {
    if (!step_) step_ = {.previous = *report_};
    step_->distance += report->get_midpoint() - expected->get_midpoint();
    step_->time = now;
    if (2 * std::chrono::abs(step_->distance) <= report->get_width() + expected->get_width()) step_.reset();
  } else if (expected && expected->get_width() < report->get_width()) {
    return;
  }
  report_ = {*report, now};
}

void HostClock::check_report(Instant now, const OffsetInterval& expected) {
  const std::optional<OffsetInterval> report = get_interval_after_step(now);
  if (step_ || !report || report->overlaps(expected)) return;
  step_ = {{expected, now}, report->get_midpoint() - expected.get_midpoint(), now};
}

std::optional<OffsetInterval> HostClock::get_interval(Instant now) const {
  if (step_ && !is_expired(step_->previous, now)) return step_->previous.get_offset_at(now);
  return get_interval_after_step(now);
}

std::optional<OffsetInterval> HostClock::get_interval_after_step(Instant now) const {
  if (!report_ || is_expired(*report_, now)) return std::nullopt;
  return report_->get_offset_at(now);
}

void HostClock::write_state(ByteWriter& writer) const {
  write_interval(writer, report_.value_or(DriftingInterval{}));
  writer.write<uint8_t>(step_ ? 1 : 0);
  if (!step_) return;
  write_interval(writer, step_->previous);
  write_duration(writer, step_->distance);
  write_duration(writer, step_->time.time_since_epoch());
}

HostClock HostClock::read_state(ByteReader& reader, Instant now) {
  HostClock clock;
  clock.report_ = read_interval(reader, now);
  if (reader.read<uint8_t>() != 0) {
    clock.step_ = {read_interval(reader, now), read_duration(reader), Instant{read_duration(reader)}};
  }
  return clock;
}

}  // namespace wovenline
