#include "lab/workload/media_source.h"

#include "lab/workload/payload.h"

namespace wovenline {
namespace {

// One key frame every 3 s.
constexpr uint32_t kKeyFramePeriod = 90;
constexpr double kKeyFrameFactor = 4;
constexpr double kFrameSizeVariation = 0.3;
// The mean size of an ordinary frame over the long-run mean, which includes the key frames.
constexpr double kOrdinaryFrameShare = kKeyFramePeriod / (kKeyFramePeriod - 1 + kKeyFrameFactor);

}  // namespace

MediaSource::MediaSource(const MediaProfile& profile, uint64_t seed, Duration start_time)
    : profile_(&profile),
      random_(seed),
      first_audio_time_(start_time + from_seconds(random_.draw_fraction() / kAudioPacketsPerSecond)),
      first_video_time_(start_time + from_seconds(random_.draw_fraction() / kVideoFramesPerSecond)),
      next_audio_time_(first_audio_time_),
      next_video_time_(profile.video_kbit_s.empty() ? Duration::max() : first_video_time_),
      key_frame_phase_(random_.draw_below(kKeyFramePeriod)) {}

MediaFrame MediaSource::pop_frame() {
  MediaFrame frame = next_audio_time_ <= next_video_time_ ? pop_audio_frame() : pop_video_frame();
  frame.first_sequence = next_sequences_[to_index(frame.layer)];
  next_sequences_[to_index(frame.layer)] += frame.packet_count;
  return frame;
}

MediaFrame MediaSource::pop_audio_frame() {
  const double packets_per_second = kAudioPacketsPerSecond * profile_->rate_multiplier;
  next_audio_time_ =
      first_audio_time_ + from_seconds((next_sequences_[to_index(Layer::kAudio)] + 1) / packets_per_second);
  return {.layer = Layer::kAudio, .packet_count = 1, .last_packet_size = kAudioPacketSize};
}

MediaFrame MediaSource::pop_video_frame() {
  const DataRate rate = DataRate::from_kbit_s(profile_->video_kbit_s[next_video_layer_] * profile_->rate_multiplier);
  const double mean_size = rate.to_bytes_per_second() / kVideoFramesPerSecond * kOrdinaryFrameShare;
  const double factor = video_frame_index_ % kKeyFramePeriod == key_frame_phase_
                            ? kKeyFrameFactor
                            : 1 + kFrameSizeVariation * (2 * random_.draw_fraction() - 1);
  const auto size = std::max(static_cast<size_t>(mean_size * factor + random_.draw_fraction()), kMinTestPayloadSize);

  MediaFrame frame{.layer = kAllLayers[1 + next_video_layer_]};
  frame.packet_count = (size + kMaxVideoPacketSize - 1) / kMaxVideoPacketSize;
  // Padding a short remainder adds 0.1 byte per frame on average.
  frame.last_packet_size = std::max(size - (frame.packet_count - 1) * kMaxVideoPacketSize, kMinTestPayloadSize);

  if (++next_video_layer_ == profile_->video_kbit_s.size()) {
    next_video_layer_ = 0;
    next_video_time_ = first_video_time_ + from_seconds(++video_frame_index_ / kVideoFramesPerSecond);
  }
  return frame;
}

}  // namespace wovenline
