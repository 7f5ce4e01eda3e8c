#include "relay/report_log.h"

#include <gmock/gmock.h>

#include "relay/status_board.h"

namespace wovenline {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;
using testing::SizeIs;

class ReportLogTest : public testing::Test {
 protected:
  void add_report(size_t record_count = 0) {
    now_ += kLoadReportInterval;
    for (size_t index = 0; index < record_count; ++index) board_.add_quality_record(now_, {.call_id = ++last_call_id_});
    log_.add_report(now_, board_.take_load_report(now_));
  }

  LoadReport send_report(size_t node_index, ReportResult result = ReportResult::kAccepted) {
    LoadReport report = log_.build_report(now_, node_index);
    log_.record_result(now_, node_index, result);
    return report;
  }

  StatusBoard board_{1};
  ReportLog log_{2};
  Instant now_;
  CallId last_call_id_ = 0;
};

TEST_F(ReportLogTest, EachNodeGetsAnOpeningOnceAfterALongOutage) {
  add_report();
  board_.add_new_call({.call_id = 5, .is_opening = true});
  for (int count = 0; count < 60; ++count) {
    add_report();
    send_report(0, ReportResult::kFailed);
  }
  for (const size_t node_index : {0, 1}) {
    std::vector<ActiveCall> calls;
    while (log_.has_backlog(node_index)) {
      const LoadReport report = send_report(node_index);
      EXPECT_THAT(report.active_calls, IsEmpty());
      std::ranges::copy(report.earlier_openings, std::back_inserter(calls));
    }
    EXPECT_THAT(calls, ElementsAre(ActiveCall{.call_id = 5, .is_opening = true, .opening_age_ms = 30'000}));
  }
}

TEST_F(ReportLogTest, SlowNodeGetsTheSlicesOfTheReportsThatItMissed) {
  board_.publish_status(0, {.active_calls = {{16}, {17}, {18}}});
  add_report();
  send_report(0);
  add_report();
  EXPECT_THAT(send_report(0).active_calls, ElementsAre(Field(&ActiveCall::call_id, 17)));
  const LoadReport report = send_report(1);
  EXPECT_EQ(report.slice_index, 1);
  EXPECT_EQ(report.slice_count, 2);
  EXPECT_THAT(report.active_calls, ElementsAre(Field(&ActiveCall::call_id, 16), Field(&ActiveCall::call_id, 17)));
}

TEST_F(ReportLogTest, RecordIsRepeatedWithItsIdAndAgeUntilEachNodeHasIt) {
  add_report(2);
  const LoadReport failed = send_report(0, ReportResult::kFailed);
  send_report(1, ReportResult::kAcceptedByLeader);
  add_report();
  EXPECT_THAT(send_report(1).ended_calls, IsEmpty());
  const LoadReport repeated = send_report(0);
  ASSERT_THAT(repeated.ended_calls, SizeIs(2));
  EXPECT_EQ(repeated.ended_calls[1].record_id, failed.ended_calls[1].record_id);
  EXPECT_NE(repeated.ended_calls[1].record_id, repeated.ended_calls[0].record_id);
  EXPECT_EQ(repeated.ended_calls[1].session.age_ms, 500);
  EXPECT_FALSE(log_.has_pending_records());
}

TEST_F(ReportLogTest, AgesIncludeThePauseBeforeTheNextReport) {
  board_.add_quality_record(now_, {.session = {.age_ms = 10}});
  board_.add_status_change(now_, {.age_ms = 20});
  now_ += 8s;
  add_report();
  now_ += 1s;
  const LoadReport report = send_report(0);
  EXPECT_EQ(report.ended_calls.at(0).session.age_ms, 9510);
  EXPECT_EQ(report.status_changes.at(0).age_ms, 9520);
}

TEST_F(ReportLogTest, NodeThatIsDownCostsTheOthersNoStatusChange) {
  add_report(kMaxPendingRecordCount / 2);
  while (log_.has_backlog(0)) send_report(0, ReportResult::kAcceptedByLeader);
  board_.add_status_change(now_, {});
  add_report();
  EXPECT_THAT(send_report(0).status_changes, SizeIs(1));
}

TEST_F(ReportLogTest, RangeShowsTheRecordsThatANodeHasMissed) {
  add_report(3);
  send_report(0, ReportResult::kAcceptedByLeader);
  now_ += ReportLog::kRecordLifetime;
  add_report(1);
  const RecordRange range = send_report(1).record_range.value();
  EXPECT_EQ(range.first_number, 3);
  EXPECT_EQ(range.preceding_age, ReportLog::kRecordLifetime + kLoadReportInterval);
  EXPECT_EQ(range.leader_contact_duration, 0s);
}

TEST_F(ReportLogTest, NodeThatStartsToForwardGetsWhatTheLeaderMissed) {
  add_report(1);
  send_report(0, ReportResult::kFailed);
  send_report(1);
  add_report(1);
  EXPECT_THAT(send_report(1, ReportResult::kAcceptedByLeader).ended_calls, SizeIs(1));
  EXPECT_THAT(send_report(1, ReportResult::kAcceptedByLeader).ended_calls, SizeIs(2));
  EXPECT_FALSE(log_.has_backlog(1));
}

TEST_F(ReportLogTest, LeaderIsLostWithItsFirstFailure) {
  send_report(0, ReportResult::kAcceptedByLeader);
  send_report(1);
  EXPECT_TRUE(log_.reaches_leader());
  send_report(0, ReportResult::kFailed);
  EXPECT_FALSE(log_.reaches_leader());
}

TEST_F(ReportLogTest, SimultaneousEndsOfAFullRelayAllArrive) {
  add_report(20'000);
  CallId expected_id = 0;
  while (log_.has_backlog(0)) {
    for (const CallQuality& record : send_report(0).ended_calls) ASSERT_EQ(record.call_id, ++expected_id);
  }
  EXPECT_EQ(expected_id, 20'000);
}

TEST_F(ReportLogTest, FailuresShrinkTheReportAndExpiredRecordsAreCounted) {
  add_report(5000);
  const size_t first_size = send_report(0, ReportResult::kFailed).ended_calls.size();
  EXPECT_THAT(send_report(0).ended_calls, SizeIs(first_size / 2));
  now_ += ReportLog::kRecordLifetime;
  add_report();
  EXPECT_FALSE(log_.has_pending_records());
  EXPECT_EQ(log_.get_lost_record_count(), 5000 - first_size / 2);
}

TEST_F(ReportLogTest, OutagesThatRepeatWithEachCycleHideNoSlice) {
  std::set<uint64_t> received_slices;
  for (uint64_t number = 0; number < 3 * kCallSliceCount; ++number) {
    add_report();
    if (number % kCallSliceCount < 5) {
      send_report(0, ReportResult::kFailed);
      continue;
    }
    while (log_.has_backlog(0)) {
      const LoadReport report = send_report(0, ReportResult::kAcceptedByLeader);
      for (uint64_t offset = 0; offset < report.slice_count; ++offset)
        received_slices.insert((report.slice_index - offset) % kCallSliceCount);
    }
  }
  EXPECT_THAT(received_slices, SizeIs(kCallSliceCount));
}

}  // namespace
}  // namespace wovenline
