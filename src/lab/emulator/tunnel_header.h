// The header of a record in a tunnel. It is small, because an audio datagram has under 200 bytes.
#pragma once

#include "lab/emulator/port_table.h"

namespace wovenline {

enum class TunnelRecordKind : uint8_t {
  // A datagram, and the next part of its path. The source's machine has applied the source's access link.
  kMeshLink,
  kDelivery,
  // A report for SharedCaps.
  kOfferedRates,
};

// A Peer without its endpoint, which every machine derives from ipv4.
struct TunnelPeer {
  static TunnelPeer from_peer(const Peer& peer);
  // Returns nullopt unless it is a relay or caller on one of the context's machines.
  std::optional<Peer> to_peer(const EmulatorContext& context) const;

  uint32_t ipv4 = 0;
  uint16_t port = 0;
  uint16_t machine = 0;
  uint32_t generation = 0;
};

struct TunnelHeader {
  // start_time is that of the scenario, on the cluster clock.
  static TunnelHeader for_datagram(TunnelRecordKind kind, const Peer& source, const Peer& destination,
                                   const Transit& transit, Duration start_time, size_t payload_size);
  // now is scenario time, and within half an hour of the datagram's times.
  Transit to_transit(Duration now, Duration start_time) const;

  TunnelPeer source;
  TunnelPeer destination;
  // The low bits of the cluster clock.
  uint32_t send_time_us = 0;
  uint32_t arrival_time_us = 0;
  uint32_t reorder_delay_us = 0;
  uint16_t payload_size = 0;
  TunnelRecordKind kind = TunnelRecordKind::kMeshLink;
  uint8_t copy_count : 6 = 0;
  bool corrupted : 1 = false;
};

}  // namespace wovenline
