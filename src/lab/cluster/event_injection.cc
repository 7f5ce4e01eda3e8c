#include "lab/cluster/event_injection.h"

#include "common/input_error.h"
#include "lab/addressing/http_endpoints.h"
#include "lab/scenario/scenario_parser.h"
#include "runtime/support/files.h"

namespace wovenline {
namespace {

using nlohmann::json;

// Longer than any event file can last, so `inject` waits as long as the cluster is up.
constexpr Duration kInjectionTimeout = std::chrono::days{400};
// Lets the emulator learn the events before the first one starts.
constexpr Duration kInjectionLeadTime = 5ms;

}  // namespace

InjectionServer::InjectionServer(const Cluster& cluster)
    : cluster_(cluster),
      server_({.address = {cluster.get_addresses().get_service_ip(), kLabLauncherPort},
               .max_body_size = kDefaultMaxFileSize,
               .handler_timeout = kInjectionTimeout},
              [this](HttpRequest request, HttpResponder respond) {
                queue_request(std::move(request), std::move(respond));
              }) {}

void InjectionServer::schedule_events(ScenarioSession& session, const std::function<void()>& after_last_step) {
  const std::lock_guard lock(mutex_);
  for (const Injection& injection : std::exchange(injections_, {})) {
    const Duration time_offset = cluster_.get_scenario_time() + kInjectionLeadTime;
    session.get_cluster().get_emulator().post_request(
        "/events", {{"text", injection.text}, {"path", injection.path}, {"time_offset_us", time_offset.count()}});
    session.get_player().add_events(injection.events, time_offset, [after_last_step, respond = injection.respond] {
      after_last_step();
      respond({.body = "{}"});
    });
  }
}

void InjectionServer::queue_request(HttpRequest request, HttpResponder respond) {
  if (!has_bearer_token(request, cluster_.get_api_token())) {
    return respond(make_error_response(401, "unauthorized", "bad token"));
  }
  std::string path = request.find_query_parameter("name").value_or("events");
  std::vector<Event> events = parse_event_file(request.body, path, cluster_.get_scenario());
  reject_simulation_only_events(events);
  const std::lock_guard lock(mutex_);
  injections_.push_back({std::move(request.body), std::move(path), std::move(events), std::move(respond)});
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
  // The cluster has another working directory, and resolves the paths of traces against this one.
  const std::string path = std::filesystem::absolute(uses_standard_input ? "<stdin>" : event_file);
  const HttpRequest request{"POST", "/events?name=" + encode_percent_escapes(path),
                            make_bearer_headers(cluster["api_token"]),
                            read_file(uses_standard_input ? "/dev/stdin" : event_file)};
  const HttpResult result = HttpClient().fetch_response(cluster["launcher_url"], request, kInjectionTimeout);
  if (result.has_status(200)) return 0;
  if (result.has_status(400)) throw InputError(json::parse(result.response->body)["error"]["message"]);
  throw std::runtime_error("the cluster of " + state_directory +
                           " is no longer up: " + (result.response ? result.response->body : result.error));
}

}  // namespace wovenline
