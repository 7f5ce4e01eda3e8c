#include "lab/emulator/emulator_server.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "common/input_error.h"
#include "lab/addressing/block_reservation.h"
#include "lab/addressing/http_endpoints.h"
#include "lab/emulator/emulator.h"
#include "lab/emulator/worker_estimate.h"
#include "lab/scenario/scenario_parser.h"
#include "lab/workload/call_plan.h"
#include "net/clocks.h"
#include "runtime/http/http_server.h"
#include "runtime/support/files.h"
#include "runtime/support/process_limits.h"
#include "runtime/support/signal_receiver.h"

namespace wovenline {
namespace {

using nlohmann::json;

// Each worker has room for about 70 three-layer calls, and uses no CPU while it has none.
constexpr size_t kCoresPerSpareWorker = 8;
constexpr uint32_t kMaxEmulatorWorkerCount = 256;

void append_ports(const std::vector<std::string>& ranges, std::vector<uint16_t>& ports) {
  for (const std::string& range : ranges) {
    const std::pair<std::string, std::string> bounds = absl::StrSplit(range, absl::MaxSplits('-', 1));
    uint32_t first = 0;
    uint32_t last = 0;
    if (!absl::SimpleAtoi(bounds.first, &first) ||
        !absl::SimpleAtoi(bounds.second.empty() ? bounds.first : bounds.second, &last) || first == 0 || first > last ||
        last > UINT16_MAX) {
      throw InputError("'" + range + "' is not PORT or FIRST-LAST, with ports from 1 to 65535");
    }
    for (uint32_t port = first; port <= last; ++port) ports.push_back(port);
  }
  std::sort(ports.begin(), ports.end());
  ports.erase(std::unique(ports.begin(), ports.end()), ports.end());
}

EmulatorConfig make_config(const EmulatorOptions& options, const Scenario& scenario, const AddressPlan& addresses) {
  EmulatorConfig config{.addresses = addresses,
                        .machines = MachineLayout(scenario, options.machines, options.machine_index),
                        .plays_scenario_events = !options.is_endless};
  // A cluster from `up` also carries callers that the scenario does not list.
  const size_t min_worker_count = options.is_endless ? std::thread::hardware_concurrency() / kCoresPerSpareWorker : 0;
  config.worker_count = options.worker_count.value_or(
      std::max(choose_worker_count(scenario, config.machines.get_machine_count(), std::thread::hardware_concurrency()),
               min_worker_count));
  if (config.worker_count < 1 || config.worker_count > kMaxEmulatorWorkerCount) {
    throw InputError("--workers must be from 1 to " + std::to_string(kMaxEmulatorWorkerCount));
  }
  append_ports(options.udp_ports, config.relay_udp_ports);
  append_ports(options.tcp_ports, config.relay_tcp_ports);
  const CallPlan plan = options.is_endless ? make_endless_call_plan(scenario) : make_call_plan(scenario, scenario.seed);
  for (CallerIndex caller = 0; caller < plan.get_caller_count(); ++caller) {
    config.planned_callers.push_back(get_caller_endpoint(plan, caller));
  }
  return config;
}

json describe_addresses(const Scenario& scenario, const AddressPlan& addresses) {
  json description{{"url", format_http_url(addresses.get_service_ip(), kLabEmulatorPort)},
                   {"block", addresses.get_block()},
                   {"port", kLabRelayPort}};
  for (RelayIndex relay = 0; relay < scenario.relays.size(); ++relay) {
    description["relays"][scenario.relays[relay].name] = {
        {"listen_ip", addresses.get_listen_ip(relay).to_string()},
        {"advertised_ip", addresses.get_advertised_ip(relay).to_string()}};
  }
  for (RegionIndex region = 0; region < scenario.regions.size(); ++region) {
    description["regions"][scenario.regions[region].name] = {
        {"caller_ip", addresses.get_region_caller_ip(region).to_string()},
        {"second_caller_ip", addresses.get_region_caller_ip(region, 1).to_string()}};
  }
  return description;
}

Duration get_duration(const json& body, const char* key) { return Duration{body.at(key).get<int64_t>()}; }

// Returns nullopt for an unknown path.
std::optional<json> apply_request(Emulator& emulator, std::string_view path, const json& body) {
  EmulatorContext& context = emulator.get_context();
  if (path == "/workers") {
    emulator.start_workers(body.contains("expects_caller_streams") && body.at("expects_caller_streams").get<bool>());
  } else if (path == "/clock") {
    if (body.contains("cluster_offset_us")) context.clock.set_cluster_offset(get_duration(body, "cluster_offset_us"));
    if (body.contains("start_time_us")) context.clock.set_start_time(get_duration(body, "start_time_us"));
  } else if (path == "/events") {
    context.add_events(
        parse_event_file(body.at("text").get<std::string>(), body.value("path", "events"), context.scenario),
        get_duration(body, "time_offset_us"));
  } else if (path == "/leader") {
    context.model.get_timeline().bind_control_leader(get_duration(body, "time_us"), body.at("control_index"));
  } else if (path == "/process") {
    const auto node_index = body.at("node_index").get<LabNodeIndex>();
    if (node_index >= get_node_count(context.scenario)) throw InputError("node_index is out of range");
    emulator.get_stream_proxy().set_node_process(node_index, body.at("pid"));
  } else if (path == "/tunnels") {
    const TunnelCounters counters = emulator.get_tunnel_counters();
    return json{{"writes", counters.write_count},
                {"bytes", counters.written_size},
                {"busiest_tunnel_writes", counters.max_write_count}};
  } else if (path == "/results") {
    const EmulatorResults results = emulator.stop_workers();
    return json{{"wire", results.wire.to_json()},
                {"health", results.health},
                {"valid", results.health.is_valid()},
                {"worker_count", context.config.worker_count},
                {"cpu_seconds", to_seconds(read_clock(CLOCK_PROCESS_CPUTIME_ID))}};
  } else if (path != "/ready") {
    return std::nullopt;
  }
  return json::object();
}

HttpResponse handle_request(Emulator& emulator, const std::string& token, const HttpRequest& request) {
  if (!token.empty() && !has_bearer_token(request, token)) return make_error_response(401, "unauthorized", "bad token");
  if (request.method != "POST") return make_error_response(405, "method_not_allowed", "every request is a POST");
  try {
    const auto reply =
        apply_request(emulator, request.get_path(), request.body.empty() ? json() : json::parse(request.body));
    return reply ? HttpResponse{.body = reply->dump()} : make_error_response(404, "not_found", "unknown path");
  } catch (const json::exception& error) {
    throw InputError(error.what());
  }
}

}  // namespace

void run_emulator_server(const EmulatorOptions& options) {
  SignalReceiver signals{SIGINT, SIGTERM};
  reserve_file_descriptors();
  const Scenario scenario = load_scenario(options.scenario_file, options.seed);
  if (const auto block = options.address_block; block && (*block < kFirstAddressBlock || *block > kLastAddressBlock)) {
    throw InputError("--block must be from 1 to " + std::to_string(kLastAddressBlock));
  }
  std::optional<BlockReservation> reservation;
  const AddressPlan addresses =
      options.address_block ? AddressPlan(*options.address_block) : reservation.emplace().get_plan();
  const std::string token = options.token_file.empty() ? "" : read_trimmed_file(options.token_file);
  Emulator emulator(scenario, make_config(options, scenario, addresses));
  if (reservation) emulator.start_workers();
  // Its one thread serializes the requests.
  const HttpServer server(
      {.address = {addresses.get_service_ip(), kLabEmulatorPort}, .max_body_size = 2 * kDefaultMaxFileSize},
      [&](const HttpRequest& request, const HttpResponder& respond) {
        respond(handle_request(emulator, token, request));
      });
  std::cout << describe_addresses(scenario, addresses) << std::endl;
  while (!signals.wait_for_signal(1h)) continue;
}

}  // namespace wovenline
