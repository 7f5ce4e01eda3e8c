#include "lab/simulator/search/proof_oracle.h"

#include <map>

#include "lab/scenario/clock_faults.h"

namespace wovenline {
namespace {

constexpr Duration kNoProof = 1h;

// A relay gets a new clock at each reboot.
using ClockIndex = size_t;
constexpr ClockIndex kUtcClock = 0;
constexpr ClockIndex kSenderClock = 1;
constexpr ClockIndex kReceiverClock = 2;

class ClockGraph {
 public:
  void add_edge(ClockIndex source, ClockIndex destination, Duration delay) {
    Duration& least_delay = delays_.try_emplace({source, destination}, delay).first->second;
    least_delay = std::min(least_delay, delay);
  }

  // The Bellman-Ford algorithm.
  Duration find_distance(ClockIndex source, ClockIndex destination, size_t clock_count) const {
    std::vector<Duration> distances(clock_count, kNoProof);
    distances[source] = 0us;
    for (size_t round = 0; round < clock_count; ++round) {
      for (const auto& [edge, delay] : delays_)
        distances[edge.second] = std::min(distances[edge.second], distances[edge.first] + delay);
    }
    return distances[destination];
  }

 private:
  std::map<std::pair<ClockIndex, ClockIndex>, Duration> delays_;
};

struct ClockHost {
  Endpoint endpoint;
  ClockIndex clock = 0;
  // Of the kill events in force.
  int kill_count = 0;
  ClockFaults faults;
};

void add_links(const NetworkState& state, const std::vector<ClockHost>& hosts, bool has_callers, ClockGraph& graph) {
  for (const ClockHost& source : hosts) {
    for (const ClockHost& destination : hosts) {
      const Endpoint& from = source.endpoint;
      const Endpoint& to = destination.endpoint;
      const bool is_link = has_callers ? !(from.is_caller() && to.is_caller()) : !from.is_caller() && !to.is_caller();
      if (!is_link || &source == &destination || source.kill_count + destination.kill_count > 0 ||
          !state.is_reachable(from, to)) {
        continue;
      }
      Duration delay = state.get_mesh_link(from, to).conditions.delay;
      if (from.is_caller()) delay += state.get_access_conditions(from, LinkDirection::kForward).delay;
      if (to.is_caller()) delay += state.get_access_conditions(to, LinkDirection::kReverse).delay;
      graph.add_edge(source.clock, destination.clock, delay);
    }
  }
}

}  // namespace

Duration compute_min_provable_age(const Scenario& scenario, const CallPlan& plan, CallerIndex sender, Duration time,
                                  bool trusts_rebooted_kernels) {
  size_t clock_count = kReceiverClock + 1;
  // Indexed by RelayIndex, and then the two callers.
  std::vector<ClockHost> hosts;
  hosts.reserve(scenario.relays.size() + 2);
  for (RelayIndex relay = 0; relay < scenario.relays.size(); ++relay)
    hosts.push_back({Endpoint::for_relay(scenario, relay), clock_count++});
  hosts.push_back({get_caller_endpoint(plan, sender), kSenderClock});
  hosts.push_back({get_caller_endpoint(plan, get_peer_index(sender)), kReceiverClock});

  const ClockIndex first_rebooted_clock = clock_count;
  const NetworkTimeline timeline(scenario, scenario.events);
  NetworkCursor network(timeline);
  ClockGraph history;
  Duration start_time = -scenario.warmup;
  const auto extend_history = [&](Duration end_time) {
    if (end_time == start_time) return;
    add_links(network.get_state(start_time), hosts, plan.get_call(sender).request_time < end_time, history);
    for (const ClockHost& host : hosts) {
      if (host.endpoint.is_caller() || host.kill_count > 0 ||
          (host.clock >= first_rebooted_clock && !trusts_rebooted_kernels))
        continue;
      // A slew changes the bound in between.
      for (const Duration report_time : {start_time, end_time}) {
        const auto [offset, error_bound] = host.faults.get_state(report_time);
        if (!error_bound) continue;
        // A false report excuses no gap, so it counts as a true one.
        const Duration error = std::chrono::abs(offset) <= *error_bound ? offset : 0us;
        history.add_edge(host.clock, kUtcClock, *error_bound + error);
        history.add_edge(kUtcClock, host.clock, *error_bound - error);
      }
    }
    start_time = end_time;
  };
  for (const EventStep& step : list_event_steps(scenario.events)) {
    if (step.time > time) break;
    extend_history(step.time);
    const Event& event = scenario.events[step.event_index];
    const bool is_kill = event.action == EventAction::kKill;
    if (!is_kill && event.action != EventAction::kStepClock && event.action != EventAction::kSlewClock) continue;
    for (const RelayIndex relay : scenario.list_relays(event.target)) {
      if (!is_kill) hosts[relay].faults.apply_event(step.time, event, step.is_undo);
      if (is_kill) hosts[relay].kill_count += step.is_undo ? -1 : 1;
      if (is_kill && event.disk != DiskState::kKeep) hosts[relay].clock = clock_count++;
    }
  }
  extend_history(time + 1us);
  ClockGraph links;
  add_links(network.get_state(time), hosts, /*has_callers=*/true, links);
  return std::min(kNoProof, links.find_distance(kSenderClock, kReceiverClock, clock_count) +
                                history.find_distance(kReceiverClock, kSenderClock, clock_count));
}

}  // namespace wovenline
