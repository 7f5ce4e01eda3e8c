#include "runtime/control/event_log.h"

namespace wovenline {
namespace {

// A relay's report reaches the nodes within this time of each other, also if one must forward it.
constexpr Duration kMaxReportSkew = 5s;
// Without events, the positions of the other nodes are stored this often.
constexpr Duration kIdleBlockInterval = 1s;
constexpr Duration kStallTimeout = 3s;
// Half an hour of four other nodes. Losing the oldest only repeats more events after a failover.
constexpr size_t kMaxSampleCount = 8192;
// A page ends with the block that exceeds either.
constexpr size_t kPageSize = 1 << 20;
constexpr size_t kMaxPageBlockCount = 2000;

}  // namespace

void EventLog::write_events(Instant now, std::string events, const HistoryProgress& progress) {
  const bool was_loading = std::exchange(is_ledger_loading_, !progress.sees_all_deletions);
  if (is_ledger_loading_) {
    // These calls were deleted before the load, and no other node may have their events.
    if (!events.empty()) files_.append_block({std::move(events)});
    return;
  }
  if (std::exchange(loss_count_, progress.loss_count) != progress.loss_count || was_loading) record_loss();
  const EventCursor peers = take_passed_samples(now, progress);
  const bool is_due = !events.empty() || !files_.get_end_position() ||
                      (peers.positions != peer_positions_.positions && now - block_time_ >= kIdleBlockInterval);
  if (is_due) {
    files_.append_block({std::move(events), peers.positions});
    block_time_ = now;
  }
  const std::scoped_lock lock(mutex_);
  peer_positions_ = peers;
  if (progress.has_current_ledger) progress_time_ = now;
}

void EventLog::record_loss() { files_.end_chain(); }

EventCursor EventLog::take_passed_samples(Instant now, const HistoryProgress& progress) {
  const std::scoped_lock lock(mutex_);
  ledger_sequence_ = progress.applied_sequence;
  EventCursor peers = peer_positions_;
  std::erase_if(samples_, [&](const PeerSample& sample) {
    const bool is_passed = sample.ledger_sequence <= progress.complete_sequence &&
                           sample.time + kMaxReportSkew <= std::min(now, progress.complete_time);
    if (is_passed) peers.advance_position(sample.position);
    return is_passed;
  });
  return peers;
}

void EventLog::add_peer_position(Instant now, const EventPosition& position, uint64_t ledger_sequence) {
  const std::scoped_lock lock(mutex_);
  if (samples_.size() == kMaxSampleCount) samples_.pop_front();
  samples_.push_back({now, position, ledger_sequence});
}

EventPage EventLog::read_blocks(EventPosition position) const {
  EventPage page{.next_cursor = {{position}}};
  for (size_t block_count = 0; position != files_.get_end_position(); ++block_count) {
    const bool is_full = page.events.size() >= kPageSize || block_count == kMaxPageBlockCount;
    const std::optional<EventBlock> block = is_full ? std::nullopt : files_.read_block(position);
    if (!block) {
      if (block_count == 0) return {EventReadResult::kLost};
      page.has_more = true;
      break;
    }
    page.events += block->events;
    position = block->next_position;
    page.next_cursor.advance_position(position);
    for (const EventPosition& peer : block->peer_positions) page.next_cursor.advance_position(peer);
  }
  return page;
}

EventPage EventLog::answer_query(Instant now, const EventQuery& query) const {
  std::unique_lock lock(mutex_);
  const bool is_stalled = now - progress_time_ > kStallTimeout;
  const EventCursor peers = peer_positions_;
  lock.unlock();
  EventPage page;
  if (query.mode == EventReadMode::kContinue) {
    page = read_blocks(query.position);
    if (page.result == EventReadResult::kLost || page.has_more) return page;
  } else if (query.mode == EventReadMode::kSkipGap) {
    const std::optional<EventPosition> position = files_.find_later_segment(query.position);
    return position ? EventPage{.next_cursor = {{*position}}, .has_more = true} : EventPage{EventReadResult::kLost};
  } else if (const std::optional<EventPosition> position = files_.get_end_position()) {
    page.next_cursor = {{*position}};
  }
  if (page.next_cursor.positions.empty() || (is_stalled && page.events.empty())) return {EventReadResult::kStalled};
  for (const EventPosition& peer : peers.positions) page.next_cursor.advance_position(peer);
  lock.lock();
  page.ledger_sequence = ledger_sequence_;
  return page;
}

}  // namespace wovenline
