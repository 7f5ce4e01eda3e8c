#include <gmock/gmock.h>

#include "mesh/memory_mesh.h"

namespace wovenline {
namespace {

using testing::ElementsAre;

class TicketEnforcementTest : public testing::Test {
 protected:
  MemoryMesh mesh{{{}, {}}};
};

TEST_F(TicketEnforcementTest, GrantWithoutItsProofKeyGetsNoReply) {
  Ticket stolen = mesh.issue_ticket(5, 0, {1}, {2});
  stolen.proof_key[9] ^= 1;
  const MemoryMesh::Caller& caller = mesh.add_caller(stolen);
  int reply_count = 0;
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
    reply_count += datagram.destination == caller.address ? 1 : 0;
    return true;
  };
  mesh.run_for(2s);
  EXPECT_EQ(reply_count, 0);
  EXPECT_GT(mesh.get_counter(1, RelayCounter::kUnauthenticDatagrams), 0);
  EXPECT_EQ(caller.client->get_status_reason(), StatusReason::kNoRelay);
}

TEST_F(TicketEnforcementTest, ReplayedDatagramsRedirectNothingAndAreNotAmplified) {
  auto [first, second] = mesh.add_call(5);
  const SocketAddress caller_address = first.address;
  const SocketAddress replay_address{IpAddress::from_ipv4(0xcb007101), 9};
  std::vector<ByteVector> recorded;
  size_t reply_bytes = 0;
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
    if (datagram.source == caller_address && datagram.destination == mesh.get_address(1)) {
      recorded.push_back(datagram.bytes);
    }
    if (datagram.destination == replay_address) reply_bytes += datagram.bytes.size();
    return true;
  };
  mesh.run_for(2s);
  const size_t hello_size = recorded.front().size();
  for (const ByteVector& bytes : recorded) mesh.inject_datagram(replay_address, mesh.get_address(1), bytes);
  EXPECT_EQ(mesh.measure_delivery(second, first, 1s)[0], 1);
  EXPECT_LT(reply_bytes, hello_size);
  EXPECT_THAT(second.deliveries[0], testing::Each(testing::Pair(testing::_, 1)));
}

TEST_F(TicketEnforcementTest, PacketsOfAnotherCallAreNotCarried) {
  auto [first, second] = mesh.add_call(5);
  mesh.close_caller(first);
  // The two calls share a worker and, in this test, an end-to-end key.
  Ticket forged = mesh.issue_ticket(6, 0, {1}, {2});
  forged.call_id = 5;
  mesh.add_caller(forged);
  mesh.run_for(2s);
  EXPECT_THAT(second.deliveries[0], testing::IsEmpty());
  EXPECT_GT(mesh.get_counter(1, RelayCounter::kMalformedMessages), 50);
}

TEST_F(TicketEnforcementTest, ExpiredTicketIsRefusedWithItsReason) {
  const MemoryMesh::Caller& caller = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}, -1s));
  mesh.run_for(200ms);
  EXPECT_EQ(caller.client->get_status(), CallStatus::kUnreachable);
  EXPECT_EQ(caller.client->get_status_reason(), StatusReason::kTicketExpired);
}

TEST_F(TicketEnforcementTest, LiveCallReattachesAfterItsFirstTicketExpires) {
  const MemoryMesh::Caller& first = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}, 3s));
  const MemoryMesh::Caller& second = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1}, 3s));
  mesh.run_for(4s);
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) { return datagram.source != first.address; };
  mesh.run_for(3s);
  mesh.filter = [](const MemoryMesh::Datagram&) { return true; };
  mesh.run_for(1s);
  EXPECT_EQ(mesh.measure_delivery(first, second, 1s)[0], 1);
}

// K1026.
TEST_F(TicketEnforcementTest, OpeningOfARevokedCallNeverHasTicketExpired) {
  for (RelayId id : {1, 2}) mesh.get_relay(id).apply_control_update({.revoked_calls = {5}});
  mesh.run_for(100ms);
  const MemoryMesh::Caller& caller = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}));
  for (int step = 0; step < 200; ++step) {
    mesh.run_for(1ms);
    ASSERT_NE(caller.client->get_status_reason(), StatusReason::kTicketExpired) << step;
  }
  EXPECT_EQ(caller.client->get_status_reason(), StatusReason::kCallEnded);
}

TEST_F(TicketEnforcementTest, RevokedCallEndsAndCannotAttachAgain) {
  auto [first, second] = mesh.add_call(5);
  mesh.run_for(1s);
  for (RelayId id : {1, 2}) mesh.get_relay(id).apply_control_update({.revoked_calls = {5}});
  mesh.run_for(100ms);
  EXPECT_EQ(second.client->get_status_reason(), StatusReason::kCallEnded);
  EXPECT_EQ(mesh.measure_delivery(first, second, 1s)[0], 0);
  const MemoryMesh::Caller& restarted = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}));
  mesh.run_for(200ms);
  EXPECT_EQ(restarted.client->get_status_reason(), StatusReason::kCallEnded);
}

TEST_F(TicketEnforcementTest, AudioAndVideoArePolicedToTheGrant) {
  Ticket overstated_ticket = mesh.issue_ticket(5, 0, {1}, {2});
  overstated_ticket.rates_kbit_s[1] = 5000;
  MemoryMesh::Caller& first = mesh.add_caller(overstated_ticket);
  const MemoryMesh::Caller& second = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1}));
  // 400 kbit/s in each layer, against 64, 300, 500 and 800 with a tolerance of a quarter.
  first.payload_sizes = {1000, 1500, 1000, 1000};
  mesh.run_for(4s);
  const std::array<double, kLayerCount> shares = mesh.measure_delivery(first, second, 4s);
  EXPECT_NEAR(shares[0], 80.0 / 400, 0.02);
  EXPECT_NEAR(shares[1], 375.0 / 600, 0.02);
  EXPECT_EQ(shares[2], 1);
  EXPECT_EQ(first.client->get_status_reason(), StatusReason::kSendLoss);
}

TEST_F(TicketEnforcementTest, LargeKeyFramesArriveWhole) {
  auto [first, second] = mesh.add_call(5, {64, 1000});
  mesh.run_for(1s);
  for (int frame_index = 0; frame_index < 7; ++frame_index) {
    EXPECT_EQ(mesh.send_frame(first, Layer::kVideo0, 200, 1000), SendResult::kAccepted);
    mesh.run_for(5s);
  }
  EXPECT_EQ(second.deliveries[1].size(), 7 * 200);
}

TEST_F(TicketEnforcementTest, AFrameAboveTheBurstIsDroppedWholeAndReported) {
  auto [first, second] = mesh.add_call(5, {64, 1000});
  mesh.run_for(1s);
  EXPECT_EQ(mesh.send_frame(first, Layer::kVideo0, 226, 1000), SendResult::kDropped);
  EXPECT_EQ(mesh.send_frame(first, Layer::kVideo0, 225, 1000), SendResult::kAccepted);
  EXPECT_EQ(mesh.send_frame(first, Layer::kVideo0, 1, 1000), SendResult::kDropped);
  mesh.run_for(1s);
  EXPECT_EQ(second.deliveries[1].size(), 225);
  EXPECT_EQ(mesh.get_counter(1, RelayCounter::kPolicedPackets), 0);
}

TEST_F(TicketEnforcementTest, HellosOfWireVersion1AreCounted) {
  const SocketAddress source = mesh.add_call(5).first.address;
  mesh.inject_datagram(source, mesh.get_address(1), ByteVector(120, 0x11));
  mesh.run_for(1s);
  EXPECT_EQ(mesh.get_counter(1, RelayCounter::kUnsupportedVersionHellos), 1);
}

TEST_F(TicketEnforcementTest, RateUpdateTurnsVideoOnInMidCall) {
  auto [first, second] = mesh.add_call(5, {64});
  first.payload_sizes = {120, 700};
  mesh.run_for(1s);
  EXPECT_THAT(mesh.measure_delivery(first, second, 1s), ElementsAre(1, 0, 0, 0));
  mesh.get_relay(1).apply_control_update({.rate_updates = {{5, 1, {{{64, 300}, {64}}}}}});
  mesh.run_for(200ms);
  EXPECT_EQ(first.client->get_send_target(), (SendTarget{0b11, 364, 64}));
  EXPECT_THAT(mesh.measure_delivery(first, second, 1s), ElementsAre(1, 1, 0, 0));
}

}  // namespace
}  // namespace wovenline
