// The state of a relay process that its admin pages show.
#pragma once

#include "runtime/relay/load_reporter.h"
#include "runtime/relay/relay_worker.h"

namespace wovenline {

struct RelaySnapshot {
  Instant time;
  RelayContact contact;
  RelayStatus status;
  std::vector<WorkerStatistics> workers;
  std::vector<ControlNodeStatus> control_nodes;
  NodeInventory inventory;
  size_t tls_stream_count = 0;
  uint64_t tls_drop_count = 0;
  uint64_t tls_evicted_stream_count = 0;
  uint64_t tls_refused_handshake_count = 0;
};

}  // namespace wovenline
