#include "lab/cluster/event_player.h"

#include <fmt/core.h>

namespace wovenline {

EventPlayer::EventPlayer(Cluster& cluster, std::function<void(const std::string&)> observe_step)
    : cluster_(cluster),
      observe_step_(std::move(observe_step)),
      control_fault_counts_(cluster.get_scenario().control_node_count) {}

void EventPlayer::add_events(const std::vector<Event>& events, Duration time_offset,
                             std::function<void()> on_finished) {
  std::vector<std::shared_ptr<ActiveEvent>> active_events;
  active_events.reserve(events.size());
  for (const Event& event : events) active_events.push_back(std::make_shared<ActiveEvent>(ActiveEvent{event}));
  Duration time = time_offset;
  for (const EventStep& step : list_event_steps(events)) {
    time = time_offset + step.time;
    steps_.emplace(time, [this, active = active_events[step.event_index], time, is_undo = step.is_undo] {
      play_step(*active, time, is_undo);
    });
  }
  if (on_finished) steps_.emplace(time, std::move(on_finished));
}

void EventPlayer::play_due_steps() {
  while (!steps_.empty() && steps_.begin()->first <= cluster_.get_scenario_time()) {
    steps_.extract(steps_.begin()).mapped()();
  }
}

std::optional<Duration> EventPlayer::get_next_step_time() const {
  return steps_.empty() ? std::nullopt : std::optional(steps_.begin()->first);
}

void EventPlayer::play_step(ActiveEvent& active, Duration time, bool is_undo) {
  const Event& event = active.event;
  const Scenario& scenario = cluster_.get_scenario();
  if (event.action == EventAction::kPartition && !is_undo) {
    cluster_.get_emulator().post_request(
        "/leader",
        {{"time_us", time.count()}, {"control_index", choose_control_node(NodeSelector::Kind::kControlLeader)}});
  }
  if (!is_undo && event.action >= EventAction::kKill) active.targets = resolve_target(event.target);
  std::string line = (is_undo ? "end of " : "") + event.description;
  const double busiest_use = event.action == EventAction::kLimitCpu && !is_undo ? find_busiest_use(active.targets) : 0;
  if (busiest_use > 0) line += fmt::format(" ({:.3f} cores each)", busiest_use / event.cpu_load);
  for (const LabNodeIndex node : active.targets) {
    if (node >= scenario.relays.size()) control_fault_counts_[node - scenario.relays.size()] += is_undo ? -1 : 1;
    if (event.target.kind > NodeSelector::Kind::kControl) line += " (" + get_node_name(scenario, node) + ")";
    cluster_.apply_event(node, event, is_undo, busiest_use);
  }
  observe_step_(line);
}

std::vector<LabNodeIndex> EventPlayer::resolve_target(const NodeSelector& target) {
  const Scenario& scenario = cluster_.get_scenario();
  if (!target.is_control()) return scenario.list_relays(target);
  const uint32_t index = target.kind == NodeSelector::Kind::kControl ? target.index : choose_control_node(target.kind);
  return {get_control_node_index(scenario, index)};
}

double EventPlayer::find_busiest_use(const std::vector<LabNodeIndex>& targets) {
  double use = 0;
  for (const LabNodeIndex node : targets) {
    if (const NodeProcess* process = cluster_.find_node(node)) use = std::max(use, process->get_mean_cpu_use());
  }
  MachineGroup& machines = cluster_.get_machines();
  const std::string key = "choice-" + std::to_string(choice_count_++);
  for (const auto& value : machines.gather_values(key, std::to_string(use))) {
    if (value) use = std::max(use, std::stod(*value));
  }
  return std::stod(machines.broadcast_value(key, std::to_string(use)));
}

// Machine 0 chooses for all. If the leader is already down, the first running node stands in for its successor.
uint32_t EventPlayer::choose_control_node(NodeSelector::Kind role) {
  const uint32_t leader = cluster_.get_leader_index().value_or(0);
  const auto get_rank = [&](uint32_t index) {
    return std::pair(control_fault_counts_[index] > 0,
                     (index == leader) != (role == NodeSelector::Kind::kControlLeader));
  };
  uint32_t choice = 0;
  for (uint32_t index = 1; index < control_fault_counts_.size(); ++index) {
    if (get_rank(index) < get_rank(choice)) choice = index;
  }
  return std::stoul(
      cluster_.get_machines().broadcast_value("choice-" + std::to_string(choice_count_++), std::to_string(choice)));
}

}  // namespace wovenline
