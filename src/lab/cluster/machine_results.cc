#include "lab/cluster/machine_results.h"

#include <fmt/core.h>

#include <fstream>
#include <sstream>

#include "lab/emulator/process_tree.h"
#include "lab/report/report_sections.h"
#include "net/socket_calls.h"
#include "net/udp_socket.h"

namespace wovenline {
namespace {

using nlohmann::json;

// From here on, the hypervisor is a likely cause of lateness.
constexpr double kNotableStealPercent = 5;

void read_system_times(MachineUsage& usage) {
  enum Column { kUser, kNice, kSystem, kIdle, kIoWait, kIrq, kSoftIrq, kSteal, kColumnCount };
  std::ifstream statistics("/proc/stat");
  std::string label;
  std::array<double, kColumnCount> ticks{};
  statistics >> label;
  for (double& value : ticks) statistics >> value;
  usage.busy_seconds =
      (ticks[kUser] + ticks[kNice] + ticks[kSystem] + ticks[kIrq] + ticks[kSoftIrq]) / sysconf(_SC_CLK_TCK);
  usage.steal_seconds = ticks[kSteal] / sysconf(_SC_CLK_TCK);
}

// The file has a line of names and a line of values for each protocol.
uint64_t read_socket_drop_count() {
  std::ifstream statistics("/proc/net/snmp");
  for (std::string names, values; std::getline(statistics, names) && std::getline(statistics, values);) {
    if (!names.starts_with("Udp:")) continue;
    std::istringstream name_stream(names);
    std::istringstream value_stream(values);
    for (std::string name, value; name_stream >> name && value_stream >> value;) {
      if (name == "RcvbufErrors") return std::stoull(value);
    }
  }
  return 0;
}

// Kernel messages are the largest cost of a relay, so this tells slow machines from fast ones. It takes about 20 ms.
double measure_kernel_message_us() {
  constexpr int kMessageCount = 4000;
  const UdpSocket socket({.address = {IpAddress::from_ipv4(INADDR_LOOPBACK)}});
  const KernelAddress address = to_kernel_address(socket.get_local_address(), AF_INET);
  std::array<uint8_t, 200> payload{};
  const Duration start_time = read_clock(CLOCK_THREAD_CPUTIME_ID);
  for (int index = 0; index < kMessageCount; ++index) {
    sendto(socket.get_fd(), payload.data(), payload.size(), 0, &address.generic, address.get_size());
    recv(socket.get_fd(), payload.data(), payload.size(), MSG_DONTWAIT);
  }
  return static_cast<double>((read_clock(CLOCK_THREAD_CPUTIME_ID) - start_time).count()) / kMessageCount;
}

void add_steal_note(const Json& machines, std::vector<std::string>& notes) {
  size_t machine_count = 0;
  double max_percent = 0;
  for (const Json& machine : machines) {
    const double percent = machine.is_null() ? 0 : machine.at("steal_percent").get<double>();
    machine_count += percent >= kNotableStealPercent;
    max_percent = std::max(max_percent, percent);
  }
  if (machine_count == 0) return;
  notes.push_back(
      fmt::format("The hypervisor withheld {:.0f}% of the CPU time of a machine, and at least {}% on {} of {}.",
                  max_percent, kNotableStealPercent, machine_count, machines.size()));
}

}  // namespace

MachineUsage read_machine_usage(Cluster& cluster) {
  MachineUsage usage{.emulator_seconds = to_seconds(read_process_cpu_time(cluster.get_emulator().get_pid())),
                     .load_generator_seconds = to_seconds(read_clock(CLOCK_PROCESS_CPUTIME_ID))};
  for (RelayIndex relay = 0; relay < cluster.get_scenario().relays.size(); ++relay) {
    if (NodeProcess* process = cluster.find_node(relay)) {
      usage.relays.cpu_seconds += to_seconds(process->read_cpu_time());
      usage.relays.max_memory_mib = std::max(usage.relays.max_memory_mib, process->read_peak_memory_mib());
    }
  }
  read_system_times(usage);
  usage.socket_drop_count = read_socket_drop_count();
  cluster.get_emulator().post_request("/tunnels").get_to(usage.tunnel_counters);
  usage.kernel_message_us = measure_kernel_message_us();
  return usage;
}

json describe_machine(Cluster& cluster, const MachineUsage& start, const MachineUsage& end) {
  const double seconds = to_seconds(cluster.get_scenario().duration);
  const double core_seconds = seconds * sysconf(_SC_NPROCESSORS_ONLN);
  const double relay_seconds = end.relays.cpu_seconds - start.relays.cpu_seconds;
  json tunnels;
  for (const auto& [name, count] : end.tunnel_counters)
    tunnels[name + "_per_s"] = (count - start.tunnel_counters.at(name)) / seconds;
  return {{"relay_cpu_seconds", relay_seconds},
          {"max_relay_mib", end.relays.max_memory_mib},
          {"clock_error_ms", to_milliseconds(cluster.get_machines().get_max_clock_error())},
          {"warnings", cluster.get_warnings()},
          {"usage",
           {{"busy_percent", 100 * (end.busy_seconds - start.busy_seconds) / core_seconds},
            {"steal_percent", 100 * (end.steal_seconds - start.steal_seconds) / core_seconds},
            {"kernel_message_us", (start.kernel_message_us + end.kernel_message_us) / 2},
            {"socket_drops", end.socket_drop_count - start.socket_drop_count},
            {"tunnels", tunnels},
            {"relay_cores", relay_seconds / seconds},
            {"emulator_cores", (end.emulator_seconds - start.emulator_seconds) / seconds},
            {"load_generator_cores", (end.load_generator_seconds - start.load_generator_seconds) / seconds}}}};
}

void merge_machine_results(const std::vector<std::optional<std::string>>& descriptions, WireCounters& wire,
                           RunResults& results) {
  results.wire = &wire;
  RelayResourceUsage& usage = results.resource_usage.emplace();
  double emulator_cpu_seconds = 0;
  double clock_error_ms = 0;
  Json machines = Json::array();
  for (MachineIndex machine = 0; machine < descriptions.size(); ++machine) {
    if (!descriptions[machine]) {
      results.wire = nullptr;
      results.notes.push_back(fmt::format(
          "Machine {} was lost. The wire fields are null, routes are not verified, and its relays' CPU is missing.",
          machine));
      machines.push_back(nullptr);
      continue;
    }
    const json description = json::parse(*descriptions[machine]);
    const json& emulator = description.at("emulator");
    const auto emulator_health = emulator.at("health").get<ToolHealth>();
    wire.merge_json(emulator.at("wire"));
    results.emulator_health.merge_health(emulator_health);
    emulator_cpu_seconds += emulator.at("cpu_seconds").get<double>();
    usage.cpu_seconds += description.at("relay_cpu_seconds").get<double>();
    usage.max_memory_mib = std::max(usage.max_memory_mib, description.at("max_relay_mib").get<double>());
    clock_error_ms = std::max(clock_error_ms, description.at("clock_error_ms").get<double>());
    for (const json& warning : description.at("warnings")) results.notes.push_back(warning.get<std::string>() + ".");
    results.crashed_node_count += description.at("warnings").size();
    machines.emplace_back(description.at("usage"));
    machines.back()["emulator"] = describe_health(emulator_health);
    machines.back()["load_generator"] = describe_health(description.at("load_health").get<ToolHealth>());
  }
  add_steal_note(machines, results.notes);
  results.extra_fields["machines"] = {{"count", descriptions.size()},
                                      {"clock_error_bound_ms", clock_error_ms},
                                      {"emulator_cpu_seconds", emulator_cpu_seconds},
                                      {"emulator_datagram_count", results.emulator_health.packet_count},
                                      {"each", std::move(machines)}};
  if (descriptions.size() == 1) return;
  results.notes.push_back(
      fmt::format("{} machines, each within {:.2f} ms of machine 0's clock. Both callers of a call read one clock.",
                  descriptions.size(), clock_error_ms));
}

}  // namespace wovenline
