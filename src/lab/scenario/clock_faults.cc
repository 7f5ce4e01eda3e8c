#include "lab/scenario/clock_faults.h"

#include <algorithm>

namespace wovenline {

Duration ClockFaults::Slew::get_offset(Duration time) const {
  const Duration max_distance = from_seconds(to_seconds(time - start_time) * rate_ppm / 1e6);
  return start_offset + std::clamp(end_offset - start_offset, -max_distance, max_distance);
}

void ClockFaults::apply_event(Duration time, const Event& event, bool is_undo) {
  if (event.action == EventAction::kStepClock) {
    const int sign = is_undo ? -1 : 1;
    step_offset_ += sign * event.clock_offset;
    if (!event.is_kernel_synchronized) unsynchronized_count_ += sign;
    return;
  }
  std::erase_if(slews_, [time](const Slew& slew) { return slew.end_offset == 0us && slew.get_offset(time) == 0us; });
  if (!is_undo) return slews_.push_back({time, 0us, event.clock_offset, event.slew_rate_ppm});
  const auto slew = std::find_if(slews_.begin(), slews_.end(), [&](const Slew& candidate) {
    return candidate.end_offset == event.clock_offset && candidate.rate_ppm == event.slew_rate_ppm;
  });
  if (slew != slews_.end()) *slew = {time, slew->get_offset(time), 0us, slew->rate_ppm};
}

ClockFaults::State ClockFaults::get_state(Duration time) const {
  Duration slew_offset{};
  for (const Slew& slew : slews_) slew_offset += slew.get_offset(time);
  State state{step_offset_ + slew_offset, kLabKernelErrorBound + std::chrono::abs(slew_offset)};
  if (unsynchronized_count_ > 0) state.error_bound.reset();
  return state;
}

}  // namespace wovenline
