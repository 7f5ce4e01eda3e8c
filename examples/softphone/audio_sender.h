#pragma once

#include <opus.h>

#include <memory>

#include "media_packet.h"

namespace softphone {

// Encodes Opus. In-band FEC stays off, because the mesh repairs losses.
class AudioSender {
 public:
  AudioSender();

  // samples holds kAudioFrameDuration. The packet, with its header, has the constant rate rate_kbit_s.
  ByteVector encode_frame(const Samples& samples, Duration capture_time, uint32_t rate_kbit_s);

 private:
  std::unique_ptr<OpusEncoder, decltype(&opus_encoder_destroy)> encoder_;
  uint32_t frame_count_ = 0;
};

}  // namespace softphone
