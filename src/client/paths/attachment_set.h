// Owns a caller's networks and its access paths over them, and tells the relays the role of each path.
#pragma once

#include "client/paths/path_dialler.h"

namespace wovenline {

using ConnectionList = InlineVector<RelayConnection*, kMaxAccessPathCount>;

class AttachmentSet {
 public:
  AttachmentSet(CallContext& context, RelayListener& listener);

  // See Client for both.
  void set_network(NetworkId id, const NetworkConfig& config);
  void remove_network(NetworkId id);
  // Returns false if datagram is not authentic.
  bool receive_datagram(const NetworkPath& source, MutableBytes datagram);
  // Removes failed and surplus paths, and dials what demand lacks. assign_roles must follow.
  void update_connections(DialDemand demand);
  // egresses is from the peer's report. Returns true if a message was queued.
  bool assign_roles(PathId selected_id, const std::array<PathId, 2>& duplicate_ids, const AttachmentList& egresses);
  // Sends heartbeats. Called every few tens of milliseconds.
  void run_maintenance();
  // Polls the links, and returns the next timeout.
  Instant poll(DatagramSink& sink);
  void prefetch_links() const;

  // Returns false, and charges nothing, if connection's network has no room for a duplicate or probe of size bytes.
  bool charge_recovery(const RelayConnection& connection, size_t size);
  void send_to_all(const UplinkMessage& message);
  void add_candidates(const std::vector<RelayContact>& contacts) { dialler_.add_contacts(contacts); }
  void remove_all();
  // For a call that is closed, in an empty set. See PathDialler::dial_relay.
  void dial_for_close(size_t attempt_index, RelayId first_relay);
  // For a call that is closed, in a set that is not empty. Sends hellos to other relays, only to find one that answers.
  void start_close_search();
  // Returns a relay that has answered them. It is called before each poll, which would use that link.
  std::optional<RelayId> find_close_search_result() const;
  void stop_close_search();

  bool empty() const { return connections_.empty(); }
  // Null only if the set is empty.
  RelayConnection* get_selected() const { return selected_; }
  // The selected path; null while it has no link.
  RelayConnection* get_primary() const { return selected_ != nullptr && selected_->get_link() ? selected_ : nullptr; }
  // The path to which the peer sends; null while it has no link.
  RelayConnection* get_receiving() const { return receiving_ != nullptr ? receiving_ : get_primary(); }
  RelayConnection* find_connection(PathId id) const;
  PathList list_paths() const;
  // The other healthy paths that are not dormant, the cheapest first.
  ConnectionList list_standbys() const;
  // The egresses that this caller offers to its peer, in order of preference.
  AttachmentList list_relays() const;
  // Whether the primary's route reaches the region of the peer's primary.
  bool has_route_to_peer() const;
  bool has_healthy_relay() const { return std::ranges::any_of(connections_, &RelayConnection::is_healthy); }
  // Whether the selected path has no link, or has been silent for longer than a radio stalls.
  bool is_offline() const;
  bool is_searching() const { return dialler_.get_demand().is_searching; }
  // Counts the changes of the selected path.
  uint32_t get_promotion_count() const { return promotion_count_; }
  // The last reason for which a relay refused the ticket itself. Expiry counts only while no relay holds a session.
  std::optional<RejectReason> get_ticket_rejection() const { return ticket_rejection_; }

 private:
  bool is_close_search_path(const AccessPath& path) const;
  // Of the relays other than the selected one.
  void remove_other_paths(const std::function<bool(const AccessPath&)>& matches);
  bool is_obsolete(RelayConnection& connection);
  void select_connection(RelayConnection& successor);
  bool crosses_bottleneck(const AccessPath& path) const;
  PathRole choose_idle_role(const RelayConnection& connection) const;

  CallContext& context_;
  std::list<LocalNetwork> networks_;
  OwnedConnections connections_;
  // Those that the one search after a close has removed. The router's table still points to their paths.
  OwnedConnections removed_connections_;
  PathDialler dialler_;
  RelayConnection* selected_ = nullptr;
  // Null if it is selected_.
  RelayConnection* receiving_ = nullptr;
  // The relay to which the peer sends its originals, by its last report.
  std::optional<RelayId> peer_egress_;
  std::optional<RejectReason> ticket_rejection_;
  // Set between start_close_search and stop_close_search, to the ID of the last path before it.
  std::optional<PathId> close_search_start_id_;
  uint32_t promotion_count_ = 0;
};

}  // namespace wovenline
