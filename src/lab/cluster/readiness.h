// The checks that a cluster passes before its warm-up.
#pragma once

#include <nlohmann/json.hpp>

#include "runtime/http/http_client.h"

namespace wovenline {

// Requests target from all urls at once. A reply other than 200 gives null, and a body that is not JSON gives true.
std::vector<nlohmann::json> fetch_from_all(HttpClient& client, const std::vector<std::string>& urls,
                                           const HttpRequest& request);

// Tells from the relays' /status when their trunks are established and their link state has spread.
class ConvergenceDetector {
 public:
  // statuses holds the same relays in each call.
  bool observe_statuses(Instant now, const std::vector<nlohmann::json>& statuses);

 private:
  size_t max_progress_ = 0;
  Instant progress_time_ = kNever;
};

}  // namespace wovenline
