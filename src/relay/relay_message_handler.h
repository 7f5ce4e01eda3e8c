// The routed messages between relays: path probes, notices of bottlenecks, and the rendezvous of callers.
#pragma once

#include "relay/expiring_table.h"
#include "routing/path_selector.h"
#include "wire/packet.h"
#include "wire/relay_messages.h"

namespace wovenline {

class CallerTable;
struct DuplicateOffer;
class Forwarder;
struct WorkerContext;
class TrunkConnection;

class RelayMessageHandler {
 public:
  RelayMessageHandler(WorkerContext& worker, CallerTable& callers, Forwarder& forwarder);

  // Sends the path probes that are due.
  void poll();
  // Stores location at the call's rendezvous relays, which answer with the other participant's.
  void publish_location(CallId call_id, ParticipantIndex participant, const LocationRequest& request);
  // The instance instance_id is in the call. Withdraws the close of any other one, if this relay has stored it.
  void withdraw_stale_close(CallId call_id, ParticipantIndex participant, uint32_t instance_id);

  // Asks the previous relay of offer_header's route for the packet.
  void request_duplicate(const PacketHeader& offer_header, const DuplicateOffer& offer);

  // When a probe that relay had sent last arrived, or kDistantPast.
  Instant get_last_probe_time(RelayId relay) const {
    return relay < probe_times_.size() ? probe_times_[relay] : kDistantPast;
  }

  // Handles a packet of Stream::kRelay at the end of its route, or hands it to the worker that it is for.
  void receive_packet(const Packet& packet);
  // Called before such a packet is sent on next_lane, which is null if the hop has failed. It updates a probe, using
  // buffer for the new body. Returns false if the packet is a probe that ends here.
  bool pass_probe(Packet& packet, const TrunkConnection* next_lane, MessageBuffer& buffer);

 private:
  size_t select_worker(const PacketHeader& header, const RelayMessage& message) const;
  void handle_message(const PacketHeader& header, const ProbeRequest& request);
  void handle_message(const PacketHeader& header, const ProbeReply& reply);
  void handle_message(const PacketHeader& header, const LocationRequest& request);
  void handle_message(const PacketHeader& header, const LocationReply& reply);
  void handle_message(const PacketHeader& header, const BottleneckNotice& notice);
  void handle_message(const PacketHeader& header, const DuplicateRequest& request);

  void send_notice(const PacketHeader& probe_header, const TrunkConnection& next_lane);
  void send_message(const Route& route, CallId call_id, ParticipantIndex sender, const RelayMessage& message);
  void send_reply(const PacketHeader& request_header, const RelayMessage& message);

  WorkerContext& worker_;
  CallerTable& callers_;
  Forwarder& forwarder_;
  // By ingress, its worker and next hop.
  ExpiringTable<std::tuple<RelayId, CallId, RelayId>, bool> recent_notices_;
  std::vector<Instant> probe_times_;
  std::vector<PathProbe> due_probes_;
};

}  // namespace wovenline
