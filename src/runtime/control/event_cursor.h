// A reader's position in the event logs of all control nodes, and the choice of the log that continues it.
#pragma once

#include <functional>

#include "control/record_coverage.h"
#include "runtime/control/event_files.h"

namespace wovenline {

// Above the nodes of a cluster. Those that were replaced longest ago are dropped.
inline constexpr size_t kMaxPositionCount = 9;

struct EventCursor {
  // One for each node, the last that served first. The reader has had every event before each of them.
  std::vector<EventPosition> positions;

  // Keeps the later of position and that of the same node.
  void advance_position(const EventPosition& position);

  auto tie_fields() { return std::tuple(field<1>(positions)); }
};

std::string encode_event_cursor(const EventCursor& cursor);
// Throws InputError.
EventCursor decode_event_cursor(const std::string& text);

enum class EventReadMode : uint8_t {
  // From the position.
  kContinue,
  // No events, but the first position after those that are lost.
  kSkipGap,
  // No events, but the end of the log.
  kSeekEnd,
};

struct EventQuery {
  EventReadMode mode = EventReadMode::kContinue;
  EventPosition position;

  auto tie_fields() { return std::tuple(field<1>(mode), field<2>(position)); }
};

enum class EventReadResult : uint8_t {
  kRead,
  // The node does not have the events that follow the position.
  kLost,
  // The node has no further event, but does not follow the ledger or cannot write. It may recover.
  kStalled,
};

struct EventPage {
  EventReadResult result = EventReadResult::kRead;
  // As in EventBlock.
  std::string events;
  EventCursor next_cursor;
  bool has_more = false;
  bool has_gap = false;
  // The node's log has no deletion from after this batch of the ledger.
  uint64_t ledger_sequence = 0;
  // Both only for kSeekEnd, and not from a node of 0.3.0. The log has no status change from after these positions.
  std::vector<RecordPosition> record_positions;
  // The present time on the clock of record_positions; nullopt if they do not cover all relays.
  std::optional<Instant> record_time;

  auto tie_fields() {
    return std::tuple(field<1>(result), field<2>(events), field<3>(next_cursor), field<4>(has_more),
                      field<5>(ledger_sequence), field<6>(record_positions), field<7>(record_time));
  }
};

// Asks the node of the query's position. If that node does not answer, the result is kStalled or kLost.
using EventSource = std::function<EventPage(const EventQuery&)>;

// Returns nullopt if no node can serve at present. A cursor without positions starts at the end of the logs
// of own_name and peer_names.
std::optional<EventPage> read_event_page(const EventCursor& cursor, const std::string& own_name,
                                         const EventSource& query_node,
                                         const std::vector<std::string>& peer_names = {});

}  // namespace wovenline
