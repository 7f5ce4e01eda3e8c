#pragma once

#include "link/rate/trunk/lane_pool.h"

namespace wovenline {

// Detects other traffic that keeps a bottleneck's queue long, as TCP does. The lanes' own queue cannot grow while they
// send much less than that same queue has delivered.
class CrossTrafficDetector {
 public:
  void update_state(Instant now, const LanePool& pool, DataRate audio_rate);
  // What the lanes delivered beside the other traffic before they yielded. Zero without such traffic.
  DataRate get_rate_share() const { return detection_time_ == kNever ? DataRate() : peak_rate_; }

  // A new queue may be one that TCP is about to overflow, and there is room for parity of audio.
  bool expects_overflow() const { return expects_overflow_; }

 private:
  // The highest delivered rate since the queue began.
  DataRate peak_rate_;
  Instant queue_start_time_ = kNever;
  // The highest queue delay until the send rate fell far below peak_rate_.
  Duration own_delay_{};
  bool expects_overflow_ = false;
  Instant detection_time_ = kNever;
  // The last change of a long delay. That of a longer path is constant.
  Duration long_delay_{};
  Instant delay_change_time_ = kDistantPast;
};

}  // namespace wovenline
