#pragma once

#include <mutex>
#include <vector>

#include "common/datagram.h"

namespace wovenline {

// Passes datagrams from any thread to one consumer. It takes a lock per datagram, so only the TLS fallback uses it.
class DatagramQueue {
 public:
  enum class PushResult { kQueuedFirst, kQueued, kDropped };

  // After kQueuedFirst, the producer wakes the consumer.
  PushResult push_datagram(const NetworkPath& path, Bytes datagram) {
    const std::scoped_lock lock(mutex_);
    if (filling_.entries.size() == kMaxDatagramCount) return PushResult::kDropped;
    filling_.entries.push_back({path, datagram.size()});
    filling_.bytes.insert(filling_.bytes.end(), datagram.begin(), datagram.end());
    return filling_.entries.size() == 1 ? PushResult::kQueuedFirst : PushResult::kQueued;
  }

  template <typename Handler>
  void drain_datagrams(Handler handle_datagram) {
    {
      const std::scoped_lock lock(mutex_);
      std::swap(filling_, draining_);
    }
    MutableBytes bytes = draining_.bytes;
    for (const Entry& entry : draining_.entries) {
      handle_datagram(entry.path, bytes.first(entry.size));
      bytes = bytes.subspan(entry.size);
    }
    draining_.entries.clear();
    draining_.bytes.clear();
  }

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
  };

  std::mutex mutex_;
  Buffer filling_;
  Buffer draining_;
};

}  // namespace wovenline
