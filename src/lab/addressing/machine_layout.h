// Which machine runs which part of a scenario. Every machine computes the same layout from the same list.
#pragma once

#include <string>
#include <vector>

#include "common/address.h"
#include "lab/scenario/scenario.h"

namespace wovenline {

using MachineIndex = uint32_t;

// Relays first, in scenario order, then control nodes.
using LabNodeIndex = uint32_t;

inline size_t get_node_count(const Scenario& scenario) { return scenario.relays.size() + scenario.control_node_count; }
inline LabNodeIndex get_control_node_index(const Scenario& scenario, uint32_t control_index) {
  return scenario.relays.size() + control_index;
}
std::string get_node_name(const Scenario& scenario, LabNodeIndex node_index);

// The share of the work to expect on the busiest of machine_count machines. With regions of Zipf sizes it is about
// twice the mean.
inline double estimate_peak_share(size_t machine_count) {
  return std::min(1.0, 2.0 / static_cast<double>(machine_count));
}

// A machine listens on four consecutive TCP ports, from the port in its description.
enum class MachinePort : uint16_t { kCoordination, kDatagramTunnel, kStreamTunnel, kCallHandover };

class MachineLayout {
 public:
  // One machine that runs everything and opens no port to others.
  MachineLayout() = default;
  // Each description is IP[:PORT][/ROLE+ROLE], with the roles relays, control, callers, attached-callers and
  // relays=REGION; the default is the first three. An empty list means one machine. Throws InputError.
  MachineLayout(const Scenario& scenario, const std::vector<std::string>& descriptions, MachineIndex local_index);

  size_t get_machine_count() const { return std::max<size_t>(addresses_.size(), 1); }
  MachineIndex get_local_index() const { return local_index_; }
  bool is_distributed() const { return addresses_.size() > 1; }
  const std::vector<std::string>& get_descriptions() const { return descriptions_; }
  SocketAddress get_address(MachineIndex machine, MachinePort port) const;
  std::optional<MachineIndex> find_machine(const IpAddress& ip) const;

  MachineIndex get_node_machine(LabNodeIndex node_index) const {
    return node_machines_.empty() ? 0 : node_machines_[node_index];
  }
  bool is_local_node(LabNodeIndex node_index) const { return get_node_machine(node_index) == local_index_; }
  // They request the calls in turn, and play those that no other machine takes over. Both callers of a call run on one
  // machine, so each latency is measured on one clock.
  const std::vector<MachineIndex>& get_caller_machines() const { return caller_machines_; }
  // They take over the calls that are attached to their relays.
  const std::vector<MachineIndex>& get_attached_caller_machines() const { return attached_caller_machines_; }
  bool has_attached_callers(MachineIndex machine) const;
  bool has_callers(MachineIndex machine) const;
  // The one machine that applies a small cap from source to destination, which all their relays share.
  MachineIndex get_cap_machine(const Scenario& scenario, RegionIndex source, RegionIndex destination) const;

 private:
  void add_machine(const Scenario& scenario, const std::string& description);
  void place_nodes(const Scenario& scenario);

  std::vector<std::string> descriptions_;
  std::vector<SocketAddress> addresses_;
  MachineIndex local_index_ = 0;
  std::vector<MachineIndex> relay_machines_{0};
  // By region: the machines that name it, and so run its relays in place of relay_machines_.
  std::vector<std::vector<MachineIndex>> region_machines_;
  std::vector<MachineIndex> control_machines_{0};
  std::vector<MachineIndex> caller_machines_{0};
  std::vector<MachineIndex> attached_caller_machines_;
  // By node; empty for one machine.
  std::vector<MachineIndex> node_machines_;
};

}  // namespace wovenline
