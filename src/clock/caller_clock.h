#pragma once

#include <optional>

#include "clock/offset_filter.h"
#include "clock/time_bounds.h"

namespace wovenline {

// Bounds mesh time on a caller from two-way timestamps, with no assumption that delays are symmetric.
class CallerClock {
 public:
  // A relay read relay_time after request_time and before reply_time. Samples may come from several relays. With
  // is_holdover, the earlier samples do not expire.
  void add_sample(Instant request_time, const TimeBounds& relay_time, Instant reply_time, bool is_holdover = false);

  // Bounds the mesh time of local_time, which may be before the samples. nullopt before the first sample.
  std::optional<TimeBounds> get_bounds(Instant local_time) const;

 private:
  std::optional<OffsetInterval> get_offset(Instant local_time) const;

  OffsetFilter filter_;
  // After a sample that contradicts the earlier ones, the bounds cover both until transition_end_time_.
  OffsetInterval previous_offset_;
  Instant transition_end_time_ = kDistantPast;
};

}  // namespace wovenline
