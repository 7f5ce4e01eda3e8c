// What the ledger keeps of relays and regions that are drained, refused, replaced or gone.
#include "control/policy_change.h"
#include "membership_fixture.h"
#include "support/expected_failure.h"
#include "wire/message_codec.h"

namespace wovenline {
namespace {

using testing::AnyOf;
using testing::Each;
using testing::ElementsAre;

class AbsentRelayTest : public MembershipFixture {
 protected:
  void change_policy(const PolicyChange& change) {
    bool is_stored = false;
    service_->change_policy({change}, [&](const auto& result) { is_stored = result.index() == 0; });
    store_batches();
    ASSERT_TRUE(is_stored);
  }
  void drain_relay(const std::string& name) { change_policy({{PolicyScope::kRelay, name}, true}); }
  size_t count_rules() const { return service_->get_ledger().get_policy().rules.size(); }
  void wait_for_expiry() { run_for(config_.get_relay_expiry_timeout() + 5s); }

  void shut_down_relays(std::initializer_list<RelayId> relays) {
    for (const RelayId relay : relays) mesh_.get_report(relay).draining = true;
    run_for(1s);
    for (const RelayId relay : relays) mesh_.set_running(relay, false);
    run_for(3s);
  }

  std::set<RelayId> list_primaries(const std::string& region) {
    std::set<RelayId> primaries;
    for (const CallRecord& record : offer_calls(20, region, region)) primaries.insert(record.placement[0].front());
    return primaries;
  }

  std::vector<RelayId> fetch_ticket_relays() {
    std::vector<RelayId> relays;
    const Ticket ticket = issue_tickets(execute_request({CallMethod::kGet, "one"}), config_.keys)[0];
    for (const RelayContact& contact : ticket.relays) relays.push_back(contact.id);
    return relays;
  }

  // Its relays get the IDs 5 and 6.
  void add_relays_to_region_a() {
    mesh_.add_region("a", 2);
    mesh_.link_regions("a", "b", 30ms);
    run_for(3s);
  }
};

TEST_F(AbsentRelayTest, DrainRuleOutlivesTheExpiryOfItsRelay) {
  drain_relay(mesh_.get_report(2).contact.name);
  shut_down_relays({2});
  wait_for_expiry();
  ASSERT_FALSE(has_relay(2));
  restart_leader_after_truncation();
  mesh_.get_report(2).draining = false;
  mesh_.set_running(2, true);
  run_for(3s);
  EXPECT_EQ(count_rules(), 1);
  EXPECT_THAT(list_primaries("a"), ElementsAre(1));
}

TEST_F(AbsentRelayTest, OnlyTheSameHostInheritsTheRuleOfAnExpiredRelay) {
  const LoadReport first = assign_relay(1);
  LoadReport successor = first;
  successor.generation += 0x8000;
  successor.contact.addresses[0].port = 7001;
  drain_relay(first.contact.name);
  for (const auto& [report, expected_rule_count] : {std::pair(first, 1), {successor, 0}}) {
    wait_for_expiry();
    ASSERT_FALSE(has_relay(first.contact.id));
    restart_leader_after_truncation();
    ASSERT_EQ(send_report(report), ReportRejection::kNone);
    EXPECT_EQ(count_rules(), expected_rule_count);
  }
}

// K1166
TEST_F(AbsentRelayTest, ExpiredHostWithoutItsIdentityGetsItsIdAndItsRuleBack) {
  const LoadReport first = assign_relay(1);
  drain_relay(first.contact.name);
  wait_for_expiry();
  ASSERT_FALSE(has_relay(first.contact.id));
  restart_leader_after_truncation();
  const LoadReport other = assign_relay(2);
  EXPECT_NE(other.contact.id, first.contact.id);
  const LoadReport returned = assign_relay(1);
  EXPECT_EQ(returned.generation, first.generation);
  EXPECT_EQ(send_report(returned), ReportRejection::kNone);
  EXPECT_TRUE(service_->get_ledger().get_policy().drains_relay(returned.contact));
  EXPECT_GT(assign_relay(3).generation, other.generation);
  wait_for_expiry();
  EXPECT_NE(assign_relay(1, "b").contact.id, first.contact.id);
}

TEST_F(AbsentRelayTest, RemovalEndsTheRuleOfAnExpiredRelay) {
  drain_relay(mesh_.get_report(2).contact.name);
  shut_down_relays({2});
  wait_for_expiry();
  ASSERT_EQ(count_rules(), 1);
  service_->remove_relay(now_, 2, [](const CallReply&) {});
  EXPECT_EQ(count_rules(), 0);
  EXPECT_EQ(service_->get_ledger().get_fleet_history(), FleetHistory());
}

TEST_F(AbsentRelayTest, RelayWhoseReportsAreRefusedDoesNotExpireAndKeepsItsCalls) {
  const RelayContact contact = mesh_.get_report(2).contact;
  const CallRecord record = execute_request(make_put("one")).record;
  mesh_.get_report(2).active_calls = {{record.call_id}};
  run_for(10s);
  mesh_.set_running(2, false);
  for (const std::optional<RelayId> sender : {std::optional(contact.id), std::optional<RelayId>()}) {
    restart_leader();
    for (const Instant end_time = now_ + 2 * config_.get_relay_expiry_timeout(); now_ < end_time; run_for(1s))
      service_->record_refused_report(now_, sender, sender ? IpAddress() : contact.addresses[0].ip);
    EXPECT_TRUE(has_relay(2));
    EXPECT_TRUE(has_call("one"));
  }
  wait_for_expiry();
  EXPECT_FALSE(has_relay(2));
}

TEST_F(AbsentRelayTest, LiveCallOfARelayThatThePolicyDrainsOutlastsItsExpiry) {
  mesh_.get_report(2).active_calls = {{execute_request(make_put("one")).record.call_id}};
  drain_relay(mesh_.get_report(2).contact.name);
  mesh_.get_report(2).draining = true;
  run_for(10s);
  mesh_.set_running(2, false);
  wait_for_expiry();
  run_for(10s);
  ASSERT_FALSE(has_relay(2));
  EXPECT_TRUE(has_call("one"));
}

// Standbys list a call for kSessionTimeout after its last copy, and so after the cut-off relay's last report.
TEST_F(AbsentRelayTest, LiveCallOutlastsAnExpiryAlthoughItsStandbysListedItLast) {
  for (const char* name : {"live", "moved"})
    mesh_.get_report(2).active_calls.push_back({execute_request(make_put(name)).record.call_id});
  for (const RelayId relay : {1, 3}) mesh_.get_report(relay).active_calls = mesh_.get_report(2).active_calls;
  run_for(10s);
  mesh_.set_running(2, false);
  run_for(9s);
  mesh_.get_report(3).active_calls = {};
  mesh_.get_report(1).active_calls = {mesh_.get_report(2).active_calls.back()};
  run_for(12s);
  mesh_.get_report(1).active_calls = {};
  wait_for_expiry();
  wait_for_expiry();
  ASSERT_FALSE(has_relay(2));
  EXPECT_TRUE(has_call("live"));
  EXPECT_FALSE(has_call("moved"));
}

TEST_F(AbsentRelayTest, LiveCallOutlastsAnExpiryAlthoughItsAdmissionIsRepeated) {
  const CallId call_id = execute_request(make_put("live")).record.call_id;
  for (const RelayId relay : {1, 2}) mesh_.get_report(relay).active_calls = {{call_id}};
  run_for(10s);
  mesh_.set_running(2, false);
  run_for(9s);
  mesh_.get_report(1).active_calls = {};
  run_for(20s);
  ASSERT_EQ(execute_request(make_put("live")).outcome, CallOutcome::kOk);
  wait_for_expiry();
  wait_for_expiry();
  ASSERT_FALSE(has_relay(2));
  EXPECT_TRUE(has_call("live"));
}

TEST_F(AbsentRelayTest, LiveCallOutlastsAnExpiryAlthoughAnElectionFollowsThePartition) {
  mesh_.get_report(2).active_calls = {{execute_request(make_put("live")).record.call_id}};
  service_->step_down();
  run_for(10s);
  mesh_.set_running(2, false);
  run_for(2s);
  service_->become_leader(now_);
  wait_for_expiry();
  wait_for_expiry();
  ASSERT_FALSE(has_relay(2));
  EXPECT_TRUE(has_call("live"));
}

// K946. The standby's listing is new to each restarted node.
TEST_F(AbsentRelayTest, LiveCallOutlastsAnExpiryAlthoughARollingRestartFollowsThePartition) {
  for (const char* name : {"live", "moved"})
    mesh_.get_report(2).active_calls.push_back({execute_request(make_put(name)).record.call_id});
  mesh_.get_report(1).active_calls = {mesh_.get_report(2).active_calls.front()};
  run_for(10s);
  mesh_.set_running(2, false);
  mesh_.get_report(3).active_calls = {mesh_.get_report(2).active_calls.back()};
  run_for(1s);
  restart_leader_beside_peer();
  run_for(8s);
  mesh_.get_report(1).active_calls = {};
  restart_leader_beside_peer();
  run_for(12s);
  mesh_.get_report(3).active_calls = {};
  wait_for_expiry();
  wait_for_expiry();
  ASSERT_FALSE(has_relay(2));
  EXPECT_TRUE(has_call("live"));
  EXPECT_FALSE(has_call("moved"));
}

TEST_F(AbsentRelayTest, ObservationsOfSeveralPagesHoldEveryLiveCallAndNoneOfADrainedRelay) {
  config_.idle_timeout = 30s;
  for (RelayId relay = 1; relay <= 4; ++relay) mesh_.get_report(relay).capacity_callers = 100'000;
  restart_leader();
  run_for(3s);
  for (const CallRecord& record : offer_calls(20'000))
    mesh_.get_report(record.call_id / kCallSliceCount % 2 == 0 ? 2 : 4).active_calls.push_back({record.call_id});
  ASSERT_NE(service_->list_observations(now_, 0).next_shard_index, 0);
  run_for(10s);
  mesh_.set_running(2, false);
  shut_down_relays({4});
  restart_leader_beside_peer();
  wait_for_expiry();
  wait_for_expiry();
  EXPECT_EQ(service_->get_call_count(), mesh_.get_report(2).active_calls.size());
}

TEST_F(AbsentRelayTest, RestartOfAllNodesAfterAPartitionIsExpectedToEndTheHold) {
  mesh_.get_report(2).active_calls = {{execute_request(make_put("live")).record.call_id}};
  run_for(10s);
  mesh_.set_running(2, false);
  run_for(2s);
  restart_leader();
  wait_for_expiry();
  wait_for_expiry();
  report_expected_failure(!has_call("live"), "K946: no node has the last listing of a relay that is cut off");
  mesh_.set_running(2, true);
  run_for(10s);
  EXPECT_TRUE(has_call("live"));
}

class HeldCallTest : public AbsentRelayTest {
 protected:
  // Relay 2 had both calls, but one was abandoned before the partition.
  void SetUp() override {
    AbsentRelayTest::SetUp();
    std::vector<ActiveCall>& calls = mesh_.get_report(2).active_calls;
    for (const char* name : {"live", "abandoned"}) calls.push_back({execute_request(make_put(name)).record.call_id});
    run_for(10s);
    calls.pop_back();
    run_for(12s);
    mesh_.set_running(2, false);
    wait_for_expiry();
    restart_leader_after_truncation();
    wait_for_expiry();
    ASSERT_FALSE(has_relay(2) || has_call("abandoned"));
    ASSERT_TRUE(has_call("live"));
  }
};

TEST_F(HeldCallTest, HoldEndsWhenTheRelayReturnsWithoutTheCall) {
  mesh_.get_report(2).active_calls = {};
  mesh_.set_running(2, true);
  run_for(40s);
  EXPECT_FALSE(has_call("live"));
}

TEST_F(HeldCallTest, HoldEndsWhenAnotherRelayHasReportedTheCall) {
  mesh_.get_report(1).active_calls = mesh_.get_report(2).active_calls;
  run_for(10s);
  mesh_.get_report(1).active_calls = {};
  run_for(40s);
  EXPECT_FALSE(has_call("live"));
}

TEST_F(HeldCallTest, HoldEndsWithTheRemovalOfTheRelay) {
  service_->remove_relay(now_, 2, [](const CallReply&) {});
  run_for(10s);
  EXPECT_FALSE(has_call("live"));
}

TEST_F(HeldCallTest, HoldEndsAfterTenExpiryTimeouts) {
  run_for(8 * config_.get_relay_expiry_timeout());
  EXPECT_TRUE(has_call("live"));
  run_for(2 * config_.get_relay_expiry_timeout());
  EXPECT_FALSE(has_call("live"));
}

TEST_F(AbsentRelayTest, PlacementFollowsARuleThatTheRelayLacks) {
  ASSERT_THAT(list_primaries("a"), ElementsAre(1, 2));
  drain_relay(mesh_.get_report(1).contact.name);
  EXPECT_THAT(list_primaries("a"), ElementsAre(2));
  change_policy({{PolicyScope::kRegion, "a"}, true});
  EXPECT_THAT(list_primaries("a"), Each(AnyOf(3, 4)));
  EXPECT_EQ(service_->count_live_relays(now_), 2);
}

TEST_F(AbsentRelayTest, TicketOfADrainedRegionNamesARelayOfItThatRuns) {
  change_policy({{PolicyScope::kRegion, "a"}, true});
  mesh_.set_running(1, false);
  run_for(5s);
  for (const CallRecord& record : offer_calls(20, "a", "a")) ASSERT_THAT(record.placement, Each(testing::Contains(2)));
}

TEST_F(AbsentRelayTest, RestartedRelayGetsThePolicyInItsFirstReply) {
  drain_relay(mesh_.get_report(1).contact.name);
  ++mesh_.get_report(1).incarnation;
  EXPECT_EQ(service_->receive_load_report(now_, mesh_.get_report(1)).value().policy,
            service_->get_ledger().get_policy());
}

TEST_F(AbsentRelayTest, RelayThatOnlyItsNeighboursReachCountsAsLackingThePolicy) {
  silent_relays_ = {2};
  restart_leader();
  run_for(3s);
  drain_relay(mesh_.get_report(2).contact.name);
  EXPECT_EQ(service_->count_relays_without_policy(now_), 4);
}

TEST_F(AbsentRelayTest, RelayGetsNoPolicyThatEndedWhileItWasCutOff) {
  drain_relay(mesh_.get_report(1).contact.name);
  send_report(mesh_.get_report(1));
  store_batches();
  change_policy({{PolicyScope::kRelay, mesh_.get_report(1).contact.name}, false});
  EXPECT_FALSE(service_->receive_load_report(now_, mesh_.get_report(1)).value().policy);
}

TEST_F(AbsentRelayTest, DrainedRegionExpiresAfterARestartOfTheLeader) {
  shut_down_relays({3, 4});
  restart_leader_after_truncation();
  wait_for_expiry();
  EXPECT_FALSE(has_relay(3) || has_relay(4));
}

TEST_F(AbsentRelayTest, RegionThatCrashedAfterADrainEndedDoesNotExpire) {
  shut_down_relays({3, 4});
  for (const RelayId relay : {3, 4}) {
    mesh_.get_report(relay).draining = false;
    mesh_.set_running(relay, true);
  }
  run_for(1s);
  for (const RelayId relay : {3, 4}) mesh_.set_running(relay, false);
  restart_leader();
  wait_for_expiry();
  EXPECT_TRUE(has_relay(3) && has_relay(4));
}

TEST_F(AbsentRelayTest, ExpiredRegionIsServedByItsNearestNeighbour) {
  mesh_.add_region("near", 1);
  mesh_.link_regions("near", "b", 5ms);
  run_for(3s);
  shut_down_relays({3, 4});
  wait_for_expiry();
  ASSERT_FALSE(has_relay(3) || has_relay(4));
  restart_leader_after_truncation();
  run_for(3s);
  EXPECT_THAT(list_primaries("b"), ElementsAre(5));
}

TEST_F(AbsentRelayTest, RegionStaysKnownWhenItsLastRelayChangesItsRegion) {
  for (const RelayId relay : {3, 4}) mesh_.get_report(relay).contact.region = "c";
  run_for(3s);
  EXPECT_EQ(execute_request(make_put("one")).outcome, CallOutcome::kCreated);
}

TEST_F(AbsentRelayTest, HostOfAnotherRegionInheritsNothingWithAnAddress) {
  const LoadReport first = assign_relay(1, "c");
  send_report(first);
  drain_relay(first.contact.name);
  run_for(3s);
  const LoadReport second = assign_relay(1, "a");
  EXPECT_FALSE(service_->get_ledger().get_policy().drains_relay(second.contact));
  send_report(second);
  EXPECT_EQ(execute_request(make_put("one", "a", "c")).outcome, CallOutcome::kCreated);
}

TEST_F(AbsentRelayTest, EachRuleOfARegionWithoutRelaysCanBeEnded) {
  const PolicyTarget target{PolicyScope::kRegion, "b"};
  change_policy({.target = target, .is_drained = true, .allows_transit = false});
  shut_down_relays({3, 4});
  wait_for_expiry();
  change_policy({.target = target, .is_drained = false});
  change_policy({.target = target, .allows_transit = true});
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(AbsentRelayTest, FetchedTicketChangesOnlyWhenNoRelayOfItsRegionIsLeftInIt) {
  execute_request(make_put("one"));
  const std::vector<RelayId> admitted_relays = fetch_ticket_relays();
  add_relays_to_region_a();
  shut_down_relays({admitted_relays[0]});
  EXPECT_EQ(fetch_ticket_relays(), admitted_relays);
  shut_down_relays({admitted_relays[1]});
  std::vector<RelayId> relays = fetch_ticket_relays();
  relays.resize(2);
  EXPECT_THAT(relays, testing::UnorderedElementsAre(5, 6));
}

TEST_F(AbsentRelayTest, FetchedIceServersKeepTheSurvivorAndGainAStandby) {
  CallRequest request = make_put("one");
  request.participants[0].turn_audio_types.emplace().add_type(111);
  execute_request(request);
  const std::vector<RelayId> admitted_relays = fetch_ticket_relays();
  add_relays_to_region_a();
  shut_down_relays({admitted_relays[0]});
  const std::vector<RelayId> relays = fetch_ticket_relays();
  EXPECT_EQ(relays.at(0), admitted_relays[1]);
  EXPECT_THAT(relays.at(1), AnyOf(5, 6));
}

// Release 0.3.0 knows the operation types up to kPutPolicy, and must be left with the right policy.
TEST(FleetHistoryFormatTest, LargeHistoryLoadsAndIsOnlyPolicyOperations) {
  FleetHistory history;
  for (RelayId id = 1; id <= 3000; ++id) history.expired_relays.push_back({{id, std::string(60, 'r'), "a"}, id});
  const TrafficPolicy policy{{{.target = {PolicyScope::kRegion, "a"}, .is_drained = true}}};
  BatchBuilder builder;
  builder.add_put_fleet_history(history, policy);
  const ByteVector batch = builder.finish_batch(1);
  Ledger ledger;
  ASSERT_TRUE(ledger.apply_batch(batch));
  EXPECT_EQ(ledger.get_fleet_history(), history);
  EXPECT_EQ(ledger.get_policy(), policy);

  ByteReader reader(Bytes(batch).subspan(1 + sizeof(uint64_t), batch.size() - 1 - 2 * sizeof(uint64_t)));
  std::optional<TrafficPolicy> last_policy;
  while (reader.get_remaining_size() > 0) {
    ASSERT_EQ(reader.read<uint8_t>(), static_cast<uint8_t>(OperationType::kPutPolicy));
    last_policy = decode_message<TrafficPolicy>(reader.read_bytes(reader.read<uint16_t>()));
    ASSERT_TRUE(last_policy);
  }
  EXPECT_EQ(last_policy, policy);
}

}  // namespace
}  // namespace wovenline
