// A participant's quality and record, from the sessions of several relays and SDK instances.
#include <nlohmann/json.hpp>

#include "admission_fixture.h"
#include "runtime/control/call_record_json.h"
#include "runtime/operator/call_record_files.h"

namespace wovenline {
namespace {

using enum SessionEnd;

ReceptionCounts make_counts(uint32_t expected_count, uint32_t on_time_count, uint32_t failover_count = 0) {
  return {.expected_packets = {expected_count}, .on_time_packets = {on_time_count}, .failover_count = failover_count};
}

class CallQualityTest : public AdmissionFixture {
 protected:
  void SetUp() override {
    add_two_regions();
    start_leader();
    call_id_ = execute_request(make_put("one")).record.call_id;
  }

  void report_session(RelayId relay, SessionEnd end, const ReceptionCounts& counts, uint32_t instance_id = 1,
                      uint32_t duration_ms = 0) {
    mesh_.get_report(relay).ended_calls = {{call_id_, 0, counts, {end, duration_ms}, instance_id}};
    run_for(kLoadReportInterval);
  }

  std::optional<ReceptionCounts> find_quality() const {
    const CallQualityEntry* entry = service_->get_quality_store().find_entry("one");
    return entry != nullptr ? entry->records[0] : std::nullopt;
  }

  void delete_call() {
    service_->take_ended_calls(now_);
    execute_request({CallMethod::kDelete, "one"});
  }

  // Null if none is due.
  nlohmann::json take_record_after(Duration duration) {
    run_for(duration);
    const std::vector<CallHistory> calls = service_->take_ended_calls(now_).calls;
    return calls.empty() ? nlohmann::json() : nlohmann::json::parse(format_call_record(calls[0], {}, now_, kWallTime));
  }

  CallId call_id_ = 0;
};

TEST_F(CallQualityTest, TakeoverFromAnInstanceThatNoRelayReportsIsPartial) {
  ReceptionCounts counts = make_counts(500, 500, 1);
  counts.takeover_count = 1;
  counts.is_final = true;
  report_session(2, kClosed, counts, 2);
  EXPECT_FALSE(find_quality().value().is_final);
  report_session(1, kMoved, {.is_final = true}, 1);
  EXPECT_TRUE(find_quality().value().is_final);
}

TEST_F(CallQualityTest, TimeoutAtAFormerPrimaryIsNotTheEnd) {
  report_session(2, kOngoing, make_counts(110, 100, 1));
  report_session(1, kLost, make_counts(100, 100));
  EXPECT_EQ(find_quality(), std::nullopt);
  report_session(2, kLost, make_counts(900, 850, 1));
  EXPECT_EQ(find_quality(), make_counts(900, 850, 1));
}

TEST_F(CallQualityTest, LastKnownCountsAreKeptIfTheLastPrimaryCrashes) {
  report_session(2, kOngoing, make_counts(110, 105, 1));
  report_session(1, kLost, make_counts(100, 100));
  delete_call();
  // One is that of the peer, whose packets were received.
  EXPECT_EQ(take_record_after(15s)["omitted_sessions"], 2);
  EXPECT_EQ(find_quality(), make_counts(110, 105, 1));
}

TEST_F(CallQualityTest, InstancesAreSummedOnce) {
  report_session(1, kReplaced, make_counts(1000, 1000));
  EXPECT_EQ(find_quality(), std::nullopt);
  report_session(2, kClosed, make_counts(300, 200, 1), 2);
  report_session(1, kLost, make_counts(350, 100), 2);
  EXPECT_EQ(find_quality(), make_counts(1300, 1200, 1));
  delete_call();
  EXPECT_EQ(take_record_after(15s)["participants"][0]["quality"]["layers"]["audio"]["expected_packets"], 1300);
  report_session(2, kClosed, make_counts(300, 200, 1), 2);
  EXPECT_EQ(find_quality(), make_counts(1300, 1200, 1));
}

TEST_F(CallQualityTest, ShortFirstSessionThatIsReportedLateStaysFirst) {
  report_session(1, kMoved, make_counts(5, 5, 1), 1, 100);
  report_session(2, kClosed, make_counts(50, 50, 1), 1, 900);
  delete_call();
  nlohmann::json participant = take_record_after(15s)["participants"][0];
  EXPECT_EQ(participant["sessions"][0]["end"], "moved");
  EXPECT_EQ(participant["quality"]["layers"]["audio"]["expected_packets"], 50);
}

TEST_F(CallQualityTest, DeletionThatIsNotStoredLeavesNoRecord) {
  is_store_available_ = false;
  submit_request({CallMethod::kDelete, "one"});
  EXPECT_TRUE(take_record_after(20s).is_null());
}

TEST_F(CallQualityTest, LaggingFollowerDatesADeletionByItsSessionsUntilAnotherNodeKnowsBetter) {
  const std::vector<ByteVector> earlier_batches = log_;
  delete_call();
  service_.emplace(config_, now_, entropy_);
  for (const ByteVector& batch : earlier_batches) ASSERT_TRUE(service_->apply_batch(batch));
  take_record_after(0s);
  report_session(1, kClosed, make_counts(90, 90));
  take_record_after(20s);
  ASSERT_TRUE(service_->apply_batch(log_.back()));
  take_record_after(0s);
  nlohmann::json record = take_record_after(15s);
  EXPECT_EQ(record["end_time"], record["participants"][0]["sessions"][0]["start_time"]);

  nlohmann::json records = nlohmann::json::array({record});
  record.erase("is_end_time_estimated");
  record["end_time"] = "2030-01-01T00:00:00.000Z";
  merge_call_records(records, nlohmann::json::array({record}));
  EXPECT_EQ(records.at(0), record);
}

TEST_F(CallQualityTest, IsCompleteOnlyWithTheFinalCountsOfEveryInstance) {
  const auto make_final_counts = [](uint32_t count) {
    ReceptionCounts counts = make_counts(count, count);
    counts.is_final = true;
    return counts;
  };
  report_session(1, kReplaced, make_counts(100, 100));
  report_session(1, kClosed, make_final_counts(300), 2);
  EXPECT_EQ(find_quality(), make_counts(400, 400));
  report_session(1, kReplaced, make_final_counts(120));
  EXPECT_EQ(find_quality(), make_final_counts(420));
  report_session(1, kOngoing, make_counts(0, 0), 3);
  EXPECT_EQ(find_quality(), make_counts(420, 420));
}

TEST_F(CallQualityTest, NodeWithAnEmptyDiskKnowsThatItMayLackAnOpening) {
  service_.emplace(config_, now_, entropy_);
  for (const ByteVector& batch : log_) ASSERT_TRUE(service_->apply_batch(batch));
  service_->become_leader(now_);
  run_for(3s);
  report_session(1, kClosed, {.is_final = true});
  EXPECT_FALSE(find_quality().value().is_final);
  delete_call();
  nlohmann::json record = take_record_after(15s);
  EXPECT_EQ(record["is_complete"], false);
  EXPECT_EQ(record["participants"][0]["quality"]["is_complete"], false);
}

TEST(ParticipantQualityTest, RepeatedRecordsOfManyInstancesCountOnce) {
  constexpr uint32_t kInstanceCount = 40;
  ParticipantQuality quality;
  for (int repetition = 0; repetition < 2; ++repetition) {
    for (uint32_t id = 1; id <= kInstanceCount; ++id)
      quality.add_record({.counts = {.on_time_packets = {10}, .is_final = true}, .instance_id = id});
  }
  EXPECT_EQ(quality.get_total().value().on_time_packets[0], 10 * kInstanceCount);
  EXPECT_EQ(quality.count_sessions(), kInstanceCount);
}

TEST_F(CallQualityTest, TimeoutOfAnEarlierInstanceIsNotTheEnd) {
  report_session(2, kOngoing, make_counts(10, 10), 2);
  report_session(1, kLost, make_counts(100, 100));
  EXPECT_EQ(find_quality(), std::nullopt);
}

TEST_F(CallQualityTest, NameIsForgottenOnlyIfAReloadSkipsBatches) {
  report_session(1, kClosed, make_counts(98, 98));
  delete_call();
  const std::vector<ByteVector> earlier_batches = log_;
  execute_request(make_put("one"));
  execute_request({CallMethod::kDelete, "one"});
  execute_request(make_put("two"));
  service_.emplace(config_, now_, entropy_);
  for (const ByteVector& batch : earlier_batches) ASSERT_TRUE(service_->apply_batch(batch));
  for (const bool skips_batches : {false, true}) {
    service_->clear_ledger();
    ASSERT_TRUE(service_->apply_batch(skips_batches ? log_.back() : earlier_batches.back()));
    EXPECT_EQ(service_->get_quality_store().find_entry("one") == nullptr, skips_batches);
  }
}

TEST_F(CallQualityTest, SavedSessionsIncludeTheCountsOfOmittedOnes) {
  for (uint32_t instance_id = 1; instance_id <= 10; ++instance_id)
    report_session(1, kClosed, make_counts(10, 10), instance_id);
  const std::vector<ReportedSession> sessions = service_->list_live_sessions(0).sessions;
  service_.emplace(config_, now_, entropy_);
  for (const ReportedSession& session : sessions) service_->add_session(now_, session);
  for (const ByteVector& batch : log_) ASSERT_TRUE(service_->apply_batch(batch));
  service_->become_leader(now_);
  delete_call();
  // One is that of the peer, whose packets were received.
  EXPECT_EQ(take_record_after(15s)["omitted_sessions"], 3);
  EXPECT_EQ(find_quality(), make_counts(100, 100));
}

TEST_F(CallQualityTest, SessionThatArrivesAfterTheRecordIsAddedToTheQualityAndToAnotherRecord) {
  report_session(1, kClosed, make_counts(150, 150));
  silent_relays_ = {1};
  delete_call();
  EXPECT_FALSE(take_record_after(17s).is_null());
  silent_relays_ = {};
  report_session(1, kClosed, make_counts(100, 100), 2);
  EXPECT_EQ(find_quality(), make_counts(250, 250));
  EXPECT_EQ(take_record_after(3s)["participants"][0]["sessions"].size(), 2);
  EXPECT_TRUE(take_record_after(11min).is_null());
}

TEST_F(CallQualityTest, OnlySessionThatArrivesLateIsRecordedOnce) {
  silent_relays_ = {1, 2};
  delete_call();
  EXPECT_FALSE(take_record_after(17s).is_null());
  EXPECT_TRUE(take_record_after(9min).is_null());
  silent_relays_ = {};
  for (const bool is_repeated : {false, true}) {
    mesh_.get_report(1).ended_calls = {{.call_id = call_id_, .record_id = 7}};
    EXPECT_EQ(take_record_after(3s).is_null(), is_repeated);
  }
}

TEST_F(CallQualityTest, RecordWaitsForTheSessionOfAParticipantThatRejoined) {
  mesh_.get_report(3).ended_calls = {{call_id_, 1}};
  report_session(1, kClosed, make_counts(90, 90));
  delete_call();
  EXPECT_TRUE(take_record_after(1s).is_null());
  silent_relays_ = {1};
  EXPECT_TRUE(take_record_after(4s).is_null());
  silent_relays_ = {};
  report_session(1, kClosed, make_counts(500, 500), 2);
  EXPECT_EQ(take_record_after(3s)["participants"][0]["sessions"].size(), 2);
}

TEST_F(CallQualityTest, ReportThatArrivesLateDoesNotMoveItsSessions) {
  silent_relays_ = {1};
  LoadReport report = mesh_.get_report(1);
  const auto send_report = [&](Instant send_time) {
    report.send_time = send_time;
    service_->receive_load_report(now_, report);
  };
  const Instant start_time = now_;
  send_report(start_time + 1h);
  run_for(20s);
  report.ended_calls = {{call_id_}};
  send_report(start_time + 1h + 1s);
  EXPECT_EQ(service_->list_live_sessions(0).sessions.back().end_time - start_time, 1s);

  // The relay's host was suspended for 30 min, so all further reports look equally late.
  for (int count = 0; count < 2; ++count) {
    run_for(kLoadReportInterval);
    send_report(now_ + 30min);
  }
  EXPECT_EQ(service_->list_live_sessions(0).sessions.back().end_time, now_);
}

TEST_F(CallQualityTest, SessionThatArrivesDuringAListingIsSavedOnce) {
  constexpr CallId kCallCount = 2500;
  for (CallId call_id = 1; call_id <= kCallCount; ++call_id) service_->add_session(now_, {1, now_, {call_id}});
  size_t added_count = kCallCount;
  size_t saved_count = 0;
  for (std::optional<CallId> next_id = 0; next_id;) {
    const LiveSessionPage page = service_->list_live_sessions(*next_id);
    saved_count += std::ranges::count(page.sessions, 1, &ReportedSession::relay);
    next_id = page.next_call_id;
    for (const CallId call_id : {CallId{1}, kCallCount}) service_->add_session(now_, {1, now_, {call_id}});
    added_count += 2;
  }
  EXPECT_EQ(saved_count + service_->take_ended_calls(now_).unsaved_sessions.size(), added_count);
}

}  // namespace
}  // namespace wovenline
