// The operator's access to the control API.
#pragma once

#include <future>
#include <nlohmann/json.hpp>

#include "common/input_error.h"
#include "runtime/http/http_client.h"

namespace wovenline {

struct OperatorConfig {
  std::vector<std::string> control_urls;
  std::string api_token;
  std::filesystem::path ca_file;
  // The file that api_token was read from, for error messages.
  std::filesystem::path token_file;
};

// Both throw InputError. The first reads the operator.toml of `init`, and the second the cluster.json of `up`.
OperatorConfig load_operator_config(const std::filesystem::path& path);
OperatorConfig load_lab_operator_config(const std::filesystem::path& state_directory);

// A control node replied with status 404.
class NotFoundError : public InputError {
 public:
  using InputError::InputError;
};

class ControlClient {
 public:
  explicit ControlClient(OperatorConfig config);

  static constexpr size_t kBestScore = SIZE_MAX;
  // Asks each node in turn until a reply has kBestScore, as every reply has by default, and returns the best one.
  // Throws InputError for a 4xx reply, and std::runtime_error if no node answers. Status 401 counts as a 4xx reply only
  // if every node that responds returns it.
  nlohmann::json fetch_json(const std::string& target,
                            const std::function<size_t(const nlohmann::json&)>& score_reply = {});
  // Tries each node in turn, so body must be idempotent. Throws as fetch_json does.
  nlohmann::json send_patch(const std::string& target, const nlohmann::json& body);
  // Asks all nodes at once, and returns the replies of those that answer. Throws as fetch_json does.
  std::vector<nlohmann::json> fetch_all_json(const std::string& target, Duration timeout);
  // The /v1/status of each node with its "url"; for a node that does not answer, "state" is "unreachable".
  nlohmann::json fetch_node_statuses();

 private:
  nlohmann::json send_request(const HttpRequest& request,
                              const std::function<size_t(const nlohmann::json&)>& score_reply);
  // Gives up before timeout if the node stops answering health checks.
  HttpResult fetch_response(const std::string& url, HttpRequest request, Duration timeout);
  // In the order of control_urls.
  std::vector<std::future<HttpResult>> request_from_all(const std::string& target, Duration timeout);
  // results has the failure of each node, in the order of control_urls.
  [[noreturn]] void throw_node_failures(const std::vector<HttpResult>& results) const;

  OperatorConfig config_;
  HttpClient client_;
};

}  // namespace wovenline
