#include "video_receiver.h"

#include <vpx/vp8dx.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "picture_scaling.h"

namespace softphone {
namespace {

// The SDK repairs a packet for 400 ms from its sending. On most paths that has passed when a frame has waited this
// long.
constexpr Duration kRepairTimeout = 250ms;
// The deadlines of a request and of its key frame.
constexpr Duration kKeyFrameRequestInterval = 800ms;
// Two seconds. At this count the oldest frame is discarded.
constexpr size_t kMaxFrameCount = 60;
// Defined by the W3C: a freeze is an interval of at least max(3 * mean, mean + 150 ms), over the last 30 intervals.
constexpr size_t kMaxIntervalCount = 30;
constexpr int kMinFreezeFactor = 3;
constexpr Duration kMinFreezeExcess = 150ms;

Picture copy_picture(const vpx_image_t& image) {
  Picture picture{image.d_w, image.d_h, {}};
  for (int plane = VPX_PLANE_Y; plane <= VPX_PLANE_V; ++plane) {
    const unsigned shift = plane == VPX_PLANE_Y ? 0 : 1;
    const uint8_t* row = image.planes[plane];
    for (unsigned index = 0; index < (image.d_h + shift) >> shift; ++index, row += image.stride[plane])
      picture.pixels.insert(picture.pixels.end(), row, row + ((image.d_w + shift) >> shift));
  }
  return picture;
}

}  // namespace

VideoReceiver::VideoReceiver() {
  if (vpx_codec_dec_init(&codec_, vpx_codec_vp8_dx(), nullptr, 0) != VPX_CODEC_OK)
    throw std::runtime_error(std::string("vpx_codec_dec_init failed: ") + vpx_codec_error(&codec_));
}

void VideoReceiver::insert_packet(Duration now, MediaPacket packet) {
  const std::lock_guard lock(mutex_);
  if (clock_change_.detect_change(now - packet.header.capture_time)) {
    frames_.clear();
    last_capture_time_.reset();
  }
  if (packet.header.capture_time <= last_capture_time_) return;
  Frame& frame = frames_.try_emplace(packet.header.capture_time, Frame{packet.header, now, {}}).first->second;
  frame.payloads.emplace(packet.header.packet_index, std::move(packet.payload));
  if (frames_.size() > kMaxFrameCount) frames_.erase(frames_.begin());
}

void VideoReceiver::render_due_frames(Duration now, std::optional<Duration> playout_delay) {
  count_frozen_time(now);
  while (const std::optional<MediaPacket> frame = take_due_frame(now, playout_delay)) {
    next_frame_number_.reset();
    if (!decode_frame(frame->payload)) continue;
    next_frame_number_ = frame->header.frame_number + 1;
    record_rendered_frame(now, frame->payload.size());
  }
}

// The lowest bit of a key frame's first byte is 0 (RFC 6386, section 9.1).
bool VideoReceiver::is_decodable(const Frame& frame) const {
  return frame.payloads.size() == frame.header.packet_count &&
         (frame.header.frame_number == next_frame_number_ || (frame.payloads.begin()->second.front() & 1) == 0);
}

std::optional<MediaPacket> VideoReceiver::take_due_frame(Duration now, std::optional<Duration> playout_delay) {
  const std::lock_guard lock(mutex_);
  const auto entry = std::ranges::find_if(frames_, [this](const auto& other) { return is_decodable(other.second); });
  if (entry == frames_.end() || now - entry->first < playout_delay) return std::nullopt;
  MediaPacket frame{entry->second.header, {}};
  for (const auto& [index, payload] : entry->second.payloads)
    frame.payload.insert(frame.payload.end(), payload.begin(), payload.end());
  last_capture_time_ = entry->first;
  frames_.erase(frames_.begin(), std::next(entry));
  return frame;
}

bool VideoReceiver::decode_frame(const ByteVector& frame) {
  if (vpx_codec_decode(&codec_, frame.data(), frame.size(), nullptr, 0) != VPX_CODEC_OK) return false;
  vpx_codec_iter_t iterator = nullptr;
  const vpx_image_t* image = vpx_codec_get_frame(&codec_, &iterator);
  if (image == nullptr) return true;
  picture_ = picture_.pixels.empty() ? copy_picture(*image)
                                     : scale_picture(copy_picture(*image), picture_.width, picture_.height);
  return true;
}

void VideoReceiver::count_frozen_time(Duration now) {
  const std::lock_guard lock(mutex_);
  if (render_times_.empty()) return;
  const int64_t interval_count = std::ssize(render_times_) - 1;
  const Duration mean =
      interval_count == 0 ? kVideoFrameDuration : (render_times_.back() - render_times_.front()) / interval_count;
  const Duration interval = now - render_times_.back();
  if (interval >= std::max(kMinFreezeFactor * mean, mean + kMinFreezeExcess))
    statistics_.frozen_time += interval - std::exchange(counted_freeze_time_, interval);
}

void VideoReceiver::record_rendered_frame(Duration now, size_t size) {
  const std::lock_guard lock(mutex_);
  if (render_times_.size() > kMaxIntervalCount) render_times_.pop_front();
  render_times_.push_back(now);
  counted_freeze_time_ = {};
  ++statistics_.decoded_frame_count;
  statistics_.decoded_size += static_cast<int64_t>(size);
}

bool VideoReceiver::poll_key_frame_request(Duration now) {
  const std::lock_guard lock(mutex_);
  if (frames_.empty() || now < next_request_time_ ||
      now - frames_.begin()->second.first_arrival_time < kRepairTimeout ||
      std::ranges::any_of(frames_, [this](const auto& entry) { return is_decodable(entry.second); })) {
    return false;
  }
  next_request_time_ = now + kKeyFrameRequestInterval;
  return true;
}

VideoStatistics VideoReceiver::take_statistics() {
  const std::lock_guard lock(mutex_);
  return std::exchange(statistics_, {});
}

}  // namespace softphone
