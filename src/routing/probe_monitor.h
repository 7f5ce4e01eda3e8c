// What end-to-end probes say about one path.
#pragma once

#include <vector>

#include "common/units.h"
#include "wire/priority.h"

namespace wovenline {

class ProbeMonitor {
 public:
  void record_sent_probe(Instant now);
  void record_answer(Instant now, Instant send_time, Priority priority_limit);
  // A relay on the path reported that it cannot forward the probe.
  void record_rejection(Instant send_time);

  // How long the oldest probe that no later answer covers has been overdue; negative while none is.
  Duration get_overdue_time(Instant now, Duration expected_round_trip) const;
  // The round trip of the newest answer, or the age of an unanswered probe if that is more.
  Duration get_latest_round_trip(Instant now) const;
  // True from a rejection until a later probe is answered.
  bool is_rejected() const { return rejected_send_time_ > answered_send_time_; }
  // The send time of the newest answered probe, or kDistantPast.
  Instant get_answered_send_time() const { return answered_send_time_; }
  Instant get_last_send_time() const { return last_send_time_; }
  // From the newest answer, while that is recent.
  Priority get_priority_limit(Instant now) const;

 private:
  // Send times after answered_send_time_, ascending; the oldest ones are kept when it is full.
  std::vector<Instant> unanswered_;
  Instant last_send_time_ = kDistantPast;
  Instant answered_send_time_ = kDistantPast;
  Instant rejected_send_time_ = kDistantPast;
  Instant answer_time_ = kDistantPast;
  Duration smoothed_round_trip_{};
  Priority priority_limit_ = kNoPriorityLimit;
};

}  // namespace wovenline
