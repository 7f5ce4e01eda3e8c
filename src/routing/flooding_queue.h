// What a router still has to tell each neighbour, sent in batches within a byte budget.
#pragma once

#include <map>
#include <set>

#include "routing/link_state_database.h"
#include "routing/router_output.h"

namespace wovenline {

// An entry names an origin, and the record is built from the database when it is sent. So later updates replace
// earlier ones, and a neighbour's queue is bounded by the number of members.
class FloodingQueue {
 public:
  explicit FloodingQueue(const LinkStateDatabase& database) : database_(database) {}

  // Entries for a neighbour that is not usable are dropped; digests repair what it misses.
  void set_neighbour_usable(RelayId neighbour, bool usable);
  bool is_neighbour_usable(RelayId neighbour) const { return queues_.contains(neighbour); }
  std::vector<RelayId> list_usable_neighbours() const;

  void push_update(Instant now, RelayId neighbour, RelayId origin, Version base, UpdateKind kind);
  void push_notice(Instant now, RelayId neighbour, RelayId origin);
  // A PathRequest is urgent. Requests beyond kMaxNodeCount are dropped; their senders repeat them.
  void push_request(Instant now, RelayId neighbour, const ShortRecord& request);

  // How long a routine entry waits for others to share its datagram.
  Duration get_batch_delay() const;
  // True while the byte budget delays routine entries.
  bool is_backlogged(Instant now) const;
  Instant get_next_timeout() const;
  void send_messages(Instant now, RouterOutput& output);

 private:
  struct PendingUpdate {
    Version base = kNoVersion;
    UpdateKind kind = UpdateKind::kRoutine;
  };

  struct NeighbourQueue {
    std::map<RelayId, PendingUpdate> urgent_updates;
    std::map<RelayId, PendingUpdate> updates;
    std::set<RelayId> notices;
    // Path requests are first.
    std::set<ShortRecord, std::greater<>> requests;
    bool is_urgent = false;

    bool has_routine_entries() const { return !updates.empty() || !notices.empty() || !requests.empty(); }
  };

  // Returns null if neighbour is not usable. Otherwise it schedules the transmission.
  NeighbourQueue* open_queue(Instant now, RelayId neighbour, bool is_urgent);
  // True if update is a full advert that has waited so long that another relay has become neighbour's parent.
  bool is_redundant(Instant now, RelayId neighbour, RelayId origin, const PendingUpdate& update);
  void send_message(Instant now, RelayId neighbour, NeighbourQueue& queue, RouterOutput& output);

  const LinkStateDatabase& database_;
  std::map<RelayId, NeighbourQueue> queues_;
  std::vector<RelayId> children_;
  Instant urgent_time_ = kNever;
  Instant routine_time_ = kNever;
  // The state of the token bucket: it is full again at this time.
  Instant bucket_full_time_ = kDistantPast;
  // Routine messages go round robin from the neighbour after this one.
  RelayId last_served_ = kNoRelay;
};

}  // namespace wovenline
