// Turns the noisy measurements of one trunk into a LinkAdvert that changes only when the change matters.
#pragma once

#include "routing/advert.h"
#include "wire/load_report.h"

namespace wovenline {

// How soon the mesh must learn of a change, in ascending order.
enum class Urgency : uint8_t {
  kNone,
  // The metrics of an idle link, or an improvement.
  kRoutine,
  // An idle link came up or went down.
  kStructural,
  // Media is failing or can resume.
  kUrgent,
};

class LinkQuantizer {
 public:
  Urgency record_measurement(Instant now, const LinkMeasurement& measurement);
  // Makes a change of usability urgent for a while, as if the link carried media.
  Urgency watch_link(Instant now);

  const LinkAdvert& get_state() const { return state_; }
  // False during the first moments of an idle link's outage, which is then most likely a few lost probes.
  bool is_outage_confirmed(Instant now) const { return state_.usable || now >= confirmation_time_; }
  // kNever while the link is usable.
  Instant get_outage_start() const { return state_.usable ? kNever : outage_start_; }

 private:
  Urgency update_usability(Instant now, bool usable);
  Urgency update_metrics(const LinkMeasurement& measurement);
  double get_flap_score(Instant now) const;

  LinkAdvert state_;
  Instant outage_start_ = kDistantPast;
  Instant confirmation_time_ = kDistantPast;
  Instant last_media_time_ = kDistantPast;
  Instant watch_end_ = kDistantPast;
  double flap_score_ = 0;
  Instant flap_time_;
};

}  // namespace wovenline
