// One TURN allocation with its permissions and channels (RFC 8656, sections 6, 9 and 12).
#pragma once

#include <absl/container/inlined_vector.h>

#include "common/datagram.h"
#include "turn/stun_message.h"

namespace wovenline {

class TurnSession;

class TurnAllocation {
 public:
  TurnAllocation(TurnSession& owner, const NetworkPath& client, const SocketAddress& address, Instant now)
      : session(owner), path(client), relayed_address(address), creation_time(now) {}

  bool is_stream() const { return path.transport != Transport::kUdp; }
  // Whether this belongs to a later gathering of candidates than other, as after an ICE restart.
  bool is_newer_than(const TurnAllocation& other) const { return creation_time - other.creation_time >= 1s; }
  bool has_same_transport(const TurnAllocation& other) const {
    return path.transport == other.path.transport && path.port_index == other.path.port_index;
  }
  // It is newer, and of the same network and transport.
  bool replaces_allocation(const TurnAllocation& other) const {
    return is_newer_than(other) && path.remote.ip == other.path.remote.ip && has_same_transport(other);
  }
  // Installs or refreshes all or none.
  StunError add_permissions(Instant now, std::span<const SocketAddress> peers);
  bool has_permission(Instant now, const IpAddress& ip) const;
  // Also installs the permission, for as long as the channel. RFC 8656 gives it half of that, but aioice refreshes only
  // its channels.
  StunError bind_channel(Instant now, uint16_t number, const SocketAddress& peer);
  const SocketAddress* find_channel_peer(Instant now, uint16_t number) const;
  // Sends payload to the client as coming from peer. Returns false if it lacks a permission, or exceeds one datagram.
  bool send_payload(Instant now, const SocketAddress& peer, Bytes payload, Random& random, DatagramSink& sink) const;

  TurnSession& session;
  const NetworkPath path;
  const SocketAddress relayed_address;
  // Of the client's last ChannelData or Send indication.
  Instant payload_time = kDistantPast;

 private:
  struct Permission {
    IpAddress ip;
    Instant expiry_time;
  };
  struct Channel {
    uint16_t number = 0;
    SocketAddress peer;
    Instant expiry_time;
  };

  StunError extend_permissions(Instant now, std::span<const SocketAddress> peers, Duration lifetime);

  absl::InlinedVector<Permission, 1> permissions_;
  absl::InlinedVector<Channel, 1> channels_;

 public:
  // Only requests use these, so they stay out of the cache lines of the packet path.
  const Instant creation_time;
  Instant expiry_time;
  std::string username;
  LongTermKey key{};
  // Of the Allocate request, whose retransmission gets the same response.
  TransactionId transaction_id{};
};

}  // namespace wovenline
