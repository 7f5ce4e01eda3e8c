// The order of a participant's instances, and their records, while relays or callers are paused.
#include <gmock/gmock.h>

#include "control/participant_quality.h"
#include "mesh/memory_mesh.h"
#include "support/expected_failure.h"

namespace wovenline {
namespace {

// The first participant's primary is relay 1, and its standby is relay 3.
class InstanceOrderTest : public testing::Test {
 protected:
  MemoryMesh::Caller& open_ticket(const AttachmentList& relays = {1, 3}) {
    return mesh.add_caller(mesh.issue_ticket(5, 0, relays, {2}));
  }

  // The datagrams to address wait in its socket, and it sends none.
  void pause_address(const SocketAddress& address, Duration duration) {
    mesh.filter = [this, address, end_time = mesh.get_time() + duration](MemoryMesh::Datagram& datagram) {
      if (datagram.destination == address) datagram.arrival_time = std::max(datagram.arrival_time, end_time);
      return datagram.source != address || mesh.get_time() >= end_time;
    };
  }

  std::vector<CallQuality> take_records(RelayId relay) {
    std::vector<CallQuality> records = mesh.get_relay(relay).build_load_report().ended_calls;
    std::erase_if(records, [](const CallQuality& record) { return record.participant != 0; });
    return records;
  }

  ReceptionCounts take_total() {
    ParticipantQuality quality;
    for (const RelayId relay : {1, 2, 3}) {
      for (const CallQuality& record : take_records(relay)) quality.add_record(record);
    }
    return quality.get_total().value_or(ReceptionCounts{});
  }

  MemoryMesh mesh{{{.self = {.region = "a"}}, {}, {.self = {.region = "a"}}}};
  MemoryMesh::Caller& peer = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1, 3}));
};

TEST_F(InstanceOrderTest, HeartbeatOfAnEndedInstanceThatIsReadLateReplacesNobody) {
  MemoryMesh::Caller& ended = open_ticket();
  mesh.run_for(8ms);
  mesh.pause_relay(1, 12s);
  mesh.run_for(3s);
  mesh.close_caller(ended);
  const MemoryMesh::Caller& live = open_ticket();
  mesh.run_for(20s);
  EXPECT_EQ(live.client->get_status(), CallStatus::kConnected);
  EXPECT_EQ(mesh.measure_delivery(peer, live, 2s)[0], 1);
}

TEST_F(InstanceOrderTest, ExactlyOneOfThreeInstancesSurvivesIfRelaysDisagreeOnTheirOrder) {
  Random random(1);
  std::map<std::pair<SocketAddress, SocketAddress>, Duration> delays;
  mesh.filter = [&](MemoryMesh::Datagram& datagram) {
    if (datagram.destination.ip == peer.address.ip)
      datagram.arrival_time +=
          delays.try_emplace({datagram.source, datagram.destination}, random.draw_duration(0ms, 40ms)).first->second;
    return true;
  };
  for (int trial_index = 0; trial_index < 40; ++trial_index) {
    const std::array instances{&open_ticket(), &open_ticket({3, 1}), &open_ticket()};
    mesh.run_for(3s);
    int replaced_count = 0;
    for (MemoryMesh::Caller* instance : instances) {
      replaced_count += instance->client->get_status_reason() == StatusReason::kReplaced;
      mesh.close_caller(*instance);
    }
    EXPECT_EQ(replaced_count, 2) << trial_index;
  }
}

// K1024. The older instance reaches only a relay that does not know the newer one.
TEST(IdleSuccessorTest, ResumedPredecessorDoesNotBecomeCurrent) {
  MemoryMesh mesh{std::vector<RelayConfig>(3)};
  const auto [predecessor, peer] = mesh.add_call(5);
  predecessor.payload_sizes = peer.payload_sizes = {};
  mesh.run_for(3s);
  std::unique_ptr<Client> suspended_client = std::move(predecessor.client);
  MemoryMesh::Caller& successor = mesh.add_caller(mesh.issue_ticket(5, 0, {3}, {2}));
  successor.payload_sizes = {};
  mesh.filter = [&, predecessor_address = predecessor.address](const MemoryMesh::Datagram& datagram) {
    if (datagram.source == predecessor_address) return datagram.destination == mesh.get_address(1);
    return datagram.source != successor.address || datagram.destination != mesh.get_address(1);
  };
  mesh.run_for(30s);
  ASSERT_EQ(peer.client->get_status(), CallStatus::kConnected);
  predecessor.client = std::move(suspended_client);
  for (int step = 0; step < 800; ++step) {
    mesh.run_for(10ms);
    ASSERT_EQ(peer.client->get_status(), CallStatus::kConnected) << step;
  }
  EXPECT_EQ(predecessor.client->get_status_reason(), StatusReason::kReplaced);
}

TEST_F(InstanceOrderTest, NoPacketReachesTwoInstances) {
  MemoryMesh::Caller* older = &open_ticket();
  for (Duration dial_time = 100ms; dial_time < 700ms; dial_time += 70ms) {
    mesh.run_for(5s);
    MemoryMesh::Caller& newer = open_ticket();
    // As over TLS, the newer instance attaches long after it has opened the call.
    mesh.filter = [this, address = newer.address, time = mesh.get_time() + dial_time](MemoryMesh::Datagram& datagram) {
      if (datagram.source.ip != address.ip && datagram.destination.ip != address.ip) datagram.arrival_time += 30ms;
      return datagram.source != address ||
             mesh.get_time() >= time + (datagram.destination == mesh.get_address(1) ? 0s : 2s);
    };
    mesh.run_for(2s);
    ASSERT_FALSE(newer.deliveries[0].empty());
    EXPECT_GT(newer.deliveries[0].begin()->first, older->deliveries[0].rbegin()->first) << dial_time / 1ms;
    older = &newer;
  }
}

TEST_F(InstanceOrderTest, NoPacketReachesTwoInstancesWithoutACommonRelay) {
  Random random(1);
  for (CallId call_id = 10; call_id < 40; ++call_id) {
    // The three start in each order. Loss makes the sender replay and duplicate its audio.
    const std::array tickets{mesh.issue_ticket(call_id, 0, {1}, {2}), mesh.issue_ticket(call_id, 0, {3}, {2}),
                             mesh.issue_ticket(call_id, 1, {2}, {1, 3})};
    std::array<MemoryMesh::Caller*, 3> callers{};
    std::map<SocketAddress, RelayId> reachable_relays;
    mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
      const auto entry = reachable_relays.find(datagram.source);
      return entry == reachable_relays.end() ||
             (datagram.destination == mesh.get_address(entry->second) && !random.draw_chance(0.3));
    };
    for (size_t step = 0; step < 3; ++step) {
      const size_t index = (call_id + step * (1 + call_id % 2)) % 3;
      callers[index] = &mesh.add_caller(tickets[index]);
      reachable_relays[callers[index]->address] = tickets[index].relays.front().id;
      mesh.run_for(random.draw_duration(0ms, 2s) / 1ms * 1ms);
    }
    mesh.run_for(3s);
    const auto is_duplicate = [&](const auto& entry) { return callers[1]->deliveries[0].contains(entry.first); };
    EXPECT_EQ(std::ranges::count_if(callers[0]->deliveries[0], is_duplicate), 0) << call_id;
    EXPECT_GT(callers[0]->deliveries[0].size() + callers[1]->deliveries[0].size(), 100) << call_id;
    for (MemoryMesh::Caller* caller : callers) mesh.close_caller(*caller);
  }
}

TEST_F(InstanceOrderTest, FirstFrameOfAnInstanceIsDeliveredIfAndOnlyIfItIsAccepted) {
  uint64_t accepted_count = 0;
  for (const size_t packet_count : {60, 30, 18, 1}) {
    MemoryMesh::Caller& predecessor = open_ticket();
    mesh.run_for(3s);
    ASSERT_EQ(mesh.send_frame(predecessor, Layer::kVideo0, 65, 1000), SendResult::kAccepted);
    mesh.run_for(300ms);
    mesh.close_caller(predecessor);
    MemoryMesh::Caller& successor = open_ticket();
    const bool is_accepted = mesh.send_frame(successor, Layer::kVideo0, packet_count, 1000) == SendResult::kAccepted;
    EXPECT_TRUE(is_accepted || packet_count > 18);
    accepted_count += 65 + (is_accepted ? packet_count : 0);
    mesh.run_for(500ms);
    mesh.close_caller(successor);
    ASSERT_EQ(peer.client->get_statistics().delivered_packets[1], accepted_count) << packet_count;
  }
}

TEST_F(InstanceOrderTest, AcceptedFrameWaitsIfThePredecessorsHaveUsedTheReserveOfTheIngress) {
  MemoryMesh::Caller& first = open_ticket();
  mesh.run_for(3s);
  ASSERT_EQ(mesh.send_frame(first, Layer::kVideo0, 67, 1000), SendResult::kAccepted);
  mesh.run_for(200ms);
  mesh.close_caller(first);
  // Each sends 1.4 times the tolerated rate.
  for (uint64_t index = 1; index <= 6; ++index) {
    MemoryMesh::Caller& successor = open_ticket();
    ASSERT_EQ(mesh.send_frame(successor, Layer::kVideo0, 13, 1000), SendResult::kAccepted);
    mesh.run_for(200ms);
    mesh.close_caller(successor);
    ASSERT_EQ(peer.client->get_statistics().delivered_packets[1], 67 + 13 * index);
  }
}

TEST_F(InstanceOrderTest, InstanceThatSendsAtItsLimitRepaysTheReserveOfTheIngress) {
  mesh.run_for(3s);
  uint64_t accepted_count = 0;
  for (int index = 0; index < 5; ++index) {
    MemoryMesh::Caller& instance = open_ticket();
    ASSERT_EQ(mesh.send_frame(instance, Layer::kVideo0, 18, 1000), SendResult::kAccepted);
    accepted_count += 18;
    for (int step = 0; step < 200; ++step) {
      mesh.run_for(10ms);
      accepted_count += mesh.send_frame(instance, Layer::kVideo0, 1, 1000) == SendResult::kAccepted ? 1 : 0;
    }
    mesh.run_for(40ms);
    mesh.close_caller(instance);
  }
  mesh.run_for(100ms);
  EXPECT_EQ(peer.client->get_statistics().delivered_packets[1], accepted_count);
}

TEST_F(InstanceOrderTest, FinalCountsSurviveACrashOfThePrimaryAfterItsConfirmation) {
  MemoryMesh::Caller& caller = open_ticket();
  mesh.run_for(3s);
  mesh.begin_close(caller);
  while (caller.client) mesh.run_for(10ms);
  mesh.restart_relay(1, mesh.get_address(1));
  mesh.run_for(500ms);
  const ReceptionCounts total = take_total();
  EXPECT_EQ(total.on_time_packets[0], caller.deliveries[0].size());
  EXPECT_TRUE(total.is_final);
}

TEST_F(InstanceOrderTest, KeyFrameThatIsOfferedBeforeTheFirstNoticeIsNotTruncated) {
  for (int frame_index = 0; frame_index < 2; ++frame_index) {
    mesh.run_for(100ms);
    MemoryMesh::Caller& instance = open_ticket();
    EXPECT_EQ(mesh.send_frame(instance, Layer::kVideo0, 60, 1000), SendResult::kDropped);
    mesh.run_for(60ms);
    EXPECT_THAT(instance.events,
                testing::Contains(testing::Field(&ClientEvent::type, ClientEvent::Type::kKeyFrameRequested)));
    EXPECT_EQ(mesh.send_frame(instance, Layer::kVideo0, 60, 1000) == SendResult::kAccepted, frame_index == 0);
    mesh.run_for(300ms);
    mesh.close_caller(instance);
  }
  EXPECT_EQ(peer.client->get_statistics().delivered_packets[1], 60);
}

TEST_F(InstanceOrderTest, EachOfManyShortInstancesAttachesAndCloses) {
  for (int index = 0; index < 100; ++index) {
    MemoryMesh::Caller& instance = open_ticket();
    mesh.run_for(70ms);
    EXPECT_FALSE(instance.deliveries[0].empty()) << index;
    mesh.begin_close(instance);
    mesh.run_for(20ms);
    ASSERT_EQ(instance.client, nullptr) << index;
  }
}

TEST_F(InstanceOrderTest, SuspendedInstanceReportsItsFinalCountsWhenItResumes) {
  for (const Duration suspension : {3s, 30s}) {
    MemoryMesh::Caller& older = open_ticket();
    mesh.run_for(3300ms);
    std::unique_ptr<Client> suspended_client = std::move(older.client);
    pause_address(older.address, suspension);
    MemoryMesh::Caller& newer = open_ticket();
    mesh.run_for(suspension);
    older.client = std::move(suspended_client);
    mesh.run_for(3s);
    mesh.close_caller(newer);
    mesh.run_for(100ms);
    const ReceptionCounts total = take_total();
    EXPECT_EQ(total.on_time_packets[0], older.deliveries[0].size() + newer.deliveries[0].size());
    EXPECT_TRUE(total.is_final);
  }
}

// K1027.
TEST_F(InstanceOrderTest, OutageOfAReplacedInstanceEndsWhenItsSuccessorStarts) {
  const MemoryMesh::Caller& older = open_ticket();
  mesh.run_for(4s);
  mesh.block_address(older.address, 3s);
  MemoryMesh::Caller& newer = open_ticket();
  mesh.block_address(older.address, 30s);
  mesh.run_for(6s);
  ASSERT_EQ(older.client->get_status_reason(), StatusReason::kReplaced);
  mesh.close_caller(newer);
  mesh.run_for(100ms);
  const ReceptionCounts total = take_total();
  EXPECT_TRUE(total.is_final);
  EXPECT_NEAR(total.expected_packets[0] - total.on_time_packets[0], 150, 30);
  EXPECT_NEAR(total.longest_audio_gap_ms, 3000, 200);
  EXPECT_LE(total.bad_window_count, 2);
  EXPECT_EQ(older.client->get_statistics().estimated_packets[0], total.estimated_packets[0]);
}

// K1189. The notice overtakes the last audio of the older instance.
TEST_F(InstanceOrderTest, StatisticsOfAReplacedInstanceStayThoseOfItsRecord) {
  const MemoryMesh::Caller& older = open_ticket();
  mesh.run_for(4s);
  mesh.filter = [&](MemoryMesh::Datagram& datagram) {
    // Only datagrams with audio are this large.
    if (datagram.destination == older.address && datagram.bytes.size() > 140) datagram.arrival_time += 150ms;
    return true;
  };
  mesh.run_for(60ms);
  MemoryMesh::Caller& newer = open_ticket();
  mesh.run_for(3s);
  ASSERT_EQ(older.client->get_status_reason(), StatusReason::kReplaced);
  const uint64_t expected_count =
      older.client->get_statistics().expected_packets[0] + newer.client->get_statistics().expected_packets[0];
  mesh.close_caller(newer);
  mesh.run_for(100ms);
  EXPECT_EQ(take_total().expected_packets[0], expected_count);
}

TEST_F(InstanceOrderTest, OutageOfAClosedInstanceIsExpectedToOverlapItsSuccessor) {
  MemoryMesh::Caller& older = open_ticket();
  mesh.run_for(4s);
  MemoryMesh::Caller& newer = open_ticket();
  mesh.block_address(older.address, 6s);
  mesh.begin_close(older);
  mesh.run_for(6s);
  mesh.close_caller(newer);
  mesh.run_for(100ms);
  const ReceptionCounts total = take_total();
  ASSERT_TRUE(total.is_final);
  EXPECT_LE(total.estimated_packets[0], 300);
  report_expected_failure(total.estimated_packets[0] > 50,
                          "K1027: an instance that closes offline counts its successor's time as an outage");
}

TEST_F(InstanceOrderTest, DeletionOfALiveCallRecordsEveryDelivery) {
  const MemoryMesh::Caller& caller = open_ticket();
  mesh.run_for(3300ms);
  mesh.get_relay(1).apply_control_update({.revoked_calls = {5}});
  mesh.run_for(100ms);
  const std::vector<CallQuality> records = take_records(1);
  ASSERT_EQ(records.size(), 1);
  EXPECT_EQ(records[0].counts.on_time_packets[0], caller.deliveries[0].size());
}

TEST_F(InstanceOrderTest, TimeoutAtTheFirstPrimaryDoesNotShowThatTheCallerHasLeft) {
  const MemoryMesh::Caller& caller = open_ticket();
  mesh.run_for(3s);
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
    return datagram.source != caller.address || datagram.destination != mesh.get_address(1);
  };
  mesh.run_for(15s);
  ParticipantQuality quality;
  for (const RelayId relay : {3, 1}) {
    const std::vector<CallQuality> records = take_records(relay);
    ASSERT_EQ(records.size(), 1);
    EXPECT_FALSE(quality.add_record(records[0]));
  }
}

TEST_F(InstanceOrderTest, PrimaryThatChangesDuringAnOutageIsAFailover) {
  int move_count = 0;
  for (Duration outage = 2s; outage < 6s; outage += 130ms) {
    MemoryMesh::Caller& caller = open_ticket();
    mesh.run_for(3s);
    mesh.block_address(caller.address, outage);
    mesh.run_for(2s);
    const ClientStatistics statistics = caller.client->get_statistics();
    move_count += statistics.primary_relay != 1;
    EXPECT_TRUE(statistics.primary_relay == 1 || statistics.failover_count > 0) << outage / 1ms;
    mesh.close_caller(caller);
  }
  EXPECT_GT(move_count, 0);
}

TEST_F(InstanceOrderTest, QualityIsNotCompleteWithoutTheRecordOfTheLastPrimary) {
  // The relays forget the first instance after 10 s.
  for (const Duration absence : {20s, 1s}) {
    MemoryMesh::Caller& first = open_ticket();
    mesh.run_for(2s);
    mesh.begin_close(first);
    mesh.run_for(absence);
    MemoryMesh::Caller& second = open_ticket();
    mesh.run_for(2s);
    const ReceptionCounts total = take_total();
    EXPECT_GE(total.on_time_packets[0], first.deliveries[0].size());
    EXPECT_FALSE(total.is_final);
    mesh.begin_close(second);
  }
}

TEST_F(InstanceOrderTest, FinalCountsArriveIfTheCallIsClosedDuringAMoveOnALossyLink) {
  Random random(1);
  for (Duration delay = 0ms; delay < 600ms; delay += 23ms) {
    MemoryMesh::Caller& caller = open_ticket();
    mesh.run_for(1500ms);
    mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
      return datagram.source != caller.address ||
             (datagram.destination != mesh.get_address(1) && !random.draw_chance(0.4));
    };
    mesh.run_for(delay);
    mesh.begin_close(caller);
    while (caller.client) mesh.run_for(10ms);
    const ReceptionCounts total = take_total();
    EXPECT_EQ(total.on_time_packets[0], caller.deliveries[0].size()) << delay / 1ms;
    EXPECT_TRUE(total.is_final) << delay / 1ms;
    mesh.block_address(caller.address, 11s);
    take_total();
  }
}

TEST_F(InstanceOrderTest, PauseOfARelayIsNoPartOfItsSession) {
  open_ticket();
  mesh.run_for(3s);
  mesh.pause_relay(1, 8s);
  mesh.run_for(20s);
  EXPECT_NEAR(take_records(1).at(0).session.duration_ms, 3000, 600);
}

TEST_F(InstanceOrderTest, RecordOmitsARouteThatWasOnlyTried) {
  open_ticket();
  mesh.block_address(mesh.get_address(1), 4s);
  mesh.close_caller(peer);
  mesh.run_for(100ms);
  EXPECT_THAT(mesh.get_relay(2).build_load_report().ended_calls.at(0).session.routes,
              testing::ElementsAre(Route{2, 3}));
}

}  // namespace
}  // namespace wovenline
