// Data messages between two clients, through relays.
#include <gmock/gmock.h>

#include "mesh/memory_mesh.h"
#include "support/expected_failure.h"
#include "wire/data_packet.h"

namespace wovenline {
namespace {

class DataMessageTest : public testing::Test {
 protected:
  MemoryMesh::Caller& add_caller(ParticipantIndex participant) {
    const std::array<AttachmentList, 2> relays{{{1, 2}, {3, 4}}};
    return mesh.add_caller(mesh.issue_ticket(5, participant, relays[participant], relays[participant ^ 1]),
                           {.accepts_messages = true});
  }

  void send_message(size_t size) {
    const ByteVector message(size, static_cast<uint8_t>(sent.size()));
    if (sender.client->send_message(mesh.get_time(), message)) sent.push_back(message);
  }

  void run_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 10ms) {
      mesh.run_for(10ms);
      while (const auto message = receiver != nullptr ? receiver->client->pop_message() : std::nullopt)
        received.push_back(*message);
      while (const auto result = sender.client->pop_message_result()) outcomes.push_back(result->outcome);
    }
  }

  void expect_all_delivered() {
    EXPECT_TRUE(received == sent) << received.size() << " of " << sent.size();
    EXPECT_EQ(outcomes, std::vector(sent.size(), MessageOutcome::kDelivered));
  }

  MemoryMesh mesh{{{}, {}, {}, {}}};
  MemoryMesh::Caller& sender = add_caller(0);
  MemoryMesh::Caller* receiver = nullptr;
  std::vector<ByteVector> sent;
  std::vector<ByteVector> received;
  std::vector<MessageOutcome> outcomes;
};

TEST_F(DataMessageTest, MessageWaitsForThePeerToJoin) {
  send_message(10);
  run_for(5s);
  receiver = &add_caller(1);
  run_for(1s);
  send_message(10);
  run_for(100ms);
  expect_all_delivered();
}

TEST_F(DataMessageTest, MessagesArriveOnceAndInOrderAcrossFailoversAnOutageAndLoss) {
  receiver = &add_caller(1);
  Random random(1);
  std::vector<SocketAddress> blocked;
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
    return !random.draw_chance(0.05) && std::ranges::count(blocked, datagram.source) == 0 &&
           std::ranges::count(blocked, datagram.destination) == 0;
  };
  for (int index = 0; index < 150; ++index) {
    if (index == 30) blocked.push_back(mesh.get_address(1));
    if (index == 60) blocked.push_back(mesh.get_address(3));
    if (index == 90) blocked.push_back(receiver->address);
    if (index == 130) blocked.pop_back();
    send_message(index == 25 ? kMaxDataMessageSize : 50);
    run_for(100ms);
  }
  run_for(30s);
  EXPECT_EQ(sender.client->get_statistics().primary_relay, 2);
  EXPECT_EQ(sent.size(), 150);
  expect_all_delivered();
}

TEST_F(DataMessageTest, FullRateInBothDirectionsIsNotPoliced) {
  receiver = &add_caller(1);
  for (const size_t size : {1, 400}) {
    for (int index = 0; index < 800; ++index) {
      send_message(size);
      receiver->client->send_message(mesh.get_time(), ByteVector(1));
      while (sender.client->pop_message() || receiver->client->pop_message_result()) continue;
      run_for(10ms);
    }
  }
  EXPECT_GT(received.size(), 500);
  EXPECT_EQ(mesh.get_counter(1, RelayCounter::kPolicedPackets), 0);
}

TEST_F(DataMessageTest, MessagesYieldToAudioOnANarrowUplink) {
  receiver = &add_caller(1);
  Instant idle_time;
  // 128 kbit/s with a queue of a second, of which audio and reports need about 100.
  mesh.filter = [&](MemoryMesh::Datagram& datagram) {
    if (datagram.source != sender.address) return true;
    if (idle_time > mesh.get_time() + 1s) return false;
    idle_time = std::max(idle_time, mesh.get_time()) + (std::ssize(datagram.bytes) + 28) * 62us;
    datagram.arrival_time = idle_time + MemoryMesh::kDelay;
    return true;
  };
  run_for(5s);
  const uint32_t first_index = sender.offered_counts[0];
  for (int index = 0; index < 2; ++index) send_message(kMaxDataMessageSize);
  run_for(45s);
  const uint32_t end_index = sender.offered_counts[0];
  run_for(kDeliveryDeadline);
  for (uint32_t index = first_index; index < end_index; ++index) ASSERT_TRUE(receiver->deliveries[0].contains(index));
  expect_all_delivered();
}

// Both callers send messages for a minute, and one has an access link of capacity with queues of 1,700 bytes. Returns
// how many of the 24 windows of audio are under 98%.
int count_bad_windows_beside_messages(DataRate capacity) {
  MemoryMesh mesh{{{}, {}, {}, {}}};
  const std::array callers{&mesh.add_caller(mesh.issue_ticket(5, 0, {1, 2}, {3, 4}), {.accepts_messages = true}),
                           &mesh.add_caller(mesh.issue_ticket(5, 1, {3, 4}, {1, 2}), {.accepts_messages = true})};
  std::array<Instant, 2> idle_times{};
  mesh.filter = [&, address = callers[0]->address](MemoryMesh::Datagram& datagram) {
    if (datagram.source != address && datagram.destination != address) return true;
    Instant& idle_time = idle_times[datagram.source == address ? 0 : 1];
    const Instant end_time =
        std::max(idle_time, mesh.get_time()) + capacity.get_time_for(static_cast<double>(datagram.bytes.size() + 42));
    if (end_time > mesh.get_time() + capacity.get_time_for(1700)) return false;
    idle_time = end_time;
    datagram.arrival_time = end_time + 20ms;
    return true;
  };
  mesh.run_for(10s);
  const uint32_t first_index = callers[0]->offered_counts[0];
  for (int index = 0; index < 32; ++index) callers[index % 2]->client->send_message(mesh.get_time(), ByteVector(4000));
  int message_count = 0;
  for (int step = 0; step < 6100; ++step) {
    mesh.run_for(10ms);
    for (const MemoryMesh::Caller* caller : callers) message_count += caller->client->pop_message() ? 1 : 0;
  }
  EXPECT_GT(message_count, 0);
  int bad_count = 0;
  for (uint32_t index = 0; index < 24; ++index) {
    const std::map<uint32_t, int>& deliveries = callers[index % 2]->deliveries[0];
    const uint32_t start_index = first_index + index / 2 * 250;
    bad_count +=
        std::distance(deliveries.lower_bound(start_index), deliveries.lower_bound(start_index + 250)) < 245 ? 1 : 0;
  }
  return bad_count;
}

// Audio alone misses a few windows on the narrowest of these links.
TEST(NarrowLinkMessageTest, MessagesInBothDirectionsLeaveAudioOnTime) {
  int bad_count = 0;
  for (int kbit_s = 84; kbit_s < 98; ++kbit_s)
    bad_count += count_bad_windows_beside_messages(DataRate::from_kbit_s(kbit_s));
  EXPECT_LE(bad_count, 0.05 * 14 * 24);
  report_expected_failure(bad_count > 0, "K734: some windows stay under 98% beside messages on links that audio fills");
}

TEST_F(DataMessageTest, HangUpOfThePeerEndsThePendingMessages) {
  receiver = &add_caller(1);
  run_for(2s);
  mesh.begin_close(*std::exchange(receiver, nullptr));
  send_message(10);
  send_message(kMaxDataMessageSize);
  run_for(3s);
  EXPECT_THAT(outcomes, testing::ElementsAre(MessageOutcome::kUnknown, MessageOutcome::kNotDelivered));
  sent.clear();
  outcomes.clear();
  receiver = &add_caller(1);
  run_for(2s);
  send_message(10);
  run_for(1s);
  expect_all_delivered();
}

TEST_F(DataMessageTest, PartOfAnAbandonedMessageIsNotJoinedWithTheNextOne) {
  receiver = &add_caller(1);
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
    return datagram.source != receiver->address || datagram.destination == mesh.get_address(3);
  };
  run_for(2s);
  send_message(kMaxDataMessageSize);
  run_for(500ms);
  // It has no relay in common with the receiver, and ends before the sender has ordered the two.
  MemoryMesh::Caller& other_instance = mesh.add_caller(mesh.issue_ticket(5, 1, {4}, {1, 2}));
  run_for(300ms);
  mesh.close_caller(other_instance);
  run_for(5s);
  ASSERT_THAT(outcomes, testing::ElementsAre(MessageOutcome::kNotDelivered));
  sent.clear();
  outcomes.clear();
  send_message(10);
  run_for(2s);
  ASSERT_EQ(received.size(), 1);
  EXPECT_EQ(received.front().size(), 10);
  expect_all_delivered();
}

TEST(CongestedMessageTest, MessagesCrossATrunkThatCarriesVideoAndRefusesDuplicates) {
  MemoryMesh mesh({{}, {}});
  std::vector<std::pair<MemoryMesh::Caller*, MemoryMesh::Caller*>> calls;
  for (CallId call_id = 1; call_id <= 8; ++call_id) {
    calls.emplace_back(&mesh.add_caller(mesh.issue_ticket(call_id, 0, {1}, {2}), {.accepts_messages = true}),
                       &mesh.add_caller(mesh.issue_ticket(call_id, 1, {2}, {1}), {.accepts_messages = true}));
    calls.back().first->payload_sizes = {120, 250, 900};
  }
  Instant idle_time;
  // 2 Mbit/s, of which audio takes a quarter.
  mesh.filter = [&](MemoryMesh::Datagram& datagram) {
    return datagram.source != mesh.get_address(1) || datagram.destination != mesh.get_address(2) ||
           mesh.pass_bottleneck(datagram, 4us, idle_time);
  };
  mesh.run_for(10s);
  for (int round = 0; round < 10; ++round) {
    for (const auto& [sender, receiver] : calls)
      ASSERT_TRUE(sender->client->send_message(mesh.get_time(), ByteVector(40)));
    EXPECT_GT(mesh.measure_delivery(*calls[0].first, *calls[0].second, 600ms)[1], 0.5);
    for (const auto& [sender, receiver] : calls) ASSERT_TRUE(receiver->client->pop_message()) << round;
  }
}

}  // namespace
}  // namespace wovenline
