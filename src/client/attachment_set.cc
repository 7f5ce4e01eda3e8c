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
// Exceeds the time in which PrimarySelector finds a better primary.
constexpr Duration kSearchHoldTime = 2s;
constexpr Duration kReturnHomeDelay = 3s;
// A caller that left a relay which answered but did not carry its call stays away for this long.
constexpr Duration kReturnHomeHoldTime = 60s;
constexpr Duration kStandbyProbeInterval = 20ms;
// Less than suspicion takes after a crash, and more than a full datagram takes at 0.2 Mbit/s.
constexpr Duration kRecentReceiveTime = 70ms;
// An outage of the caller's own link silences every relay. So the primary is replaced only if it stays silent for this
// long after a standby has answered.
constexpr Duration kPromotionDelay = 45ms;
// A primary that is still in its first handshake may have lost a few hellos.
constexpr Duration kFirstPromotionDelay = 300ms;
// A standby replaces a black hole if it has forwarded a packet within this time.
constexpr Duration kMaxEchoAge = 200ms;
// The mesh's own probes have found a black hole after this long.
constexpr Duration kAvoidanceTime = 1500ms;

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

bool AttachmentSet::send_packet(const Packet& packet, const MessageOptions& options) {
  Link& link = *connections_.front()->get_link();
  const bool is_accepted = connections_.front()->send_packet(packet, options);
  if (!link.is_suspect() || !is_audio_priority(options)) return is_accepted;
  if (has_received_from_primary() && !has_collected_) return is_accepted;
  for (RelayConnection* standby : list_failover_standbys()) standby->send_packet(packet, options);
  return true;
}

bool AttachmentSet::has_received_from_primary() const {
  const Link* link = connections_.front()->get_link();
  return link != nullptr &&
         link->get_last_receive_time() + kRecentReceiveTime > std::min(outage_start_time_, context_.now);
}

void AttachmentSet::send_to_all(const UplinkMessage& message) {
  for (const auto& connection : connections_) connection->send_message(message);
}

ConnectionList AttachmentSet::list_standbys() const {
  ConnectionList standbys;
  const auto get_rank = [this](const RelayConnection* connection) {
    const bool is_proven = is_searching() && connection->is_delivering();
    return std::tuple(!connection->get_state().service.has_route, connection->is_impaired(), !is_proven,
                      !is_home(*connection));
  };
  for (size_t index = 1; index < connections_.size(); ++index) {
    if (!connections_[index]->is_healthy() || connections_[index]->close_time != kNever) continue;
    standbys.push_back(connections_[index].get());
    for (auto* entry = standbys.end() - 1; entry != standbys.begin() && get_rank(entry[0]) < get_rank(entry[-1]);
         --entry) {
      std::swap(entry[0], entry[-1]);
    }
  }
  return standbys;
}

// The link to a remote standby may cross the bottleneck that sheds audio, so it waits while a home standby may answer.
ConnectionList AttachmentSet::list_failover_standbys() const {
  ConnectionList standbys = list_standbys();
  if (connections_.front()->get_state().service.route_overloaded && !standbys.empty() && is_home(*standbys.front()))
    standbys.truncate(1);
  return standbys;
}

ConnectionList AttachmentSet::list_linked_standbys() const {
  ConnectionList standbys = list_standbys();
  for (size_t index = 1; index < connections_.size(); ++index) {
    const Link* link = connections_[index]->get_link();
    if (link != nullptr && !link->is_suspect() && connections_[index]->get_state().sequence == 0)
      standbys.push_back(connections_[index].get());
  }
  return standbys;
}

ConnectionList AttachmentSet::list_return_candidates() const {
  ConnectionList candidates;
  const RelayConnection* primary = get_primary();
  if (primary == nullptr || is_home(*primary) || context_.now < return_home_time_) return candidates;
  for (RelayConnection* standby : list_standbys()) {
    if (is_home(*standby) && standby->can_serve() &&
        context_.now - standby->get_health_change_time() >= kReturnHomeDelay) {
      candidates.push_back(standby);
    }
  }
  return candidates;
}

const RelayConnection* AttachmentSet::find_connection(RelayId relay) const {
  for (const auto& connection : connections_) {
    if (connection->get_contact().id == relay) return connection.get();
  }
  return nullptr;
}

RelayConnection* AttachmentSet::find_standby(RelayId relay) const {
  for (RelayConnection* standby : list_standbys()) {
    if (standby->get_contact().id == relay) return standby;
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
  if (context_.now >= avoidance_end_time_) context_.heartbeat.avoided_relay.reset();
  remove_failed_connections();
  leave_draining_relays();
  dialler_.add_connections();
  for (const auto& connection : connections_) connection->run_maintenance();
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
    dialler_.record_failure(contact, is_searching());
    return true;
  });
  if (!connections_.empty() && connections_.front().get() != old_primary) connections_.front()->set_primary(true);
}

void AttachmentSet::leave_draining_relays() {
  for (RelayConnection* standby : list_standbys()) {
    if (standby->get_state().service.draining) standby->close_time = context_.now + kLeaveDelay;
  }
  if (connections_.empty() || !connections_.front()->get_state().service.draining) return;
  const ConnectionList standbys = list_standbys();
  // A draining relay still carries the call, so there is time to check its replacement.
  if (standbys.empty() || !standbys.front()->verify_forwarding()) return;
  connections_.front()->close_time = context_.now + kLeaveDelay;
  promote_standby(*standbys.front());
}

void AttachmentSet::leave_surplus_standby() {
  if (is_searching() || connections_.size() <= kAttachmentCount) return;
  const ConnectionList standbys = list_standbys();
  if (standbys.size() < kAttachmentCount) return;
  const RelayConnection& primary = *connections_.front();
  // The last standby is kept if it is the only relay outside the home region.
  const bool keeps_last = is_home(primary) && is_home(*standbys[1]);
  standbys[keeps_last ? 1 : 2]->close_time = context_.now + kLeaveDelay;
}

void AttachmentSet::restore_standbys() {
  dialler_.retry_failed_relays();
  for (const auto& connection : connections_) {
    if (connection->close_time > context_.now && !connection->get_state().service.draining)
      connection->close_time = kNever;
  }
}

void AttachmentSet::search_relays(const AttachmentList& peer_relays) {
  if (!is_searching()) dialler_.retry_failed_relays();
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
  const uint32_t old_failover_count = failover_count_;
  if (!connections_.empty()) check_primary_echo();
  for (const auto& connection : connections_) {
    connection->set_background(is_background(*connection));
    timeout = std::min(timeout, connection->poll(sink, allow_tls));
    // Suspicion of the primary starts in its poll, and the standbys' polls then send what failover gives them.
    if (connection == connections_.front()) check_primary();
  }
  const bool is_promotion_due = context_.now >= promotion_time_;
  if (is_promotion_due) promote_answering_standby();
  if (is_promotion_due || failover_count_ != old_failover_count) return context_.now;
  return std::min({timeout, promotion_time_, next_standby_probe_time_});
}

bool AttachmentSet::is_trunk_congested() const {
  const RelayConnection* primary = get_primary();
  return primary != nullptr && primary->get_state().service.trunk_congested;
}

bool AttachmentSet::is_own_link_congested() const {
  const RelayConnection* congested = nullptr;
  for (const auto& connection : connections_) {
    if (!connection->is_answering() || !connection->get_quality().is_congested()) continue;
    if (congested != nullptr && congested->get_contact().region != connection->get_contact().region) return true;
    congested = connection.get();
  }
  return false;
}

bool AttachmentSet::is_background(const RelayConnection& connection) const {
  if (is_searching()) return false;
  const RelayConnection& primary = *connections_.front();
  const bool is_dialling =
      primary.get_state().sequence == 0 && context_.now - primary.get_health_change_time() < kFirstPromotionDelay;
  return !is_home(connection) && is_home(primary) && (primary.is_healthy() || is_dialling);
}

// Only the best standby is checked, because probes to another region share links with the calls.
void AttachmentSet::check_primary_echo() {
  const RelayConnection& primary = *connections_.front();
  if (!primary.get_echo_monitor().is_echo_missing()) return;
  const ConnectionList standbys = list_standbys();
  if (standbys.empty()) return;
  RelayConnection& standby = *standbys.front();
  standby.check_forwarding(kMaxEchoAge);
  if (!primary.get_echo_monitor().is_black_hole() ||
      context_.now - standby.get_echo_monitor().get_forwarding_time() >= kMaxEchoAge)
    return;
  black_hole_ = primary.get_contact().id;
  black_hole_time_ = context_.now;
  avoid_relay(black_hole_);
  promote_standby(standby);
}

void AttachmentSet::avoid_relay(RelayId relay) {
  avoidance_end_time_ = context_.now + kAvoidanceTime;
  if (std::exchange(context_.heartbeat.avoided_relay, relay) != relay && get_primary() != nullptr)
    get_primary()->send_heartbeat();
}

RelayId AttachmentSet::get_black_hole() const {
  return context_.now - black_hole_time_ < kAvoidanceTime ? black_hole_ : kNoRelay;
}

void AttachmentSet::check_primary() {
  const RelayConnection& primary = *connections_.front();
  if (primary.is_answering()) return end_outage();
  if (outage_start_time_ == kNever) outage_start_time_ = next_standby_probe_time_ = context_.now;
  const ConnectionList standbys = list_failover_standbys();
  Link* link = connections_.front()->get_link();
  const bool is_suspect = link != nullptr && link->is_suspect();
  // A relay that is still heard has not crashed. The caller's own link is probably congested, and copies would add to
  // that, so they wait until a standby proves otherwise.
  const bool has_received = has_received_from_primary();
  // A new primary would have to measure the same bottleneck again, by overloading it.
  if (has_received && link->get_priority_limit() < kNoPriorityLimit &&
      context_.now - outage_start_time_ < kFirstPromotionDelay) {
    next_standby_probe_time_ = context_.now + kStandbyProbeInterval;
    return;
  }
  if (is_suspect && !has_collected_ && (!has_received || find_answering_standby() != nullptr))
    collect_unacknowledged(true);
  if (context_.now >= next_standby_probe_time_) {
    for (RelayConnection* standby : standbys) {
      if (is_suspect) standby->get_link()->request_probe(context_.now);
    }
    next_standby_probe_time_ = context_.now + (has_received ? kRecentReceiveTime : kStandbyProbeInterval);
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
  const ConnectionList standbys = list_failover_standbys();
  connections_.front()->hand_over_unacknowledged([&](const Packet& packet, const MessageOptions& options) {
    if (!is_audio_priority(options)) {
      held_video_.push_back({packet.header, ByteVector(packet.body.begin(), packet.body.end()), options});
    } else if (resends_audio) {
      for (RelayConnection* standby : standbys) standby->send_packet(packet, options);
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
      standby.send_packet({message.header, message.body}, message.options);
    }
  }
  end_outage();
  connections_.front()->set_primary(false);
  connections_.front()->demotion_time = context_.now;
  standby.set_primary(true);
  std::iter_swap(connections_.begin(), std::find_if(connections_.begin(), connections_.end(),
                                                    [&](const auto& entry) { return entry.get() == &standby; }));
  primary_change_time_ = context_.now;
  ++failover_count_;
}

void AttachmentSet::replace_primary(RelayConnection& standby) {
  return_home_time_ = context_.now + kReturnHomeHoldTime;
  promote_standby(standby);
}

}  // namespace wovenline
