#include "routing/advertiser.h"

#include <algorithm>
#include <utility>

namespace wovenline {
namespace {

// The token bucket of one origin: 4 updates a second, in bursts of 4. Only urgent updates take the last three tokens.
constexpr Duration kTokenInterval = 250ms;
constexpr int kBurstTokenCount = 4;
constexpr Duration kMinUrgentGap = 20ms;
// A routine update waits for kRoutineInterval plus kRoutineIntervalPerMember for each member: 1.9 s at 320 relays.
constexpr Duration kRoutineInterval = 300ms;
constexpr Duration kRoutineIntervalPerMember = 5ms;
// An urgent delta repeats the changes of this long, so that it applies even where it overtakes earlier deltas.
constexpr Duration kCumulativeWindow = 1s;
// A full advert removes the links that have been down for kLinkExpiry.
constexpr Duration kFullAdvertInterval = 10min;
constexpr Duration kLinkExpiry = 1min;
// Exceeds the versions that an earlier process can have published beyond the one that a neighbour holds.
constexpr Version kRestartVersionGap = 64;
// A random first version makes it unlikely that two processes of one relay publish the same version. The range is far
// below 2^31, so wrapping comparison orders the versions of any number of processes.
constexpr Version kFirstVersionRange = 1 << 24;

}  // namespace

Advertiser::Advertiser(const RelayContact& self, Instant now, uint64_t seed)
    : random_(seed),
      header_{self.id, static_cast<uint16_t>(random_())},
      published_(std::make_shared<const Advert>(Advert{header_, std::make_shared<const RelayContact>(self)})),
      next_full_advert_time_(now) {}

void Advertiser::record_change(Instant now, Urgency urgency) {
  if (urgency == Urgency::kStructural) last_structural_time_ = now;
  if (urgency <= urgency_) return;
  urgency_ = urgency;
  change_time_ = now;
}

Urgency Advertiser::record_measurement(Instant now, const LinkMeasurement& measurement) {
  if (measurement.neighbour == kNoRelay || measurement.neighbour == header_.origin) return Urgency::kNone;
  if (!links_.contains(measurement.neighbour)) {
    if (!measurement.usable) return Urgency::kNone;
    if (links_.size() >= kMaxAdvertLinkCount) {
      if (std::erase_if(links_, [](const auto& link) { return !link.second.get_state().usable; }) == 0) {
        return Urgency::kNone;
      }
      next_full_advert_time_ = now;
    }
  }
  const Urgency urgency = links_[measurement.neighbour].record_measurement(now, measurement);
  record_change(now, urgency);
  return urgency;
}

void Advertiser::watch_link(Instant now, RelayId neighbour) {
  if (const auto link = links_.find(neighbour); link != links_.end()) record_change(now, link->second.watch_link(now));
}

void Advertiser::begin_drain(Instant now) {
  header_.draining = true;
  record_change(now, Urgency::kUrgent);
}

void Advertiser::claim_plane(Instant now, Plane plane) {
  if (header_.claimed_plane == plane) return;
  header_.claimed_plane = plane;
  record_change(now, Urgency::kRoutine);
}

void Advertiser::supersede_advert(Instant now, Version version) {
  if (!is_newer_version(version, header_.version)) return;
  header_.version = version + kRestartVersionGap;
  next_full_advert_time_ = now;
  record_change(now, Urgency::kStructural);
}

Duration Advertiser::get_routine_interval() const {
  return from_seconds(jitter_ *
                      to_seconds(kRoutineInterval + kRoutineIntervalPerMember * static_cast<int>(member_count_)));
}

Instant Advertiser::get_next_timeout() const {
  const Duration interval = get_routine_interval();
  switch (urgency_) {
    case Urgency::kUrgent:
      return std::max(last_publication_time_ + kMinUrgentGap,
                      bucket_full_time_ - (kBurstTokenCount - 1) * kTokenInterval);
    case Urgency::kStructural:
      // The wait joins the links that one fault or one start changes into one update.
      return std::max({std::min(last_structural_time_ + interval / 16, change_time_ + interval / 3),
                       last_publication_time_ + interval / 4, bucket_full_time_});
    case Urgency::kRoutine:
      return std::max({change_time_ + interval / 4, last_publication_time_ + interval, bucket_full_time_});
    case Urgency::kNone:
      break;
  }
  return links_.empty() ? kNever : std::max(next_full_advert_time_, bucket_full_time_);
}

Version Advertiser::choose_base(Instant now, bool is_urgent) {
  recent_versions_.emplace_back(now, published_->header.version);
  while (now - recent_versions_.front().first > kCumulativeWindow) recent_versions_.pop_front();
  return (is_urgent ? recent_versions_.front() : recent_versions_.back()).second;
}

std::optional<Publication> Advertiser::publish_advert(Instant now) {
  const Urgency urgency = std::exchange(urgency_, Urgency::kNone);
  const bool is_urgent = urgency == Urgency::kUrgent;
  const bool is_full = now >= next_full_advert_time_;
  auto advert = std::make_shared<Advert>(*published_);
  Version version = (header_.version == kNoVersion ? random_.draw_below(kFirstVersionRange) : header_.version) + 1;
  if (version == kNoVersion) ++version;
  if (is_full) {
    std::erase_if(links_, [&](const auto& link) { return now - link.second.get_outage_start() > kLinkExpiry; });
    advert->links.clear();
    advert->oldest_delta_base = version;
    recent_versions_.clear();
    next_full_advert_time_ = now + random_.draw_duration(kFullAdvertInterval / 2, kFullAdvertInterval);
  }
  bool is_changed =
      is_full || header_.draining != advert->header.draining || header_.claimed_plane != advert->header.claimed_plane;
  // Changed metrics alone keep to the routine interval, even if a short outage has made this update due early.
  const bool are_metrics_due =
      urgency != Urgency::kStructural || now >= last_publication_time_ + get_routine_interval();
  bool are_metrics_changed = false;
  for (const auto& [neighbour, link] : links_) {
    const LinkAdvert* advertised = advert->find_link(neighbour);
    if (advertised != nullptr && *advertised == link.get_state()) continue;
    if (!is_full && !link.is_outage_confirmed(now)) {
      record_change(now, Urgency::kStructural);
      continue;
    }
    are_metrics_changed = true;
    is_changed |= are_metrics_due || advertised == nullptr || advertised->usable != link.get_state().usable;
    advert->set_link(link.get_state(), version);
  }
  if (!is_changed) {
    if (are_metrics_changed) record_change(now, Urgency::kRoutine);
    return std::nullopt;
  }

  const Version base = is_full ? kNoVersion : choose_base(now, is_urgent);
  header_.version = version;
  advert->header = header_;
  published_ = std::move(advert);
  last_publication_time_ = now;
  bucket_full_time_ = std::max(bucket_full_time_, now) + kTokenInterval;
  jitter_ = 0.75 + random_.draw_fraction() / 2;
  return Publication{published_, base, is_urgent ? UpdateKind::kUrgent : UpdateKind::kRoutine};
}

std::shared_ptr<const Advert> Advertiser::build_local_advert() const {
  auto advert = std::make_shared<Advert>(Advert{header_, published_->contact});
  advert->links.reserve(links_.size());
  for (const auto& [neighbour, link] : links_) advert->links.push_back({link.get_state()});
  return advert;
}

const LinkAdvert* Advertiser::find_link(RelayId neighbour) const {
  const auto link = links_.find(neighbour);
  return link == links_.end() ? nullptr : &link->second.get_state();
}

}  // namespace wovenline
