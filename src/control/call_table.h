// The admitted calls in memory, by name and by ID.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "control/call_record.h"
#include "control/recent_hang_up.h"

namespace wovenline {

// A shard is the unit of checkpoints, listing and rehashing: about 370 calls and 60 KB at 1.5 million calls.
// The count is part of the stored format.
inline constexpr size_t kShardCount = 4096;

// Enough iterations of a loop over calls to cover a read from memory.
inline constexpr size_t kCallPrefetchDistance = 8;

// Where relays last reported a call. It is never stored, and a follower keeps only hang_up.
struct CallActivity {
  Instant last_active_time = kDistantPast;
  // By the first of last_relays. A repeated PUT moves only last_active_time.
  Instant listing_time = kDistantPast;
  // When this leader admitted the call, or a caller closed it. kDistantPast if a relay has listed it since.
  Instant vacancy_time = kDistantPast;
  // When a relay last listed the call that had not done so before.
  Instant attachment_time = kDistantPast;
  std::array<RelayId, 2> last_relays{};
  RecentHangUp hang_up;
};

// The CallEntry::min_admission_time of a call whose earlier sessions this node may have discarded.
inline constexpr Instant kUnknownAdmissionTime = kDistantPast + 1s;

struct CallEntry {
  CallId call_id = 0;
  ByteVector encoded_record;
  uint16_t revision = 0;
  uint32_t index_in_shard = 0;
  mutable CallActivity activity;
  // A lower bound on this node's clock. It is never stored, so it is kDistantPast for a call that the node has loaded.
  mutable Instant min_admission_time = kDistantPast;

  std::string_view get_name() const { return get_encoded_call_name(encoded_record); }
  CallRecord get_record() const { return *decode_record(encoded_record); }
};

class CallTable {
 public:
  CallTable() : shards_(kShardCount) {}

  static size_t get_shard_index(std::string_view call_name) { return hash_bytes(to_bytes(call_name)) % kShardCount; }

  const CallEntry* find_by_name(std::string_view call_name) const;
  const CallEntry* find_by_id(CallId call_id) const;
  // The table does not fit in a cache, so a loop calls these two several iterations before its lookups.
  void prefetch_name(std::string_view call_name) const {
    shards_[get_shard_index(call_name)].by_name.prefetch(NameKey(call_name));
  }
  void prefetch_id(CallId call_id) const { shards_[call_id % kShardCount].by_id.prefetch(call_id); }
  // Neither the record's name nor its ID is in the table.
  const CallEntry& insert_entry(const CallRecord& record, ByteVector encoded_record);
  void erase_entry(const CallEntry& entry);

  size_t get_call_count() const { return call_count_; }
  // The order depends only on the sequence of insertions and erasures.
  const std::vector<std::unique_ptr<CallEntry>>& get_shard_entries(size_t index) const {
    return shards_[index].entries;
  }
  size_t get_shard_byte_count(size_t index) const { return shards_[index].byte_count; }

  // Up to limit calls that follow after_name, which is empty for the first page, in an order that never changes.
  std::vector<const CallEntry*> list_entries(std::string_view after_name, size_t limit) const;

 private:
  // With the hash, a map grows without reading each name.
  struct NameKey {
    explicit NameKey(std::string_view name)
        : text(name.data()), size(name.size()), hash(absl::Hash<std::string_view>()(name)) {}
    bool operator==(const NameKey& other) const {
      return hash == other.hash && std::string_view(text, size) == std::string_view(other.text, other.size);
    }
    template <typename State>
    friend State AbslHashValue(State state, const NameKey& key) {
      return State::combine(std::move(state), key.hash);
    }

    const char* text;
    uint32_t size;
    uint32_t hash;
  };

  struct Shard {
    std::vector<std::unique_ptr<CallEntry>> entries;
    size_t byte_count = 0;
    absl::flat_hash_map<NameKey, const CallEntry*> by_name;
    // The entries whose ID, rather than name, selects this shard.
    absl::flat_hash_map<CallId, const CallEntry*> by_id;
  };

  std::vector<Shard> shards_;
  size_t call_count_ = 0;
};

}  // namespace wovenline
