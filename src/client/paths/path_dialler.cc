#include "client/paths/path_dialler.h"

namespace wovenline {
namespace {

// A ticket's relays, one relay list and the peer's relays, with room for a change of those.
constexpr size_t kMaxContactCount = 20;
constexpr ptrdiff_t kHomeRelayCount = 2;
// A dial to another region crosses links that the calls need.
constexpr ValidationTimeouts kHomeBackoff{.min_backoff = 1s, .max_backoff = 4s};
constexpr ValidationTimeouts kOutsideBackoff{.min_backoff = 1s, .max_backoff = 30s};
// Each new relay costs a handshake, and the last mile about 1 KB. Two seconds' worth cover the regions of a relay list.
constexpr double kMaxDialsPerSecond = 4;
// A fallback takes four round trips: TCP, TLS, the hello and the first audio. They must end by this time after the
// suspicion, for audio to resume within a second.
constexpr Duration kMaxFallbackTime = 750ms;
// If stalled relays have silenced UDP, a TLS handshake from each caller at each relay would take their CPU for seconds.
constexpr Duration kStandbyTlsDelay = 2s;
// Leaves time for a dial and the delay of a return within 15 s of a relay's restart at a new address.
constexpr Duration kListRequestInterval = 3s;
// The first while the primary drains, and the second while a standby does or has failed.
constexpr Duration kDrainListRequestInterval = 1s;
constexpr Duration kStandbyListRequestInterval = 10s;
// The two lists that answer one request arrive within this time.
constexpr Duration kMaxListSpacing = 500ms;
// Three heartbeats of a background path.
constexpr Duration kMinStandbyQueueTime = 6s;
// The hellos of more would delay a hang-up in the queue of a stalled radio.
constexpr int kOtherRelayCount = 3;

bool is_reachable(const LocalNetwork& network, const SocketAddress& address) {
  return address.ip.is_ipv4() ? network.config.has_ipv4 : network.config.has_ipv6;
}

}  // namespace

PathDialler::PathDialler(CallContext& context, RelayListener& listener, OwnedConnections& connections)
    : context_(context), listener_(listener), connections_(connections) {
  add_contacts(context.ticket.relays);
}

void PathDialler::add_contacts(const std::vector<RelayContact>& contacts) {
  list_time_ = context_.now;
  for (const RelayContact& contact : contacts) {
    if (RelayRow* known = find_relay(contact.id)) known->listed_time = context_.now;
  }
  for (const RelayContact& contact : contacts) {
    const RelayRow row{contact,
                       PathValidator(contact.region == context_.get_home_region() ? kHomeBackoff : kOutsideBackoff),
                       context_.now};
    if (RelayRow* known = find_relay(contact.id)) {
      const bool is_reached =
          has_path([&](const AccessPath& path) { return path.relay == contact.id && path.is_valid(); });
      if (known->contact != contact && !is_reached) *known = row;
    } else if (relays_.size() < kMaxContactCount) {
      relays_.push_back(row);
    } else if (RelayRow* evicted = find_evictable_relay()) {
      *evicted = row;
    }
  }
}

bool PathDialler::is_stale(const RelayRow& relay) const { return relay.listed_time + kMaxListSpacing < list_time_; }

PathDialler::RelayRow* PathDialler::find_evictable_relay() {
  const auto get_rank = [this](const RelayRow& row) {
    const bool is_evictable = (is_stale(row) || row.validator.get_backoff() > 0s) &&
                              !has_path([&](const AccessPath& path) { return path.relay == row.contact.id; });
    return std::tuple(is_evictable, is_stale(row), row.validator.get_backoff(), context_.now - row.listed_time);
  };
  RelayRow& worst = *std::ranges::max_element(relays_.begin() + 1, relays_.end(), {}, get_rank);
  return std::get<0>(get_rank(worst)) ? &worst : nullptr;
}

PathDialler::RelayRow* PathDialler::find_relay(RelayId id) {
  const auto row = std::ranges::find(relays_, id, [](const RelayRow& known) { return known.contact.id; });
  return row != relays_.end() ? &*row : nullptr;
}

bool PathDialler::is_selected_usable() const {
  return demand_.selected != nullptr && demand_.selected->get_path().is_valid() &&
         !demand_.selected->get_path().cost.is_closing;
}

bool PathDialler::is_lossy_port(const RelayConnection& connection) const {
  if (!demand_.needs_port || demand_.selected == nullptr || &connection == demand_.selected) return false;
  const AccessPath& path = connection.get_path();
  const AccessPath& selected = demand_.selected->get_path();
  return path.id <= demand_.last_lossy_port_id && path.relay == selected.relay && path.carrier == selected.carrier;
}

void PathDialler::add_connections(const DialDemand& demand, std::list<LocalNetwork>& networks) {
  demand_ = demand;
  update_time_ = context_.now;
  const bool is_attached = has_path(std::mem_fn(&AccessPath::is_valid));
  for (RelayRow& relay : relays_) {
    relay.validator.advance_time(context_.now);
    const bool is_likely =
        (demand.is_recovering || !is_selected_usable()) && relay.contact.region == context_.ticket.region;
    if (!is_attached || is_likely || demand.peer_relays.contains(relay.contact.id))
      relay.validator.limit_backoff(is_selected_usable() ? kDialTimeout : 0s);
    if (demand.is_searching) relay.validator.limit_backoff(kOutsideBackoff.min_backoff);
  }
  const AccessPath* selected = demand.selected != nullptr ? &demand.selected->get_path() : nullptr;
  for (LocalNetwork& network : networks) {
    const auto carries_call_over_udp = [&](const AccessPath& path) {
      const bool may_be_too_distant =
          path.cost.is_outside_home && (path.get_link_delay() > kMaxLinkDelay || context_.is_call_degraded());
      return path.carrier.network_id == network.id && path.is_valid() && !path.cost.uses_tls && !path.cost.is_closing &&
             !may_be_too_distant;
    };
    if (has_path(carries_call_over_udp)) network.udp_time = context_.now;
    if (network.close_time != kNever) continue;
    if (selected != nullptr) require_relay(*find_relay(selected->relay), network);
    if (selected != nullptr && selected->carrier.network_id != network.id)
      require_other_family(*find_relay(selected->relay), network);
    // Another network needs only its path to the selected relay, unless that does not end an outage.
    if (selected == nullptr || selected->carrier.network_id == network.id || demand.searches_all_networks ||
        demand.selected->get_outage_duration() >= kDialTimeout)
      add_standbys(network);
  }
  request_contacts();
}

// A network with an IPv6 address counts as having IPv4 too, so only a dial shows whether it has NAT64.
void PathDialler::require_other_family(const RelayRow& selected, LocalNetwork& network) {
  const auto has_valid_path = [&](const RelayRow& relay) {
    return has_path([&](const AccessPath& path) {
      return path.relay == relay.contact.id && path.carrier.network_id == network.id && path.is_valid() &&
             !path.cost.is_closing;
    });
  };
  const bool is_ipv4 = !selected.contact.has_family(true);
  if (selected.contact.has_family(is_ipv4) || !(is_ipv4 ? network.config.has_ipv4 : network.config.has_ipv6) ||
      has_valid_path(selected))
    return;
  const RelayRow& best = *std::ranges::min_element(relays_, {}, [&](const RelayRow& relay) {
    return std::tuple(!relay.contact.has_family(is_ipv4), !has_valid_path(relay), relay.validator.get_backoff(),
                      relay.contact.region != context_.get_home_region(), is_stale(relay));
  });
  if (best.contact.has_family(is_ipv4)) require_relay(best, network);
}

void PathDialler::redial_selected(const RelayConnection& selected, std::list<LocalNetwork>& networks) {
  demand_ = {.selected = &selected};
  for (LocalNetwork& network : networks) require_relay(*find_relay(selected.get_path().relay), network);
}

void PathDialler::dial_relay(size_t attempt_index, RelayId first_relay, std::list<LocalNetwork>& networks) {
  demand_ = {};
  InlineVector<const RelayRow*, kMaxContactCount> rows;
  for (const RelayRow& row : relays_) rows.push_back(&row);
  if (rows.empty()) return;
  std::ranges::sort(
      rows, {}, [&](const RelayRow* row) { return std::tuple(row->contact.id != first_relay, is_stale(*row), row); });
  for (LocalNetwork& network : networks) require_relay(*rows[attempt_index % rows.size()], network);
}

void PathDialler::dial_other_relays(std::list<LocalNetwork>& networks) {
  const auto get_rank = [this](const RelayRow& row) {
    return std::tuple(has_path([&](const AccessPath& path) { return path.relay == row.contact.id; }),
                      context_.now < row.validator.get_retry_time(), is_stale(row),
                      has_path([&](const AccessPath& path) { return path.region == row.contact.region; }));
  };
  for (int index = 0; index < kOtherRelayCount; ++index) {
    const RelayRow& relay = *std::ranges::min_element(relays_, {}, get_rank);
    if (std::get<0>(get_rank(relay))) return;
    for (LocalNetwork& network : networks) {
      for (const SocketAddress& address : relay.contact.addresses) {
        if (is_reachable(network, address) && connections_.size() < kMaxAccessPathCount)
          require_carrier(relay, network, address, Transport::kUdp);
      }
    }
  }
}

bool PathDialler::covers_relay(const RelayConnection& connection) const {
  const AccessPath& path = connection.get_path();
  if (path.is_valid()) {
    const bool is_carrier_congested = demand_.selected != nullptr && demand_.selected->get_path().is_congested();
    // The peer's ticket names this standby too, so a whole call does not replace it for one delayed heartbeat.
    const bool may_be_transient = !demand_.is_recovering && !demand_.is_searching && &connection != demand_.selected &&
                                  context_.now - path.queue_start_time < kMinStandbyQueueTime;
    return !path.cost.is_closing && (!path.is_behind_full_link() || is_carrier_congested || may_be_transient);
  }
  // A drain does not wait for the failure of a relay that has probably left the mesh.
  const bool is_primary_closing = demand_.selected != nullptr && demand_.selected->get_path().cost.is_closing;
  if (is_primary_closing && !path.has_link() && connection.get_outage_duration() >= kDialTimeout) return false;
  // A call that its relay sheds for CPU may need the standby outside the region, and starts no search.
  const bool is_needed = path.cost.is_outside_home && context_.heartbeat.audio_shed && demand_.selected != nullptr &&
                         demand_.selected->get_path().is_overloaded;
  // Without any relay there is no audio that further dials could harm.
  return (!demand_.is_searching && !is_needed) ||
         (!path.has_link() && connection.get_outage_duration() < kDialTimeout / (is_selected_usable() ? 1 : 2));
}

// The assigned relay, two in the home region and one outside it, or else any three. A caller that has lost its home
// region keeps relays in two others, so that a second fault needs no search.
void PathDialler::add_standbys(LocalNetwork& network) {
  InlineVector<const RelayRow*, kMaxContactCount> chosen;
  const auto count_region = [&](std::string_view region) {
    return std::ranges::count_if(chosen, [&](const RelayRow* row) { return row->contact.region == region; });
  };
  const bool has_lost_home = is_selected_usable() && demand_.selected->get_path().cost.is_outside_home &&
                             !has_path([](const AccessPath& path) {
                               return !path.cost.is_outside_home && path.is_valid() && !path.cost.is_closing;
                             });
  const auto has_vacancy = [&](const RelayRow& relay, bool accepts_any) {
    const std::string& home = context_.get_home_region();
    if (chosen.contains(&relay)) return false;
    if (accepts_any) return chosen.size() < AttachmentList::kCapacity;
    if (relay.contact.id == context_.get_assigned_relay() || demand_.peer_relays.contains(relay.contact.id))
      return true;
    if (relay.contact.region == home) return count_region(home) < kHomeRelayCount;
    const bool is_searched =
        demand_.is_searching || (demand_.is_recovering && relay.contact.region == context_.ticket.region);
    const ptrdiff_t outside_count = std::ssize(chosen) - count_region(home);
    return count_region(relay.contact.region) == 0 && (is_searched || outside_count < (has_lost_home ? 2 : 1));
  };
  for (const bool accepts_any : {false, true}) {
    for (const auto& connection : connections_) {
      const RelayRow& relay = *find_relay(connection->get_path().relay);
      if (connection->get_path().carrier.network_id == network.id && covers_relay(*connection) &&
          has_vacancy(relay, accepts_any))
        chosen.push_back(&relay);
    }
    InlineVector<const RelayRow*, kMaxContactCount> unattached;
    for (const RelayRow& relay : relays_) {
      if (has_vacancy(relay, accepts_any)) unattached.push_back(&relay);
    }
    // The relays of one outside region are reached over one path, and fail together.
    std::ranges::sort(unattached, {}, [&](const RelayRow* relay) {
      const bool shares_region = has_path(
          [&](const AccessPath& path) { return path.cost.is_outside_home && path.region == relay->contact.region; });
      // A network may have an address of the other IP family, and no route for it.
      const bool lacks_family = demand_.selected != nullptr && demand_.selected->get_path().has_link() &&
                                !relay->contact.has_family(demand_.selected->get_path().carrier.is_ipv4);
      return std::tuple(lacks_family, !demand_.peer_relays.contains(relay->contact.id), shares_region,
                        relay->validator.get_retry_time(), is_stale(*relay), relay);
    });
    for (const RelayRow* relay : unattached) {
      const bool is_overdue = has_path([&](const AccessPath& path) {
        return path.relay == relay->contact.id && path.carrier.network_id == network.id;
      });
      if (has_vacancy(*relay, accepts_any) && require_relay(*relay, network) && !is_overdue) chosen.push_back(relay);
    }
  }
  for (const RelayRow* relay : chosen) require_relay(*relay, network);
}

bool PathDialler::require_relay(const RelayRow& relay, LocalNetwork& network) {
  const auto is_dialable = [&](const SocketAddress& address) { return is_reachable(network, address); };
  const auto is_relay_path = [&](const AccessPath& path) {
    return path.relay == relay.contact.id && path.carrier.network_id == network.id;
  };
  const AccessPath* selected = demand_.selected != nullptr ? &demand_.selected->get_path() : nullptr;
  const bool is_selected = selected != nullptr && is_relay_path(*selected);
  const bool shares_network = selected != nullptr && selected->carrier.network_id == network.id;
  const bool needs_tls = shares_network && selected->cost.uses_tls;
  for (const auto& connection : connections_) {
    const AccessPath& path = connection->get_path();
    // A standby on another carrier would meet the fault for which the selected path has left that carrier.
    const bool has_carrier = shares_network ? path.carrier == selected->carrier : !path.cost.uses_tls;
    if (!is_relay_path(path) || !path.is_valid() || !has_carrier || is_lossy_port(*connection)) continue;
    // A draining relay waits for its standbys to leave.
    const bool may_be_needed =
        demand_.is_recovering || (path.is_drain_optional && (!is_selected_usable() || selected->is_remote));
    if (!path.cost.is_closing || may_be_needed) connection->needed_time = context_.now;
    if (path.cost.is_closing || !is_selected || (!needs_tls && !demand_.needs_alternatives)) return true;
  }
  if (!is_selected && demand_.expects_stalls && !has_path(std::mem_fn(&AccessPath::is_valid)) && !demand_.is_searching)
    return has_path(is_relay_path);
  if (!has_path(is_relay_path) &&
      (std::ranges::none_of(relay.contact.addresses, is_dialable) || context_.now < relay.validator.get_retry_time() ||
       !network.dial_bucket.take_tokens(context_.now, demand_.expects_stalls ? 3 : 1, kMaxDialsPerSecond,
                                        2 * kMaxDialsPerSecond)))
    return false;
  // TLS cannot avoid a queue that all of the network shares, and its trial would overflow a narrow one.
  const bool may_be_throttled =
      is_selected && demand_.needs_alternatives && !network.last_mile->has_narrow_queue(context_.now);
  const bool tries_tls = context_.config.has_tls && (needs_tls || may_be_throttled || allows_tls(relay, network));
  for (const SocketAddress& address : relay.contact.addresses) {
    if (!is_dialable(address)) continue;
    require_carrier(relay, network, address, Transport::kUdp);
    if (tries_tls) require_carrier(relay, network, address, Transport::kTls);
  }
  return has_path(is_relay_path);
}

bool PathDialler::allows_tls(const RelayRow& relay, const LocalNetwork& network) const {
  if (demand_.selected == nullptr) return false;
  const AccessPath& selected = demand_.selected->get_path();
  const bool is_selected = relay.contact.id == selected.relay;
  // A long access link leaves no time to redial over UDP first, or to wait until the standbys are suspect too.
  const Duration slack = kMaxFallbackTime - 4 * selected.get_round_trip_time();
  if (is_selected && !selected.is_remote && !selected.is_valid() && slack < kDialTimeout &&
      demand_.selected->get_outage_duration() >= slack)
    return true;
  const Duration udp_outage = context_.now - network.udp_time;
  if (udp_outage == 0s) return false;
  // No stall explains a relay that UDP did not reach before.
  if (relay.validator.get_backoff() > 0s) return true;
  const bool has_udp_failed = std::ranges::any_of(connections_, [&](const auto& connection) {
    return connection->get_path().relay == relay.contact.id && connection->get_outage_duration() >= kDialTimeout;
  });
  if (is_selected || udp_outage < kDialTimeout * 4 / 3) return is_selected && has_udp_failed;
  // A relay's kernel answers TCP while the relay is stalled.
  const auto first_standby = std::ranges::find_if(
      connections_, [&](const auto& connection) { return connection->get_path().relay != selected.relay; });
  return has_udp_failed && ((*first_standby)->get_path().relay == relay.contact.id || udp_outage > kStandbyTlsDelay ||
                            !demand_.selected->has_tcp_connection());
}

void PathDialler::require_carrier(const RelayRow& relay, LocalNetwork& network, const SocketAddress& address,
                                  Transport transport) {
  const Carrier carrier{network.id, transport, address.ip.is_ipv4()};
  bool has_failed = relay.validator.get_backoff() > 0s;
  bool is_covered = false;
  for (const auto& connection : connections_) {
    const AccessPath& path = connection->get_path();
    if (path.relay != relay.contact.id || path.carrier != carrier || connection->get_address() != address) continue;
    if (is_lossy_port(*connection)) continue;
    connection->needed_time = context_.now;
    // The relay may have lost the session of a silent link.
    const bool is_lost = path.has_link() && context_.now - path.receive_time >= kDialTimeout &&
                         connection->get_outage_duration() >= kDialTimeout &&
                         connection->get_role() > PathRole::kBackground;
    const bool is_impaired = connection.get() == demand_.selected && transport == Transport::kUdp &&
                             (demand_.needs_port || (path.has_link() && !path.is_black_hole &&
                                                     connection->get_outage_duration() >= kDialTimeout));
    (is_lost || is_impaired ? has_failed : is_covered) = true;
  }
  if (is_covered || context_.now < relay.validator.get_retry_time()) return;
  if (connections_.size() == kMaxAccessPathCount && !evict_path(relay.contact.id, network.id)) return;
  // A new port takes another member of an ECMP group, and passes a stale entry of a NAT in front of the relay.
  uint8_t port_index = 0;
  if (has_failed && transport == Transport::kUdp && (demand_.needs_port || !is_selected_usable())) {
    for (port_index = 1; has_path([&](const AccessPath& path) { return path.port_index == port_index; });) ++port_index;
  }
  const NetworkPath path{.remote = address, .transport = transport, .network_id = network.id, .port_index = port_index};
  connections_.push_back(std::make_unique<RelayConnection>(context_, listener_, ++last_path_id_, relay.contact, path,
                                                           network, relay.validator.get_backoff() > 0s));
  const auto sibling =
      std::ranges::find(connections_, relay.contact.id, [](const auto& known) { return known->get_path().relay; });
  connections_.back()->share_clock(**sibling);
}

// Networks get equal shares of the set, and within a share each relay gets one path before any gets a second.
bool PathDialler::evict_path(RelayId relay, NetworkId network_id) {
  // After a close, the router's table is not updated, and still points to the paths.
  if (context_.has_ended) return false;
  const auto count_paths = [this](NetworkId id, std::optional<RelayId> relay_id = std::nullopt) {
    return std::ranges::count_if(connections_, [&](const auto& connection) {
      const AccessPath& path = connection->get_path();
      return path.carrier.network_id == id && path.relay == relay_id.value_or(path.relay);
    });
  };
  const ptrdiff_t own_count = count_paths(network_id);
  const bool is_first_path = count_paths(network_id, relay) == 0;
  const auto get_rank = [&](const std::unique_ptr<RelayConnection>& connection) {
    const AccessPath& path = connection->get_path();
    const NetworkId id = path.carrier.network_id;
    const bool is_redundant = count_paths(id, path.relay) > 1;
    const bool yields = id == network_id
                            ? is_first_path && is_redundant && connection->get_outage_duration() >= kDialTimeout
                            : count_paths(id) > own_count + 1;
    return std::tuple(yields && !path.is_valid() && connection.get() != demand_.selected, !path.has_link(),
                      is_redundant, connection->get_outage_duration());
  };
  const auto evicted = std::ranges::max_element(connections_, {}, get_rank);
  if (!std::get<0>(get_rank(*evicted))) return false;
  remove_connection(evicted - connections_.begin());
  return true;
}

std::unique_ptr<RelayConnection> PathDialler::remove_connection(size_t index) {
  if (const AccessPath& path = connections_[index]->get_path(); path.port_index != 0)
    context_.config.close_udp_port(path.carrier.network_id, path.port_index);
  std::unique_ptr<RelayConnection> connection = std::move(connections_[index]);
  connections_.erase(connections_.begin() + static_cast<ptrdiff_t>(index));
  return connection;
}

bool PathDialler::check_failure(const RelayConnection& connection) {
  const AccessPath& failed = connection.get_path();
  if (connection.get_outage_duration() < kLinkTimeouts.failure_timeout) return false;
  const bool is_relay_alive =
      has_path([&](const AccessPath& path) { return path.relay == failed.relay && path.is_valid(); });
  // The dial of another carrier to a relay that works continues for as long as it is needed.
  if (is_relay_alive && !failed.has_link()) return false;
  // A stalled radio, or TCP, still holds the audio of its links. They return in any order.
  const bool is_stalled = failed.has_link() && !failed.is_black_hole && !has_path([&](const AccessPath& path) {
                            return path.carrier.network_id == failed.carrier.network_id && path.is_valid() &&
                                   context_.now - path.validator.get_state_time() >= kDialTimeout;
                          });
  // The downlink may deliver throughout an outage of the uplink.
  if (is_stalled && context_.now - failed.audio_time < kDialTimeout) return false;
  const bool is_slow = connection.get_role() <= PathRole::kBackground;
  if ((is_stalled || is_slow) && connection.get_outage_duration() < kSessionTimeout) return false;
  if (!is_relay_alive) find_relay(failed.relay)->validator.record_failure(context_.now);
  return true;
}

// Relays of this release send a changed list themselves, but an outage can lose it.
std::optional<Duration> PathDialler::choose_list_interval(bool lacks_assigned) const {
  if (drain_start_time_ != kNever) {
    const bool has_successor = has_path(
        [](const AccessPath& path) { return path.is_valid() && !path.cost.is_closing && !path.cost.is_outside_home; });
    // A drain by policy can last for the whole call.
    if (!has_successor)
      return std::clamp((context_.now - drain_start_time_) / 4, kDrainListRequestInterval, kStandbyListRequestInterval);
  }
  if (demand_.is_searching || lacks_assigned) return kListRequestInterval;
  const bool lacks_standby =
      has_path([](const AccessPath& path) { return path.cost.is_closing; }) ||
      std::ranges::any_of(relays_, [](const RelayRow& row) { return row.validator.get_backoff() > 0s; });
  if (lacks_standby && is_selected_usable() && !demand_.selected->get_path().is_overloaded)
    return kStandbyListRequestInterval;
  return std::nullopt;
}

// The first list is requested early, so that a search can start without any relay.
void PathDialler::request_contacts() {
  const bool is_draining = demand_.selected != nullptr && demand_.selected->get_state().service.draining;
  drain_start_time_ = is_draining ? std::min(drain_start_time_, context_.now) : kNever;
  auto connection = std::ranges::find_if(
      connections_, [](const auto& known) { return known->is_healthy() && known->get_role() != PathRole::kDormant; });
  // A black hole still answers requests.
  if (connection == connections_.end())
    connection = std::ranges::find_if(connections_, [](const auto& known) { return known->get_path().is_black_hole; });
  if (connection == connections_.end()) return;
  const Duration elapsed = context_.now - list_request_time_;
  const AccessPath& path = (*connection)->get_path();
  // The assigned relay may have restarted with another address.
  const bool lacks_assigned = relays_.front().validator.get_backoff() > 0s && !path.is_overloaded;
  const bool lacks_peer_relay = !demand_.peer_relays.empty() && find_relay(demand_.peer_relays.front()) == nullptr;
  const bool is_due = list_request_time_ == kDistantPast
                          ? path.is_remote || demand_.is_searching || context_.now - context_.start_time >= 1s
                          : elapsed >= choose_list_interval(lacks_assigned).value_or(Duration::max());
  if (!is_due && (!lacks_peer_relay || elapsed < kDialTimeout)) return;
  list_request_time_ = context_.now;
  AttachmentList named_relays = demand_.peer_relays;
  if (named_relays.empty())
    named_relays = lacks_assigned ? AttachmentList{context_.get_assigned_relay()} : context_.ticket.peer_relays;
  (*connection)->send_message(RelayListRequest{context_.get_home_region(), named_relays});
}

}  // namespace wovenline
