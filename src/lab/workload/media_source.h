// The times and sizes of one flow's frames.
#pragma once

#include "common/random.h"
#include "lab/workload/call_plan.h"

namespace wovenline {

inline constexpr size_t kAudioPacketSize = 120;
inline constexpr size_t kMaxVideoPacketSize = 1150;
inline constexpr double kAudioPacketsPerSecond = 50;
inline constexpr double kVideoFramesPerSecond = 30;

// Packets that are handed over together. An audio frame is one packet.
struct MediaFrame {
  Layer layer = Layer::kAudio;
  uint32_t first_sequence = 0;
  uint32_t packet_count = 0;
  // The other packets have kMaxVideoPacketSize bytes.
  uint32_t last_packet_size = 0;

  size_t get_packet_size(size_t index) const {
    return index + 1 == packet_count ? last_packet_size : kMaxVideoPacketSize;
  }
};

class MediaSource {
 public:
  // profile outlives the source. The first frame of each layer is due at a random phase after start_time.
  MediaSource(const MediaProfile& profile, uint64_t seed, Duration start_time);

  Duration get_next_frame_time() const { return std::min(next_audio_time_, next_video_time_); }
  // Returns the frame that is due at get_next_frame_time().
  MediaFrame pop_frame();

 private:
  MediaFrame pop_audio_frame();
  MediaFrame pop_video_frame();

  const MediaProfile* profile_;
  Random random_;
  Duration first_audio_time_;
  Duration first_video_time_;
  Duration next_audio_time_;
  Duration next_video_time_;
  uint32_t key_frame_phase_;
  uint32_t video_frame_index_ = 0;
  uint32_t next_video_layer_ = 0;
  std::array<uint32_t, kLayerCount> next_sequences_{};
};

}  // namespace wovenline
