#pragma once

#include <vpx/vpx_encoder.h>

#include <atomic>

#include "media_packet.h"

namespace softphone {

struct EncodedFrame {
  std::vector<ByteVector> packets;
  bool is_key_frame = false;
};

// Encodes VP8 in real time, with key frames only on request. It halves the resolution while the rate is too low for
// every picture.
class VideoSender {
 public:
  VideoSender(unsigned width, unsigned height);
  ~VideoSender() { vpx_codec_destroy(&codec_); }

  // Any thread may call it.
  void request_key_frame() { needs_key_frame_ = true; }
  // The frame has no packets if the encoder skips picture to keep rate_kbit_s, which includes their
  // headers.
  EncodedFrame encode_picture(const Picture& picture, Duration capture_time, uint32_t rate_kbit_s);

 private:
  void start_encoder();
  void adapt_resolution(const Picture& picture);
  void check_result(vpx_codec_err_t result, const char* function_name);
  std::vector<ByteVector> split_frame(std::span<const uint8_t> frame, Duration capture_time);

  vpx_codec_enc_cfg_t config_{};
  vpx_codec_ctx_t codec_{};
  std::atomic<bool> needs_key_frame_ = false;
  int64_t picture_count_ = 0;
  uint32_t frame_count_ = 0;
  // How often the resolution has been halved.
  unsigned scale_shift_ = 0;
  // Of consecutive pictures: those that the encoder skipped, and those whose rate sufficed for twice the resolution.
  int skipped_count_ = 0;
  int ample_count_ = 0;
};

}  // namespace softphone
