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

// A known issue. Only the relay that has seen the timeout knows of the old status.
TEST_F(StatusChangeTest, HealthyOpeningOnAnotherRelayIsExpectedToLeaveTheDegradationOfALostOne) {
  degrade_first_caller();
  call_.first.client.reset();
  call_.second.client.reset();
  mesh_.run_for(40s);
  mesh_.add_caller(mesh_.issue_ticket(5, 0, {2}, {1}));
  mesh_.add_caller(mesh_.issue_ticket(5, 1, {1}, {2}));
  mesh_.run_for(3s);
  report_expected_failure(is_first_caller_degraded(),
                          "a participant stays degraded if both callers die and reopen on other relays");
  EXPECT_LE(reasons_.size(), 3);
}

}  // namespace
}  // namespace wovenline
