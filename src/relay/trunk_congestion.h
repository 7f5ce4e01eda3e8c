// Which trunks of this relay are congested. Every worker has a copy, because a call and its lane can be on different
// workers.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "routing/directory.h"

namespace wovenline {

class TrunkCongestion {
 public:
  // The trunk to neighbour sheds, or its acknowledgements are late.
  void record_congestion(Instant now, const Directory& directory, RelayId neighbour) {
    last_congestion_time_ = congestion_times_[directory.find_region(neighbour)] = now;
  }

  // The trunk to neighbour sheds, and the trunks between its two regions carry rate.
  void record_bottleneck(Instant now, RelayId neighbour, DataRate rate) {
    RecentBottleneck& bottleneck = bottlenecks_[neighbour];
    bottleneck.time = now;
    if (rate < bottleneck.highest_rate && now - bottleneck.highest_rate_time < kBottleneckMemory) return;
    bottleneck.highest_rate = rate;
    bottleneck.highest_rate_time = now;
  }

  // Whether a trunk to the region of any of relays is congested.
  bool is_congested(Instant now, const Directory& directory, std::span<const RelayId> relays) const {
    return now - last_congestion_time_ < kCongestionMemory && std::ranges::any_of(relays, [&](RelayId relay) {
             const auto entry = congestion_times_.find(directory.find_region(relay));
             return entry != congestion_times_.end() && now - entry->second < kCongestionMemory;
           });
  }

  bool has_bottleneck_below(Instant now, RelayId neighbour, DataRate max_rate) const {
    const auto entry = bottlenecks_.find(neighbour);
    return entry != bottlenecks_.end() && now - entry->second.time < kBottleneckMemory &&
           entry->second.highest_rate <= max_rate;
  }

 private:
  struct RecentBottleneck {
    Instant time = kDistantPast;
    DataRate highest_rate;
    Instant highest_rate_time = kDistantPast;
  };

  // Outlasts a redial, after which a trunk has forgotten its limit.
  static constexpr Duration kCongestionMemory = 5s;
  // Several measurements of a busy trunk.
  static constexpr Duration kBottleneckMemory = 1s;

  Instant last_congestion_time_ = kDistantPast;
  absl::flat_hash_map<RegionSlot, Instant> congestion_times_;
  absl::flat_hash_map<RelayId, RecentBottleneck> bottlenecks_;
};

}  // namespace wovenline
