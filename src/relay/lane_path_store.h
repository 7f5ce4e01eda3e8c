// What each lane has learnt of its network path. It outlives the lane's session, and serves the next on any worker.
// Thread-safe. No method waits for the lock, whose holder may be stalled.
#pragma once

#include <map>
#include <mutex>

#include "common/datagram.h"
#include "link/path_mtu.h"
#include "link/recovery/loss_estimator.h"
#include "relay/lane_types.h"

namespace wovenline {

struct LanePathRecord {
  Instant time;
  NetworkPath path;
  bool is_suspect = false;
  size_t path_mtu = PathMtu::kMaxPacketSize;
  LossEstimator loss;
  LanePathSelector selector;

  // Whether the path worked until now. An idle lane renews its record every second.
  bool is_current(Instant now) const { return !is_suspect && now - time < 2s; }
};

class LanePathStore {
 public:
  void store_record(LaneKey key, const LanePathRecord& record) {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock) return;
    if (records_.erase(key) == 0)
      std::erase_if(records_, [&](const auto& entry) { return record.time - entry.second.time > kRecordLifetime; });
    records_.emplace(key, record);
  }

  std::optional<LanePathRecord> find_record(LaneKey key) {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock) return std::nullopt;
    const auto entry = records_.find(key);
    return entry != records_.end() ? std::optional(entry->second) : std::nullopt;
  }

  // The lowest of all lanes to that address, since an idle lane sends no packet that would show a limit.
  size_t find_path_mtu(RelayId neighbour, const IpAddress& address) {
    size_t path_mtu = PathMtu::kMaxPacketSize;
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock) return path_mtu;
    for (auto entry = records_.lower_bound({neighbour, 0});
         entry != records_.end() && entry->first.neighbour == neighbour; ++entry) {
      if (entry->second.path.remote.ip == address) path_mtu = std::min(path_mtu, entry->second.path_mtu);
    }
    return path_mtu;
  }

 private:
  // Covers an outage or a restart of the neighbour. Only lanes that were open in this time have a record.
  static constexpr Duration kRecordLifetime = 10min;

  std::mutex mutex_;
  std::map<LaneKey, LanePathRecord> records_;
};

}  // namespace wovenline
