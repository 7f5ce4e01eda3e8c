#include "runtime/control/log_preloader.h"

namespace wovenline {

void LogPreloader::Reader::read_page(uint64_t first_sequence) {
  batches.clear();
  stored_batches = store.read_batches(first_sequence, LedgerStore::kMaxRangeBatchCount);
  for (const std::string& batch : stored_batches) batches.push_back(parse_batch(to_bytes(batch)).value());
}

PreloadResult LogPreloader::load_next_page(const BatchHandler& apply_batch) try {
  if (next_sequence_ == 0) return load_first_page(apply_batch);
  Reader& reader = readers_[page_count_++ % readers_.size()];
  reader.pending_read.get();
  if (!std::ranges::all_of(reader.batches, apply_batch)) return PreloadResult::kFailed;
  if (reader.batches.size() < LedgerStore::kMaxRangeBatchCount) return PreloadResult::kFinished;
  request_page(reader);
  return PreloadResult::kHasMore;
} catch (const std::exception&) {
  return PreloadResult::kFailed;
}

PreloadResult LogPreloader::load_first_page(const BatchHandler& apply_batch) {
  Reader& reader = readers_.front();
  reader.read_page(reader.store.read_head().first_sequence);
  if (reader.batches.empty()) return PreloadResult::kFinished;
  // An empty ledger accepts any batch. Earlier ones may be missing only because the leader has just truncated them.
  if (!std::ranges::all_of(reader.batches, apply_batch) ||
      reader.batches.front().sequence > reader.store.read_head().first_sequence)
    return PreloadResult::kFailed;
  next_sequence_ = reader.batches.back().sequence + 1;
  for (Reader& idle_reader : readers_) request_page(idle_reader);
  return PreloadResult::kHasMore;
}

void LogPreloader::request_page(Reader& reader) {
  reader.pending_read = std::async(std::launch::async, &Reader::read_page, &reader, next_sequence_);
  next_sequence_ += LedgerStore::kMaxRangeBatchCount;
}

}  // namespace wovenline
