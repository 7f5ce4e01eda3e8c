#include "lab/simulator/debug_output.h"

#include <fmt/format.h>

namespace wovenline {
namespace {

void print_link(const Scenario& scenario, const LinkMeasurement& link, std::ostream& output) {
  output << fmt::format("    link {}: delay {:.1f} ms, rtt {:.1f} ms, loss {:.1f}%, rate {:.2f} Mbit/s, audio {:.2f}",
                        scenario.get_relay_name(link.neighbour), to_milliseconds(link.delay),
                        to_milliseconds(link.round_trip_time), 100 * link.loss_fraction, link.send_rate.to_mbit_s(),
                        link.audio_rate.to_mbit_s());
  if (link.capacity) output << fmt::format(", capacity {:.2f}", link.capacity->to_mbit_s());
  if (link.priority_limit < kNoPriorityLimit) {
    output << fmt::format(", limit {}+{}", get_layer_name(get_priority_layer(link.priority_limit)),
                          link.priority_limit % kRanksPerLayer);
  }
  output << (link.usable ? "\n" : ", UNUSABLE\n");
}

void print_relay_status(const Scenario& scenario, const RelayStatus& status, std::ostream& output) {
  output << fmt::format("{}{}, callers {} primary, {} standby, {} degraded, clock uncertainty {:.1f} ms\n   ",
                        status.ready ? "ready" : "NOT READY", status.draining ? ", draining" : "",
                        status.primary_caller_count, status.standby_caller_count, status.degraded_caller_count,
                        to_milliseconds(status.clock_uncertainty));
  for (size_t index = 0; index < status.counters.size(); ++index) {
    if (status.counters[index] != 0) output << fmt::format(" {}={}", kRelayCounterNames[index], status.counters[index]);
  }
  if (status.cpu_limit < kNoPriorityLimit) output << " cpu_limit=" << status.cpu_limit;
  output << '\n';
  for (const LinkMeasurement& link : status.links) {
    // An established link counts as one with a round trip; the rest are attempts to reach unlinked regions.
    if (link.usable || link.round_trip_time > 0us) print_link(scenario, link, output);
  }
  for (const RouteUsage& usage : status.routes) {
    std::vector<std::string> names;
    for (const RelayId relay : usage.route) names.push_back(scenario.get_relay_name(relay));
    output << fmt::format("    route {}: {} flows\n", fmt::join(names, " > "), usage.flow_count);
  }
}

}  // namespace

void print_relay_states(const Simulation& simulation, std::string_view name_prefix, std::ostream& output) {
  const Scenario& scenario = simulation.get_scenario();
  for (RelayIndex index = 0; index < scenario.relays.size(); ++index) {
    if (!scenario.relays[index].name.starts_with(name_prefix)) continue;
    output << fmt::format("{:.2f} s {}: ", to_seconds(simulation.get_time()), scenario.relays[index].name);
    if (const Relay* relay = simulation.get_relay(index).get_relay()) {
      print_relay_status(scenario, relay->get_status(), output);
    } else {
      output << "not running\n";
    }
  }
}

void print_worst_flows(const Json& report, std::ostream& output) {
  for (const Json& flow : report.at("worst_flows")) {
    std::string details;
    output << "flow";
    for (const auto& [key, value] : flow.items()) {
      if (!value.is_array()) {
        output << ' ' << key << '=' << value;
      } else if (!value.empty()) {
        details += fmt::format("    {}: {}\n", key, fmt::join(value.get<std::vector<std::string>>(), "; "));
      }
    }
    output << '\n' << details;
  }
}

}  // namespace wovenline
