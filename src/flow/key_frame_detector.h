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
    const bool is_requested = remaining_answer_count_ > 0;
    remaining_answer_count_ -= is_requested;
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
    // The lower ratio alone does not show that a stream has key frames.
    const bool is_answer = is_requested && source_ == KeyFrameSource::kFrameSize && packet_count > 1 &&
                           size > kMinRequestedSizeRatio * mean_size_;
    mean_size_ += (std::min(size, threshold) - mean_size_) * kMeanGain;
    return is_key_frame || is_answer;
  }

  // The application has been asked for a key frame.
  void record_request() { remaining_answer_count_ = kAnswerFrameCount; }

  KeyFrameSource get_source() const { return source_; }

 private:
  // Of the frames of real-time VP8, VP9 and H.264, 56% of the key frames and 1% of the others exceed this.
  static constexpr double kMinSizeRatio = 2.5;
  // For this many frames after a request. It finds 88% of the answers, and takes 13% of ignored requests for answered.
  static constexpr int kAnswerFrameCount = 6;
  static constexpr double kMinRequestedSizeRatio = 1.5;
  // The mean follows a new rate within a few frames.
  static constexpr double kMeanGain = 0.25;

  KeyFrameSource source_ = KeyFrameSource::kNone;
  uint64_t frame_count_ = 0;
  int remaining_answer_count_ = 0;
  double first_frame_size_ = 0;
  double mean_size_ = 0;
};

}  // namespace wovenline
