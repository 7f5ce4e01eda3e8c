#include "control/admission_fixture.h"
#include "support/limit_overflows.h"

namespace wovenline {
namespace {

class CallHistoryTest : public AdmissionFixture {
 protected:
  CallRecord start_call() {
    add_two_regions();
    start_leader();
    return offer_calls(1).at(0);
  }

  void report_session(RelayId relay, const CallQuality& quality) {
    mesh_.get_report(relay).ended_calls = {quality};
    run_for(kLoadReportInterval);
    mesh_.get_report(relay).ended_calls.clear();
  }

  std::vector<CallHistory> take_calls_after(Duration duration) {
    run_for(duration);
    return service_->take_ended_calls(now_).calls;
  }

  void restart_relays() {
    for (const RelayId relay : {1, 2, 3, 4}) ++mesh_.get_report(relay).incarnation;
    run_for(kLoadReportInterval);
  }

  void delete_call(const CallRecord& record) {
    EXPECT_TRUE(take_calls_after(0s).empty());
    execute_request({CallMethod::kDelete, record.call_name});
  }
};

TEST_F(CallHistoryTest, RecordWaitsForTheSessionOfALostPrimaryAndIsTakenOnce) {
  const CallRecord record = start_call();
  report_session(2, {record.call_id, 0, {.failover_count = 1}});
  report_session(3, {record.call_id, 1});
  delete_call(record);
  EXPECT_TRUE(take_calls_after(5s).empty());
  report_session(1, {record.call_id, 0, {}, {.end = SessionEnd::kLost}});
  const std::vector<CallHistory> calls = take_calls_after(0s);
  ASSERT_EQ(calls.size(), 1);
  EXPECT_EQ(*calls[0].record, record);
  EXPECT_EQ(calls[0].sessions.size(), 3);
  report_session(4, {record.call_id, 1});
  EXPECT_TRUE(take_calls_after(6min).empty());
}

TEST_F(CallHistoryTest, InstancesThatOnlyThePeerReportsMakeTheRecordPartial) {
  const CallRecord record = start_call();
  report_session(1, {record.call_id, 0, {.is_final = true}});
  report_session(3, {record.call_id, 1, {.peer_restart_count = 1, .is_final = true}});
  delete_call(record);
  const CallHistory history = take_calls_after(15s).at(0);
  EXPECT_FALSE(history.qualities[0].get_total().value().is_final);
  EXPECT_TRUE(history.qualities[1].get_total().value().is_final);
  EXPECT_EQ(history.omitted_session_count, 1);
}

TEST_F(CallHistoryTest, CountsWithoutASessionArePartialOnANodeThatStartedDuringTheCall) {
  const CallRecord record = start_call();
  run_for(30s);
  service_.emplace(config_, now_, entropy_);
  for (const ByteVector& batch : log_) ASSERT_TRUE(service_->apply_batch(batch));
  service_->become_leader(now_);
  report_session(1,
                 {.call_id = record.call_id, .counts = {.is_final = true}, .uptime_ms = 5000, .omits_session = true});
  delete_call(record);
  EXPECT_FALSE(take_calls_after(15s).at(0).get_total(0).value().is_final);
}

TEST_F(CallHistoryTest, EventOfADeletionSurvivesAReloadOfTheLedger) {
  const CallRecord record = start_call();
  service_->take_ended_calls(now_, true);
  delete_call(record);
  service_->clear_ledger();
  for (const ByteVector& batch : log_) ASSERT_TRUE(service_->apply_batch(batch));
  EXPECT_EQ(take_calls_after(16s).size(), 1);
}

// K1161
TEST_F(CallHistoryTest, RevertedDeletionLeavesTheRecordComplete) {
  const CallRecord record = start_call();
  submit_request({CallMethod::kDelete, record.call_name});
  service_->step_down();
  service_->become_leader(now_);
  delete_call(record);
  EXPECT_TRUE(take_calls_after(15s).at(0).is_complete);
}

// K1162
TEST_F(CallHistoryTest, StatusChangeIsTakenWhileItsCallsDeletionIsUnconfirmed) {
  const CallRecord record = start_call();
  service_->take_ended_calls(now_, true);
  mesh_.get_report(1).status_changes = {{record.call_id, 0, StatusReason::kSendLoss}};
  run_for(kLoadReportInterval);
  service_->request_heartbeat();
  store_batches();
  submit_request({CallMethod::kDelete, record.call_name});
  EXPECT_EQ(service_->take_ended_calls(now_, true).status_changes.size(), 1);
}

TEST_F(CallHistoryTest, SessionsOutlastACheckWhileTheirCallsDeletionIsUnconfirmed) {
  config_.idle_timeout = 1h;
  const CallRecord record = start_call();
  for (const ParticipantIndex index : {0, 1}) report_session(1, {record.call_id, index});
  run_for(6min);
  service_->request_heartbeat();
  store_batches();
  submit_request({CallMethod::kDelete, record.call_name});
  EXPECT_TRUE(service_->take_ended_calls(now_).calls.empty());
  EXPECT_EQ(take_calls_after(16s).at(0).sessions.size(), 2);
}

TEST_F(CallHistoryTest, RepeatedSessionCountsOnce) {
  const CallRecord record = start_call();
  for (const uint64_t record_id : {8, 7, 8, 7}) report_session(1, {.call_id = record.call_id, .record_id = record_id});
  delete_call(record);
  EXPECT_EQ(take_calls_after(15s).at(0).sessions.size(), 2);
}

TEST_F(CallHistoryTest, BacklogOfSessionsGivesNoRecordOfACallThatEndedBeforeARestart) {
  const CallRecord record = start_call();
  delete_call(record);
  service_.emplace(config_, now_, entropy_);
  report_session(1, {.call_id = record.call_id, .session = {.age_ms = 60'000}});
  for (const ByteVector& batch : log_) ASSERT_TRUE(service_->apply_batch(batch));
  EXPECT_TRUE(take_calls_after(15s).empty());
}

TEST_F(CallHistoryTest, LongCallKeepsItsNewestSessions) {
  config_.idle_timeout = 1h;
  const CallRecord record = start_call();
  report_session(3, {record.call_id, 1});
  for (int index = 0; index < 10; ++index) report_session(1, {record.call_id, 0, {}, {.end = SessionEnd::kMoved}});
  EXPECT_TRUE(take_calls_after(6min).empty());
  delete_call(record);
  const std::vector<CallHistory> calls = take_calls_after(15s);
  ASSERT_EQ(calls.size(), 1);
  EXPECT_EQ(calls[0].sessions.size(), 1 + CallHistoryTable::kMaxSessionsPerParticipant);
  EXPECT_EQ(calls[0].sessions[0].relay, 3);
  EXPECT_EQ(calls[0].omitted_session_count, 2);
}

TEST_F(CallHistoryTest, UnansweredCallIsRecordedByTheLeaderAndNotAgainAfterARestart) {
  delete_call(start_call());
  EXPECT_EQ(take_calls_after(15s).size(), 1);
  service_.emplace(config_, now_, entropy_);
  for (const ByteVector& batch : log_) ASSERT_TRUE(service_->apply_batch(batch));
  service_->become_leader(now_);
  EXPECT_TRUE(take_calls_after(15s).empty());
}

TEST_F(CallHistoryTest, SessionOfAReopeningIsRecordedAfterItsRelayWasCutOff) {
  const CallRecord record = start_call();
  for (const ParticipantIndex index : {0, 1})
    report_session(1, {.call_id = record.call_id, .participant = index, .instance_id = 1});
  delete_call(record);
  silent_relays_ = {1};
  run_for(5s);
  silent_relays_ = {};
  EXPECT_EQ(take_calls_after(15s).at(0).sessions.size(), 2);
  EXPECT_TRUE(take_calls_after(1min).empty());
  report_session(1, {.call_id = record.call_id, .instance_id = 2});
  EXPECT_EQ(take_calls_after(0s).at(0).sessions.size(), 3);
}

TEST_F(CallHistoryTest, SessionOfAReopeningIsRecordedAfterALostRevocation) {
  const CallRecord record = start_call();
  for (const ParticipantIndex index : {0, 1})
    report_session(1, {.call_id = record.call_id, .participant = index, .instance_id = 1});
  delete_call(record);
  EXPECT_EQ(take_calls_after(3s).at(0).sessions.size(), 2);
  EXPECT_TRUE(take_calls_after(7s).empty());
  report_session(1, {.call_id = record.call_id, .instance_id = 2});
  EXPECT_EQ(take_calls_after(0s).at(0).sessions.size(), 3);
}

TEST_F(CallHistoryTest, CallThatNobodyJoinedHasACompleteRecord) {
  delete_call(start_call());
  EXPECT_TRUE(take_calls_after(15s).at(0).is_complete);
}

TEST_F(CallHistoryTest, RecordIsIncompleteIfTheRelaysCrashBeforeTheyReportASession) {
  delete_call(start_call());
  silent_relays_ = {1, 2, 3, 4};
  EXPECT_FALSE(take_calls_after(15s).at(0).is_complete);
}

TEST_F(CallHistoryTest, RestartOfTheRelaysMakesOnlyTheRecordsOfEarlierCallsIncomplete) {
  const CallRecord earlier_call = start_call();
  restart_relays();
  const CallRecord later_call = offer_calls(1).at(0);
  run_for(30s);
  delete_call(earlier_call);
  EXPECT_FALSE(take_calls_after(15s).at(0).is_complete);
  delete_call(later_call);
  EXPECT_TRUE(take_calls_after(15s).at(0).is_complete);
}

// The participants may have opened the call before their known sessions, and again after them.
TEST_F(CallHistoryTest, ClosedCallIsIncompleteIfItsRelaysRestartBetweenItsAdmissionAndItsDeletion) {
  const auto close_call = [&](const CallRecord& record) {
    report_session(1, {record.call_id, 0});
    report_session(3, {record.call_id, 1});
    return record;
  };
  const CallRecord closed_earlier = close_call(start_call());
  const CallRecord closed_later = offer_calls(1).at(0);
  restart_relays();
  close_call(closed_later);
  const CallRecord admitted_later = close_call(offer_calls(1).at(0));
  for (const CallRecord& record : {closed_earlier, closed_later, admitted_later}) {
    delete_call(record);
    EXPECT_EQ(take_calls_after(15s).at(0).is_complete, record == admitted_later);
  }
}

TEST_F(CallHistoryTest, MoveToARelayThatWasAddedDuringTheCallLeavesTheRecordComplete) {
  const CallRecord record = start_call();
  run_for(2s);
  service_->record_ledger_head(now_, log_.size());
  service_->take_ended_calls(now_);
  mesh_.add_region("c", 1);
  run_for(1s);
  report_session(1, {record.call_id, 0, {.failover_count = 1}, {.end = SessionEnd::kMoved, .duration_ms = 2000}});
  report_session(5, {record.call_id, 0, {.failover_count = 1, .is_final = true}, {.duration_ms = 500}});
  delete_call(record);
  EXPECT_TRUE(take_calls_after(15s).at(0).is_complete);
}

TEST_F(CallHistoryTest, SpareThatWasDownAtTheAdmissionLeavesTheRecordComplete) {
  start_call();
  mesh_.set_running(2, false);
  run_for(20s);
  for (const bool has_returned : {false, true}) {
    const CallRecord record = offer_calls(1).at(0);
    ASSERT_TRUE(record.placement[0].contains(2));
    for (const ParticipantIndex index : {0, 1})
      report_session(record.placement[index].front(), {record.call_id, index});
    ++mesh_.get_report(2).incarnation;
    mesh_.set_running(2, has_returned);
    run_for(1s);
    delete_call(record);
    EXPECT_TRUE(take_calls_after(3s).at(0).is_complete) << has_returned;
  }
}

TEST_F(CallHistoryTest, OrderlyRestartOfARelayAfterTheDeletionLeavesTheRecordComplete) {
  const CallRecord record = start_call();
  delete_call(record);
  run_for(9s);
  mesh_.get_report(2).record_range = {.is_last = true};
  run_for(1s);
  mesh_.get_report(2).record_range = RecordRange();
  ++mesh_.get_report(2).incarnation;
  EXPECT_TRUE(take_calls_after(5s).at(0).is_complete);
}

TEST_F(CallHistoryTest, RestartOfARelayBehindAPartitionIsALoss) {
  start_call();
  uint64_t expected_count = 0;
  // It starts after its sibling has returned, or long before.
  for (const Duration uptime : {0s, 5s}) {
    mesh_.set_running(2, false);
    mesh_.set_running(1, uptime > 0s);
    run_for(10s);
    mesh_.set_running(1, true);
    run_for(1s);
    mesh_.set_running(2, true);
    ++mesh_.get_report(2).incarnation;
    mesh_.get_report(2).record_range = {.uptime = uptime};
    run_for(1s);
    EXPECT_EQ(service_->take_ended_calls(now_, true).progress.loss_count, ++expected_count);
  }
}

TEST_F(CallHistoryTest, RestartOfARelayIsALossOnceItsSiblingReturnsFromTheSameSilence) {
  start_call();
  for (const RelayId relay : {1, 2}) mesh_.set_running(relay, false);
  run_for(10s);
  ++mesh_.get_report(2).incarnation;
  for (const RelayId relay : {2, 1}) {
    mesh_.set_running(relay, true);
    run_for(1s);
    EXPECT_EQ(service_->take_ended_calls(now_, true).progress.loss_count, relay == 1 ? 1 : 0);
  }
}

TEST_F(CallHistoryTest, SessionAfterATimeoutDoesNotMakeUpForAMissingOne) {
  const CallRecord record = start_call();
  report_session(1, {record.call_id, 0, {.failover_count = 1}, {.end = SessionEnd::kLost, .failover_index = 1}});
  report_session(1, {record.call_id, 0, {.failover_count = 1, .is_final = true}, {.failover_index = 1}});
  report_session(3, {record.call_id, 1, {}, {.end = SessionEnd::kLost}});
  report_session(3, {record.call_id, 1, {.is_final = true}});
  delete_call(record);
  EXPECT_EQ(take_calls_after(15s).at(0).omitted_session_count, 1);
}

TEST_F(CallHistoryTest, RecordIsIncompleteWhileARelayListsTheDeletedCall) {
  const CallRecord record = start_call();
  mesh_.get_report(1).active_calls = {{record.call_id}};
  delete_call(record);
  EXPECT_FALSE(take_calls_after(15s).at(0).is_complete);
}

TEST_F(CallHistoryTest, DeletionIsNotDatedByTheLastTake) {
  const CallRecord record = start_call();
  service_->take_ended_calls(now_);
  run_for(20s);
  execute_request({CallMethod::kDelete, record.call_name});
  const Instant deletion_time = now_;
  EXPECT_TRUE(take_calls_after(1s).empty());
  EXPECT_EQ(take_calls_after(14s).at(0).deletion_time, deletion_time);
}

TEST_F(CallHistoryTest, SecondDeletionOfARestoredCallIsRecorded) {
  const CallRecord record = start_call();
  silent_relays_ = {1, 2, 3, 4};
  for (int count = 0; count < 2; ++count) {
    service_->get_call_histories().add_deletion(record, now_, true);
    delete_call(record);
    EXPECT_EQ(take_calls_after(15s).size(), 1);
  }
}

TEST_F(CallHistoryTest, ReloadRecordsTheDeletionsAfterTheLastAppliedBatch) {
  const CallRecord record = start_call();
  const std::vector<ByteVector> earlier_batches = log_;
  delete_call(record);
  service_.emplace(config_, now_, entropy_);
  for (const ByteVector& batch : earlier_batches) ASSERT_TRUE(service_->apply_batch(batch));
  service_->take_ended_calls(now_, true);
  service_->clear_ledger();
  for (const ByteVector& batch : log_) ASSERT_TRUE(service_->apply_batch(batch));
  EXPECT_EQ(take_calls_after(15s).size(), 1);
}

TEST_F(CallHistoryTest, StatusChangeWaitsForALaggingLedger) {
  add_two_regions();
  start_leader();
  const std::vector<ByteVector> earlier_batches = std::exchange(log_, {});
  const CallRecord record = offer_calls(1).at(0);
  service_.emplace(config_, now_, entropy_);
  for (const ByteVector& batch : earlier_batches) ASSERT_TRUE(service_->apply_batch(batch));
  LoadReport report = mesh_.get_report(1);
  report.status_changes = {{record.call_id}};
  service_->receive_load_report(now_, report);
  const Instant arrival_time = now_;
  run_for(10s);
  EXPECT_LE(service_->take_ended_calls(now_, true).progress.complete_time, arrival_time);
  for (const ByteVector& batch : log_) ASSERT_TRUE(service_->apply_batch(batch));
  EXPECT_EQ(service_->take_ended_calls(now_, true).status_changes.size(), 1);
}

TEST_F(CallHistoryTest, FirstReportOfARelayThatHasDroppedStatusChangesIsALoss) {
  start_call();
  LoadReport report = mesh_.get_report(1);
  report.contact.id = 9;
  report.lost_status_change_count = 3;
  for (int count = 0; count < 2; ++count) {
    service_->receive_load_report(now_, report);
    EXPECT_EQ(service_->take_ended_calls(now_, true).progress.loss_count, 1);
  }
}

TEST_F(CallHistoryTest, RestartOfARelayThatRanWithoutReportingIsALoss) {
  start_call();
  restart_relays();
  EXPECT_EQ(service_->take_ended_calls(now_, true).progress.loss_count, 0);
  silent_relays_ = {1};
  take_calls_after(5s);
  silent_relays_ = {};
  restart_relays();
  EXPECT_EQ(service_->take_ended_calls(now_, true).progress.loss_count, 1);
}

TEST_F(CallHistoryTest, FollowerExcludesSessionsOnlyOfCallsThatWereAdmittedAfterItsLoad) {
  const CallRecord loaded_call = start_call();
  const std::vector<ByteVector> loaded_batches = std::exchange(log_, {});
  const CallRecord followed_call = offer_calls(1).at(0);
  delete_call(loaded_call);
  delete_call(followed_call);
  service_.emplace(config_, now_, entropy_);
  run_for(5s);
  for (const ByteVector& batch : loaded_batches) ASSERT_TRUE(service_->apply_batch(batch));
  service_->record_ledger_head(now_, loaded_batches.size());
  service_->take_ended_calls(now_, true);
  for (const ByteVector& batch : log_) ASSERT_TRUE(service_->apply_batch(batch));
  const std::vector<CallHistory> calls = take_calls_after(15s);
  ASSERT_EQ(calls.size(), 2);
  for (const CallHistory& call : calls) EXPECT_EQ(call.is_complete, *call.record == followed_call);
}

TEST(RecordCoverageTest, ExpiredRelayThatIsReachedAgainIsALossOnlyIfItEndsWithoutReporting) {
  Instant now{1h};
  RelayRegistry registry;
  RecordCoverage coverage(now);
  const LoadReport report{.contact = {1}};
  registry.record_report(now, report, 0);
  coverage.add_report(now, report, registry);
  registry.remove_relay(1);
  now += 20min;
  registry.record_report(now, {.contact = {2}, .links = {{.neighbour = 1, .usable = true}}}, 0);
  coverage.poll_streams(now, registry);
  EXPECT_EQ(coverage.get_loss_count(), 0);
  coverage.poll_streams(now + 5s, registry);
  EXPECT_EQ(coverage.get_loss_count(), 1);
}

// K1184. The node has restarted, and relay 1 has run for an hour. Its record n is from n seconds after kRecordTime.
class RestartedCoverageTest : public testing::Test {
 protected:
  static constexpr Instant kStartTime{2h};
  static constexpr Instant kRecordTime = kStartTime - 20s;

  RestartedCoverageTest() {
    const RelayRecordStream stream{.position = {1, 7, 10}, .next_number = 10, .complete_time = kRecordTime + 9s};
    coverage.restore_relays({{.relay = 1, .incarnation = 7, .streams = {stream}}});
  }

  void report_records(uint64_t first_number, uint64_t end_number, uint64_t incarnation = 7) {
    LoadReport report{.contact = {1}, .incarnation = incarnation};
    report.ended_calls.resize(end_number - first_number);
    report.record_range = {.first_number = first_number,
                           .uptime = incarnation == 7 ? Duration{1h} : Duration{},
                           .preceding_age = now - (kRecordTime + static_cast<int64_t>(first_number) * 1s - 1s)};
    registry.record_report(now, report, 0);
    coverage.add_report(now, report, registry);
  }

  const std::vector<CoverageGap>& get_gaps() const { return coverage.find_relay(1)->gaps; }

  Instant now = kStartTime + 1s;
  RelayRegistry registry;
  RecordCoverage coverage{kStartTime};
};

TEST_F(RestartedCoverageTest, ForwardedReportThatOvertakesTheBacklogLeavesNoGap) {
  report_records(16, 17);
  report_records(10, 13);
  EXPECT_EQ(get_gaps().size(), 1);
  report_records(13, 17);
  EXPECT_TRUE(get_gaps().empty());
}

TEST_F(RestartedCoverageTest, RecordsThatTheEarlierProcessLostRemainAGap) {
  report_records(16, 17);
  report_records(12, 17);
  // Those of another process have the same numbers.
  report_records(0, 17, 8);
  ASSERT_FALSE(get_gaps().empty());
  EXPECT_FALSE(get_gaps().front().is_crash);
  EXPECT_EQ(get_gaps().front().span.end_time, kRecordTime + 11s);
}

TEST_F(RestartedCoverageTest, CrashOfTheRelayDoesNotExtendTheSpanOfMissedRecords) {
  report_records(20, 21);
  now += 30s;
  report_records(0, 0, 8);
  ASSERT_EQ(get_gaps().size(), 2);
  EXPECT_EQ(get_gaps().front().span.end_time, kRecordTime + 19s);
  EXPECT_TRUE(get_gaps().back().is_crash);
}

// Each call fails over, as in a restart of the fleet.
TEST(CallHistoryTableTest, TableHoldsEveryAdmittedCallAndCountsAnOverflow) {
  constexpr size_t kMaxCalls = 10'000;
  const LimitOverflows overflows("call_histories");
  const Instant now{1h};
  CallHistoryTable table(now, kMaxCalls);
  CallId call_count = 0;
  while (overflows.get_count() == 0)
    table.add_session(now, {1, now, {.call_id = ++call_count, .session = {.end = SessionEnd::kOngoing}}});
  EXPECT_EQ(call_count - 1, 2 * kMaxCalls + 500'000);
}

}  // namespace
}  // namespace wovenline
