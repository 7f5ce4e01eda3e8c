#include "runtime/operator/control_client.h"

#include "runtime/http/server_proof.h"
#include "runtime/support/files.h"
#include "runtime/support/toml_table.h"

namespace wovenline {
namespace {

using nlohmann::json;

// A TLS handshake and a few megabytes from another continent.
constexpr Duration kRequestTimeout = 5s;

// A discarded value unless the reply is JSON.
json parse_body(const HttpResult& result) {
  return json::parse(result.response ? result.response->body : "", nullptr, false);
}

std::string describe_failure(const HttpResult& result) {
  if (!result.response) return result.error;
  const json body = parse_body(result);
  const json::json_pointer message("/error/message");
  return body.contains(message) && body[message].is_string()
             ? body[message].get<std::string>()
             : "unexpected reply with status " + std::to_string(result.response->status);
}

// Status 401 depends on the node, whose token file may be stale.
void throw_if_request_invalid(const HttpResult& result) {
  if (result.has_status(404)) throw NotFoundError(describe_failure(result));
  if (result.response && result.response->status / 100 == 4 && !result.has_status(401))
    throw InputError(describe_failure(result));
}

}  // namespace

OperatorConfig load_operator_config(const std::filesystem::path& path) {
  const TomlTable root = TomlTable::load_file(path);
  OperatorConfig config{.control_urls = root.get_strings("control_urls"), .ca_file = root.get_optional_path("ca_file")};
  if (config.control_urls.empty()) root.reject_value("control_urls", "must list at least one URL");
  for (const std::string& url : config.control_urls) {
    if (!HttpUrl::parse_text(url)) root.reject_value("control_urls", "must have the form https://HOST:PORT");
  }
  config.token_file = root.get_path("api_token_file");
  root.reject_unknown_keys();
  require_private_file(config.token_file);
  const std::string tokens = read_trimmed_file(config.token_file);
  config.api_token = tokens.substr(0, tokens.find_first_of(" \t\r\n"));
  return config;
}

OperatorConfig load_lab_operator_config(const std::filesystem::path& state_directory) {
  const std::filesystem::path path = state_directory / "cluster.json";
  try {
    const json cluster = json::parse(read_file(path));
    return {.control_urls = cluster.at("control_urls"), .api_token = cluster.at("api_token"), .token_file = path};
  } catch (const json::exception&) {
    throw InputError(path.string() + " was not written by `wovenline up`");
  }
}

ControlClient::ControlClient(OperatorConfig config)
    : config_(std::move(config)),
      client_(
          {.tls = {.ca_file = config_.ca_file}, .create_challenge = make_api_challenge_factory(config_.api_token)}) {}

HttpResult ControlClient::fetch_response(const std::string& url, HttpRequest request, Duration timeout) {
  const auto promise = std::make_shared<std::promise<HttpResult>>();
  std::future<HttpResult> result = promise->get_future();
  request.headers.emplace_back("Authorization", "Bearer " + config_.api_token);
  client_.send_request(url, std::move(request), timeout,
                       [promise](HttpResult value) { promise->set_value(std::move(value)); });
  while (timeout > kRequestTimeout && result.wait_for(kRequestTimeout) == std::future_status::timeout) {
    HttpResult health = client_.fetch_response(url, {.target = "/healthz"}, 3 * kRequestTimeout);
    if (!health.response && result.wait_for(0s) == std::future_status::timeout) return health;
  }
  return result.get();
}

json ControlClient::fetch_json(const std::string& target, const std::function<size_t(const json&)>& score_reply) {
  return send_request({.target = target}, score_reply);
}

json ControlClient::send_patch(const std::string& target, const json& body) {
  return send_request(
      {.method = "PATCH", .target = target, .body = body.dump(-1, ' ', false, json::error_handler_t::replace)}, {});
}

json ControlClient::send_request(const HttpRequest& request, const std::function<size_t(const json&)>& score_reply) {
  std::map<size_t, json> replies_by_score;
  std::vector<HttpResult> failures;
  for (const std::string& url : config_.control_urls) {
    const HttpResult result = fetch_response(url, request, kRequestTimeout);
    if (json body = parse_body(result); result.has_status(200) && body.is_object()) {
      const size_t score = score_reply ? score_reply(body) : kBestScore;
      if (score == kBestScore) return body;
      replies_by_score.emplace(score, std::move(body));
    }
    if (!replies_by_score.empty()) continue;
    throw_if_request_invalid(result);
    failures.push_back(result);
  }
  if (!replies_by_score.empty()) return replies_by_score.rbegin()->second;
  throw_node_failures(failures);
}

void ControlClient::throw_node_failures(const std::vector<HttpResult>& results) const {
  std::string failures;
  std::string refusal;
  bool has_other_response = false;
  for (size_t index = 0; index < results.size(); ++index) {
    const HttpResult& result = results[index];
    const std::string& url = config_.control_urls[index];
    throw_if_request_invalid(result);
    const bool is_refused = result.has_status(401) || result.has_failed_challenge;
    std::string line = url + (result.has_status(401) ? " refuses the API token in " + config_.token_file.string()
                                                     : ": " + describe_failure(result));
    if (result.has_failed_challenge) line += "; the token in " + config_.token_file.string() + " was not sent";
    if (is_refused && refusal.empty()) refusal = line;
    if (!is_refused && result.response) has_other_response = true;
    failures += "\n  " + line;
  }
  if (!refusal.empty() && !has_other_response) throw InputError(refusal);
  throw std::runtime_error("no control node answered:" + failures);
}

std::vector<std::future<HttpResult>> ControlClient::request_from_all(const std::string& target, Duration timeout) {
  std::vector<std::future<HttpResult>> results;
  results.reserve(config_.control_urls.size());
  for (const std::string& url : config_.control_urls)
    results.push_back(std::async(std::launch::async, &ControlClient::fetch_response, this, url,
                                 HttpRequest{.target = target}, timeout));
  return results;
}

std::vector<json> ControlClient::fetch_all_json(const std::string& target, Duration timeout) {
  std::vector<HttpResult> results;
  std::vector<json> replies;
  for (std::future<HttpResult>& pending : request_from_all(target, timeout)) {
    const HttpResult& result = results.emplace_back(pending.get());
    if (json body = parse_body(result); result.has_status(200) && body.is_object()) replies.push_back(std::move(body));
  }
  if (!replies.empty()) return replies;
  throw_node_failures(results);
}

json ControlClient::fetch_node_statuses() {
  std::vector<std::future<HttpResult>> results = request_from_all("/v1/status", kRequestTimeout);
  json statuses = json::array();
  for (size_t index = 0; index < results.size(); ++index) {
    const HttpResult result = results[index].get();
    json status = parse_body(result);
    if (!result.has_status(200) || !status.is_object())
      status = {{"state", "unreachable"}, {"problem", describe_failure(result)}};
    status["url"] = config_.control_urls[index];
    statuses.push_back(std::move(status));
  }
  return statuses;
}

}  // namespace wovenline
