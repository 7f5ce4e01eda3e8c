#include "runtime/control/event_cursor.h"

#include <absl/strings/escaping.h>

#include "common/input_error.h"
#include "common/random.h"
#include "wire/message_codec.h"

namespace wovenline {
namespace {

// A cursor that is cut short would otherwise still be valid, with fewer nodes.
struct CheckedCursor {
  uint32_t checksum = 0;
  EventCursor cursor;

  auto tie_fields() { return std::tuple(field<1>(checksum), field<2>(cursor)); }
};

uint32_t compute_checksum(const EventCursor& cursor) { return hash_bytes(encode_message(cursor)); }

EventPage complete_cursor(EventPage page, const EventCursor& previous) {
  for (const EventPosition& position : previous.positions) page.next_cursor.advance_position(position);
  return page;
}

// A node that has just started has no positions of the others yet, and its reader must outlast it.
std::optional<EventPage> read_first_page(const std::string& own_name, const EventSource& query_node,
                                         const std::vector<std::string>& peer_names) {
  EventPage page = query_node({EventReadMode::kSeekEnd, {own_name}});
  if (page.result != EventReadResult::kRead) return std::nullopt;
  for (const std::string& name : peer_names) {
    const EventPage end = query_node({EventReadMode::kSeekEnd, {name}});
    if (!end.next_cursor.positions.empty()) page.next_cursor.advance_position(end.next_cursor.positions.front());
  }
  return page;
}

}  // namespace

void EventCursor::advance_position(const EventPosition& position) {
  const auto known = std::ranges::find(positions, position.node_name, &EventPosition::node_name);
  if (known != positions.end()) {
    *known = std::max(*known, position);
  } else if (positions.size() < kMaxPositionCount) {
    positions.push_back(position);
  }
}

std::string encode_event_cursor(const EventCursor& cursor) {
  return absl::WebSafeBase64Escape(
      std::string(to_text(encode_message(CheckedCursor{compute_checksum(cursor), cursor}))));
}

EventCursor decode_event_cursor(const std::string& text) {
  std::string bytes;
  const auto checked =
      absl::WebSafeBase64Unescape(text, &bytes) ? decode_message<CheckedCursor>(to_bytes(bytes)) : std::nullopt;
  if (!checked || checked->cursor.positions.empty() || checked->cursor.positions.size() > kMaxPositionCount ||
      checked->checksum != compute_checksum(checked->cursor))
    throw InputError("cursor is not the next_cursor of an earlier page");
  return checked->cursor;
}

std::optional<EventPage> read_event_page(const EventCursor& cursor, const std::string& own_name,
                                         const EventSource& query_node, const std::vector<std::string>& peer_names) {
  if (cursor.positions.empty()) return read_first_page(own_name, query_node, peer_names);
  bool has_stalled_node = false;
  for (const EventPosition& position : cursor.positions) {
    EventPage page = query_node({EventReadMode::kContinue, position});
    if (page.result == EventReadResult::kRead) return complete_cursor(std::move(page), cursor);
    has_stalled_node = has_stalled_node || page.result == EventReadResult::kStalled;
  }
  if (has_stalled_node) return std::nullopt;
  std::vector<EventQuery> queries;
  queries.reserve(cursor.positions.size() + 1);
  for (const EventPosition& position : cursor.positions) queries.push_back({EventReadMode::kSkipGap, position});
  queries.push_back({EventReadMode::kSeekEnd, {own_name}});
  // A node that is cut off would report a gap that the others can fill.
  if (query_node(queries.back()).result != EventReadResult::kRead) return std::nullopt;
  for (const EventQuery& query : queries) {
    EventPage page = query_node(query);
    page.has_gap = true;
    if (page.result == EventReadResult::kRead) return complete_cursor(std::move(page), cursor);
  }
  return std::nullopt;
}

}  // namespace wovenline
