#include "turn/turn_front.h"

#include "relay/worker.h"

namespace wovenline {

bool TurnFront::receive_datagram(const NetworkPath& source, Bytes datagram, Duration socket_delay) {
  const bool is_channel = is_channel_data(datagram);
  if (source.transport != Transport::kUdp || (!is_channel && !is_stun(datagram)) ||
      datagram.size() > kMaxTurnMessageSize)
    return false;
  const Instant arrival_time = worker_.now - socket_delay;
  TurnAllocation* allocation = allocations_.find_allocation(source);
  const std::optional<size_t> owner_index =
      allocation == nullptr ? allocations_.find_worker(source, is_channel) : std::nullopt;
  if (!owner_index) return handle_message(source, allocation, datagram, arrival_time);
  const auto prefix = encode_time_prefix(arrival_time);
  handoff_buffer_.assign(prefix.begin(), prefix.end());
  handoff_buffer_.insert(handoff_buffer_.end(), datagram.begin(), datagram.end());
  worker_.hand_off_datagram(*owner_index, source, handoff_buffer_);
  return true;
}

void TurnFront::receive_handoff(const NetworkPath& source, Bytes datagram) {
  TurnAllocation* allocation = allocations_.find_allocation(source);
  if (!datagram.empty() && datagram[0] == kDroppedPayloadTag) {
    if (allocation != nullptr) allocation->session.revoke_delivery(datagram.subspan(1));
    return;
  }
  Instant arrival_time = worker_.now;
  if (ByteReader reader(datagram); reader.read<uint8_t>() == kTimePrefixTag) {
    arrival_time = std::min(Instant{Duration{reader.read<int64_t>()}}, worker_.now);
    datagram = reader.read_remaining();
  }
  if (std::ranges::equal(datagram, kTurnEndMarker)) {
    // A middlebox or a change of network ends a stream too, so this is no release.
    if (allocation != nullptr) allocations_.remove_allocation(*allocation, false);
  } else if (!handle_message(source, allocation, datagram, arrival_time)) {
    worker_.increment_counter(RelayCounter::kMalformedDatagrams);
  }
}

Instant TurnFront::poll(DatagramSink& sink) {
  ClientSink clients(server_, sink, stream_messages_);
  drain_turn_messages(queued_messages_,
                      [&](const NetworkPath& path, Bytes message) { clients.send_datagram(path, message); });
  const Instant timeout = allocations_.poll(clients);
  if (!stream_messages_.is_empty()) {
    server_.send_stream_messages(stream_messages_);
    worker_.counters[static_cast<size_t>(RelayCounter::kShedPackets)] += server_.uncounted_stream_drops.exchange(0);
  }
  return queued_messages_.is_empty() ? timeout : worker_.now;
}

bool TurnFront::handle_message(const NetworkPath& source, TurnAllocation* allocation, Bytes bytes,
                               Instant arrival_time) {
  if (is_channel_data(bytes)) {
    const size_t size = read_big_endian_16(bytes, 2);
    if (allocation == nullptr || kChannelHeaderSize + size > bytes.size()) return false;
    const SocketAddress* peer = allocation->find_channel_peer(worker_.now, read_big_endian_16(bytes, 0));
    return relay_payload(*allocation, peer, bytes.subspan(kChannelHeaderSize, size), arrival_time);
  }
  const std::optional<StunMessage> message = decode_stun(bytes);
  if (!message) return false;
  if (message->message_class == StunClass::kRequest) {
    requests_.handle_request(source, *message, bytes);
    return true;
  }
  if (allocation == nullptr || message->message_class != StunClass::kIndication) return false;
  // A keepalive.
  if (message->method == StunMethod::kBinding) return true;
  if (message->method != StunMethod::kSend || !message->data || message->peer_addresses.empty() ||
      !message->unknown_attributes.empty())
    return false;
  const SocketAddress& peer = message->peer_addresses.front();
  return relay_payload(*allocation, allocation->session.is_peer_address(peer) ? &peer : nullptr, *message->data,
                       arrival_time);
}

bool TurnFront::relay_payload(TurnAllocation& allocation, const SocketAddress* peer, Bytes payload,
                              Instant arrival_time) {
  if (payload.empty() || payload.size() > kMaxPayloadSize) return false;
  if (peer == nullptr || !allocation.has_permission(worker_.now, peer->ip)) {
    worker_.increment_counter(RelayCounter::kTurnUnpermittedPackets);
  } else if (!worker_.shared.black_hole.load(std::memory_order_relaxed)) {
    allocation.session.receive_payload(allocation, *peer, payload, arrival_time);
  }
  return true;
}

}  // namespace wovenline
