// The routed messages between relays: end-to-end path probes, and the rendezvous of callers that have lost each other.
#pragma once

#include "link/link.h"
#include "relay/expiring_table.h"
#include "routing/path_selector.h"
#include "wire/packet.h"
#include "wire/relay_messages.h"

namespace wovenline {

struct Worker;

class RelayMessageHandler {
 public:
  explicit RelayMessageHandler(Worker& worker);

  // Sends the path probes that are due.
  void poll();
  // Stores location at the call's rendezvous relays, which answer with the other participant's.
  void publish_location(CallId call_id, ParticipantIndex participant, const CallerLocation& location);

  // Handles a packet of Stream::kRelay at the end of its route.
  void receive_packet(const Packet& packet);
  // Called before such a packet is sent on next_link, which is null if the hop has failed. It updates a probe, using
  // buffer for the new body. Returns false if the packet is a probe that ends here.
  bool pass_probe(Packet& packet, const Link* next_link, MessageBuffer& buffer);

 private:
  void handle_message(const PacketHeader& header, const ProbeRequest& request);
  void handle_message(const PacketHeader& header, const ProbeReply& reply);
  void handle_message(const PacketHeader& header, const LocationRequest& request);
  void handle_message(const PacketHeader& header, const LocationReply& reply);

  void send_message(const Route& route, CallId call_id, ParticipantIndex sender, const RelayMessage& message);
  void send_reply(const PacketHeader& request_header, const RelayMessage& message);

  Worker& worker_;
  ExpiringTable<std::pair<CallId, ParticipantIndex>, CallerLocation> locations_;
  std::vector<PathProbe> due_probes_;
};

}  // namespace wovenline
