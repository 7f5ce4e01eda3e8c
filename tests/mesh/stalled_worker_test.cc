#include <gmock/gmock.h>

#include "mesh/memory_mesh.h"
#include "relay/lane_set.h"
#include "wire/packet.h"

namespace wovenline {
namespace {

constexpr size_t kWorkerCount = 4;

// The parameter is lanes_per_trunk. Two relays have no detour, and each caller reaches only its own relay.
class StalledWorkerTest : public testing::TestWithParam<size_t> {};

TEST_P(StalledWorkerTest, CallsOfTheOtherWorkersContinue) {
  for (size_t stalled_index = 0; stalled_index < kWorkerCount; ++stalled_index) {
    SCOPED_TRACE(stalled_index);
    const RelayConfig config{.worker_count = kWorkerCount, .lanes_per_trunk = GetParam()};
    MemoryMesh mesh({config, config});
    std::vector<std::pair<const MemoryMesh::Caller*, const MemoryMesh::Caller*>> flows;
    std::map<SocketAddress, RelayId> relay_by_caller;
    for (CallId call_id = 1; call_id <= kWorkerCount; ++call_id) {
      if (get_steering_byte(call_id) % kWorkerCount == stalled_index) continue;
      const auto [first, second] = mesh.add_call(call_id);
      flows.insert(flows.end(), {{&first, &second}, {&second, &first}});
      relay_by_caller.insert({{first.address, 1}, {second.address, 2}});
    }
    mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
      const auto caller = relay_by_caller.find(datagram.source);
      return caller == relay_by_caller.end() || datagram.destination == mesh.get_address(caller->second);
    };
    const auto count_missing_packets = [&] {
      std::vector<int64_t> counts;
      counts.reserve(flows.size());
      for (const auto& [sender, receiver] : flows)
        counts.push_back(sender->offered_counts[0] - std::ssize(receiver->deliveries[0]));
      return counts;
    };
    mesh.run_for(3s);
    const std::vector<int64_t> initial_counts = count_missing_packets();
    // Longer than the timeout that closes a lane.
    mesh.set_worker_stalled(1, stalled_index, true);
    mesh.run_for(10s);
    mesh.set_worker_stalled(1, stalled_index, false);
    mesh.run_for(3s);
    const std::vector<int64_t> counts = count_missing_packets();
    ASSERT_EQ(counts.size(), 2 * (kWorkerCount - 1));
    // 400 ms of audio.
    for (size_t index = 0; index < counts.size(); ++index)
      EXPECT_LE(counts[index] - initial_counts[index], 20) << index;
  }
}

INSTANTIATE_TEST_SUITE_P(LaneCounts, StalledWorkerTest, testing::Values(0, kWorkerCount));

class LaneSetTest : public testing::Test {
 protected:
  LaneSetTest() { lanes.record_handshake(Instant{0s}, {.key = {2, 0}, .lane_count = kWorkerCount}); }

  void report_lane(Duration time, uint8_t lane_index, bool is_usable, Duration delivery_time, double audio_kbit_s = 0) {
    const LinkMeasurement measurement{.neighbour = 2,
                                      .usable = is_usable,
                                      .round_trip_time = 20ms,
                                      .audio_rate = DataRate::from_kbit_s(audio_kbit_s)};
    lanes.record_measurement(Instant{time}, lane_index, measurement, Instant{delivery_time});
    lanes.select_lanes({});
  }

  const LaneLayout layout{{.self = {.id = 1}, .worker_count = kWorkerCount}};
  LaneSet lanes{layout, 2};
};

TEST_F(LaneSetTest, OnlyATrunkWithMediaNeedsASpareLane) {
  report_lane(1s, 0, true, 1s);
  EXPECT_EQ(lanes.get_needed_lanes(), 0b01);
  report_lane(2s, 0, true, 2s, 64);
  EXPECT_EQ(lanes.get_needed_lanes(), 0b11);
}

TEST_F(LaneSetTest, IdleTrunkOfABusyRelayHasTheLanesForAFailover) {
  report_lane(1s, 0, true, 1s);
  lanes.select_lanes({}, LaneLayout::choose_standby_lane_count(DataRate::from_mbit_s(250)));
  EXPECT_EQ(lanes.get_needed_lanes(), 0b111);
  lanes.select_lanes({}, LaneLayout::choose_standby_lane_count(DataRate::from_mbit_s(100)));
  EXPECT_EQ(lanes.get_needed_lanes(), 0b1);
}

TEST_F(LaneSetTest, IdleSpareLaneDoesNotHideACut) {
  report_lane(1s, 0, true, 1s, 64);
  report_lane(1s, 1, true, 1s);
  report_lane(2s, 0, false, 1900ms, 64);
  EXPECT_FALSE(lanes.get_measurement().usable);
  report_lane(2020ms, 1, true, 2s);
  EXPECT_TRUE(lanes.get_measurement().usable);
  EXPECT_EQ(lanes.get_slots(), LaneSlots{1});
  report_lane(3s, 0, true, 3s);
  EXPECT_EQ(lanes.get_slots(), LaneSlots{0});
}

}  // namespace
}  // namespace wovenline
