#include "control/admission_fixture.h"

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

}  // namespace
}  // namespace wovenline
