#include "relay/location_store.h"

namespace wovenline {
namespace {

// A waiting caller publishes at least every 4 s, so this covers two losses.
constexpr Duration kLocationLifetime = 13s;
// A closed caller publishes only once, and its peer may be offline. With the default idle_timeout_s, the control nodes
// have released the call within this time, which the peer is then told instead.
constexpr Duration kFinalLocationLifetime = 3min;
constexpr size_t kMaxLocationCount = 65'536;
const LimitCounter kLocationLimit("caller_locations", "callers find each other or learn of a hang-up later");

}  // namespace

LocationStore::Shard::Shard()
    : locations(kMaxLocationCount, kLocationLifetime, &kLocationLimit),
      final_locations(kMaxLocationCount, kFinalLocationLifetime, &kLocationLimit) {}

const LocationStore::StoredLocation* LocationStore::Shard::find_location(const ParticipantKey& key) {
  const StoredLocation* location = locations.find_entry(key);
  return location != nullptr ? location : final_locations.find_entry(key);
}

std::optional<CallerLocation> LocationStore::exchange_locations(Instant now, CallId call_id,
                                                                ParticipantIndex participant,
                                                                const CallerLocation& location) {
  Shard& shard = shards_[call_id % shards_.size()];
  const std::scoped_lock lock(shard.mutex);
  shard.locations.remove_expired(now);
  shard.final_locations.remove_expired(now);
  const ParticipantKey key{call_id, participant};
  const InstanceTime time = location.get_time(now);
  if (const StoredLocation* stored = shard.find_location(key); stored == nullptr || time.is_after(stored->time)) {
    if (location.hang_up) {
      shard.locations.erase_entry(key);
    } else if (location.relays.empty() || (stored != nullptr && stored->location.hang_up)) {
      // Other relays may still answer with the close, or it may be late, so its withdrawal lasts as long as it would.
      const CallerLocation withdrawal{.uptime_ms = location.uptime_ms, .instance_id = location.instance_id};
      shard.final_locations.insert_entry(now, key, {withdrawal, time});
    }
    (location.hang_up ? shard.final_locations : shard.locations).insert_entry(now, key, {location, time});
  }
  const StoredLocation* peer = shard.find_location({call_id, participant ^ 1});
  if (peer == nullptr) return std::nullopt;
  CallerLocation peer_location = peer->location;
  // Another worker may have stored it with a later time than now.
  peer_location.age_ms = std::max(now - peer->time.local_time, 0us) / 1ms;
  return peer_location;
}

std::optional<InstanceId> LocationStore::find_closed_instance(CallId call_id, ParticipantIndex participant) {
  Shard& shard = shards_[call_id % shards_.size()];
  const std::scoped_lock lock(shard.mutex);
  const StoredLocation* close = shard.final_locations.find_entry({call_id, participant});
  return close != nullptr && close->location.hang_up ? std::optional(close->location.instance_id) : std::nullopt;
}

}  // namespace wovenline
