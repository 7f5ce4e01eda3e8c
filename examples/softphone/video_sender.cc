#include "video_sender.h"

#include <vpx/vp8cx.h>

#include <algorithm>
#include <stdexcept>
#include <string>

#include "picture_scaling.h"

namespace softphone {
namespace {

// With the SDK's headers, a packet then fits the least MTU of IPv6 without fragments.
constexpr size_t kMaxPayloadSize = 1130;
// For the header of each frame's last, partial packet.
constexpr uint32_t kFrameHeaderKbitS = 4;
// A key frame has at most this many times the bytes of a mean frame, so that it does not delay audio.
constexpr unsigned kMaxKeyFrameMultiple = 6;
// A receiver counts five skipped pictures in a row as a freeze, so the resolution is halved after this many.
constexpr int kMaxSkippedCount = 2;
constexpr unsigned kMinScaledWidth = 160;
// It doubles once the rate has had this many bit/s for each of the larger picture's pixels for two seconds.
constexpr double kAmpleBitRatePerPixel = 1.5;
constexpr int kMinAmpleCount = 2 * kVideoFrameRate;

}  // namespace

// The rate control has the settings of WebRTC's VP8 encoder.
VideoSender::VideoSender(unsigned width, unsigned height) {
  check_result(vpx_codec_enc_config_default(vpx_codec_vp8_cx(), &config_, 0), "vpx_codec_enc_config_default");
  config_.g_w = width;
  config_.g_h = height;
  config_.g_timebase = {1, kVideoFrameRate};
  config_.g_lag_in_frames = 0;
  config_.kf_mode = VPX_KF_DISABLED;
  config_.rc_end_usage = VPX_CBR;
  config_.rc_dropframe_thresh = 30;
  config_.rc_min_quantizer = 2;
  config_.rc_overshoot_pct = 15;
  config_.rc_buf_initial_sz = 500;
  config_.rc_buf_optimal_sz = 600;
  config_.rc_buf_sz = 1000;
  start_encoder();
}

void VideoSender::start_encoder() {
  check_result(vpx_codec_enc_init(&codec_, vpx_codec_vp8_cx(), &config_, 0), "vpx_codec_enc_init");
  vpx_codec_control(&codec_, VP8E_SET_CPUUSED, -6);
  vpx_codec_control(&codec_, VP8E_SET_STATIC_THRESHOLD, 1);
  vpx_codec_control(&codec_, VP8E_SET_MAX_INTRA_BITRATE_PCT, 100 * kMaxKeyFrameMultiple);
}

void VideoSender::adapt_resolution(const Picture& picture) {
  const bool is_ample = 1000.0 * config_.rc_target_bitrate >= kAmpleBitRatePerPixel * 4 * config_.g_w * config_.g_h;
  ample_count_ = is_ample && scale_shift_ > 0 ? ample_count_ + 1 : 0;
  if (skipped_count_ >= kMaxSkippedCount && config_.g_w / 2 >= kMinScaledWidth) {
    ++scale_shift_;
  } else if (ample_count_ >= kMinAmpleCount) {
    --scale_shift_;
  } else {
    return;
  }
  skipped_count_ = ample_count_ = 0;
  config_.g_w = picture.width >> scale_shift_;
  config_.g_h = std::max(picture.height >> scale_shift_, 1U);
  // The old encoder would skip further pictures to repay its excess bytes.
  vpx_codec_destroy(&codec_);
  start_encoder();
}

EncodedFrame VideoSender::encode_picture(const Picture& picture, Duration capture_time, uint32_t rate_kbit_s) {
  const auto payload_kbit_s =
      static_cast<uint32_t>(rate_kbit_s * kMaxPayloadSize / (kMaxPayloadSize + sizeof(PacketHeader)));
  if (const uint32_t target = std::max(payload_kbit_s, 2 * kFrameHeaderKbitS) - kFrameHeaderKbitS;
      target != config_.rc_target_bitrate) {
    config_.rc_target_bitrate = target;
    check_result(vpx_codec_enc_config_set(&codec_, &config_), "vpx_codec_enc_config_set");
  }
  adapt_resolution(picture);
  Picture scaled = scale_picture(picture, config_.g_w, config_.g_h);
  vpx_image_t image;
  vpx_img_wrap(&image, VPX_IMG_FMT_I420, scaled.width, scaled.height, 1, scaled.pixels.data());
  const vpx_enc_frame_flags_t flags = needs_key_frame_ ? VPX_EFLAG_FORCE_KF : 0;
  check_result(vpx_codec_encode(&codec_, &image, picture_count_++, 1, flags, VPX_DL_REALTIME), "vpx_codec_encode");
  vpx_codec_iter_t iterator = nullptr;
  const vpx_codec_cx_pkt_t* output = vpx_codec_get_cx_data(&codec_, &iterator);
  skipped_count_ = output == nullptr ? skipped_count_ + 1 : 0;
  if (output == nullptr) return {};
  const bool is_key_frame = (output->data.frame.flags & VPX_FRAME_IS_KEY) != 0;
  if (is_key_frame) needs_key_frame_ = false;
  return {split_frame({static_cast<const uint8_t*>(output->data.frame.buf), output->data.frame.sz}, capture_time),
          is_key_frame};
}

std::vector<ByteVector> VideoSender::split_frame(std::span<const uint8_t> frame, Duration capture_time) {
  std::vector<ByteVector> packets;
  const auto packet_count = static_cast<uint16_t>((frame.size() + kMaxPayloadSize - 1) / kMaxPayloadSize);
  for (uint16_t index = 0; index < packet_count; ++index) {
    const size_t size = frame.size() / (packet_count - index);
    packets.push_back(encode_packet({capture_time, frame_count_, index, packet_count}, frame.first(size)));
    frame = frame.subspan(size);
  }
  ++frame_count_;
  return packets;
}

void VideoSender::check_result(vpx_codec_err_t result, const char* function_name) {
  if (result == VPX_CODEC_OK) return;
  const char* detail = vpx_codec_error_detail(&codec_);
  throw std::runtime_error(std::string(function_name) +
                           " failed: " + (detail != nullptr ? detail : vpx_codec_err_to_string(result)));
}

}  // namespace softphone
