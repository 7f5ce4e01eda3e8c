// Reads the head of the log linearizably. Only that shows a follower how far its own etcd member is behind.
#pragma once

#include "runtime/control/ledger_store.h"
#include "runtime/control/supervisor/periodic_thread.h"

namespace wovenline {

class LedgerHeadReader {
 public:
  // No batch after sequence had been stored at time.
  using Callback = std::function<void(Instant time, uint64_t sequence)>;

  // Both functions are called on the reader's own thread. It reads while is_needed returns true.
  LedgerHeadReader(const EtcdConfig& config, std::function<bool()> is_needed, Callback callback);

 private:
  LedgerStore store_;
  PeriodicThread thread_;
};

}  // namespace wovenline
