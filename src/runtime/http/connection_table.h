// Bounds the connections of an HTTP server without letting those that do nothing lock out new ones.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <list>
#include <mutex>
#include <optional>

namespace wovenline {

enum class HttpConnectionPhase : uint8_t {
  // Nothing has been received, so the connection has no TLS or parser state.
  kSilent,
  kUnauthenticated,
  // Authenticated, and waiting for the client.
  kIdle,
  // Authenticated, and waiting for the handler. It is never evicted.
  kBusy,
  // About to be closed, and no longer counted.
  kEvicted,
};

// Thread-safe.
class HttpConnectionTable {
 public:
  struct Entry {
    HttpConnectionPhase phase = HttpConnectionPhase::kSilent;
    std::function<void()> request_close;
  };
  using Handle = std::list<Entry>::iterator;

  HttpConnectionTable(size_t max_count, size_t max_unauthenticated_count)
      : max_count_(max_count), max_unauthenticated_count_(max_unauthenticated_count) {}

  // At max_count, evicts the least recently active connection of the phase that has the most. Returns nullopt if all
  // are busy. request_close is called on eviction, from any thread, and must not call the table.
  std::optional<Handle> add_connection(std::function<void()> request_close);
  // Also counts as activity. Above max_unauthenticated_count, evicts the least recently active of that phase.
  void set_phase(Handle handle, HttpConnectionPhase phase);
  void remove_connection(Handle handle);
  bool can_add_connection() const;

 private:
  std::list<Entry>& get_entries(HttpConnectionPhase phase) { return entries_[static_cast<size_t>(phase)]; }
  void move_entry(Handle handle, HttpConnectionPhase phase);
  void evict_oldest(std::list<Entry>& entries);

  const size_t max_count_;
  const size_t max_unauthenticated_count_;
  mutable std::mutex mutex_;
  // By phase, each with the least recently active first.
  std::array<std::list<Entry>, static_cast<size_t>(HttpConnectionPhase::kEvicted) + 1> entries_;
  size_t open_count_ = 0;
};

}  // namespace wovenline
