#include "runtime/dashboard/dashboard_credentials.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "runtime/http/server_proof.h"

namespace wovenline {

DashboardCredentials::DashboardCredentials(std::string node_name)
    : node_name_(std::move(node_name)), nonce_(create_nonce()) {}

HttpResponse DashboardCredentials::make_challenge_response() const {
  return {.body = nlohmann::json{{"node", node_name_}, {"nonce", nonce_}}.dump(),
          .headers = {{"Cache-Control", "no-store"}}};
}

std::vector<std::string> DashboardCredentials::derive_credentials(const std::vector<std::string>& api_tokens) const {
  const std::string message = fmt::format("wovenline dashboard credential\n{}\n{}", node_name_, nonce_);
  std::vector<std::string> credentials;
  credentials.reserve(api_tokens.size());
  for (const std::string& token : api_tokens) credentials.push_back(compute_token_hmac(token, message));
  return credentials;
}

}  // namespace wovenline
