// Plays the events that act on processes. The emulator plays those that act on the network by itself.
#pragma once

#include <map>

#include "lab/cluster/cluster.h"

namespace wovenline {

class EventPlayer {
 public:
  // observe_step gets a line for each step played. cluster outlives the player.
  EventPlayer(Cluster& cluster, std::function<void(const std::string&)> observe_step);

  // The times of events count from time_offset. on_finished is called after their last step.
  void add_events(const std::vector<Event>& events, Duration time_offset, std::function<void()> on_finished = {});
  void play_due_steps();
  // In scenario time; nullopt if no step is left.
  std::optional<Duration> get_next_step_time() const;

 private:
  struct ActiveEvent {
    Event event;
    // Fixed at the event's start, so that the undo step acts on the same nodes.
    std::vector<LabNodeIndex> targets;
  };

  void play_step(ActiveEvent& active, Duration time, bool is_undo);
  std::vector<LabNodeIndex> resolve_target(const NodeSelector& target);
  // In cores, over the targets of all machines.
  double find_busiest_use(const std::vector<LabNodeIndex>& targets);
  uint32_t choose_control_node(NodeSelector::Kind role);

  Cluster& cluster_;
  std::function<void(const std::string&)> observe_step_;
  std::multimap<Duration, std::function<void()>> steps_;
  // The kill and pause events active on each control node of any machine.
  std::vector<int> control_fault_counts_;
  size_t choice_count_ = 0;
};

}  // namespace wovenline
