#include "clock/offset_filter.h"

namespace wovenline {

OffsetInterval OffsetFilter::Window::get_interval(Instant local_time) const {
  // Both clocks drift.
  return {offset.min - 2 * get_max_drift(local_time - min_time), offset.max + 2 * get_max_drift(local_time - max_time)};
}

void OffsetFilter::add_exchange(const TimestampExchange& exchange, bool is_holdover) {
  const Instant now = exchange.reply_time;
  const Window sample{
      .start_time = now, .min_time = now, .max_time = exchange.request_time, .offset = exchange.get_offset()};
  const OffsetInterval sample_interval = sample.get_interval(now);
  if (now < exchange.request_time || sample_interval.get_width() < 0us) return;

  if (windows_ && is_holdover) windows_->front().start_time = now;
  if (!windows_ || now - windows_->front().start_time >= 2 * kWindow || !get_interval(now)->overlaps(sample_interval)) {
    windows_ = {sample, sample};
    return;
  }
  Window& current = windows_->front();
  if (now - current.start_time >= kWindow) {
    windows_ = {sample, current};
    return;
  }
  const OffsetInterval current_interval = current.get_interval(now);
  if (sample_interval.min > current_interval.min) {
    current.offset.min = sample.offset.min;
    current.min_time = sample.min_time;
  }
  if (sample_interval.max < current_interval.max) {
    current.offset.max = sample.offset.max;
    current.max_time = sample.max_time;
  }
}

std::optional<OffsetInterval> OffsetFilter::get_interval(Instant local_time) const {
  if (!windows_) return std::nullopt;
  return windows_->front().get_interval(local_time).intersect_with(windows_->back().get_interval(local_time));
}

}  // namespace wovenline
