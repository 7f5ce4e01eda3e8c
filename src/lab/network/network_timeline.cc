#include "lab/network/network_timeline.h"

#include <algorithm>

namespace wovenline {
namespace {

// Bounds the memory of cached states: one of 40 regions takes 150 KiB, and a scenario may have thousands of epochs.
constexpr size_t kMaxCachedStateCount = 64;

}  // namespace

NetworkTimeline::NetworkTimeline(const Scenario& scenario, const std::vector<Event>& events) : scenario_(scenario) {
  add_events(events, Duration{});
}

void NetworkTimeline::add_events(const std::vector<Event>& events, Duration time_offset) {
  const std::lock_guard lock(mutex_);
  states_.try_emplace(Duration::min());
  for (const Event& event : events) {
    if (!event.is_network_event()) continue;
    Event& added = events_.emplace_back().event = event;
    states_.try_emplace(added.start_time += time_offset);
    if (added.end_time) states_.try_emplace(*added.end_time += time_offset);
  }
  for (auto& entry : states_) entry.second.reset();
  cached_times_.clear();
  ++version_;
}

void NetworkTimeline::bind_control_leader(Duration time, uint32_t leader_index) {
  const std::lock_guard lock(mutex_);
  for (NetworkEvent& entry : events_) {
    if (entry.event.start_time <= time && entry.control_leader < 0) entry.control_leader = leader_index;
  }
}

NetworkTimeline::Epoch NetworkTimeline::find_epoch(Duration time) const {
  const std::lock_guard lock(mutex_);
  const auto next = states_.upper_bound(time);
  const auto current = std::prev(next);
  if (!current->second) {
    std::vector<const NetworkEvent*> active_events;
    for (const NetworkEvent& entry : events_) {
      if (entry.event.start_time <= time && time < entry.event.end_time.value_or(Duration::max())) {
        active_events.push_back(&entry);
      }
    }
    std::stable_sort(active_events.begin(), active_events.end(), [](const auto* first, const auto* second) {
      return first->event.start_time < second->event.start_time;
    });
    current->second = std::make_shared<const NetworkState>(scenario_, active_events);
    cached_times_.push_back(current->first);
    if (cached_times_.size() > kMaxCachedStateCount) {
      states_[cached_times_.front()].reset();
      cached_times_.pop_front();
    }
  }
  return {current->first, next == states_.end() ? Duration::max() : next->first, version_, current->second};
}

}  // namespace wovenline
