#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "common/limit_counter.h"
#include "common/units.h"

namespace wovenline {

// A map whose entries last for a fixed time after their last insertion. When it is full, the oldest entry is evicted.
template <typename Key, typename Value>
class ExpiringTable {
 public:
  // limit counts the evictions. A cache, whose evictions harm no call, has none.
  ExpiringTable(size_t capacity, Duration lifetime, const LimitCounter* limit = nullptr)
      : capacity_(capacity), lifetime_(lifetime), limit_(limit) {}

  void insert_entry(Instant now, const Key& key, Value value) {
    while (insertions_.size() >= capacity_) {
      if (remove_oldest() && limit_ != nullptr) limit_->record_overflow();
    }
    insertions_.push_back({key, now + lifetime_});
    entries_.insert_or_assign(key, Entry{std::move(value), now + lifetime_});
  }

  Value* find_entry(const Key& key) {
    const auto entry = entries_.find(key);
    return entry == entries_.end() ? nullptr : &entry->second.value;
  }

  void erase_entry(const Key& key) { entries_.erase(key); }

  void remove_expired(Instant now) {
    while (!insertions_.empty() && insertions_.front().expiry_time <= now) remove_oldest();
  }

 private:
  struct Entry {
    Value value;
    Instant expiry_time;
  };
  struct Insertion {
    Key key;
    Instant expiry_time;
  };

  // Returns false if that insertion was outdated.
  bool remove_oldest() {
    const Insertion& oldest = insertions_.front();
    const auto entry = entries_.find(oldest.key);
    const bool is_current = entry != entries_.end() && entry->second.expiry_time == oldest.expiry_time;
    if (is_current) entries_.erase(entry);
    insertions_.pop_front();
    return is_current;
  }

  size_t capacity_;
  Duration lifetime_;
  const LimitCounter* limit_;
  absl::flat_hash_map<Key, Entry> entries_;
  std::deque<Insertion> insertions_;
};

}  // namespace wovenline
