#include "runtime/control/control_process.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "common/scope_exit.h"
#include "runtime/control/call_json.h"
#include "runtime/control/call_record_log.h"
#include "runtime/control/change_deadline.h"
#include "runtime/control/event_api.h"
#include "runtime/control/leader_api.h"
#include "runtime/control/mesh_view_queue.h"
#include "runtime/control/node_status.h"
#include "runtime/control/observation_exchange.h"
#include "runtime/control/region_json.h"
#include "runtime/control/request_forwarder.h"
#include "runtime/dashboard/dashboard_credentials.h"
#include "runtime/dashboard/dashboard_files.h"
#include "runtime/http/server_proof.h"
#include "runtime/operator/call_record_files.h"
#include "runtime/support/disk_thread.h"
#include "runtime/support/exit_timer.h"
#include "runtime/support/logging.h"
#include "runtime/support/process_limits.h"
#include "runtime/support/signal_receiver.h"
#include "wire/load_report_codec.h"
#include "wire/relay_assignment.h"

namespace wovenline {
namespace {

// Ten times a valid body with generous whitespace.
constexpr size_t kMaxApiBodySize = 16 << 10;
// A restart round, a membership change and an operator's command may block at the same time.
constexpr size_t kSupervisorThreadCount = 3;
// Scrapers and health checks need few, and the API needs the file descriptors.
constexpr size_t kMaxAdminConnections = 64;
// A client that has closed its connection has given up, or has only ended its input. It is a few ticks of the kernel.
constexpr Duration kMaxClosedQueueDuration = 20ms;
constexpr Duration kReloadCheckInterval = 10ms;
// From the handover. It allows for a full queue of records on a disk that writes 15 MB/s.
constexpr Duration kRecordStopTimeout = 20s;

HttpResponse make_unauthorized_response(std::string_view message) {
  HttpResponse response = make_error_response(401, "unauthorized", message);
  response.headers.emplace_back("WWW-Authenticate", "Bearer");
  return response;
}

// Returns the error response if the request's method is not in the comma-separated list.
std::optional<HttpResponse> check_method(const HttpRequest& request, std::string_view allowed_methods) {
  for (absl::string_view method :
       absl::StrSplit(absl::string_view(allowed_methods.data(), allowed_methods.size()), ", ")) {
    if (method == request.method) return std::nullopt;
  }
  HttpResponse response =
      make_error_response(405, "method_not_allowed", fmt::format("this path allows {}", allowed_methods));
  response.headers.emplace_back("Allow", allowed_methods);
  return response;
}

HttpResponse make_unknown_path_response() {
  return make_error_response(404, "unknown_path", "no resource has this path");
}

// sealed_update is empty unless the leader has received the report.
HttpResponse make_report_response(std::string sealed_update) {
  return {sealed_update.empty() ? 204 : 200, "application/octet-stream", std::move(sealed_update)};
}

// Connects the parts of a node and routes its HTTP requests.
class ControlNode {
 public:
  explicit ControlNode(ControlConfig config)
      : config_(std::move(config)),
        workers_(config_.get_config()->thread_count),
        supervisor_workers_(kSupervisorThreadCount),
        supervisor_(config_),
        replicator_(config_, supervisor_),
        leader_api_(config_, replicator_, workers_, read_workers_),
        peer_exchange_(config_),
        status_pages_(config_, supervisor_, replicator_, peer_exchange_, call_records_),
        forwarder_(config_, replicator_, [this](const HttpRequest& request, const HttpResponder& respond) {
          leader_api_.execute_request(request, respond);
        }) {
    const auto settings = config_.get_config();
    // Backends and relays authenticate with tokens and keys, so the server asks for no client certificate.
    std::optional<TlsFiles> tls = settings->tls;
    if (tls) tls->ca_file.clear();
    server_.emplace(
        HttpServerConfig{.address = settings->listen,
                         .thread_count = settings->thread_count,
                         .tls = tls,
                         .max_body_size = kMaxLoadReportSize,
                         .check_header = [this](const HttpRequest& request) { return authenticate_request(request); }},
        [this](HttpRequest request, HttpResponder respond) { handle_request(std::move(request), std::move(respond)); });
    is_listening_ = true;
    if (settings->admin_listen) {
      admin_server_.emplace(
          HttpServerConfig{.address = *settings->admin_listen, .max_connection_count = kMaxAdminConnections},
          [this](const HttpRequest& request, const HttpResponder& respond) { respond(handle_admin_request(request)); });
    }
    log_info("control node is listening", {{"name", settings->name}, {"address", settings->listen.to_string()}});
    supervisor_.start_repair_thread();
  }

  ~ControlNode() {
    is_listening_ = false;
    admin_server_.reset();
    server_.reset();
    workers_.stop_threads();
    read_workers_.stop_threads();
    supervisor_workers_.stop_threads();
  }

  void reload_config(const ControlConfig& loaded) {
    config_.reload_config(loaded);
    replicator_.modify_service([&](AdmissionService& service, Instant) { service.set_keys(loaded.admission.keys); });
  }

 private:
  HttpResponse handle_admin_request(const HttpRequest& request) const {
    if (request.get_path() == "/metrics") return status_pages_.make_metrics_response();
    return make_health_response(request.get_path());
  }

  HttpResponse make_health_response(std::string_view path) const {
    return status_pages_.find_health_response(path, is_listening_ && server_->accepts_connections())
        .value_or(make_unknown_path_response());
  }

  HttpResponse make_proof_response(const HttpRequest& request) const {
    const auto config = config_.get_config();
    std::vector<std::string> identities = config->alias_urls;
    identities.insert(identities.end(),
                      {config->name, config->get_own_node().url, "http://" + config->listen.to_string()});
    std::string proofs;
    for (const auto* tokens : {&config->api_tokens, &config->relay_tokens, &config->peer_tokens})
      proofs += create_server_proofs(request, *tokens, identities);
    return {200, "text/plain", std::move(proofs)};
  }

  // Runs before the body is read. The handlers below check no token.
  HeaderDecision authenticate_request(const HttpRequest& request) {
    const auto config = config_.get_config();
    const std::string_view path = request.get_path();
    if (path == kLoadReportPath || path == kRelayAssignmentPath) {
      if (has_token(request, config->relay_tokens))
        return {.is_authenticated = true,
                .max_body_size = path == kLoadReportPath ? kMaxLoadReportSize : kMaxApiBodySize};
      status_pages_.count_load_report(false);
      // A host that asks for an ID has no calls.
      if (path == kLoadReportPath) record_refused_report(request);
      return {make_unauthorized_response("the relay's first mesh key is not in this node's mesh_key_file")};
    }
    if (path.starts_with("/internal/")) {
      if (has_token(request, config->peer_tokens)) return {.is_authenticated = true};
      return {make_unauthorized_response("the nodes do not share a mesh key and an API token")};
    }
    if (!path.starts_with("/v1/")) return {};
    if (has_token(request, config->api_tokens) ||
        (request.method == "GET" &&
         has_token(request, dashboard_credentials_.derive_credentials(config->api_tokens)))) {
      return {.is_authenticated = true,
              .max_body_size = kMaxApiBodySize,
              .handler_timeout = path == kCallRecordsPath ? std::optional(kRecordSearchTimeout) : std::nullopt};
    }
    status_pages_.count_api_response(401, Duration::zero());
    return {make_unauthorized_response("the Authorization header has no valid bearer token")};
  }

  void handle_request(HttpRequest request, HttpResponder respond) {
    const std::string_view path = request.get_path();
    if (path == kLoadReportPath || path == kForwardedReportPath) return receive_load_report(request, respond);
    if (path == kRelayAssignmentPath) return forwarder_.route_request(std::move(request), std::move(respond));
    if (path.starts_with("/internal/")) return handle_peer_request(std::move(request), respond);
    if (path.starts_with("/v1/")) return handle_api_request(std::move(request), std::move(respond));
    if (path == kServerProofPath && !config_.get_config()->tls) return respond(make_proof_response(request));
    if (path == kDashboardChallengePath) return respond(dashboard_credentials_.make_challenge_response());
    if (auto file = find_dashboard_file(path)) return respond(std::move(*file));
    respond(make_health_response(path));
  }

  void handle_api_request(HttpRequest request, HttpResponder respond_to_client) {
    HttpResponder respond = [this, respond_to_client = std::move(respond_to_client),
                             start_time = read_monotonic_clock()](HttpResponse response) {
      status_pages_.count_api_response(response.status, read_monotonic_clock() - start_time);
      respond_to_client(std::move(response));
    };
    const std::string_view path = request.get_path();
    const ApiTarget target = match_api_path(path);
    const bool is_local = path == "/v1/status" || path == "/v1/mesh" || path == "/v1/regions" ||
                          path == kCallRecordsPath || path == kEventsPath;
    if (!is_local && target.route == ApiRoute::kUnknown) return respond(make_unknown_path_response());
    if (auto error = check_method(request, is_local ? "GET" : target.allowed_methods))
      return respond(std::move(*error));
    if (request.method != "GET" && request.has_client_closed &&
        read_monotonic_clock() - request.receive_time > kMaxClosedQueueDuration)
      return respond(make_expired_change_response());
    if (!is_local) return forwarder_.route_request(std::move(request), std::move(respond));
    if (path == kCallRecordsPath) return call_records_.search_records(request, respond);
    if (path == kEventsPath) return event_api_.serve_reader(request, respond);
    if (path == "/v1/regions") return respond(make_regions_response());
    if (path == "/v1/status") return respond(make_json_response(status_pages_.describe_node()));
    (request.find_query_parameter("details") != "false" ? detailed_views_ : summary_views_).add_request(respond);
  }

  HttpResponse make_regions_response() const {
    const bool has_ledger = replicator_.has_current_ledger();
    const ProbeList list = replicator_.read_service(make_probe_list);
    // A node that is cut off still has its directory, but one that has just started has heard only some relays.
    const bool is_starting = read_monotonic_clock() - start_time_ <= kSilenceTimeout;
    if (!has_ledger && (is_starting || list.regions.empty()))
      return make_error_response(503, "no_relay", "this node has neither the ledger nor the reports of the relays yet");
    return make_json_response(describe_regions(list));
  }

  void receive_load_report(const HttpRequest& request, const HttpResponder& respond) {
    const std::optional<LoadReport> report =
        open_load_report(to_bytes(request.body), config_.get_config()->admission.keys);
    status_pages_.count_load_report(report.has_value());
    if (!report) {
      if (request.get_path() == kLoadReportPath) record_refused_report(request);
      return respond(make_unauthorized_response("the load report is malformed or is not sealed with a known mesh key"));
    }
    const PeerExchange::ReportRouting routing =
        peer_exchange_.route_report(report->contact.id, request.body, request.get_path() == kLoadReportPath);
    HttpResponse own_response = routing.is_duplicate ? make_report_response("") : apply_load_report(*report);
    // Only the leader answers 200, and only the first response counts. This node may not know who leads.
    if (own_response.status == 200 || routing.subscriber_names.empty()) respond(std::move(own_response));
    const auto pending_count = std::make_shared<std::atomic<size_t>>(routing.subscriber_names.size());
    for (const std::string& name : routing.subscriber_names) {
      peer_exchange_.forward_report(name, request.body, [respond, pending_count](HttpResult result) {
        if (result.has_status(200)) respond(make_report_response(std::move(result.response->body)));
        if (--*pending_count == 0) respond(make_report_response(""));
      });
    }
  }

  void record_refused_report(const HttpRequest& request) {
    const auto sender = find_version_2_sender(to_bytes(request.body), config_.get_config()->admission.keys);
    replicator_.modify_service(
        [&](AdmissionService& service, Instant now) { service.record_refused_report(now, sender, request.source_ip); });
  }

  HttpResponse apply_load_report(const LoadReport& report) {
    std::optional<ControlUpdate> update;
    replicator_.modify_service(
        [&](AdmissionService& service, Instant now) { update = service.receive_load_report(now, report); });
    if (!update) return make_report_response("");
    update->inspected_calls = leader_api_.get_call_inspector().exchange_with_relay(read_monotonic_clock(), report);
    return make_report_response(
        std::string(to_text(seal_control_update(*update, config_.get_config()->admission.keys))));
  }

  void handle_peer_request(HttpRequest request, const HttpResponder& respond) {
    const std::string_view path = request.get_path();
    if (path == kForwardPath) return forwarder_.receive_forwarded_requests(request, respond);
    if (path == kEventQueryPath) return event_api_.serve_peer(request, respond);
    if (path == kObservationsPath) return respond(observation_exchange_.serve_page(request));
    if (path == kSourceAddressPath) return respond({200, "text/plain", request.source_ip.to_string()});
    if (path == kExchangePath) {
      return respond(make_json_response(
          peer_exchange_.answer_exchange(nlohmann::json::parse(request.body), status_pages_.describe_node())));
    }
    if (path == kTrunkHistoryPath)
      return respond(make_json_response(status_pages_.get_trunk_history().describe_history()));
    if (!path.starts_with(kSupervisorPathPrefix)) return respond(make_unknown_path_response());
    std::string command(path.substr(kSupervisorPathPrefix.size()));
    if (command == "status") return respond(make_json_response(status_pages_.describe_member()));
    supervisor_workers_.post_task([this, command = std::move(command), body = std::move(request.body), respond] {
      try {
        respond(make_json_response(supervisor_.execute_command(command, nlohmann::json::parse(body))));
      } catch (const std::exception& error) {
        respond(make_error_response(409, "command_failed", error.what()));
      }
    });
  }

  LiveConfig config_;
  const Instant start_time_ = read_monotonic_clock();
  DashboardCredentials dashboard_credentials_{config_.get_config()->name};
  WorkerPool workers_;
  // For listings and views of the mesh.
  WorkerPool read_workers_{1};
  WorkerPool supervisor_workers_;
  ExitTimer exit_timer_;
  // These two are destroyed after the handover, because their disk may hang.
  CallRecordLog call_records_{*config_.get_config()};
  EventApi event_api_{config_, call_records_.get_event_log()};
  ScopeExit<std::function<void()>> exit_timer_starter_{[this] {
    exit_timer_.start_timer(kRecordStopTimeout, "exiting, because call_record_directory or event_directory hangs");
  }};
  MemberSupervisor supervisor_;
  LedgerReplicator replicator_;
  CallRecordLog::Subscription call_record_subscription_{call_records_, replicator_};
  LeaderApi leader_api_;
  PeerExchange peer_exchange_;
  ObservationExchange observation_exchange_{config_, replicator_};
  NodeStatusPages status_pages_;
  MeshViewQueue detailed_views_{read_workers_, [this] { return status_pages_.describe_mesh_view(true); }};
  MeshViewQueue summary_views_{read_workers_, [this] { return status_pages_.describe_mesh_view(false); }};
  RequestForwarder forwarder_;
  // The server calls its handler before its constructor has returned.
  std::atomic<bool> is_listening_ = false;
  std::optional<HttpServer> server_;
  std::optional<HttpServer> admin_server_;
};

}  // namespace

void run_control_process(const std::filesystem::path& config_file) {
  SignalReceiver signals({SIGINT, SIGTERM, SIGHUP});
  raise_open_file_limit();
  remove_etcd_variables();
  ControlNode node(load_control_config(config_file));
  for (FileReloader reloader;;) {
    const std::optional<int> signal_number = signals.wait_for_signal(reloader.is_loading() ? kReloadCheckInterval : 1h);
    if (signal_number && signal_number != SIGHUP) break;
    try {
      reloader.apply_finished_load();
    } catch (const std::exception& error) {
      log_error("configuration not reloaded", {{"error", error.what()}});
    }
    if (signal_number) {
      reloader.start_load([&node, config_file] {
        return [&node, config = load_control_config(config_file)] {
          node.reload_config(config);
          log_info("configuration reloaded");
        };
      });
    }
  }
  log_info("control node is stopping");
}

}  // namespace wovenline
