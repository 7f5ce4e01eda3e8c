#include "admission_fixture.h"

namespace wovenline {
namespace {

using testing::AllOf;
using testing::Each;
using testing::Ge;
using testing::Le;
using testing::Pair;
using testing::SizeIs;

// How often each relay is at that index of the first participant's list.
std::map<RelayId, int> count_relays(const std::vector<CallRecord>& records, size_t index) {
  std::map<RelayId, int> counts;
  for (const CallRecord& record : records) ++counts[record.placement[0][index]];
  return counts;
}

using PlacementTest = AdmissionFixture;

TEST_F(PlacementTest, CallersShareAPlaneAndLoadEveryRelayEqually) {
  add_two_regions(4);
  start_leader();
  const std::vector<CallRecord> records = offer_calls(400);
  EXPECT_THAT(count_relays(records, 0), AllOf(SizeIs(4), Each(Pair(Le(4), 100))));
  for (const CallRecord& record : records) EXPECT_EQ(record.placement[1].front(), record.placement[0].front() + 4);
  const Placement local = offer_calls(1, "b", "b")[0].placement;
  EXPECT_EQ(local[0].front(), local[1].front());
}

TEST_F(PlacementTest, PrimariesHaveATrunkWhereOneExists) {
  add_two_regions();
  mesh_.modify_trunks("a", "b", [](LinkMeasurement& link) { link.usable = link.neighbour == 4; });
  start_leader();
  for (const CallRecord& record : offer_calls(50)) EXPECT_EQ(record.placement[1].front(), 4);
}

TEST_F(PlacementTest, StandbysAreSpreadInTheRegionAndInTheNearestReachableOne) {
  add_two_regions(4);
  mesh_.add_region("near", 2);
  mesh_.add_region("nearest but cut", 1);
  mesh_.link_regions("a", "near", 15ms);
  mesh_.link_regions("a", "nearest but cut", 5ms);
  mesh_.modify_trunks("a", "nearest but cut", [](LinkMeasurement& link) { link.usable = false; });
  start_leader();
  std::vector<CallRecord> records = offer_calls(3600);
  std::erase_if(records, [](const CallRecord& record) { return record.placement[0].front() != 1; });
  EXPECT_THAT(count_relays(records, 1), AllOf(SizeIs(3), Each(Pair(AllOf(Ge(2), Le(4)), AllOf(Ge(250), Le(350))))));
  EXPECT_THAT(count_relays(records, 2), AllOf(SizeIs(2), Each(Pair(AllOf(Ge(9), Le(10)), Ge(400)))));
  const RelayList relays = records[0].placement[0];
  EXPECT_THAT(std::set(relays.begin(), relays.end()), SizeIs(kMaxTicketRelayCount));
}

TEST_F(PlacementTest, StandbyInAnotherRegionHasATrunkToThePrimary) {
  mesh_.add_region("a", 4);
  mesh_.add_region("b", 4);
  mesh_.link_regions("a", "b", 30ms, /*only_planes=*/true);
  start_leader();
  const std::vector<CallRecord> records = offer_calls(50);
  ASSERT_THAT(records, SizeIs(50));
  for (const CallRecord& record : records) EXPECT_EQ(record.placement[0][2], record.placement[0].front() + 4);
}

TEST_F(PlacementTest, EachTicketHasARelayOfEachAddressFamily) {
  add_two_regions(6);
  mesh_.get_report(6).contact.addresses.push_back({*IpAddress::parse_text("2001:db8::6"), 7000});
  start_leader();
  for (const CallRecord& record : offer_calls(50)) EXPECT_THAT(record.placement, Each(testing::Contains(6)));
}

TEST_F(PlacementTest, TicketKeepsALiveRelayOfEachAddressFamilyWhenSomeStop) {
  add_two_regions(6);
  const std::array<RelayId, 3> ipv6_relays{5, 6, 12};
  for (const RelayId relay : ipv6_relays)
    mesh_.get_report(relay).contact.addresses.push_back({*IpAddress::parse_text("2001:db8::6"), relay});
  start_leader();
  const std::vector<CallRecord> records = offer_calls(50);
  for (const CallRecord& record : records)
    ASSERT_THAT(record.placement, Each(testing::Contains(testing::AnyOfArray(ipv6_relays)).Times(testing::Ge(2))));
  for (const RelayId relay : {5, 6}) mesh_.set_running(relay, false);
  run_for(10s);
  for (const CallRecord& record : records)
    ASSERT_THAT(execute_request({CallMethod::kGet, record.call_name}).record.placement, Each(testing::Contains(12)));
}

TEST_F(PlacementTest, TicketHasTheOnlyRelayOfAnAddressFamilyWhileItRestarts) {
  add_two_regions(6);
  mesh_.get_report(6).contact.addresses.push_back({*IpAddress::parse_text("2001:db8::6"), 7000});
  start_leader();
  mesh_.set_running(6, false);
  run_for(3s);
  for (const CallRecord& record : offer_calls(50)) ASSERT_THAT(record.placement, Each(testing::Contains(6)));
  run_for(15s);
  for (const CallRecord& record : offer_calls(50)) ASSERT_THAT(record.placement, Each(Each(testing::Ne(6))));
}

TEST_F(PlacementTest, TicketHasTheOnlyRelayOfAnAddressFamilyFromBeyondTheNeighbours) {
  add_two_regions(6);
  mesh_.add_region("c", 1);
  mesh_.link_regions("b", "c", 10ms);
  mesh_.get_report(13).contact.addresses.push_back({*IpAddress::parse_text("2001:db8::6"), 7000});
  start_leader();
  for (const CallRecord& record : offer_calls(50)) ASSERT_THAT(record.placement, Each(testing::Contains(13)));
}

TEST_F(PlacementTest, DeadDrainingStartingAndSaturatedRelaysGetNoCallers) {
  add_two_regions(5);
  start_leader();
  mesh_.set_running(1, false);
  mesh_.get_report(2).draining = true;
  mesh_.get_report(3).ready = false;
  mesh_.get_report(4).cpu_load = 0.95;
  run_for(1s);
  const std::vector<CallRecord> records = offer_calls(20);
  EXPECT_THAT(count_relays(records, 0), testing::ElementsAre(Pair(5, 20)));
  for (const CallRecord& record : records)
    EXPECT_THAT(std::vector(record.placement[0].begin(), record.placement[0].begin() + 3), Each(Ge(4)));
}

TEST_F(PlacementTest, BusyRegionEvensOutCpuLoadInsteadOfCallers) {
  add_two_regions(2);
  start_leader();
  offer_calls(400);
  for (const RelayId relay : {1, 2}) mesh_.get_report(relay).primary_caller_count = 200;
  mesh_.get_report(1).cpu_load = 0.7;
  mesh_.get_report(2).cpu_load = 0.3;
  run_for(1s);
  // A caller costs 0.0025 on average, so relay 2 reaches the load of relay 1 after 160 more.
  EXPECT_THAT(count_relays(offer_calls(100), 0), testing::ElementsAre(Pair(2, 100)));
  EXPECT_THAT(count_relays(offer_calls(100), 0), testing::Contains(Pair(1, AllOf(Ge(15), Le(30)))));
}

TEST_F(PlacementTest, BusyRelayGetsOnlyTheCallersThatItsSpareCpuHolds) {
  add_two_regions(2);
  start_leader();
  offer_calls(400);
  for (const RelayId relay : {1, 2}) mesh_.get_report(relay).primary_caller_count = 200;
  mesh_.get_report(1).cpu_load = 0.6;
  mesh_.get_report(2).cpu_load = 0.9;
  run_for(1s);
  // 200 * (0.85 / 0.6 - 1). The others spill to the other region.
  EXPECT_THAT(count_relays(offer_calls(300), 0), testing::Contains(Pair(1, 83)));
}

TEST_F(PlacementTest, RisingLoadSaturatesARelayEarlyOnlyInABurstOfCallers) {
  add_two_regions(2);
  start_leader();
  mesh_.get_report(1).primary_caller_count = 100;
  for (const RelayId relay : {1, 2}) mesh_.get_report(relay).cpu_load = 0.45;
  run_for(kLoadReportInterval);
  EXPECT_THAT(count_relays(offer_calls(300), 0), testing::ElementsAre(Pair(2, 300)));
  run_for(kLoadReportInterval);
  EXPECT_THAT(count_relays(offer_calls(10), 0), testing::ElementsAre(Pair(1, 10)));
}

TEST_F(PlacementTest, GradualRiseOfTheLoadSaturatesARelayOnlyIfItExtrapolatesToFullLoad) {
  add_two_regions(2);
  start_leader();
  mesh_.get_report(2).cpu_load = 0.9;
  const auto report_load = [&](uint32_t caller_count, double load) {
    mesh_.get_report(1).primary_caller_count = caller_count;
    mesh_.get_report(1).cpu_load = load;
    run_for(kLoadReportInterval);
  };
  report_load(254, 0.43);
  report_load(333, 0.64);
  EXPECT_THAT(count_relays(offer_calls(50), 0), testing::ElementsAre(Pair(1, 50)));
  report_load(420, 0.84);
  EXPECT_THAT(count_relays(offer_calls(10), 0), testing::Not(testing::Contains(testing::Key(1))));
}

TEST_F(PlacementTest, BurstFillsExactlyTheCpuCapacityBeforeAnyCallerAttaches) {
  add_two_regions(2);
  start_leader();
  const uint64_t caller_cost = get_reserved_caller_cost(offer_calls(1).front());
  for (const RelayId relay : {1, 2, 3, 4}) mesh_.get_report(relay).cpu_capacity = 25 * caller_cost + caller_cost / 2;
  run_for(1s);
  EXPECT_EQ(offer_calls(300).size(), 49);
}

// K1165
TEST_F(PlacementTest, RateChangeGetsOnlyTheCpuThatAnAdmissionWould) {
  add_two_regions(1);
  start_leader();
  const auto change_video = [&](const CallRecord& record, uint32_t kbit_s) {
    return execute_request({.method = CallMethod::kPatch,
                            .call_name = record.call_name,
                            .rate_changes = {{.participant_id = "p1", .video_kbit_s = {{kbit_s, 0, 0}}}}});
  };
  for (const auto& [peer_region, callers_per_relay] : {std::pair("b", 1), {"a", 2}}) {
    const std::vector<CallRecord> records = offer_calls(2, "a", peer_region);
    const uint64_t cost = get_reserved_caller_cost(records.at(1));
    const uint64_t high_cost = get_reserved_caller_cost(change_video(records[0], 5000).record);
    mesh_.get_report(1).cpu_capacity = 2 * callers_per_relay * high_cost - 1;
    run_for(1s);
    EXPECT_EQ(change_video(records[1], 5000).error.code, "relay_capacity");
    EXPECT_EQ(service_->get_ledger().get_reservations().get_caller_cost(1), callers_per_relay * (cost + high_cost));
    EXPECT_EQ(change_video(records[1], 4000).outcome, CallOutcome::kOk);
    mesh_.get_report(1).cpu_capacity = 1;
    run_for(1s);
    EXPECT_EQ(change_video(records[1], 3000).outcome, CallOutcome::kOk);
    for (const bool is_drained : {true, false}) {
      service_->change_policy({{{PolicyScope::kRelay, "a-0"}, is_drained}}, [](const auto&) {});
      run_for(1s);
      EXPECT_EQ(change_video(records[1], 4000).error.code, "relay_capacity");
    }
    for (const CallRecord& record : records) execute_request({CallMethod::kDelete, record.call_name});
    mesh_.get_report(1).cpu_capacity.reset();
    run_for(1s);
  }
}

TEST_F(PlacementTest, RelaysThatAreDownOrCutOffFillTheUnusedSpares) {
  add_two_regions();
  mesh_.add_region("cut", 1);
  mesh_.add_region("never linked", 1);
  mesh_.link_regions("a", "cut", 5ms);
  start_leader();
  mesh_.set_running(2, false);
  mesh_.modify_trunks("a", "cut", [](LinkMeasurement& link) { link.usable = false; });
  run_for(1s);
  EXPECT_THAT(offer_calls(1).at(0).placement[0],
              testing::ElementsAre(1, AllOf(Ge(3), Le(4)), AllOf(Ge(3), Le(4)), 2, 5));
}

TEST_F(PlacementTest, BurstOnFrozenReportsFillsTheRegionThenItsNeighbourAndNoMore) {
  add_two_regions(2, 50);
  mesh_.add_region("too far", 1);
  mesh_.link_regions("a", "too far", 150ms);
  start_leader();
  const std::vector<CallRecord> records = offer_calls(500, "a", "a");
  ASSERT_THAT(records, SizeIs(100));
  for (size_t index = 0; index < records.size(); ++index)
    EXPECT_EQ(mesh_.get_region(records[index].placement[0].front()), index < 50 ? "a" : "b");
  for (RelayId relay = 1; relay <= 4; ++relay)
    EXPECT_EQ(service_->get_ledger().get_reservations().get_caller_count(relay), 50);
  execute_request({CallMethod::kDelete, records[0].call_name});
  EXPECT_THAT(offer_calls(5, "a", "a"), SizeIs(1));
}

TEST_F(PlacementTest, CallersThatFailedOverCountAgainstTheirNewRelay) {
  mesh_.add_region("a", 1, 100);
  mesh_.get_report(1).primary_caller_count = 80;
  start_leader();
  EXPECT_THAT(offer_calls(50, "a", "a"), SizeIs(10));
}

TEST_F(PlacementTest, RegionWithoutALiveRelayIsServedByItsNearestNeighbour) {
  add_two_regions();
  mesh_.add_region("near", 1);
  mesh_.link_regions("a", "near", 15ms);
  config_.links = {{.regions = {"no relays", "b"}, .delay = 20ms}};
  start_leader();
  for (RelayId relay : {1, 2}) mesh_.set_running(relay, false);
  run_for(1s);
  EXPECT_EQ(mesh_.get_region(offer_calls(1).at(0).placement[0].front()), "near");
  EXPECT_EQ(mesh_.get_region(offer_calls(1, "no relays", "near").at(0).placement[0].front()), "b");
  EXPECT_EQ(execute_request(make_put("typo", "a", "B")).error.code, "unknown_region");
}

// A default call reserves 92 kbit/s, and audio may take 75% of a link: 97 calls on 12 Mbit/s.
class LinkCapacityTest : public AdmissionFixture {
 protected:
  void SetUp() override { add_two_regions(); }

  void report_bottleneck(const std::string& from, const std::string& to, std::optional<double> mbit_s,
                         int trunk_count) {
    mesh_.modify_trunks(from, to, [&](LinkMeasurement& link) {
      link.capacity = mbit_s ? std::optional(DataRate::from_mbit_s(*mbit_s / trunk_count)) : std::nullopt;
      if (link.capacity) link.send_rate = *link.capacity;
    });
  }
};

TEST_F(LinkCapacityTest, CallsThatDoNotSendYetCountInEitherDirection) {
  report_bottleneck("b", "a", 12, 4);
  start_leader();
  const std::vector<CallRecord> records = offer_calls(400);
  EXPECT_THAT(records, SizeIs(97));
  run_for(1s);
  EXPECT_EQ(execute_request(make_put("reverse", "b", "a")).error.code, "link_capacity");
  EXPECT_THAT(offer_calls(10, "a", "a"), SizeIs(10));
  for (size_t index = 0; index < 7; ++index) execute_request({CallMethod::kDelete, records[index].call_name});
  run_for(kLoadReportInterval);
  EXPECT_THAT(offer_calls(400), SizeIs(7));
}

TEST_F(LinkCapacityTest, ConfiguredCapacityAppliesBeforeAnyMeasurement) {
  config_.links = {{.regions = {"b", "a"}, .capacity = DataRate::from_mbit_s(12)}};
  start_leader();
  EXPECT_THAT(offer_calls(400), SizeIs(97));
}

TEST_F(LinkCapacityTest, LossAndShedVideoAloneRefuseNothing) {
  mesh_.modify_trunks("a", "b", [](LinkMeasurement& link) {
    link.loss_fraction = 0.3;
    link.send_rate = DataRate::from_mbit_s(1);
    link.priority_limit = make_priority(Layer::kVideo0, 0);
  });
  start_leader();
  EXPECT_THAT(offer_calls(1000), SizeIs(1000));
}

TEST_F(LinkCapacityTest, DetoursAddTheirRoomAndTransitTakesIt) {
  mesh_.add_region("x", 1);
  mesh_.link_regions("a", "x", 20ms);
  mesh_.link_regions("x", "b", 20ms);
  report_bottleneck("a", "b", 12, 4);
  report_bottleneck("x", "b", 12, 2);
  start_leader();
  EXPECT_THAT(offer_calls(400), SizeIs(2 * 97));
  run_for(1s);
  // The remainders of both links add up to one more call.
  EXPECT_THAT(offer_calls(10, "x", "b"), SizeIs(1));
  EXPECT_THAT(offer_calls(10, "a", "x"), SizeIs(10));
}

TEST_F(LinkCapacityTest, DetourThroughADrainedRegionAddsNoCapacity) {
  mesh_.add_region("x", 1);
  mesh_.link_regions("a", "x", 20ms);
  mesh_.link_regions("x", "b", 20ms);
  mesh_.get_report(mesh_.get_relay_count()).draining = true;
  report_bottleneck("a", "b", 12, 4);
  start_leader();
  EXPECT_THAT(offer_calls(400), SizeIs(97));
}

TEST_F(LinkCapacityTest, BottleneckIsRememberedBrieflyAfterTrunksForgetIt) {
  report_bottleneck("a", "b", 12, 4);
  start_leader();
  offer_calls(200);
  report_bottleneck("a", "b", std::nullopt, 4);
  run_for(2s);
  EXPECT_THAT(offer_calls(10), SizeIs(0));
  run_for(2s);
  EXPECT_THAT(offer_calls(10), SizeIs(10));
}

TEST_F(LinkCapacityTest, BriefOverestimateAdmitsNothingButALastingRiseDoes) {
  report_bottleneck("a", "b", 12, 4);
  start_leader();
  offer_calls(200);
  mesh_.modify_trunks("a", "b", [](LinkMeasurement& link) { link.capacity = *link.capacity * 2; });
  run_for(2s);
  EXPECT_THAT(offer_calls(10), SizeIs(0));
  run_for(2s);
  EXPECT_THAT(offer_calls(10), SizeIs(10));
}

TEST_F(LinkCapacityTest, ReleasedAudioIsCreditedBeforeTheNextRefresh) {
  report_bottleneck("a", "b", 12, 4);
  start_leader();
  execute_request({CallMethod::kDelete, offer_calls(200).at(0).call_name});
  now_ += 20ms;
  EXPECT_THAT(offer_calls(10), SizeIs(1));
}

TEST_F(LinkCapacityTest, BriefUnderestimateDoesNotRefuseTheHeldLoadButALastingFallDoes) {
  start_leader();
  const std::vector<CallRecord> records = offer_calls(105);
  run_for(1s);
  report_bottleneck("a", "b", 3, 4);
  for (size_t index = 0; index < 50; ++index) execute_request({CallMethod::kDelete, records[index].call_name});
  run_for(8s);
  EXPECT_THAT(offer_calls(100), SizeIs(50 + 10));
  for (size_t index = 50; index < 100; ++index) execute_request({CallMethod::kDelete, records[index].call_name});
  run_for(3s);
  EXPECT_THAT(offer_calls(10), SizeIs(0));
}

TEST_F(LinkCapacityTest, HeldLoadIncludesTransit) {
  mesh_.add_region("c", 1);
  mesh_.link_regions("b", "c", 20ms);
  start_leader();
  offer_calls(105, "a", "c");
  run_for(1s);
  report_bottleneck("b", "c", 3, 2);
  run_for(1s);
  EXPECT_THAT(offer_calls(100, "a", "c"), SizeIs(10));
}

TEST_F(LinkCapacityTest, LastingSheddingOfAudioRefusesTheHeldLoad) {
  start_leader();
  offer_calls(400);
  run_for(1s);
  report_bottleneck("a", "b", 12, 4);
  mesh_.modify_trunks("a", "b", [](LinkMeasurement& link) { link.priority_limit = kEstablishedAudioLimit; });
  run_for(2s);
  EXPECT_THAT(offer_calls(1), SizeIs(1));
  run_for(2s);
  EXPECT_THAT(offer_calls(1), SizeIs(0));
}

TEST_F(LinkCapacityTest, CutLinkRefusesNothing) {
  report_bottleneck("a", "b", 0.1, 4);
  start_leader();
  for (const auto& [from, to] : {std::pair("a", "b"), std::pair("b", "a")}) {
    mesh_.modify_trunks(from, to, [](LinkMeasurement& link) { link.usable = false; });
  }
  run_for(1s);
  EXPECT_THAT(offer_calls(10), SizeIs(10));
}

}  // namespace
}  // namespace wovenline
