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

TEST_F(MeshClockTest, TimeScaleIdIsSharedOnlyByRelaysThatHaveComparedClocks) {
  const auto get_scale = [&](size_t index) { return nodes_[index].clock->get_time_scale(); };
  start_mesh({{0ms}, {0ms, 0ms}});
  run_for(10s);
  const TimeScaleId scale = get_scale(0);
  EXPECT_EQ(get_scale(1), scale);
  EXPECT_EQ(get_scale(2), scale);
  are_regions_connected_ = false;
  restart_node(0, save_state(0));
  for (size_t index : {1, 2}) reboot_node(index);
  run_for(10s);
  EXPECT_EQ(get_scale(0), scale);
  EXPECT_NE(get_scale(1), scale);
  EXPECT_EQ(get_scale(2), get_scale(1));
  are_regions_connected_ = true;
  run_for(3s);
  for (size_t index : {0, 1, 2}) EXPECT_EQ(get_scale(index), scale);
}

TEST_F(MeshClockTest, RelaysConnectedOnlyThroughTheFirstReleaseShareATimeScaleId) {
  const auto get_scale = [&](size_t index) { return nodes_[index].clock->get_time_scale(); };
  start_mesh({{0ms}, {0ms}, {0ms}});
  nodes_[1].omits_time_scale_id = true;
  run_for(10s);
  EXPECT_EQ(get_scale(0), get_scale(2));
  reboot_node(0);
  run_for(3s);
  EXPECT_EQ(get_scale(0), get_scale(2));
  are_regions_connected_ = false;
  reboot_node(0);
  run_for(3s);
  EXPECT_NE(get_scale(0), get_scale(2));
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
  for (int step = 0; step < 300 && nodes_[2].clock->get_time_scale() != nodes_[0].clock->get_time_scale(); ++step)
    run_for(10ms);
  run_for(500ms);
  cut_links_ = {};
  run_for(30s, [&] { expect_true_time(); });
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

TEST_F(MeshClockTest, RouteChangeShortlyBeforeRebootCostsLittlePrecision) {
  start_mesh({{0ms}, {0ms}});
  run_for(12s);
  eastward_delay_ = 300ms;
  run_for(5s);
  reboot_node(1);
  run_for(10s, [&] { expect_true_time(); });
  // Four probes leave up to the 5 ms of jitter in the baseline, which counts four times.
  expect_bounds(31ms);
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

TEST_F(MeshClockTest, TwoWrongRebootsEndWithOnePreciseRelay) {
  start_mesh({{0ms}, {0ms}});
  for (size_t index : {1, 0}) {
    run_for(10s, [&] { expect_true_time(); });
    nodes_[index].wall_error = index == 0 ? 60ms : -60ms;
    reboot_node(index);
  }
  run_for(300s, [&] { expect_common_time(); });
  EXPECT_LT(get_error(nodes_[0]).value().get_width() + get_error(nodes_[1]).value().get_width(), 195ms);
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
  run_for(200s, [&] { expect_true_time(); });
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
  nodes_.push_back({.region = 1, .wall_error = 30ms});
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
}

TEST(MeshClockInputTest, JoinsAnOlderScaleOnlyThroughAUsableInterval) {
  for (const Duration margin : {100ms, 800ms}) {
    MeshClock clock({.expects_neighbours = false}, Instant{}, MeshTime{kEpoch});
    std::array<uint8_t, kMaxClockProbeSize> buffer{};
    ByteWriter request(buffer);
    clock.write_probe(Instant{}, 1, request);
    ByteWriter reply(buffer);
    const ClockClaim claim{kEpoch + 1h, OffsetInterval::from_point(kEpoch + 1h).widen_by(margin), {}, 0, 0, 10min};
    write_clock_probe(reply, {.send_time = Instant{1ms}, .echo = ClockProbe::Echo{}, .claim = claim});
    clock.receive_probe(Instant{2ms}, 1, reply.get_written());
    EXPECT_EQ(clock.get_reading(Instant{2ms}).value().offset == kEpoch, margin == 800ms);
  }
}

TEST(MeshClockInputTest, IgnoresTruncatedExpiredAndFutureStates) {
  const Instant save_time{1h};
  const ByteVector state = MeshClock({.expects_neighbours = false}, save_time, MeshTime{kEpoch}).save_state(save_time);
  const auto is_restored = [&](const ByteVector& saved_state, Instant now) {
    const MeshClock clock({.expects_neighbours = false, .saved_state = saved_state}, now, MeshTime{});
    return clock.get_reading(now).value().get_bounds(Instant{}).get_midpoint() == MeshTime{kEpoch - 1h};
  };
  EXPECT_TRUE(is_restored(state, save_time + 9min));
  EXPECT_FALSE(is_restored(state, save_time + 11min));
  EXPECT_FALSE(is_restored(state, save_time - 1s));
  for (size_t size = 0; size < state.size(); ++size) {
    EXPECT_FALSE(is_restored({state.begin(), state.begin() + size}, save_time)) << size;
  }
}

}  // namespace
}  // namespace wovenline
