#include "client/attachment_set.h"

namespace wovenline {
namespace {

// A relay that has not been healthy for this long is given up for another.
constexpr Duration kConnectionTimeout = 1500ms;
// Allows for four of the slow hellos, so that a lossy link does not trade the nearest region for a distant one.
constexpr Duration kBackgroundConnectionTimeout = 7500ms;
// Long enough for the peer to learn of the move, so that nothing under way is lost.
constexpr Duration kLeaveDelay = 1s;
// Detach is repeated for this long.
constexpr Duration kDetachTime = 100ms;
// Exceeds the time in which PeerTracker finds a better primary.
constexpr Duration kSearchHoldTime = 2s;
// A relay that delivered a packet this recently reaches the peer. It exceeds the report interval.
constexpr Duration kDeliveryWindow = 400ms;
constexpr Duration kReturnHomeDelay = 3s;
// A caller that left a relay which answered but did not carry its call stays away for this long.
constexpr Duration kReturnHomeHoldTime = 60s;
constexpr Duration kStandbyProbeInterval = 20ms;
// Less than suspicion takes after a crash, and more than a full datagram takes at 0.2 Mbit/s.
constexpr Duration kAudibleTime = 70ms;
// An outage of the caller's own link silences every relay. So the primary is replaced only if it stays silent for this
// long after a standby has answered.
constexpr Duration kPromotionDelay = 45ms;
// A primary that is still in its first handshake may have lost a few hellos.
constexpr Duration kFirstPromotionDelay = 300ms;

// A relay in another region replaces another such relay only if that saves this much of the deadline.
constexpr Duration kMinPathCostGain = 50ms;
// The time that repair takes, per unit of loss: 15% costs 150 ms.
constexpr Duration kRepairTimePerLoss = 1s;

// The part of the deadline that packets through a relay use up to the peer's relay, with the bound on this clock.
Duration get_path_cost(const RelayConnection& connection) {
  const LinkStatistics link = connection.get_link()->get_statistics();
  return link.min_round_trip_time + connection.get_state().route_delay +
         from_seconds(link.loss_fraction * to_seconds(kRepairTimePerLoss));
}

bool is_audio_priority(const MessageOptions& options) { return options.priority < kRanksPerLayer; }

}  // namespace

AttachmentSet::AttachmentSet(CallContext& context, RelayListener& listener)
    : context_(context), dialler_(context, listener, connections_), primary_change_time_(context.now) {
  dialler_.add_connections();
}

bool AttachmentSet::receive_datagram(const NetworkPath& source, MutableBytes datagram) {
  ByteReader reader(datagram);
  const std::optional<DatagramHeader> header = read_datagram_header(reader);
  if (!header || datagram.size() > kMaxDatagramSize) return false;
  for (const auto& connection : connections_) {
    if (connection->has_connection_id(header->connection_id)) {
      return connection->receive_datagram(*header, source, datagram);
    }
  }
  return false;
}

void AttachmentSet::send_packet(Bytes header, Bytes body, const MessageOptions& options) {
  Link& link = *connections_.front()->get_link();
  link.send_message(context_.now, header, body, options);
  if (!link.is_suspect() || !is_audio_priority(options)) return;
  if (is_primary_audible() && !has_collected_) return;
  for (RelayConnection* standby : list_standbys())
    standby->get_link()->send_message(context_.now, header, body, options);
}

bool AttachmentSet::is_primary_audible() const {
  const Link* link = connections_.front()->get_link();
  return link != nullptr && link->get_last_receive_time() + kAudibleTime > std::min(outage_start_time_, context_.now);
}

void AttachmentSet::send_to_all(const UplinkMessage& message) {
  for (const auto& connection : connections_) connection->send_message(message);
}

ConnectionList AttachmentSet::list_standbys() const {
  ConnectionList standbys;
  const auto get_rank = [this](const RelayConnection* connection) {
    const bool is_proven = is_searching() && context_.now - connection->last_delivery_time <= kDeliveryWindow;
    return std::tuple(!connection->get_state().service.has_route, !is_proven, !is_home(connection->get_contact()));
  };
  for (size_t index = 1; index < connections_.size(); ++index) {
    if (!connections_[index]->is_healthy() || connections_[index]->close_time != kNever) continue;
    if (must_stay_home() && !is_home(connections_[index]->get_contact())) continue;
    standbys.push_back(connections_[index].get());
    for (auto* entry = standbys.end() - 1; entry != standbys.begin() && get_rank(entry[0]) < get_rank(entry[-1]);
         --entry) {
      std::swap(entry[0], entry[-1]);
    }
  }
  return standbys;
}

ConnectionList AttachmentSet::list_linked_standbys() const {
  ConnectionList standbys = list_standbys();
  for (size_t index = 1; index < connections_.size() && !must_stay_home(); ++index) {
    const Link* link = connections_[index]->get_link();
    if (link != nullptr && !link->is_suspect() && !connections_[index]->is_healthy())
      standbys.push_back(connections_[index].get());
  }
  return standbys;
}

ConnectionList AttachmentSet::list_return_candidates() const {
  ConnectionList candidates;
  const RelayConnection* primary = get_primary();
  if (primary == nullptr || is_home(primary->get_contact()) || context_.now < return_home_time_) return candidates;
  for (RelayConnection* standby : list_standbys()) {
    if (is_home(standby->get_contact()) && standby->get_state().service.has_route &&
        context_.now - standby->get_health_change_time() >= kReturnHomeDelay) {
      candidates.push_back(standby);
    }
  }
  return candidates;
}

const RelayConnection* AttachmentSet::find_delivering_standby() const {
  const ConnectionList standbys = list_standbys();
  const auto* latest = std::max_element(standbys.begin(), standbys.end(), [](const auto* first, const auto* second) {
    return first->last_delivery_time < second->last_delivery_time;
  });
  return latest != standbys.end() && context_.now - (*latest)->last_delivery_time <= kDeliveryWindow ? *latest
                                                                                                     : nullptr;
}

bool AttachmentSet::is_primary_too_distant() const {
  const RelayConnection* primary = get_primary();
  return primary != nullptr && !is_home(primary->get_contact()) &&
         get_path_cost(*primary) + peer_access_round_trip_time_ + kMinPathCostGain > kDeliveryDeadline;
}

// One that reaches the peer when the primary does not or, during a search, one that is much closer than a primary
// that is too distant. Only a standby that has carried a packet knows its route.
RelayConnection* AttachmentSet::find_better_standby() const {
  const RelayConnection* primary = get_primary();
  if (primary == nullptr) return nullptr;
  const bool compares_costs =
      is_searching() && is_primary_too_distant() && context_.now - primary_change_time_ >= kLeaveDelay;
  for (RelayConnection* standby : list_standbys()) {
    const RelayNotice& state = standby->get_state();
    if (!state.service.has_route || state.service.draining) continue;
    if (!primary->get_state().service.has_route && context_.now - standby->last_delivery_time <= kDeliveryWindow)
      return standby;
    if (compares_costs && state.route_length > 0 && is_confirmed(*standby) &&
        get_path_cost(*standby) + kMinPathCostGain < get_path_cost(*primary)) {
      return standby;
    }
  }
  return nullptr;
}

AttachmentList AttachmentSet::list_relays() const {
  AttachmentList relays;
  if (connections_.empty()) return relays;
  relays.push_back(connections_.front()->get_contact().id);
  for (const RelayConnection* standby : list_standbys()) relays.push_back(standby->get_contact().id);
  for (const auto& connection : connections_) {
    const RelayId id = connection->get_contact().id;
    if (connection->close_time == kNever && !relays.contains(id)) relays.push_back(id);
  }
  return relays;
}

void AttachmentSet::run_maintenance() {
  remove_failed_connections();
  leave_unneeded_connections();
  dialler_.add_connections();
  for (const auto& connection : connections_) connection->send_due_heartbeat();
}

void AttachmentSet::remove_failed_connections() {
  const RelayConnection* old_primary = connections_.empty() ? nullptr : connections_.front().get();
  std::erase_if(connections_, [&](const auto& connection) {
    const RelayContact& contact = connection->get_contact();
    const std::optional<RejectReason> rejection = connection->get_rejection();
    if (rejection && rejection != RejectReason::kUnavailable) ticket_rejection_ = rejection;
    if (connection->is_healthy() && connection->close_time == kNever) {
      if (ticket_rejection_ != RejectReason::kCallEnded) ticket_rejection_.reset();
      dialler_.record_success(contact);
      return false;
    }
    const Duration timeout = connection->is_background() ? kBackgroundConnectionTimeout : kConnectionTimeout;
    const bool has_failed = !connection->is_healthy() && context_.now - connection->get_health_change_time() >= timeout;
    const bool has_left = context_.now >= connection->close_time + kDetachTime;
    if (context_.now >= connection->close_time && !has_left) {
      connection->send_message(Detach{context_.heartbeat.quality});
    }
    if (!has_failed && !has_left) return false;
    dialler_.record_failure(contact);
    return true;
  });
  if (!connections_.empty() && connections_.front().get() != old_primary) connections_.front()->set_primary(true);
}

void AttachmentSet::leave_unneeded_connections() {
  ConnectionList standbys = list_standbys();
  for (RelayConnection* standby : standbys) {
    if (standby->get_state().service.draining) standby->close_time = context_.now + kLeaveDelay;
  }
  standbys = list_standbys();
  if (standbys.empty()) return;
  const RelayConnection& primary = *connections_.front();
  if (RelayConnection* better = find_better_standby()) return replace_primary(better->get_contact().id);
  if (primary.get_state().service.draining) return promote_standby(*standbys.front());
  if (is_searching()) return;
  for (RelayConnection* candidate : list_return_candidates()) {
    if (is_confirmed(*candidate)) return promote_standby(*candidate);
  }
  if (standbys.size() < kAttachmentCount) return;
  // The last standby is kept if it is the only relay outside the home region.
  const bool keeps_last = is_home(primary.get_contact()) && is_home(standbys[1]->get_contact());
  standbys[keeps_last ? 1 : 2]->close_time = context_.now + kLeaveDelay;
}

void AttachmentSet::search_relays(const AttachmentList& peer_relays) {
  if (must_stay_home()) return;
  if (!is_searching()) dialler_.expire_relay_list();
  search_end_time_ = context_.now + kSearchHoldTime;
  if (dialler_.add_search_connections(peer_relays)) return;
  const ConnectionList standbys = list_standbys();
  if (!standbys.empty() && !standbys.back()->get_state().service.has_route) standbys.back()->close_time = context_.now;
}

Instant AttachmentSet::poll(DatagramSink& sink) {
  const bool allow_tls = std::none_of(connections_.begin(), connections_.end(), [](const auto& connection) {
    return connection->is_healthy() && !connection->uses_tls();
  });
  Instant timeout = kNever;
  for (const auto& connection : connections_) {
    connection->set_background(is_background(*connection));
    timeout = std::min(timeout, connection->poll(sink, allow_tls));
    // Suspicion of the primary starts in its poll, and the standbys' polls then send what failover gives them.
    if (connection == connections_.front()) check_primary();
  }
  if (context_.now >= promotion_time_) {
    promote_answering_standby();
    return context_.now;
  }
  return std::min({timeout, promotion_time_, next_standby_probe_time_});
}

bool AttachmentSet::must_stay_home() const {
  if (connections_.empty()) return false;
  const RelayConnection& primary = *connections_.front();
  return primary.is_healthy() && is_home(primary.get_contact()) && primary.get_state().service.trunk_congested &&
         !primary.get_state().service.draining;
}

bool AttachmentSet::is_background(const RelayConnection& connection) const {
  if (is_searching()) return false;
  const RelayConnection& primary = *connections_.front();
  const bool is_dialling =
      primary.get_state().sequence == 0 && context_.now - primary.get_health_change_time() < kFirstPromotionDelay;
  return !is_home(connection.get_contact()) && is_home(primary.get_contact()) && (primary.is_healthy() || is_dialling);
}

void AttachmentSet::check_primary() {
  if (connections_.front()->is_healthy()) return end_outage();
  if (outage_start_time_ == kNever) outage_start_time_ = next_standby_probe_time_ = context_.now;
  const ConnectionList standbys = list_standbys();
  Link* link = connections_.front()->get_link();
  const bool is_suspect = link != nullptr && link->is_suspect();
  // A relay that is still heard has not crashed. The caller's own link is probably congested, and copies would add to
  // that, so they wait until a standby proves otherwise.
  const bool is_audible = is_primary_audible();
  // A new primary would have to measure the same bottleneck again, by overloading it.
  if (is_audible && link->get_priority_limit() < kNoPriorityLimit &&
      context_.now - outage_start_time_ < kFirstPromotionDelay)
    return;
  if (is_suspect && !has_collected_ && (!is_audible || find_answering_standby() != nullptr))
    collect_unacknowledged(true);
  if (context_.now >= next_standby_probe_time_) {
    for (RelayConnection* standby : standbys) {
      if (is_suspect) standby->get_link()->request_probe(context_.now);
    }
    next_standby_probe_time_ = context_.now + (is_audible ? kAudibleTime : kStandbyProbeInterval);
  }
  if (promotion_time_ == kNever && find_answering_standby() != nullptr) {
    promotion_time_ = context_.now + (is_suspect ? kPromotionDelay : kFirstPromotionDelay);
  }
}

RelayConnection* AttachmentSet::find_answering_standby() const {
  for (RelayConnection* standby : list_standbys()) {
    if (standby->get_link()->get_last_acknowledged_send_time() >= outage_start_time_) return standby;
  }
  return nullptr;
}

void AttachmentSet::promote_answering_standby() {
  promotion_time_ = kNever;
  if (RelayConnection* standby = find_answering_standby()) promote_standby(*standby);
}

void AttachmentSet::collect_unacknowledged(bool resends_audio) {
  has_collected_ = true;
  Link* link = connections_.front()->get_link();
  if (link == nullptr || !link->is_suspect()) return;
  const ConnectionList standbys = list_standbys();
  link->hand_over_unacknowledged(context_.now, [&](Bytes message, const MessageOptions& options) {
    if (!is_audio_priority(options)) {
      held_video_.push_back({ByteVector(message.begin(), message.end()), options});
    } else if (resends_audio) {
      for (RelayConnection* standby : standbys) standby->get_link()->send_message(context_.now, message, {}, options);
    }
  });
}

void AttachmentSet::end_outage() {
  outage_start_time_ = promotion_time_ = next_standby_probe_time_ = kNever;
  has_collected_ = false;
  held_video_.clear();
}

void AttachmentSet::promote_standby(RelayConnection& standby) {
  // Audio since the suspicion has gone to the standbys already.
  collect_unacknowledged(false);
  for (const HeldMessage& message : held_video_) {
    if (message.options.latest_departure > context_.now) {
      standby.get_link()->send_message(context_.now, message.bytes, {}, message.options);
    }
  }
  end_outage();
  connections_.front()->set_primary(false);
  standby.set_primary(true);
  std::iter_swap(connections_.begin(), std::find_if(connections_.begin(), connections_.end(),
                                                    [&](const auto& entry) { return entry.get() == &standby; }));
  primary_change_time_ = context_.now;
  ++failover_count_;
}

void AttachmentSet::replace_primary(RelayId standby_id) {
  for (RelayConnection* standby : list_standbys()) {
    if (standby->get_contact().id != standby_id) continue;
    return_home_time_ = context_.now + kReturnHomeHoldTime;
    return promote_standby(*standby);
  }
}

}  // namespace wovenline
