#pragma once

#include "link/rate/access_sample.h"

namespace wovenline {

// Tells whether other traffic, such as a TCP download, fills the queue of an access link. It models the queue that the
// link's own datagrams would have at the estimated capacity, and compares that with the measured one. Each queue_delay
// is the part that jitter does not explain.
class CrossTrafficDetector {
 public:
  // span ends with the newest sample.
  void add_sample(Instant now, const AccessSpan& span, Duration queue_delay, DataRate capacity);
  // The link may have caused all of queue_delay, at a capacity that it did not know.
  void record_own_queue(Instant now, Duration queue_delay);
  // The capacity has proved to be lower than add_sample assumed.
  void record_capacity_fall(Instant now, DataRate capacity);

  bool has_cross_traffic(Instant now) const;
  bool is_certain(Instant now) const;
  // The link backs off from a longer queue, whatever fills it.
  Duration get_max_queue_delay(Instant now) const;

 private:
  Duration own_queue_delay_{};
  // The send time and the bytes since the model last explained the queue.
  Duration unexplained_duration_{};
  double unexplained_bytes_ = 0;
  Instant detection_time_ = kDistantPast;
  // When the detection became certain, and the send rate behind the unexplained queue at that time.
  Instant certainty_time_ = kDistantPast;
  DataRate certainty_rate_;
  Instant long_queue_time_ = kDistantPast;
  // The queue has stood while the link sent too little for an error of the capacity to explain it.
  bool is_certain_ = false;
};

}  // namespace wovenline
