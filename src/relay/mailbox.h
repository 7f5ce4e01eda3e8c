#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <vector>

#include "common/datagram.h"

namespace wovenline {

struct Worker;

using WorkerTask = std::function<void(Worker&)>;

// Work for one worker: tasks for rare events, and serialized handoff records for packets.
struct MailBatch {
  std::vector<WorkerTask> tasks;
  ByteVector records;

  bool is_empty() const { return tasks.empty() && records.empty(); }
  void clear_contents() {
    tasks.clear();
    records.clear();
  }

  // A record is a datagram from source, or a packet if that is null.
  void append_record(const NetworkPath* source, Bytes header, Bytes body) {
    const RecordHeader record{static_cast<uint32_t>(header.size() + body.size()), source != nullptr,
                              source != nullptr ? *source : NetworkPath{}};
    for (Bytes part : {Bytes(reinterpret_cast<const uint8_t*>(&record), sizeof record), header, body}) {
      records.insert(records.end(), part.begin(), part.end());
    }
  }

  // Calls visitor(source, bytes) for each record.
  template <typename Visitor>
  void visit_records(Visitor visitor) {
    for (MutableBytes remaining = records; !remaining.empty();) {
      RecordHeader header;
      std::memcpy(&header, remaining.data(), sizeof header);
      visitor(header.is_datagram ? &header.source : nullptr, remaining.subspan(sizeof header, header.size));
      remaining = remaining.subspan(sizeof header + header.size);
    }
  }

 private:
  struct RecordHeader {
    uint32_t size = 0;
    bool is_datagram = false;
    NetworkPath source;
  };
};

// The only way into a worker from another thread. It locks once per batch, not per packet.
class Mailbox {
 public:
  // Moves the contents of batch in, or discards them and returns false if the worker is too far behind.
  bool post_batch(MailBatch& batch) {
    const std::lock_guard lock(mutex_);
    const bool tasks_fit = pending_.tasks.size() < kMaxTaskCount;
    const bool records_fit = pending_.records.size() < kMaxRecordBytes;
    if (tasks_fit) std::move(batch.tasks.begin(), batch.tasks.end(), std::back_inserter(pending_.tasks));
    if (pending_.records.empty()) std::swap(pending_.records, batch.records);
    if (records_fit) pending_.records.insert(pending_.records.end(), batch.records.begin(), batch.records.end());
    batch.clear_contents();
    has_mail_.store(true, std::memory_order_release);
    return tasks_fit && records_fit;
  }

  // Swaps the pending work into batch, which is empty.
  void take_batch(MailBatch& batch) {
    if (!has_mail_.load(std::memory_order_acquire)) return;
    const std::lock_guard lock(mutex_);
    std::swap(batch, pending_);
    has_mail_.store(false, std::memory_order_relaxed);
  }

 private:
  // Far more than a running worker falls behind: 16 MiB is over 10 ms of a 10 Gbit/s link.
  static constexpr size_t kMaxTaskCount = 65'536;
  static constexpr size_t kMaxRecordBytes = 16 << 20;

  std::mutex mutex_;
  std::atomic<bool> has_mail_ = false;
  MailBatch pending_;
};

}  // namespace wovenline
