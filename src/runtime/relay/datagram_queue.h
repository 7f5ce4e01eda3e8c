#pragma once

#include <atomic>
#include <mutex>
#include <unordered_map>
#include <vector>

#include "common/datagram.h"

namespace wovenline {

// Passes datagrams from any thread to one consumer. It takes a lock per datagram, so only the TLS fallback uses it.
class DatagramQueue {
 public:
  enum class PushResult { kQueuedFirst, kQueued, kDropped };

  // After kQueuedFirst, the producer wakes the consumer. A remote address may hold only as many entries as remain
  // free, so streams that flood the queue leave room for the others.
  PushResult push_datagram(const NetworkPath& path, Bytes datagram) {
    const std::scoped_lock lock(mutex_);
    const size_t free_count = kMaxDatagramCount - filling_.entries.size();
    if (free_count == 0 || filling_.counts_by_remote[path.remote]++ >= free_count) {
      ++drop_count_;
      return PushResult::kDropped;
    }
    filling_.entries.push_back({path, datagram.size()});
    filling_.bytes.insert(filling_.bytes.end(), datagram.begin(), datagram.end());
    return filling_.entries.size() == 1 ? PushResult::kQueuedFirst : PushResult::kQueued;
  }

  template <typename Handler>
  void drain_datagrams(Handler handle_datagram) {
    {
      const std::scoped_lock lock(mutex_);
      if (filling_.entries.empty()) return;
      std::swap(filling_, draining_);
    }
    MutableBytes bytes = draining_.bytes;
    for (const Entry& entry : draining_.entries) {
      handle_datagram(entry.path, bytes.first(entry.size));
      bytes = bytes.subspan(entry.size);
    }
    draining_.entries.clear();
    draining_.bytes.clear();
    draining_.counts_by_remote.clear();
  }

  uint64_t get_drop_count() const { return drop_count_; }

 private:
  // About 40 ms of a core's throughput; a consumer further behind than that is overloaded.
  static constexpr size_t kMaxDatagramCount = 4096;

  struct Entry {
    NetworkPath path;
    size_t size;
  };
  struct Buffer {
    std::vector<Entry> entries;
    ByteVector bytes;
    std::unordered_map<SocketAddress, size_t> counts_by_remote;
  };

  std::mutex mutex_;
  Buffer filling_;
  Buffer draining_;
  std::atomic<uint64_t> drop_count_ = 0;
};

}  // namespace wovenline
