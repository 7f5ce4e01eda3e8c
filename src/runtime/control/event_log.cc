#include "runtime/control/event_log.h"

namespace wovenline {
namespace {

// Assumed only for the unnumbered records of a relay or a node of 0.3.0: a report reaches all nodes within this time.
constexpr Duration kMaxReportSkew = 5s;
// Without events, the positions of the other nodes are stored this often.
constexpr Duration kIdleBlockInterval = 1s;
constexpr Duration kStallTimeout = 3s;
// After this time, the readers of a stalled log get a gap if no other log continues their cursors.
constexpr Duration kMaxStallDuration = 20s;
// A log whose thread hangs keeps no more of them, because each has the positions of all relays.
constexpr size_t kMaxUnannouncedSampleCount = 64;
// Eight minutes of four other nodes. Losing the oldest only repeats more events after a failover.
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
  has_unstored_positions_ |= peers.positions != peer_positions_.positions;
  const bool is_due = !events.empty() || !files_.get_end_position() ||
                      (has_unstored_positions_ && (progress.is_stopping || now - block_time_ >= kIdleBlockInterval));
  if (is_due) {
    files_.append_block({std::move(events), peers.positions});
    block_time_ = now;
    has_unstored_positions_ = false;
  }
  const std::scoped_lock lock(mutex_);
  peer_positions_ = peers;
  if (progress.has_current_ledger) progress_time_ = std::min(now, progress.wait_start_time);
}

void EventLog::record_loss() { files_.end_chain(); }

EventCursor EventLog::take_passed_samples(Instant now, const HistoryProgress& progress) {
  const std::scoped_lock lock(mutex_);
  progress_ = progress;
  EventCursor peers = peer_positions_;
  std::erase_if(samples_, [&](const PeerSample& sample) {
    const Duration skew = sample.are_records_numbered && progress.are_records_numbered ? 0s : kMaxReportSkew;
    const bool is_passed = !sample.record_positions && sample.ledger_sequence <= progress.complete_sequence &&
                           sample.time + skew < std::min(now, progress.complete_time);
    if (!is_passed) return false;
    // A cursor has room for few nodes, so a new one displaces the one that this node has known the longest.
    if (std::ranges::count(peers.positions, sample.position.node_name, &EventPosition::node_name) == 0 &&
        peers.positions.size() == kMaxPositionCount - 1)
      peers.positions.erase(peers.positions.begin());
    peers.advance_position(sample.position);
    return true;
  });
  return peers;
}

void EventLog::add_peer_end(Instant now, const EventPage& page) {
  if (page.next_cursor.positions.empty()) return;
  PeerSample sample{now, page.next_cursor.positions.front(), page.ledger_sequence, page.record_time.has_value()};
  if (page.record_time) {
    for (RecordPosition& position : sample.record_positions.emplace(page.record_positions))
      position.change_time += now - *page.record_time;
  }
  const std::scoped_lock lock(mutex_);
  if (sample.record_positions && unannounced_sample_count_ == kMaxUnannouncedSampleCount) return;
  unannounced_sample_count_ += sample.record_positions ? 1 : 0;
  if (samples_.size() == kMaxSampleCount) samples_.pop_front();
  samples_.push_back(std::move(sample));
}

void EventLog::announce_peer_records(CallHistoryTable& histories) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(unannounced_sample_count_, 0) == 0) return;
  for (PeerSample& sample : samples_) {
    if (const auto positions = std::exchange(sample.record_positions, std::nullopt))
      histories.add_peer_positions(sample.time, *positions);
  }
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
  const Duration stall_duration = now - progress_time_;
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
  const bool has_block = query.mode == EventReadMode::kContinue && page.next_cursor.positions.front() != query.position;
  if (page.next_cursor.positions.empty() || (stall_duration > kStallTimeout && !has_block))
    return {stall_duration > kMaxStallDuration ? EventReadResult::kLost : EventReadResult::kStalled};
  for (const EventPosition& peer : peers.positions) page.next_cursor.advance_position(peer);
  lock.lock();
  page.ledger_sequence = progress_.applied_sequence;
  if (query.mode == EventReadMode::kSeekEnd && progress_.are_records_numbered) {
    page.record_positions = progress_.record_positions;
    page.record_time = now;
  }
  return page;
}

}  // namespace wovenline
