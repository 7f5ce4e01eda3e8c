#include "routing/bottleneck_table.h"

#include "common/limit_counter.h"

namespace wovenline {
namespace {

// A bottleneck that all flows have left sends no notices, so this is how long they stay away.
constexpr Duration kNoticeLifetime = 20s;
// The time that feedback takes through the longest queue that still delivers any.
constexpr Duration kUnmeasuredQueueLifetime = 600ms;
constexpr size_t kMaxBottleneckCount = 4096;

uint64_t make_trunk_key(RelayId from, RelayId to) { return uint64_t{1} << 32 | uint64_t{from} << 16 | to; }

uint64_t make_shared_key(const Directory& directory, RelayId from, RelayId to) {
  const RegionSlot from_region = directory.find_region(from);
  const RegionSlot to_region = directory.find_region(to);
  return from_region == to_region ? make_trunk_key(from, to) : make_region_pair(from_region, to_region);
}

const LimitCounter kBottleneckLimit("bottlenecks", "routing ignores the reports of further full links");

}  // namespace

bool BottleneckTable::record_notice(Instant now, const Directory& directory, RelayId from, RelayId to,
                                    const BottleneckLoad& load) {
  const uint64_t shared_key = make_shared_key(directory, from, to);
  const uint64_t trunk_key = make_trunk_key(from, to);
  if (load.capacity == DataRate() && load.queue_delay > 0us) {
    unmeasured_queue_times_[shared_key] = now;
    return false;
  }
  const Bottleneck bottleneck{load.is_shared ? shared_key : trunk_key, load, now};
  bottlenecks_.erase(load.is_shared ? trunk_key : shared_key);
  const auto previous = bottlenecks_.extract(bottleneck.key);
  if (load.capacity == DataRate() || !kBottleneckLimit.check_capacity(bottlenecks_.size(), kMaxBottleneckCount))
    return false;
  bottlenecks_[bottleneck.key] = bottleneck;
  return bottleneck.is_overloaded_by_audio() && (!previous || !previous.mapped().is_overloaded_by_audio());
}

void BottleneckTable::remove_expired(Instant now) {
  absl::erase_if(bottlenecks_, [now](const auto& entry) { return now - entry.second.notice_time > kNoticeLifetime; });
  absl::erase_if(unmeasured_queue_times_,
                 [now](const auto& entry) { return now - entry.second > kUnmeasuredQueueLifetime; });
}

bool BottleneckTable::has_unmeasured_queue(const RegionPairList& pairs) const {
  return std::any_of(pairs.begin(), pairs.end(),
                     [this](RegionPair pair) { return unmeasured_queue_times_.contains(pair); });
}

std::optional<Bottleneck> BottleneckTable::find_bottleneck(const Directory& directory, const Route& route) const {
  std::optional<Bottleneck> fullest;
  for (size_t hop = 0; hop + 1 < route.size() && !bottlenecks_.empty(); ++hop) {
    for (const uint64_t key :
         {make_shared_key(directory, route[hop], route[hop + 1]), make_trunk_key(route[hop], route[hop + 1])}) {
      const auto entry = bottlenecks_.find(key);
      if (entry == bottlenecks_.end()) continue;
      if (!fullest || entry->second.get_media_utilization() > fullest->get_media_utilization()) fullest = entry->second;
    }
  }
  return fullest;
}

}  // namespace wovenline
