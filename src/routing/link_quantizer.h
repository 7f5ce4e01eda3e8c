// Turns the noisy measurements of one trunk into a LinkAdvert that changes only when the change matters.
#pragma once

#include "routing/advert.h"
#include "wire/load_report.h"

namespace wovenline {

// How soon the mesh must learn of a change, in ascending order.
enum class Urgency : uint8_t {
  kNone,
  // The metrics of an idle link, or a moderate change.
  kRoutine,
  // An idle link came up or went down.
  kStructural,
  // Media is failing or can resume.
  kUrgent,
};

class LinkQuantizer {
 public:
  Urgency record_measurement(Instant now, const LinkMeasurement& measurement, bool is_trial = false);

  const LinkAdvert& get_state() const { return state_; }
  bool is_lossy() const { return state_.loss_percent >= 5; }
  // Of the last change of usability.
  Urgency get_usability_urgency() const { return usability_urgency_; }
  // Before this time an outage may be just a few lost datagrams, and is not advertised.
  Instant get_confirmation_time(bool expects_loss) const;
  // kNever while the link is usable.
  Instant get_outage_start() const { return state_.usable ? kNever : outage_start_; }

 private:
  Urgency update_usability(Instant now, bool usable, bool is_trial);
  Urgency update_metrics(const LinkMeasurement& measurement);
  double get_flap_score(Instant now) const;

  LinkAdvert state_;
  Urgency usability_urgency_ = Urgency::kNone;
  Instant outage_start_ = kDistantPast;
  Instant last_media_time_ = kDistantPast;
  double flap_score_ = 0;
  Instant flap_time_;
};

}  // namespace wovenline
