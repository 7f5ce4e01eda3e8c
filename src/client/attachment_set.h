// A caller's primary relay and standbys: it leaves those that fail, and moves the call between them.
#pragma once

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
  // Polls the links, fails over, and returns the next timeout.
  Instant poll(DatagramSink& sink);

  // Sends a packet to the primary and, if it is audio and the primary is suspect, to the standbys too.
  // Returns false if the primary refuses the packet.
  bool send_packet(const Packet& packet, const MessageOptions& options);
  void send_to_all(const UplinkMessage& message);
  void add_candidates(const std::vector<RelayContact>& contacts) { dialler_.add_candidates(contacts); }
  void promote_standby(RelayConnection& standby);
  // Leaves a primary that answers but does not carry the call, and does not return to the home region for a while.
  void replace_primary(RelayConnection& standby);
  // Asks the primary to route around relay for a while.
  void avoid_relay(RelayId relay);
  // The former primary, for a while after it was left because it did not echo; otherwise kNoRelay.
  RelayId get_black_hole() const;
  // Called at each maintenance while none of the attached relays may have a path to the peer. It dials further relays.
  void search_relays(const AttachmentList& peer_relays);
  // True during a search, and after it until a relay that it found has had time to become the primary.
  bool is_searching() const { return context_.now < search_end_time_; }
  // Outside a search, leaves one standby if there are more than two.
  void leave_surplus_standby();
  // Lets missing standbys be dialled at once, and keeps the surplus standbys that were about to be left.
  void restore_standbys();
  void remove_all() { connections_.clear(); }

  // Null while the primary has no link.
  RelayConnection* get_primary() const {
    return connections_.empty() || connections_.front()->get_link() == nullptr ? nullptr : connections_.front().get();
  }
  // The healthy standbys: those with a route to the peer first, then those that are not impaired, then those of the
  // home region.
  ConnectionList list_standbys() const;
  // The healthy standbys, then those that have a link and wait for the answer to their first heartbeat.
  ConnectionList list_linked_standbys() const;
  // The home relays that would replace a primary in another region, once the peer receives a report through them.
  ConnectionList list_return_candidates() const;
  const RelayConnection* find_connection(RelayId relay) const;
  // Null unless relay is a healthy standby.
  RelayConnection* find_standby(RelayId relay) const;
  bool is_home(const RelayConnection& connection) const { return dialler_.is_home(connection.get_contact()); }
  // Whether the links to relays of two regions are congested, which points to the caller's own access link.
  bool is_own_link_congested() const;
  // Whether a trunk of the primary sheds. The path to a relay in another region may cross the same bottleneck.
  bool is_trunk_congested() const;
  AttachmentList list_relays() const;
  bool has_healthy_relay() const { return dialler_.has_healthy_relay(); }
  Instant get_primary_change_time() const { return primary_change_time_; }
  uint32_t get_failover_count() const { return failover_count_; }
  // The last reason for which a relay refused the ticket itself, since any relay accepted it.
  std::optional<RejectReason> get_ticket_rejection() const { return ticket_rejection_; }

 private:
  struct HeldMessage {
    PacketHeader header;
    ByteVector body;
    MessageOptions options;
  };

  // Whether a datagram came from the primary just before its outage began.
  bool has_received_from_primary() const;
  ConnectionList list_failover_standbys() const;
  bool is_background(const RelayConnection& connection) const;
  void remove_failed_connections();
  void leave_draining_relays();
  void check_primary();
  RelayConnection* find_answering_standby() const;
  void promote_answering_standby();
  void collect_unacknowledged(bool resends_audio);
  void end_outage();
  void check_primary_echo();

  CallContext& context_;
  OwnedConnections connections_;
  RelayDialler dialler_;
  std::optional<RejectReason> ticket_rejection_;
  Instant primary_change_time_;
  uint32_t failover_count_ = 0;
  Instant return_home_time_ = kDistantPast;
  RelayId black_hole_ = kNoRelay;
  Instant black_hole_time_ = kDistantPast;
  Instant avoidance_end_time_ = kDistantPast;
  Instant search_end_time_ = kDistantPast;

  // Set while the primary is not healthy.
  Instant outage_start_time_ = kNever;
  Instant promotion_time_ = kNever;
  Instant next_standby_probe_time_ = kNever;
  bool has_collected_ = false;
  // Video that the suspect primary has not acknowledged, for the standby that replaces it.
  std::vector<HeldMessage> held_video_;
};

}  // namespace wovenline
