// The status changes that relays report for the event stream.
#include <gtest/gtest.h>

#include "mesh/memory_mesh.h"
#include "support/expected_failure.h"

namespace wovenline {
namespace {

class StatusChangeTest : public testing::Test {
 protected:
  // The first participant becomes degraded, because the second one's network fails.
  void degrade_first_caller() {
    mesh_.run_for(3s);
    mesh_.block_address(call_.second.address, 2s);
    ASSERT_TRUE(is_first_caller_degraded());
  }

  // By its newest change.
  bool is_first_caller_degraded() {
    for (const RelayId relay : {1, 2}) {
      for (const CallerStatusChange& change :
           mesh_.get_relay(relay).build_load_report(mesh_.get_time()).status_changes) {
        if (change.participant == 0) reasons_[mesh_.get_time() - change.age_ms * 1ms] = change.reason;
      }
    }
    return !reasons_.empty() && reasons_.rbegin()->second != StatusReason::kNone;
  }

  MemoryMesh mesh_{{{}, {}}};
  std::pair<MemoryMesh::Caller&, MemoryMesh::Caller&> call_ = mesh_.add_call(5);
  std::map<Instant, StatusReason> reasons_;
};

TEST_F(StatusChangeTest, HeartbeatThatAPausedRelayReadsLateKeepsItsTime) {
  mesh_.run_for(3s);
  const Instant pause_time = mesh_.get_time();
  mesh_.pause_relay(1, 6s);
  mesh_.run_for(6100ms);
  is_first_caller_degraded();
  ASSERT_FALSE(reasons_.empty());
  EXPECT_LT(reasons_.begin()->first - pause_time, 2s);
}

TEST(ReplacedInstanceStatusTest, ReturnFromAnOutageDegradesNobody) {
  MemoryMesh mesh{std::vector<RelayConfig>(3)};
  const auto [caller, peer] = mesh.add_call(5);
  mesh.run_for(3s);
  Instant return_time = kNever;
  // The first instance reaches its own relay before the others.
  mesh.filter = [&, address = caller.address](const MemoryMesh::Datagram& datagram) {
    const Duration delay = datagram.destination == mesh.get_address(1) || datagram.destination == address ? 0s : 3s;
    return mesh.get_time() - delay >= return_time || (datagram.source != address && datagram.destination != address);
  };
  const MemoryMesh::Caller& successor = mesh.add_caller(mesh.issue_ticket(5, 0, {3}, {2}));
  // The successor does not reach the first instance's relay.
  mesh.filter = [&, other = mesh.filter](MemoryMesh::Datagram& datagram) {
    return other(datagram) && (datagram.source != successor.address || datagram.destination != mesh.get_address(1));
  };
  mesh.run_for(14s);
  for (const RelayId relay : {1, 2, 3}) mesh.get_relay(relay).build_load_report();
  return_time = mesh.get_time();
  mesh.run_for(8s);
  ASSERT_EQ(caller.client->get_status_reason(), StatusReason::kReplaced);
  ASSERT_EQ(successor.client->get_status(), CallStatus::kConnected);
  for (const RelayId relay : {1, 2, 3}) {
    for (const CallerStatusChange& change : mesh.get_relay(relay).build_load_report().status_changes)
      EXPECT_EQ(change.reason, StatusReason::kNone) << relay;
  }
}

TEST(ReplacedInstanceStatusTest, ReturnFromASuspensionIsExpectedToDegradeTheParticipant) {
  MemoryMesh mesh{std::vector<RelayConfig>(3)};
  const auto [caller, peer] = mesh.add_call(5);
  mesh.run_for(3s);
  std::unique_ptr<Client> suspended_client = std::move(caller.client);
  const MemoryMesh::Caller& successor = mesh.add_caller(mesh.issue_ticket(5, 0, {3}, {2}));
  // The two instances have no relay in common.
  mesh.filter = [&, address = caller.address](const MemoryMesh::Datagram& datagram) {
    const bool is_to_first_relay = datagram.destination == mesh.get_address(1);
    return datagram.source == address ? is_to_first_relay : datagram.source != successor.address || !is_to_first_relay;
  };
  mesh.run_for(8s);
  mesh.get_relay(1).build_load_report();
  caller.client = std::move(suspended_client);
  mesh.run_for(8s);
  ASSERT_EQ(caller.client->get_status_reason(), StatusReason::kReplaced);
  ASSERT_EQ(successor.client->get_status(), CallStatus::kConnected);
  const std::vector<CallerStatusChange> changes = mesh.get_relay(1).build_load_report().status_changes;
  EXPECT_LE(changes.size(), 3);
  report_expected_failure(!changes.empty() && changes.back().reason != StatusReason::kNone,
                          "K1193: a replaced instance that resumes at another relay leaves its participant degraded");
}

TEST_F(StatusChangeTest, CloseEndsADegradation) {
  degrade_first_caller();
  mesh_.close_caller(call_.first);
  mesh_.run_for(100ms);
  EXPECT_FALSE(is_first_caller_degraded());
}

TEST_F(StatusChangeTest, HealthyOpeningEndsTheDegradationOfALostOne) {
  degrade_first_caller();
  call_.first.client.reset();
  call_.second.client.reset();
  mesh_.run_for(40s);
  EXPECT_TRUE(is_first_caller_degraded());
  mesh_.add_call(5);
  mesh_.run_for(3s);
  EXPECT_FALSE(is_first_caller_degraded());
}

// Only the control nodes know of the old status.
TEST_F(StatusChangeTest, HealthyOpeningOnAnotherRelayIsListedOnce) {
  degrade_first_caller();
  call_.first.client.reset();
  call_.second.client.reset();
  mesh_.run_for(40s);
  mesh_.add_caller(mesh_.issue_ticket(5, 0, {2}, {1}));
  mesh_.add_caller(mesh_.issue_ticket(5, 1, {1}, {2}));
  mesh_.run_for(3s);
  for (const int expected_count : {1, 0}) {
    const std::vector<ActiveCall> calls = mesh_.get_relay(2).build_load_report().active_calls;
    EXPECT_EQ(
        std::ranges::count_if(calls, [](const ActiveCall& call) { return call.is_opening && call.participant == 0; }),
        expected_count);
    mesh_.run_for(3s);
  }
}

// K1021. Its status can be in a later report, with a time before that of the listing.
TEST_F(StatusChangeTest, DegradedOpeningIsNotListedAsHealthy) {
  const MemoryMesh::Caller& offline_caller = mesh_.add_caller(mesh_.issue_ticket(6, 0, {1}, {2}));
  mesh_.block_address(offline_caller.address, 2s);
  mesh_.run_for(5s);
  const LoadReport report = mesh_.get_relay(1).build_load_report();
  ASSERT_TRUE(std::ranges::any_of(report.status_changes, [](const CallerStatusChange& change) {
    return change.call_id == 6 && change.reason == StatusReason::kNoRelay;
  }));
  for (const ActiveCall& call : report.active_calls) EXPECT_FALSE(call.call_id == 6 && call.is_opening);
}

}  // namespace
}  // namespace wovenline
