#include "runtime/control/log_preloader.h"

namespace wovenline {

PreloadResult LogPreloader::load_next_page(const BatchHandler& apply_batch) try {
  if (!next_page_.valid()) return load_first_page(apply_batch);
  const std::vector<std::string> batches = next_page_.get();
  next_sequence_ += batches.size();
  if (batches.size() == LedgerStore::kMaxRangeBatchCount) request_page();
  for (const std::string& batch : batches) {
    if (apply_batch(to_bytes(batch)) == 0) return PreloadResult::kFailed;
  }
  return next_page_.valid() ? PreloadResult::kHasMore : PreloadResult::kFinished;
} catch (const std::exception&) {
  return PreloadResult::kFailed;
}

PreloadResult LogPreloader::load_first_page(const BatchHandler& apply_batch) {
  const std::vector<std::string> batches =
      store_.read_batches(store_.read_head().first_sequence, LedgerStore::kMaxRangeBatchCount);
  if (batches.empty()) return PreloadResult::kFinished;
  for (const std::string& batch : batches) {
    const uint64_t sequence = apply_batch(to_bytes(batch));
    if (sequence == 0) return PreloadResult::kFailed;
    next_sequence_ = sequence + 1;
  }
  // An empty ledger accepts any batch. Earlier ones may be missing only because the leader has just truncated them.
  if (next_sequence_ - batches.size() > store_.read_head().first_sequence) return PreloadResult::kFailed;
  request_page();
  return PreloadResult::kHasMore;
}

void LogPreloader::request_page() {
  next_page_ = std::async(std::launch::async, &LedgerStore::read_batches, &store_, next_sequence_,
                          LedgerStore::kMaxRangeBatchCount);
}

}  // namespace wovenline
