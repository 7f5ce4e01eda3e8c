// The pages of a relay's admin port.
#pragma once

#include "runtime/http/http_server.h"
#include "runtime/relay/load_reporter.h"
#include "runtime/relay/relay_worker.h"

namespace wovenline {

struct RelaySnapshot {
  Instant time;
  RelayContact contact;
  RelayStatus status;
  std::vector<WorkerStatistics> workers;
  std::vector<ControlNodeStatus> control_nodes;
  size_t tls_stream_count = 0;
  uint64_t tls_drop_count = 0;
};

// Returns a JSON array.
std::string render_callers(const std::vector<CallerDetails>& callers);

void answer_admin_request(const HttpRequest& request, const RelaySnapshot& snapshot, Relay& relay,
                          const HttpResponder& respond);

}  // namespace wovenline
