// The defences against false clocks must not cost correct relays their precision.
#include "clock/mesh_clock_fixture.h"

namespace wovenline {
namespace {

TEST_F(MeshClockTest, OutvotesDriftingWallClockBesideDistantNeighbours) {
  start_mesh({{0ms, 0ms}, {0ms, 0ms, 1ms, -1ms}, {0ms}});
  // Relay 3 has no neighbour whose interval covers both times.
  cut_links_ = {{0, 3}, {1, 3}, {3, 6}};
  run_for(10s);
  run_for(80s, [&] {
    nodes_[2].wall_error += 5us;
    expect_common_time();
    for (const Node& node : nodes_) ASSERT_LE(get_error(node).value().get_width(), 25ms);
  });
  run_for(20s, [&] { expect_bounds(13ms); });
}

TEST_F(MeshClockTest, TieBesideADistantNeighbourCoversJustBothTimes) {
  start_mesh({{0ms}, {0ms, 0ms}});
  run_for(10s);
  run_for(40s, [&] { nodes_[2].wall_error += 5us; });
  run_for(20s, [&] { expect_bounds(33ms); });
}

TEST_F(MeshClockTest, OutvotedKernelDoesNotConfirmItselfAfterAReboot) {
  start_mesh({{0ms}, {0ms, 0ms, 0ms}});
  nodes_[1].ntp_error_bound = 8ms;
  run_for(10s);
  run_for(80s, [&] { nodes_[1].wall_error += 5us; });
  cut_links_ = {{1, 2}, {1, 3}};
  reboot_node(1);
  run_for(30s, [&] { expect_true_time(); });
  expect_bounds(182ms);
}

class ImpreciseRegionTest : public MeshClockTest {
 protected:
  // Relay 1 is 100 ms ahead, and its kernel says so.
  ImpreciseRegionTest() {
    nodes_.push_back({.region = 0});
    nodes_.push_back({.region = 1, .wall_error = 100ms, .ntp_error_bound = 105ms});
    for (size_t index : {0, 1}) reboot_node(index);
    run_for(10s);
  }
};

TEST_F(ImpreciseRegionTest, RelayBelievesAClockThatWasCorrectedDuringItsReboot) {
  are_regions_connected_ = false;
  restart_node(0, save_state(0));
  set_wall_error(1, 0ms);
  are_regions_connected_ = true;
  reboot_node(1);
  run_for(5s, [&] { expect_true_time(); });
  expect_bounds(11ms);
}

TEST_F(ImpreciseRegionTest, RelayDistrustsAClockOutsideItsEarlierBound) {
  nodes_[1].wall_error = -20ms;
  nodes_[1].ntp_error_bound = 2ms;
  reboot_node(1);
  run_for(60s, [&] { expect_true_time(); });
  expect_bounds(182ms);
}

TEST_F(ImpreciseRegionTest, RelayBelievesItsClockAfterItsNeighboursWasCorrected) {
  are_regions_connected_ = false;
  run_for(1s);
  set_wall_error(1, 0ms);
  run_for(5s);
  are_regions_connected_ = true;
  reboot_node(0);
  run_for(5s, [&] { expect_true_time(); });
  expect_bounds(11ms);
}

TEST(MeshClockInputTest, RestoresAReleasedStateWithAStepAndABaseline) {
  const int64_t offset_us = kEpoch.count();
  ByteVector state(91);
  ByteWriter writer(state);
  const auto write_integers = [&](std::initializer_list<int64_t> values) {
    for (const int64_t value : values) writer.write<int64_t>(value);
  };
  write_integers({offset_us + 78'000, offset_us + 82'000, 9'000'000});
  writer.write<uint8_t>(1);
  write_integers({offset_us - 2000, offset_us + 2000, 5'000'000, 80'000, 6'000'000});
  writer.write<uint16_t>(7);
  write_integers({-40'000, 120'000, 9'000'000});
  ASSERT_EQ(writer.get_size(), state.size());

  const MeshClock clock({.saved_state = state}, Instant{10s}, MeshTime{});
  EXPECT_TRUE(clock.get_reading(Instant{10s}).value().get_bounds(Instant{10s}).contains(MeshTime{kEpoch + 10s}));
  EXPECT_EQ(clock.save_state(), state);
}

}  // namespace
}  // namespace wovenline
