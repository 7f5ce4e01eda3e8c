// Loads most of the stored log while the local member is still a learner and is being verified. Other threads read and
// parse the next pages while the present one is applied. It judges nothing: LedgerReplicator reads the rest, and
// reports any damage.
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
  // Applies a batch to an initially empty ledger. Returns false if the ledger has rejected it.
  using BatchHandler = std::function<bool(const ParsedBatch& batch)>;

  explicit LogPreloader(const EtcdConfig& config) : readers_{Reader(config), Reader(config)} {}

  // Not called again after any result but kHasMore.
  PreloadResult load_next_page(const BatchHandler& apply_batch);

 private:
  struct Reader {
    explicit Reader(const EtcdConfig& config) : store(config) {}
    // Replaces the page. Throws if a batch is damaged.
    void read_page(uint64_t first_sequence);

    LedgerStore store;
    std::vector<std::string> stored_batches;
    // These refer to stored_batches.
    std::vector<ParsedBatch> batches;
    std::future<void> pending_read;
  };

  PreloadResult load_first_page(const BatchHandler& apply_batch);
  void request_page(Reader& reader);

  // They take turns, because reading and parsing a page takes longer than applying it.
  std::array<Reader, 2> readers_;
  size_t page_count_ = 0;
  // The first one of the next page to request; 0 before the first page.
  uint64_t next_sequence_ = 0;
};

}  // namespace wovenline
