#include "lab/addressing/machine_layout.h"

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>

#include "common/input_error.h"
#include "lab/addressing/relay_placement.h"

namespace wovenline {
namespace {

// Next to the lab's other ports.
constexpr uint16_t kDefaultMachinePort = 15710;
// Each emulator holds a connection to every other machine.
constexpr size_t kMaxMachineCount = 256;

SocketAddress parse_machine_address(const std::string& text) {
  std::optional<SocketAddress> address = SocketAddress::parse_text(text);
  if (const std::optional<IpAddress> ip = IpAddress::parse_text(text)) address = {*ip, kDefaultMachinePort};
  if (!address || address->ip.is_unspecified() || address->port == 0 || address->port > UINT16_MAX - 3) {
    throw InputError("--machines: '" + text + "' is not IP or IP:PORT, with a port from 1 to 65532");
  }
  return *address;
}

}  // namespace

std::string get_node_name(const Scenario& scenario, LabNodeIndex node_index) {
  if (node_index < scenario.relays.size()) return scenario.relays[node_index].name;
  return format_control_node_name(node_index - scenario.relays.size());
}

MachineLayout::MachineLayout(const Scenario& scenario, const std::vector<std::string>& descriptions,
                             MachineIndex local_index)
    : descriptions_(descriptions), local_index_(local_index) {
  if (local_index >= std::max<size_t>(descriptions.size(), 1)) {
    throw InputError("--machine-index " + std::to_string(local_index) + " is outside the " +
                     std::to_string(descriptions.size()) + " entries of --machines; the first has index 0");
  }
  if (descriptions.size() > kMaxMachineCount) {
    throw InputError("--machines has more than " + std::to_string(kMaxMachineCount) + " entries");
  }
  if (descriptions.empty()) return;
  relay_machines_ = control_machines_ = caller_machines_ = {};
  region_machines_.resize(scenario.regions.size());
  for (const std::string& description : descriptions) add_machine(scenario, description);
  place_nodes(scenario);
}

void MachineLayout::place_nodes(const Scenario& scenario) {
  node_machines_.resize(scenario.relays.size());
  std::vector<RegionIndex> unnamed_regions;
  for (RegionIndex index = 0; index < scenario.regions.size(); ++index) {
    const Region& region = scenario.regions[index];
    const std::vector<MachineIndex>& machines = region_machines_[index];
    if (machines.empty() && region.relay_count > 0) unnamed_regions.push_back(index);
    for (size_t plane = 0; plane < region.relay_count && !machines.empty(); ++plane) {
      node_machines_[region.first_relay + plane] = machines[plane % machines.size()];
    }
  }
  if ((relay_machines_.empty() && !unnamed_regions.empty()) || control_machines_.empty() || caller_machines_.empty()) {
    throw InputError("--machines: each of the roles relays, control and callers needs a machine");
  }
  for (const auto& [relay, position] : place_relays(scenario, unnamed_regions, relay_machines_.size())) {
    node_machines_[relay] = relay_machines_[position];
  }
  for (uint32_t index = 0; index < scenario.control_node_count; ++index) {
    node_machines_.push_back(control_machines_[index % control_machines_.size()]);
  }
}

void MachineLayout::add_machine(const Scenario& scenario, const std::string& description) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(description, absl::MaxSplits('/', 1));
  const MachineIndex machine = addresses_.size();
  const SocketAddress address = parse_machine_address(parts.first);
  if (find_machine(address.ip)) throw InputError("--machines lists " + address.ip.to_string() + " twice");
  addresses_.push_back(address);
  const std::string roles = parts.second.empty() ? "relays+control+callers" : parts.second;
  for (absl::string_view role : absl::StrSplit(roles, '+')) {
    if (role == "relays") {
      relay_machines_.push_back(machine);
    } else if (absl::ConsumePrefix(&role, "relays=")) {
      const std::optional<RegionIndex> region = scenario.find_region(std::string(role));
      if (!region) throw InputError("--machines: the scenario has no region '" + std::string(role) + "'");
      region_machines_[*region].push_back(machine);
    } else if (role == "control") {
      control_machines_.push_back(machine);
    } else if (role == "callers") {
      caller_machines_.push_back(machine);
    } else if (role == "attached-callers") {
      attached_caller_machines_.push_back(machine);
    } else {
      throw InputError("--machines: role '" + std::string(role) +
                       "' is not relays, relays=REGION, control, callers or attached-callers");
    }
  }
}

SocketAddress MachineLayout::get_address(MachineIndex machine, MachinePort port) const {
  return {addresses_[machine].ip, static_cast<uint16_t>(addresses_[machine].port + static_cast<uint16_t>(port))};
}

std::optional<MachineIndex> MachineLayout::find_machine(const IpAddress& ip) const {
  for (MachineIndex machine = 0; machine < addresses_.size(); ++machine) {
    if (addresses_[machine].ip == ip) return machine;
  }
  return std::nullopt;
}

bool MachineLayout::has_attached_callers(MachineIndex machine) const {
  return std::binary_search(attached_caller_machines_.begin(), attached_caller_machines_.end(), machine);
}

bool MachineLayout::has_callers(MachineIndex machine) const {
  return has_attached_callers(machine) || std::binary_search(caller_machines_.begin(), caller_machines_.end(), machine);
}

MachineIndex MachineLayout::get_cap_machine(const Scenario& scenario, RegionIndex source,
                                            RegionIndex destination) const {
  const Region& region = scenario.regions[source];
  return get_node_machine(region.first_relay + (source + destination) % std::max(region.relay_count, 1U));
}

}  // namespace wovenline
