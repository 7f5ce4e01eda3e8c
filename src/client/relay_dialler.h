// Chooses the relays that a caller dials, and requests further candidates from its relays.
#pragma once

#include "client/relay_candidates.h"
#include "client/relay_connection.h"
#include "common/token_bucket.h"

namespace wovenline {

// The primary and two standbys.
inline constexpr size_t kAttachmentCount = AttachmentList::kCapacity;
// Room for replacements, for a search, and for connections that are being left.
inline constexpr size_t kMaxConnectionCount = 14;
// The first is the primary.
using OwnedConnections = std::vector<std::unique_ptr<RelayConnection>>;

class RelayDialler {
 public:
  // The dialler only appends to connections; their owner reorders and removes them.
  RelayDialler(CallContext& context, RelayListener& listener, const UdpThrottleDetector& udp_throttle,
               OwnedConnections& connections);

  // Dials the assigned relay, and others until there are two in the home region and one outside it.
  void add_connections();
  // Dials peer_relays, a second home relay and one relay in each other known region.
  void add_search_connections(const AttachmentList& peer_relays);

  void add_candidates(const std::vector<RelayContact>& contacts) { candidates_.add_contacts(contacts); }
  bool has_new_address(const RelayContact& contact) { return candidates_.has_new_address(contact); }
  void record_success(const RelayContact& contact) { candidates_.record_success(contact.id); }
  void record_failure(const RelayContact& contact);
  // Lets failed relays be dialled, and a new list of relays be requested, at once.
  void retry_failed_relays();
  // Ends the backoff of the relays that are most likely to end an interruption: peer_primary, and those of the caller's
  // region, whose dials cross no link between regions.
  void shorten_retry_delays(RelayId peer_primary);

  bool is_attached_to(RelayId relay) const;
  bool has_healthy_relay() const { return std::ranges::any_of(connections_, &RelayConnection::is_healthy); }

 private:
  // Returns false if kMaxConnectionCount or the budget of dials is exhausted.
  bool dial_relay(const RelayContact& contact);
  bool add_missing_connections();
  const RelayContact* choose_search_contact(const AttachmentList& peer_relays) const;
  bool is_home(const RelayContact& contact) const { return contact.region == context_.get_home_region(); }
  void request_relay_list(const AttachmentList& peer_relays);
  void request_assigned_contact();
  // Returns false if no relay answers.
  bool send_list_request(const AttachmentList& named_relays);

  CallContext& context_;
  RelayListener& listener_;
  const UdpThrottleDetector& udp_throttle_;
  OwnedConnections& connections_;
  TokenBucket dial_bucket_;
  RelayCandidates candidates_;
  Instant next_list_request_time_;
  Instant next_contact_request_time_ = kDistantPast;
  bool has_requested_list_ = false;
  // The last primary of the peer whose contact was missing. Each one brings the next list request forward once.
  RelayId unknown_peer_primary_ = kNoRelay;
};

}  // namespace wovenline
