// Freezes and key-frame requests after the loss of single video frames.
#include <gtest/gtest.h>

#include "flow/key_frame_detector.h"
#include "mesh/memory_mesh.h"
#include "support/expected_failure.h"

namespace wovenline {
namespace {

// The parameter tells whether the application marks its key frames.
class VideoFreezeTest : public testing::TestWithParam<bool> {
 protected:
  explicit VideoFreezeTest(const LayerRates& rates = {64, 300}, bool starts_video = true)
      : sender(mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}, 24h, rates))) {
    mesh.run_for(2s);
    if (!starts_video) return;
    send_key_frame();
    send_frames(1s);
  }

  void send_frame(size_t packet_count, Duration age, bool is_key_frame) {
    const ByteVector payload(400);
    sender.client->send_frame(mesh.get_time(), Layer::kVideo0, std::vector<Bytes>(packet_count, payload), age,
                              is_key_frame);
    mesh.run_for(40ms);
  }
  void send_key_frame() { send_frame(GetParam() ? 2 : 8, {}, GetParam()); }
  void lose_frame() { send_frame(2, kDeliveryDeadline, false); }
  void send_frames(Duration duration) {
    for (int64_t index = 0; index < duration / 40ms; ++index) send_frame(2, {}, false);
  }

  ptrdiff_t count_requests() const {
    return std::ranges::count(sender.events, ClientEvent::Type::kKeyFrameRequested, &ClientEvent::type);
  }

  ReceptionCounts close_receiver() {
    mesh.close_caller(receiver);
    mesh.run_for(100ms);
    return mesh.get_relay(2).build_load_report().ended_calls.at(0).counts;
  }

  MemoryMesh mesh{{{}, {}}};
  MemoryMesh::Caller& sender;
  MemoryMesh::Caller& receiver = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1}));
};

INSTANTIATE_TEST_SUITE_P(UnmarkedAndMarked, VideoFreezeTest, testing::Bool());

TEST_P(VideoFreezeTest, LostFrameFreezesThePictureUntilTheNextKeyFrame) {
  for (const Duration key_frame_delay : {200ms, 2000ms, 1000ms}) {
    lose_frame();
    send_frames(key_frame_delay);
    send_key_frame();
    send_frames(1s);
  }
  const ReceptionCounts counts = close_receiver();
  EXPECT_EQ(counts.video_freeze_count, 2);
  EXPECT_NEAR(counts.video_freeze_ms, 3120, 45);
  EXPECT_EQ(counts.are_freezes_estimated, !GetParam());
}

TEST_P(VideoFreezeTest, KeyFrameIsRequestedOnceWhenTheGapIsFinal) {
  for (int loss_index = 0; loss_index < 3; ++loss_index) {
    lose_frame();
    send_frames(80ms);
  }
  EXPECT_EQ(count_requests(), 0);
  send_frames(200ms);
  EXPECT_EQ(count_requests(), 1);
  send_frames(2s);
  EXPECT_EQ(count_requests(), 1);
}

TEST_P(VideoFreezeTest, KeyFrameThatFollowsTheGapNeedsNoRequest) {
  lose_frame();
  send_frames(200ms);
  send_key_frame();
  send_frames(1s);
  EXPECT_EQ(count_requests(), 0);
}

TEST_P(VideoFreezeTest, LastFrameOfSlowVideoThatIsDisabledIsNoFreeze) {
  for (Duration frame_interval = 1s; frame_interval < 1300ms; frame_interval += 30ms) {
    mesh.run_for(frame_interval);
    lose_frame();
    sender.client->set_layer_paused(Layer::kVideo0, true);
    mesh.run_for(2s);
    sender.client->set_layer_paused(Layer::kVideo0, false);
    send_key_frame();
    send_frames(1s);
  }
  EXPECT_EQ(close_receiver().video_freeze_count, 0);
}

TEST_P(VideoFreezeTest, IgnoredRequestIsRepeatedUntilAKeyFrameArrives) {
  lose_frame();
  send_frames(8s);
  EXPECT_EQ(count_requests(), 3);
  send_key_frame();
  send_frames(8s);
  EXPECT_EQ(count_requests(), 3);
}

// K258. Real-time VP8 often makes key frames of under twice the mean size.
TEST_P(VideoFreezeTest, SmallKeyFrameThatAnswersARequestEndsTheFreeze) {
  lose_frame();
  send_frames(600ms);
  ASSERT_EQ(count_requests(), 1);
  send_frame(4, {}, GetParam());
  send_frames(8s);
  EXPECT_EQ(count_requests(), 1);
  EXPECT_NEAR(close_receiver().video_freeze_ms, 680, 45);
}

TEST(KeyFrameDetectorTest, SmallKeyFrameIsExpectedToBeMissedWithoutARequest) {
  KeyFrameDetector detector;
  ASSERT_TRUE(detector.classify_frame(12'000, 10, false));
  for (int index = 0; index < 30; ++index) ASSERT_FALSE(detector.classify_frame(3000, 3, false));
  report_expected_failure(!detector.classify_frame(6000, 5, false),
                          "K258: an unmarked key frame of twice the mean size is missed unless it was requested");
}

// K1028. The application's thread was stalled between the library's two checks of the deadline.
TEST_P(VideoFreezeTest, PacketThatIsDiscardedAtTheHandoffIsALoss) {
  const ByteVector payload(400);
  sender.client->send_frame(mesh.get_time(), Layer::kVideo0, std::vector<Bytes>(2, payload));
  const auto pop_video = [&] {
    const std::optional<ReceivedPacket> packet = receiver.client->pop_packet(mesh.get_time());
    return packet && packet->layer == Layer::kVideo0;
  };
  // MemoryMesh would pop the packets itself.
  std::vector<MemoryMesh::Datagram> datagrams;
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
    if (datagram.destination == receiver.address) datagrams.push_back(datagram);
    return datagram.destination != receiver.address;
  };
  mesh.run_for(40ms);
  mesh.filter = [](const MemoryMesh::Datagram&) { return true; };
  for (MemoryMesh::Datagram& datagram : datagrams)
    receiver.client->receive_datagram(mesh.get_time(), {.remote = datagram.source}, datagram.bytes);
  for (int count = 0; !pop_video(); ++count) ASSERT_LT(count, 10);
  receiver.client->discard_popped_packet();
  send_frames(1s);
  EXPECT_EQ(count_requests(), 1);
  send_key_frame();
  send_frames(1s);
  EXPECT_EQ(close_receiver().video_freeze_count, 1);
}

TEST_P(VideoFreezeTest, LossOfTheLastFrameCausesOneRequest) {
  lose_frame();
  mesh.run_for(1500ms);
  EXPECT_EQ(count_requests(), 1);
  send_key_frame();
  mesh.run_for(8s);
  EXPECT_EQ(count_requests(), 1);
}

class VideoStartTest : public VideoFreezeTest {
 protected:
  VideoStartTest() : VideoFreezeTest({64, 300, 300}, /*starts_video=*/false) {}
};

INSTANTIATE_TEST_SUITE_P(UnmarkedAndMarked, VideoStartTest, testing::Bool());

TEST_P(VideoStartTest, LostFirstKeyFrameIsRequestedAndIsAFreeze) {
  send_frame(8, kDeliveryDeadline, GetParam());
  send_frames(2s);
  EXPECT_EQ(count_requests(), 1);
  send_key_frame();
  send_frames(1s);
  const ReceptionCounts counts = close_receiver();
  EXPECT_EQ(counts.video_freeze_count, 1);
  EXPECT_NEAR(counts.video_freeze_ms, 2000, 45);
}

TEST_P(VideoStartTest, LostOnlyFrameIsRequested) {
  send_frame(8, kDeliveryDeadline, GetParam());
  mesh.run_for(1500ms);
  EXPECT_EQ(count_requests(), 1);
}

TEST_P(VideoStartTest, SuccessorThatMissesItsKeyFrameRequestsAnother) {
  // Frames of one size show no key frame, unless the application marks it.
  send_frame(2, {}, GetParam());
  send_frames(1s);
  mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1}));
  // The sender ignores the request that the successor's first report causes.
  send_frames(1500ms);
  EXPECT_EQ(count_requests(), 2);
}

TEST_P(VideoStartTest, FreezeEndsWithALayerThatWasUnsubscribed) {
  const ByteVector payload(400);
  const auto send_layer = [&](Layer layer, Duration duration, Duration age) {
    for (int64_t index = 0; index < duration / 40ms; ++index) {
      sender.client->send_frame(mesh.get_time(), layer, std::vector<Bytes>(1, payload), age, GetParam() && index == 0);
      mesh.run_for(40ms);
    }
  };
  send_layer(Layer::kVideo0, 1s, {});
  receiver.client->set_layer_subscribed(Layer::kVideo0, false);
  send_layer(Layer::kVideo1, 1s, {});
  send_layer(Layer::kVideo1, 3s, kDeliveryDeadline);
  receiver.client->set_layer_subscribed(Layer::kVideo0, true);
  mesh.run_for(200ms);
  send_layer(Layer::kVideo0, 1s, {});
  const ReceptionCounts counts = close_receiver();
  EXPECT_EQ(counts.video_freeze_count, 1);
  EXPECT_NEAR(counts.video_freeze_ms, 3240, 45);
}

TEST(NarrowUplinkKeyFrameTest, FrameOf340MsIsExpectedToArriveIncomplete) {
  MemoryMesh mesh{{{}, {}}};
  const auto [sender, receiver] = mesh.add_call(5, {64, 2000});
  Instant idle_time;
  // 400 kbit/s, with a queue that holds each frame.
  mesh.filter = [&, address = sender.address](MemoryMesh::Datagram& datagram) {
    if (datagram.source != address) return true;
    idle_time = std::max(idle_time, mesh.get_time()) + (std::ssize(datagram.bytes) + 28) * 20us;
    datagram.arrival_time = idle_time + MemoryMesh::kDelay;
    return true;
  };
  const auto is_delivered_whole = [&, &sender = sender, &receiver = receiver](size_t packet_count) {
    mesh.run_for(5s);
    const size_t delivered_count = receiver.deliveries[1].size();
    EXPECT_EQ(mesh.send_frame(sender, Layer::kVideo0, packet_count, 1000), SendResult::kAccepted);
    mesh.run_for(1s);
    return receiver.deliveries[1].size() == delivered_count + packet_count;
  };
  EXPECT_TRUE(is_delivered_whole(10));
  report_expected_failure(!is_delivered_whole(17), "K1188: a frame of over 300 ms of a narrow link arrives incomplete");
}

TEST(UnmarkedVideoTest, LossInTheFirstSecondCausesARequest) {
  MemoryMesh mesh{{{}, {}}};
  mesh.run_for(2s);
  const auto [sender, receiver] = mesh.add_call(5);
  mesh.run_for(300ms);
  const ByteVector payload(400);
  sender.client->send_frame(mesh.get_time(), Layer::kVideo0, std::vector<Bytes>(1, payload), kDeliveryDeadline);
  sender.payload_sizes[1] = payload.size();
  mesh.run_for(5s);
  ASSERT_GT(receiver.deliveries[1].size(), 240);
  EXPECT_EQ(std::ranges::count(sender.events, ClientEvent::Type::kKeyFrameRequested, &ClientEvent::type), 1);
}

}  // namespace
}  // namespace wovenline
