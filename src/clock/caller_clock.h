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

  // For a step that the relays have announced. The peer follows it too, so the time before it need not stay covered.
  void accept_step() { original_offset_.reset(); }
  // Whether the samples have stepped, and the bounds still cover the time before that because the peer may have kept
  // it.
  bool is_disputed() const { return original_offset_.has_value(); }
  // When a sample last contradicted the earlier ones.
  Instant get_step_time() const { return step_time_; }

  // Bounds the mesh time of local_time, which may be before the samples. nullopt before the first sample.
  std::optional<TimeBounds> get_bounds(Instant local_time) const;

 private:
  std::optional<OffsetInterval> get_offset(Instant local_time) const;

  OffsetFilter filter_;
  // After a sample that contradicts the earlier ones, the bounds cover both until transition_end_time_.
  OffsetInterval previous_offset_;
  Instant transition_end_time_ = kDistantPast;
  Instant step_time_ = kDistantPast;
  // From before the first such sample, until the samples return to it or its drift reaches them.
  std::optional<DriftingInterval> original_offset_;
};

}  // namespace wovenline
