// Moves packets: into the mesh, along their routes, and out to callers.
#pragma once

#include "link/link.h"
#include "routing/path_selector.h"
#include "wire/packet.h"

namespace wovenline {

struct Worker;
class TrunkConnection;

struct IngressResult {
  // Empty if none of the receiver's relays is reachable.
  Route route;
  Duration delay{};
  Priority priority_limit = kNoPriorityLimit;
  bool is_egress_suspect = false;
};

// Every packet passed in has header.route[header.hop_index] equal to this relay, unless stated otherwise.
class Forwarder {
 public:
  explicit Forwarder(Worker& worker) : worker_(worker) {}

  // The packet has no route yet; its alternates are the receiver's relays. It crosses avoided_relay, which may be
  // kNoRelay, only as its egress or for lack of another route.
  IngressResult route_from_caller(Packet& packet, bool is_from_standby, RelayId avoided_relay);
  void route_from_trunk(Packet& packet);
  // Sends the packet to its next relay or, at the end of its route, to its receiver. It may hand the packet to the
  // worker that owns that connection, which calls this method again.
  void forward_packet(Packet& packet);

  // Returns nullopt, and counts the packet, if it can no longer arrive in time.
  std::optional<MessageOptions> get_message_options(const PacketHeader& header);
  // The time that the packet can spend on repair and detours.
  Duration get_time_left(const PacketHeader& header) const;
  Instant get_last_media_time() const { return last_media_time_; }

 private:
  bool divert_on_full_path(Packet& packet, const Route& route);
  void send_audio_copies(const Packet& packet, const PathChoice& path, bool is_from_standby);
  bool needs_protection(const PacketHeader& header, const PathChoice& path) const;
  void deliver_packet(Packet& packet);
  void send_on_lane(TrunkConnection& lane, Packet& packet, Duration hop_delay);

  Worker& worker_;
  Instant last_media_time_ = kDistantPast;
};

}  // namespace wovenline
