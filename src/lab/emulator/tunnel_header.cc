#include "lab/emulator/tunnel_header.h"

namespace wovenline {

TunnelPeer TunnelPeer::from_peer(const Peer& peer) {
  return {peer.address.ip.to_ipv4(), peer.address.port, peer.machine, peer.generation};
}

std::optional<Peer> TunnelPeer::to_peer(const EmulatorContext& context) const {
  const IpAddress ip = IpAddress::from_ipv4(ipv4);
  const std::optional<Endpoint> endpoint = context.identify_source(ip);
  if (!endpoint || endpoint->kind == Endpoint::Kind::kControl || machine >= context.config.machines.get_machine_count())
    return std::nullopt;
  return Peer{*endpoint, {ip, port}, machine, generation};
}

TunnelHeader TunnelHeader::for_datagram(TunnelRecordKind kind, const Peer& source, const Peer& destination,
                                        const Transit& transit, Duration start_time, size_t payload_size) {
  return {.source = TunnelPeer::from_peer(source),
          .destination = TunnelPeer::from_peer(destination),
          .send_time_us = static_cast<uint32_t>((transit.send_time + start_time).count()),
          .arrival_time_us = static_cast<uint32_t>((transit.arrival_time + start_time).count()),
          .reorder_delay_us = transit.reorder_delay_us,
          .payload_size = static_cast<uint16_t>(payload_size),
          .kind = kind,
          .copy_count = transit.copy_count,
          .corrupted = transit.corrupted};
}

Transit TunnelHeader::to_transit(Duration now, Duration start_time) const {
  const auto expand_time = [&](uint32_t time_us) {
    return now + Duration{static_cast<int32_t>(time_us - static_cast<uint32_t>((now + start_time).count()))};
  };
  Transit transit(expand_time(send_time_us), payload_size + IpAddress::from_ipv4(source.ipv4).get_header_size());
  transit.arrival_time = expand_time(arrival_time_us);
  transit.copy_count = copy_count;
  transit.reorder_delay_us = reorder_delay_us;
  transit.corrupted = corrupted;
  return transit;
}

}  // namespace wovenline
