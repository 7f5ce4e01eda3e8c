#include "lab/network/rebind_schedule.h"

namespace wovenline {

void RebindSchedule::add_events(const std::vector<Event>& events, Duration time_offset) {
  for (const Event& event : events) {
    if (event.action != EventAction::kRebind) continue;
    rebinds_.push_back({event.start_time + time_offset,
                        event.end_time ? *event.end_time + time_offset : Duration::max(), event.callers});
  }
}

uint32_t RebindSchedule::get_generation(const Endpoint& caller, Duration time) const {
  uint32_t generation = 0;
  Duration latest_start_time = Duration::min();
  for (uint32_t index = 0; index < rebinds_.size(); ++index) {
    const Rebind& rebind = rebinds_[index];
    const bool is_active = rebind.start_time <= time && time < rebind.end_time;
    if (is_active && rebind.start_time >= latest_start_time && rebind.callers.group == caller.group &&
        rebind.callers.network_index == caller.network_index && rebind.callers.contains_caller(caller.index)) {
      generation = index + 1;
      latest_start_time = rebind.start_time;
    }
  }
  return generation;
}

}  // namespace wovenline
