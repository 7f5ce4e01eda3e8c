#include "audio_sender.h"

#include <algorithm>
#include <stdexcept>
#include <string>

namespace softphone {
namespace {

constexpr int64_t kHeaderBitsPerSecond = 8 * sizeof(PacketHeader) * (1s / kAudioFrameDuration);
// The limits of RFC 6716.
constexpr int64_t kMinBitsPerSecond = 6000;
constexpr int kMaxFrameSize = 1276;

}  // namespace

AudioSender::AudioSender()
    : encoder_(opus_encoder_create(kSampleRate, 1, OPUS_APPLICATION_VOIP, nullptr), opus_encoder_destroy) {
  if (!encoder_) throw std::bad_alloc();
  opus_encoder_ctl(encoder_.get(), OPUS_SET_VBR(0));
}

ByteVector AudioSender::encode_frame(const Samples& samples, Duration capture_time, uint32_t rate_kbit_s) {
  const int64_t bits_per_second = std::max(int64_t{1000} * rate_kbit_s - kHeaderBitsPerSecond, kMinBitsPerSecond);
  opus_encoder_ctl(encoder_.get(), OPUS_SET_BITRATE(bits_per_second));
  ByteVector payload(kMaxFrameSize);
  const int size =
      opus_encode(encoder_.get(), samples.data(), static_cast<int>(samples.size()), payload.data(), kMaxFrameSize);
  if (size < 0) throw std::runtime_error(std::string("opus_encode failed: ") + opus_strerror(size));
  return encode_packet({capture_time, frame_count_++}, std::span(payload).first(size));
}

}  // namespace softphone
