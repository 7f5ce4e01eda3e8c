// Sends packets around a failed or overloaded hop. The capacity of a detour is unknown, so it gets as few bytes as can
// save the audio, and no burst (journal/failover-load.md).
#pragma once

#include <map>

#include "link/link.h"
#include "routing/path_selector.h"
#include "wire/packet.h"

namespace wovenline {

struct Worker;

// Every packet passed in has header.route[header.hop_index] equal to this relay.
class DetourSender {
 public:
  explicit DetourSender(Worker& worker) : worker_(worker) {}

  // link leads to the packet's next hop, and is null if no lane does. Audio keeps its rank if is_only_copy.
  // Returns false if there is no detour.
  bool send_around_hop(const Packet& packet, const Link* link, bool is_only_copy) {
    return send_around_hop(packet, link, {}, is_only_copy);
  }
  // Across a full region pair a packet is moved and not copied, because copies are shed there.
  bool is_next_hop_full(const PacketHeader& header) const;
  // Sends a copy of audio whose next hop is overloaded, if a detour does not share that hop's bottleneck.
  void copy_around_bottleneck(const Packet& packet) { copy_around_bottleneck(packet, {}); }
  // The same two for what is unacknowledged on link, which has just become suspect or overloaded.
  void reroute_unacknowledged(Link& link);
  void copy_unacknowledged(const Link& link);

  // Replaces the part of the route after this relay. avoided_next_hop may be kNoRelay.
  bool send_to_relay(const Packet& packet, RelayId destination, RelayId avoided_next_hop) {
    return send_to_relay(packet, destination, avoided_next_hop, {});
  }
  // Sends a copy to standby, unless egress proves to have survived failure_time while the copy can still wait, or the
  // copy would cross a full region pair. With a failure_time of kNever the copy leaves at once.
  void copy_to_standby(const Packet& packet, RelayId standby, RelayId egress, Instant failure_time) {
    copy_to_standby(packet, standby, {.suspect_egress = egress, .failure_time = failure_time});
  }
  // Sends the packet to a standby in the region of egress. Returns false if none is reachable, or if egress has
  // survived failure_time.
  bool divert_to_standby(Packet packet, RelayId egress, Instant failure_time);

  void poll();
  Instant get_next_timeout() const { return waiting_packets_.empty() ? kNever : waiting_packets_.begin()->first; }

 private:
  // How long a packet may wait, as far as its deadline allows.
  struct Deferral {
    Duration delay{};
    // The packet is dropped if this relay proves to have survived failure_time.
    RelayId suspect_egress = kNoRelay;
    Instant failure_time = kDistantPast;
    // Delay after the destination that the header does not count.
    Duration unlisted_delay{};
    bool is_only_copy = false;

    bool is_conditional() const { return suspect_egress != kNoRelay && failure_time != kNever; }
  };
  struct WaitingPacket {
    PacketHeader header;
    ByteVector body;
    Deferral deferral;
  };

  bool send_around_hop(const Packet& packet, const Link* link, Duration delay, bool is_only_copy);
  void copy_around_bottleneck(const Packet& packet, Duration delay);
  bool copy_to_standby(Packet packet, RelayId standby, Deferral deferral);
  bool send_to_relay(Packet packet, RelayId destination, RelayId avoided_next_hop, const Deferral& deferral);
  bool send_video_around_hop(Packet packet);
  bool lacks_room_for_copy(const PacketHeader& header, const Deferral& deferral) const;
  bool has_egress_survived(const Deferral& deferral);

  Worker& worker_;
  std::multimap<Instant, WaitingPacket> waiting_packets_;
  // How many detours the packet in hand has taken on this relay.
  int detour_depth_ = 0;
};

}  // namespace wovenline
