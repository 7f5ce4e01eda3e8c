#include "routing/advertiser.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/limit_counter.h"

namespace wovenline {
namespace {

// The token bucket of one origin: 4 updates a second, in bursts of 4. Only urgent updates take the last three tokens.
constexpr Duration kTokenInterval = 250ms;
constexpr int kBurstTokenCount = 4;
constexpr Duration kMinUrgentGap = 20ms;
// A routine update waits for kRoutineInterval plus kRoutineIntervalPerMember for each member: 1.9 s at 320 relays.
constexpr Duration kRoutineInterval = 300ms;
constexpr Duration kRoutineIntervalPerMember = 5ms;
// A full advert removes the links that have been down for kLinkExpiry.
constexpr Duration kFullAdvertInterval = 10min;
constexpr Duration kLinkExpiry = 1min;
// Exceeds the versions that an earlier process can have published beyond the one that a neighbour holds.
constexpr Version kRestartVersionGap = 64;
// A random first version makes it unlikely that two processes of one relay publish the same version. The range is far
// below 2^31, so wrapping comparison orders the versions of any number of processes.
constexpr Version kFirstVersionRange = 1 << 24;
// Half of the links that fail within this time are no lost probes, so idle ones are advertised at once too.
constexpr Duration kWideOutageWindow = 1s;
constexpr size_t kMinWideOutageLinkCount = 5;
// In levels. It keeps the noise of the load from causing updates.
constexpr double kCpuLevelHysteresis = 0.4;

const LimitCounter kLinkLimit("advertised_trunks", "further trunks carry no route");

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

Urgency Advertiser::record_measurement(Instant now, const LinkMeasurement& measurement, bool is_trial) {
  if (measurement.neighbour == kNoRelay || measurement.neighbour == header_.origin) return Urgency::kNone;
  if (!links_.contains(measurement.neighbour)) {
    if (!measurement.usable) return Urgency::kNone;
    if (links_.size() >= kMaxAdvertLinkCount) {
      if (std::erase_if(links_, [](const auto& link) { return !link.second.get_state().usable; }) == 0) {
        kLinkLimit.record_overflow();
        return Urgency::kNone;
      }
      next_full_advert_time_ = now;
    }
  }
  LinkQuantizer& link = links_[measurement.neighbour];
  const bool was_usable = link.get_state().usable;
  if (was_usable && !measurement.usable) {
    expects_loss_ = std::ranges::count_if(links_, [](const auto& entry) {
                      return entry.second.get_state().usable && entry.second.is_lossy();
                    }) >= 2;
  }
  const Urgency urgency = link.record_measurement(now, measurement, is_trial);
  if (was_usable && !measurement.usable && has_wide_outage(now)) record_change(now, Urgency::kUrgent);
  // An outage that ended before it was advertised leaves at most changed metrics.
  if (urgency != Urgency::kNone)
    review_link(now, measurement.neighbour, link, was_usable ? urgency : Urgency::kRoutine);
  return urgency;
}

bool Advertiser::has_wide_outage(Instant now) const {
  const size_t failed_count = std::ranges::count_if(links_, [&](const auto& entry) {
    return !entry.second.get_state().usable && now - entry.second.get_outage_start() < kWideOutageWindow;
  });
  return !expects_loss_ && failed_count >= std::max(links_.size() / 2, kMinWideOutageLinkCount);
}

void Advertiser::review_link(Instant now, RelayId neighbour, const LinkQuantizer& link, Urgency metrics_urgency) {
  if (now < link.get_confirmation_time(expects_loss_)) {
    next_confirmation_time_ = std::min(next_confirmation_time_, link.get_confirmation_time(expects_loss_));
    return;
  }
  const LinkAdvert* advertised = published_->find_link(neighbour);
  const bool is_usability_new = advertised == nullptr || advertised->usable != link.get_state().usable;
  record_change(now, is_usability_new ? link.get_usability_urgency() : metrics_urgency);
}

void Advertiser::refund_token() { bucket_full_time_ -= kTokenInterval; }

void Advertiser::set_draining(Instant now, bool is_draining, bool is_stopping) {
  header_.draining = is_draining;
  header_.is_stopping = is_stopping;
  record_change(now, Urgency::kUrgent);
}

void Advertiser::set_cpu_load(Instant now, double load, bool is_saturated) {
  const double level = std::clamp(load, 0.0, 1.0) * kCpuLevelCount;
  const bool has_left_level = std::abs(level - (header_.cpu_level + 0.5)) > 0.5 + kCpuLevelHysteresis;
  if (std::exchange(header_.is_saturated, is_saturated) == is_saturated && !has_left_level) return;
  header_.cpu_level = std::min<int>(static_cast<int>(level), kCpuLevelCount - 1);
  record_change(now, Urgency::kRoutine);
}

void Advertiser::set_clock_precise(Instant now, bool is_precise) {
  if (std::exchange(header_.lacks_precise_clock, !is_precise) == is_precise) record_change(now, Urgency::kRoutine);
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

Instant Advertiser::get_publication_time() const {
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

std::optional<Publication> Advertiser::publish_advert(Instant now) {
  if (now >= next_confirmation_time_) {
    next_confirmation_time_ = kNever;
    for (auto& [neighbour, link] : links_) review_link(now, neighbour, link, Urgency::kNone);
  }
  if (now < get_publication_time()) return std::nullopt;
  const Urgency urgency = std::exchange(urgency_, Urgency::kNone);
  const bool is_full = now >= next_full_advert_time_;
  auto advert = std::make_shared<Advert>(*published_);
  Version version = (header_.version == kNoVersion ? random_.draw_below(kFirstVersionRange) : header_.version) + 1;
  if (version == kNoVersion) ++version;
  if (is_full) {
    std::erase_if(links_, [&](const auto& link) { return now - link.second.get_outage_start() > kLinkExpiry; });
    advert->links.clear();
    advert->oldest_delta_base = version;
    next_full_advert_time_ = now + random_.draw_duration(kFullAdvertInterval / 2, kFullAdvertInterval);
  }
  const bool is_wide_outage = has_wide_outage(now);
  bool is_changed = is_full || header_ != advert->header;
  for (const auto& [neighbour, link] : links_) {
    const LinkAdvert* advertised = advert->find_link(neighbour);
    if (advertised != nullptr &&
        ((!is_wide_outage && now < link.get_confirmation_time(expects_loss_)) || *advertised == link.get_state()))
      continue;
    advert->set_link(link.get_state(), version);
    is_changed = true;
  }
  if (!is_changed) return std::nullopt;

  const Version base = is_full ? kNoVersion : published_->header.version;
  header_.version = version;
  advert->header = header_;
  published_ = std::move(advert);
  last_publication_time_ = now;
  bucket_full_time_ = std::max(bucket_full_time_, now) + kTokenInterval;
  jitter_ = 0.75 + random_.draw_fraction() / 2;
  return Publication{published_, base, urgency == Urgency::kUrgent ? UpdateKind::kUrgent : UpdateKind::kRoutine};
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
