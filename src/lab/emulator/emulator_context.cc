#include "lab/emulator/emulator_context.h"

#include "net/clocks.h"

namespace wovenline {

EmulatorContext::EmulatorContext(const Scenario& scenario, EmulatorConfig config)
    : scenario(scenario),
      config(std::move(config)),
      model(scenario, {}),
      shared_caps(scenario.regions.size() * scenario.regions.size(), read_monotonic_clock()),
      rebind_schedule_(std::make_shared<RebindSchedule>()) {
  if (this->config.plays_scenario_events) add_events(scenario.events, 0us);
}

void EmulatorContext::add_events(const std::vector<Event>& events, Duration time_offset) {
  model.get_timeline().add_events(events, time_offset);
  const std::lock_guard lock(rebind_mutex_);
  auto schedule = std::make_shared<RebindSchedule>(*rebind_schedule_);
  schedule->add_events(events, time_offset);
  rebind_schedule_ = std::move(schedule);
}

std::shared_ptr<const RebindSchedule> EmulatorContext::get_rebind_schedule() const {
  const std::lock_guard lock(rebind_mutex_);
  return rebind_schedule_;
}

Endpoint EmulatorContext::get_node_endpoint(LabNodeIndex node_index) const {
  if (node_index < scenario.relays.size()) return Endpoint::for_relay(scenario, node_index);
  return Endpoint::for_control(scenario, node_index - scenario.relays.size());
}

std::optional<Endpoint> EmulatorContext::identify_source(const IpAddress& ip) const {
  if (const auto node = config.addresses.find_node_by_listen_ip(ip); node && *node < get_node_count(scenario)) {
    return get_node_endpoint(*node);
  }
  for (uint8_t network_index = 0; network_index < kLabNetworkCount; ++network_index) {
    const std::optional<size_t> region = config.addresses.find_region_by_caller_ip(ip, network_index);
    if (region && *region < scenario.regions.size())
      return Endpoint::for_caller(*region, kNoGroup, *region, network_index);
    const std::optional<size_t> caller_index = find_planned_caller(ip, network_index);
    if (caller_index && *caller_index < config.planned_callers.size()) {
      const Endpoint& caller = config.planned_callers[*caller_index];
      return Endpoint::for_caller(caller.region, caller.group, caller.index, network_index);
    }
  }
  return std::nullopt;
}

AccessLink& EmulatorContext::get_access_link(const IpAddress& ip, const Endpoint& caller) const {
  const IpAddress link_ip = identify_source(ip) ? ip : config.addresses.get_region_caller_ip(caller.region);
  const std::lock_guard lock(access_link_mutex_);
  return access_links_.try_emplace(link_ip.to_ipv4(), caller).first->second;
}

}  // namespace wovenline
