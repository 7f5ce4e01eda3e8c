// Probes the relays that the leader has lost, and tells it which of them have stopped.
#pragma once

#include "runtime/control/ledger_replicator.h"
#include "runtime/control/port_probe.h"

namespace wovenline {

class LostRelayProber {
 public:
  // replicator outlives the prober.
  explicit LostRelayProber(LedgerReplicator& replicator) : replicator_(replicator) {}

 private:
  // Reads the results of the previous round and starts the next.
  Duration run_round();

  LedgerReplicator& replicator_;
  std::vector<std::pair<RelayId, PortProbe>> probes_;
  Instant probe_time_;
  Random random_{SystemEntropy().draw_integer()};
  PeriodicThread thread_{[this] { return run_round(); }};
};

}  // namespace wovenline
