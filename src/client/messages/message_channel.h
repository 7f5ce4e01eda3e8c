// An instance's data messages in both directions. They are repaired end to end, so no failover affects them.
#pragma once

#include <memory>

#include "client/messages/message_receiver.h"
#include "client/messages/message_sender.h"
#include "wire/instance_order.h"

namespace wovenline {

// Each segment is addressed to one instance of the peer, so no message reaches two of them.
class MessageChannel {
 public:
  // If accepts_messages is false, incoming messages are discarded, and their sender is told.
  explicit MessageChannel(bool accepts_messages) : accepts_messages_(accepts_messages) {}

  // See MessageSender for these five.
  std::optional<DataMessageId> queue_message(Bytes bytes);
  std::optional<MessageResult> pop_result() { return sender_ ? sender_->pop_result() : std::nullopt; }
  bool has_result() const { return sender_ && sender_->has_result(); }
  void abandon_all_messages();
  void set_path_narrow(Instant now, bool is_narrow) {
    if (sender_) sender_->set_path_narrow(now, is_narrow);
  }
  // See MessageReceiver for both.
  std::optional<ByteVector> peek_message();
  std::optional<ByteVector> pop_message();

  // Names the peer's current instance. Nothing is sent before the first call.
  void select_peer(InstanceId peer_id);
  // packet is from the selected peer, and addressed to this instance.
  void receive_packet(Instant now, DataPacket packet);
  // Selects peer_id, and receives its payload of Stream::kData if that is addressed to own_id.
  void receive_payload(Instant now, InstanceId peer_id, InstanceId own_id, Bytes payload);
  std::optional<DataPacket> poll_packet(Instant now);
  Instant get_next_timeout() const { return sender_ && !peers_.empty() ? sender_->get_next_timeout() : kNever; }

 private:
  struct Peer {
    InstanceId id = 0;
    MessageReceiver receiver;
  };

  const bool accepts_messages_;
  // Allocated by the first message, which most calls never send.
  std::unique_ptr<MessageSender> sender_;
  // The last is selected. An earlier one can return, if its successor is the instance that stops.
  std::vector<Peer> peers_;
};

}  // namespace wovenline
