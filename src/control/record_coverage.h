// Which of each relay's session records and status changes this node has received, and when it may have missed some.
#pragma once

#include <map>

#include "control/call_reply.h"
#include "control/relay_registry.h"

namespace wovenline {

struct TimeInterval {
  Instant start_time = kDistantPast;
  Instant end_time = kDistantPast;

  bool overlaps(const TimeInterval& other) const { return start_time < other.end_time && other.start_time < end_time; }
};

// A session that overlaps the span may be missing on this node.
struct CoverageGap {
  TimeInterval span;
  // The relay has not reported the sessions to any node, as far as this one knows.
  bool is_crash = false;
  // From this time on, the relay neither reported nor was reached by another.
  Instant down_time = kNever;
  // If this is set, the gap ends once that process's records in the range below have arrived. The three are not saved.
  std::optional<uint64_t> incarnation;
  uint64_t first_number = 0;
  uint64_t end_number = 0;

  auto tie_fields() {
    return std::tuple(field<1>(span.start_time), field<2>(span.end_time), field<3>(is_crash), field<4>(down_time));
  }
};

// The end of the records of one relay process that a node knows to exist.
struct RecordPosition {
  RelayId relay = kNoRelay;
  uint64_t incarnation = 0;
  uint64_t end_number = 0;
  uint64_t loss_count = 0;
  // No earlier than the last change of either count.
  Instant change_time = kDistantPast;

  auto tie_fields() {
    return std::tuple(field<1>(relay), field<2>(incarnation), field<3>(end_number), field<4>(loss_count),
                      field<5>(change_time));
  }
};

// The records of one process of a relay. Only the numbered fields outlast a restart of the node.
struct RelayRecordStream {
  // The records before end_number exist, and are older than record_time.
  struct Expectation {
    Instant time;
    uint64_t end_number = 0;
    Instant record_time;
  };
  struct ReceivedRange {
    uint64_t first_number = 0;
    uint64_t end_number = 0;
    Instant complete_time;
    bool is_last = false;
  };

  RecordPosition position;
  // Each earlier record has arrived, or is in a CoverageGap.
  uint64_t next_number = 0;
  // So has each record that is older than this.
  Instant complete_time = kDistantPast;
  // The process has exited, and each of its records has arrived.
  bool is_closed = false;
  bool has_silent_callers = false;
  // Both are kDistantPast until the process reports to this process of the node.
  Instant start_time = kDistantPast;
  Instant report_time = kDistantPast;
  // The slices of the reports up to this time may have been seconds old.
  Instant backlog_time = kDistantPast;
  // Of the last report in which the relay accepted no new caller.
  Instant unavailable_time = kDistantPast;
  // See RecordRange::leader_contact_duration. kDistantPast if the relay does not report it.
  Instant leader_contact_time = kDistantPast;
  // The first time well after report_time at which a neighbour reached the relay, or at which it may have been cut off.
  Instant unreported_time = kNever;
  // Both lie beyond next_number, and are in the order of their arrival.
  std::vector<Expectation> expectations;
  std::vector<ReceivedRange> later_ranges;

  auto tie_fields() {
    return std::tuple(field<1>(position), field<2>(next_number), field<3>(complete_time), field<4>(is_closed),
                      field<5>(has_silent_callers));
  }
};

struct RelayCoverage {
  RelayId relay = kNoRelay;
  // Of the newest process that has reported to this node.
  std::optional<uint64_t> incarnation;
  std::vector<RelayRecordStream> streams;
  std::vector<CoverageGap> gaps;
  std::string region;

  // Null if no process has reported.
  const RelayRecordStream* find_current_stream() const;
  auto tie_fields() {
    return std::tuple(field<1>(relay), field<2>(incarnation), field<3>(streams), field<4>(gaps), field<5>(region));
  }
};

class RecordCoverage {
 public:
  // A record that is known to exist, and that has not arrived within this time, counts as lost.
  static constexpr Duration kMissingRecordTimeout = 10s;

  explicit RecordCoverage(Instant now) : start_time_(now) {}

  // Follows RelayRegistry::record_report. Returns the next_number of its stream before the report.
  uint64_t add_report(Instant now, const LoadReport& report, const RelayRegistry& registry);
  // Another node had these positions at time.
  void add_peer_positions(Instant time, const std::vector<RecordPosition>& positions);
  // This node has dropped a session that ended at end_time.
  void add_dropped_session(RelayId relay, Instant end_time);
  // directory has every relay that was added before time.
  void observe_directory(Instant time, const std::shared_ptr<const RelayDirectory>& directory);
  // Called several times a second.
  void poll_streams(Instant now, const RelayRegistry& registry);

  const std::map<RelayId, RelayCoverage>& get_relays() const { return relays_; }
  const RelayCoverage* find_relay(RelayId relay) const;
  std::vector<RecordPosition> list_positions() const;
  // Every record that a peer had before the result has arrived, or is counted by get_loss_count.
  Instant get_peer_complete_time() const { return peer_complete_time_; }
  // Rises whenever this node has missed a record that was made since its start, or a relay has dropped a status change.
  uint64_t get_loss_count() const { return loss_count_; }
  // Of the last report without a RecordRange.
  Instant get_unnumbered_report_time() const { return unnumbered_report_time_; }

  // relays is from get_relays of an earlier process. Returns false, changing nothing, after the first report.
  bool restore_relays(std::vector<RelayCoverage> relays);

 private:
  RelayRecordStream& find_or_add_stream(RelayId relay, uint64_t incarnation);
  void change_process(Instant now, Instant process_start_time, RelayCoverage& coverage, RelayRecordStream& stream);
  // A relay has returned that was silent since silence_time.
  void record_partition(Instant silence_time);
  void add_range(Instant now, Instant send_time, const LoadReport& report, RelayRecordStream& stream);
  void skip_records(RelayRecordStream& stream, RelayRecordStream::Expectation expectation);
  void poll_stream(Instant now, RelayRecordStream& stream);

  Instant start_time_;
  std::map<RelayId, RelayCoverage> relays_;
  // The last arguments of observe_directory.
  std::shared_ptr<const RelayDirectory> directory_ = std::make_shared<RelayDirectory>();
  Instant directory_time_ = kDistantPast;
  // When the directory last lacked each relay.
  std::map<RelayId, Instant> absence_times_;
  Instant peer_complete_time_ = kNever;
  uint64_t loss_count_ = 0;
  Instant unnumbered_report_time_ = kDistantPast;
};

// Since when the process has neither reported nor been reached by another relay; kNever if it has been reached.
Instant get_down_time(const RelayRecordStream& stream);

// The earliest time of a session that the stream's process may have without having reported it.
Instant get_open_session_time(const RelayRecordStream& stream);

}  // namespace wovenline
