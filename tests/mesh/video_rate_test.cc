// Video from an encoder's point of view, on a capped access link.
#include <gtest/gtest.h>

#include "mesh/memory_mesh.h"

namespace wovenline {
namespace {

constexpr uint32_t kAudioKbitS = 64;

// The parameter is whether the cap is on the sender's uplink, and otherwise on the receiver's downlink.
class VideoRateTest : public testing::TestWithParam<bool> {
 protected:
  void start_call(uint32_t video_kbit_s, double capacity_kbit_s) {
    const auto [first, second] = mesh_.add_call(5, {kAudioKbitS, video_kbit_s});
    sender_ = &first;
    receiver_ = &second;
    set_encoder_rate(video_kbit_s);
    capacity_ = DataRate::from_kbit_s(capacity_kbit_s);
    mesh_.filter = [this](MemoryMesh::Datagram& datagram) {
      if (GetParam() ? datagram.source != sender_->address : datagram.destination != receiver_->address) return true;
      const Instant finish_time = std::max(busy_end_time_, datagram.arrival_time) +
                                  capacity_.get_time_for(static_cast<double>(datagram.bytes.size() + 28));
      if (is_interrupted_ || finish_time - datagram.arrival_time > 200ms) return false;
      datagram.arrival_time = (busy_end_time_ = finish_time) + 15ms;
      return true;
    };
  }

  // MemoryMesh sends one packet per layer, so frames are sent here.
  void set_encoder_rate(uint32_t rate_kbit_s) { frame_size_ = rate_kbit_s * 125 / 50; }

  // Returns the rate of the video that was delivered in duration.
  double encode_for(Duration duration, bool follows_target = false) {
    const auto& deliveries = receiver_->deliveries[1];
    double delivered_bytes = 0;
    for (Duration time{}; time < duration; time += 20ms) {
      const SendTarget target = sender_->client->get_send_target();
      if (follows_target) set_encoder_rate(target.rate_kbit_s - kAudioKbitS);
      const size_t packet_count = (frame_size_ + 999) / 1000;
      if (packet_count > 0) mesh_.send_frame(*sender_, Layer::kVideo0, packet_count, frame_size_ / packet_count);
      const size_t previous_count = deliveries.size();
      mesh_.run_for(20ms);
      if (packet_count > 0)
        delivered_bytes +=
            static_cast<double>((deliveries.size() - previous_count) * frame_size_) / static_cast<double>(packet_count);
    }
    return DataRate::from_bytes(delivered_bytes, duration).to_kbit_s();
  }

  MemoryMesh mesh_{{{}, {}}};
  MemoryMesh::Caller* sender_ = nullptr;
  MemoryMesh::Caller* receiver_ = nullptr;
  DataRate capacity_;
  bool is_interrupted_ = false;
  size_t frame_size_ = 0;
  Instant busy_end_time_;
};

TEST_P(VideoRateTest, CallThatStartsWithALargeKeyFrameKeepsItsVideo) {
  start_call(1000, 3000);
  EXPECT_EQ(mesh_.send_frame(*sender_, Layer::kVideo0, 40, 1000), SendResult::kAccepted);
  encode_for(1s);
  EXPECT_GT(encode_for(3s), 980);
}

TEST_P(VideoRateTest, VideoReturnsWhenItsAdmittedRateIsLoweredToWhatFits) {
  start_call(1500, 1200);
  encode_for(8s);
  EXPECT_EQ(sender_->client->get_send_target().active_layer_mask, 1);
  for (const RelayId relay : {1, 2})
    mesh_.get_relay(relay).apply_control_update({.rate_updates = {{5, 1, {{{kAudioKbitS, 300}, {kAudioKbitS, 300}}}}}});
  set_encoder_rate(300);
  encode_for(1s);
  EXPECT_GT(encode_for(3s), 294);
}

TEST_P(VideoRateTest, EncoderThatFollowsTheTargetUsesWhatAudioLeaves) {
  start_call(1500, 380);
  encode_for(5s, true);
  EXPECT_GT(encode_for(10s, true), 160);
  capacity_ = DataRate::from_kbit_s(1000);
  encode_for(5s, true);
  EXPECT_GT(encode_for(10s, true), 580);
  capacity_ = DataRate::from_kbit_s(600);
  encode_for(2s, true);
  EXPECT_GT(encode_for(10s, true), 310);
}

TEST_P(VideoRateTest, InterruptionCostsVideoAboutItsOwnLength) {
  start_call(1000, 3000);
  encode_for(3s);
  is_interrupted_ = true;
  encode_for(500ms);
  is_interrupted_ = false;
  encode_for(200ms);
  EXPECT_GT(encode_for(2s), 980);
}

INSTANTIATE_TEST_SUITE_P(Links, VideoRateTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Uplink" : "Downlink"; });

}  // namespace
}  // namespace wovenline
