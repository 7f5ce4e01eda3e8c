#include <fmt/core.h>

#include <fstream>
#include <iostream>

#include "common/input_error.h"
#include "lab/checker/record_codec.h"
#include "lab/cluster/scenario_session.h"
#include "lab/report/report.h"
#include "lab/scenario/scenario_parser.h"

namespace wovenline {
namespace {

using nlohmann::json;

// The shell's exit status after signal N is this plus N.
constexpr int kSignalStatusBase = 128;
// From here on, the hypervisor is a likely cause of lateness.
constexpr double kNotableStealPercent = 5;

// The CPU time that the hypervisor has withheld since boot, per core: the eighth number of /proc/stat.
Duration read_steal_time() {
  std::ifstream statistics("/proc/stat");
  std::string label;
  std::array<double, 8> ticks{};
  statistics >> label;
  for (double& value : ticks) statistics >> value;
  return from_seconds(ticks.back() / sysconf(_SC_CLK_TCK) / sysconf(_SC_NPROCESSORS_ONLN));
}

// Adds up the local relays.
RelayResourceUsage read_relay_usage(Cluster& cluster) {
  RelayResourceUsage usage;
  for (RelayIndex relay = 0; relay < cluster.get_scenario().relays.size(); ++relay) {
    if (NodeProcess* process = cluster.find_node(relay)) {
      usage.cpu_seconds += to_seconds(process->read_cpu_time());
      usage.max_memory_mib = std::max(usage.max_memory_mib, process->read_peak_memory_mib());
    }
  }
  return usage;
}

// Plays the scenario, and returns this machine's record and the rest of its results.
std::pair<RunRecord, json> play_scenario(ScenarioSession& session) {
  Cluster& cluster = session.get_cluster();
  std::optional<RunRecord> record;
  const auto run_once = [&](Duration limit) {
    session.run_once(limit);
    if (session.has_load_ended()) record = session.take_record();
  };
  while (cluster.get_scenario_time() < 0us) run_once(0us);
  const RelayResourceUsage start_usage = read_relay_usage(cluster);
  const Duration start_steal_time = read_steal_time();
  while (cluster.get_scenario_time() < cluster.get_scenario().duration) run_once(cluster.get_scenario().duration);
  const RelayResourceUsage end_usage = read_relay_usage(cluster);
  std::vector<std::string> warnings = cluster.get_warnings();
  const double steal_percent = 100.0 * (read_steal_time() - start_steal_time) / cluster.get_scenario().duration;
  if (steal_percent >= kNotableStealPercent) {
    warnings.push_back(fmt::format("The hypervisor withheld {:.0f}% of machine {}'s CPU time", steal_percent,
                                   cluster.get_layout().get_local_index()));
  }
  while (!record) run_once(Duration::max());
  // The other machines' callers need this machine's nodes until they have checked their admissions.
  cluster.get_machines().gather_values("load", "");
  cluster.get_machines().broadcast_value("load", "");
  return {std::move(*record), json{{"emulator", cluster.get_emulator().post_request("/results")},
                                   {"relay_cpu_seconds", end_usage.cpu_seconds - start_usage.cpu_seconds},
                                   {"max_relay_mib", end_usage.max_memory_mib},
                                   {"clock_error_ms", to_milliseconds(cluster.get_machines().get_max_clock_error())},
                                   {"warnings", warnings}}};
}

// Machine 0 ends up with the records of all machines in record.
void gather_records(Cluster& cluster, RunRecord& record) {
  MachineGroup& machines = cluster.get_machines();
  auto contents = machines.gather_values("record", machines.is_coordinator() ? "" : encode_run_record(record));
  for (const MachineIndex machine : cluster.get_layout().get_caller_machines()) {
    if (machine == 0 || !machines.is_coordinator()) continue;
    if (!contents[machine])
      throw std::runtime_error(fmt::format("machine {} was lost with its callers' record", machine));
    record.merge_record(decode_run_record(*std::exchange(contents[machine], {})));
  }
}

void merge_machine_results(const std::vector<std::optional<std::string>>& shares, WireCounters& wire,
                           RunResults& results) {
  results.wire = &wire;
  RelayResourceUsage& usage = results.resource_usage.emplace();
  double emulator_cpu_seconds = 0;
  double clock_error_ms = 0;
  for (MachineIndex machine = 0; machine < shares.size(); ++machine) {
    if (!shares[machine]) {
      results.wire = nullptr;
      results.notes.push_back(fmt::format(
          "Machine {} was lost. The wire fields are null, routes are not verified, and its relays' CPU is missing.",
          machine));
      continue;
    }
    const json share = json::parse(*shares[machine]);
    wire.merge_json(share.at("emulator").at("wire"));
    results.emulator_health.merge_health(share.at("emulator").at("health").get<ToolHealth>());
    emulator_cpu_seconds += share.at("emulator").at("cpu_seconds").get<double>();
    usage.cpu_seconds += share.at("relay_cpu_seconds").get<double>();
    usage.max_memory_mib = std::max(usage.max_memory_mib, share.at("max_relay_mib").get<double>());
    clock_error_ms = std::max(clock_error_ms, share.at("clock_error_ms").get<double>());
    for (const json& warning : share.at("warnings")) results.notes.push_back(warning.get<std::string>() + ".");
  }
  results.extra_fields["machines"] = {{"count", shares.size()},
                                      {"clock_error_bound_ms", clock_error_ms},
                                      {"emulator_cpu_seconds", emulator_cpu_seconds},
                                      {"emulator_datagram_count", results.emulator_health.packet_count}};
  if (shares.size() == 1) return;
  results.notes.push_back(
      fmt::format("{} machines, each within {:.2f} ms of machine 0's clock. Both callers of a call read one clock.",
                  shares.size(), clock_error_ms));
}

}  // namespace

int run_scenario(const ClusterOptions& options) {
  if (options.bypasses_emulator && !options.machines.empty()) {
    throw InputError("--bypass-emulator cannot be combined with --machines");
  }
  InterruptibleWaiter waiter;
  const Scenario scenario = load_scenario(options.scenario_file, options.seed);
  const CallPlan plan = make_call_plan(scenario, scenario.seed);
  WireCounters wire(scenario);
  RunResults results{.mode = "run"};
  try {
    std::cerr << fmt::format("starting {} relays and {} control nodes\n", scenario.relays.size(),
                             scenario.control_node_count);
    ScenarioSession session(scenario, plan, options, waiter);
    json share;
    std::tie(results.record, share) = play_scenario(session);
    const auto shares = session.get_cluster().get_machines().gather_values("results", share.dump());
    gather_records(session.get_cluster(), results.record);
    merge_machine_results(shares, wire, results);
    if (options.bypasses_emulator) {
      results.wire = nullptr;
      results.notes.emplace_back("Datagrams bypassed the emulator. No link condition applied to them, the wire fields are null, and routes are not verified.");
    }
  } catch (const Interruption& interruption) {
    std::cerr << "interrupted; no report was written\n";
    return kSignalStatusBase + interruption.signal_number;
  }
  if (options.machine_index == 0)
    return write_report(build_report(scenario, plan, results), options.directory, std::cout);
  std::cout << "This machine's share is complete. Machine 0 writes the report.\n";
  return 0;
}

}  // namespace wovenline
