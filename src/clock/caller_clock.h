#pragma once

#include <optional>

#include "clock/offset_filter.h"
#include "clock/time_bounds.h"

namespace wovenline {

// For how long the bounds also cover the time before a step.
enum class StepCoverage { kBrief, kUntilAccepted };

// What a new sample does to the earlier ones that it does not contradict.
enum class SampleRetention { kExpire, kHold, kDiscard };

// Bounds mesh time on a caller from two-way timestamps, with no assumption that delays are symmetric.
class CallerClock {
 public:
  CallerClock() = default;
  explicit CallerClock(StepCoverage coverage) : coverage_(coverage) {}

  // A relay read relay_time after request_time and before reply_time. Samples may come from several relays.
  void add_sample(Instant request_time, const TimeBounds& relay_time, Instant reply_time,
                  SampleRetention retention = SampleRetention::kExpire);

  // For a step that the peer follows too, so the time before it need not stay covered.
  void accept_step() { original_offset_ = discarded_offset_ = std::nullopt; }
  // Whether the samples have stepped, and the bounds still cover the time before that because the peer may have kept
  // it.
  bool is_disputed() const { return original_offset_.has_value(); }
  // When a sample last contradicted the earlier ones.
  Instant get_step_time() const { return step_time_; }
  // The least distance of that step, with its sign. Zero without one.
  Duration get_step_distance() const { return step_distance_; }

  // Bounds the mesh time of local_time, which may be before the samples. nullopt before the first sample.
  std::optional<TimeBounds> get_bounds(Instant local_time) const;
  // The same without the time before a step.
  std::optional<TimeBounds> get_bounds_after_step(Instant local_time) const;

 private:
  std::optional<OffsetInterval> get_offset(Instant local_time) const;

  StepCoverage coverage_ = StepCoverage::kBrief;
  OffsetFilter filter_;
  // After a sample that contradicts the earlier ones, the bounds cover both until transition_end_time_.
  OffsetInterval previous_offset_;
  Instant transition_end_time_ = kDistantPast;
  Instant step_time_ = kDistantPast;
  Duration step_distance_{};
  // From before the first contradicting sample, until the samples return to it or its drift reaches them.
  std::optional<DriftingInterval> original_offset_;
  // A delayed sample may have replaced these without a contradiction, which a faster one can still show.
  std::optional<DriftingInterval> discarded_offset_;
};

}  // namespace wovenline
