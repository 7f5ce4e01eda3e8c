#include <fmt/core.h>

#include <iostream>

#include "common/input_error.h"
#include "lab/checker/record_codec.h"
#include "lab/cluster/machine_results.h"
#include "lab/cluster/scenario_session.h"
#include "lab/scenario/scenario_parser.h"

namespace wovenline {
namespace {

using nlohmann::json;

// The shell's exit status after signal N is this plus N.
constexpr int kSignalStatusBase = 128;

// Plays the scenario, and returns this machine's record and the rest of its results.
std::pair<RunRecord, json> play_scenario(ScenarioSession& session) {
  Cluster& cluster = session.get_cluster();
  std::optional<RunRecord> record;
  const auto run_once = [&](Duration limit) {
    session.run_once(limit);
    if (session.has_load_ended()) record = session.take_record();
  };
  while (cluster.get_scenario_time() < 0us) run_once(0us);
  const MachineUsage start_usage = read_machine_usage(cluster);
  while (cluster.get_scenario_time() < cluster.get_scenario().duration) run_once(cluster.get_scenario().duration);
  json results = describe_machine(cluster, start_usage, read_machine_usage(cluster));
  while (!record) run_once(Duration::max());
  // The other machines' callers need this machine's nodes until they have checked their admissions.
  cluster.get_machines().gather_values("load", "");
  cluster.get_machines().broadcast_value("load", "");
  results["emulator"] = cluster.get_emulator().post_request("/results");
  results["load_health"] = record->load_health;
  return {std::move(*record), std::move(results)};
}

// Machine 0 ends up with the records of all machines in record.
void gather_records(Cluster& cluster, RunRecord& record) {
  MachineGroup& machines = cluster.get_machines();
  auto contents = machines.gather_values("record", machines.is_coordinator() ? "" : encode_run_record(record));
  for (MachineIndex machine = 1; machine < contents.size(); ++machine) {
    if (!cluster.get_layout().has_callers(machine)) continue;
    if (!contents[machine]) {
      throw std::runtime_error(fmt::format("machine {} was lost with its callers' record", machine));
    }
    record.merge_record(decode_run_record(*std::exchange(contents[machine], {})));
  }
}

}  // namespace

int run_scenario(const ClusterOptions& options) {
  if (options.bypasses_emulator && (!options.machines.empty() || options.multiplexes_callers)) {
    throw InputError("--bypass-emulator cannot be combined with --machines or --multiplex-callers");
  }
  InterruptibleWaiter waiter;
  const Scenario scenario = load_scenario(options.scenario_file, options.seed);
  const CallPlan plan = make_call_plan(scenario, scenario.seed);
  if (options.multiplexes_callers && std::ranges::any_of(plan.profiles, &MediaProfile::has_tls))
    throw InputError("--multiplex-callers cannot play a group with tls = true, because its callers have no sockets");
  // An interrupted run must not leave an earlier verdict behind.
  for (std::error_code ignored_error; const char* name : {"report.json", "report.html"})
    std::filesystem::remove(std::filesystem::path(options.directory) / name, ignored_error);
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
    if (options.multiplexes_callers) {
      results.notes.emplace_back("Callers ran the SDK's protocol code without its sockets and C API.");
    }
    if (options.bypasses_emulator) {
      results.wire = nullptr;
      results.notes.emplace_back(
          "Datagrams bypassed the emulator. No link condition applied to them, the wire fields are null, and routes "
          "are not verified.");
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
