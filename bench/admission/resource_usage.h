// What the control processes and their etcd members have used so far.
#pragma once

#include "control_support/control_cluster.h"

namespace wovenline {

struct NodeUsage {
  double control_cpu_seconds = 0;
  double etcd_cpu_seconds = 0;
  double peak_control_mib = 0;
  double peak_etcd_mib = 0;
  double append_count = 0;
  double append_bytes = 0;
  double append_seconds = 0;
};

// By node. A node that does not answer has zeros.
std::vector<NodeUsage> read_usage(ControlCluster& cluster);

// The cores that each process used between two readings, and the mean size and duration of an append.
nlohmann::json compare_usage(const std::vector<NodeUsage>& before, const std::vector<NodeUsage>& after,
                             Duration interval);

}  // namespace wovenline
