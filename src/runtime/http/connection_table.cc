#include "runtime/http/connection_table.h"

#include <algorithm>

namespace wovenline {

using enum HttpConnectionPhase;

std::optional<HttpConnectionTable::Handle> HttpConnectionTable::add_connection(std::function<void()> request_close) {
  const std::scoped_lock lock(mutex_);
  if (open_count_ >= max_count_) {
    std::list<Entry>& largest =
        *std::max_element(entries_.begin(), entries_.begin() + static_cast<size_t>(kBusy),
                          [](const auto& first, const auto& second) { return first.size() < second.size(); });
    if (largest.empty()) return std::nullopt;
    evict_oldest(largest);
  }
  ++open_count_;
  return get_entries(kSilent).insert(get_entries(kSilent).end(), {kSilent, std::move(request_close)});
}

void HttpConnectionTable::set_phase(Handle handle, HttpConnectionPhase phase) {
  const std::scoped_lock lock(mutex_);
  if (handle->phase == kEvicted) return;
  move_entry(handle, phase);
  if (get_entries(kUnauthenticated).size() > max_unauthenticated_count_) evict_oldest(get_entries(kUnauthenticated));
}

void HttpConnectionTable::remove_connection(Handle handle) {
  const std::scoped_lock lock(mutex_);
  if (handle->phase != kEvicted) --open_count_;
  get_entries(handle->phase).erase(handle);
}

bool HttpConnectionTable::can_add_connection() const {
  const std::scoped_lock lock(mutex_);
  return entries_[static_cast<size_t>(kBusy)].size() < max_count_;
}

void HttpConnectionTable::move_entry(Handle handle, HttpConnectionPhase phase) {
  get_entries(phase).splice(get_entries(phase).end(), get_entries(handle->phase), handle);
  handle->phase = phase;
}

void HttpConnectionTable::evict_oldest(std::list<Entry>& entries) {
  entries.front().request_close();
  move_entry(entries.begin(), kEvicted);
  --open_count_;
}

}  // namespace wovenline
