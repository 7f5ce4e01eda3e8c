// Decides which access paths a call needs, dials those that are missing, and removes the others.
#pragma once

#include <list>

#include "client/paths/relay_connection.h"

namespace wovenline {

// A path that has not answered for this long gets a rival: another handshake, TLS, or in a search another relay.
inline constexpr Duration kDialTimeout = 300ms;

using OwnedConnections = std::vector<std::unique_ptr<RelayConnection>>;

struct DialDemand {
  // Null before the first dial.
  const RelayConnection* selected = nullptr;
  // These relays of the peer are dialled too.
  AttachmentList peer_relays;
  // So is one relay in each known region.
  bool is_searching = false;
  // The selected relay does not reach the peer's, so the search also takes the other networks, which may reach others.
  bool searches_all_networks = false;
  // Also dialled: the other carriers, and another port, to the selected relay.
  bool needs_alternatives = false;
  bool needs_port = false;
  // The other paths to the selected relay up to this ID do not count as that port.
  PathId last_lossy_port_id = 0;
  // Relays that are likely to end an interruption have no backoff.
  bool is_recovering = false;
  // A silence of all relays is probably a stall of the radio, whose queue would hold every hello.
  bool expects_stalls = false;
  // As in CallConditions, for some seconds longer.
  bool is_route_narrow = false;
};

class PathDialler {
 public:
  PathDialler(CallContext& context, RelayListener& listener, OwnedConnections& connections);

  // Dials what demand lacks, and sets RelayConnection::needed_time of the paths that it needs.
  void add_connections(const DialDemand& demand, std::list<LocalNetwork>& networks);
  // Dials further paths to the relay of selected, and no other.
  void redial_selected(const RelayConnection& selected, std::list<LocalNetwork>& networks);
  // Dials one relay while there is no path. The attempts take first_relay, the relays of the newest list, and then the
  // others, in turn.
  void dial_relay(size_t attempt_index, RelayId first_relay, std::list<LocalNetwork>& networks);
  // Dials a few relays that have no path over UDP, if possible in regions that have none.
  void dial_other_relays(std::list<LocalNetwork>& networks);
  PathId get_last_path_id() const { return last_path_id_; }
  const DialDemand& get_demand() const { return demand_; }
  Instant get_update_time() const { return update_time_; }
  // Whether connection has failed for good, which starts its relay's backoff.
  bool check_failure(const RelayConnection& connection);
  // Closes the path at index of the connections, and returns it.
  std::unique_ptr<RelayConnection> remove_connection(size_t index);
  // The first contact, which is the assigned relay's, is never evicted.
  void add_contacts(const std::vector<RelayContact>& contacts);

 private:
  struct RelayRow {
    RelayContact contact;
    // Only its backoff is used.
    PathValidator validator;
    // When the ticket or a relay list last named it.
    Instant listed_time;
  };

  RelayRow* find_relay(RelayId id);
  // Whether the newest relay list omits relay, which may then have been removed from the mesh.
  bool is_stale(const RelayRow& relay) const;
  // The row that a new contact replaces in a full table; null if all are in use or as new.
  RelayRow* find_evictable_relay();
  bool is_selected_usable() const;
  bool is_lossy_port(const RelayConnection& connection) const;
  template <typename Predicate>
  bool has_path(Predicate matches) const {
    return std::ranges::any_of(connections_, [&](const auto& connection) { return matches(connection->get_path()); });
  }
  // Whether connection stands for its relay among the standbys.
  bool covers_relay(const RelayConnection& connection) const;
  void add_standbys(LocalNetwork& network);
  // Until network reaches selected, keeps a path on it to a relay with the IP family that selected lacks.
  void require_other_family(const RelayRow& selected, LocalNetwork& network);
  // Keeps or dials paths to relay on network. Returns false if it has none afterwards.
  bool require_relay(const RelayRow& relay, LocalNetwork& network);
  bool allows_tls(const RelayRow& relay, const LocalNetwork& network) const;
  void require_carrier(const RelayRow& relay, LocalNetwork& network, const SocketAddress& address, Transport transport);
  // Removes a path that is down from a full set, for a dial of relay on network. Returns false if none should yield.
  bool evict_path(RelayId relay, NetworkId network_id);
  // For how long after the last request the next is due; nullopt if the known relays suffice.
  std::optional<Duration> choose_list_interval(bool lacks_assigned) const;
  void request_contacts();

  CallContext& context_;
  RelayListener& listener_;
  OwnedConnections& connections_;
  std::vector<RelayRow> relays_;
  // As of the last add_connections.
  DialDemand demand_;
  Instant update_time_;
  PathId last_path_id_ = 0;
  // Since when the primary has been draining; kNever if it is not.
  Instant drain_start_time_ = kNever;
  // When the newest relay list arrived.
  Instant list_time_ = kDistantPast;
  Instant list_request_time_ = kDistantPast;
};

}  // namespace wovenline
