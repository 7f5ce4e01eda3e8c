#include "lab/cluster/emulator_process.h"

#include "lab/addressing/http_endpoints.h"
#include "lab/cluster/node_process.h"
#include "runtime/support/files.h"

namespace wovenline {
namespace {

// Far above the second that the largest scenario needs to start or to merge its counters.
constexpr Duration kEmulatorTimeout = 60s;

std::vector<std::string> make_arguments(const EmulatorOptions& options) {
  std::vector<std::string> arguments{get_executable_path(),
                                     "emulate",
                                     std::filesystem::absolute(options.scenario_file),
                                     "--block=" + std::to_string(options.address_block.value()),
                                     "--token-file=" + options.token_file,
                                     "--machine-index=" + std::to_string(options.machine_index)};
  if (options.seed) arguments.push_back("--seed=" + std::to_string(*options.seed));
  if (options.worker_count) arguments.push_back("--workers=" + std::to_string(*options.worker_count));
  if (options.is_endless) arguments.emplace_back("--endless");
  for (const std::string& machine : options.machines) arguments.push_back("--machine=" + machine);
  return arguments;
}

}  // namespace

EmulatorProcess::EmulatorProcess(const EmulatorOptions& options, const std::filesystem::path& log_file,
                                 InterruptibleWaiter& waiter)
    : log_file_(log_file),
      url_(format_http_url(AddressPlan(options.address_block.value()).get_service_ip(), kLabEmulatorPort)),
      token_(read_trimmed_file(options.token_file)),
      process_({.arguments = make_arguments(options), .log_file = log_file}) {
  const auto is_ready = [&] {
    require_running();
    return send_request("/ready", nlohmann::json::object()).has_status(200);
  };
  if (!waiter.wait_until(is_ready, kEmulatorTimeout, 10ms)) {
    throw std::runtime_error("the emulator did not start" + read_log_tail(log_file_));
  }
}

HttpResult EmulatorProcess::send_request(const std::string& path, const nlohmann::json& body) {
  return client_.fetch_response(url_, {"POST", path, make_bearer_headers(token_), body.dump()}, kEmulatorTimeout);
}

nlohmann::json EmulatorProcess::post_request(const std::string& path, const nlohmann::json& body) {
  const HttpResult result = send_request(path, body);
  if (result.has_status(200)) return nlohmann::json::parse(result.response->body);
  require_running();
  throw std::runtime_error("the emulator refused " + path + ": " +
                           (result.response ? result.response->body : result.error));
}

void EmulatorProcess::require_running() {
  if (const std::optional<int> status = process_.wait_for_exit(0us)) {
    throw std::runtime_error("the emulator exited with status " + std::to_string(*status) + read_log_tail(log_file_));
  }
}

}  // namespace wovenline
