// Compares the freezes that a receiver counts with those in the record of the frames that were sent and delivered.
#include <gtest/gtest.h>

#include "mesh/memory_mesh.h"
#include "support/expected_failure.h"

namespace wovenline {
namespace {

constexpr Duration kFrameInterval = 40ms;
constexpr std::array kVideoLayers{Layer::kVideo0, Layer::kVideo1};

// A call whose sender has two video layers, and makes key frames only on request.
class RecordedVideoCall {
 public:
  RecordedVideoCall() {
    mesh.filter = [this](const MemoryMesh::Datagram& datagram) {
      return !is_sender_offline || (datagram.source != sender.address && datagram.destination != sender.address);
    };
  }

  void run_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += kFrameInterval) {
      for (const ClientEvent& event : std::exchange(sender.events, {})) {
        if (event.type == ClientEvent::Type::kKeyFrameRequested) needs_key_frame_[to_index(event.layer)] = true;
      }
      for (const Layer layer : kVideoLayers) send_frame(layer);
      mesh.run_for(kFrameInterval);
    }
  }

  void set_paused(Layer layer, bool is_paused) {
    is_paused_[to_index(layer)] = is_paused;
    sender.client->set_layer_paused(layer, is_paused);
  }

  // The sum of the spans of over 500 ms in which frames were sent, and none was decodable.
  Duration measure_freezes() const {
    std::array<bool, kLayerCount> is_decodable{};
    Duration total{};
    Instant start_time = kNever;
    for (size_t index = 0; index < frames_.size(); ++index) {
      const Frame& frame = frames_[index];
      bool& is_shown = is_decodable[to_index(frame.layer)];
      is_shown = receiver.deliveries[to_index(frame.layer)].contains(frame.index) && (is_shown || frame.is_key_frame);
      start_time = std::min(start_time, frame.time);
      const bool is_last = index + 1 == frames_.size() || frames_[index + 1].time - frame.time > kFrameInterval;
      if (!is_shown && !is_last) continue;
      if (frame.time - start_time > 500ms) total += frame.time - start_time;
      start_time = is_last ? kNever : frame.time;
    }
    return total;
  }

  ReceptionCounts close_receiver() {
    Relay& primary = mesh.get_relay(receiver.client->get_statistics().primary_relay);
    mesh.close_caller(receiver);
    mesh.run_for(100ms);
    return primary.build_load_report().ended_calls.back().counts;
  }

  MemoryMesh mesh{{{}, {}}};
  MemoryMesh::Caller& sender = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}, 24h, {64, 300, 500}));
  MemoryMesh::Caller& receiver = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1}));
  bool is_sender_offline = false;
  // The frames expire at the sender.
  bool drops_video = false;
  // The encoder makes no frame for these layers, without pausing them.
  std::array<bool, kLayerCount> is_idle{};
  std::array<bool, kLayerCount> ignores_requests{};

 private:
  struct Frame {
    Instant time;
    Layer layer = Layer::kVideo0;
    uint32_t index = 0;
    bool is_key_frame = false;
  };

  void send_frame(Layer layer) {
    const size_t layer_index = to_index(layer);
    if (is_idle[layer_index] || is_paused_[layer_index]) return;
    const bool is_key_frame = !ignores_requests[layer_index] && std::exchange(needs_key_frame_[layer_index], false);
    frames_.push_back({mesh.get_time(), layer, sender.offered_counts[layer_index]++, is_key_frame});
    ByteVector payload(800);
    ByteWriter(payload).write<uint32_t>(frames_.back().index);
    const Duration age = drops_video ? kDeliveryDeadline : Duration{};
    sender.client->send_frame(mesh.get_time(), layer, std::array{Bytes(payload)}, age, is_key_frame);
  }

  std::vector<Frame> frames_;
  std::array<bool, kLayerCount> needs_key_frame_{false, true, true};
  std::array<bool, kLayerCount> is_paused_{};
};

// K1180.
class FreezeRecordTest : public testing::Test, public RecordedVideoCall {
 protected:
  FreezeRecordTest() { run_for(3s); }

  void expect_freeze_duration(Duration min_duration, Duration max_duration) {
    mesh.run_for(30ms);
    const Duration duration = measure_freezes();
    ASSERT_GE(duration, min_duration);
    ASSERT_LE(duration, max_duration);
    // A report interval, and a frame.
    EXPECT_NEAR(close_receiver().video_freeze_ms, duration / 1ms, 300);
  }

  void run_offline(Duration duration) {
    is_sender_offline = true;
    run_for(duration);
    is_sender_offline = false;
  }

  void set_video_paused(bool is_paused) {
    for (const Layer layer : kVideoLayers) set_paused(layer, is_paused);
  }
};

TEST_F(FreezeRecordTest, UndecodableLayerIsAFreezeOnceTheShownOneIsPaused) {
  ignores_requests[1] = true;
  run_offline(600ms);
  run_for(3s);
  set_paused(Layer::kVideo1, true);
  run_for(6s);
  expect_freeze_duration(6s, 7s);
}

TEST_F(FreezeRecordTest, UndecodableLayerIsAFreezeUntilTheShownOneResumes) {
  ignores_requests[1] = true;
  run_offline(600ms);
  run_for(3s);
  is_idle[2] = true;
  run_for(6s);
  is_idle[2] = false;
  run_for(2s);
  expect_freeze_duration(6s, 7s);
}

TEST_F(FreezeRecordTest, VideoThatResumesAndIsLostIsAFreeze) {
  set_video_paused(true);
  run_for(2s);
  drops_video = true;
  set_video_paused(false);
  run_for(4s);
  drops_video = false;
  run_for(6s);
  expect_freeze_duration(3s, 10s);
}

TEST_F(FreezeRecordTest, VideoThatResumesInAnOutageIsAFreezeFromThenOn) {
  set_video_paused(true);
  run_for(2s);
  run_offline(3s);
  set_video_paused(false);
  run_offline(3s);
  run_for(6s);
  expect_freeze_duration(2500ms, 5s);
}

TEST_F(FreezeRecordTest, PauseInAnOutageIsNoFreeze) {
  run_offline(1s);
  set_video_paused(true);
  run_offline(8s);
  set_video_paused(false);
  run_offline(2s);
  run_for(6s);
  expect_freeze_duration(2500ms, 5s);
}

TEST_F(FreezeRecordTest, EarlierOfTwoPausesInAnOutageIsExpectedToCountAsAFreeze) {
  for (int index = 0; index < 2; ++index) {
    set_video_paused(false);
    run_offline(1s);
    set_video_paused(true);
    run_offline(4s);
  }
  run_for(6s);
  const int64_t excess_ms = close_receiver().video_freeze_ms - measure_freezes() / 1ms;
  EXPECT_LT(excess_ms, 4300);
  report_expected_failure(excess_ms > 300, "K1180: only the last pause of video in an outage is known to the receiver");
}

// K1191.
TEST_F(FreezeRecordTest, NewInstanceOfTheSenderThatOffersNoFrameIsNoFreeze) {
  mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}));
  mesh.run_for(4s);
  EXPECT_EQ(close_receiver().video_freeze_ms, 0);
}

TEST_F(FreezeRecordTest, NewReceiverIsExpectedToCountAFreezeWhileNoFrameIsOffered) {
  MemoryMesh::Caller& successor = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1}));
  mesh.run_for(5s);
  mesh.close_caller(successor);
  mesh.run_for(100ms);
  const uint32_t freeze_ms = mesh.get_relay(2).build_load_report().ended_calls.back().counts.video_freeze_ms;
  EXPECT_LE(freeze_ms, 5000);
  report_expected_failure(freeze_ms > 0, "K1191: a new receiver counts a freeze while its key frame is not offered");
}

TEST(FreezeStartTest, VideoThatNeverArrivesIsAFreezeAfterTheFirstSecond) {
  RecordedVideoCall call;
  call.drops_video = true;
  call.run_for(6s);
  const uint32_t freeze_ms = call.close_receiver().video_freeze_ms;
  EXPECT_GE(freeze_ms, 4700);
  EXPECT_LE(freeze_ms, 6000);
  report_expected_failure(freeze_ms < 5700, "K1180: the first second of the wait for the first picture is no freeze");
}

TEST(FreezeStartTest, LossJustAfterTheFirstPictureIsAFreeze) {
  RecordedVideoCall call;
  call.set_paused(Layer::kVideo1, true);
  // The first key frame is lost, and the second is late.
  call.drops_video = true;
  call.run_for(kFrameInterval);
  call.ignores_requests[1] = true;
  call.drops_video = false;
  call.run_for(440ms);
  call.ignores_requests[1] = false;
  call.run_for(120ms);
  call.ignores_requests[1] = call.drops_video = true;
  call.run_for(600ms);
  call.ignores_requests[1] = call.drops_video = false;
  call.run_for(4s);
  call.mesh.run_for(30ms);
  const Duration duration = call.measure_freezes();
  ASSERT_GT(duration, 500ms);
  EXPECT_NEAR(call.close_receiver().video_freeze_ms, duration / 1ms, 100);
}

}  // namespace
}  // namespace wovenline
