// Keeps the lists of a relay's load reports until each control node has acknowledged them.
#pragma once

#include <deque>
#include <variant>

#include "common/limit_counter.h"
#include "wire/load_report.h"

namespace wovenline {

// Ten times the sessions that end when a full relay drains. Each takes about 200 bytes.
inline constexpr size_t kMaxPendingRecordCount = 131'072;
inline const LimitCounter kPendingRecordLimit("pending_session_records", "sessions are missing from call records");

enum class ReportResult : uint8_t { kFailed, kAccepted, kAcceptedByLeader };

class ReportLog {
 public:
  static constexpr Duration kRecordLifetime = 10min;

  explicit ReportLog(size_t node_count) : nodes_(node_count) {}

  // Takes each result of Relay::build_load_report. is_exiting means that the relay accepts no further caller.
  void add_report(Instant now, LoadReport report, bool is_exiting = false);
  // The newest report, with the slices, session records and status changes that the node lacks. record_result follows.
  LoadReport build_report(Instant now, size_t node_index);
  void record_result(Instant now, size_t node_index, ReportResult result);

  bool has_backlog(size_t node_index) const;
  // Whether the last reply of any node was the leader's.
  bool reaches_leader() const { return std::ranges::any_of(nodes_, &Node::reaches_leader); }
  bool has_pending_records() const { return !records_.empty(); }
  // Since start: the records that were dropped before any node had them.
  uint64_t get_lost_record_count() const { return lost_record_count_; }

 private:
  struct Opening {
    Instant min_time;
    ActiveCall call;
  };

  // Slices and records are numbered from the start of the log.
  struct Node {
    uint64_t next_slice = 0;
    uint64_t next_record = 0;
    uint64_t sent_slice_end = 0;
    uint64_t sent_record_start = 0;
    uint64_t sent_record_end = 0;
    // From slices that were overwritten before the node had them. The pending report has the first ones.
    std::deque<Opening> earlier_openings;
    size_t sent_opening_count = 0;
    // A failure halves it, so that the backlog of a narrow path does not make every request time out.
    uint64_t slice_limit = kCallSliceCount;
    bool reaches_leader = false;
    // Of the first and the last of the leader's replies that have followed each other without a gap.
    Instant first_leader_time = kDistantPast;
    Instant last_leader_time = kDistantPast;
    uint64_t sent_loss_count = 0;
    uint64_t acknowledged_loss_count = 0;
  };

  struct Slice {
    // Of the report before.
    Instant start_time;
    std::vector<ActiveCall> active_calls;
  };

  // Keeps the openings of the oldest slice for the nodes that lack it.
  void retain_openings(Instant now);
  uint64_t find_next_record(const Node& node) const;
  // The first record that no node has.
  uint64_t find_unacknowledged_record() const;
  RecordRange describe_range(Instant now, const Node& node) const;
  void drop_first_record();

  std::vector<Node> nodes_;
  // Without its lists of calls.
  LoadReport newest_report_;
  bool is_exiting_ = false;
  // Of the first and of the newest report.
  Instant start_time_ = kNever;
  Instant report_time_;
  // Of the record before first_record_, or start_time_.
  Instant dropped_record_time_ = kNever;
  // Those of the last reports, by number modulo the size.
  std::array<Slice, kCallSliceCount> slices_;
  uint64_t slice_end_ = 0;
  std::deque<std::pair<Instant, std::variant<CallQuality, CallerStatusChange>>> records_;
  uint64_t first_record_ = 0;
  // A leader that is cut from this relay misses records until another node starts to forward them.
  uint64_t leader_next_record_ = 0;
  uint64_t lost_record_count_ = 0;
  uint64_t lost_status_change_count_ = 0;
};

}  // namespace wovenline
