#include <gtest/gtest.h>

#include <cmath>
#include <functional>
#include <numbers>

#include "audio_receiver.h"
#include "audio_sender.h"
#include "common/random.h"
#include "picture_scaling.h"
#include "time_stretch.h"
#include "video_receiver.h"
#include "video_sender.h"

namespace softphone {
namespace {

// Returns the latency of the packets that are sent at a time, or nullopt if they are lost.
using GetLatency = std::function<std::optional<Duration>(Duration send_time)>;

class DelayLine {
 public:
  explicit DelayLine(GetLatency get_latency) : get_latency_(std::move(get_latency)) {}

  void send_packet(Duration now, const ByteVector& packet) {
    if (const std::optional<Duration> latency = get_latency_(now)) packets_.emplace(now + *latency, packet);
  }
  template <typename Receiver>
  void deliver_packets(Duration now, Receiver& receiver) {
    for (; !packets_.empty() && packets_.begin()->first <= now; packets_.erase(packets_.begin()))
      receiver.insert_packet(now, decode_packet(packets_.begin()->second).value());
  }

 private:
  GetLatency get_latency_;
  std::multimap<Duration, ByteVector> packets_;
};

// 200 Hz, so that consecutive frames join.
Samples make_tone(int sample_count = to_sample_count(kAudioFrameDuration)) {
  Samples samples(sample_count);
  for (int index = 0; index < sample_count; ++index)
    samples[index] = static_cast<int16_t>(8000 * std::sin(2 * std::numbers::pi * (index % 240) / 240));
  return samples;
}

Picture make_picture(Duration time) {
  Picture picture{160, 96, ByteVector(160 * 96 * 3 / 2)};
  for (size_t index = 0; index < picture.pixels.size(); ++index) picture.pixels[index] = index % 160 + time / 50ms % 90;
  return picture;
}

// Returns the statistics from measured_from to end_time.
AudioStatistics play_audio(Duration measured_from, Duration end_time, const GetLatency& get_latency) {
  AudioSender sender;
  AudioReceiver receiver;
  DelayLine link(get_latency);
  for (Duration now{}; now < end_time; now += kPlayoutInterval) {
    if (now == measured_from) receiver.take_statistics();
    if (now % kAudioFrameDuration == 0us) link.send_packet(now, sender.encode_frame(make_tone(), now, 40));
    link.deliver_packets(now, receiver);
    receiver.read_samples(now);
  }
  return receiver.take_statistics();
}

VideoStatistics play_video(int frame_count, const GetLatency& get_latency) {
  VideoSender sender(160, 96);
  VideoReceiver receiver;
  DelayLine link(get_latency);
  for (Duration now{}; now < frame_count * kVideoFrameDuration; now += kVideoFrameDuration) {
    Picture picture = make_picture(now);
    for (const ByteVector& packet : sender.encode_picture(picture, now, 1000).packets) link.send_packet(now, packet);
    link.deliver_packets(now, receiver);
    receiver.render_due_frames(now, std::nullopt);
    if (receiver.poll_key_frame_request(now)) sender.request_key_frame();
  }
  EXPECT_NEAR(receiver.get_picture().pixels.at(8080),
              make_picture((frame_count - 1) * kVideoFrameDuration).pixels[8080], 3);
  return receiver.take_statistics();
}

TEST(SoftphoneVideo, ResolutionFollowsTheRateWithoutAFreeze) {
  VideoSender sender(640, 384);
  VideoReceiver receiver;
  int key_frame_count = 0;
  for (Duration now{}; now < 9s; now += kVideoFrameDuration) {
    const EncodedFrame frame =
        sender.encode_picture(scale_picture(make_picture(now), 640, 384), now, now >= 1s && now < 4s ? 30 : 1000);
    key_frame_count += frame.is_key_frame;
    for (const ByteVector& packet : frame.packets) receiver.insert_packet(now, decode_packet(packet).value());
    receiver.render_due_frames(now, std::nullopt);
    ASSERT_EQ(receiver.get_picture().pixels.size(), 640 * 384 * 3 / 2);
  }
  EXPECT_EQ(receiver.take_statistics().frozen_time, 0s);
  // The first picture, and each change of the resolution.
  EXPECT_GE(key_frame_count, 3);
  EXPECT_LE(key_frame_count, 5);
}

TEST(SoftphoneAudio, PacketHasTheRequestedRate) {
  EXPECT_EQ(AudioSender().encode_frame(make_tone(), 0s, 40).size(), 100);
}

TEST(SoftphoneAudio, TimeStretchingKeepsThePitch) {
  Samples shorter = make_tone();
  remove_pitch_period(shorter);
  EXPECT_EQ(shorter, make_tone(480));
  Samples longer = make_tone();
  repeat_pitch_period(longer);
  EXPECT_EQ(longer, make_tone(1440));
}

TEST(SoftphoneAudio, ConcealsExactlyTheLostPackets) {
  const AudioStatistics statistics =
      play_audio(0s, 5s, [](Duration time) { return time % 1s == 500ms ? std::nullopt : std::optional(50ms); });
  EXPECT_EQ(statistics.concealed_time, 5 * kAudioFrameDuration);
  EXPECT_EQ(statistics.playout_delay_sum / statistics.played_packet_count, 60ms);
}

TEST(SoftphoneAudio, DelayCoversRecurringLatePackets) {
  const AudioStatistics statistics =
      play_audio(2s, 5s, [](Duration time) { return time % 1s == 500ms ? 150ms : 50ms; });
  EXPECT_EQ(statistics.concealed_time, 0ms);
  EXPECT_NEAR(statistics.playout_delay_sum / statistics.played_packet_count / 1ms, 165, 5);
}

TEST(SoftphoneAudio, DelayFallsAfterASingleStall) {
  const AudioStatistics statistics = play_audio(
      22s, 24s, [](Duration time) -> Duration { return time >= 1s && time < 1300ms ? 1350ms - time : 50ms; });
  EXPECT_LE(statistics.playout_delay_sum / statistics.played_packet_count, 80ms);
}

TEST(SoftphoneVideo, ReorderedFrameIsDecodedWithoutAFreeze) {
  const VideoStatistics statistics =
      play_video(60, [](Duration time) { return time == 30 * kVideoFrameDuration ? 90ms : 0ms; });
  EXPECT_EQ(statistics.decoded_frame_count, 60);
  EXPECT_EQ(statistics.frozen_time, 0ms);
}

TEST(SoftphoneVideo, LostFrameFreezesUntilTheRequestedKeyFrame) {
  const VideoStatistics statistics = play_video(
      60, [](Duration time) { return time == 30 * kVideoFrameDuration ? std::nullopt : std::optional(0ms); });
  EXPECT_EQ(statistics.decoded_frame_count, 50);
  EXPECT_EQ(statistics.frozen_time, 11 * kVideoFrameDuration);
}

TEST(SoftphoneClock, PlayoutContinuesAfterTheSendersClockChanges) {
  for (const Duration offset : {3s, -20s}) {
    AudioSender audio_sender;
    VideoSender video_sender(160, 96);
    AudioReceiver audio_receiver;
    VideoReceiver video_receiver;
    for (Duration now{}; now < 4s; now += kAudioFrameDuration) {
      const Duration capture_time = 1h + now + (now >= 2s ? offset : 0s);
      audio_receiver.insert_packet(now,
                                   decode_packet(audio_sender.encode_frame(make_tone(), capture_time, 40)).value());
      Picture picture = make_picture(now);
      if (now == 2s) video_sender.request_key_frame();
      for (const ByteVector& packet : video_sender.encode_picture(picture, capture_time, 1000).packets)
        video_receiver.insert_packet(now, decode_packet(packet).value());
      for (const Duration time : {now, now + kPlayoutInterval}) audio_receiver.read_samples(time);
      video_receiver.render_due_frames(now, audio_receiver.get_target_delay());
      if (now != 3s) continue;
      audio_receiver.take_statistics();
      video_receiver.take_statistics();
    }
    EXPECT_GE(audio_receiver.take_statistics().played_packet_count, 48);
    EXPECT_GE(video_receiver.take_statistics().decoded_frame_count, 25);
  }
}

TEST(SoftphonePackets, ReceiversSurviveMutatedPackets) {
  wovenline::Random random(1);
  AudioSender audio_sender;
  VideoSender video_sender(160, 96);
  AudioReceiver audio_receiver;
  VideoReceiver video_receiver;
  const auto insert_mutated = [&](Duration now, ByteVector bytes, auto& receiver) {
    if (now > 0s && random.draw_chance(0.5))
      bytes[random.draw_below(sizeof(PacketHeader) + 1)] = static_cast<uint8_t>(random());
    if (now > 0s && random.draw_chance(0.2)) bytes.resize(random.draw_below(bytes.size()));
    if (std::optional<MediaPacket> packet = decode_packet(bytes)) receiver.insert_packet(now, std::move(*packet));
  };
  for (Duration now{}; now < 6s; now += kAudioFrameDuration) {
    insert_mutated(now, audio_sender.encode_frame(make_tone(), now, 40), audio_receiver);
    Picture picture = make_picture(now);
    for (const ByteVector& packet : video_sender.encode_picture(picture, now, 300).packets)
      insert_mutated(now, packet, video_receiver);
    ASSERT_EQ(audio_receiver.read_samples(now).size(), to_sample_count(kPlayoutInterval));
    video_receiver.render_due_frames(now, 0ms);
    if (video_receiver.poll_key_frame_request(now)) video_sender.request_key_frame();
  }
  EXPECT_GT(audio_receiver.take_statistics().played_packet_count, 0);
  EXPECT_GT(video_receiver.take_statistics().decoded_frame_count, 0);
}

}  // namespace
}  // namespace softphone
