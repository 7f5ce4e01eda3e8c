#include "resource_usage.h"

#include <fmt/format.h>

#include <fstream>
#include <sstream>

#include "net/clocks.h"

namespace wovenline {
namespace {

// The number on the line that starts with label.
double find_number(std::istream&& input, std::string_view label) {
  double number = 0;
  for (std::string line; std::getline(input, line);) {
    if (line.starts_with(label)) std::istringstream(line.substr(label.size())) >> number;
  }
  return number;
}

double read_peak_memory_mib(pid_t pid) {
  return std::round(find_number(std::ifstream(fmt::format("/proc/{}/status", pid)), "VmHWM:") / 1024);
}

double read_cpu_seconds(pid_t pid) {
  clockid_t clock_id{};
  return clock_getcpuclockid(pid, &clock_id) == 0 ? to_seconds(read_clock(clock_id)) : 0;
}

double round_to_hundredths(double value) { return std::round(value * 100) / 100; }

}  // namespace

std::vector<NodeUsage> read_usage(ControlCluster& cluster) {
  std::vector<NodeUsage> usage(cluster.get_node_count());
  for (size_t node = 0; node < usage.size(); ++node) {
    const pid_t etcd_pid = cluster.fetch_status(node).value("etcd_pid", 0);
    const HttpResult metrics =
        cluster.get_client().fetch_response(cluster.get_admin_url(node), {.target = "/metrics"}, 5s);
    if (etcd_pid == 0 || !metrics.response) continue;
    const auto get_metric = [&](const std::string& name) {
      return find_number(std::istringstream(metrics.response->body), "wovenline_control_" + name + " ");
    };
    const pid_t pid = cluster.get_process(node).get_pid();
    usage[node] = {read_cpu_seconds(pid),
                   read_cpu_seconds(etcd_pid),
                   read_peak_memory_mib(pid),
                   read_peak_memory_mib(etcd_pid),
                   get_metric("appends_total"),
                   get_metric("append_bytes_total"),
                   get_metric("append_seconds_total")};
  }
  return usage;
}

nlohmann::json compare_usage(const std::vector<NodeUsage>& before, const std::vector<NodeUsage>& after,
                             Duration interval) {
  nlohmann::json result;
  NodeUsage total;
  for (size_t node = 0; node < after.size(); ++node) {
    const auto get_increase = [&](double NodeUsage::*field) {
      return std::max(0.0, after[node].*field - before[node].*field);
    };
    result["control_cores"].push_back(
        round_to_hundredths(get_increase(&NodeUsage::control_cpu_seconds) / to_seconds(interval)));
    result["etcd_cores"].push_back(
        round_to_hundredths(get_increase(&NodeUsage::etcd_cpu_seconds) / to_seconds(interval)));
    for (const auto field : {&NodeUsage::append_count, &NodeUsage::append_bytes, &NodeUsage::append_seconds})
      total.*field += get_increase(field);
  }
  result["mean_append_ms"] = round_to_hundredths(1000 * total.append_seconds / total.append_count);
  result["mean_append_kib"] = round_to_hundredths(total.append_bytes / 1024 / total.append_count);
  return result;
}

}  // namespace wovenline
