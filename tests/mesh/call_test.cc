#include <gmock/gmock.h>

#include "mesh/memory_mesh.h"

namespace wovenline {
namespace {

using testing::ElementsAre;

struct WorkerLayout {
  size_t first_worker_count;
  size_t first_lane_count;
  size_t second_worker_count;
  size_t second_lane_count;
};

class WorkerLayoutTest : public testing::TestWithParam<WorkerLayout> {};

TEST_P(WorkerLayoutTest, EveryCallIsDeliveredExactlyOnce) {
  const WorkerLayout& layout = GetParam();
  MemoryMesh mesh({{.worker_count = layout.first_worker_count, .lanes_per_trunk = layout.first_lane_count},
                   {.worker_count = layout.second_worker_count, .lanes_per_trunk = layout.second_lane_count}});
  std::vector<std::pair<MemoryMesh::Caller&, MemoryMesh::Caller&>> calls;
  for (CallId call_id = 1; call_id <= 5; ++call_id) {
    calls.push_back(mesh.add_call(call_id));
    calls.back().first.payload_sizes = {120, 4, 1000, kMaxPayloadSize};
  }
  mesh.run_for(500ms);
  for (const auto& [first, second] : calls) {
    EXPECT_THAT(mesh.measure_delivery(first, second, 100ms), ElementsAre(1, 1, 1, 1));
    EXPECT_EQ(first.client->get_status(), CallStatus::kConnected);
  }
  EXPECT_EQ(mesh.get_relay(1).get_status().primary_caller_count, calls.size());
}

INSTANTIATE_TEST_SUITE_P(Layouts, WorkerLayoutTest,
                         testing::Values(WorkerLayout{1, 0, 1, 0}, WorkerLayout{3, 0, 3, 0}, WorkerLayout{4, 0, 3, 0},
                                         WorkerLayout{4, 1, 2, 1}, WorkerLayout{1, 4, 5, 2}));

TEST(CallTest, BothCallersLearnOfAOneWayOutageWithinASecondAndRecover) {
  MemoryMesh mesh({{}, {}});
  auto [first, second] = mesh.add_call(5);
  mesh.run_for(3s);
  const SocketAddress blocked = first.address;
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) { return datagram.source != blocked; };
  mesh.run_for(1s);
  EXPECT_EQ(first.client->get_status(), CallStatus::kUnreachable);
  EXPECT_EQ(first.client->get_status_reason(), StatusReason::kNoRelay);
  EXPECT_EQ(second.client->get_status(), CallStatus::kUnreachable);
  EXPECT_EQ(second.client->get_status_reason(), StatusReason::kPeerSilent);
  mesh.filter = [](const MemoryMesh::Datagram&) { return true; };
  mesh.run_for(8s);
  EXPECT_EQ(first.client->get_status(), CallStatus::kConnected);
  EXPECT_EQ(second.client->get_status(), CallStatus::kConnected);
}

// Four calls between relays 1 and 2, with a detour through relay 3.
class BusyTrunkTest : public testing::Test {
 protected:
  void start_calls(const RelayConfig& config) {
    mesh_.emplace(std::vector<RelayConfig>(3, config));
    for (CallId call_id : {1, 2, 3, 5}) {
      auto [first, second] = mesh_->add_call(call_id);
      first.payload_sizes = {120, 700, 1200, 1500};
      sender_ = &first;
      receiver_ = &second;
    }
    mesh_->run_for(2s);
  }

  void cut_link(RelayId from, RelayId to) {
    mesh_->filter = [this, from, to](const MemoryMesh::Datagram& datagram) {
      return datagram.source != mesh_->get_address(from) || datagram.destination != mesh_->get_address(to);
    };
  }

  std::array<double, kLayerCount> measure_delivery() { return mesh_->measure_delivery(*sender_, *receiver_, 1s); }

  std::optional<MemoryMesh> mesh_;
  MemoryMesh::Caller* sender_ = nullptr;
  MemoryMesh::Caller* receiver_ = nullptr;
};

TEST_F(BusyTrunkTest, CutWithoutTheVideoRampLosesNeitherAudioNorVideo) {
  RelayConfig config;
  config.path_selection.ramp_moved_video = false;
  start_calls(config);
  cut_link(1, 2);
  EXPECT_THAT(measure_delivery(), ElementsAre(1, 1, 1, 1));
}

TEST_F(BusyTrunkTest, CutOntoAnUntriedDetourLosesNoAudioAndVideoReturnsWithinASecond) {
  start_calls({});
  cut_link(1, 2);
  EXPECT_EQ(measure_delivery()[0], 1);
  EXPECT_THAT(measure_delivery(), ElementsAre(1, 1, 1, 1));
}

TEST_F(BusyTrunkTest, CutOntoAPathThatHasCarriedTheRateLosesNeitherAudioNorVideo) {
  start_calls({});
  cut_link(1, 2);
  mesh_->run_for(2s);
  mesh_->filter = [](const MemoryMesh::Datagram&) { return true; };
  mesh_->run_for(3s);
  cut_link(1, 3);
  EXPECT_THAT(measure_delivery(), ElementsAre(1, 1, 1, 1));
}

// The first caller is attached to relays 1, 3 and 4, and the second to relay 2 and whichever it learns of.
std::pair<MemoryMesh::Caller&, MemoryMesh::Caller&> add_call_with_standbys(MemoryMesh& mesh) {
  return {mesh.add_caller(mesh.issue_ticket(5, 0, {1, 3, 4}, {2})),
          mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1, 3, 4}))};
}

TEST(CallTest, PrimaryThatBecomesABlackHoleLosesNoAudioInEitherDirection) {
  for (const bool is_outgoing : {true, false}) {
    MemoryMesh mesh({{}, {}, {}, {}});
    auto [first, second] = add_call_with_standbys(mesh);
    mesh.run_for(3s);
    mesh.get_relay(1).set_black_hole(true);
    EXPECT_EQ(is_outgoing ? mesh.measure_delivery(first, second, 1s)[0] : mesh.measure_delivery(second, first, 1s)[0],
              1);
    EXPECT_EQ(first.client->get_statistics().failover_count, 1U);
  }
}

TEST(CallTest, StandbyThatIsABlackHoleTooIsSkipped) {
  MemoryMesh mesh({{}, {}, {}, {}});
  auto [first, second] = add_call_with_standbys(mesh);
  mesh.run_for(3s);
  for (const RelayId relay : {1, 3}) mesh.get_relay(relay).set_black_hole(true);
  EXPECT_EQ(mesh.measure_delivery(first, second, 1s)[0], 1);
  EXPECT_EQ(first.client->get_statistics().primary_relay, 4);
  EXPECT_EQ(first.client->get_statistics().failover_count, 1U);
}

TEST(CallTest, LossyAccessLinkOfACallerWhosePeerIsAbsentIsNotTakenForABlackHole) {
  MemoryMesh mesh({{}, {}, {}, {}});
  MemoryMesh::Caller& caller = mesh.add_caller(mesh.issue_ticket(5, 0, {1, 3, 4}, {2}));
  mesh.run_for(3s);
  Random random(1);
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
    return (datagram.source != caller.address && datagram.destination != caller.address) || !random.draw_chance(0.15);
  };
  mesh.run_for(30s);
  EXPECT_EQ(caller.client->get_statistics().failover_count, 0U);
}

TEST(CallTest, NoCallerLeavesAHealthyRelayAt15PercentLoss) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    MemoryMesh mesh({{}, {}, {}, {}});
    MemoryMesh::Caller& caller = mesh.add_caller(mesh.issue_ticket(5, 0, {1, 3, 4}, {2}));
    mesh.run_for(3s);
    Random random(seed);
    mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
      return (datagram.source != caller.address && datagram.destination != caller.address) || !random.draw_chance(0.15);
    };
    mesh.run_for(30s);
    EXPECT_EQ(caller.client->get_statistics().failover_count, 0U) << "seed " << seed;
  }
}

TEST(CallTest, SenderLearnsOfAOneWayTrunkCutWithinASecond) {
  MemoryMesh mesh({{}, {}});
  auto [first, second] = mesh.add_call(5);
  const SocketAddress first_address = first.address;
  const SocketAddress second_address = second.address;
  const auto is_first_side = [&](const SocketAddress& address) {
    return address == first_address || address == mesh.get_address(1);
  };
  mesh.run_for(3s);
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
    return !is_first_side(datagram.source) ||
           (datagram.destination != second_address && datagram.destination != mesh.get_address(2));
  };
  mesh.run_for(1s);
  EXPECT_EQ(first.client->get_status(), CallStatus::kUnreachable);
  EXPECT_EQ(second.client->get_status(), CallStatus::kUnreachable);
}

TEST(CallTest, MutedCallStaysConnected) {
  MemoryMesh mesh({{}, {}});
  auto [first, second] = mesh.add_call(5);
  mesh.run_for(1s);
  second.events.clear();
  first.payload_sizes = {};
  mesh.run_for(5s);
  EXPECT_THAT(second.events, testing::IsEmpty());
  EXPECT_EQ(second.client->get_status(), CallStatus::kConnected);
}

TEST(CallTest, KeyFrameRequestReachesTheSenderOnce) {
  MemoryMesh mesh({{}, {}});
  auto [first, second] = mesh.add_call(5);
  mesh.run_for(1s);
  first.events.clear();
  second.client->request_key_frame(kDistantPast, Layer::kVideo1);
  mesh.run_for(1s);
  EXPECT_THAT(first.events, ElementsAre(testing::FieldsAre(ClientEvent::Type::kKeyFrameRequested, Layer::kVideo1)));
}

TEST(CallTest, RelayShortOfCpuShedsVideoFromTheTopAndKeepsAudio) {
  MemoryMesh mesh({{}, {}});
  auto [first, second] = mesh.add_call(5);
  first.payload_sizes = {120, 500, 500, 500};
  mesh.run_for(1s);
  std::vector<int> layer_masks{first.client->get_send_target().active_layer_mask};
  for (int step = 0; step < 30; ++step) {
    mesh.get_relay(2).record_load(0, {.interval = 100ms, .cpu_time = 100ms, .load = 1, .queue_delay = 30ms});
    mesh.run_for(100ms);
    const int mask = first.client->get_send_target().active_layer_mask;
    if (mask != layer_masks.back()) layer_masks.push_back(mask);
  }
  EXPECT_THAT(layer_masks, ElementsAre(0b1111, 0b111, 0b11, 0b1));
  EXPECT_THAT(mesh.measure_delivery(first, second, 1s), ElementsAre(1, 0, 0, 0));
  for (int step = 0; step < 30; ++step) {
    mesh.get_relay(2).record_load(0, {.interval = 100ms, .cpu_time = 20ms, .load = 0.2});
    mesh.run_for(100ms);
  }
  EXPECT_THAT(mesh.measure_delivery(first, second, 1s), ElementsAre(1, 1, 1, 1));
}

TEST(CallTest, RelayThatResumesDropsTheExpiredAudioOfItsSocket) {
  MemoryMesh mesh({{}, {}});
  mesh.add_call(5);
  mesh.run_for(2s);
  // Its clock offsets expire meanwhile.
  mesh.pause_relay(2, 5s);
  mesh.run_for(5100ms);
  EXPECT_GT(mesh.get_counter(2, RelayCounter::kExpiredPackets), 0);
}

TEST(CallTest, DrainMovesTheCallWithoutLoss) {
  MemoryMesh mesh({{.self = {.region = "a"}}, {}, {.self = {.region = "a"}}});
  auto [first, second] = mesh.add_call(5);
  second.payload_sizes = {120, 700};
  mesh.run_for(2s);
  mesh.get_relay(1).begin_drain();
  EXPECT_THAT(mesh.measure_delivery(second, first, 3s), ElementsAre(1, 1, 0, 0));
  EXPECT_EQ(first.client->get_statistics().primary_relay, 3);
  EXPECT_TRUE(mesh.get_relay(1).is_drained());
}

TEST(CallTest, ClosingTellsThePeerAndLeavesAQualityRecord) {
  MemoryMesh mesh({{}, {}});
  auto [first, second] = mesh.add_call(5);
  mesh.run_for(2s);
  const size_t delivered_count = first.deliveries[0].size();
  mesh.close_caller(first);
  mesh.run_for(100ms);
  EXPECT_EQ(second.client->get_status_reason(), StatusReason::kCallEnded);
  const LoadReport report = mesh.get_relay(1).build_load_report();
  ASSERT_EQ(report.ended_calls.size(), 1);
  EXPECT_EQ(report.ended_calls[0].counts.on_time_packets[0], delivered_count);
}

TEST(RestartTest, AudioThatIsMissedAcrossARestartDegradesBothCallers) {
  MemoryMesh mesh({{}, {}});
  mesh.run_for(3s);
  auto [first, second] = mesh.add_call(5);
  mesh.run_for(7s);
  first.client.reset();
  mesh.run_for(60ms);
  const MemoryMesh::Caller& restarted = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}));
  mesh.run_for(700ms);
  EXPECT_EQ(second.client->get_status_reason(), StatusReason::kReceiveLoss);
  EXPECT_EQ(restarted.client->get_status(), CallStatus::kDegraded);
  mesh.run_for(7s);
  EXPECT_EQ(second.client->get_status(), CallStatus::kConnected);
}

TEST(SendDelayTest, TheWaitOfASendingThreadCountsAgainstTheDeadline) {
  MemoryMesh mesh({{}, {}});
  mesh.run_for(3s);
  auto [first, second] = mesh.add_call(5);
  mesh.run_for(2s);
  for (const Duration wait : {300ms, 395ms}) {
    first.client->send_packet(mesh.get_time() - wait, Layer::kVideo0, ByteVector(100, wait / 10ms));
    mesh.run_for(1s);
    EXPECT_EQ(second.deliveries[1].size(), 1);
  }
}

TEST(LateJoinTest, TheSenderIsAskedForOneKeyFrameOfEachRunningLayer) {
  MemoryMesh mesh({{}, {}});
  mesh.run_for(3s);
  MemoryMesh::Caller& first = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}));
  first.payload_sizes = {120, 700};
  mesh.run_for(2s);
  first.events.clear();
  mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1}));
  mesh.run_for(2s);
  std::erase_if(first.events,
                [](const ClientEvent& event) { return event.type != ClientEvent::Type::kKeyFrameRequested; });
  ASSERT_EQ(first.events.size(), 1);
  EXPECT_EQ(first.events.front().layer, Layer::kVideo0);
}

}  // namespace
}  // namespace wovenline
