#include "admission_fixture.h"
#include "support/expected_failure.h"

namespace wovenline {
namespace {

using testing::Contains;
using testing::IsEmpty;

class AdmissionTest : public AdmissionFixture {
 protected:
  void SetUp() override {
    add_two_regions();
    start_leader();
  }

  static CallRequest make_patch(const std::string& name) {
    return {.method = CallMethod::kPatch,
            .call_name = name,
            .rate_changes = {{.participant_id = "p2", .video_kbit_s = {{200, 400}}}}};
  }
};

TEST_F(AdmissionTest, NoReplyComesBeforeItsBatchIsConfirmed) {
  const auto created = submit_request(make_put("one"));
  const auto repeated = submit_request(make_put("one"));
  ASSERT_TRUE(service_->take_batch());
  const auto read = submit_request({CallMethod::kGet, "one"});
  EXPECT_FALSE(*created || *repeated || service_->take_batch());
  service_->confirm_batch();
  EXPECT_EQ(created->value().outcome, CallOutcome::kCreated);
  EXPECT_EQ(repeated->value().outcome, CallOutcome::kOk);
  EXPECT_FALSE(*read);
  EXPECT_THAT(service_->take_batch().value().bytes, IsEmpty());
  service_->confirm_batch();
  EXPECT_EQ(read->value().record, created->value().record);
}

TEST_F(AdmissionTest, SteppingDownRevertsWhatIsUnconfirmedAndDecidesNothing) {
  const CallRecord kept = execute_request(make_put("kept")).record;
  const auto deleted = submit_request({CallMethod::kDelete, "kept"});
  ASSERT_TRUE(service_->take_batch());
  const auto created = submit_request(make_put("new"));
  const auto missing = submit_request({CallMethod::kGet, "kept"});
  service_->step_down();
  for (const auto& reply : {deleted, created, missing}) EXPECT_EQ(reply->value().outcome, CallOutcome::kUnavailable);
  EXPECT_EQ(execute_request({CallMethod::kGet, "kept"}).outcome, CallOutcome::kUnavailable);
  service_->become_leader(now_);
  EXPECT_EQ(execute_request({CallMethod::kGet, "kept"}).record, kept);
  EXPECT_FALSE(has_call("new"));
  run_for(1s);
  EXPECT_THAT(revoked_calls_, IsEmpty());
}

TEST_F(AdmissionTest, NewLeaderIssuesTheSameTicketsAndAdmitsAtOnce) {
  const std::array<Ticket, 2> tickets = issue_tickets(execute_request(make_put("one")), config_.keys);
  service_.emplace(config_, now_, entropy_);
  run_for(kLoadReportInterval);
  for (const ByteVector& batch : log_) ASSERT_TRUE(service_->apply_batch(batch));
  service_->become_leader(now_);
  EXPECT_EQ(issue_tickets(execute_request(make_put("one")), config_.keys), tickets);
  EXPECT_EQ(execute_request(make_put("two")).outcome, CallOutcome::kCreated);
}

TEST_F(AdmissionTest, TicketsShareOnlyTheEndToEndKeyAndAReusedNameGetsNewOnes) {
  const std::array<Ticket, 2> tickets = issue_tickets(execute_request(make_put("one")), config_.keys);
  const Grant grant = open_grant(tickets[1].sealed_grant, config_.keys).value();
  EXPECT_EQ(grant, (Grant{tickets[0].call_id, 1, 0, {64}, kWallTime + 24h, tickets[1].proof_key}));
  EXPECT_EQ(tickets[0].end_to_end_key, tickets[1].end_to_end_key);
  EXPECT_NE(tickets[0].proof_key, tickets[1].proof_key);
  EXPECT_NE(tickets[1].proof_key, tickets[1].end_to_end_key);
  EXPECT_EQ(tickets[0].peer_relays.front(), tickets[1].relays.front().id);
  execute_request({CallMethod::kDelete, "one"});
  const Ticket reused = issue_tickets(execute_request(make_put("one")), config_.keys)[0];
  EXPECT_NE(reused.call_id, tickets[0].call_id);
  EXPECT_NE(reused.end_to_end_key, tickets[0].end_to_end_key);
}

TEST_F(AdmissionTest, TicketsKeepTheirMeshKeyUntilItIsRetired) {
  const CallReply reply = execute_request(make_put("one"));
  const MeshKey new_key{.id = 2, .secret = {2}};
  EXPECT_EQ(issue_tickets(reply, {{new_key, config_.keys.keys[0]}}), issue_tickets(reply, config_.keys));
  EXPECT_TRUE(open_grant(issue_tickets(reply, {{new_key}})[0].sealed_grant, {{new_key}}));
}

TEST_F(AdmissionTest, RateChangeIsIdempotentReachesRelaysAndKeepsThePutRepeatable) {
  const CallRecord record = execute_request(make_put("one")).record;
  EXPECT_EQ(execute_request(make_patch("one")).record.revision, 1);
  EXPECT_EQ(execute_request(make_patch("one")).record.revision, 1);
  EXPECT_EQ(execute_request(make_put("one")).outcome, CallOutcome::kOk);
  run_for(kLoadReportInterval);
  const RelayId primary = record.placement[1].front();
  EXPECT_EQ(rate_updates_[primary].rates_kbit_s[1], (LayerRates{64, 200, 400}));

  // A relay that missed the update gets it again once it lists the old revision.
  rate_updates_.clear();
  mesh_.get_report(primary).active_calls = {{record.call_id, 0}};
  run_for(9s);
  EXPECT_EQ(rate_updates_[primary].revision, 1);
}

TEST_F(AdmissionTest, UnknownCallIsRevokedOnlyAfterTheLeadershipIsConfirmed) {
  mesh_.get_report(1).active_calls = {{1234, 0}};
  is_store_available_ = false;
  run_for(20s);
  EXPECT_THAT(revoked_calls_, IsEmpty());
  is_store_available_ = true;
  run_for(1s);
  EXPECT_THAT(revoked_calls_[1], Contains(1234));
}

TEST_F(AdmissionTest, RevocationThatALeaderLosesIsRepeatedInItsNextTerm) {
  const CallId call_id = execute_request(make_put("one")).record.call_id;
  mesh_.get_report(1).active_calls = {{call_id}};
  while (mesh_.get_report(1).slice_index != (call_id + 1) % kCallSliceCount) run_for(kLoadReportInterval);
  execute_request({CallMethod::kDelete, "one"});
  service_->step_down();
  service_->become_leader(now_);
  run_for(kLoadReportInterval);
  EXPECT_THAT(revoked_calls_[1], Contains(call_id));
}

TEST_F(AdmissionTest, NewLeaderRepeatsOnlyTheLastRevocationsOfItsPredecessor) {
  const size_t first_index = log_.size();
  std::vector<CallRecord> records;
  for (const char* name : {"old", "recent"}) {
    records.push_back(execute_request(make_put(name)).record);
    execute_request({CallMethod::kDelete, name});
  }
  ASSERT_EQ(log_.size(), first_index + 4);
  service_.emplace(config_, now_, entropy_);
  for (size_t index = 0; index < log_.size(); ++index) {
    ASSERT_TRUE(service_->apply_batch(log_[index]));
    service_->record_ledger_head(now_, service_->get_applied_sequence());
    run_for(3s);
  }
  service_->become_leader(now_);
  run_for(kLoadReportInterval);
  EXPECT_THAT(revoked_calls_[records[0].placement[0].front()], testing::Not(Contains(records[0].call_id)));
  for (const RelayList& relays : records[1].placement)
    EXPECT_THAT(revoked_calls_[relays.front()], Contains(records[1].call_id));
}

TEST_F(AdmissionTest, DeletedCallIsExpectedToAttachWithoutALeader) {
  const CallId call_id = execute_request(make_put("one")).record.call_id;
  execute_request({CallMethod::kDelete, "one"});
  service_->step_down();
  mesh_.get_report(1).active_calls = {{call_id}};
  run_for(1min);
  report_expected_failure(revoked_calls_[1].empty(), "K152: no relay gets a revocation without a leader");
  service_->become_leader(now_);
  run_for(9s);
  EXPECT_THAT(revoked_calls_[1], Contains(call_id));
}

TEST_F(AdmissionTest, WriteErrorRefusesEveryChangeAndReleasesNothing) {
  const CallRecord record = execute_request(make_put("one")).record;
  service_->set_write_error(CallError{"no_majority"});
  for (const CallRequest& request : {make_put("one"), make_put("two"), make_patch("one"), {CallMethod::kDelete, "one"}})
    EXPECT_EQ(execute_request(request).error.code, "no_majority");
  run_for(2 * config_.idle_timeout);
  EXPECT_EQ(execute_request({CallMethod::kGet, "one"}).record, record);
}

TEST_F(AdmissionTest, BacklogIsBoundedWhileTheStoreStalls) {
  size_t count = 0;
  while (!*submit_request(make_put("call-" + std::to_string(count))) && count < 100'000) ++count;
  EXPECT_LT(count, 20'000);
  store_batches();
  EXPECT_EQ(service_->get_call_count(), count);
  EXPECT_EQ(execute_request(make_put("later")).outcome, CallOutcome::kCreated);
}

TEST_F(AdmissionTest, QualityRecordsOutliveTheCallButNotTheLimit) {
  config_.max_quality_records = 2;
  start_leader();
  const std::vector<CallRecord> records = offer_calls(3);
  for (const CallRecord& record : records) {
    execute_request({CallMethod::kDelete, record.call_name});
    mesh_.get_report(1).ended_calls.push_back(
        {.call_id = record.call_id, .participant = 1, .counts = {.failover_count = 3}});
  }
  run_for(kLoadReportInterval);
  EXPECT_EQ(service_->get_quality_store().find_entry("call-0"), nullptr);
  EXPECT_EQ(service_->get_quality_store().find_entry("call-2")->records[1].value().failover_count, 3);
}

TEST_F(AdmissionTest, MembersAreSentOnlyToARelayWithAnotherVersion) {
  LoadReport report = mesh_.build_report(1).value();
  const ControlUpdate update = service_->receive_load_report(now_, report).value();
  EXPECT_EQ(update.members.size(), 4);
  report.membership_version = update.membership_version;
  EXPECT_THAT(service_->receive_load_report(now_, report).value().members, IsEmpty());
}

// Relays 1 and 2 are in a, 3 and 4 in b, and 5 and 6 in regions that the call's tickets do not mention.
class AbandonedCallTest : public AdmissionFixture {
 protected:
  void SetUp() override {
    add_two_regions();
    mesh_.add_region("far", 1);
    mesh_.add_region("farther", 1);
    mesh_.link_regions("far", "farther", 10ms);
    start_leader();
    record_ = execute_request(make_put("one")).record;
  }

  // The idle timeout, one cycle of slices to cover it and one sweep.
  static constexpr Duration kReleaseTime = 120s + 2 * 8s + 35s;
  CallRecord record_;
};

TEST_F(AbandonedCallTest, IsReleasedAfterTheIdleTimeoutAndNotWhileRinging) {
  run_for(119s);
  EXPECT_TRUE(has_call("one"));
  run_for(kReleaseTime - 119s);
  EXPECT_FALSE(has_call("one"));
  EXPECT_EQ(service_->get_ledger().get_reservations().get_caller_count(record_.placement[0].front()), 0);
  EXPECT_EQ(service_->get_abandoned_call_count(), 1);
}

TEST_F(AbandonedCallTest, StaysWhileAnyRelayReportsItAndWhenThatRelayFallsSilent) {
  mesh_.get_report(5).active_calls = {{record_.call_id, 0}};
  run_for(2 * kReleaseTime);
  mesh_.set_running(5, false);
  run_for(2 * kReleaseTime);
  EXPECT_TRUE(has_call("one"));
}

TEST_F(AbandonedCallTest, StaysWhileARelayThatTheMeshReachesDoesNotReport) {
  silent_relays_ = {5};
  run_for(2 * kReleaseTime);
  EXPECT_TRUE(has_call("one"));
  mesh_.set_running(5, false);
  run_for(kReleaseTime);
  EXPECT_FALSE(has_call("one"));
}

TEST_F(AbandonedCallTest, StaysThroughAPartitionOfItsRegionAndForAFullTimeoutAfterIt) {
  for (RelayId relay : {3, 4}) mesh_.set_running(relay, false);
  run_for(2 * kReleaseTime);
  for (RelayId relay : {3, 4}) mesh_.set_running(relay, true);
  run_for(119s);
  EXPECT_TRUE(has_call("one"));
  run_for(kReleaseTime - 119s);
  EXPECT_FALSE(has_call("one"));
}

TEST_F(AbandonedCallTest, ElectionRestartsTheTimeout) {
  service_->step_down();
  run_for(2 * kReleaseTime);
  service_->become_leader(now_);
  run_for(119s);
  EXPECT_TRUE(has_call("one"));
}

TEST_F(AbandonedCallTest, DeadRelayHoldsItUntilTheOperatorRemovesThatRelay) {
  const auto remove_relay = [&] {
    CallOutcome outcome{};
    service_->remove_relay(now_, 2, [&](const CallReply& reply) { outcome = reply.outcome; });
    store_batches();
    return outcome;
  };
  EXPECT_EQ(remove_relay(), CallOutcome::kConflict);
  mesh_.set_running(2, false);
  run_for(2 * kReleaseTime);
  EXPECT_TRUE(has_call("one"));
  EXPECT_EQ(remove_relay(), CallOutcome::kDeleted);
  run_for(40s);
  EXPECT_FALSE(has_call("one"));
}

// A known issue. The reports equal those of a relay that has restarted behind a partition, and carries the call.
TEST_F(AbandonedCallTest, DrainedRelayDoesNotHoldIt) {
  mesh_.get_report(2).draining = true;
  run_for(1s);
  mesh_.set_running(2, false);
  run_for(kReleaseTime);
  report_expected_failure(has_call("one"), "a drained relay holds an abandoned call until it expires or is removed");
}

TEST_F(AbandonedCallTest, DrainedRelayHoldsItButNoLaterCall) {
  mesh_.get_report(2).draining = true;
  run_for(1s);
  mesh_.set_running(2, false);
  ASSERT_EQ(execute_request(make_put("later")).outcome, CallOutcome::kCreated);
  run_for(kReleaseTime);
  EXPECT_TRUE(has_call("one"));
  EXPECT_FALSE(has_call("later"));
}

TEST_F(AbandonedCallTest, RemovalOfADrainingRelayWaitsUntilItsStopCanBeSeen) {
  mesh_.get_report(2).draining = true;
  run_for(1s);
  for (const bool is_running : {true, false}) {
    mesh_.set_running(2, is_running);
    std::optional<CallOutcome> outcome;
    service_->remove_relay(now_, 2, [&](const CallReply& reply) { outcome = reply.outcome; });
    run_for(4s);
    EXPECT_EQ(outcome, is_running ? CallOutcome::kConflict : CallOutcome::kDeleted);
    EXPECT_EQ(service_->get_ledger().get_directory()->contains(2), is_running);
  }
}

TEST_F(AbandonedCallTest, WaitingRemovalIsAnsweredWhenTheLeaderStepsDown) {
  mesh_.get_report(2).draining = true;
  run_for(1s);
  std::optional<CallOutcome> outcome;
  service_->remove_relay(now_, 2, [&](const CallReply& reply) { outcome = reply.outcome; });
  service_->step_down();
  EXPECT_EQ(outcome, CallOutcome::kUnavailable);
}

}  // namespace
}  // namespace wovenline
