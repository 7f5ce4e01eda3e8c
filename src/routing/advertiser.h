// Builds this relay's own adverts and paces them.
#pragma once

#include <map>
#include <memory>

#include "common/random.h"
#include "routing/link_quantizer.h"
#include "routing/routing_message.h"

namespace wovenline {

struct Publication {
  std::shared_ptr<const Advert> advert;
  // The version that the delta starts from.
  Version base = kNoVersion;
  UpdateKind kind = UpdateKind::kRoutine;
};

class Advertiser {
 public:
  Advertiser(const RelayContact& self, Instant now, uint64_t seed);

  // Media may be waiting for a trial trunk, so its start is urgent.
  Urgency record_measurement(Instant now, const LinkMeasurement& measurement, bool is_trial = false);
  // For a relay that was cut off, whose last updates reached few others.
  void refund_token();
  void set_draining(Instant now, bool is_draining, bool is_stopping);
  void set_cpu_load(Instant now, double load, bool is_saturated);
  void set_clock_precise(Instant now, bool is_precise);
  void claim_plane(Instant now, Plane plane);
  // A neighbour holds this version of this relay's advert. If it comes from an earlier process and would hide the
  // current adverts, the next one is numbered above it.
  void supersede_advert(Instant now, Version version);

  // The routine interval grows with member_count, so the updates of all origins together stay near a constant rate.
  void set_member_count(size_t member_count) { member_count_ = member_count; }
  Instant get_next_timeout() const { return std::min(get_publication_time(), next_confirmation_time_); }
  // Called at get_next_timeout. Returns nullopt if there is nothing to send yet.
  std::optional<Publication> publish_advert(Instant now);

  // The links as measured now, without pacing.
  std::shared_ptr<const Advert> build_local_advert() const;
  const LinkAdvert* find_link(RelayId neighbour) const;

 private:
  void record_change(Instant now, Urgency urgency);
  Duration get_routine_interval() const;
  Instant get_publication_time() const;
  // Schedules the publication of link's state, or the confirmation of its outage.
  bool has_wide_outage(Instant now) const;
  void review_link(Instant now, RelayId neighbour, const LinkQuantizer& link, Urgency metrics_urgency);

  Random random_;
  std::map<RelayId, LinkQuantizer> links_;
  // Holds the pending changes of the header; its version is that of the last publication.
  AdvertHeader header_;
  std::shared_ptr<const Advert> published_;
  size_t member_count_ = 1;
  // Several links were lossy at the last outage, so the others probably are too, before their estimates show it.
  bool expects_loss_ = false;
  Urgency urgency_ = Urgency::kNone;
  // When urgency_ was last raised.
  Instant change_time_;
  Instant last_structural_time_;
  Instant last_publication_time_ = kDistantPast;
  Instant next_confirmation_time_ = kNever;
  Instant next_full_advert_time_;
  // The state of the token bucket: it is full again at this time.
  Instant bucket_full_time_ = kDistantPast;
  // From 0.75 to 1.25, drawn for each publication, so that origins that see the same fault do not send together.
  double jitter_ = 1;
};

}  // namespace wovenline
