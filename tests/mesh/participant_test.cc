// A participant across its sessions and its instances.
#include <gmock/gmock.h>

#include <iostream>

#include "mesh/memory_mesh.h"

namespace wovenline {
namespace {

// The first caller's primary is relay 1, and its standby is relay 3.
class ParticipantTest : public testing::Test {
 protected:
  MemoryMesh::Caller& open_first_ticket() { return mesh.add_caller(mesh.issue_ticket(5, 0, {1, 3}, {2})); }

  void expect_replacement(MemoryMesh::Caller& older, const MemoryMesh::Caller& newer) {
    mesh.run_for(5s);
    EXPECT_EQ(older.client->get_status(), CallStatus::kUnreachable);
    EXPECT_EQ(older.client->get_status_reason(), StatusReason::kReplaced);
    EXPECT_EQ(mesh.measure_delivery(second, older, 2s)[0], 0);
    mesh.close_caller(older);
    EXPECT_EQ(mesh.measure_delivery(second, newer, 5s)[0], 1);
    EXPECT_EQ(second.client->get_status(), CallStatus::kConnected);
  }

  void expect_metrics_to_match_statistics() {
    mesh.run_for(6s);
    int64_t relay_loss_count = 0;
    for (const RelayId relay : {1, 2, 3}) {
      const RelayStatus status = mesh.get_relay(relay).get_status();
      relay_loss_count += status.expected_packets[0] - status.on_time_packets[0];
    }
    int64_t caller_loss_count = 0;
    for (const MemoryMesh::Caller* caller : {&first, &second}) {
      const ClientStatistics statistics = caller->client->get_statistics();
      caller_loss_count += statistics.expected_packets[0] - statistics.delivered_packets[0];
    }
    EXPECT_GT(caller_loss_count, 200);
    EXPECT_NEAR(relay_loss_count, caller_loss_count, 5);
  }

  MemoryMesh mesh{{{.self = {.region = "a"}}, {}, {.self = {.region = "a"}}}};
  MemoryMesh::Caller& first = open_first_ticket();
  MemoryMesh::Caller& second = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1, 3}));
};

class SecondInstanceTest : public ParticipantTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(DelayInMilliseconds, SecondInstanceTest, testing::Values(3, 40, 700, 4990, 5010, 9000));

TEST_P(SecondInstanceTest, TakesTheCallAndTheFirstIsTold) {
  mesh.run_for(GetParam() * 1ms);
  expect_replacement(first, open_first_ticket());
}

TEST_P(SecondInstanceTest, LosesNothingWhenTheSuspendedFirstResumes) {
  mesh.run_for(100ms);
  std::unique_ptr<Client> suspended_client = std::move(first.client);
  mesh.run_for(GetParam() * 1ms);
  const MemoryMesh::Caller& newer = open_first_ticket();
  mesh.run_for(4s);
  first.client = std::move(suspended_client);
  EXPECT_EQ(mesh.measure_delivery(second, newer, 3s)[0], 1);
  expect_replacement(first, newer);
}

TEST_F(ParticipantTest, ReplacedInstanceReportsItsFinalCounts) {
  mesh.run_for(3300ms);
  expect_replacement(first, open_first_ticket());
  const std::vector<CallQuality> records = mesh.get_relay(1).build_load_report().ended_calls;
  ASSERT_FALSE(records.empty());
  EXPECT_EQ(records.front().session.end, SessionEnd::kReplaced);
  EXPECT_NE(records.back().session.end, SessionEnd::kClosed);
  EXPECT_EQ(records.back().instance_id, records.front().instance_id);
  EXPECT_EQ(records.back().counts.on_time_packets[0], first.deliveries[0].size());
}

TEST_F(ParticipantTest, ReplacementWithinSecondsCountsNoFailover) {
  MemoryMesh::Caller* older = &first;
  mesh.run_for(2s);
  for (Duration delay = 2s; delay < 3s; delay += 70ms) {
    MemoryMesh::Caller& newer = open_first_ticket();
    mesh.run_for(delay);
    EXPECT_EQ(older->client->get_status_reason(), StatusReason::kReplaced);
    EXPECT_EQ(older->client->get_statistics().failover_count, 0);
    mesh.close_caller(*std::exchange(older, &newer));
  }
}

TEST_F(ParticipantTest, NewerInstanceLosesNoSentAudioWhenTheOlderConnectsLate) {
  mesh.close_caller(first);
  second.payload_sizes = {};
  for (Duration delay = 3s; delay < 3500ms; delay += 100ms) {
    MemoryMesh::Caller& older = open_first_ticket();
    older.payload_sizes = {};
    mesh.block_address(older.address, 1s);
    MemoryMesh::Caller& newer = open_first_ticket();
    mesh.block_address(older.address, delay);
    const uint64_t delivered_count = second.client->get_statistics().delivered_packets[0];
    mesh.run_for(3s);
    EXPECT_EQ(second.client->get_statistics().delivered_packets[0] - delivered_count, 150) << delay / 1ms;
    mesh.close_caller(older);
    mesh.close_caller(newer);
  }
}

TEST_F(ParticipantTest, ClosingTheOlderInstanceJustAfterItsReplacementKeepsTheCall) {
  MemoryMesh::Caller* older = &first;
  mesh.run_for(2s);
  for (Duration delay = 20ms; delay < 1s; delay += 70ms) {
    MemoryMesh::Caller& newer = open_first_ticket();
    mesh.run_for(delay);
    mesh.close_caller(*std::exchange(older, &newer));
    for (int step = 0; step < 100; ++step) {
      mesh.run_for(20ms);
      ASSERT_NE(second.client->get_status_reason(), StatusReason::kCallEnded) << delay / 1ms;
    }
    EXPECT_EQ(mesh.measure_delivery(second, newer, 1s)[0], 1);
  }
}

TEST_F(ParticipantTest, ExactlyOneOfTwoSimultaneousInstancesSurvivesJitter) {
  Random random(1);
  mesh.filter = [&](MemoryMesh::Datagram& datagram) {
    if (datagram.source.ip == first.address.ip) datagram.arrival_time += random.draw_duration(0ms, 60ms);
    return true;
  };
  mesh.close_caller(first);
  for (int trial_index = 0; trial_index < 20; ++trial_index) {
    const std::array instances{&open_first_ticket(), &open_first_ticket()};
    mesh.run_for(5s);
    int replaced_count = 0;
    for (MemoryMesh::Caller* instance : instances) {
      replaced_count += instance->client->get_status_reason() == StatusReason::kReplaced;
      mesh.close_caller(*instance);
    }
    EXPECT_EQ(replaced_count, 1) << trial_index;
  }
}

TEST_F(ParticipantTest, RestartOfAListenerThatNeverSentAudioDegradesBothCallersForTwoSeconds) {
  first.payload_sizes = {};
  mesh.run_for(8s);
  first.client.reset();
  mesh.run_for(300ms);
  MemoryMesh::Caller& restarted = open_first_ticket();
  restarted.payload_sizes = {};
  std::array<Duration, 2> degraded_times{};
  for (int step = 0; step < 400; ++step) {
    mesh.run_for(10ms);
    if (restarted.client->get_status() == CallStatus::kDegraded) degraded_times[0] += 10ms;
    if (second.client->get_status() == CallStatus::kDegraded) degraded_times[1] += 10ms;
  }
  EXPECT_THAT(degraded_times, testing::Each(testing::Ge(2s)));
}

TEST_F(ParticipantTest, ReopeningTheCallDoesNotRefillThePolicer) {
  mesh.close_caller(first);
  for (int frame_index = 0; frame_index < 20; ++frame_index) {
    MemoryMesh::Caller& instance = open_first_ticket();
    mesh.run_for(50ms);
    mesh.send_frame(instance, Layer::kVideo0, 60, 1000);
    mesh.run_for(150ms);
    mesh.close_caller(instance);
  }
  // 4 s at 1.25 times 300 kbit/s, and a burst of 2.425 s.
  EXPECT_THAT(second.client->get_statistics().delivered_packets[1], testing::AllOf(testing::Gt(200), testing::Le(278)));
}

TEST_F(ParticipantTest, AcceptedKeyFrameOfANewProcessArrivesWhole) {
  mesh.close_caller(first);
  uint64_t accepted_count = 0;
  for (int frame_index = 0; frame_index < 2; ++frame_index) {
    MemoryMesh::Caller& instance = open_first_ticket();
    mesh.run_for(200ms);
    if (mesh.send_frame(instance, Layer::kVideo0, 60, 1000) == SendResult::kAccepted) accepted_count += 60;
    mesh.run_for(200ms);
    mesh.close_caller(instance);
  }
  const uint64_t delivered_count = second.client->get_statistics().delivered_packets[1];
  ASSERT_GE(delivered_count, 60);
  EXPECT_EQ(delivered_count, accepted_count);
}

TEST_F(ParticipantTest, MetricsCountAnOutageThatEndsAtTheSamePrimary) {
  mesh.run_for(5s);
  mesh.block_address(first.address, 3s);
  expect_metrics_to_match_statistics();
}

TEST_F(ParticipantTest, MetricsCountAnOutageThatEndsAtAnotherPrimary) {
  mesh.run_for(5s);
  mesh.block_address(first.address, 3s);
  mesh.get_relay(1).begin_drain();
  expect_metrics_to_match_statistics();
}

TEST_F(ParticipantTest, RedialContinuesTheSessionRecord) {
  auto [caller, peer] = mesh.add_call(6);
  mesh.run_for(5s);
  mesh.block_address(caller.address, 2s);
  mesh.filter = [&, address = caller.address](const MemoryMesh::Datagram& datagram) {
    return datagram.source != address || datagram.destination == mesh.get_address(1);
  };
  mesh.run_for(5s);
  mesh.close_caller(caller);
  mesh.run_for(100ms);
  const std::vector<CallQuality> records = mesh.get_relay(1).build_load_report().ended_calls;
  ASSERT_FALSE(records.empty());
  EXPECT_GE(records.front().session.duration_ms, 6900);
  for (const CallQuality& record : records) EXPECT_NE(record.session.end, SessionEnd::kLost);
}

// The ID of a call decides its rank among calls of its age.
class CallAgeTest : public testing::TestWithParam<CallId> {};

INSTANTIATE_TEST_SUITE_P(CallIds, CallAgeTest, testing::Values(101, 102, 103));

TEST_P(CallAgeTest, OldCallKeepsItsAudioAfterARedialWhileNewerCallsAreShed) {
  MemoryMesh mesh({{}, {}});
  auto [sender, receiver] = mesh.add_call(GetParam());
  mesh.run_for(40s);
  for (CallId call_id = 2; call_id < 32; ++call_id) mesh.add_call(call_id);
  mesh.run_for(4s);
  bool is_sender_offline = false;
  Instant trunk_idle_time = mesh.get_time();
  // The trunk carries 1 Mbit/s with a queue of 50 ms, and each caller reaches only its own relay.
  mesh.filter = [&, address = sender.address](MemoryMesh::Datagram& datagram) {
    if (datagram.source == address && is_sender_offline) return false;
    if (datagram.source.ip == address.ip) return datagram.destination == mesh.get_address(2 - datagram.source.port % 2);
    if (datagram.source != mesh.get_address(1) || datagram.destination != mesh.get_address(2)) return true;
    return mesh.pass_bottleneck(datagram, 8us, trunk_idle_time);
  };
  mesh.run_for(8s);
  ASSERT_GE(mesh.measure_delivery(sender, receiver, 2s)[0], 0.98);
  ASSERT_GT(mesh.get_counter(1, RelayCounter::kShedPackets), 1000);
  is_sender_offline = true;
  mesh.run_for(2s);
  is_sender_offline = false;
  mesh.run_for(3s);
  EXPECT_GE(mesh.measure_delivery(sender, receiver, 5s)[0], 0.98);
}

// No relay has both instances, so the peer orders them.
class DisjointInstancesTest : public testing::Test {
 protected:
  DisjointInstancesTest() {
    mesh.filter = [this](const MemoryMesh::Datagram& datagram) {
      return (datagram.source != older.address || datagram.destination == mesh.get_address(1)) &&
             (newer == nullptr || datagram.source != newer->address || datagram.destination == mesh.get_address(3));
    };
  }

  MemoryMesh::Caller& add_instance() { return mesh.add_caller(mesh.issue_ticket(5, 0, {1, 3}, {2})); }
  MemoryMesh::Caller& add_peer() { return mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1, 3})); }

  MemoryMesh mesh{{{.self = {.region = "a"}}, {}, {.self = {.region = "a"}}}};
  const MemoryMesh::Caller& older = add_instance();
  const MemoryMesh::Caller* newer = nullptr;
};

TEST_F(DisjointInstancesTest, OlderInstanceIsReplaced) {
  const MemoryMesh::Caller& peer = add_peer();
  mesh.run_for(8s);
  ASSERT_EQ(peer.client->get_status(), CallStatus::kConnected);
  newer = &add_instance();
  mesh.run_for(3s);
  ASSERT_EQ(newer->client->get_statistics().primary_relay, 3);
  EXPECT_EQ(older.client->get_status_reason(), StatusReason::kReplaced);
  EXPECT_EQ(mesh.measure_delivery(peer, *newer, 7s)[0], 1);
  EXPECT_EQ(peer.client->get_status(), CallStatus::kConnected);
}

TEST_F(DisjointInstancesTest, OlderInstanceIsReplacedIfThePeerJoinsLast) {
  mesh.run_for(8s);
  newer = &add_instance();
  mesh.run_for(8s);
  const MemoryMesh::Caller& peer = add_peer();
  mesh.run_for(8s);
  EXPECT_EQ(older.client->get_status_reason(), StatusReason::kReplaced);
  EXPECT_EQ(mesh.measure_delivery(peer, *newer, 3s)[0], 1);
}

}  // namespace
}  // namespace wovenline
