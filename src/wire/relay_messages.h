// Messages between relays. The order of fields and of variant alternatives is the wire format.
#pragma once

#include "wire/access_messages.h"
#include "wire/bottleneck_load.h"
#include "wire/priority.h"

namespace wovenline {

// The first byte of a trunk message that is not a packet.
enum class TrunkMessageType : uint8_t {
  // Followed by a message of the router.
  kRouting,
  // Followed by a byte that is 1 if the sender requests the trunk, then a probe of the mesh clock.
  kHeartbeat,
  // Followed by a LaneReportMessage.
  kLaneReport,
  // Followed by an AllocationMessage.
  kAllocation,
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
  // The CallerInstance that has closed the call. The encoding allows it only after location.closed_epoch.
  std::optional<uint32_t> closed_instance_id;

  auto tie_fields() { return std::tie(location, closed_instance_id); }
};

// The location of the other participant, which is this packet's sender.
struct LocationReply {
  CallerLocation location;

  auto tie_fields() { return std::tie(location); }
};

// To the sender of a probe, from the relay whose trunk to next_hop is behind a bottleneck. Unlike the reply to the
// probe, it does not cross that bottleneck's queue.
struct BottleneckNotice {
  RelayId next_hop = kNoRelay;
  BottleneckLoad load;

  auto tie_fields() { return std::tie(next_hop, load); }
};

// The body of a packet of Stream::kRelay.
using RelayMessage = std::variant<ProbeRequest, ProbeReply, LocationRequest, LocationReply, BottleneckNotice>;

}  // namespace wovenline
