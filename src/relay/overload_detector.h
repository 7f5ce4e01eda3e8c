#pragma once

#include "link/link.h"

namespace wovenline {

// Notices a trunk whose capacity has collapsed. Some acknowledgements still arrive there, so the link is not suspect,
// and its congestion controller needs several round trips, which the audio in flight does not have.
class OverloadDetector {
 public:
  void record_media(Instant now) {
    if (now - last_media_time_ > kMaxBusyGap) busy_since_ = now;
    last_media_time_ = now;
  }
  void record_statistics(const LinkStatistics& statistics);
  // Called before each poll of link. Returns true when an overload begins.
  bool update_state(Instant now, const Link& link);

  bool is_overloaded() const { return overload_since_ != kNever; }
  Instant get_last_media_time() const { return last_media_time_; }

 private:
  // More than the interval of one audio flow.
  static constexpr Duration kMaxBusyGap = 30ms;

  Instant last_media_time_ = kDistantPast;
  Instant busy_since_ = kDistantPast;
  Instant overload_since_ = kNever;
  Instant last_evidence_time_ = kDistantPast;
  Instant acknowledged_send_time_ = kDistantPast;
  Instant progress_time_ = kDistantPast;
  bool has_capacity_ = false;
  Duration min_round_trip_time_{};
  bool has_min_send_rate_ = false;
};

}  // namespace wovenline
