// Tells which frames of one video layer are key frames. Payloads are opaque, so unless the application marks them, only
// their size shows it.
#pragma once

#include "wire/peer_report.h"

namespace wovenline {

class KeyFrameDetector {
 public:
  // Returns whether the frame counts as a key frame.
  bool classify_frame(size_t frame_size, size_t packet_count, bool is_marked) {
    if (is_marked) source_ = KeyFrameSource::kApplication;
    if (source_ == KeyFrameSource::kApplication) return is_marked;
    const auto size = static_cast<double>(frame_size);
    if (++frame_count_ == 1) {
      first_frame_size_ = packet_count > 1 ? size : 0;
      return true;
    }
    if (frame_count_ == 2) mean_size_ = size;
    const double threshold = kMinSizeRatio * mean_size_;
    // A single packet may be any part of a frame.
    const bool is_key_frame = packet_count > 1 && size > threshold;
    if (is_key_frame || (frame_count_ == 2 && first_frame_size_ > threshold)) source_ = KeyFrameSource::kFrameSize;
    mean_size_ += (std::min(size, threshold) - mean_size_) * kMeanGain;
    return is_key_frame;
  }

  KeyFrameSource get_source() const { return source_; }

 private:
  // Above the variation of other frames at a steady rate, and below the 3 to 10 times that a key frame takes.
  static constexpr double kMinSizeRatio = 2.5;
  // The mean follows a new rate within a few frames.
  static constexpr double kMeanGain = 0.25;

  KeyFrameSource source_ = KeyFrameSource::kNone;
  uint64_t frame_count_ = 0;
  double first_frame_size_ = 0;
  double mean_size_ = 0;
};

}  // namespace wovenline
