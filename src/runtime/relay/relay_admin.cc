#include "runtime/relay/relay_admin.h"

#include <charconv>

#include "common/input_error.h"
#include "runtime/operator/node_inventory.h"
#include "runtime/relay/relay_json.h"
#include "runtime/relay/relay_metrics.h"
#include "runtime/support/metrics.h"

namespace wovenline {
namespace {

// Ten times a worker's longest wait.
constexpr Duration kLivenessTimeout = 5s;
constexpr std::string_view kCallsPathPrefix = "/calls/";

HttpResponse build_page(std::string_view path, const RelaySnapshot& snapshot) {
  if (path == "/metrics") return {.content_type = kMetricsContentType, .body = render_metrics(snapshot)};
  if (path == "/status") return {.body = render_status(snapshot)};
  if (path == "/healthz") {
    for (const WorkerStatistics& worker : snapshot.workers) {
      if (snapshot.time - worker.update_time > kLivenessTimeout)
        return make_error_response(503, "stalled", "a worker's loop has stopped");
    }
    if (snapshot.time - snapshot.coordinator_poll_time > kLivenessTimeout)
      return make_error_response(503, "stalled", "the coordinator's loop has stopped");
  } else if (path == "/readyz") {
    if (auto error = find_expiry_error(snapshot.inventory)) return *error;
    if (snapshot.status.draining) return make_error_response(503, "draining", "the relay is draining");
    if (!snapshot.status.ready)
      return make_error_response(503, "starting", "the relay is waiting for its first neighbour or for the policy");
  } else {
    return make_error_response(404, "not_found", "the pages are /healthz, /readyz, /status, /metrics and /calls/ID");
  }
  return {.content_type = "text/plain", .body = "ok\n"};
}

}  // namespace

void answer_admin_request(const HttpRequest& request, const RelaySnapshot& snapshot, Relay& relay,
                          const HttpResponder& respond) {
  if (request.method != "GET" && request.method != "HEAD")
    return respond(make_error_response(405, "method_not_allowed", "use GET"));
  const std::string_view path = request.get_path();
  if (!path.starts_with(kCallsPathPrefix)) return respond(build_page(path, snapshot));
  CallId call_id = 0;
  const auto [end, error] = std::from_chars(path.begin() + kCallsPathPrefix.size(), path.end(), call_id, 16);
  if (error != std::errc{} || end != path.end()) throw InputError("a call's internal ID is 16 hexadecimal digits");
  relay.describe_call(call_id, [respond](const std::vector<CallerDetails>& callers) {
    respond({.body = R"({"callers":)" + render_callers(callers) + "}"});
  });
}

}  // namespace wovenline
