// One worker's part of the TurnServer: it finds the allocation of each message, and relays its payload.
#pragma once

#include "turn/request_handler.h"
#include "turn/turn_server.h"

namespace wovenline {

class TurnFront final : public Front {
 public:
  TurnFront(Worker& worker, TurnServer& server)
      : worker_(worker),
        server_(server),
        allocations_(worker, server.directory, queued_messages_),
        requests_(worker, allocations_, server.nonce_key, queued_messages_) {}

  bool receive_datagram(const NetworkPath& source, Bytes datagram, Duration socket_delay) override;
  void receive_handoff(const NetworkPath& source, Bytes datagram) override;
  Instant poll(DatagramSink& sink) override;

 private:
  // allocation may be null. Both return false for a malformed message.
  bool handle_message(const NetworkPath& source, TurnAllocation* allocation, Bytes bytes, Instant arrival_time);
  // peer is null if the client has named no address of the other participant.
  bool relay_payload(TurnAllocation& allocation, const SocketAddress* peer, Bytes payload, Instant arrival_time);

  Worker& worker_;
  TurnServer& server_;
  // For clients, until the next poll. Each answers a request of this pass or ends an allocation.
  HandoffBatch queued_messages_;
  HandoffBatch stream_messages_;
  AllocationTable allocations_;
  TurnRequestHandler requests_;
  ByteVector handoff_buffer_;
};

}  // namespace wovenline
