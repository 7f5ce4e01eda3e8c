// A new session of a lane keeps what the earlier one has learnt of the path.
#include <gtest/gtest.h>

#include "mesh/memory_mesh.h"
#include "relay/lane_layout.h"
#include "support/expected_failure.h"

namespace wovenline {
namespace {

constexpr size_t kWorkerCount = 4;
const MeshKey kFirstKey{1, {7}};

// Relay 1 has several workers and relay 2 one. Their trunk leaves no time for a retransmission, and has no detour.
class LaneSessionTest : public testing::Test {
 protected:
  void start_calls(Duration trunk_delay) {
    mesh_.filter = [=, this](MemoryMesh::Datagram& datagram) {
      const bool is_from_relay = datagram.source.port == mesh_.get_address(1).port;
      if (!is_from_relay) return datagram.destination == mesh_.get_address(2 - datagram.source.port % 2);
      if (datagram.destination.port != datagram.source.port) return true;
      datagram.arrival_time = mesh_.get_time() + trunk_delay;
      return passes_trunk_(datagram);
    };
    mesh_.run_for(5s);
    // No call is on the lane's worker.
    for (CallId call_id = 1; calls_.size() < 12; ++call_id) {
      if (call_id % kWorkerCount == lane_worker_index_) continue;
      const auto& [first, second] = calls_.emplace_back(mesh_.add_call(call_id));
      first.payload_sizes = second.payload_sizes = {120, 700};
    }
    mesh_.run_for(10s);
  }

  // Returns the most packets of layer that one flow loses while action runs.
  int count_lost_packets(Layer layer, const std::function<void()>& action) {
    const size_t index = to_index(layer);
    const uint32_t first_index = calls_[0].first.offered_counts[index];
    action();
    const uint32_t end_index = calls_[0].first.offered_counts[index];
    mesh_.run_for(kDeliveryDeadline);
    int max_count = 0;
    for (const auto& [first, second] : calls_) {
      for (const MemoryMesh::Caller* receiver : {&first, &second}) {
        const auto& deliveries = receiver->deliveries[index];
        const auto count = std::distance(deliveries.lower_bound(first_index), deliveries.lower_bound(end_index));
        max_count = std::max(max_count, static_cast<int>(end_index - first_index - count));
      }
    }
    return max_count;
  }

  void move_lane() {
    for (int count = 0; count < 80; ++count) {
      mesh_.get_relay(1).record_load(lane_worker_index_, {.interval = 50ms, .cpu_time = 30ms, .load = 0.6});
      mesh_.run_for(50ms);
    }
    EXPECT_EQ(mesh_.get_counter(1, RelayCounter::kLaneMoves), 1);
  }

  void rotate_key() {
    const MeshKey new_key{2, {42}};
    for (const MeshKeys& keys : {MeshKeys{{kFirstKey, new_key}}, MeshKeys{{new_key, kFirstKey}}, MeshKeys{{new_key}}}) {
      for (const RelayId id : {1, 2}) mesh_.get_relay(id).set_keys(keys);
      mesh_.run_for(3s);
    }
  }

  MemoryMesh mesh_{{{.worker_count = kWorkerCount}, {}}};
  const size_t lane_worker_index_ = LaneLayout({.self = {.id = 1}, .worker_count = kWorkerCount}).get_lane_worker(2, 0);
  std::function<bool(const MemoryMesh::Datagram&)> passes_trunk_ = [](const MemoryMesh::Datagram&) { return true; };
  std::vector<std::pair<MemoryMesh::Caller&, MemoryMesh::Caller&>> calls_;
};

TEST_F(LaneSessionTest, MoveAndKeyRotationKeepThePathMtu) {
  passes_trunk_ = [](const MemoryMesh::Datagram& datagram) { return datagram.bytes.size() <= 1400; };
  start_calls(140ms);
  EXPECT_EQ(count_lost_packets(Layer::kVideo0, [this] { move_lane(); }), 0);
  EXPECT_EQ(count_lost_packets(Layer::kVideo0, [this] { rotate_key(); }), 0);
}

TEST_F(LaneSessionTest, NeighbourKeepsItsEstimateOfLossAcrossAMove) {
  Random random(1);
  passes_trunk_ = [&](const MemoryMesh::Datagram& datagram) {
    return datagram.source == mesh_.get_address(1) || random.draw_below(100) >= 15;
  };
  start_calls(140ms);
  EXPECT_LE(count_lost_packets(Layer::kAudio, [this] { move_lane(); }), 1);
}

TEST_F(LaneSessionTest, OnlyLaneLeavesAStalledWorker) {
  start_calls(100ms);
  const int lost_count = count_lost_packets(Layer::kAudio, [this] {
    mesh_.set_worker_stalled(1, lane_worker_index_, true);
    mesh_.run_for(4s);
  });
  EXPECT_LE(lost_count, 32);
}

// K895.
TEST_F(LaneSessionTest, KeyRotationDoesNotLiftTheLimitOfATrunkThatShedsAudio) {
  start_calls(20ms);
  // About 500 kbit/s, for two thirds of the audio from relay 2.
  Instant idle_time;
  const auto mesh_filter = mesh_.filter;
  bool is_rotating = false;
  Priority max_limit = 0;
  mesh_.filter = [&](MemoryMesh::Datagram& datagram) {
    if (datagram.source != mesh_.get_address(2) || datagram.destination != mesh_.get_address(1))
      return mesh_filter(datagram);
    for (const LinkMeasurement& link : mesh_.get_relay(2).get_status().links) {
      if (is_rotating && link.capacity) max_limit = std::max(max_limit, link.priority_limit);
    }
    return mesh_.pass_bottleneck(datagram, 16us, idle_time);
  };
  mesh_.run_for(10s);
  is_rotating = true;
  rotate_key();
  EXPECT_GT(max_limit, 0);
  EXPECT_LT(max_limit, kOriginalAudioLimit);
}

// Relay 3 is cut off from relay 1. The parameter is whether it keeps its trunk to relay 2.
using BlockedPortTest = testing::TestWithParam<bool>;

TEST_P(BlockedPortTest, OtherSourcePortsAreDialledOnlyIfTheListeningPortHasATrunk) {
  MemoryMesh mesh({{}, {}, {}});
  mesh.run_for(3s);
  std::set<SocketAddress> blocked_addresses{mesh.get_address(1)};
  if (!GetParam()) blocked_addresses.insert(mesh.get_address(2));
  int other_port_count = 0;
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
    if (datagram.source != mesh.get_address(3))
      return datagram.destination != mesh.get_address(3) || !blocked_addresses.contains(datagram.source);
    other_port_count += mesh.get_port_index() != 0;
    return !blocked_addresses.contains(datagram.destination);
  };
  mesh.run_for(30s);
  EXPECT_EQ(other_port_count > 0, GetParam());
}

INSTANTIATE_TEST_SUITE_P(Neighbours, BlockedPortTest, testing::Bool());

TEST(BlockedPortStatusTest, TrunkOnAnotherPortIsExpectedToHideALaterBlock) {
  const auto has_trunk_after_block = [](bool has_earlier_fault) {
    MemoryMesh mesh({{}, {}, {}});
    const auto block_port = [&](const std::set<SocketAddress>& destinations, Duration duration) {
      // Only relay 3 has other ports, which follow its listening port.
      mesh.filter = [&mesh, destinations, own = mesh.get_address(3)](MemoryMesh::Datagram& datagram) {
        if (datagram.source == own) datagram.source.port += mesh.get_port_index();
        if (datagram.source == own) return !destinations.contains(datagram.destination);
        if (datagram.destination == own) return !destinations.contains(datagram.source);
        if (datagram.destination.ip == own.ip)
          datagram.port_index = std::exchange(datagram.destination.port, own.port) - own.port;
        return true;
      };
      mesh.run_for(duration);
    };
    mesh.run_for(3s);
    if (has_earlier_fault) block_port({mesh.get_address(1)}, 12s);
    block_port({}, 15s);
    block_port({mesh.get_address(1), mesh.get_address(2)}, 20s);
    return std::ranges::any_of(mesh.get_relay(3).get_status().links, &LinkMeasurement::usable);
  };
  ASSERT_FALSE(has_trunk_after_block(false));
  report_expected_failure(has_trunk_after_block(true), "K985: a trunk on another port hides a blocked listening port");
}

TEST(LaneDialTest, DialUsesASecretThatWasReloadedUnderTheSameId) {
  MemoryMesh mesh({{}, {}});
  mesh.restart_relay(2, {mesh.get_address(2).ip, 7001});
  mesh.get_relay(2).set_keys({{{kFirstKey.id, {8}}}});
  const auto has_trunk = [&] {
    return std::ranges::any_of(mesh.get_relay(2).get_status().links, &LinkMeasurement::usable);
  };
  mesh.run_for(3s);
  ASSERT_FALSE(has_trunk());
  mesh.get_relay(2).set_keys({{kFirstKey}});
  mesh.run_for(2s);
  EXPECT_TRUE(has_trunk());
}

}  // namespace
}  // namespace wovenline
