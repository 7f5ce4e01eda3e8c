// The network's state as a function of scenario time.
#pragma once

#include <deque>

#include "lab/network/network_state.h"

namespace wovenline {

// Thread-safe. It applies the events for which Event::is_network_event holds and ignores the others.
class NetworkTimeline {
 public:
  // events is scenario.events, or empty for `up`. scenario outlives the timeline.
  NetworkTimeline(const Scenario& scenario, const std::vector<Event>& events);

  // For `inject`: adds events whose times count from time_offset.
  void add_events(const std::vector<Event>& events, Duration time_offset);
  // Fixes the meaning of "control-leader" and "control-follower" in the partitions that have started by time and are
  // not bound yet. The driver calls it at the start of each partition. Until then those names match no node.
  void bind_control_leader(Duration time, uint32_t leader_index);

  const Scenario& get_scenario() const { return scenario_; }

 private:
  friend class NetworkCursor;

  // A span of time without a change.
  struct Epoch {
    Duration start_time{};
    Duration end_time{};
    uint64_t version = 0;
    std::shared_ptr<const NetworkState> state;
  };

  Epoch find_epoch(Duration time) const;

  const Scenario& scenario_;
  mutable std::mutex mutex_;
  std::deque<NetworkEvent> events_;
  // The state from each key until the next; built on first use.
  mutable std::map<Duration, std::shared_ptr<const NetworkState>> states_;
  // The keys of the built states, oldest first.
  mutable std::deque<Duration> cached_times_;
  // Counts the calls of add_events.
  std::atomic<uint64_t> version_{0};
};

// One thread's view of a timeline. It locks only when time enters another epoch, and time may go backward.
class NetworkCursor {
 public:
  explicit NetworkCursor(const NetworkTimeline& timeline) : timeline_(&timeline) {}

  // The result is valid until the next call.
  const NetworkState& get_state(Duration time) {
    if (time < epoch_.start_time || time >= epoch_.end_time ||
        epoch_.version != timeline_->version_.load(std::memory_order_relaxed)) [[unlikely]] {
      epoch_ = timeline_->find_epoch(time);
    }
    return *epoch_.state;
  }
  // When the last result of get_state is replaced.
  Duration get_state_end_time() const { return epoch_.end_time; }

 private:
  const NetworkTimeline* timeline_;
  NetworkTimeline::Epoch epoch_;
};

}  // namespace wovenline
