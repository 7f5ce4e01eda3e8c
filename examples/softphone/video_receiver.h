#pragma once

#include <vpx/vpx_decoder.h>

#include <deque>
#include <map>
#include <mutex>

#include "media_packet.h"

namespace softphone {

struct VideoStatistics {
  int64_t decoded_frame_count = 0;
  int64_t decoded_size = 0;
  // As totalFreezesDuration of the W3C's WebRTC statistics, but a freeze counts while it lasts.
  Duration frozen_time{};
};

// A frame buffer with a VP8 decoder. insert_packet and take_statistics are for any thread, and the rest for one.
class VideoReceiver {
 public:
  VideoReceiver();
  ~VideoReceiver() { vpx_codec_destroy(&codec_); }

  void insert_packet(Duration now, MediaPacket packet);
  // Shows each decodable frame that was captured playout_delay ago. Without playout_delay, frames do not wait.
  void render_due_frames(Duration now, std::optional<Duration> playout_delay);
  // Empty until the first frame.
  // Every picture is scaled to the size of the first.
  const Picture& get_picture() const { return picture_; }
  // Returns whether to ask the sender for a key frame now.
  bool poll_key_frame_request(Duration now);
  // Returns the figures since the last call.
  VideoStatistics take_statistics();

 private:
  struct Frame {
    PacketHeader header;
    Duration first_arrival_time{};
    // By packet index.
    std::map<uint16_t, ByteVector> payloads;
  };

  bool is_decodable(const Frame& frame) const;
  std::optional<MediaPacket> take_due_frame(Duration now, std::optional<Duration> playout_delay);
  bool decode_frame(const ByteVector& frame);
  void count_frozen_time(Duration now);
  void record_rendered_frame(Duration now, size_t size);

  vpx_codec_ctx_t codec_{};
  Picture picture_;
  // nullopt while only a key frame can be decoded.
  std::optional<uint32_t> next_frame_number_;
  Duration next_request_time_ = Duration::min();

  std::mutex mutex_;
  // By capture time.
  std::map<Duration, Frame> frames_;
  ClockChangeDetector clock_change_;
  std::optional<Duration> last_capture_time_;
  // Of the last frames, oldest first.
  std::deque<Duration> render_times_;
  // The part of the time since the last frame that statistics_ has counted as frozen.
  Duration counted_freeze_time_{};
  VideoStatistics statistics_;
};

}  // namespace softphone
