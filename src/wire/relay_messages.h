// Messages between relays. The order of fields and of variant alternatives is the wire format.
#pragma once

#include "wire/access_messages.h"
#include "wire/priority.h"

namespace wovenline {

// The first byte of a trunk message that is not a packet.
enum class TrunkMessageType : uint8_t {
  // Followed by a message of the router.
  kRouting,
  // Followed by a byte that is 1 if the sender requests the trunk, then a probe of the mesh clock.
  kHeartbeat,
  // Followed by an AudioLimitMessage. Type 2 is reserved.
  kAudioLimit = 3,
  // Followed by a BottleneckMessage.
  kBottleneck,
};

// Each relay on the route lowers priority_limit to that of its outgoing trunk.
struct ProbeRequest {
  uint32_t probe_id = 0;
  Priority priority_limit = kNoPriorityLimit;

  auto tie_fields() { return std::tie(probe_id, priority_limit); }
};

struct ProbeReply {
  uint32_t probe_id = 0;
  bool delivered = false;
  Priority priority_limit = kNoPriorityLimit;

  auto tie_fields() { return std::tie(probe_id, delivered, priority_limit); }
};

// Stores the location of the packet's sender at a rendezvous relay.
struct LocationRequest {
  CallerLocation location;

  auto tie_fields() { return std::tie(location); }
};

// The location of the other participant, which is this packet's sender.
struct LocationReply {
  CallerLocation location;

  auto tie_fields() { return std::tie(location); }
};

// The body of a packet of Stream::kRelay.
using RelayMessage = std::variant<ProbeRequest, ProbeReply, LocationRequest, LocationReply>;

}  // namespace wovenline
