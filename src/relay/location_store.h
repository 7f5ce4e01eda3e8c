// The locations that callers have published at this relay as one of their rendezvous relays. Thread-safe.
#pragma once

#include <deque>
#include <mutex>
#include <optional>

#include "relay/expiring_table.h"
#include "wire/relay_messages.h"

namespace wovenline {

class LocationStore {
 public:
  // Each shard has its own lock and capacity.
  explicit LocationStore(size_t shard_count) : shards_(shard_count) {}

  // Stores location unless a newer one is stored, and returns the other participant's with its age at now.
  std::optional<CallerLocation> exchange_locations(Instant now, CallId call_id, ParticipantIndex participant,
                                                   const CallerLocation& location);
  // The instance of the participant that has closed the call, if its close is the newest location.
  std::optional<InstanceId> find_closed_instance(CallId call_id, ParticipantIndex participant);

 private:
  using ParticipantKey = std::pair<CallId, ParticipantIndex>;
  struct StoredLocation {
    CallerLocation location;
    InstanceTime time;
  };
  struct Shard {
    Shard();
    const StoredLocation* find_location(const ParticipantKey& key);

    std::mutex mutex;
    ExpiringTable<ParticipantKey, StoredLocation> locations;
    // The closes of callers, and the withdrawals of those. An entry in locations takes precedence.
    ExpiringTable<ParticipantKey, StoredLocation> final_locations;
  };

  std::deque<Shard> shards_;
};

}  // namespace wovenline
