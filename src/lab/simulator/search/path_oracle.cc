#include "lab/simulator/search/path_oracle.h"

#include <cmath>
#include <utility>

#include "lab/network/network_model.h"
#include "relay/relay_config.h"
#include "wire/route.h"

namespace wovenline {
namespace {

// The IP rate that one flow's audio may use: 48 kbit/s of payload, with headers, feedback and repair.
constexpr DataRate kAudioFlowRate = DataRate::from_kbit_s(200);
constexpr double kAudioFlowPacketRate = 150;
// What the probes and updates between the relays of two small regions may use.
constexpr DataRate kControlRate = DataRate::from_kbit_s(200);
constexpr double kControlPacketRate = 200;
// A trace carries audio while each span of this length has room for kAudioFlowRate, so audio waits at most as long.
constexpr Duration kMaxTraceDelay = 100ms;
// A shorter outage of a trace leaves the caller's sessions and routes in place, so it needs no settling time.
constexpr Duration kMinOutageForSettling = 1s;
// The smallest MTU that the product supports: that which every IPv4 host must accept.
constexpr uint32_t kMinSupportedMtu = 576;
// A relay that had too little CPU restores its calls within this time.
constexpr Duration kCpuRecoveryTime = 2s;

bool meets_requirement(const LinkConditions& conditions, const PathRequirement& requirement, DataRate needed_rate) {
  if (conditions.udp_packet_limit && conditions.udp_packet_limit->packets_per_second < kAudioFlowPacketRate)
    return false;
  return conditions.udp_capacity.value_or(needed_rate) >= needed_rate &&
         conditions.loss_fraction + conditions.corrupt_fraction <= requirement.max_loss_fraction &&
         conditions.mtu >= kMinSupportedMtu && conditions.capacity.value_or(needed_rate) >= needed_rate;
}

// A paused relay handles the signal to drain when it resumes.
Duration find_drain_deadline(const Scenario& scenario, const Event& drain, RelayIndex relay) {
  Duration start_time = drain.start_time;
  for (const Event& event : scenario.events) {
    if (event.action != EventAction::kPause) continue;
    const TimeSpan pause{event.start_time, event.end_time.value_or(scenario.duration)};
    const std::vector<RelayIndex> relays = scenario.list_relays(event.target);
    if (pause.contains_time(drain.start_time) && std::count(relays.begin(), relays.end(), relay) > 0)
      start_time = std::max(start_time, pause.end);
  }
  return start_time + RelayConfig{}.drain_timeout;
}

void subtract_span(std::vector<TimeSpan>& spans, const TimeSpan& removed_span) {
  for (const TimeSpan& span : std::exchange(spans, {})) {
    for (const TimeSpan& part : {TimeSpan{span.start, removed_span.start}, TimeSpan{removed_span.end, span.end}}) {
      if (span.overlaps_with(part)) spans.push_back(span.intersect_with(part));
    }
  }
}

}  // namespace

PathOracle::PathOracle(const Scenario& scenario, const CallPlan& plan)
    : scenario_(scenario),
      plan_(plan),
      timeline_(scenario, scenario.events),
      network_(timeline_),
      change_times_{0us},
      host_packet_rate_(kControlPacketRate) {
  for (const Event& event : scenario.events) {
    change_times_.push_back(event.start_time);
    if (event.end_time) change_times_.push_back(*event.end_time);
    if (event.end_time && event.is_cpu_event()) change_times_.push_back(*event.end_time + kCpuRecoveryTime);
    // A relay whose callers cannot leave carries them until its timeout, and then its exit is like a crash.
    if (event.action != EventAction::kDrain) continue;
    for (const RelayIndex relay : scenario.list_relays(event.target))
      change_times_.push_back(find_drain_deadline(scenario, event, relay));
  }
  std::erase_if(change_times_, [&](Duration time) { return time >= scenario.duration; });
  change_times_.push_back(scenario.duration);
  std::sort(change_times_.begin(), change_times_.end());
  change_times_.erase(std::unique(change_times_.begin(), change_times_.end()), change_times_.end());
  for (const CallGroup& group : scenario.groups) {
    // Both flows of a call within one region cross a link in each direction if its callers attach next door.
    total_audio_rate_ += kAudioFlowRate * (group.count * (group.from.region == group.to.region ? 2 : 1));
    // Both flows of each call enter and leave the host.
    host_packet_rate_ += 4 * kAudioFlowPacketRate * group.count;
  }
}

std::vector<TimeSpan> PathOracle::list_spans_with_path(CallerIndex sender, const PathRequirement& requirement) {
  std::vector<TimeSpan> spans;
  for (size_t index = 0; index + 1 < change_times_.size(); ++index) {
    const TimeSpan epoch{change_times_[index], change_times_[index + 1]};
    std::vector<Duration> start_times{epoch.start};
    for (const Duration time : change_times_) {
      if (epoch.contains_time(time + kSettlingTime)) start_times.push_back(time + kSettlingTime);
    }
    const auto start_time = std::find_if(start_times.begin(), start_times.end(), [&](Duration time) {
      return has_path(sender, requirement, {time - kSettlingTime, epoch.end});
    });
    if (start_time != start_times.end()) spans.push_back({*start_time, epoch.end});
  }
  for (const CallerIndex caller : {sender, get_peer_index(sender)})
    remove_trace_outages(get_caller_endpoint(plan_, caller), spans);
  return spans;
}

void PathOracle::remove_trace_outages(const Endpoint& caller, std::vector<TimeSpan>& spans) {
  const auto needed_count =
      static_cast<int64_t>(std::ceil(kAudioFlowRate.get_bytes_in(kMaxTraceDelay) / DeliveryTrace::kOpportunitySize));
  for (size_t epoch_index = 0; epoch_index + 1 < change_times_.size(); ++epoch_index) {
    const TimeSpan epoch{epoch_index == 0 ? -scenario_.warmup : change_times_[epoch_index],
                         change_times_[epoch_index + 1]};
    for (const LinkDirection direction : {LinkDirection::kForward, LinkDirection::kReverse}) {
      const LinkConditions& conditions =
          network_.get_state(change_times_[epoch_index]).get_access_conditions(caller, direction);
      if (!conditions.trace) continue;
      const Duration offset = get_trace_offset(scenario_.seed, caller, conditions);
      const auto get_time = [&](int64_t index) { return conditions.trace->get_opportunity_time(index) - offset; };
      TimeSpan outage{epoch.start, epoch.start};
      for (int64_t index = conditions.trace->find_opportunity(epoch.start + offset) - needed_count;
           get_time(index) < epoch.end; ++index) {
        const TimeSpan wait{get_time(index), get_time(index + needed_count)};
        if (wait.get_length() <= kMaxTraceDelay) continue;
        // Overlapping waits are one outage.
        outage = {wait.start <= outage.end ? outage.start : wait.start, std::min(wait.end, epoch.end)};
        const Duration settling_time = outage.get_length() >= kMinOutageForSettling ? kSettlingTime : 0s;
        subtract_span(spans, {outage.start, outage.end + settling_time});
      }
    }
  }
}

bool PathOracle::is_relay_working(RelayIndex relay, const TimeSpan& span) const {
  return std::none_of(scenario_.events.begin(), scenario_.events.end(), [&](const Event& event) {
    const bool limits_audio =
        event.action == EventAction::kLimitPackets && event.packet_limit.packets_per_second < host_packet_rate_;
    if (event.action != EventAction::kKill && event.action != EventAction::kPause &&
        event.action != EventAction::kDrain && event.action != EventAction::kBlackHole && !limits_audio &&
        !event.is_cpu_event()) {
      return false;
    }
    // A drained relay restarts only after it has exited.
    Duration end_time = event.end_time.value_or(scenario_.duration);
    if (event.is_cpu_event()) end_time += kCpuRecoveryTime;
    if (event.action == EventAction::kDrain)
      end_time = std::max(end_time, find_drain_deadline(scenario_, event, relay));
    const std::vector<RelayIndex> relays = scenario_.list_relays(event.target);
    return span.overlaps_with({event.start_time, end_time}) && std::count(relays.begin(), relays.end(), relay) > 0;
  });
}

std::optional<Duration> PathOracle::find_hop_cost(const Endpoint& source, const Endpoint& destination,
                                                  const PathRequirement& requirement,
                                                  const std::vector<Duration>& times) {
  const bool is_access = source.is_caller() || destination.is_caller();
  Duration worst_cost{};
  for (const Duration time : times) {
    const NetworkState& state = network_.get_state(time);
    Duration cost{};
    for (const bool is_forward : {true, false}) {
      const Endpoint& from = is_forward ? source : destination;
      const Endpoint& to = is_forward ? destination : source;
      LinkConditions conditions = state.get_mesh_link(from, to).conditions;
      const DataRate shared_rate = total_audio_rate_ + kControlRate;
      const LinkConditions shared_cap{.capacity = state.get_region_link(from.region, to.region).conditions.capacity};
      if (!state.is_reachable(from, to) || !meets_requirement(conditions, requirement, shared_rate) ||
          !meets_requirement(shared_cap, requirement, shared_rate)) {
        return std::nullopt;
      }
      Duration delay = conditions.delay + conditions.jitter + conditions.batch_interval;
      if (is_access) {
        conditions = from.is_caller() ? state.get_access_conditions(from, LinkDirection::kForward)
                                      : state.get_access_conditions(to, LinkDirection::kReverse);
        if (!meets_requirement(conditions, requirement, kAudioFlowRate)) return std::nullopt;
        delay += conditions.delay + conditions.jitter + conditions.batch_interval;
        // The clock bounds come from the datagrams that have not waited.
        if (conditions.trace && is_forward) cost += kMaxTraceDelay;
      }
      // Acknowledgements must come back within the deadline too, or the hop cannot be told from a dead one.
      if (delay > requirement.max_delay) return std::nullopt;
      cost += delay * (static_cast<int>(is_forward) + static_cast<int>(is_access));
    }
    worst_cost = std::max(worst_cost, cost);
  }
  return worst_cost;
}

// The Bellman-Ford algorithm, stopped after kMaxRouteLength relays.
bool PathOracle::has_path(CallerIndex sender, const PathRequirement& requirement, const TimeSpan& span) {
  std::vector<Duration> times{span.start};
  std::copy_if(change_times_.begin(), change_times_.end(), std::back_inserter(times),
               [&](Duration time) { return span.contains_time(time); });
  std::vector<Endpoint> relays;
  for (RelayIndex relay = 0; relay < scenario_.relays.size(); ++relay) {
    if (is_relay_working(relay, span)) relays.push_back(Endpoint::for_relay(scenario_, relay));
  }
  const Duration too_long = requirement.max_delay + 1us;
  const auto get_cost = [&](const Endpoint& source, const Endpoint& destination) {
    return find_hop_cost(source, destination, requirement, times).value_or(too_long);
  };
  const Endpoint receiver = get_caller_endpoint(plan_, get_peer_index(sender));
  std::vector<Duration> costs(relays.size());
  std::transform(relays.begin(), relays.end(), costs.begin(),
                 [&](const Endpoint& relay) { return get_cost(get_caller_endpoint(plan_, sender), relay); });
  for (size_t relay_count = 1; relay_count <= kMaxRouteLength; ++relay_count) {
    std::vector<Duration> next_costs = costs;
    for (size_t last = 0; last < relays.size(); ++last) {
      if (costs[last] >= too_long) continue;
      if (costs[last] + get_cost(relays[last], receiver) < too_long) return true;
      for (size_t next = 0; next < relays.size(); ++next) {
        next_costs[next] = std::min(next_costs[next], costs[last] + get_cost(relays[last], relays[next]));
      }
    }
    costs = std::move(next_costs);
  }
  return false;
}

}  // namespace wovenline
