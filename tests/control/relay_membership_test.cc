// Relays get their IDs from the ledger, expire, and return.
#include "membership_fixture.h"
#include "support/expected_failure.h"
#include "support/limit_overflows.h"

namespace wovenline {
namespace {

class RelayMembershipTest : public MembershipFixture {
 protected:
  // The callers move to relay 2 behind a partition. It carries the call until it has expired and the call is released.
  CallRecord release_call_of_partitioned_relay() {
    CallRecord record = execute_request(make_put("one")).record;
    mesh_.get_report(1).active_calls = {{record.call_id}};
    run_for(10s);
    std::swap(mesh_.get_report(1).active_calls, mesh_.get_report(2).active_calls);
    mesh_.set_running(2, false);
    run_for(config_.get_relay_expiry_timeout());
    EXPECT_TRUE(has_relay(2) && has_call("one"));
    run_for(6s);
    EXPECT_FALSE(has_relay(2) || has_call("one"));
    EXPECT_EQ(service_->get_ledger().get_reservations().get_caller_count(record.placement[1].front()), 0);
    return record;
  }

  void end_partition() {
    mesh_.set_running(2, true);
    run_for(10s);
  }
};

TEST_F(RelayMembershipTest, AssignmentIsStoredAndCanBeRepeated) {
  const LoadReport first = assign_relay(1);
  restart_leader_after_truncation();
  const LoadReport second = assign_relay(2);
  EXPECT_NE(second.contact.id, first.contact.id);
  EXPECT_EQ(assign_relay(1).generation, first.generation);
  EXPECT_EQ(send_report(first), ReportRejection::kNone);
}

TEST_F(RelayMembershipTest, AssignmentThatIsNotStoredFailsAndIsReverted) {
  std::string error_code;
  service_->assign_relay_id(now_, mesh_.get_report(1).contact,
                            [&](const auto& result) { error_code = std::get<CallError>(result).code; });
  service_->step_down();
  EXPECT_EQ(error_code, "leader_changed");
  EXPECT_EQ(service_->get_ledger().get_fleet_state(), FleetState());
}

TEST_F(RelayMembershipTest, ExpiredRelayKeepsItsIdUnlessALaterGenerationHasIt) {
  const LoadReport first = assign_relay(1);
  LoadReport successor = first;
  successor.generation += 0x8000;
  successor.contact.addresses[0].port = 7001;
  for (const auto& [holder, other] : {std::pair(first, successor), {successor, first}}) {
    run_for(config_.get_relay_expiry_timeout() + 3s);
    ASSERT_FALSE(has_relay(first.contact.id));
    EXPECT_EQ(send_report(holder), ReportRejection::kNone);
    EXPECT_EQ(send_report(other), ReportRejection::kIdInUse);
    EXPECT_EQ(service_->get_ledger().get_directory()->at(first.contact.id), holder.contact);
  }
}

TEST_F(RelayMembershipTest, GenerationThatARestoredLedgerRepeatsHasOneHolder) {
  const size_t backup_size = log_.size();
  const LoadReport first = assign_relay(1);
  log_.resize(backup_size);
  restart_leader();
  ASSERT_EQ(assign_relay(2).generation, first.generation);
  EXPECT_EQ(send_report(first), ReportRejection::kIdInUse);
}

TEST_F(RelayMembershipTest, LiveCallOfAnExpiredRelayIsRestoredByALaterLeader) {
  const CallRecord record = release_call_of_partitioned_relay();
  restart_leader_after_truncation();
  end_partition();
  EXPECT_EQ(execute_request({CallMethod::kGet, "one"}).record.secret, record.secret);
  EXPECT_EQ(service_->get_ledger().get_reservations().get_caller_count(record.placement[1].front()), 1);
  EXPECT_THAT(revoked_calls_, testing::IsEmpty());
  restart_leader();
  EXPECT_TRUE(has_call("one"));
}

TEST_F(RelayMembershipTest, RestoredCallEndsOnlyIfItsCallerHasMissedAHangUp) {
  mesh_.set_running(2, false);
  run_for(config_.get_relay_expiry_timeout() + 3s);
  for (const bool is_reopened : {false, true}) {
    const CallRecord record = execute_request(make_put("one")).record;
    LoadReport& report = mesh_.get_report(1);
    report.active_calls = {{record.call_id}};
    run_for(10s);
    report.ended_calls = {{record.call_id, 1}};
    run_for(is_reopened ? 60s : 10s);
    report.active_calls = {};
    run_for(25s);
    ASSERT_FALSE(has_call("one"));
    report.active_calls = {{record.call_id}};
    run_for(8s);
    ASSERT_TRUE(has_call("one"));
    report.status_changes = {{record.call_id, 0, StatusReason::kNoRelay}};
    run_for(kLoadReportInterval);
    report.status_changes = {};
    run_for(14s);
    EXPECT_EQ(has_call("one"), is_reopened);
    EXPECT_EQ(revoked_calls_[1].contains(record.call_id), !is_reopened);
  }
}

TEST_F(RelayMembershipTest, CallThatMovesBehindAPartitionIsExpectedToBeUnknownUntilItsEnd) {
  const CallRecord record = execute_request(make_put("one")).record;
  mesh_.set_running(2, false);
  mesh_.get_report(2).active_calls = {{record.call_id}};
  run_for(config_.get_relay_expiry_timeout() + 10s);
  report_expected_failure(!has_call("one"), "K807: a live call that no report has listed gets 404 after an expiry");
  end_partition();
  EXPECT_TRUE(has_call("one"));
}

// K731. The next leader is a follower at the hang-up.
TEST_F(RelayMembershipTest, HangUpBeforeAnElectionEndsARestoredCallUnlessItWasOpenedAgain) {
  mesh_.set_running(2, false);
  run_for(config_.get_relay_expiry_timeout() + 3s);
  for (const bool is_reopened : {false, true}) {
    const CallRecord record = execute_request(make_put("one")).record;
    LoadReport& report = mesh_.get_report(1);
    service_->step_down();
    report.active_calls = {{record.call_id}};
    report.ended_calls = {{record.call_id, 1}};
    run_for(is_reopened ? 60s : 10s);
    report.active_calls = {};
    service_->become_leader(now_);
    run_for(40s);
    ASSERT_FALSE(has_call("one"));
    report.active_calls = {{record.call_id}};
    run_for(8s);
    ASSERT_TRUE(has_call("one"));
    report.status_changes = {{record.call_id, 0, StatusReason::kNoRelay}};
    run_for(kLoadReportInterval);
    report.status_changes = {};
    run_for(14s);
    EXPECT_EQ(has_call("one"), is_reopened);
  }
}

class HangUpBeforeARestartTest : public RelayMembershipTest {
 protected:
  void SetUp() override {
    RelayMembershipTest::SetUp();
    mesh_.set_running(2, false);
    run_for(config_.get_relay_expiry_timeout() + 3s);
    call_id_ = execute_request(make_put("one")).record.call_id;
    mesh_.get_report(1).ended_calls = {{call_id_, 1}};
    run_for(1s);
  }

  void resume_other_caller() {
    run_for(40s);
    ASSERT_FALSE(has_call("one"));
    LoadReport& report = mesh_.get_report(1);
    report.active_calls = {{call_id_}};
    run_for(8s);
    ASSERT_TRUE(has_call("one"));
    report.status_changes = {{call_id_, 0, StatusReason::kNoRelay}};
    run_for(kLoadReportInterval);
    report.status_changes = {};
    run_for(14s);
  }

  CallId call_id_ = 0;
};

TEST_F(HangUpBeforeARestartTest, EndsARestoredCall) {
  restart_leader_beside_peer();
  resume_other_caller();
  EXPECT_FALSE(has_call("one"));
}

TEST_F(HangUpBeforeARestartTest, IsExpectedToBeHiddenIfAllNodesRestart) {
  restart_leader();
  resume_other_caller();
  report_expected_failure(has_call("one"), "K731: a call stays restored if no running node saw its hang-up");
}

TEST_F(RelayMembershipTest, ReleasedCallThatTheBackendDeletesIsNotRestored) {
  const CallRecord record = release_call_of_partitioned_relay();
  execute_request({CallMethod::kDelete, "one"});
  restart_leader();
  end_partition();
  EXPECT_FALSE(has_call("one"));
  EXPECT_THAT(revoked_calls_[2], testing::ElementsAre(record.call_id));
}

TEST_F(RelayMembershipTest, ReleasedCallIsReplacedByAStoredAdmissionOfItsName) {
  const CallRecord record = release_call_of_partitioned_relay();
  submit_request(make_put("one"));
  service_->step_down();
  service_->become_leader(now_);
  EXPECT_NE(service_->get_ledger().get_released_calls().find_by_id(record.call_id), nullptr);
  const CallId new_id = execute_request(make_put("one")).record.call_id;
  end_partition();
  EXPECT_EQ(execute_request({CallMethod::kGet, "one"}).record.call_id, new_id);
  EXPECT_THAT(revoked_calls_[2], testing::ElementsAre(record.call_id));
}

TEST_F(RelayMembershipTest, ReleasedCallIsPurgedAfterADay) {
  mesh_.get_report(1).ticket_time = kWallTime;
  release_call_of_partitioned_relay();
  for (const auto& [age, expected_count] : {std::pair(23h, 1), {25h, 0}}) {
    mesh_.get_report(1).ticket_time = kWallTime + age;
    run_for(3min);
    EXPECT_EQ(service_->get_ledger().get_released_calls().get_call_count(), expected_count);
  }
}

TEST_F(RelayMembershipTest, SilentRegionExpiresOnlyIfItWasDrainedAndIsThenServedByOthers) {
  for (const bool is_drained : {false, true}) {
    for (const RelayId relay : {1, 2}) {
      mesh_.set_running(relay, true);
      mesh_.get_report(relay).draining = is_drained;
    }
    run_for(1s);
    for (const RelayId relay : {1, 2}) mesh_.set_running(relay, false);
    run_for(2 * config_.get_relay_expiry_timeout());
    for (const RelayId relay : {1, 2}) EXPECT_EQ(has_relay(relay), !is_drained);
  }
  restart_leader_after_truncation();
  run_for(3s);
  EXPECT_EQ(execute_request(make_put("one")).outcome, CallOutcome::kCreated);
}

TEST_F(RelayMembershipTest, RelayThatOnlyItsNeighboursReachDoesNotExpire) {
  silent_relays_ = {2};
  run_for(2 * config_.get_relay_expiry_timeout());
  EXPECT_EQ(service_->get_ledger().get_fleet_state().expired_relay_count, 0);
}

TEST_F(RelayMembershipTest, PauseOfTheLeaderExpiresNoRelay) {
  mesh_.set_running(2, false);
  now_ += 2 * config_.get_relay_expiry_timeout();
  run_for(3s);
  EXPECT_TRUE(has_relay(2));
}

TEST_F(RelayMembershipTest, FullDirectoryRefusesANewRelayUntilAnotherIsOutOfContact) {
  const LimitOverflows overflows("relay_directory");
  LoadReport report{.contact = mesh_.get_report(1).contact};
  for (report.contact.id = 5; report.contact.id <= kMaxRelayCount; ++report.contact.id) send_report(report);
  EXPECT_EQ(overflows.get_count(), 0);
  EXPECT_EQ(send_report(report), ReportRejection::kDirectoryFull);
  run_for(3s);
  EXPECT_EQ(send_report(report), ReportRejection::kNone);
  EXPECT_TRUE(has_relay(1) && !has_relay(5) && has_relay(report.contact.id));
  EXPECT_EQ(overflows.get_count(), 2);
}

// An autoscaler replaces one of eight relays every 2 s. One in 50 of those is only cut off, and returns after its
// expiry.
class RelayReplacementTest : public RelayMembershipTest {
 protected:
  struct ModelRelay {
    LoadReport report;
    Instant return_time = kDistantPast;
    // With the time at which their callers vanish. No call is ever deleted.
    std::map<CallId, Instant> calls;
  };

  void start_relay(const std::string& region) {
    const LoadReport report = assign_relay(++host_count_, region);
    ASSERT_TRUE(relays_.emplace(report.contact.id, ModelRelay{report}).second);
    connected_relays_.push_back(report.contact.id);
  }

  void replace_relay() {
    std::swap(connected_relays_[random_() % connected_relays_.size()], connected_relays_.back());
    ModelRelay& relay = relays_.at(connected_relays_.back());
    connected_relays_.pop_back();
    start_relay(relay.report.contact.region);
    if (host_count_ % 50 == 0) {
      relay.return_time = now_ + 300s;
      for (auto& [call_id, end_time] : relay.calls) end_time = relay.return_time + 20s;
    } else {
      relays_.at(connected_relays_.front()).calls.merge(relay.calls);
      relays_.erase(RelayId{relay.report.contact.id});
    }
  }

  void exchange_reports(ModelRelay& relay) {
    std::erase_if(relay.calls, [&](const auto& call) { return call.second < now_; });
    if (now_ < relay.return_time) return;
    relay.report.slice_count = kCallSliceCount;
    relay.report.active_calls.clear();
    for (const auto& [call_id, end_time] : relay.calls) relay.report.active_calls.push_back({call_id});
    const ControlUpdate update = service_->receive_load_report(now_, relay.report).value();
    ASSERT_EQ(update.rejection, ReportRejection::kNone);
    relay.report.membership_version = update.membership_version;
    revoked_ids_.insert(update.revoked_calls.begin(), update.revoked_calls.end());
    for (const auto& [call_id, end_time] : relay.calls) {
      ASSERT_FALSE(revoked_ids_.contains(call_id));
      ASSERT_NE(service_->get_ledger().get_calls().find_by_id(call_id), nullptr);
    }
  }

  void run_step() {
    for (int count = 0; count < 4; ++count) {
      now_ += kLoadReportInterval;
      for (auto& [id, relay] : relays_) ASSERT_NO_FATAL_FAILURE(exchange_reports(relay));
      service_->poll(now_);
      store_batches();
    }
    const CallReply reply = execute_request(make_put(std::to_string(host_count_)));
    ASSERT_EQ(reply.outcome, CallOutcome::kCreated) << reply.error.message;
    const RelayList& ticket_relays = reply.record.placement[0];
    const RelayId* primary = std::ranges::find_first_of(ticket_relays, connected_relays_);
    ASSERT_NE(primary, ticket_relays.end());
    relays_.at(*primary).calls[reply.record.call_id] = now_ + 60s;
    std::erase_if(relays_, [&](const auto& entry) {
      return entry.second.return_time != kDistantPast && now_ > entry.second.return_time + 30s;
    });
    replace_relay();
  }

  Random random_{1};
  uint32_t host_count_ = 0;
  std::map<RelayId, ModelRelay> relays_;
  std::vector<RelayId> connected_relays_;
  std::set<CallId> revoked_ids_;
};

TEST_F(RelayReplacementTest, TenThousandReplacementsEndNoLiveCallAndLeakNothing) {
  for (int index = 0; index < 8; ++index) start_relay(index % 2 == 0 ? "a" : "b");
  size_t max_call_count = 0;
  size_t max_relay_count = 0;
  for (int count = 1; count <= 10'000; ++count) {
    ASSERT_NO_FATAL_FAILURE(run_step());
    if (count % 3000 == 0) restart_leader();
    max_call_count = std::max(max_call_count, service_->get_call_count());
    max_relay_count = std::max(max_relay_count, service_->get_ledger().get_directory()->size());
  }
  // 30 calls are live, and 51 relays die within one expiry timeout. A new leader's timeouts start again.
  EXPECT_LT(max_call_count, 300);
  EXPECT_LT(max_relay_count, 120);
  EXPECT_LT(service_->get_relay_registry().get_relays().size(), 120);
  EXPECT_GT(service_->get_restored_call_count(), 0);
}

}  // namespace
}  // namespace wovenline
