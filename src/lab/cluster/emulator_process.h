// The launcher's side of `wovenline emulate`.
#pragma once

#include <nlohmann/json.hpp>

#include "lab/cluster/cluster_directory.h"
#include "lab/cluster/interruption.h"
#include "lab/emulator/emulator_server.h"
#include "runtime/http/http_client.h"
#include "runtime/support/child_process.h"

namespace wovenline {

class EmulatorProcess {
 public:
  // Returns once the process has bound its addresses. Throws std::runtime_error if it fails.
  EmulatorProcess(const EmulatorOptions& options, const std::filesystem::path& log_file, InterruptibleWaiter& waiter);

  // Sends one request of the emulator's HTTP interface. Throws std::runtime_error if it fails.
  nlohmann::json post_request(const std::string& path, const nlohmann::json& body = nlohmann::json::object());
  // Throws std::runtime_error if the process has exited.
  void require_running();
  pid_t get_pid() const { return process_.get_pid(); }

 private:
  HttpResult send_request(const std::string& path, const nlohmann::json& body);

  std::filesystem::path log_file_;
  std::string url_;
  std::string token_;
  ChildProcess process_;
  // The wire counters of 1,000 relays over an hour need more than the default.
  HttpClient client_{{.max_body_size = 1 << 30}};
};

}  // namespace wovenline
