// What each machine of a run measures besides its callers' record, and how machine 0 merges that.
#pragma once

#include "lab/cluster/cluster.h"
#include "lab/report/report.h"

namespace wovenline {

// Totals so far, in CPU seconds.
struct MachineUsage {
  RelayResourceUsage relays;
  double emulator_seconds = 0;
  // Of the launcher's process, which holds the load generator.
  double load_generator_seconds = 0;
  // Of all cores: the time that they ran anything, and the time that the hypervisor withheld.
  double busy_seconds = 0;
  double steal_seconds = 0;
  // The messages that did not fit in the receive buffer of any UDP socket.
  uint64_t socket_drop_count = 0;
  // The CPU time of sending and receiving one loopback datagram.
  double kernel_message_us = 0;
  std::map<std::string, double> tunnel_counters;
};

MachineUsage read_machine_usage(Cluster& cluster);
// start and end enclose the measured time. The caller adds the keys "emulator" and "load_health".
nlohmann::json describe_machine(Cluster& cluster, const MachineUsage& start, const MachineUsage& end);
// descriptions has the JSON text of each machine, or nullopt for a lost one. results refers to wire afterwards.
void merge_machine_results(const std::vector<std::optional<std::string>>& descriptions, WireCounters& wire,
                           RunResults& results);

}  // namespace wovenline
