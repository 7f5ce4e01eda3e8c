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

TEST_F(CallHistoryTest, EventOfADeletionSurvivesAReloadOfTheLedger) {
  const CallRecord record = start_call();
  service_->take_ended_calls(now_, true);
  delete_call(record);
  service_->clear_ledger();
  for (const ByteVector& batch : log_) ASSERT_TRUE(service_->apply_batch(batch));
  EXPECT_EQ(take_calls_after(16s).size(), 1);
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

// After a close, the participants may have opened the call again.
TEST_F(CallHistoryTest, ClosedCallIsIncompleteOnlyIfItsRelaysRestartAfterTheClose) {
  const std::array records{start_call(), offer_calls(1).at(0)};
  for (const CallRecord& record : records) {
    restart_relays();
    report_session(1, {record.call_id, 0});
    report_session(3, {record.call_id, 1});
  }
  delete_call(records[0]);
  EXPECT_FALSE(take_calls_after(15s).at(0).is_complete);
  delete_call(records[1]);
  EXPECT_TRUE(take_calls_after(15s).at(0).is_complete);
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
  service_->take_ended_calls(now_, true);
  for (const ByteVector& batch : log_) ASSERT_TRUE(service_->apply_batch(batch));
  const std::vector<CallHistory> calls = take_calls_after(15s);
  ASSERT_EQ(calls.size(), 2);
  for (const CallHistory& call : calls) EXPECT_EQ(call.is_complete, *call.record == followed_call);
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
