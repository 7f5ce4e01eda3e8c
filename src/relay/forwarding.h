// Decides where a packet goes. Each decision maps a header and a view of the mesh to at most two sends, of which at
// most one is a new duplicate. A duplicate may be moved to another route, and is never duplicated. The decisions send
// nothing and keep no state beyond the route caches of PathSelector. See docs/routing.md.
#pragma once

#include "routing/path_selector.h"
#include "wire/packet.h"

namespace wovenline {

// A relay that may have died at failure_time.
struct EgressSuspicion {
  RelayId egress = kNoRelay;
  Instant failure_time = kDistantPast;
};

struct PacketSend {
  // route[hop_index] is this relay.
  PacketHeader header;
  // If it names a relay, the send waits as long as its deadline allows, and is cancelled if that relay is alive.
  EgressSuspicion condition;
  // The packet takes the hop that the decision was about, so it needs no further decision.
  bool stays_on_hop = false;
};

using SendList = InlineVector<PacketSend, 2>;

struct ForwardingView {
  Instant now;
  const Topology& topology;
  PathSelector& paths;
  // False while this relay has no resources for duplicates.
  bool allows_duplicates = true;
};

struct IngressState {
  // What the packet can spend on the delay of its route, repair and detours.
  Duration time_left{};
  // The caller's primary is another relay.
  bool is_from_standby = false;
  // Names the egress while a failure has left it unknown whether the egress is alive.
  EgressSuspicion suspicion;
};

// For audio and reports that enter the mesh on path. header has no route, and its alternates are the receiver's relays
// after the egress of path.
SendList decide_at_ingress(const PacketHeader& header, const PathChoice& path, const IngressState& state,
                           const ForwardingView& view);

// For a packet whose next hop is suspect or has no trunk. Empty if there is no detour. has_recent_receive_from_next
// means that datagrams of that relay still arrive, so it is alive.
SendList decide_at_failed_hop(const PacketHeader& header, bool has_recent_receive_from_next,
                              const ForwardingView& view);

// For a packet whose next hop acknowledges datagrams, but may not deliver its audio in time.
SendList decide_at_overloaded_hop(const PacketHeader& header, const ForwardingView& view);

// For a packet at the end of its route whose receiver is not attached there.
SendList decide_without_receiver(const PacketHeader& header, const ForwardingView& view);

}  // namespace wovenline
