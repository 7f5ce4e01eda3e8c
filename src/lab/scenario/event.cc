#include "lab/scenario/event.h"

#include <algorithm>
#include <numeric>
#include <tuple>

#include "common/input_error.h"

namespace wovenline {

// Multiplying by a number coprime to caller_count permutes the callers, so exactly selected_count are selected. A
// multiplier near the golden section spreads them evenly over the calls and both participants.
bool CallerSelection::contains_caller(uint32_t caller_index) const {
  if (group == kNoGroup) return caller_index == region;
  if (caller_index >= caller_count) return false;
  auto multiplier = static_cast<uint64_t>(caller_count * 0.382);
  while (std::gcd(multiplier, uint64_t{caller_count}) != 1) ++multiplier;
  return (caller_index * multiplier + seed % caller_count) % caller_count < selected_count;
}

void reject_simulation_only_events(const std::vector<Event>& events) {
  for (const Event& event : events) {
    if (event.worker_index)
      throw InputError("event '" + event.description + "' has the key 'worker', which only `simulate` supports");
  }
}

std::vector<EventStep> list_event_steps(const std::vector<Event>& events) {
  std::vector<EventStep> steps;
  for (size_t index = 0; index < events.size(); ++index) {
    steps.push_back({events[index].start_time, index, false});
    if (const std::optional<Duration> end_time = events[index].end_time) steps.push_back({*end_time, index, true});
  }
  std::sort(steps.begin(), steps.end(), [](const EventStep& first, const EventStep& second) {
    return std::tuple(first.time, !first.is_undo, first.event_index) <
           std::tuple(second.time, !second.is_undo, second.event_index);
  });
  return steps;
}

}  // namespace wovenline
