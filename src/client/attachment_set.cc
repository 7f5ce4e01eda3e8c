#include "client/attachment_set.h"

#include "common/assertion.h"
#include "common/prefetch.h"

namespace wovenline {
namespace {

// A relay that has not been healthy for this long is given up for another.
constexpr Duration kConnectionTimeout = 1500ms;
// Allows for four of the slow hellos, so that a lossy link does not trade the nearest region for a distant one.
constexpr Duration kBackgroundConnectionTimeout = 7500ms;
// Long enough for the peer to learn of the move, so that nothing under way is lost.
constexpr Duration kLeaveDelay = 1s;
// The primary's first handshake has probably failed after this long.
constexpr Duration kFirstDialTime = 300ms;
// Detach is repeated for this long.
constexpr Duration kDetachTime = 100ms;
// Exceeds the time in which RelaySelector finds a better primary.
constexpr Duration kSearchHoldTime = 2s;
// Recovery may use the uplink's spare rate. While no capacity is known, that is assumed to hold this much more than has
// been proven: two further flows of audio. A full uplink still gets the rate of the reports that probe one standby.
constexpr DataRate kUnprovenRecoveryRate = DataRate::from_kbit_s(170);
constexpr DataRate kMinRecoveryRate = DataRate::from_kbit_s(12);
// Holds audio and no video.
constexpr uint32_t kStalledDownlinkKbitS = 150;
// A burst of recovery takes this long at that rate, or holds the audio of one failover.
constexpr Duration kRecoveryBurstTime = 200ms;
constexpr double kMinRecoveryBurstBytes = 4500;
// When UDP stops working, only the primary is dialled over TLS at first. If the cause is a stall of the relays, a TLS
// handshake from each caller at each relay would take their CPU for seconds.
constexpr Duration kStandbyTlsDelay = 2s;
// One standby is dialled sooner, and so are the others if TCP has not reached the primary, which rules out a stall.
constexpr Duration kFirstStandbyTlsDelay = 400ms;
// The hellos from the old port have this long. A new port loses the datagrams that are under way to the old one, so it
// is changed less often while a draining relay still carries the call.
constexpr Duration kPortChangeDelay = 300ms;
constexpr Duration kPortChangeInterval = 3s;
constexpr Duration kDrainingPortChangeInterval = 10s;

}  // namespace

AttachmentSet::AttachmentSet(CallContext& context, RelayListener& listener)
    : context_(context), dialler_(context, listener, udp_throttle_, connections_), primary_change_time_(context.now) {
  dialler_.add_connections();
}

bool AttachmentSet::receive_datagram(const NetworkPath& source, MutableBytes datagram) {
  if (source.transport == Transport::kTls && datagram.empty()) {
    for (const auto& connection : connections_) connection->record_stream_close(source);
    return true;
  }
  ByteReader reader(datagram);
  const std::optional<DatagramHeader> header = read_datagram_header(reader);
  if (!header || datagram.size() > kMaxDatagramSize) return false;
  for (const auto& connection : connections_) {
    if (connection->has_connection_id(header->connection_id)) {
      const bool is_authentic = connection->receive_datagram(*header, source, datagram);
      has_had_primary_ |= get_primary() != nullptr;
      return is_authentic;
    }
  }
  return false;
}

bool AttachmentSet::charge_recovery(size_t size) {
  AccessPolicy& policy = get_first().get_policy();
  // TCP would retransmit these bytes too, into the queue that delays the primary.
  if ((policy.get_stream_policy().is_congested() && get_first().is_answering()) ||
      (has_outage_backlog() && get_first().is_stream_alive()))
    return false;
  DataRate rate = policy.get_spare_rate() + (policy.get_capacity() ? kMinRecoveryRate : kUnprovenRecoveryRate);
  // Copies then take the place of the primary's own audio.
  if (!get_first().is_answering()) rate = std::max(rate, policy.get_capacity().value_or(DataRate()));
  return recovery_bucket_.take_tokens_with_depth(
      context_.now, static_cast<double>(size), rate.get_bytes_in(1s),
      std::max(rate.get_bytes_in(kRecoveryBurstTime), kMinRecoveryBurstBytes));
}

void AttachmentSet::send_to_all(const UplinkMessage& message) {
  for (const auto& connection : connections_) connection->send_message(message);
}

ConnectionList AttachmentSet::list_standbys() const {
  ConnectionList standbys;
  for (size_t index = 1; index < connections_.size(); ++index) {
    if (!connections_[index]->is_healthy() || connections_[index]->close_time != kNever) continue;
    auto* position = std::ranges::upper_bound(standbys, connections_[index]->get_known_faults(), {},
                                              &RelayConnection::get_known_faults);
    standbys.push_back(connections_[index].get());
    std::rotate(position, standbys.end() - 1, standbys.end());
  }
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
  track_outage_backlog();
  remove_failed_connections();
  if (!has_outage_backlog()) dialler_.add_connections();
  avoid_stale_nat_entries();
  RelayConnection* primary = get_primary();
  for (const auto& connection : connections_) {
    const size_t sent_size = connection->run_maintenance();
    if (primary != nullptr && connection.get() != primary)
      primary->get_policy().charge_external_bytes(context_.now, sent_size);
  }
  // The answers show whether a new queue on the way to another region is on the caller's own link.
  if (primary != nullptr && primary->is_remote() && primary->get_quality().get_queue_start_time() == context_.now) {
    for (RelayConnection* standby : list_standbys()) standby->send_heartbeat();
  }
}

void AttachmentSet::track_outage_backlog() {
  access_outage_.run_maintenance(context_.now, connections_);
  if (!has_outage_backlog() || !is_searching()) return;
  end_search();
  for (size_t index = kAttachmentCount; index < connections_.size(); ++index)
    connections_[index]->close_time = std::min(connections_[index]->close_time, context_.now);
}

// A NAT in front of a restarted relay may lead this caller's flow to the old address, and each hello renews that entry.
void AttachmentSet::avoid_stale_nat_entries() {
  const auto is_unreached = [](const auto& connection) {
    return connection->is_retry && connection->get_link() == nullptr;
  };
  const auto is_heard = [this](const auto& connection) {
    const Link* link = connection->get_link();
    return link != nullptr && !connection->get_state().service.draining &&
           (!link->is_suspect() || context_.now - link->get_last_receive_time() < kPortChangeDelay);
  };
  if (std::ranges::any_of(connections_, is_heard)) {
    port_change_time_ = kNever;
    return;
  }
  if (port_change_time_ == kNever) {
    // A stalled access link still holds timely audio for the old port. TLS passes a stale entry by itself.
    const Duration stall_time = context_.config.has_tls ? kPortChangeInterval : kConnectionTimeout;
    port_change_time_ = context_.now + (has_healthy_relay() ? kPortChangeDelay : stall_time);
  }
  if (context_.now < port_change_time_ || std::ranges::none_of(connections_, is_unreached)) return;
  port_change_time_ = context_.now + (has_healthy_relay() ? kDrainingPortChangeInterval : kPortChangeInterval);
  context_.config.change_udp_port();
}

void AttachmentSet::track_transport(bool is_call_interrupted) {
  const RelayConnection* primary = get_primary();
  if (primary == nullptr) return;
  udp_throttle_.add_sample(context_.now, {.uses_tls = primary->uses_tls(),
                                          .is_call_interrupted = is_call_interrupted,
                                          .is_call_degraded = context_.is_call_degraded(),
                                          .is_suspect = primary->get_link()->is_suspect(),
                                          .has_repeated_suspicion = primary->has_repeated_suspicion(),
                                          .loss_fraction = primary->get_quality().get_loss_fraction(),
                                          .round_trip_time = primary->get_quality().get_round_trip_time(),
                                          .last_receive_time = primary->get_link()->get_last_receive_time(),
                                          .has_stream_loss = primary->has_stream_loss()});
}

void AttachmentSet::remove_failed_connections() {
  const RelayConnection* old_primary = connections_.empty() ? nullptr : connections_.front().get();
  std::erase_if(connections_, [&](const auto& connection) {
    const RelayContact& contact = connection->get_contact();
    const std::optional<RejectReason> rejection = connection->take_rejection();
    if (rejection && rejection != RejectReason::kUnavailable && ticket_rejection_ != RejectReason::kCallEnded)
      ticket_rejection_ = rejection;
    if (connection->is_healthy() && connection->close_time == kNever) {
      dialler_.record_success(contact);
      return false;
    }
    if (connection->get_link() == nullptr && dialler_.has_new_address(contact)) return true;
    const Duration timeout = connection->is_background() ? kBackgroundConnectionTimeout : kConnectionTimeout;
    const bool has_failed = !connection->is_healthy() && !is_behind_backlog(*connection) &&
                            (connection->is_answering() || !connection->is_stream_alive()) &&
                            context_.now - connection->get_health_change_time() >= timeout;
    const bool has_left = context_.now >= connection->close_time + kDetachTime;
    if (context_.now >= connection->close_time && !has_left) {
      connection->send_message(Detach{context_.heartbeat.quality});
    }
    if (!has_failed && !has_left) return false;
    dialler_.record_failure(contact);
    return true;
  });
  if (!connections_.empty() && connections_.front().get() != old_primary) connections_.front()->set_primary(true);
  // One relay's wall clock may be wrong, and a relay that has accepted the ticket renews it.
  const auto has_accepted = [](const auto& connection) {
    return connection->get_link() != nullptr && !connection->get_link()->is_suspect();
  };
  if (ticket_rejection_ == RejectReason::kTicketExpired && std::ranges::any_of(connections_, has_accepted))
    ticket_rejection_.reset();
}

void AttachmentSet::leave_surplus_standby() {
  if (is_searching()) return;
  for (RelayConnection* standby : list_standbys()) {
    if (standby->get_state().service.draining) standby->close_time = context_.now + kLeaveDelay;
  }
  const ConnectionList standbys = list_standbys();
  if (standbys.size() < kAttachmentCount) return;
  // The last standby is kept if it is the only relay outside the home region.
  const bool keeps_last = get_first().is_home() && standbys[1]->is_home();
  standbys[keeps_last ? 1 : 2]->close_time = context_.now + kLeaveDelay;
}

void AttachmentSet::restore_standbys() {
  dialler_.retry_failed_relays();
  for (const auto& connection : connections_) {
    if (connection->close_time > context_.now) connection->close_time = kNever;
  }
}

void AttachmentSet::search_relays(const AttachmentList& peer_relays) {
  WOVENLINE_ASSERT(empty() || !get_first().is_healthy() || !get_first().get_state().service.relay_overloaded,
                   "a relay that is short of CPU starts no search");
  if (!is_searching()) dialler_.retry_failed_relays();
  search_end_time_ = context_.now + kSearchHoldTime;
  dialler_.add_search_connections(peer_relays);
}

void AttachmentSet::prefetch_links() const {
  for (const auto& connection : connections_) prefetch_object(*connection);
  for (const auto& connection : connections_) {
    if (const Link* link = connection->get_link()) prefetch_object(*link);
  }
}

Instant AttachmentSet::poll(DatagramSink& sink) {
  const auto carries_call_over_udp = [this](const auto& connection) {
    const bool may_be_too_distant =
        !connection->is_home() && (connection->is_impaired() || context_.is_call_degraded());
    return connection->is_healthy() && !connection->uses_tls() && !connection->get_state().service.draining &&
           !may_be_too_distant;
  };
  if (std::ranges::any_of(connections_, carries_call_over_udp)) udp_time_ = context_.now;
  Instant timeout = kNever;
  for (const auto& connection : connections_) {
    connection->set_background(is_background(*connection));
    timeout = std::min(timeout, connection->poll(sink, allows_tls(*connection), get_first().uses_tls()));
  }
  return timeout;
}

bool AttachmentSet::allows_tls(const RelayConnection& connection) const {
  if (is_behind_backlog(connection)) return false;
  const Duration outage = context_.now - udp_time_;
  // No stall explains a relay that UDP did not reach before. A NAT in front of it may hold a stale entry.
  if (&connection == &get_first() || (connection.is_retry && connection.get_link() == nullptr)) return outage > 0ms;
  if (outage <= kFirstStandbyTlsDelay) return false;
  return outage > kStandbyTlsDelay || &connection == connections_[1].get() || !get_first().has_tcp_connection();
}

bool AttachmentSet::has_route_to_peer() const {
  const RelayConnection* primary = get_primary();
  if (primary == nullptr) return false;
  const RelayNotice& notice = primary->get_state();
  return notice.service.has_route && notice.route_length > 0 && !notice.is_peer_region_unreachable;
}

bool AttachmentSet::is_trunk_congested() const {
  const RelayConnection* primary = get_primary();
  return primary != nullptr && primary->get_state().service.trunk_congested;
}

bool AttachmentSet::is_queue_beyond_last_mile() const {
  const RelayConnection& primary = get_first();
  return std::ranges::any_of(list_standbys(), [&](const RelayConnection* standby) {
    return standby->is_faster_than(primary) ||
           (primary.is_remote() && standby->get_quality().avoids_queue_of(primary.get_quality()));
  });
}

bool AttachmentSet::needs_home_standby() const {
  const auto is_usable = [](const RelayConnection& connection) {
    return connection.is_answering() && !connection.get_state().service.draining;
  };
  return get_primary() != nullptr && !is_usable(get_first()) &&
         std::ranges::none_of(connections_,
                              [&](const auto& connection) { return connection->is_home() && is_usable(*connection); });
}

bool AttachmentSet::is_background(const RelayConnection& connection) const {
  if (is_searching()) return false;
  const RelayConnection& primary = *connections_.front();
  // A narrow link has no room for fast hellos and probes.
  if (&connection != &primary && !connection.is_answering() && is_narrow() && has_healthy_relay()) return true;
  if (connection.is_retry && connection.get_link() == nullptr && primary.is_healthy() && !primary.is_impaired() &&
      !list_standbys().empty() && !needs_home_standby())
    return true;
  // This link crosses no link between regions, so a congested relay must not drop what it delivers there.
  if (!connection.is_remote() && connection.is_healthy()) return false;
  // A call that starts at an overloaded relay may not search, so this standby may be its only way to the peer.
  if (connection.get_link() == nullptr && primary.get_state().service.relay_overloaded &&
      context_.heartbeat.awaits_peer)
    return false;
  const bool is_dialling =
      primary.get_state().sequence == 0 && context_.now - primary.get_health_change_time() < kFirstDialTime;
  return !connection.is_home() && primary.is_home() && (primary.is_healthy() || is_dialling);
}

void AttachmentSet::promote_standby(RelayConnection& standby) {
  RelayConnection& primary = *connections_.front();
  if (primary.get_link() != nullptr && !primary.is_remote()) {
    // A timeout of TCP after a fall of the capacity looks like a dead host, and hides the limits of both directions.
    const bool has_stalled =
        primary.uses_tls() && primary.get_link()->is_suspect() && !primary.get_policy().get_stream_policy().is_closed();
    const std::optional<DataRate> capacity =
        has_stalled ? primary.get_policy().get_audio_only_capacity() : primary.get_policy().get_capacity();
    if (capacity) standby.get_policy().adopt_capacity(context_.now, *capacity);
    context_.heartbeat.downlink_kbit_s = has_stalled ? kStalledDownlinkKbitS : primary.get_state().downlink_kbit_s;
  }
  const bool is_ipv4 = standby.get_link()->get_path().remote.ip.is_ipv4();
  if (const Link* link = primary.get_link(); link != nullptr && link->is_suspect() &&
                                             link->get_path().remote.ip.is_ipv4() != is_ipv4 &&
                                             standby.get_health_change_time() > primary.get_health_change_time())
    context_.family_history.record_change(context_.now, is_ipv4, true);
  primary.set_primary(false);
  primary.demotion_time = context_.now;
  standby.set_primary(true);
  context_.heartbeat.downlink_kbit_s = 0;
  if (primary.get_link() != nullptr && primary.get_link()->is_suspect()) {
    primary.hand_over_unacknowledged([&](const Packet& packet, const MessageOptions& options) {
      if (is_video(packet.header.stream)) standby.send_packet(packet, options);
    });
  }
  std::iter_swap(connections_.begin(), std::find_if(connections_.begin(), connections_.end(),
                                                    [&](const auto& entry) { return entry.get() == &standby; }));
  primary_change_time_ = context_.now;
  ++promotion_count_;
  failover_count_ += std::exchange(has_had_primary_, true);
}

}  // namespace wovenline
