#include "clock/mesh_clock_fixture.h"

namespace wovenline {
namespace {

TEST_F(MeshClockTest, HealthyMeshIsTightAndMeasuresAsymmetry) {
  start_mesh({{0ms, 1ms}, {-1ms, 0ms}});
  run_for(1s);
  loss_fraction_ = 0.3;
  run_for(60s, [&] { expect_bounds(11ms); });
  EXPECT_NEAR(to_milliseconds(nodes_[0].clock->estimate_forward_delay(4, 165ms)) / 165, 0.75, 0.03);
  EXPECT_NEAR(to_milliseconds(nodes_[3].clock->estimate_forward_delay(1, 165ms)) / 165, 0.25, 0.03);
}

TEST_F(MeshClockTest, WallClocksAtTheirErrorLimitStayCorrect) {
  start_mesh({{5ms, -5ms, 5ms}, {-5ms, 5ms}});
  run_for(1s);
  run_for(200s, [&] { expect_bounds(25ms); });
}

TEST_F(MeshClockTest, IgnoresStepsOfOneRelayOneRegionOrAll) {
  start_mesh({{0ms, 0ms}, {0ms, 0ms}});
  run_for(1s);
  for (size_t stepped_count : {1, 2, 4}) {
    for (Duration step : std::initializer_list<Duration>{1h, -1h, 80ms, -80ms, 8ms}) {
      for (size_t index = 0; index < stepped_count; ++index) nodes_[index].wall_error = step;
      run_for(30s, [&] { expect_bounds(18ms); });
      for (Node& node : nodes_) node.wall_error = 0s;
      run_for(40s, [&] { expect_bounds(18ms); });
      expect_bounds(11ms);
    }
  }
}

TEST_F(MeshClockTest, NeverAcceptsLastingStepThatDistantNeighbourCannotSee) {
  start_mesh({{0ms}, {0ms}});
  run_for(1s);
  nodes_[0].wall_error = 30ms;
  run_for(1h, [&] { expect_bounds(185ms); });
}

TEST_F(MeshClockTest, OutvotesDriftingWallClock) {
  start_mesh({{0ms, 0ms, 0ms}});
  run_for(1s);
  for (Duration error_per_step : {1us, 10us}) {
    run_for(300s, [&] {
      nodes_[0].wall_error += error_per_step;
      expect_common_time();
    });
    expect_bounds(13ms);
  }
}

TEST_F(MeshClockTest, OutvotesWallClockThatIsWrongAtStartup) {
  start_mesh({{1h, 0ms}, {0ms, 0ms}});
  run_for(1s, [&] { expect_common_time(); });
  run_for(2s);
  run_for(200s, [&] { expect_bounds(13ms); });
}

TEST_F(MeshClockTest, RestartedRelayWithWrongWallClockIsReadyAfterOneRoundTrip) {
  start_mesh({{0ms, 0ms}});
  for (Duration error : std::initializer_list<Duration>{80ms, -1h, -kEpoch}) {
    run_for(5s);
    nodes_[1].wall_error = error;
    reboot_node(1);
    EXPECT_FALSE(get_error(nodes_[1]));
    run_for(10s, [&] { expect_bounds(13ms); });
  }
}

TEST_F(MeshClockTest, TieWidensUntilAWallClockIsCorrected) {
  // Both errors give the same timestamps, so the relays cannot tell which of them is right.
  for (const Duration error : {80ms, -80ms}) {
    nodes_.clear();
    start_mesh({{0ms, error}});
    run_for(1010ms);
    run_for(60s, [&] { expect_bounds(95ms); });
    nodes_[1].wall_error = 0ms;
    run_for(1990ms, [&] { expect_true_time(); });
    expect_bounds(11ms);
  }
}

TEST_F(MeshClockTest, OpposingLocalMajoritiesConverge) {
  start_mesh({{0h, 0h}, {0h, 0h}, {1h, 1h}, {1h, 1h}});
  run_for(15s);
  run_for(100s, [&] { expect_common_time(); });
  for (const Node& node : nodes_) {
    const Instant now = get_local_time(node);
    // Two hops of at most 125 ms, and the drift.
    EXPECT_LT(std::chrono::abs(node.clock->get_reading(now).value().get_estimate(now) - get_wall_time(nodes_.back())),
              310ms);
  }
  for (size_t index = 4; index < nodes_.size(); ++index) nodes_[index].wall_error = 0s;
  // The correction is a step of most wall clocks that region 2 sees, which is followed after two minutes.
  run_for(160s, [&] { expect_common_time(); });
  expect_bounds(11ms);
}

TEST_F(MeshClockTest, SlewIsCoveredByHoldoverAndThenByTheKernelsBound) {
  start_mesh({{0ms}, {0ms, 0ms}});
  run_for(2s);
  Duration slew{};
  const auto continue_slew = [&](Duration max_width) {
    slew = std::min<Duration>(slew + 800us, 70ms);
    for (size_t index : {1, 2}) {
      nodes_[index].wall_error = -slew;
      nodes_[index].ntp_error_bound = slew + 2ms;
    }
    expect_bounds(max_width);
  };
  run_for(30s, [&] { continue_slew(17ms); });
  run_for(20min, [&] { continue_slew(145ms); });
}

TEST_F(MeshClockTest, FollowsCorrectionOfAllWallClocksWithoutDisagreement) {
  start_mesh({{0ms, 0ms}, {0ms, 0ms}, {0ms}});
  run_for(5s);
  for (Node& node : nodes_) node.wall_error = -80ms;
  run_for(170s, [&] { expect_common_time(); });
  expect_bounds(11ms, -80ms);
}

TEST_F(MeshClockTest, RelayWithoutAnswersIsReadyAfterTimeoutAndFollowsCorrection) {
  start_mesh({{0ms}});
  run_for(500ms);
  EXPECT_FALSE(get_error(nodes_[0]));
  run_for(510ms);
  nodes_[0].wall_error = 1h;
  run_for(100s, [&] { expect_bounds(32ms); });
  run_for(30s);
  expect_bounds(11ms, 1h);
}

TEST_F(MeshClockTest, DistantRelayCoversASmallSharedStepThatItsWallClockMisses) {
  westward_delay_ = eastward_delay_;
  start_mesh({{0ms, 0ms}, {0ms, 0ms}, {0ms}});
  run_for(10s);
  for (size_t index = 0; index < 4; ++index) nodes_[index].wall_error = -100ms;
  run_for(160s, [&] { expect_common_time(); });
  run_for(100s, [&] { expect_bounds(115ms, -100ms); });
  EXPECT_TRUE(get_error(nodes_[4]).value().contains(0ms));
}

TEST_F(MeshClockTest, DistantRelayStopsCoveringASharedStepThatIsUndone) {
  westward_delay_ = eastward_delay_;
  start_mesh({{0ms, 0ms}, {0ms, 0ms}, {0ms}});
  for (const Duration error : {0ms, -100ms}) {
    for (size_t index = 0; index < 4; ++index) nodes_[index].wall_error = error;
    run_for(130s);
  }
  for (Node& node : nodes_) node.wall_error = 0ms;
  run_for(10s);
  expect_bounds(11ms);
}

TEST(MeshClockInputTest, SingleRelayIsReadyAtOnceAndIgnoresRandomProbes) {
  MeshClock clock({.expects_neighbours = false}, Instant{}, MeshTime{kEpoch});
  SeededEntropy entropy(1);
  for (size_t index = 0; index < 10'000; ++index) {
    ByteVector probe(index % 50);
    entropy.fill_bytes(probe);
    clock.receive_probe(Instant{}, 1, probe);
    ASSERT_EQ(clock.get_reading(Instant{}).value().offset, kEpoch);
  }
}

TEST_F(MeshClockTest, OutvotedRelayKeepsTheMajoritysTimeInIsolation) {
  start_mesh({{0ms, 0ms, 0ms}});
  run_for(5s);
  run_for(100s, [&] { nodes_[2].wall_error += 35us; });
  expect_bounds(15ms);
  cut_links_ = {{0, 2}, {1, 2}};
  run_for(60s, [&] { expect_bounds(30ms); });
  run_for(100s, [&] { nodes_[2].wall_error -= 35us; });
  run_for(1s);
  expect_bounds(11ms);
}

}  // namespace
}  // namespace wovenline
