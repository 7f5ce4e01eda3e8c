// Authenticates the dashboard without TLS. A browser cannot keep its requests on a connection whose server it has
// verified, so the page never sends the API token. It sends a credential that it derives from the token and that only
// one process of one node accepts, so a listener on the port of a stopped node gets nothing that it can use.
#pragma once

#include "runtime/http/http_message.h"

namespace wovenline {

inline constexpr std::string_view kDashboardChallengePath = "/dashboard/challenge";

// Thread-safe.
class DashboardCredentials {
 public:
  explicit DashboardCredentials(std::string node_name);

  HttpResponse make_challenge_response() const;
  // One for each of api_tokens, as in deriveCredential of api.js.
  std::vector<std::string> derive_credentials(const std::vector<std::string>& api_tokens) const;

 private:
  std::string node_name_;
  std::string nonce_;
};

}  // namespace wovenline
