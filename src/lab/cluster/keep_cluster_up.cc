#include <iostream>

#include "common/input_error.h"
#include "lab/cluster/scenario_session.h"
#include "lab/scenario/scenario_parser.h"
#include "runtime/support/files.h"

namespace wovenline {
namespace {

using nlohmann::json;

// Longer than any event file can last, so `inject` waits as long as the cluster is up.
constexpr Duration kInjectionTimeout = std::chrono::days{400};
// Lets the emulator learn the events before the first one starts.
constexpr Duration kInjectionLeadTime = 5ms;

// Takes the requests of `inject` on its own thread and hands them to the launcher's.
class InjectionServer {
 public:
  explicit InjectionServer(const Cluster& cluster)
      : cluster_(cluster),
        server_({.address = {cluster.get_addresses().get_service_ip(), kLabLauncherPort},
                 .max_body_size = kDefaultMaxFileSize,
                 .handler_timeout = kInjectionTimeout},
                [this](HttpRequest request, HttpResponder respond) {
                  queue_request(std::move(request), std::move(respond));
                }) {}

  // after_last_step runs before each reply.
  void schedule_events(ScenarioSession& session, const std::function<void()>& after_last_step) {
    const std::lock_guard lock(mutex_);
    for (const Injection& injection : std::exchange(injections_, {})) {
      const Duration time_offset = cluster_.get_scenario_time() + kInjectionLeadTime;
      session.get_cluster().get_emulator().post_request(
          "/events", {{"text", injection.text}, {"time_offset_us", time_offset.count()}});
      session.get_player().add_events(injection.events, time_offset, [after_last_step, respond = injection.respond] {
        after_last_step();
        respond({.body = "{}"});
      });
    }
  }

 private:
  struct Injection {
    std::string text;
    std::vector<Event> events;
    HttpResponder respond;
  };

  void queue_request(HttpRequest request, HttpResponder respond) {
    if (!has_bearer_token(request, cluster_.get_api_token()))
      return respond(make_error_response(401, "unauthorized", "bad token"));
    std::vector<Event> events = parse_event_file(request.body, request.find_query_parameter("name").value_or("events"),
                                                 cluster_.get_scenario());
    const std::lock_guard lock(mutex_);
    injections_.push_back({std::move(request.body), std::move(events), std::move(respond)});
  }

  const Cluster& cluster_;
  std::mutex mutex_;
  std::vector<Injection> injections_;
  HttpServer server_;
};

// A node that is down has the pid null.
json describe_cluster(Cluster& cluster) {
  const Scenario& scenario = cluster.get_scenario();
  const AddressPlan& addresses = cluster.get_addresses();
  json description{{"control_urls", cluster.get_control_urls()},
                   {"api_token", cluster.get_api_token()},
                   {"launcher_url", format_http_url(addresses.get_service_ip(), kLabLauncherPort)},
                   {"emulator_pid", cluster.get_emulator().get_pid()}};
  for (RegionIndex region = 0; region < scenario.regions.size(); ++region) {
    description["regions"][scenario.regions[region].name]["caller_ip"] =
        addresses.get_region_caller_ip(region).to_string();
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
            << "/dashboard#token=API_TOKEN\nStop it with Ctrl-C." << std::endl;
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
  const CallPlan plan = make_cluster_plan(scenario, true);
  try {
    ScenarioSession session(scenario, plan, options, waiter);
    serve_cluster(session);
  } catch (const Interruption&) {
    return 0;
  }
}

int inject_events(const std::string& state_directory, const std::string& event_file) {
  const std::filesystem::path cluster_file = get_cluster_file(state_directory);
  if (!std::filesystem::exists(cluster_file)) {
    throw InputError("no cluster is up in " + state_directory + ": " + cluster_file.string() + " does not exist");
  }
  const json cluster = json::parse(read_file(cluster_file), nullptr, false);
  if (!cluster.contains("launcher_url") || !cluster["launcher_url"].is_string() ||
      !cluster.value("api_token", json()).is_string()) {
    throw InputError(cluster_file.string() + " was not written by `wovenline up`");
  }
  const bool uses_standard_input = event_file == "-";
  const HttpRequest request{
      "POST", "/events?name=" + encode_percent_escapes(uses_standard_input ? "<stdin>" : event_file),
      make_bearer_headers(cluster["api_token"]), read_file(uses_standard_input ? "/dev/stdin" : event_file)};
  const HttpResult result = HttpClient().fetch_response(cluster["launcher_url"], request, kInjectionTimeout);
  if (result.has_status(200)) return 0;
  if (result.has_status(400)) throw InputError(json::parse(result.response->body)["error"]["message"]);
  throw std::runtime_error("the cluster of " + state_directory +
                           " is no longer up: " + (result.response ? result.response->body : result.error));
}

}  // namespace wovenline
