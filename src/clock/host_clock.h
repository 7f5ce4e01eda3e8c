// What one host's own kernel proves about UTC.
#pragma once

#include <optional>

#include "clock/offset_interval.h"
#include "common/bytes.h"

namespace wovenline {

// All intervals are UTC minus the local clock. The narrowest report of the kernel is kept, and widens by the drift.
//
// Two reports that do not overlap cannot both be true: the wall clock has stepped while the kernel claimed to be
// synchronized. The interval from before that step then stays in use until the step is undone or accepted.
class HostClock {
 public:
  struct Step {
    DriftingInterval previous;
    // The sum of the steps since previous, and the time of the last one.
    Duration distance{};
    Instant time;
  };

  // report is absent while the kernel is not synchronized.
  void record_report(Instant now, const std::optional<OffsetInterval>& report);
  // If the kernel's report contradicts expected, it counts as a step from that interval.
  void check_report(Instant now, const OffsetInterval& expected);
  void accept_step() { step_.reset(); }
  // Makes the step count from time, if that is earlier.
  void backdate_step(Instant time) {
    if (step_) step_->time = std::min(step_->time, time);
  }

  // Both are nullopt without a report, or when drift has widened the interval past kMaxProvenWidth.
  std::optional<OffsetInterval> get_interval(Instant now) const;
  std::optional<OffsetInterval> get_interval_after_step(Instant now) const;
  const std::optional<Step>& get_step() const { return step_; }

  bool has_report() const { return report_.has_value(); }

  static constexpr size_t kMaxStateSize = 8 * sizeof(int64_t) + 1;
  // Requires a report.
  void write_state(ByteWriter& writer) const;
  // Invalidates reader if the state is malformed or from after now.
  static HostClock read_state(ByteReader& reader, Instant now);

 private:
  std::optional<DriftingInterval> report_;
  std::optional<Step> step_;
};

}  // namespace wovenline
