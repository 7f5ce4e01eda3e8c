// Three control nodes, four relays, their callers and a reader of the event stream, on virtual time.
// It keeps the true sessions and events, against which the nodes' results are checked.
#pragma once

#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include "control/admission_service.h"
#include "control_support/synthetic_mesh.h"
#include "relay/report_log.h"
#include "runtime/control/event_log.h"
#include "support/temporary_directory.h"
#include "wire/message_codec.h"

namespace wovenline {

class RecordModel {
 public:
  static constexpr size_t kNodeCount = 3;
  static constexpr RelayId kRelayCount = 4;
  static constexpr Duration kStep = 250ms;

  struct Node {
    std::optional<AdmissionService> service;
    std::optional<EventLog> events;
    // Its file of live sessions.
    std::vector<ReportedSession> saved_sessions;
    ByteVector saved_checkpoint;
    Instant stop_time;
    // Until these times it writes nothing, applies no batch, and answers no other node.
    Instant stall_end_time;
    Instant lag_end_time;
    Instant isolation_end_time;
  };
  struct Relay {
    std::optional<ReportLog> log;
    LoadReport next_report;
    // Until these times its reports do not reach that node.
    std::array<Instant, kNodeCount> cut_end_times{};
    // The status changes of this process that have not reached each node.
    std::array<std::set<std::string>, kNodeCount> undelivered_events;
  };

  explicit RecordModel(uint64_t seed);

  void run_for(Duration duration);
  void start_node(size_t index);
  void stop_node(size_t index, bool is_orderly);
  void erase_disk(size_t index);
  void reload_ledger(size_t index);
  void start_relay(RelayId id);
  void crash_relay(RelayId id);
  // Ends all faults and calls, and runs until each record is due.
  void finish_calls();
  size_t count_missing_events() const;
  size_t count_incomplete_calls() const;

  Random random;
  Instant now{1000s};
  std::array<Node, kNodeCount> nodes;
  std::map<RelayId, Relay> relays;
  bool is_reader_present = true;
  // A crashed relay's status change that only some nodes had is lost if those fail too.
  bool has_node_faults = false;
  size_t gap_count = 0;

 private:
  struct Caller {
    // kNoRelay while it has no session.
    RelayId relay = kNoRelay;
    Instant open_time;
    Instant session_start_time;
    uint32_t instance_id = 0;
    uint32_t failover_count = 0;
  };
  struct Call {
    CallRecord record;
    std::array<Caller, 2> callers;
    bool is_answered = false;
    size_t session_count = 0;
    Instant deletion_time = kNever;
    bool has_complete_record = false;
  };

  std::filesystem::path get_directory(size_t index) const { return directory_.get_path() / std::to_string(index); }
  AdmissionService* find_leader();
  void store_batches(AdmissionService& leader);
  void change_calls(AdmissionService& leader);
  void move_caller(Call& call, ParticipantIndex participant);
  void start_session(Call& call, ParticipantIndex participant);
  void report_session(const Call& call, ParticipantIndex participant, SessionEnd end);
  void revoke_call(RelayId relay, CallId call_id);
  void send_reports(RelayId id);
  void send_report(RelayId id, size_t node_index);
  void follow_log(Node& node);
  void run_node(size_t index);
  bool write_events(size_t index);
  void check_record(const CallHistory& history);
  EventPage query_node(const EventQuery& query);
  void read_events();

  TemporaryDirectory directory_;
  SyntheticMesh mesh_;
  AdmissionConfig config_{.keys = {{{.id = 1, .secret = {1}}}}};
  SeededEntropy entropy_;
  std::vector<ByteVector> log_;
  std::map<CallId, Call> calls_;
  bool admits_calls_ = false;
  uint64_t step_count_ = 0;
  EventCursor cursor_;
  std::set<std::string> expected_events_;
  std::set<std::string> received_events_;
};

}  // namespace wovenline
