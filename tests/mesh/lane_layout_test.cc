#include "relay/lane_layout.h"

#include <gtest/gtest.h>

#include <set>

namespace wovenline {
namespace {

LaneLayout make_layout(RelayId id, size_t lanes_per_trunk = 0) {
  return LaneLayout({.self = {.id = id}, .worker_count = 24, .lanes_per_trunk = lanes_per_trunk});
}

TEST(LaneLayoutTest, LaneCountFollowsTheLoadWithHysteresis) {
  uint8_t lane_count = 1;
  for (const auto& [mbit_s, expected] : std::vector<std::pair<double, int>>{
           {0, 1}, {200, 1}, {500, 3}, {200, 3}, {3000, 24}, {1e6, 24}, {1500, 24}, {50, 1}}) {
    lane_count = make_layout(1).choose_lane_count(lane_count, 24, DataRate::from_mbit_s(mbit_s), {});
    EXPECT_EQ(lane_count, expected) << mbit_s << " Mbit/s";
  }
  EXPECT_EQ(make_layout(1, 4).choose_lane_count(1, 4, {}, {}), 4);
}

TEST(LaneLayoutTest, CallStaysOnItsWorkerAtBothEndsOfATrunkWithAllLanes) {
  for (int steering_byte = 0; steering_byte < 256; ++steering_byte) {
    const uint8_t lane_index = make_layout(5).choose_lane(77, 24, steering_byte);
    EXPECT_EQ(make_layout(5).get_lane_worker(77, lane_index), steering_byte % 24);
    EXPECT_EQ(make_layout(77).get_lane_worker(5, lane_index), steering_byte % 24);
  }
}

TEST(LaneLayoutTest, TrunksOfOnePlaneAreSpreadOverTheWorkers) {
  std::multiset<size_t> owners;
  for (RelayId neighbour = 9; neighbour < 320; neighbour += 8)
    owners.insert(make_layout(1).get_lane_worker(neighbour, 0));
  for (const size_t owner : owners) EXPECT_LE(owners.count(owner), 5);
}

}  // namespace
}  // namespace wovenline
