// Which relays must have reported a call absent before it is released.
#include "admission_fixture.h"
#include "runtime/control/mesh_json.h"
#include "runtime/operator/mesh_problems.h"

namespace wovenline {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

// Relays 1 and 2 are in a, 3 and 4 in b, and 5 to 7 in regions that the call's tickets do not mention.
class ReleaseEvidenceTest : public AdmissionFixture {
 protected:
  void start_mesh() {
    add_two_regions();
    mesh_.add_region("far", 1);
    mesh_.add_region("farther", 2);
    mesh_.link_regions("far", "farther", 10ms);
    start_leader();
  }

  void admit_call() {
    if (!service_) start_mesh();
    call_id_ = execute_request(make_put("one")).record.call_id;
  }

  void carry_call(RelayId relay) {
    mesh_.get_report(relay).active_calls = {{call_id_}};
    run_for(10s);
    mesh_.get_report(relay).active_calls = {};
  }

  void drain_relay(RelayId relay) {
    mesh_.get_report(relay).draining = true;
    run_for(1s);
    mesh_.set_running(relay, false);
  }

  void restart_leader() {
    service_.emplace(config_, now_, entropy_);
    for (const ByteVector& batch : log_) ASSERT_TRUE(service_->apply_batch(batch));
    service_->become_leader(now_);
  }

  bool wait_for_release() {
    run_for(2 * config_.idle_timeout);
    return !has_call("one");
  }

  std::vector<std::string> list_problems() {
    nlohmann::json mesh = describe_mesh(take_mesh_snapshot(*service_, now_), {true, true}, false);
    mesh["control_nodes"] = nlohmann::json::array();
    return list_mesh_problems(mesh);
  }

  CallId call_id_ = 0;
};

TEST_F(ReleaseEvidenceTest, ReachableRelayThatHasNeverReportedHoldsCallsAndIsAProblem) {
  silent_relays_ = {2};
  admit_call();
  EXPECT_FALSE(wait_for_release());
  EXPECT_THAT(list_problems(), Contains(testing::ContainsRegex("Relay #2 has working trunks.*control_urls")));
  silent_relays_ = {};
  EXPECT_TRUE(wait_for_release());
}

TEST_F(ReleaseEvidenceTest, CallersMayHaveMovedToAnUnreportingRelayThatIsThenCutOff) {
  silent_relays_ = {2};
  admit_call();
  carry_call(1);
  run_for(1min);
  mesh_.set_running(2, false);
  EXPECT_FALSE(wait_for_release());
  EXPECT_THAT(list_problems(), Contains("Relay #2 is down."));
  service_->remove_relay(now_, 2, [](const CallReply&) {});
  EXPECT_TRUE(wait_for_release());
}

TEST_F(ReleaseEvidenceTest, FollowerForgetsARemovedRelayThatNeverReported) {
  silent_relays_ = {2};
  admit_call();
  service_->step_down();
  mesh_.set_running(2, false);
  run_for(3s);
  BatchBuilder removal;
  removal.add_delete_relay(2);
  ASSERT_TRUE(service_->apply_batch(removal.finish_batch(service_->get_applied_sequence() + 1)));
  EXPECT_THAT(list_problems(), Not(Contains(HasSubstr("#2"))));
}

TEST_F(ReleaseEvidenceTest, DrainedRegionMayHaveRestartedBehindAPartition) {
  admit_call();
  for (const RelayId relay : {1, 2}) drain_relay(relay);
  EXPECT_FALSE(wait_for_release());
}

TEST_F(ReleaseEvidenceTest, CallersMayHaveReturnedToADrainedRelayUnlessTheyClosedTheCall) {
  start_mesh();
  drain_relay(1);
  admit_call();
  carry_call(2);
  EXPECT_FALSE(wait_for_release());
  mesh_.get_report(2).ended_calls = {{.call_id = call_id_, .session = {.end = SessionEnd::kClosed}}};
  EXPECT_TRUE(wait_for_release());
}

TEST_F(ReleaseEvidenceTest, DrainThatEndsWithCallersLeftHoldsNoUnusedCall) {
  start_mesh();
  mesh_.get_report(2).primary_caller_count = 3;
  drain_relay(2);
  admit_call();
  EXPECT_TRUE(wait_for_release());
}

TEST_F(ReleaseEvidenceTest, NewLeaderKeepsACallThatMayBeOnAnyRelayBehindAPartition) {
  admit_call();
  carry_call(5);
  mesh_.set_running(5, false);
  restart_leader();
  EXPECT_EQ(execute_request(make_put("one")).outcome, CallOutcome::kOk);
  EXPECT_FALSE(wait_for_release());
  mesh_.set_running(5, true);
  EXPECT_TRUE(wait_for_release());
}

TEST_F(ReleaseEvidenceTest, DistantRelayThatDiedEarlierHoldsOnlyCallsThatWereJoinedAndNotClosed) {
  start_mesh();
  mesh_.set_running(7, false);
  run_for(1min);
  admit_call();
  execute_request(make_put("unused"));
  carry_call(1);
  EXPECT_FALSE(wait_for_release());
  EXPECT_FALSE(has_call("unused"));
  service_->remove_relay(now_, 7, [](const CallReply&) {});
  EXPECT_TRUE(wait_for_release());
}

TEST_F(ReleaseEvidenceTest, DrainedRelayThatWasReachableAgainHoldsAnUnusedCall) {
  admit_call();
  drain_relay(2);
  silent_relays_ = {2};
  mesh_.set_running(2, true);
  run_for(10s);
  mesh_.set_running(2, false);
  EXPECT_FALSE(wait_for_release());
}

TEST_F(ReleaseEvidenceTest, CallersMayFirstJoinOnARelayOfTheirTicketsThatRestartedBehindAPartition) {
  admit_call();
  drain_relay(2);
  EXPECT_FALSE(wait_for_release());
  service_->remove_relay(now_, 2, [](const CallReply&) {});
  EXPECT_TRUE(wait_for_release());
}

// During the pause, no trunk reaches the region, so relays offer its lost relay to the new callers.
TEST_F(ReleaseEvidenceTest, ShortPauseOfALostRelaysSiblingLetsCallersMoveToThatRelay) {
  start_mesh();
  mesh_.set_running(7, false);
  run_for(1min);
  mesh_.set_running(6, false);
  admit_call();
  run_for(3s);
  mesh_.set_running(6, true);
  carry_call(1);
  EXPECT_FALSE(wait_for_release());
}

TEST_F(ReleaseEvidenceTest, CallersMayMoveToARelayLongAfterItsPartitionBegan) {
  admit_call();
  carry_call(1);
  mesh_.set_running(7, false);
  run_for(1min);
  carry_call(1);
  EXPECT_FALSE(wait_for_release());
  mesh_.set_running(7, true);
  EXPECT_TRUE(wait_for_release());
}

TEST_F(ReleaseEvidenceTest, CallersMayMoveToARegionThatWasPartitionedBeforeTheirAdmission) {
  start_mesh();
  mesh_.set_running(5, false);
  run_for(1min);
  admit_call();
  carry_call(1);
  EXPECT_FALSE(wait_for_release());
  mesh_.get_report(1).ended_calls = {{.call_id = call_id_, .session = {.end = SessionEnd::kClosed}}};
  EXPECT_TRUE(wait_for_release());
}

TEST_F(ReleaseEvidenceTest, CallersMayMoveToADistantRelayThatRestartedBehindAPartition) {
  admit_call();
  drain_relay(7);
  carry_call(1);
  EXPECT_FALSE(wait_for_release());
}

TEST_F(ReleaseEvidenceTest, NewLeaderKnowsAPartitionedRelayThatNeverReportedUntilItIsRemoved) {
  silent_relays_ = {2};
  admit_call();
  carry_call(1);
  mesh_.set_running(2, false);
  restart_leader();
  EXPECT_FALSE(wait_for_release());
  EXPECT_THAT(list_problems(), Contains("Relay #2 is down."));
  service_->remove_relay(now_, 2, [](const CallReply&) {});
  store_batches();
  restart_leader();
  EXPECT_TRUE(wait_for_release());
}

TEST_F(ReleaseEvidenceTest, NewLeaderStoresAnUnreportingRelayThatRanOnlyWithoutALeader) {
  add_two_regions();
  silent_relays_ = {2};
  mesh_.set_running(2, false);
  start_leader();
  admit_call();
  service_->step_down();
  for (const bool is_running : {true, false}) {
    mesh_.set_running(2, is_running);
    run_for(3s);
  }
  service_->become_leader(now_);
  EXPECT_FALSE(wait_for_release());
}

TEST_F(ReleaseEvidenceTest, RelayThatNeverReportedIsNoMemberOrRegionAndInNoTicket) {
  silent_relays_ = {2};
  admit_call();
  EXPECT_EQ(service_->receive_load_report(now_, mesh_.get_report(1)).value().members.size(), 6);
  EXPECT_EQ(execute_request(make_put("two", "(unknown)")).outcome, CallOutcome::kInvalid);
  for (const RelayId relay : {1, 3, 4}) mesh_.set_running(relay, false);
  run_for(3s);
  for (const RelayId relay : {1, 3, 4}) service_->remove_relay(now_, relay, [](const CallReply&) {});
  EXPECT_EQ(issue_tickets(execute_request({CallMethod::kGet, "one"}), config_.keys)[0].relays.at(0).id, 5);
}

TEST_F(ReleaseEvidenceTest, EverySecondReportWithTwoSlicesIsEvidence) {
  admit_call();
  silent_relays_ = {5};
  LoadReport report = mesh_.get_report(5);
  report.slice_count = 2;
  for (const Instant end_time = now_ + 2 * config_.idle_timeout; now_ < end_time;) {
    report.slice_index = (report.slice_index + 2) % kCallSliceCount;
    service_->receive_load_report(now_, report);
    run_for(2 * kLoadReportInterval);
  }
  EXPECT_FALSE(has_call("one"));
}

TEST_F(ReleaseEvidenceTest, TwoProcessesWithOneRelayIdGiveEvidenceAndAreAProblem) {
  admit_call();
  LoadReport copy = mesh_.get_report(1);
  copy.incarnation = 2;
  for (const Instant end_time = now_ + 2 * config_.idle_timeout; now_ < end_time;) {
    copy.slice_index = (copy.slice_index + 1) % kCallSliceCount;
    service_->receive_load_report(now_, copy);
    run_for(kLoadReportInterval);
  }
  EXPECT_FALSE(has_call("one"));
  EXPECT_THAT(list_problems(), Contains(HasSubstr("Relay a-0 runs more than once")));
  run_for(6s);
  mesh_.get_report(1).incarnation = 3;
  run_for(3s);
  EXPECT_THAT(list_problems(), Not(Contains(HasSubstr("Relay a-0"))));
}

TEST_F(ReleaseEvidenceTest, RelayWhoseRemovalWasMissedIsNoProblemAfterAReload) {
  admit_call();
  mesh_.set_running(2, false);
  run_for(3s);
  // The truncated log mentions neither the relay nor its removal.
  BatchBuilder checkpoint;
  for (const RelayId relay : {1, 3, 4, 5, 6, 7}) checkpoint.add_put_relay(mesh_.get_report(relay).contact);
  service_->clear_ledger();
  ASSERT_TRUE(service_->apply_batch(checkpoint.finish_batch(10'000)));
  EXPECT_THAT(list_problems(), Not(Contains(HasSubstr("a-1"))));
}

}  // namespace
}  // namespace wovenline
