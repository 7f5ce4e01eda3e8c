#pragma once

#include "link/link_policy.h"

namespace wovenline {

// What a caller's link does differently over TLS.
class StreamPolicy {
 public:
  void record_feedback(Instant receive_time) { feedback_time_ = receive_time; }
  // Returns whether TCP is waiting for a retransmission timeout, which hides the capacity from the controller.
  bool detect_stall(const LinkSummary& summary);
  DataRate limit_video_rate(DataRate rate) const;

 private:
  Instant feedback_time_ = kDistantPast;
  bool is_stream_ = false;
};

}  // namespace wovenline
