// An allocation belongs to the worker of its call, but the kernel picks a worker by the client's address.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "common/datagram.h"

namespace wovenline {

struct FiveTupleHash {
  size_t operator()(const NetworkPath& path) const { return absl::HashOf(path.remote.ip.bytes, path.remote.port); }
};

template <typename Value>
using FiveTupleMap = absl::flat_hash_map<NetworkPath, Value, FiveTupleHash>;

// Thread-safe.
class AllocationDirectory {
 public:
  // Returns false if path has an allocation.
  bool add_path(const NetworkPath& path, size_t worker_index) {
    const std::scoped_lock lock(mutex_);
    return worker_indexes_.emplace(path, worker_index).second;
  }
  void remove_path(const NetworkPath& path) {
    const std::scoped_lock lock(mutex_);
    worker_indexes_.erase(path);
  }
  std::optional<size_t> find_worker(const NetworkPath& path) const {
    const std::scoped_lock lock(mutex_);
    const auto entry = worker_indexes_.find(path);
    return entry != worker_indexes_.end() ? std::optional(entry->second) : std::nullopt;
  }

 private:
  mutable std::mutex mutex_;
  FiveTupleMap<size_t> worker_indexes_;
};

}  // namespace wovenline
