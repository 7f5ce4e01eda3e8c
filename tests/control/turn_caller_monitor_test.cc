#include "membership_fixture.h"
#include "relay/report_log.h"
#include "support/expected_failure.h"

namespace wovenline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Relay 1 serves a TURN client.
class TurnCallerMonitorTest : public MembershipFixture {
 protected:
  void SetUp() override {
    add_two_regions();
    for (RelayId relay = 1; relay <= 4; ++relay) mesh_.get_report(relay).incarnation = relay;
    start_leader();
    call_id_ = offer_calls(1).at(0).call_id;
    serve_client(1, 7);
  }

  // SyntheticMesh lists it once in this time.
  void serve_client(RelayId relay, uint32_t instance_id) {
    mesh_.get_report(relay).active_calls = {{.call_id = call_id_, .turn_instance_id = instance_id, .participant = 1}};
    run_for(kCallSliceCount * kLoadReportInterval);
  }

  void list_takeover_after_crash(StatusReason reason) {
    mesh_.set_running(1, false);
    run_for(100ms);
    LoadReport report = mesh_.get_report(2);
    std::erase_if(report.links, [](const auto& link) { return link.neighbour == 1; });
    report.active_calls = {{.call_id = call_id_, .turn_instance_id = 8, .participant = 1}};
    report.active_calls[0].reason = reason;
    service_->receive_load_report(now_, report);
  }

  void end_session(SessionEnd end) {
    mesh_.get_report(1).ended_calls = {{.call_id = call_id_, .participant = 1, .session = {end}, .instance_id = 7}};
    run_for(kLoadReportInterval);
  }

  std::vector<StatusReason> collect_reasons(Duration duration) {
    run_for(duration);
    std::vector<StatusReason> reasons;
    for (const ReportedStatusChange& reported : service_->take_ended_calls(now_, true).status_changes) {
      EXPECT_EQ(reported.change.participant, 1);
      EXPECT_GT(reported.time, std::exchange(status_time_, reported.time));
      reasons.push_back(reported.change.reason);
    }
    return reasons;
  }

  CallId call_id_ = 0;
  Instant status_time_ = kDistantPast;
};

TEST_F(TurnCallerMonitorTest, CrashIsReportedOnceAndEndsAtAnotherRelay) {
  mesh_.set_running(1, false);
  EXPECT_THAT(collect_reasons(1500ms), ElementsAre(StatusReason::kNoRelay));
  EXPECT_THAT(collect_reasons(30s), IsEmpty());
  serve_client(2, 8);
  EXPECT_THAT(collect_reasons(30s), ElementsAre(StatusReason::kNone));
}

// No successor or peer knows of the first instance if the clients reconnect with new peer connections.
TEST_F(TurnCallerMonitorTest, CrashMakesQualityIncompleteUntilThatInstanceIsReported) {
  const auto report_close = [&](uint32_t instance_id) {
    mesh_.get_report(2).ended_calls = {{.call_id = call_id_,
                                        .participant = 1,
                                        .counts = {.is_final = true},
                                        .session = {SessionEnd::kClosed},
                                        .instance_id = instance_id}};
    run_for(kLoadReportInterval);
    return service_->get_quality_store().find_entry("call-0")->records[1].value().is_final;
  };
  mesh_.set_running(1, false);
  run_for(2s);
  serve_client(2, 8);
  EXPECT_FALSE(report_close(8));
  EXPECT_TRUE(report_close(7));
}

TEST_F(TurnCallerMonitorTest, GetNamesTheServingRelayUntilItFails) {
  EXPECT_THAT(execute_request({CallMethod::kGet, "call-0"}).turn_relays, ElementsAre(kNoRelay, 1));
  mesh_.set_running(1, false);
  run_for(2s);
  EXPECT_THAT(execute_request({CallMethod::kGet, "call-0"}).turn_relays, ElementsAre(kNoRelay, kNoRelay));
}

// K709. Any kind of participant has such a listing.
TEST_F(TurnCallerMonitorTest, OpeningOnAnotherRelayEndsOnlyAnEarlierDegradation) {
  const auto open_call = [&] {
    mesh_.get_report(2).active_calls = {{.call_id = call_id_, .participant = 1, .is_opening = true}};
    std::vector<StatusReason> reasons = collect_reasons(kCallSliceCount * kLoadReportInterval);
    mesh_.get_report(2).active_calls.clear();
    return reasons;
  };
  EXPECT_THAT(open_call(), IsEmpty());
  mesh_.set_running(1, false);
  EXPECT_THAT(collect_reasons(20s), ElementsAre(StatusReason::kNoRelay));
  EXPECT_THAT(open_call(), ElementsAre(StatusReason::kNone));
  EXPECT_THAT(open_call(), IsEmpty());
}

// K709. A restarted node has the sessions of live calls from its disk, but not their statuses.
TEST_F(TurnCallerMonitorTest, OpeningAfterARestartEndsTheDegradationOfALostSession) {
  for (const bool was_degraded : {false, true}) {
    ReportedSession lost{1, now_, {.call_id = call_id_, .participant = 1, .session = {SessionEnd::kLost, 3000}}};
    if (was_degraded) lost.quality.session.degradations = {{.reason = StatusReason::kSendLoss, .end_ms = 3000}};
    mesh_.get_report(1).active_calls.clear();
    restart_leader();
    service_->add_session(now_, lost);
    run_for(2s);
    mesh_.get_report(2).active_calls = {{.call_id = call_id_, .participant = 1, .is_opening = true}};
    EXPECT_EQ(collect_reasons(kCallSliceCount * kLoadReportInterval),
              std::vector(was_degraded ? 1 : 0, StatusReason::kNone));
    mesh_.get_report(2).active_calls.clear();
  }
}

TEST_F(TurnCallerMonitorTest, OpeningAfterARestartEndsADegradationThatAnotherNodeKnows) {
  mesh_.set_running(1, false);
  ASSERT_THAT(collect_reasons(20s), ElementsAre(StatusReason::kNoRelay));
  restart_leader_beside_peer();
  mesh_.get_report(2).active_calls = {{.call_id = call_id_, .participant = 1, .is_opening = true}};
  EXPECT_THAT(collect_reasons(kCallSliceCount * kLoadReportInterval), ElementsAre(StatusReason::kNone));
}

TEST_F(TurnCallerMonitorTest, OpeningAfterARestartOfAllNodesIsExpectedToKeepTheDegradationAtACrashedRelay) {
  mesh_.set_running(1, false);
  ASSERT_THAT(collect_reasons(20s), ElementsAre(StatusReason::kNoRelay));
  restart_leader();
  mesh_.get_report(2).active_calls = {{.call_id = call_id_, .participant = 1, .is_opening = true}};
  report_expected_failure(collect_reasons(kCallSliceCount * kLoadReportInterval).empty(),
                          "K709: restarted nodes keep a status that no session tells of");
}

// K980. After failed reports, a relay sends its status changes ahead of the slices of the same time.
TEST_F(TurnCallerMonitorTest, DelayedOpeningDoesNotEndALaterDegradation) {
  ReportLog log(1);
  LoadReport report = mesh_.get_report(2);
  for (int step = 0; step < 10; ++step) {
    run_for(kLoadReportInterval);
    report.active_calls.assign(step == 1, {.call_id = call_id_, .participant = 1, .is_opening = true});
    report.status_changes.assign(step == 4, {call_id_, 1, StatusReason::kSendLoss});
    log.add_report(now_, report);
    log.build_report(now_, 0);
    log.record_result(now_, 0, ReportResult::kFailed);
  }
  while (log.has_backlog(0)) {
    service_->receive_load_report(now_, log.build_report(now_, 0));
    log.record_result(now_, 0, ReportResult::kAcceptedByLeader);
  }
  EXPECT_THAT(collect_reasons(1s), ElementsAre(StatusReason::kSendLoss));
}

TEST_F(TurnCallerMonitorTest, OpeningDuringALongOutageOfReportsEndsAnEarlierDegradation) {
  mesh_.set_running(1, false);
  ASSERT_THAT(collect_reasons(20s), ElementsAre(StatusReason::kNoRelay));
  ReportLog log(1);
  LoadReport report = mesh_.get_report(2);
  for (int step = 0; step < 40; ++step) {
    run_for(kLoadReportInterval);
    report.active_calls.assign(step == 1, {.call_id = call_id_, .participant = 1, .is_opening = true});
    log.add_report(now_, report);
  }
  service_->receive_load_report(now_, log.build_report(now_, 0));
  EXPECT_THAT(collect_reasons(1s), ElementsAre(StatusReason::kNone));
}

// K1021. The report has waited for the answer to the previous one.
TEST_F(TurnCallerMonitorTest, OpeningDoesNotEndADegradationOfTheSameReport) {
  LoadReport report = mesh_.get_report(2);
  report.active_calls = {{.call_id = call_id_, .participant = 1, .is_opening = true}};
  report.status_changes = {{call_id_, 1, StatusReason::kSendLoss, 800}};
  service_->receive_load_report(now_, report);
  EXPECT_THAT(collect_reasons(1s), ElementsAre(StatusReason::kSendLoss));
}

TEST_F(TurnCallerMonitorTest, PauseEndsWithTheNextListing) {
  mesh_.set_running(1, false);
  EXPECT_THAT(collect_reasons(20s), ElementsAre(StatusReason::kNoRelay));
  mesh_.set_running(1, true);
  EXPECT_THAT(collect_reasons(10s), ElementsAre(StatusReason::kNone));
}

TEST_F(TurnCallerMonitorTest, RestartWithoutAGapIsReported) {
  mesh_.get_report(1).incarnation = 9;
  mesh_.get_report(1).active_calls.clear();
  EXPECT_THAT(collect_reasons(1500ms), ElementsAre(StatusReason::kNoRelay));
}

TEST_F(TurnCallerMonitorTest, StopAtTheDrainTimeoutIsReported) {
  mesh_.get_report(1).draining = true;
  end_session(SessionEnd::kLost);
  mesh_.set_running(1, false);
  EXPECT_THAT(collect_reasons(1500ms), ElementsAre(StatusReason::kNoRelay));
}

TEST_F(TurnCallerMonitorTest, ClientThatHasLeftIsNotReported) {
  end_session(SessionEnd::kClosed);
  mesh_.set_running(1, false);
  EXPECT_THAT(collect_reasons(10s), IsEmpty());
}

TEST_F(TurnCallerMonitorTest, ClientThatHasMovedIsNotReported) {
  mesh_.get_report(1).active_calls.clear();
  serve_client(2, 8);
  mesh_.set_running(1, false);
  EXPECT_THAT(collect_reasons(10s), IsEmpty());
}

// K1048. A standby that has taken over both participants knows of no outage.
TEST_F(TurnCallerMonitorTest, CrashIsReportedAfterAHealthyTakeoverAndEndsWithTheNextListing) {
  list_takeover_after_crash(StatusReason::kNone);
  EXPECT_THAT(collect_reasons(1500ms), ElementsAre(StatusReason::kNoRelay));
  EXPECT_THAT(execute_request({CallMethod::kGet, "call-0"}).turn_relays, ElementsAre(kNoRelay, 2));
  serve_client(2, 8);
  EXPECT_THAT(collect_reasons(30s), ElementsAre(StatusReason::kNone));
}

// Its clients have lost nothing, but the reports are those of a crash.
TEST_F(TurnCallerMonitorTest, TakeoverFromAnIsolatedRelayIsExpectedToBeReported) {
  list_takeover_after_crash(StatusReason::kNone);
  run_for(2s);
  mesh_.get_report(1).active_calls.clear();
  mesh_.set_running(1, true);
  serve_client(2, 8);
  const std::vector<StatusReason> reasons = collect_reasons(1s);
  EXPECT_TRUE(reasons.empty() || reasons.back() == StatusReason::kNone);
  report_expected_failure(!reasons.empty(), "K1048: the isolation of a shared relay gives a brief false no_relay");
}

TEST_F(TurnCallerMonitorTest, CrashIsNotReportedIfTheSuccessorKnowsOfTheOutage) {
  list_takeover_after_crash(StatusReason::kSendLoss);
  EXPECT_THAT(collect_reasons(10s), IsEmpty());
}

// K1056.
TEST_F(TurnCallerMonitorTest, CrashOfARelayWithoutTrunksIsReported) {
  for (RelayId relay = 1; relay <= 4; ++relay)
    std::erase_if(mesh_.get_report(relay).links, [&](const auto& link) { return relay == 1 || link.neighbour == 1; });
  EXPECT_THAT(collect_reasons(10s), IsEmpty());
  mesh_.set_running(1, false);
  EXPECT_THAT(collect_reasons(1500ms), ElementsAre(StatusReason::kNoRelay));
}

TEST_F(TurnCallerMonitorTest, MissingReportsAloneAreNoFailure) {
  silent_relays_ = {1};
  EXPECT_THAT(collect_reasons(10s), IsEmpty());
  silent_relays_ = {1, 2, 3, 4};
  EXPECT_THAT(collect_reasons(10s), IsEmpty());
}

}  // namespace
}  // namespace wovenline
