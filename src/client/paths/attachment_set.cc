#include "client/paths/attachment_set.h"

#include "common/prefetch.h"

namespace wovenline {
namespace {

// A path or a network is kept for this long after its last use, so that nothing under way is lost.
constexpr Duration kLingerTime = 2s;
// Detach is repeated for this long.
constexpr Duration kDetachTime = 100ms;
// Until then, packets are queued for a radio that may resume. docs/sdk.md promises this time.
constexpr Duration kMaxStallTime = 1500ms;
// While the relay is still heard. Most outages of recorded mobile uplinks are shorter.
constexpr Duration kMaxUplinkStallTime = 2500ms;
// The headers of a datagram and of a packet.
constexpr size_t kPacketOverheadSize = 65;

}  // namespace

AttachmentSet::AttachmentSet(CallContext& context, RelayListener& listener)
    : context_(context), dialler_(context, listener, connections_) {
  set_network(0, context.config.first_network);
}

void AttachmentSet::set_network(NetworkId id, const NetworkConfig& config) {
  const auto network = std::ranges::find(networks_, id, &LocalNetwork::id);
  (network != networks_.end() ? *network : networks_.emplace_back(LocalNetwork{id, config, context_.now})).config =
      config;
}

void AttachmentSet::remove_network(NetworkId id) {
  for (LocalNetwork& network : networks_) {
    if (network.id == id) network.close_time = std::min(network.close_time, context_.now + kLingerTime);
  }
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
    if (connection->has_connection_id(header->connection_id))
      return connection->receive_datagram(*header, source, datagram);
  }
  return false;
}

void AttachmentSet::update_connections(DialDemand demand) {
  for (size_t index = connections_.size(); index-- > 0;) {
    RelayConnection& connection = *connections_[index];
    if (!is_obsolete(connection)) continue;
    if (&connection == selected_) selected_ = nullptr;
    dialler_.remove_connection(index);
  }
  std::erase_if(networks_, [this](const LocalNetwork& network) {
    if (context_.now >= network.close_time) context_.config.close_network(network.id);
    return context_.now >= network.close_time;
  });
  // One relay's wall clock may be wrong, and a relay that has accepted the ticket renews it.
  if (ticket_rejection_ == RejectReason::kTicketExpired && std::ranges::any_of(list_paths(), &AccessPath::is_valid))
    ticket_rejection_.reset();
  demand.selected = selected_;
  dialler_.add_connections(demand, networks_);
}

bool AttachmentSet::is_obsolete(RelayConnection& connection) {
  const std::optional<RejectReason> rejection = connection.take_rejection();
  if (rejection && rejection != RejectReason::kUnavailable && ticket_rejection_ != RejectReason::kCallEnded)
    ticket_rejection_ = rejection;
  Instant close_time = connection.get_network().close_time;
  // A suspension of this process makes no path surplus.
  if (connection.needed_time < dialler_.get_update_time())
    close_time = std::min(close_time, connection.needed_time + (connection.get_link() != nullptr ? kLingerTime : 0s));
  if (context_.now >= close_time - kDetachTime) connection.send_message(Detach{});
  return context_.now >= close_time || dialler_.check_failure(connection);
}

bool AttachmentSet::assign_roles(PathId selected_id, const std::array<PathId, 2>& duplicate_ids,
                                 const AttachmentList& egresses) {
  receiving_ = nullptr;
  peer_egress_ = egresses.empty() ? std::nullopt : std::optional(egresses.front());
  if (connections_.empty()) return false;
  const RelayConnection* former = selected_;
  if (RelayConnection* selected = find_connection(selected_id); selected != selected_) select_connection(*selected);
  const RelayId relay = selected_->get_path().relay;
  const auto carries_audio = [&](NetworkId network_id) {
    return std::ranges::any_of(std::array{selected_id, duplicate_ids[0], duplicate_ids[1]}, [&](PathId id) {
      return id != 0 && find_connection(id)->get_network().id == network_id;
    });
  };
  const auto is_egress = [&](const AccessPath& path) {
    return path.relay != relay && egresses.contains(path.relay) && path.is_valid() && !crosses_bottleneck(path) &&
           !path.cost.is_closing && carries_audio(path.carrier.network_id);
  };
  bool has_sent = former != selected_;
  for (const auto& connection : connections_) {
    const AccessPath& path = connection->get_path();
    if (receiving_ == nullptr && is_egress(path) && path.relay == egresses.front() &&
        path.carrier.network_id == selected_->get_network().id)
      receiving_ = connection.get();
    PathRole role = std::ranges::count(duplicate_ids, path.id) > 0 || is_egress(path) ? PathRole::kDuplicate
                                                                                      : choose_idle_role(*connection);
    if (connection.get() == selected_ || connection.get() == receiving_) role = PathRole::kActive;
    if (role >= PathRole::kDuplicate) connection->needed_time = context_.now;
    has_sent |= connection->set_role(role, path.relay == relay);
  }
  context_.heartbeat.downlink_kbit_s = 0;
  return has_sent;
}

void AttachmentSet::select_connection(RelayConnection& successor) {
  RelayConnection* former = get_primary();
  selected_ = &successor;
  ++promotion_count_;
  if (former == nullptr || successor.get_link() == nullptr) return;
  // The limit of a link that was left for its loss, its carrier or its distance may not be the last mile's.
  const AccessPath& path = former->get_path();
  if (!(path.is_remote && path.is_congested()) && path.carrier == successor.get_path().carrier &&
      path.relay != successor.get_path().relay) {
    context_.heartbeat.downlink_kbit_s = former->get_state().downlink_kbit_s;
    // A new link has no demand yet, and would take an old limit for irrelevant.
    if (const LastMile& last_mile = successor.get_last_mile(); last_mile.is_narrow())
      successor.get_policy().adopt_capacity(context_.now, *last_mile.get_capacity());
  } else if (&former->get_network() == &successor.get_network()) {
    successor.get_last_mile().reset_capacity();
  }
  if (former->get_link()->is_suspect()) former->hand_over_video(successor);
}

bool AttachmentSet::crosses_bottleneck(const AccessPath& path) const {
  // The peer may have no route to another relay, so its egress stays attached and listed until it has moved.
  if (path.relay == peer_egress_) return false;
  return path.shares_bottleneck(dialler_.get_demand().is_route_narrow) &&
         selected_->get_state().service.trunk_congested;
}

PathRole AttachmentSet::choose_idle_role(const RelayConnection& connection) const {
  const AccessPath& path = connection.get_path();
  const AccessPath& selected = selected_->get_path();
  const bool is_selected_up =
      selected.is_valid() || (!selected.has_link() && selected_->get_outage_duration() < kDialTimeout);
  // The relay then sheds what this link would carry across the trunk's bottleneck.
  if (is_selected_up && crosses_bottleneck(path)) return PathRole::kBackground;
  // While the selected network works, and its relay has a route, another would end no silence and no drain.
  if (path.cost.is_metered && !selected.cost.is_metered && is_selected_up &&
      !dialler_.get_demand().searches_all_networks && selected_->get_network().close_time == kNever)
    return PathRole::kDormant;
  const bool is_recovering = dialler_.get_demand().is_recovering && !path.cost.is_metered;
  if (is_searching() || is_recovering || !is_selected_up || selected.cost.is_closing) return PathRole::kStandby;
  // The loss of a port makes its link look narrow, and would take most of the few hellos of a background path.
  if (dialler_.get_demand().needs_port && path.relay == selected.relay && path.carrier == selected.carrier &&
      selected.get_loss_fraction() > kMaxRandomLossFraction)
    return PathRole::kStandby;
  // A narrow link has no room for fast hellos and probes, and a minimal one none for heartbeats either.
  const LastMile& last_mile = connection.get_last_mile();
  if (selected.has_link() && (path.is_valid() ? last_mile.is_minimal() : last_mile.is_narrow()))
    return PathRole::kBackground;
  if (path.is_retry && !path.has_link() && !context_.is_interrupted && !list_standbys().empty())
    return PathRole::kBackground;
  // A call that starts at an overloaded relay may not search, so this standby may be its only way to the peer.
  // The same holds for a call that is shed there.
  if (selected.is_overloaded && (context_.heartbeat.awaits_peer || context_.heartbeat.audio_shed))
    return PathRole::kStandby;
  return path.is_remote && path.cost.is_outside_home && !selected.cost.is_outside_home ? PathRole::kBackground
                                                                                       : PathRole::kStandby;
}

void AttachmentSet::run_maintenance() {
  for (const auto& connection : connections_) {
    connection->request_invitation(context_.heartbeat.audio_shed && selected_->get_path().is_overloaded);
    const size_t sent_size = connection->run_maintenance();
    if (connection.get() != selected_ && &connection->get_network() == &selected_->get_network())
      connection->get_last_mile().charge_external_bytes(sent_size);
  }
}

Instant AttachmentSet::poll(DatagramSink& sink) {
  // No maintenance follows a close, but its relay must still be reached.
  if (context_.dials_for_close && selected_ != nullptr && !selected_->get_path().is_valid()) {
    dialler_.redial_selected(*selected_, networks_);
    PathId selected_id = selected_->get_path().id;
    for (const AccessPath* path : list_paths()) {
      if (path->is_valid() && path->relay == selected_->get_path().relay) selected_id = path->id;
    }
    assign_roles(selected_id, {}, {});
  }
  Instant timeout = kNever;
  for (const auto& connection : connections_) {
    if (!context_.has_ended || connection->get_link() != nullptr || is_close_search_path(connection->get_path()) ||
        (context_.dials_for_close && connection->get_path().relay == selected_->get_path().relay))
      timeout = std::min(timeout, connection->poll(sink));
  }
  return timeout;
}

void AttachmentSet::prefetch_links() const {
  for (const auto& connection : connections_) prefetch_object(*connection);
  for (const auto& connection : connections_) {
    if (const Link* link = connection->get_link()) prefetch_object(*link);
  }
}

bool AttachmentSet::charge_recovery(const RelayConnection& connection, size_t size) {
  // TCP would retransmit these bytes too, into the queue that delays the primary.
  if (&connection.get_network() == &selected_->get_network() && selected_->is_healthy() &&
      selected_->get_policy().get_stream_policy().is_congested())
    return false;
  return connection.get_last_mile().try_spend_recovery(context_.now, size + kPacketOverheadSize);
}

void AttachmentSet::send_to_all(const UplinkMessage& message) {
  for (const auto& connection : connections_) connection->send_message(message);
}

void AttachmentSet::remove_all() {
  selected_ = receiving_ = nullptr;
  close_search_start_id_.reset();
  for (const AccessPath* path : list_paths()) {
    if (path->port_index != 0) context_.config.close_udp_port(path->carrier.network_id, path->port_index);
  }
  connections_.clear();
}

void AttachmentSet::dial_for_close(size_t attempt_index, RelayId first_relay) {
  dialler_.dial_relay(attempt_index, first_relay, networks_);
  if (!connections_.empty()) assign_roles(connections_.front()->get_path().id, {}, {});
}

void AttachmentSet::start_close_search() {
  // These dials have stopped at the close.
  remove_other_paths([](const AccessPath& path) { return !path.has_link(); });
  close_search_start_id_ = dialler_.get_last_path_id();
  dialler_.dial_other_relays(networks_);
}

std::optional<RelayId> AttachmentSet::find_close_search_result() const {
  for (const auto& connection : connections_) {
    if (is_close_search_path(connection->get_path()) && connection->get_link() != nullptr)
      return connection->get_path().relay;
  }
  return std::nullopt;
}

void AttachmentSet::stop_close_search() {
  remove_other_paths([this](const AccessPath& path) { return is_close_search_path(path); });
  close_search_start_id_.reset();
}

bool AttachmentSet::is_close_search_path(const AccessPath& path) const {
  return close_search_start_id_ && path.id > *close_search_start_id_ && path.relay != selected_->get_path().relay;
}

void AttachmentSet::remove_other_paths(const std::function<bool(const AccessPath&)>& matches) {
  for (size_t index = connections_.size(); index-- > 0;) {
    const AccessPath& path = connections_[index]->get_path();
    if (path.relay != selected_->get_path().relay && matches(path))
      removed_connections_.push_back(dialler_.remove_connection(index));
  }
}

RelayConnection* AttachmentSet::find_connection(PathId id) const {
  const auto entry = std::ranges::find(connections_, id, [](const auto& known) { return known->get_path().id; });
  return entry != connections_.end() ? entry->get() : nullptr;
}

PathList AttachmentSet::list_paths() const {
  PathList paths;
  for (const auto& connection : connections_) paths.push_back(&connection->get_path());
  return paths;
}

ConnectionList AttachmentSet::list_standbys() const {
  ConnectionList standbys;
  for (const auto& connection : connections_) {
    if (connection.get() != selected_ && connection->is_healthy() && connection->get_role() != PathRole::kDormant)
      standbys.push_back(connection.get());
  }
  std::ranges::sort(standbys, {}, [this](const RelayConnection* standby) {
    const AccessPath& path = standby->get_path();
    return std::tuple(standby->needed_time < dialler_.get_update_time(), !path.has_route, path.is_behind_full_link(),
                      path.cost, path.id);
  });
  return standbys;
}

AttachmentList AttachmentSet::list_relays() const {
  AttachmentList relays;
  const auto add_relay = [&](const RelayConnection* connection) {
    if (connection == nullptr || relays.contains(connection->get_path().relay)) return;
    // The relay sheds what a link across a bottleneck would carry, so the peer must leave it.
    const AccessPath& path = connection->get_path();
    // A relay that sheds the call for CPU still passes reports, so the peer's route to it would stay valid.
    const bool sheds_call = connection->get_state().service.is_call_shed() && !selected_->get_path().is_overloaded;
    if (relays.empty() || (!path.cost.is_closing && !crosses_bottleneck(path) && !sheds_call))
      relays.push_back(connection->get_path().relay);
  };
  add_relay(selected_);
  add_relay(receiving_);
  std::ranges::for_each(list_standbys(), add_relay);
  // The peer's ticket names the relays that a new call is dialling.
  for (const auto& connection : connections_) {
    const AccessPath& path = connection->get_path();
    if (path.is_valid() || (context_.heartbeat.awaits_peer && path.validator.get_state() == PathState::kProbing))
      add_relay(connection.get());
  }
  return relays;
}

bool AttachmentSet::is_offline() const {
  if (get_primary() == nullptr) return true;
  const bool is_relay_heard = context_.now - selected_->get_path().receive_time < kMaxStallTime;
  return selected_->get_outage_duration() > (is_relay_heard ? kMaxUplinkStallTime : kMaxStallTime);
}

bool AttachmentSet::has_route_to_peer() const {
  const RelayConnection* primary = get_primary();
  if (primary == nullptr) return false;
  const RelayNotice& notice = primary->get_state();
  return notice.service.has_route && notice.route_length > 0 && !notice.is_peer_region_unreachable;
}

}  // namespace wovenline
