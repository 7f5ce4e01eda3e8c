#include "clock/host_clock.h"

#include "clock/clock_serialization.h"

namespace wovenline {
namespace {

constexpr size_t kMaxStateSize = 8 * sizeof(int64_t);

void write_interval(ByteWriter& writer, const DriftingInterval& interval) {
  write_duration(writer, interval.offset.min);
  write_duration(writer, interval.offset.max);
  write_duration(writer, interval.time.time_since_epoch());
}

DriftingInterval read_interval(ByteReader& reader, Instant now) {
  const DriftingInterval interval{{read_duration(reader), read_duration(reader)}, Instant{read_duration(reader)}};
  if (interval.offset.get_width() < 0us || interval.time > now) reader.invalidate();
  return interval;
}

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

ByteVector HostClock::save_state() const {
  ByteVector state(kMaxStateSize);
  ByteWriter writer(state);
  if (report_) write_interval(writer, *report_);
  if (step_) {
    write_interval(writer, step_->previous);
    write_duration(writer, step_->distance);
    write_duration(writer, step_->time.time_since_epoch());
  }
  state.resize(writer.get_size());
  return state;
}

bool HostClock::restore_state(Instant now, Bytes state) {
  ByteReader reader(state);
  const DriftingInterval report = read_interval(reader, now);
  std::optional<Step> step;
  if (reader.get_remaining_size() > 0) {
    step = {read_interval(reader, now), read_duration(reader), Instant{read_duration(reader)}};
  }
  if (!reader.is_complete() || is_expired(report, now)) return false;
  report_ = report;
  step_ = step;
  return true;
}

}  // namespace wovenline
