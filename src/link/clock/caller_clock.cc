#include "link/clock/caller_clock.h"

namespace wovenline {

void CallerClock::add_sample(Instant request_time, const TimeBounds& relay_time, Instant reply_time) {
  if (relay_time.earliest > relay_time.latest || !is_in_clock_range(relay_time.earliest.time_since_epoch()) ||
      !is_in_clock_range(relay_time.latest.time_since_epoch())) {
    return;
  }
  filter_.add_exchange({.request_time = request_time,
                        .remote_upper_bound = relay_time.latest.time_since_epoch(),
                        .remote_lower_bound = relay_time.earliest.time_since_epoch(),
                        .reply_time = reply_time});
}

std::optional<TimeBounds> CallerClock::get_bounds(Instant local_time) const {
  const std::optional<OffsetInterval> offset = filter_.get_interval(local_time);
  if (!offset) return std::nullopt;
  const MeshTime origin{local_time.time_since_epoch()};
  return TimeBounds{origin + offset->min, origin + offset->max};
}

}  // namespace wovenline
