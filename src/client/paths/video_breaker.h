// A circuit breaker for video on the link to a relay in another region. The callers of one region share that link's
// bottleneck, and no relay sheds for them. One caller's rate controller changes the loss too little, and then takes it
// for random. If they all suspend their video, the loss falls unless it is random.
#pragma once

#include <string>

#include "client/paths/access_path.h"

namespace wovenline {

class VideoBreaker {
 public:
  // primary is the selected path. has_other_region: a valid path outside its region could replace it.
  // Called every few tens of milliseconds.
  void update_state(Instant now, const AccessPath& primary, bool is_call_degraded, bool has_other_region);
  // Applies to both directions.
  bool is_video_suspended(Instant now) const { return now < resume_time_; }

 private:
  // Of the primary. The relays of one region are behind the same bottleneck.
  std::string region_;
  // When the primary moved to region_.
  Instant region_time_ = kDistantPast;
  // When a primary was last silent for long.
  Instant outage_time_ = kDistantPast;
  // The highest loss that has outlasted a suspension, or 0.
  double random_loss_fraction_ = 0;
  // Of the current suspension.
  double peak_loss_fraction_ = 0;
  // When the current suspension is evaluated. kNever after that.
  Instant evaluation_time_ = kNever;
  Instant resume_time_ = kDistantPast;
  // The duration of the last suspension, unless it ended at its evaluation.
  Duration backoff_{};
};

}  // namespace wovenline
