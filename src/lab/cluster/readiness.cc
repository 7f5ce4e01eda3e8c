#include "lab/cluster/readiness.h"

#include <latch>

namespace wovenline {
namespace {

constexpr Duration kRequestTimeout = 2s;
// Longer than a repeated handshake, and than an update needs around the world.
constexpr Duration kStableDuration = 1500ms;

}  // namespace

std::vector<nlohmann::json> fetch_from_all(HttpClient& client, const std::vector<std::string>& urls,
                                           const HttpRequest& request) {
  std::vector<nlohmann::json> replies(urls.size());
  const auto remaining = std::make_shared<std::latch>(urls.size());
  for (size_t index = 0; index < urls.size(); ++index) {
    client.send_request(urls[index], request, kRequestTimeout,
                        [&reply = replies[index], remaining](const HttpResult& result) {
                          if (result.has_status(200))
                            reply = nlohmann::json::parse(result.response->body, nullptr, false);
                          if (reply.is_discarded()) reply = true;
                          remaining->count_down();
                        });
  }
  remaining->wait();
  return replies;
}

// No relay knows how many trunks it should end up with, since regions without a link never connect. The mesh has
// therefore converged when the count of usable trunks and known relays has stopped growing.
bool ConvergenceDetector::observe_statuses(Instant now, const std::vector<nlohmann::json>& statuses) {
  size_t progress = 0;
  for (const nlohmann::json& status : statuses) {
    if (!status.is_object()) return false;
    progress += status.value("known_relay_count", 0);
    for (const nlohmann::json& link : status.value("links", nlohmann::json::array()))
      progress += link.value("usable", false);
  }
  if (progress > max_progress_ || progress_time_ == kNever) {
    max_progress_ = progress;
    progress_time_ = now;
  }
  return now >= progress_time_ + kStableDuration;
}

}  // namespace wovenline
