// The result of a send says whether the packet was handed to the network.
#include <gtest/gtest.h>

#include "mesh/memory_mesh.h"
#include "support/expected_failure.h"

namespace wovenline {
namespace {

class SendResultTest : public testing::Test {
 protected:
  SendResultTest() {
    mesh.run_for(2s);
    sender.payload_sizes = {};
  }

  // Sends 5 s of audio, checks that exactly the accepted packets arrive, and returns their count.
  uint64_t send_audio(size_t payload_size) {
    const uint64_t sent_count = sender.client->get_statistics().sent_packets[0];
    std::map<uint32_t, SendResult> results;
    while (results.size() < 250) {
      const uint32_t index = sender.offered_counts[0];
      results[index] = mesh.send_frame(sender, Layer::kAudio, 1, payload_size);
      mesh.run_for(20ms);
    }
    mesh.run_for(kDeliveryDeadline);
    uint64_t accepted_count = 0;
    int wrong_result_count = 0;
    for (const auto& [index, result] : results) {
      accepted_count += result == SendResult::kAccepted;
      wrong_result_count += (result == SendResult::kAccepted) != receiver.deliveries[0].contains(index);
    }
    EXPECT_EQ(wrong_result_count, 0);
    EXPECT_EQ(sender.client->get_statistics().sent_packets[0], sent_count + accepted_count);
    return accepted_count;
  }

  MemoryMesh mesh{std::vector<RelayConfig>(3)};
  MemoryMesh::Caller& sender = mesh.add_caller(mesh.issue_ticket(5, 0, {1, 3}, {2, 3}));
  MemoryMesh::Caller& receiver = mesh.add_caller(mesh.issue_ticket(5, 1, {2, 3}, {1, 3}));
};

TEST_F(SendResultTest, PacketsAreDroppedWhileNoRelayIsReachable) {
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
    return datagram.source != sender.address && datagram.destination != sender.address;
  };
  mesh.run_for(3s);
  EXPECT_EQ(send_audio(120), 0);
  mesh.filter = [](const MemoryMesh::Datagram&) { return true; };
  mesh.run_for(3s);
  EXPECT_EQ(send_audio(120), 250);
}

TEST_F(SendResultTest, PacketsAreDroppedSoonAfterTheDocumentedTimeWithoutARelay) {
  sender.payload_sizes = {120};
  mesh.run_for(1s);
  mesh.block_address(sender.address, 1700ms);
  EXPECT_EQ(mesh.send_frame(sender, Layer::kAudio, 1, 120), SendResult::kDropped);
}

TEST_F(SendResultTest, PacketsAreExpectedToBeAcceptedForLongerIfOnlyTheUplinkIsCut) {
  sender.payload_sizes = {120};
  mesh.run_for(1s);
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) { return datagram.source != sender.address; };
  mesh.run_for(2s);
  report_expected_failure(mesh.send_frame(sender, Layer::kAudio, 1, 120) == SendResult::kAccepted,
                          "K737: sends succeed for 2.5 s, not 1.5 s, if only the uplink is cut");
  mesh.run_for(800ms);
  EXPECT_EQ(mesh.send_frame(sender, Layer::kAudio, 1, 120), SendResult::kDropped);
}

TEST_F(SendResultTest, AudioAboveItsRateIsDroppedBySenderAndCausesNoRecovery) {
  EXPECT_NEAR(send_audio(300), 187, 3);
  EXPECT_NEAR(send_audio(300), 180, 3);
  EXPECT_EQ(sender.client->get_statistics().failover_count, 0);
  EXPECT_EQ(receiver.client->get_statistics().failover_count, 0);
  EXPECT_EQ(receiver.client->get_statistics().duplicate_packets, 0);
}

TEST_F(SendResultTest, AudioBurstsWithinTheAdmittedRateArriveWhole) {
  mesh.run_for(1s);
  receiver.deliveries[0].clear();
  size_t sent_count = 0;
  for (const int packet_count : {50, 50, 60, 25, 45, 60}) {
    mesh.run_for(packet_count * 20ms);
    EXPECT_EQ(mesh.send_frame(sender, Layer::kAudio, packet_count, 160), SendResult::kAccepted);
    sent_count += packet_count;
  }
  mesh.run_for(kDeliveryDeadline);
  EXPECT_EQ(receiver.deliveries[0].size(), sent_count);
}

TEST_F(SendResultTest, OnlyTheExcessOfAnAudioBurstIsDropped) {
  mesh.run_for(1s);
  receiver.deliveries[0].clear();
  EXPECT_EQ(mesh.send_frame(sender, Layer::kAudio, 100, 160), SendResult::kDropped);
  mesh.run_for(kDeliveryDeadline);
  EXPECT_EQ(receiver.deliveries[0].size(), 62);
  EXPECT_EQ(mesh.get_counter(1, RelayCounter::kPolicedPackets), 0);
}

TEST_F(SendResultTest, DroppedFrameLeavesTheBurstAllowanceForTheNextKeyFrame) {
  mesh.block_address(sender.address, 12s);
  ASSERT_EQ(mesh.send_frame(sender, Layer::kVideo0, 65, 1000), SendResult::kDropped);
  const Instant end_time = mesh.get_time() + 1200ms;
  while (sender.client->get_statistics().primary_relay == kNoRelay && mesh.get_time() < end_time) mesh.run_for(20ms);
  EXPECT_EQ(mesh.send_frame(sender, Layer::kVideo0, 65, 1000), SendResult::kAccepted);
}

}  // namespace
}  // namespace wovenline
