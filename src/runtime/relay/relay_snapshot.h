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
  Instant coordinator_poll_time;
  std::vector<ControlNodeStatus> control_nodes;
  NodeInventory inventory;
  TlsStatistics tls;
};

}  // namespace wovenline
