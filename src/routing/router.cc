#include "routing/router.h"

#include <algorithm>
#include <utility>

namespace wovenline {
namespace {

// Each new topology makes every worker evaluate its paths again.
constexpr Duration kMinUrgentTopologyGap = 10ms;
// Changes of metrics alone wait this many batch delays, which is half the interval of their origin's updates.
constexpr int kRoutineTopologyBatchCount = 8;
// Reachability and expiry are reviewed this often even when nothing changes.
constexpr Duration kMaxTopologyAge = 1min;
// A relay claims its plane once it has had this long to learn the claims of its region.
constexpr Duration kPlaneClaimDelay = 30s;
// The relays of this region that are asked to probe new pairs too.
constexpr size_t kMaxDelegateCount = 8;
// The adverts of send_region_adverts arrive within this time. A tree that is computed from only some of them leads over
// the failed links of the others.
constexpr Duration kFullAdvertForwardDelay = 3ms;

}  // namespace

Router::Router(const RouterConfig& config, Instant now, uint64_t seed)
    : self_(config.self.id),
      database_(config.self),
      advertiser_(config.self, now, combine_hashes(seed, 1)),
      flooding_queue_(database_),
      gap_repairer_(database_, flooding_queue_, now, combine_hashes(seed, 2)),
      neighbour_manager_(database_, now, combine_hashes(seed, 3)) {
  for (const RelayContact& contact : config.seeds) database_.add_member(now, contact, true);
  publish_topology(now);
}

void Router::add_members(Instant now, std::span<const RelayContact> members) {
  database_.set_listed_members(now, members);
  invalidate_topology(now, Urgency::kStructural);
}

void Router::update_link(Instant now, const LinkMeasurement& measurement) {
  const RelayId neighbour = measurement.neighbour;
  const bool was_usable = flooding_queue_.is_neighbour_usable(neighbour);
  // Each direction needs its own advert, so the end that has accepted a trial trunk must be prompt too.
  const bool is_trial = neighbour_manager_.is_trial_neighbour(neighbour) ||
                        (new_sessions_.contains(neighbour) && neighbour_manager_.is_outside_plan(neighbour));
  const Urgency urgency = advertiser_.record_measurement(now, measurement, is_trial);
  if (urgency == Urgency::kNone) return;
  const LinkAdvert& link = *advertiser_.find_link(neighbour);
  flooding_queue_.set_neighbour_usable(neighbour, link.usable);
  invalidate_topology(now, urgency >= Urgency::kStructural ? Urgency::kUrgent : urgency);
  if (!was_usable && link.usable) synchronize_neighbour(now, neighbour);
}

void Router::notify_trunk_established(Instant now, RelayId neighbour) {
  new_sessions_.insert(neighbour);
  if (!flooding_queue_.is_neighbour_usable(neighbour)) return;
  // The neighbour restarted before the link was seen to fail, so no new advert will follow.
  flooding_queue_.push_update(now, neighbour, self_, kNoVersion, UpdateKind::kRoutine);
  synchronize_neighbour(now, neighbour);
}

bool Router::receive_message(Instant now, RelayId neighbour, Bytes message) {
  const auto records = parse_routing_message(message);
  if (!records) return false;
  for (const RoutingRecord& record : *records) {
    if (const auto* update = std::get_if<AdvertUpdate>(&record)) {
      handle_record(now, neighbour, *update);
    } else {
      std::visit([&](const auto& content) { this->handle_record(now, neighbour, content); },
                 std::get<ShortRecord>(record));
    }
  }
  return true;
}

void Router::request_path(Instant now, RelayId destination) {
  if (!neighbour_manager_.request_path(now, destination, false)) return;
  size_t delegate_count = 0;
  for (RelayId neighbour : flooding_queue_.list_usable_neighbours()) {
    if (get_region(neighbour) == get_region(self_) && delegate_count++ < kMaxDelegateCount) {
      flooding_queue_.push_request(now, neighbour, PathRequest{destination});
    }
  }
}

void Router::set_policy(Instant now, std::shared_ptr<const TrafficPolicy> policy) {
  policy_ = std::move(policy);
  invalidate_topology(now, Urgency::kUrgent);
}

void Router::set_draining(Instant now, bool is_draining, bool is_stopping) {
  advertiser_.set_draining(now, is_draining, is_stopping);
  invalidate_topology(now, Urgency::kUrgent);
}

Instant Router::poll(Instant now, RouterOutput& output) {
  if (now >= next_topology_time_) publish_topology(now);
  if (now >= advertiser_.get_next_timeout()) publish_advert(now);
  if (now >= deferred_forward_time_) {
    deferred_forward_time_ = kNever;
    for (const auto& [origin, deferred] : std::exchange(deferred_updates_, {})) {
      if (database_.find_advert(origin) != nullptr) forward_update(now, deferred.source, deferred.update, kNoVersion);
    }
  }
  neighbour_manager_.poll(now, *topology_, output);
  gap_repairer_.poll(now);
  flooding_queue_.send_messages(now, output);
  return std::min({next_topology_time_, advertiser_.get_next_timeout(), neighbour_manager_.get_next_timeout(),
                   gap_repairer_.get_next_timeout(), flooding_queue_.get_next_timeout(), deferred_forward_time_});
}

RegionSlot Router::get_region(RelayId relay) const { return topology_->get_directory().find_region(relay); }

void Router::invalidate_topology(Instant now, Urgency urgency) {
  const int batch_count = urgency == Urgency::kStructural ? 2 : kRoutineTopologyBatchCount;
  const Duration gap =
      urgency == Urgency::kUrgent ? kMinUrgentTopologyGap : batch_count * flooding_queue_.get_batch_delay();
  next_topology_time_ = std::min(next_topology_time_, std::max(now, last_topology_time_ + gap));
}

void Router::publish_topology(Instant now) {
  const auto previous =
      std::exchange(topology_, database_.build_topology(now, advertiser_.build_local_advert(), policy_));
  const Directory& directory = topology_->get_directory();
  if (!previous || &previous->get_directory() != &directory) neighbour_manager_.notify_members_changed(now);
  advertiser_.set_member_count(directory.nodes.size());
  if (now >= plane_claim_time_) advertiser_.claim_plane(now, directory.nodes[0].plane);
  last_topology_time_ = now;
  next_topology_time_ = std::min(now + kMaxTopologyAge, now < plane_claim_time_ ? plane_claim_time_ : kNever);
}

void Router::publish_advert(Instant now) {
  const std::optional<Publication> publication = advertiser_.publish_advert(now);
  if (!publication) return;
  database_.store_advert(now, publication->advert);
  if (reconnecting_neighbour_ != kNoRelay) send_region_adverts(now, std::exchange(reconnecting_neighbour_, kNoRelay));
  database_.list_children(self_, children_);
  for (RelayId neighbour : flooding_queue_.list_usable_neighbours()) {
    const bool needs_full_advert = new_sessions_.erase(neighbour) != 0;
    if (!needs_full_advert && std::find(children_.begin(), children_.end(), neighbour) == children_.end()) continue;
    flooding_queue_.push_update(now, neighbour, self_, needs_full_advert ? kNoVersion : publication->base,
                                publication->kind);
  }
}

void Router::synchronize_neighbour(Instant now, RelayId neighbour) {
  plane_claim_time_ = std::min(plane_claim_time_, now + kPlaneClaimDelay);
  // A restarted neighbour must number its adverts above those of its earlier process.
  const bool is_reconnection = new_sessions_.contains(neighbour) && database_.find_advert(neighbour) != nullptr;
  if (is_reconnection) flooding_queue_.push_notice(now, neighbour, neighbour);
  if (topology_->is_live(neighbour)) return;
  gap_repairer_.prioritize_neighbour(now, neighbour);
  if (is_reconnection && topology_->is_in_minority() && reconnecting_neighbour_ == kNoRelay) {
    reconnecting_neighbour_ = neighbour;
    advertiser_.refund_token();
  }
}

// The majority has missed the adverts of a region that was cut off, and would try each of its failed links in turn.
void Router::send_region_adverts(Instant now, RelayId neighbour) {
  for (const DirectoryEntry& entry : topology_->get_directory().nodes) {
    if (entry.id != self_ && entry.region == get_region(self_) && topology_->is_live(entry.id))
      flooding_queue_.push_update(now, neighbour, entry.id, kNoVersion, UpdateKind::kUrgent);
  }
}

void Router::forward_update(Instant now, RelayId source, const AdvertUpdate& update, Version previous_version) {
  const RelayId origin = update.header.origin;
  const bool is_urgent = update.kind == UpdateKind::kUrgent;
  if (!database_.list_children(origin, children_) && is_urgent) {
    children_ = flooding_queue_.list_usable_neighbours();
  }
  // Whoever fetches a full advert is probably behind its neighbours, so it only offers the advert.
  const bool is_offer = update.kind == UpdateKind::kResponse && update.base == kNoVersion;
  Version base = update.base == kNoVersion ? kNoVersion : previous_version;
  const Version oldest_base = database_.find_advert(origin)->oldest_delta_base;
  if (base != kNoVersion && is_newer_version(oldest_base, base)) base = oldest_base;
  for (RelayId child : children_) {
    if (child == source) continue;
    if (is_offer) {
      flooding_queue_.push_notice(now, child, origin);
    } else {
      flooding_queue_.push_update(now, child, origin, base, is_urgent ? UpdateKind::kUrgent : UpdateKind::kRoutine);
    }
  }
}

void Router::handle_record(Instant now, RelayId neighbour, const AdvertUpdate& update) {
  const AdvertHeader& header = update.header;
  if (header.origin == self_) return advertiser_.supersede_advert(now, header.version);
  const Advert* stored = database_.find_advert(header.origin);
  const AdvertHeader previous = stored == nullptr ? AdvertHeader{} : stored->header;
  Urgency urgency = Urgency::kRoutine;
  for (const LinkAdvert& link : update.links) {
    const LinkAdvert* stored_link = stored == nullptr ? nullptr : stored->find_link(link.neighbour);
    if (link.usable != (stored_link != nullptr && stored_link->usable)) urgency = Urgency::kStructural;
  }
  const UpdateResult result = database_.apply_update(now, update);
  if (result == UpdateResult::kApplied) {
    if (update.kind == UpdateKind::kUrgent && update.base == kNoVersion) {
      deferred_updates_[header.origin] = {neighbour, update};
      deferred_forward_time_ = std::min(deferred_forward_time_, now + kFullAdvertForwardDelay);
    } else {
      forward_update(now, neighbour, update, previous.version);
    }
    invalidate_topology(now, update.kind == UpdateKind::kUrgent ? Urgency::kUrgent : urgency);
  } else if (result != UpdateResult::kObsolete) {
    gap_repairer_.record_gap(now, neighbour, {header.origin, header.version},
                             result == UpdateResult::kMissingFullAdvert);
  }
}

void Router::handle_record(Instant now, RelayId neighbour, const VersionNotice& notice) {
  if (notice.origin == self_) return advertiser_.supersede_advert(now, notice.version);
  gap_repairer_.record_notice(now, neighbour, notice);
}

void Router::handle_record(Instant now, RelayId neighbour, const AdvertRequest& request) {
  const Advert* advert = database_.find_advert(request.origin);
  if (advert != nullptr && is_newer_version(advert->header.version, request.base)) {
    flooding_queue_.push_update(now, neighbour, request.origin, request.base, UpdateKind::kResponse);
  }
}

void Router::handle_record(Instant now, RelayId neighbour, const DigestRequest& request) {
  gap_repairer_.answer_digest_request(now, neighbour, request);
}

void Router::handle_record(Instant now, RelayId /*neighbour*/, const PathRequest& request) {
  neighbour_manager_.request_path(now, request.destination, true);
}

}  // namespace wovenline
