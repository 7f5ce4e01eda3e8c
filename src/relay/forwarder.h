// Moves packets into the mesh, along their routes and out to callers, by executing the decisions of forwarding.h.
#pragma once

#include <map>

#include "link/link.h"
#include "relay/duplicate_offers.h"
#include "relay/forwarding.h"

namespace wovenline {

class CallerTable;
class TrunkTable;
class RelayMessageHandler;
struct WorkerContext;
class TrunkConnection;

// Every packet passed in has header.route[header.hop_index] equal to this relay, unless stated otherwise.
class Forwarder {
 public:
  Forwarder(WorkerContext& worker, CallerTable& callers, TrunkTable& trunks, RelayMessageHandler& relay_messages)
      : worker_(worker), callers_(callers), trunks_(trunks), relay_messages_(relay_messages) {}

  // The packet has no route yet; its alternates are the receiver's relays. It crosses avoided_relay, which may be
  // kNoRelay, only as its egress or for lack of another route. The result has no route if none of them is reachable.
  PathChoice route_from_caller(Packet& packet, bool is_from_standby, RelayId avoided_relay, Duration max_route_delay);
  void route_from_trunk(Packet& packet);
  // Sends the packet to its next relay or, at the end of its route, to its receiver. It may hand the packet to the
  // worker that owns that connection, which calls this method again.
  void forward_packet(Packet& packet);
  // Sends what is unacknowledged on link, which belongs to lane, around it. It has just become suspect or overloaded.
  void replay_unacknowledged(const TrunkConnection& lane, Link& link);
  // The egress lacks the original of a duplicate that this worker has offered.
  void send_requested_duplicate(uint16_t packet_index);

  // Sends the deferred packets that are due.
  void poll();
  Instant get_next_timeout() const { return deferred_sends_.empty() ? kNever : deferred_sends_.begin()->first; }

  // options starts with its defaults. Returns false, and counts the packet, if that can no longer arrive in time.
  // A returned std::optional would cost store-forwarding stalls; see journal/packet-path-stalls.md.
  bool fill_message_options(const PacketHeader& header, MessageOptions& options);
  // The time that the packet can spend on repair and detours.
  Duration get_time_left(const PacketHeader& header) const;
  Instant get_last_media_time() const { return last_media_time_; }
  // Counts the packet and returns true if it cannot arrive in time.
  bool drop_if_expired(const PacketHeader& header);

 private:
  // What keeps a packet from leaving without a decision.
  enum class HopFault : uint8_t { kNone, kFailed, kOverloaded, kNoReceiver };
  struct HopResult {
    HopFault fault = HopFault::kNone;
    // Null if no lane leads to the next relay.
    TrunkConnection* lane = nullptr;
  };
  struct DeferredSend {
    PacketSend send;
    ByteVector body;
  };

  bool admit_packet(const PacketHeader& header);
  ForwardingView make_view() const;
  EgressSuspicion find_suspicion(const PathChoice& path) const;
  bool is_egress_alive(const EgressSuspicion& suspicion) const;

  // Sends, delivers or hands off the packet, unless the result has a fault.
  HopResult try_next_hop(Packet& packet);
  HopResult try_delivery(Packet& packet);
  void send_on_lane(TrunkConnection& lane, Packet& packet, Duration hop_delay);
  // Stores packet, unless lane must send it whole.
  std::optional<DuplicateOffer> make_offer(TrunkConnection& lane, const Packet& packet, Instant latest_departure);
  void request_duplicate(const Packet& packet, const DuplicateOffer& offer);
  // Decides about a packet with a fault, and sends what stays on the hop. Returns the other sends.
  SendList resolve_fault(const Packet& packet, const HopResult& hop);
  // Each send waits for replay_delay, as far as its deadline allows.
  void execute_sends(const SendList& sends, Bytes body, Duration replay_delay = {});
  // Returns false if the send is due now.
  bool defer_send(const PacketSend& send, Bytes body, Duration replay_delay);

  WorkerContext& worker_;
  CallerTable& callers_;
  TrunkTable& trunks_;
  RelayMessageHandler& relay_messages_;
  Instant last_media_time_ = kDistantPast;
  DuplicateStore offered_duplicates_;
  std::multimap<Instant, DeferredSend> deferred_sends_;
};

}  // namespace wovenline
