// Restarts, reboots and first starts with wrong wall clocks.
#include "clock/mesh_clock_fixture.h"

namespace wovenline {
namespace {

constexpr std::array<Duration, 10> kWallClockErrors{8ms, -8ms, 30ms, -30ms, 120ms, -120ms, 300ms, -300ms, 1h, -1h};

TEST_F(MeshClockTest, AllRelaysRestartWithWrongWallClocksAndOtherRoutes) {
  start_mesh({{0ms}, {0ms, 0ms}});
  for (Duration error : kWallClockErrors) {
    run_for(10s, [&] { expect_true_time(); });
    const std::array states{save_state(0), save_state(1), save_state(2)};
    run_for(kClockStateInterval);
    std::swap(eastward_delay_, westward_delay_);
    for (size_t index = 0; index < nodes_.size(); ++index) {
      nodes_[index].wall_error = index == 0 ? error : -error;
      restart_node(index, states[index]);
    }
    run_for(500ms, [&] { expect_true_time(); });
    run_for(10s, [&] { expect_bounds(15ms); });
    for (Node& node : nodes_) node.wall_error = 0s;
  }
}

TEST_F(MeshClockTest, RegionRebootsWithWrongWallClocks) {
  start_mesh({{0ms}, {0ms, 0ms}});
  for (Duration error : kWallClockErrors) {
    run_for(30s, [&] { expect_true_time(); });
    expect_bounds(11ms);
    for (size_t index : {1, 2}) nodes_[index].wall_error = error;
    for (size_t index : {1, 2}) reboot_node(index);
    run_for(3s, [&] { expect_true_time(); });
    // The round trip with its jitter, and the neighbour's own width.
    run_for(150s, [&] { expect_bounds(std::min<Duration>(182ms, 4 * std::chrono::abs(error) + 30ms)); });
    for (Node& node : nodes_) node.wall_error = 0s;
  }
}

TEST_F(MeshClockTest, RegionRebootsWithUnsynchronizedKernels) {
  start_mesh({{0ms}, {0ms, 0ms}});
  for (Duration error : kWallClockErrors) {
    run_for(30s, [&] { expect_true_time(); });
    expect_bounds(11ms);
    for (size_t index : {1, 2}) set_wall_error(index, error);
    for (size_t index : {1, 2}) reboot_node(index);
    run_for(3s, [&] { expect_true_time(); });
    // The round trip with its jitter, and the neighbour's own width.
    run_for(150s, [&] { expect_bounds(182ms); });
    for (size_t index : {1, 2}) set_wall_error(index, 0s);
  }
}

TEST_F(MeshClockTest, RebootDuringRouteChangeKeepsTrueTime) {
  start_mesh({{0ms}, {0ms}});
  for (const auto& [eastward, westward] : {std::pair{330ms, 3ms}, {3ms, 330ms}, {40ms, 120ms}, {330ms, 330ms}}) {
    for (Duration error : std::initializer_list<Duration>{0ms, 25ms, -25ms, 300ms, -300ms}) {
      run_for(60s, [&] { expect_true_time(); });
      expect_bounds(11ms);
      eastward_delay_ = eastward;
      westward_delay_ = westward;
      nodes_[1].wall_error = error;
      reboot_node(1);
      run_for(30s, [&] { expect_true_time(); });
      eastward_delay_ = 120ms;
      westward_delay_ = 40ms;
      nodes_[1].wall_error = 0s;
    }
  }
}

TEST_F(MeshClockTest, RouteChangeShortlyBeforeRebootCostsNoPrecision) {
  start_mesh({{0ms}, {0ms}});
  run_for(12s);
  eastward_delay_ = 300ms;
  run_for(5s);
  reboot_node(1);
  run_for(10s, [&] { expect_true_time(); });
  expect_bounds(11ms);
}

TEST_F(MeshClockTest, BaselineFromBeforeARouteChangeDoesNotConfirmAnErrorOfTheSameSize) {
  start_mesh({{0ms}, {0ms}});
  run_for(12s);
  eastward_delay_ += 180ms;
  westward_delay_ += 180ms;
  run_for(4s);
  nodes_[1].wall_error = -180ms;
  reboot_node(1);
  run_for(20s, [&] { expect_true_time(); });
  nodes_[1].wall_error = 0ms;
  run_for(3s);
  expect_bounds(11ms);
}

TEST_F(MeshClockTest, WidthsDoNotAddUpOverRebootsOfDistantRelays) {
  start_mesh({{0ms}, {0ms}});
  for (size_t count = 0; count < 10; ++count) {
    run_for(6s, [&] { expect_true_time(); });
    expect_bounds(16ms);
    reboot_node(count % 2);
  }
}

TEST_F(MeshClockTest, CorrectRelayRebootsBesideImpreciseNeighbour) {
  start_mesh({{0ms}, {0ms}});
  run_for(10s);
  nodes_[1].wall_error = 100ms;
  reboot_node(1);
  run_for(10s);
  reboot_node(0);
  run_for(30s, [&] { expect_true_time(); });
  EXPECT_LT(get_error(nodes_[0]).value().get_width(), 20ms);
}

TEST_F(MeshClockTest, FirstStartClaimsNoLessErrorThanTheKernel) {
  nodes_.push_back({.region = 0});
  nodes_.push_back({.region = 1, .wall_error = -70ms, .ntp_error_bound = 72ms});
  for (size_t index : {0, 1}) reboot_node(index);
  run_for(1s);
  run_for(60s, [&] { expect_bounds(145ms); });
  EXPECT_GE(get_error(nodes_[1]).value().get_width(), 144ms);
}

TEST_F(MeshClockTest, RegionThatRebootsInIsolationProvesNothingUntilItIsConnected) {
  start_mesh({{0ms}, {0ms, 0ms}});
  run_for(10s);
  are_regions_connected_ = false;
  for (size_t index : {1, 2}) set_wall_error(index, -30ms);
  for (size_t index : {1, 2}) reboot_node(index);
  run_for(30s, [&] { ASSERT_FALSE(get_error(nodes_[1]) || get_error(nodes_[2])); });
  are_regions_connected_ = true;
  run_for(2s);
  run_for(200s, [&] { expect_bounds(182ms); });
}

TEST_F(MeshClockTest, ProofSpreadsOverSeveralHopsAndOutlivesItsKernel) {
  start_mesh({{0ms}, {0ms}, {0ms}});
  for (size_t index : {2, 1, 0}) {
    set_wall_error(index, 60ms * (static_cast<int>(index) + 1));
    reboot_node(index);
    if (index == 1) reboot_node(2);
    run_for(3s, [&] { expect_true_time(); });
    expect_bounds(index == 0 ? 700ms : 355ms);
  }
  run_for(300s, [&] { expect_bounds(760ms); });
}

TEST_F(MeshClockTest, MeshWithoutNtpSharesAnEstimateAndProvesNothing) {
  for (const Duration error : std::initializer_list<Duration>{-1h, 20ms, 1h}) {
    nodes_.push_back({.region = static_cast<int>(nodes_.size()), .wall_error = error, .ntp_error_bound = {}});
  }
  for (size_t index : {0, 1, 2}) reboot_node(index);
  run_for(3s);
  run_for(10min, [&] {
    for (const Node& node : nodes_) {
      const Instant now = get_local_time(node);
      const MeshClockReading reading = node.clock->get_reading(now).value();
      ASSERT_FALSE(reading.is_proven);
      // Two hops of at most 125 ms, and the drift.
      const MeshTime latest_wall_time = get_wall_time(nodes_[2]);
      ASSERT_LT(std::chrono::abs(reading.get_estimate(now) - latest_wall_time), 310ms);
      ASSERT_LT(std::chrono::abs(reading.get_ticket_time(now) - get_wall_time(node)), 1ms);
    }
  });
}

TEST_F(MeshClockTest, SecondStepIntoAWideIntervalIsNotTrusted) {
  start_mesh({{0ms}, {0ms}});
  run_for(5s);
  nodes_[0].wall_error = 1h;
  run_for(600s);
  nodes_[0].wall_error = 20ms;
  run_for(60s, [&] { expect_true_time(); });
  nodes_[0].wall_error = 0ms;
  run_for(30s, [&] { expect_true_time(); });
  expect_bounds(11ms);
}

TEST_F(MeshClockTest, NewRelayInANewRegionTrustsItsWallClock) {
  start_mesh({{0ms, 0ms}});
  run_for(10s);
  nodes_.push_back({.region = 1});
  reboot_node(2);
  run_for(1250ms, [&] { expect_true_time(); });
  expect_bounds(11ms);
}

TEST_F(MeshClockTest, NewRelayWaitsForNtpBesideSynchronizedNeighbours) {
  start_mesh({{0ms}});
  nodes_[0].ntp_error_bound = 2ms;
  nodes_.push_back({.region = 0, .ntp_error_bound = 2ms});
  reboot_node(1);
  run_for(10s);
  nodes_.push_back({.region = 1, .wall_error = 30ms, .ntp_error_bound = {}});
  reboot_node(2);
  run_for(300s, [&] { expect_true_time(); });
  nodes_[2].wall_error = 0ms;
  nodes_[2].ntp_error_bound = 2ms;
  run_for(2s);
  expect_bounds(11ms);
}

TEST_F(MeshClockTest, DistantRelayThatLosesNtpCoversItsDrift) {
  start_mesh({{0ms}, {0ms}});
  for (Node& node : nodes_) node.ntp_error_bound = 2ms;
  run_for(10s);
  nodes_[1].ntp_error_bound.reset();
  nodes_[1].has_drifting_wall_clock = true;
  run_for(1h, [&] { expect_bounds(185ms); });
  nodes_[1].ntp_error_bound = 2ms;
  nodes_[1].has_drifting_wall_clock = false;
  nodes_[1].wall_error = 0ms;
  run_for(3s, [&] { expect_true_time(); });
  expect_bounds(11ms);
}

TEST_F(MeshClockTest, RelayThatJoinsLateWaitsForTheNeighbourWithItsBaseline) {
  cut_links_ = {{0, 2}};
  start_mesh({{0ms, 0ms}, {0ms}});
  run_for(30s);
  cut_links_ = {{0, 2}, {1, 2}};
  nodes_[2].wall_error = 30ms;
  reboot_node(2);
  run_for(5s);
  cut_links_ = {{1, 2}};
  for (int step = 0; step < 300 && !nodes_[2].clock->is_proven(); ++step) run_for(10ms);
  run_for(500ms);
  cut_links_ = {};
  run_for(30s, [&] { expect_true_time(); });
  expect_bounds(182ms);
}

TEST_F(MeshClockTest, OneProbeThatMatchesTheBaselineByChanceConfirmsNothing) {
  start_mesh({{0ms}, {0ms}});
  run_for(10s);
  nodes_[1].wall_error = -35ms;
  westward_delay_ = 5ms;
  eastward_delay_ = 330ms;
  reboot_node(1);
  for (Duration delay : {330ms, 330ms, 155ms, 120ms, 120ms}) {
    eastward_delay_ = delay;
    run_for(1s, [&] { expect_true_time(); });
  }
  expect_bounds(182ms);
}

TEST_F(MeshClockTest, TwoWrongRebootsKeepTrueTime) {
  start_mesh({{0ms}, {0ms}});
  for (size_t index : {1, 0}) {
    run_for(10s, [&] { expect_true_time(); });
    nodes_[index].wall_error = index == 0 ? 60ms : -60ms;
    reboot_node(index);
  }
  run_for(300s, [&] { expect_true_time(); });
  expect_bounds(270ms);
}

TEST_F(MeshClockTest, RegionThatRebootedInIsolationJoinsTheOlderScale) {
  start_mesh({{0ms}, {0ms, 0ms}});
  run_for(10s);
  are_regions_connected_ = false;
  for (size_t index : {1, 2}) nodes_[index].wall_error = -30ms;
  for (size_t index : {1, 2}) reboot_node(index);
  run_for(30s);
  are_regions_connected_ = true;
  run_for(2s);
  run_for(200s, [&] { expect_bounds(182ms); });
}

TEST_F(MeshClockTest, PartitionThatFollowedItsWrongWallClocksIsNotMistakenForTheOldScale) {
  start_mesh({{0ms}, {0ms, 0ms}});
  run_for(10s);
  are_regions_connected_ = false;
  for (size_t index : {1, 2}) nodes_[index].wall_error = -30ms;
  run_for(200s);
  are_regions_connected_ = true;
  run_for(2s);
  run_for(300s, [&] { expect_common_time(); });
  expect_bounds(182ms);
}

TEST_F(MeshClockTest, NtpConfirmsWallClockAfterRouteChangeButNotAgainstUnchangedRoutes) {
  start_mesh({{0ms}, {0ms}});
  for (Node& node : nodes_) node.ntp_error_bound = 2ms;
  run_for(10s);
  eastward_delay_ = 330ms;
  reboot_node(1);
  run_for(30s);
  expect_bounds(11ms);
  nodes_[1].wall_error = 30ms;
  reboot_node(1);
  run_for(300s, [&] { expect_true_time(); });
  expect_bounds(182ms);
}

TEST(MeshClockInputTest, IgnoresTruncatedExpiredAndFutureStates) {
  const Instant save_time{1h};
  MeshClock first_clock({.expects_neighbours = false}, save_time, MeshTime{kEpoch});
  EXPECT_TRUE(first_clock.save_state().empty());
  first_clock.observe_wall_clock(save_time, MeshTime{kEpoch}, 2ms);
  const ByteVector state = first_clock.save_state();
  const auto is_restored = [&](const ByteVector& saved_state, Instant now) {
    const std::optional<MeshClockReading> reading =
        MeshClock({.saved_state = saved_state}, now, MeshTime{}).get_reading(now);
    return reading && reading->is_proven && reading->get_bounds(now).contains(MeshTime{kEpoch} + (now - save_time));
  };
  EXPECT_TRUE(is_restored(state, save_time + 2h));
  EXPECT_FALSE(is_restored(state, save_time + 3h));
  EXPECT_FALSE(is_restored(state, save_time - 1s));
  for (size_t size = 0; size < state.size(); ++size) {
    EXPECT_FALSE(is_restored({state.begin(), state.begin() + size}, save_time)) << size;
  }
}

TEST_F(MeshClockTest, OneLinkThatChangesByTheErrorDoesNotOutvoteUnchangedLinks) {
  start_mesh({{0ms, 0ms}, {0ms}});
  run_for(12s);
  nodes_[2].wall_error = -80ms;
  extra_delays_[{0, 2}] = 80ms;
  reboot_node(2);
  run_for(20s, [&] { expect_true_time(); });
  expect_bounds(182ms);
}

TEST_F(MeshClockTest, OneOfSeveralChangedLinksDoesNotConfirmAClock) {
  start_mesh({{0ms, 0ms, 0ms}, {0ms}});
  run_for(12s);
  nodes_[3].wall_error = -80ms;
  extra_delays_ = {{{0, 3}, 80ms}, {{1, 3}, 130ms}, {{2, 3}, 180ms}};
  reboot_node(3);
  run_for(20s, [&] { expect_true_time(); });
  expect_bounds(262ms);
}

TEST_F(MeshClockTest, OneUnchangedRoundTripAmongChangedLinksDoesNotBoundTheError) {
  start_mesh({{0ms, 0ms, 0ms}, {0ms}});
  run_for(12s);
  nodes_[3].wall_error = 100ms;
  eastward_delay_ -= 85ms;
  westward_delay_ += 85ms;
  extra_delays_ = {{{1, 3}, 50ms}, {{2, 3}, 70ms}};
  reboot_node(3);
  run_for(20s, [&] { expect_true_time(); });
  expect_bounds(182ms);
}

TEST_F(MeshClockTest, ClockThatStepsAfterARebootIsNotConfirmedByOneDirection) {
  start_mesh({{0ms}, {0ms}});
  run_for(12s);
  westward_delay_ += 300ms;
  reboot_node(1);
  run_for(1500ms);
  nodes_[1].wall_error = 300ms;
  run_for(20s, [&] { expect_true_time(); });
  nodes_[1].wall_error = 0ms;
  westward_delay_ -= 300ms;
  run_for(4s);
  expect_bounds(11ms);
}

}  // namespace
}  // namespace wovenline
