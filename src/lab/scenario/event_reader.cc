#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "common/random.h"
#include "lab/scenario/table_readers.h"

namespace wovenline {
namespace {

// Building the network's state takes time linear in the number of events, at each start and end of one.
constexpr size_t kMaxEventCount = 10'000;
// Ten years, which keeps a stepped clock after the Unix epoch.
constexpr double kMaxClockOffsetMs = 3.2e11;
// Linux changes the length of a tick by at most a tenth.
constexpr double kMaxSlewRatePpm = 100'000;

using Kind = NodeSelector::Kind;

NodeSelector resolve_node(const TomlTable& table, std::string_view key, const std::string& name,
                          const Scenario& scenario) {
  const std::optional<NodeSelector> node = scenario.find_node(name);
  if (!node) table.reject_value(key, fmt::format("unknown region, relay or control node '{}'", name));
  if (node->kind == Kind::kControlFollower && scenario.control_node_count == 1) {
    table.reject_value(key, "there is no control-follower, because control_nodes is 1");
  }
  return *node;
}

void read_clock_fault(const TomlTable& table, Event& event) {
  event.clock_offset = from_milliseconds(table.get_number("offset_ms", -kMaxClockOffsetMs, kMaxClockOffsetMs));
  if (event.action == EventAction::kSlewClock) {
    event.slew_rate_ppm = table.get_number("rate_ppm", 0.001, kMaxSlewRatePpm);
  } else if (table.has_key("kernel_status")) {
    constexpr std::array<std::string_view, 2> kKernelStatusNames{"synchronized", "unsynchronized"};
    event.is_kernel_synchronized = read_choice(table, "kernel_status", kKernelStatusNames) == 0;
  }
}

// Each reader below returns the event's subject, for its description.

std::string read_between(const TomlTable& table, const Scenario& scenario, Event& event) {
  const std::array<std::string, 2> names = read_name_pair(table);
  event.between = {resolve_node(table, "between", names[0], scenario),
                   resolve_node(table, "between", names[1], scenario)};
  event.one_way = table.get_boolean("one_way", false);
  const auto& [first, second] = event.between;
  if (first.kind != second.kind || first.is_control()) {
    table.reject_value("between", fmt::format("'{}' and '{}' must be two regions or two relays", names[0], names[1]));
  }
  if (first == second) table.reject_value("between", fmt::format("names '{}' twice", names[0]));
  const bool names_relays = first.kind == Kind::kRelay;
  const RegionIndex first_region = names_relays ? scenario.relays[first.index].region : first.index;
  const RegionIndex second_region = names_relays ? scenario.relays[second.index].region : second.index;
  if (event.action == EventAction::kSetLink && first_region != second_region &&
      scenario.find_link(first_region, second_region) == nullptr) {
    table.reject_value("between", fmt::format("there is no link between '{}' and '{}'", names[0], names[1]));
  }
  return fmt::format("{} {} {}", names[0], event.one_way ? "->" : "<->", names[1]);
}

std::string read_sides(const TomlTable& table, const Scenario& scenario, Event& event) {
  const std::vector<std::vector<std::string>> sides = table.get_string_lists("sides");
  if (sides.size() < 2)
    table.reject_value("sides", fmt::format("must list at least 2 sides, but lists {}", sides.size()));
  std::vector<NodeSelector> listed_nodes;
  std::vector<std::string> side_texts;
  for (const std::vector<std::string>& names : sides) {
    if (names.empty()) table.reject_value("sides", "a side must not be empty");
    std::vector<NodeSelector>& side = event.sides.emplace_back();
    for (const std::string& name : names) {
      side.push_back(resolve_node(table, "sides", name, scenario));
      if (std::count(listed_nodes.begin(), listed_nodes.end(), side.back()) > 0) {
        table.reject_value("sides", fmt::format("lists '{}' twice", name));
      }
      listed_nodes.push_back(side.back());
    }
    side_texts.push_back(fmt::format("{}", fmt::join(names, ", ")));
  }
  return fmt::format("{}", fmt::join(side_texts, " | "));
}

std::string read_group_callers(const TomlTable& table, const Scenario& scenario, uint64_t seed, Event& event) {
  const std::string name = table.get_string("group");
  const std::optional<GroupIndex> group = scenario.find_group(name);
  if (!group) table.reject_value("group", fmt::format("unknown call group '{}'", name));
  const double percent = table.get_number("percent", 0, 100, 100);
  const uint32_t caller_count = 2 * scenario.groups[*group].count;
  event.callers = {*group, caller_count, static_cast<uint32_t>(std::lround(caller_count * percent / 100)), seed};
  return fmt::format("{}% of {}", percent, name);
}

std::string read_region_callers(const TomlTable& table, const Scenario& scenario, Event& event) {
  if (table.has_key("group") || table.has_key("percent")) table.reject_value("region", "excludes group and percent");
  const std::string name = table.get_string("region");
  event.callers = {.group = kNoGroup,
                   .caller_count = static_cast<uint32_t>(scenario.regions.size()),
                   .region = resolve_region(table, "region", name, scenario)};
  return "caller_ip of " + name;
}

std::string read_callers(const TomlTable& table, const Scenario& scenario, uint64_t seed, Event& event) {
  std::string subject = table.has_key("region") ? read_region_callers(table, scenario, event)
                                                : read_group_callers(table, scenario, seed, event);
  CallerSelection& callers = event.callers;
  callers.network_index = table.get_integer("network", 1, kLabNetworkCount, 1) - 1;
  if (callers.network_index == 0) return subject;
  if (callers.group != kNoGroup && !scenario.groups[callers.group].media.has_second_network) {
    table.reject_value("network", fmt::format("group '{}' has no second_access", scenario.groups[callers.group].name));
  }
  return subject + ", network 2";
}

std::string read_target(const TomlTable& table, const Scenario& scenario, Event& event) {
  std::string name = table.get_string("target");
  event.target = name == "*" ? NodeSelector{Kind::kAllRelays} : resolve_node(table, "target", name, scenario);
  if (event.target.is_control() && event.action != EventAction::kKill && event.action != EventAction::kPause) {
    table.reject_value("target",
                       fmt::format("must be a relay or a region, or '*', for this action, but is '{}'", name));
  }
  if (event.action == EventAction::kKill && table.has_key("disk")) {
    constexpr std::array<std::string_view, 3> kDiskStateNames{"keep", "empty", "old"};
    event.disk = static_cast<DiskState>(read_choice(table, "disk", kDiskStateNames));
  }
  if (event.action == EventAction::kStepClock || event.action == EventAction::kSlewClock) {
    read_clock_fault(table, event);
  }
  if (event.action == EventAction::kStall) {
    const double percent = table.get_number("percent", 0.001, 100);
    const double stall_ms = table.get_number("stall_ms", 1, 60'000);
    event.stall_fraction = percent / 100;
    event.stall_duration = from_milliseconds(stall_ms);
    if (table.has_key("worker")) {
      event.worker_index = table.get_integer("worker", 0, scenario.relay_worker_count - 1);
      name += fmt::format(" worker {}", *event.worker_index);
    }
    name += fmt::format(" for {} ms, {}% of the time", stall_ms, percent);
  }
  if (event.action == EventAction::kLimitPackets) {
    event.packet_limit = read_packet_rate_limit(table, "packets_per_second");
    name += fmt::format(" to {} packets/s", event.packet_limit.packets_per_second);
  }
  if (event.action == EventAction::kLimitCpu) {
    const double percent = table.get_number("load_percent", 1, 10'000);
    event.cpu_load = percent / 100;
    if (table.has_key("delay_s")) event.cpu_limit_delay = read_seconds(table, "delay_s");
    name += fmt::format(" to a load of {}%", percent);
  }
  return name;
}

std::string read_subject(const TomlTable& table, const Scenario& scenario, uint64_t seed, Event& event) {
  switch (event.action) {
    case EventAction::kSetLink:
    case EventAction::kCutLink:
      return read_between(table, scenario, event);
    case EventAction::kBrownout:
      event.target = {Kind::kRegion, resolve_region(table, "region", table.get_string("region"), scenario)};
      return scenario.get_node_name(event.target);
    case EventAction::kPartition:
      return read_sides(table, scenario, event);
    case EventAction::kSetAccess:
    case EventAction::kRebind:
      return read_callers(table, scenario, seed, event);
    default:
      return read_target(table, scenario, event);
  }
}

Event read_event(const TomlTable& table, const Scenario& scenario, uint64_t seed) {
  Event event;
  const size_t action_index = read_choice(table, "action", kEventActionNames);
  event.action = static_cast<EventAction>(action_index);
  event.start_time = read_seconds(table, "at_s");
  if (table.has_key("until_s")) event.end_time = read_end_time(table, event.start_time, "at_s");
  event.description = fmt::format("{} {}", kEventActionNames[action_index], read_subject(table, scenario, seed, event));
  const bool has_conditions = event.action == EventAction::kSetLink || event.action == EventAction::kBrownout ||
                              event.action == EventAction::kSetAccess;
  if (has_conditions) {
    event.settings =
        event.action == EventAction::kSetAccess ? read_access_settings(table, seed) : read_link_settings(table);
  }
  table.reject_unknown_keys();
  if (has_conditions && event.settings == LinkSettings{}) {
    table.reject_value("action", fmt::format("{} needs at least one link condition", kEventActionNames[action_index]));
  }
  return event;
}

}  // namespace

std::vector<Event> read_events(const TomlTable& root, const Scenario& scenario) {
  std::vector<Event> events;
  for (const TomlTable& table : read_tables(root, "events", kMaxEventCount)) {
    events.push_back(read_event(table, scenario, combine_hashes(scenario.seed, events.size())));
  }
  return events;
}

}  // namespace wovenline
