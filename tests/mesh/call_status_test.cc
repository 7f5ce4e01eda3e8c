#include <gmock/gmock.h>

#include <numeric>

#include "mesh/memory_mesh.h"

namespace wovenline {
namespace {

// One call between relay 1 and relay 2.
class CallStatusTest : public testing::Test {
 protected:
  bool is_first_side(const SocketAddress& address) const {
    return address == first.address || address == mesh.get_address(1);
  }

  void cut_regions() {
    mesh.filter = [this](const MemoryMesh::Datagram& datagram) {
      return is_first_side(datagram.source) == is_first_side(datagram.destination);
    };
  }

  void set_region_delays(Duration forward_delay, Duration reverse_delay) {
    mesh.filter = [=, this](MemoryMesh::Datagram& datagram) {
      if (is_first_side(datagram.source) != is_first_side(datagram.destination))
        datagram.arrival_time += is_first_side(datagram.source) ? forward_delay : reverse_delay;
      return true;
    };
  }

  // The record that the second caller leaves at its primary.
  ReceptionCounts close_second_caller() {
    const RelayId primary = second.client->get_statistics().primary_relay;
    mesh.close_caller(second);
    mesh.run_for(100ms);
    const LoadReport report = mesh.get_relay(primary).build_load_report();
    const ReceptionCounts counts = report.ended_calls.at(report.ended_calls.size() - 1).counts;
    EXPECT_GT(counts.on_time_packets[0], 100);
    return counts;
  }

  // By the relays' counters, which the metrics and the dashboard show.
  int64_t count_missed_audio() {
    int64_t missed_count = 0;
    for (const RelayId relay : {1, 2}) {
      const RelayStatus status = mesh.get_relay(relay).get_status();
      missed_count += static_cast<int64_t>(status.expected_packets[0] - status.on_time_packets[0]);
    }
    return missed_count;
  }

  MemoryMesh mesh{{{}, {}}};
  std::pair<MemoryMesh::Caller&, MemoryMesh::Caller&> call = mesh.add_call(5);
  MemoryMesh::Caller& first = call.first;
  MemoryMesh::Caller& second = call.second;
};

TEST_F(CallStatusTest, CutThatLastsUntilTheCloseIsRecordedAsLossAndGap) {
  first.payload_sizes = {120, 500};
  mesh.run_for(10s);
  cut_regions();
  mesh.run_for(20s);
  const ReceptionCounts counts = close_second_caller();
  for (const size_t layer : {0, 1}) {
    EXPECT_NEAR(counts.on_time_packets[layer], 500, 10);
    EXPECT_NEAR(counts.expected_packets[layer], 1500, 40);
    EXPECT_NEAR(counts.estimated_packets[layer], 1000, 40);
  }
  EXPECT_NEAR(counts.longest_audio_gap_ms, 20'000, 100);
  // The windows that start at 6, 11, 16 and 21 s.
  EXPECT_EQ(counts.bad_window_count, 4);
  EXPECT_EQ(counts.video_freeze_count, 1);
}

TEST_F(CallStatusTest, HoldIsNeitherLossNorGap) {
  for (const Duration hold_duration : {300ms, 25'000ms}) {
    first.payload_sizes = {120, 500};
    mesh.run_for(2s);
    first.payload_sizes = {};
    mesh.run_for(hold_duration);
  }
  EXPECT_LT(second.client->get_statistics().longest_audio_gap, 50ms);
  first.payload_sizes = {120, 500};
  mesh.run_for(1s);
  const ReceptionCounts counts = close_second_caller();
  EXPECT_EQ(counts.bad_window_count + counts.video_freeze_count, 0);
  EXPECT_EQ(counts.on_time_packets, counts.expected_packets);
  EXPECT_LT(counts.longest_audio_gap_ms, 50);
}

TEST_F(CallStatusTest, TimeAfterThePeerClosedIsNeitherLossNorGap) {
  mesh.run_for(3s);
  mesh.close_caller(first);
  mesh.run_for(5s);
  const ReceptionCounts counts = close_second_caller();
  EXPECT_EQ(counts.on_time_packets, counts.expected_packets);
  EXPECT_LT(counts.longest_audio_gap_ms, 50);
}

TEST_F(CallStatusTest, RelaysCountACutWhileItLastsAndNotAgainAfterwards) {
  mesh.run_for(3s);
  cut_regions();
  mesh.run_for(8s);
  EXPECT_NEAR(count_missed_audio(), 720, 80);
  set_region_delays(0ms, 0ms);
  mesh.run_for(5s);
  const size_t delivered_count = first.deliveries[0].size() + second.deliveries[0].size();
  EXPECT_NEAR(count_missed_audio(), first.offered_counts[0] + second.offered_counts[0] - delivered_count, 10);
}

TEST_F(CallStatusTest, EstimateIsCorrectedIfThePeerPausedDuringTheCut) {
  mesh.run_for(3s);
  cut_regions();
  first.payload_sizes = second.payload_sizes = {};
  mesh.run_for(3s);
  set_region_delays(0ms, 0ms);
  mesh.run_for(3s);
  first.payload_sizes = second.payload_sizes = {120};
  mesh.run_for(7s);
  EXPECT_NEAR(count_missed_audio(), 0, 4);
  const ReceptionCounts counts = close_second_caller();
  EXPECT_NEAR(counts.on_time_packets[0], counts.expected_packets[0], 2);
  EXPECT_EQ(counts.estimated_packets[0], 0);
}

TEST_F(CallStatusTest, BadWindowIsWithdrawnIfThePeerSentNothingDuringTheCut) {
  mesh.run_for(4s);
  first.payload_sizes = {};
  mesh.run_for(50ms);
  cut_regions();
  mesh.run_for(4s);
  set_region_delays(0ms, 0ms);
  mesh.run_for(5s);
  const ReceptionCounts counts = close_second_caller();
  ASSERT_EQ(counts.on_time_packets, counts.expected_packets);
  EXPECT_EQ(counts.bad_window_count, 0);
}

TEST_F(CallStatusTest, RelaysCountACallThatACutNeverLetsConnect) {
  cut_regions();
  mesh.run_for(11s);
  EXPECT_NEAR(count_missed_audio(), 900, 100);
}

TEST_F(CallStatusTest, SentBytesMatchTheNetworkByRegionAndIncludeRepair) {
  constexpr size_t kIpAndUdpHeaderSize = 28;
  Random random(1);
  double access_bytes = 0;
  double trunk_bytes = 0;
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
    if (datagram.source != mesh.get_address(1)) return true;
    const bool is_trunk = datagram.destination == mesh.get_address(2);
    (is_trunk ? trunk_bytes : access_bytes) += static_cast<double>(datagram.bytes.size() + kIpAndUdpHeaderSize);
    return !is_trunk || !random.draw_chance(0.1);
  };
  first.payload_sizes = {120, 700};
  mesh.run_for(40s);
  const RelayStatus status = mesh.get_relay(1).get_status();
  const auto [original_bytes, retransmitted_bytes, redundant_bytes] = status.trunk_bytes.at("region-2");
  EXPECT_NEAR(original_bytes + retransmitted_bytes + redundant_bytes, trunk_bytes, 0.04 * trunk_bytes);
  EXPECT_GT(retransmitted_bytes + redundant_bytes, 0.07 * original_bytes);
  EXPECT_NEAR(std::accumulate(status.access_bytes.begin(), status.access_bytes.end(), 0.0), access_bytes,
              0.04 * access_bytes);
}

class SlowPathTest : public CallStatusTest, public testing::WithParamInterface<std::tuple<int, int, int>> {};

TEST_P(SlowPathTest, BothCallersAreToldThatThePathIsTooSlow) {
  const auto [start_ms, forward_delay_ms, reverse_delay_ms] = GetParam();
  mesh.run_for(start_ms * 1ms);
  set_region_delays(forward_delay_ms * 1ms, reverse_delay_ms * 1ms);
  mesh.run_for(5s);
  for (int step = 0; step < 20; ++step) {
    mesh.run_for(250ms);
    ASSERT_EQ(first.client->get_status_reason(), StatusReason::kPathTooSlow) << step;
    ASSERT_EQ(second.client->get_status_reason(), StatusReason::kPathTooSlow) << step;
  }
  set_region_delays(0ms, 0ms);
  mesh.run_for(10s);
  EXPECT_EQ(first.client->get_status(), CallStatus::kConnected);
  EXPECT_EQ(second.client->get_status(), CallStatus::kConnected);
}

INSTANTIATE_TEST_SUITE_P(Delays, SlowPathTest,
                         testing::Combine(testing::Values(0, 3000), testing::Values(390, 450, 700),
                                          testing::Values(20, 450)));

// The parameter is the outage in milliseconds.
class OfflineOpeningTest : public testing::TestWithParam<int> {};

TEST_P(OfflineOpeningTest, CallerThatHasLostAudioIsNotConnectedBeforeItIsDegraded) {
  MemoryMesh mesh{{{}, {}}};
  mesh.run_for(2s);
  MemoryMesh::Caller& peer = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1}));
  peer.payload_sizes = {};
  const MemoryMesh::Caller& caller = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}));
  mesh.block_address(caller.address, GetParam() * 1ms);
  for (int step = 0; step < 300; ++step) {
    mesh.run_for(10ms);
    ASSERT_NE(caller.client->get_status(), CallStatus::kConnected) << step;
  }
  EXPECT_EQ(caller.client->get_status_reason(), StatusReason::kSendLoss);
}

TEST_P(OfflineOpeningTest, NeitherAnOnlinePeerNorAMutedCallerIsConnectedBeforeItIsDegraded) {
  MemoryMesh mesh{{{}, {}}};
  mesh.run_for(2s);
  const MemoryMesh::Caller& peer = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1}));
  mesh.run_for(2s);
  MemoryMesh::Caller& caller = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}));
  caller.payload_sizes = {};
  mesh.block_address(caller.address, GetParam() * 1ms);
  for (int step = 0; step < 300; ++step) {
    mesh.run_for(10ms);
    ASSERT_NE(caller.client->get_status(), CallStatus::kConnected) << step;
    ASSERT_NE(peer.client->get_status(), CallStatus::kConnected) << step;
  }
  EXPECT_EQ(caller.client->get_status_reason(), StatusReason::kReceiveLoss);
  EXPECT_EQ(peer.client->get_status_reason(), StatusReason::kSendLoss);
}

INSTANTIATE_TEST_SUITE_P(Outages, OfflineOpeningTest, testing::Values(1700, 4000, 4100, 4200, 12000));

TEST(OfflineRestartTest, CallIsDegradedForAsLongAsAfterAnyOtherOutage) {
  MemoryMesh mesh{{{}, {}}};
  const auto [caller, peer] = mesh.add_call(5);
  peer.payload_sizes = {};
  mesh.run_for(3s);
  caller.client.reset();
  mesh.run_for(8s);
  const MemoryMesh::Caller& restarted = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}));
  mesh.block_address(restarted.address, 4s);
  Duration degraded_time{};
  for (int step = 0; step < 1000; ++step) {
    mesh.run_for(10ms);
    if (restarted.client->get_status() == CallStatus::kDegraded) degraded_time += 10ms;
  }
  EXPECT_GE(degraded_time / 1ms, 5000);
  EXPECT_EQ(peer.client->get_status(), CallStatus::kConnected);
}

// K1022.
TEST(RestartStatusTest, CallerThatHearsItsPeerLateIsDegradedForTwoSeconds) {
  MemoryMesh mesh{{{}, {}}};
  const auto [caller, peer] = mesh.add_call(5);
  peer.payload_sizes = {};
  mesh.run_for(4s);
  // The relay withholds the peer's packets until the predecessor has stopped answering.
  caller.client.reset();
  const MemoryMesh::Caller& restarted = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}));
  mesh.filter = [&, address = peer.address, end_time = mesh.get_time() + 600ms](const MemoryMesh::Datagram& datagram) {
    return datagram.source != address || mesh.get_time() >= end_time;
  };
  Duration degraded_time{};
  for (int step = 0; step < 400; ++step) {
    mesh.run_for(10ms);
    if (restarted.client->get_status() == CallStatus::kDegraded) degraded_time += 10ms;
  }
  EXPECT_GE(degraded_time / 1ms, 2000);
  EXPECT_EQ(restarted.client->get_status(), CallStatus::kConnected);
}

// K1030.
TEST(RestartStatusTest, ReasonIsNotNoRelayWhileOnlyAStandbyAnswers) {
  MemoryMesh mesh{{{.self = {.region = "a"}}, {}, {.self = {.region = "a"}}}};
  MemoryMesh::Caller& caller = mesh.add_caller(mesh.issue_ticket(5, 0, {3}, {2}));
  mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {3}));
  mesh.run_for(4s);
  mesh.close_caller(caller);
  mesh.add_caller(mesh.issue_ticket(5, 0, {3}, {2}));
  mesh.run_for(300ms);
  const MemoryMesh::Caller& restarted = mesh.add_caller(mesh.issue_ticket(5, 0, {1, 3}, {2}));
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) { return datagram.destination != mesh.get_address(1); };
  for (int step = 0; step < 200; ++step) {
    mesh.run_for(5ms);
    ASSERT_NE(restarted.client->get_status_reason(), StatusReason::kNoRelay) << step;
  }
  EXPECT_EQ(restarted.client->get_status_reason(), StatusReason::kSendLoss);
}

// K1023.
TEST(ResumedPeerTest, DoesNotDegradeACallWithoutAudio) {
  MemoryMesh mesh{{{}, {}}};
  const auto [caller, peer] = mesh.add_call(5);
  caller.payload_sizes = peer.payload_sizes = {0, 300};
  mesh.run_for(3s);
  std::unique_ptr<Client> suspended_client = std::move(peer.client);
  mesh.run_for(8s);
  peer.client = std::move(suspended_client);
  mesh.filter = [&, address = caller.address,
                 end_time = mesh.get_time() + 300ms](const MemoryMesh::Datagram& datagram) {
    return datagram.source != address || mesh.get_time() >= end_time;
  };
  for (int step = 0; step < 300; ++step) {
    mesh.run_for(10ms);
    ASSERT_NE(caller.client->get_status(), CallStatus::kDegraded) << step;
  }
  EXPECT_EQ(caller.client->get_status(), CallStatus::kConnected);
}

TEST(ResumedCallerTest, IsNotDegradedIfItHasSentNothingInItsSuspension) {
  MemoryMesh mesh{{{}, {}}};
  const auto [caller, peer] = mesh.add_call(5);
  peer.payload_sizes = {0, 300};
  mesh.run_for(3s);
  std::unique_ptr<Client> suspended_client = std::move(caller.client);
  mesh.run_for(6s);
  caller.client = std::move(suspended_client);
  // The peer's first reports precede its reception of the resumed audio.
  mesh.filter = [&, address = peer.address, end_time = mesh.get_time() + 200ms](MemoryMesh::Datagram& datagram) {
    if (datagram.destination == address) datagram.arrival_time = std::max(datagram.arrival_time, end_time);
    return true;
  };
  for (int step = 0; step < 300; ++step) {
    mesh.run_for(10ms);
    ASSERT_NE(caller.client->get_status(), CallStatus::kDegraded) << step;
  }
  EXPECT_EQ(caller.client->get_status(), CallStatus::kConnected);
}

TEST(OfflineRestartTest, MutedCallerIsNotConnectedBeforeItIsDegraded) {
  MemoryMesh mesh{{{}, {}}};
  const auto [caller, peer] = mesh.add_call(5);
  caller.payload_sizes = {};
  mesh.run_for(3s);
  caller.client.reset();
  mesh.run_for(2s);
  MemoryMesh::Caller& restarted = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}));
  restarted.payload_sizes = {};
  mesh.block_address(restarted.address, 4s);
  for (int step = 0; restarted.client->get_status() != CallStatus::kDegraded; ++step) {
    ASSERT_LT(step, 1000);
    ASSERT_NE(restarted.client->get_status(), CallStatus::kConnected);
    mesh.run_for(10ms);
  }
}

}  // namespace
}  // namespace wovenline
