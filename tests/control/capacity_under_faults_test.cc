// Reservations through outages, removals and restarts. A link of 3 Mbit/s holds 24 default calls.
#include "admission_fixture.h"

namespace wovenline {
namespace {

using testing::SizeIs;

class CapacityUnderFaultsTest : public AdmissionFixture {
 protected:
  void limit_link(const std::string& first, const std::string& second) {
    config_.links.push_back({.regions = {first, second}, .capacity = DataRate::from_mbit_s(3)});
  }

  void cut_link(const std::string& first, const std::string& second) {
    const auto cut_trunk = [](LinkMeasurement& link) { link = {.neighbour = link.neighbour}; };
    mesh_.modify_trunks(first, second, cut_trunk);
    mesh_.modify_trunks(second, first, cut_trunk);
    run_for(1s);
  }

  // The reports arrive before the ledger is loaded.
  void restart_leader() {
    service_.emplace(config_, now_, entropy_);
    run_for(3s);
    for (const ByteVector& batch : log_) ASSERT_TRUE(service_->apply_batch(batch));
    service_->become_leader(now_);
  }

  void add_full_region_with_two_neighbours() {
    mesh_.add_region("a", 1, 2);
    mesh_.add_region("b", 1);
    mesh_.add_region("c", 1);
    mesh_.link_regions("a", "b", 10ms);
    mesh_.link_regions("b", "c", 10ms);
    limit_link("a", "b");
  }
};

TEST_F(CapacityUnderFaultsTest, ConfiguredCapacityAppliesDuringAnOutage) {
  add_two_regions();
  mesh_.add_region("c", 1);
  mesh_.link_regions("b", "c", 10ms);
  limit_link("a", "b");
  start_leader();
  offer_calls(10, "a", "c");
  cut_link("a", "b");
  EXPECT_THAT(offer_calls(10), SizeIs(10));
  run_for(1s);
  EXPECT_THAT(offer_calls(50, "a", "c"), SizeIs(4));
  EXPECT_THAT(offer_calls(50), SizeIs(0));
}

TEST_F(CapacityUnderFaultsTest, ConfiguredCapacityAppliesBehindAnotherLinksOutage) {
  add_two_regions();
  mesh_.add_region("c", 1);
  mesh_.link_regions("b", "c", 10ms);
  mesh_.get_report(1).linked_regions = {"b"};
  limit_link("b", "c");
  start_leader();
  cut_link("a", "b");
  EXPECT_THAT(offer_calls(50, "a", "c"), SizeIs(24));
}

TEST_F(CapacityUnderFaultsTest, ConfiguredCapacityAppliesToAPathWithSeveralCutLinks) {
  const std::vector<std::string> regions{"a", "b", "c", "d", "e", "f"};
  for (const std::string& region : regions) mesh_.add_region(region, 1);
  for (size_t index = 1; index < regions.size(); ++index) {
    mesh_.link_regions(regions[index - 1], regions[index], 45ms);
    limit_link(regions[index - 1], regions[index]);
  }
  start_leader();
  for (size_t index = 1; index < regions.size(); ++index) {
    cut_link(regions[index - 1], regions[index]);
    EXPECT_EQ(offer_calls(50, "a", "f").size(), index == 1 ? 24 : 0) << index << " cut links";
  }
}

TEST_F(CapacityUnderFaultsTest, ConfiguredCapacityAppliesToAVeryLongLink) {
  add_two_regions();
  for (const auto& [from, to] : {std::pair("a", "b"), std::pair("b", "a")})
    mesh_.modify_trunks(from, to, [](LinkMeasurement& link) { link.delay = 310ms; });
  limit_link("a", "b");
  start_leader();
  EXPECT_THAT(offer_calls(50), SizeIs(24));
}

TEST_F(CapacityUnderFaultsTest, ConfiguredCapacityAppliesToAVeryLongChainOfLinks) {
  for (const char* region : {"a", "b", "middle"}) mesh_.add_region(region, 2);
  for (const char* region : {"a", "b"}) mesh_.link_regions(region, "middle", 155ms);
  limit_link("a", "middle");
  start_leader();
  EXPECT_THAT(offer_calls(50), SizeIs(24));
  run_for(1s);
  EXPECT_THAT(offer_calls(50), SizeIs(0));
}

TEST_F(CapacityUnderFaultsTest, CallsOfARemovedRelayKeepTheirReservations) {
  add_two_regions();
  limit_link("a", "b");
  start_leader();
  const CallRecord record = offer_calls(24).at(0);
  const RelayId relay = record.placement[0].front();
  mesh_.set_running(relay, false);
  run_for(3s);
  service_->remove_relay(now_, relay, [](const CallReply& reply) { EXPECT_EQ(reply.outcome, CallOutcome::kDeleted); });
  EXPECT_THAT(offer_calls(50), SizeIs(0));
  const CallRequest patch{.method = CallMethod::kPatch, .call_name = record.call_name, .rate_changes = {{"p1", 500}}};
  EXPECT_EQ(execute_request(patch).error.code, "link_capacity");
}

TEST_F(CapacityUnderFaultsTest, SpilledCallersTakeNoDetour) {
  add_full_region_with_two_neighbours();
  mesh_.link_regions("a", "c", 100ms);
  start_leader();
  // Each of the other calls has two callers on the link.
  EXPECT_THAT(offer_calls(50, "a", "a"), SizeIs(1 + 12));
  run_for(1s);
  EXPECT_EQ(execute_request(make_put("next", "a", "a")).error.code, "link_capacity");
}

TEST_F(CapacityUnderFaultsTest, CallersSpillToTheNextNeighbourWhenALinkIsFull) {
  add_full_region_with_two_neighbours();
  mesh_.link_regions("a", "c", 20ms);
  start_leader();
  EXPECT_THAT(offer_calls(50, "a", "a"), SizeIs(50));
  EXPECT_EQ(service_->get_ledger().get_reservations().get_caller_count(2), 24);
}

TEST_F(CapacityUnderFaultsTest, RingingCallsDoNotHideCallersThatMovedIn) {
  mesh_.add_region("a", 1, 30);
  mesh_.get_report(1).primary_caller_count = mesh_.get_report(1).moved_caller_count = 20;
  start_leader();
  EXPECT_THAT(offer_calls(50, "a", "a"), SizeIs(5));
  run_for(1s);
  EXPECT_THAT(offer_calls(50, "a", "a"), SizeIs(0));
}

TEST_F(CapacityUnderFaultsTest, RestartedLeaderCountsAttachedCallersOnce) {
  mesh_.add_region("a", 1, 100);
  start_leader();
  offer_calls(30, "a", "a");
  mesh_.get_report(1).primary_caller_count = 60;
  restart_leader();
  EXPECT_THAT(offer_calls(50, "a", "a"), SizeIs(20));
}

TEST_F(CapacityUnderFaultsTest, RestartedLeaderServesADeadRegionFromItsNearestNeighbourOrThePeersRegion) {
  for (const char* region : {"a", "far", "near", "peer"}) mesh_.add_region(region, 1);
  start_leader();
  mesh_.set_running(1, false);
  restart_leader();
  EXPECT_EQ(offer_calls(1, "a", "peer").at(0).placement[0].front(), 4);
  EXPECT_THAT(offer_calls(1, "a", "a"), SizeIs(1));
  mesh_.get_report(2).former_neighbours = {{1, 90ms}};
  mesh_.get_report(3).former_neighbours = {{1, 10ms}};
  run_for(1s);
  EXPECT_EQ(offer_calls(1, "a", "peer").at(0).placement[0].front(), 3);
}

}  // namespace
}  // namespace wovenline
