#include "client/messages/message_channel.h"

#include "wire/message_codec.h"

namespace wovenline {
namespace {

// Relays stop an instance as soon as it has one successor, so one with this many cannot send again.
constexpr size_t kMaxPeerCount = 16;

}  // namespace

std::optional<DataMessageId> MessageChannel::queue_message(Bytes bytes) {
  if (!sender_) sender_ = std::make_unique<MessageSender>();
  return sender_->queue_message(bytes);
}

void MessageChannel::abandon_all_messages() {
  if (sender_) sender_->abandon_all_messages();
}

std::optional<ByteVector> MessageChannel::peek_message() {
  return peers_.empty() ? std::nullopt : peers_.back().receiver.peek_message();
}

std::optional<ByteVector> MessageChannel::pop_message() {
  return peers_.empty() ? std::nullopt : peers_.back().receiver.pop_message();
}

void MessageChannel::select_peer(InstanceId peer_id) {
  if (!peers_.empty() && peers_.back().id == peer_id) return;
  if (sender_) sender_->abandon_started_messages();
  if (const auto peer = std::ranges::find(peers_, peer_id, &Peer::id); peer != peers_.end()) {
    std::rotate(peer, peer + 1, peers_.end());
    return;
  }
  if (peers_.size() == kMaxPeerCount) peers_.erase(peers_.begin());
  peers_.push_back({peer_id});
}

void MessageChannel::receive_packet(Instant now, DataPacket packet) {
  if (packet.acknowledgement && sender_) sender_->record_acknowledgement(now, *packet.acknowledgement);
  if (!packet.segment || peers_.empty()) return;
  peers_.back().receiver.add_segment(std::move(*packet.segment));
  while (!accepts_messages_ && pop_message()) continue;
}

void MessageChannel::receive_payload(Instant now, InstanceId peer_id, InstanceId own_id, Bytes payload) {
  select_peer(peer_id);
  std::optional<DataPacket> packet = decode_message<DataPacket>(payload);
  if (packet && packet->receiver_instance_id == own_id) receive_packet(now, std::move(*packet));
}

std::optional<DataPacket> MessageChannel::poll_packet(Instant now) {
  if (peers_.empty()) return std::nullopt;
  Peer& peer = peers_.back();
  DataPacket packet{peer.id, sender_ ? sender_->poll_segment(now) : std::nullopt, peer.receiver.poll_acknowledgement()};
  if (!packet.segment && !packet.acknowledgement) return std::nullopt;
  if (packet.acknowledgement) packet.acknowledgement->is_refusal = !accepts_messages_;
  return packet;
}

}  // namespace wovenline
