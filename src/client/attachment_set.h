// A caller's connections to its primary relay and its standbys, which share one last mile. It replaces those that fail,
// and carries out the decisions of RelaySelector.
#pragma once

#include "client/access_outage_monitor.h"
#include "client/relay_dialler.h"

namespace wovenline {

using ConnectionList = InlineVector<RelayConnection*, kMaxConnectionCount>;

class AttachmentSet {
 public:
  AttachmentSet(CallContext& context, RelayListener& listener);

  // Returns false if datagram is not authentic.
  bool receive_datagram(const NetworkPath& source, MutableBytes datagram);
  // Replaces failed relays and sends heartbeats. Called every few tens of milliseconds.
  void run_maintenance();
  // Called at each maintenance.
  void track_transport(bool is_call_interrupted);
  // Polls the links, and returns the next timeout.
  Instant poll(DatagramSink& sink);
  void prefetch_links() const;

  // Returns false, and charges nothing, if the uplink has no room for size more bytes of copies and replays.
  bool charge_recovery(size_t size);
  void send_to_all(const UplinkMessage& message);
  void add_candidates(const std::vector<RelayContact>& contacts) { dialler_.add_candidates(contacts); }
  // The standby takes over the primary's rate and its unacknowledged video.
  void promote_standby(RelayConnection& standby);
  // Called at each maintenance while none of the attached relays may have a path to the peer. It dials further relays.
  void search_relays(const AttachmentList& peer_relays);
  void end_search() { search_end_time_ = kDistantPast; }
  // True during a search, and after it until a relay that it found has had time to become the primary.
  bool is_searching() const { return context_.now < search_end_time_; }
  // Outside a search, leaves one standby if there are more than two.
  void leave_surplus_standby();
  // Lets missing standbys be dialled at once, and keeps the surplus standbys that were about to be left.
  void restore_standbys();
  // No maintenance follows.
  void stop_dialling() {
    for (const auto& connection : connections_) connection->close_time = context_.now;
  }
  void shorten_retry_delays(RelayId peer_primary) { dialler_.shorten_retry_delays(peer_primary); }
  void remove_all() { connections_.clear(); }

  bool empty() const { return connections_.empty(); }
  // The primary, with or without a link. The set must not be empty.
  const RelayConnection& get_first() const { return *connections_.front(); }
  // Null while the primary has no link.
  RelayConnection* get_primary() const {
    return connections_.empty() || connections_.front()->get_link() == nullptr ? nullptr : connections_.front().get();
  }
  // The healthy standbys, those with the least known faults first.
  ConnectionList list_standbys() const;
  // The healthy standbys, then those that have a link and wait for the answer to their first heartbeat.
  ConnectionList list_linked_standbys() const;
  bool is_attached_to(RelayId relay) const { return dialler_.is_attached_to(relay); }
  bool is_udp_suspended() const { return udp_throttle_.is_udp_suspended(context_.now); }
  bool is_narrow() const { return get_primary() != nullptr && get_first().get_policy().is_narrow(); }
  // Whether a standby's link lacks the queue on the way to the primary.
  bool is_queue_beyond_last_mile() const;
  // Whether a trunk of the primary sheds. The path to a relay in another region may cross the same bottleneck.
  bool is_trunk_congested() const;
  // Whether the primary's route reaches the region of the peer's primary.
  bool has_route_to_peer() const;
  // See AccessOutageMonitor.
  bool has_outage_backlog() const { return access_outage_.has_backlog(context_.now); }
  AttachmentList list_relays() const;
  bool has_healthy_relay() const { return dialler_.has_healthy_relay(); }
  // Whether the primary has failed or drains, and no relay of the home region could replace it.
  bool needs_home_standby() const;
  Instant get_primary_change_time() const { return primary_change_time_; }
  uint32_t get_promotion_count() const { return promotion_count_; }
  // Excludes a promotion before any primary had a link, which ends no session.
  uint32_t get_failover_count() const { return failover_count_; }
  // The last reason for which a relay refused the ticket itself. Expiry counts only while no relay holds a session.
  std::optional<RejectReason> get_ticket_rejection() const { return ticket_rejection_; }

 private:
  void track_outage_backlog();
  bool is_behind_backlog(const RelayConnection& connection) const {
    return has_outage_backlog() && connection.has_open_link();
  }
  bool is_background(const RelayConnection& connection) const;
  bool allows_tls(const RelayConnection& connection) const;
  void avoid_stale_nat_entries();
  void remove_failed_connections();

  CallContext& context_;
  UdpThrottleDetector udp_throttle_;
  OwnedConnections connections_;
  RelayDialler dialler_;
  std::optional<RejectReason> ticket_rejection_;
  Instant primary_change_time_;
  uint32_t promotion_count_ = 0;
  uint32_t failover_count_ = 0;
  bool has_had_primary_ = false;
  AccessOutageMonitor access_outage_;
  Instant search_end_time_ = kDistantPast;
  // When a link over UDP to a relay that can carry the call was last healthy.
  Instant udp_time_ = kDistantPast;
  // kNever while a relay can carry the call.
  Instant port_change_time_ = kNever;
  // In bytes.
  TokenBucket recovery_bucket_;
};

}  // namespace wovenline
