#include <iostream>

#include "lab/addressing/http_endpoints.h"
#include "lab/cluster/event_injection.h"
#include "lab/cluster/scenario_session.h"
#include "lab/scenario/scenario_parser.h"
#include "runtime/support/files.h"

namespace wovenline {
namespace {

using nlohmann::json;

// A node that is down has the pid null.
json describe_cluster(Cluster& cluster) {
  const Scenario& scenario = cluster.get_scenario();
  const AddressPlan& addresses = cluster.get_addresses();
  json description{{"control_urls", cluster.get_control_urls()},
                   {"api_token", cluster.get_api_token()},
                   {"launcher_url", format_http_url(addresses.get_service_ip(), kLabLauncherPort)},
                   {"emulator_pid", cluster.get_emulator().get_pid()}};
  for (RegionIndex region = 0; region < scenario.regions.size(); ++region) {
    description["regions"][scenario.regions[region].name] = {
        {"caller_ip", addresses.get_region_caller_ip(region).to_string()},
        {"second_caller_ip", addresses.get_region_caller_ip(region, 1).to_string()}};
  }
  for (LabNodeIndex node = 0; node < get_node_count(scenario); ++node) {
    const std::optional<pid_t> pid = cluster.find_node(node)->get_pid();
    description["nodes"][get_node_name(scenario, node)] = {
        {"pid", pid ? json(*pid) : json()},
        {"metrics_url", cluster.get_admin_url(node) + "/metrics"},
        {"config_file", cluster.get_directory().get_config_file(node)},
        {"log_file", cluster.get_directory().get_log_file(node)}};
  }
  return description;
}

std::vector<std::optional<pid_t>> list_pids(Cluster& cluster) {
  std::vector<std::optional<pid_t>> pids;
  for (LabNodeIndex node = 0; node < get_node_count(cluster.get_scenario()); ++node)
    pids.push_back(cluster.find_node(node)->get_pid());
  return pids;
}

[[noreturn]] void serve_cluster(ScenarioSession& session) {
  Cluster& cluster = session.get_cluster();
  const std::filesystem::path cluster_file = get_cluster_file(cluster.get_directory().get_root());
  InjectionServer server(cluster);
  std::vector<std::optional<pid_t>> written_pids;
  const auto update_cluster_file = [&] {
    if (std::exchange(written_pids, list_pids(cluster)) == list_pids(cluster)) return;
    write_file_atomically(cluster_file, describe_cluster(cluster).dump(2) + "\n", {.is_private = true});
  };
  update_cluster_file();
  std::cout << "The cluster is up, as described in " << cluster_file.string()
            << "\nDashboard: " << cluster.get_control_urls().front()
            << "/dashboard, with the api_token of that file\nStop it with Ctrl-C." << std::endl;
  for (;;) {
    server.schedule_events(session, update_cluster_file);
    session.run_once();
    update_cluster_file();
    if (session.has_load_ended()) session.take_record();
  }
}

}  // namespace

int keep_cluster_up(ClusterOptions options) {
  InterruptibleWaiter waiter;
  options.is_endless = true;
  const Scenario scenario = load_scenario(options.scenario_file, options.seed);
  const CallPlan plan = make_endless_call_plan(scenario);
  try {
    ScenarioSession session(scenario, plan, options, waiter);
    serve_cluster(session);
  } catch (const Interruption&) {
    return 0;
  }
}

}  // namespace wovenline
