// A node's part of the event stream: it writes its own log, and notes where the logs of the others continue it.
#pragma once

#include <deque>

#include "control/call_history.h"
#include "runtime/control/event_cursor.h"

namespace wovenline {

// One thread calls write_events and free_disk_space; the other methods are thread-safe.
class EventLog {
 public:
  EventLog(const std::filesystem::path& directory, uint64_t max_bytes, const std::string& node_name)
      : files_(directory, max_bytes, node_name) {}

  // events is as in EventBlock. Throws if the write fails, after which readers continue on another node.
  void write_events(Instant now, std::string events, const HistoryProgress& progress);
  // See EventFiles.
  void free_disk_space(uint64_t byte_count) { files_.free_disk_space(byte_count); }
  // The caller has lost events.
  void record_loss();
  // page is another node's answer to kSeekEnd.
  void add_peer_end(Instant now, const EventPage& page);
  // Tells histories which records the other nodes have. Precedes the take_ended_calls of each write_events.
  void announce_peer_records(CallHistoryTable& histories);
  EventPage answer_query(Instant now, const EventQuery& query) const;

 private:
  struct PeerSample {
    Instant time;
    EventPosition position;
    uint64_t ledger_sequence = 0;
    bool are_records_numbered = false;
    // nullopt once they are announced.
    std::optional<std::vector<RecordPosition>> record_positions;
  };

  // Adds to peer_positions_ those that precede no event which this node has yet to write.
  EventCursor take_passed_samples(Instant now, const HistoryProgress& progress);
  EventPage read_blocks(EventPosition position) const;

  EventFiles files_;
  uint64_t loss_count_ = 0;
  bool is_ledger_loading_ = false;
  bool has_unstored_positions_ = false;
  Instant block_time_ = kDistantPast;
  mutable std::mutex mutex_;
  std::deque<PeerSample> samples_;
  size_t unannounced_sample_count_ = 0;
  // Of the last block, or later ones that precede no further event.
  EventCursor peer_positions_;
  // Of the last write_events with a loaded ledger.
  HistoryProgress progress_;
  // When the log was last known to be current.
  Instant progress_time_ = kDistantPast;
};

}  // namespace wovenline
