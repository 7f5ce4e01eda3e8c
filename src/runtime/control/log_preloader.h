// Loads most of the stored log while the local member is still a learner and is being verified. It reads the next page
// while the present one is applied. It judges nothing: LedgerReplicator reads the rest, and reports any damage.
#pragma once

#include <future>

#include "runtime/control/ledger_store.h"

namespace wovenline {

enum class PreloadResult : uint8_t {
  kHasMore,
  kFinished,
  // The batches that were applied must be discarded.
  kFailed,
};

// For one start of etcd.
class LogPreloader {
 public:
  // Applies a batch to an initially empty ledger. Returns its sequence, or 0 if the ledger has rejected it.
  using BatchHandler = std::function<uint64_t(Bytes batch)>;

  explicit LogPreloader(const EtcdConfig& config) : store_(config) {}

  // Not called again after any result but kHasMore.
  PreloadResult load_next_page(const BatchHandler& apply_batch);

 private:
  PreloadResult load_first_page(const BatchHandler& apply_batch);
  void request_page();

  LedgerStore store_;
  // The first one of next_page_.
  uint64_t next_sequence_ = 0;
  std::future<std::vector<std::string>> next_page_;
};

}  // namespace wovenline
