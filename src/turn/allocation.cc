#include "turn/allocation.h"

namespace wovenline {
namespace {

constexpr Duration kPermissionLifetime = 5min;
constexpr Duration kChannelLifetime = 10min;
// Of permissions and of channels. It exceeds the candidates of a peer with many interfaces.
constexpr size_t kMaxPeerCount = 64;

template <typename Entries>
void remove_expired(Instant now, Entries& entries) {
  const auto has_expired = [&](const auto& entry) { return entry.expiry_time <= now; };
  entries.erase(std::remove_if(entries.begin(), entries.end(), has_expired), entries.end());
}

}  // namespace

StunError TurnAllocation::add_permissions(Instant now, std::span<const SocketAddress> peers) {
  return extend_permissions(now, peers, kPermissionLifetime);
}

StunError TurnAllocation::extend_permissions(Instant now, std::span<const SocketAddress> peers, Duration lifetime) {
  auto permissions = permissions_;
  remove_expired(now, permissions);
  for (const SocketAddress& peer : peers) {
    auto known = std::ranges::find(permissions, peer.ip, &Permission::ip);
    if (known == permissions.end()) known = permissions.insert(known, Permission{peer.ip, now});
    known->expiry_time = std::max(known->expiry_time, now + lifetime);
  }
  if (permissions.size() > kMaxPeerCount) return StunError::kInsufficientCapacity;
  permissions_ = std::move(permissions);
  return StunError::kNone;
}

bool TurnAllocation::has_permission(Instant now, const IpAddress& ip) const {
  const auto permission = std::ranges::find(permissions_, ip, &Permission::ip);
  return permission != permissions_.end() && now < permission->expiry_time;
}

StunError TurnAllocation::bind_channel(Instant now, uint16_t number, const SocketAddress& peer) {
  remove_expired(now, channels_);
  auto known = std::ranges::find(channels_, number, &Channel::number);
  if (known != std::ranges::find(channels_, peer, &Channel::peer)) return StunError::kBadRequest;
  if (known == channels_.end() && channels_.size() == kMaxPeerCount) return StunError::kInsufficientCapacity;
  if (const StunError error = extend_permissions(now, {&peer, 1}, kChannelLifetime); error != StunError::kNone)
    return error;
  if (known == channels_.end()) known = channels_.insert(known, Channel{number, peer});
  known->expiry_time = now + kChannelLifetime;
  return StunError::kNone;
}

const SocketAddress* TurnAllocation::find_channel_peer(Instant now, uint16_t number) const {
  const auto channel = std::ranges::find(channels_, number, &Channel::number);
  return channel != channels_.end() && now < channel->expiry_time ? &channel->peer : nullptr;
}

bool TurnAllocation::send_payload(Instant now, const SocketAddress& peer, Bytes payload, Random& random,
                                  DatagramSink& sink) const {
  // A relay's driver has room for any TURN message. Other sinks may have only kMaxDatagramSize bytes.
  const MutableBytes buffer = sink.begin_datagram();
  const size_t padded_size = kChannelHeaderSize + (payload.size() + 3) / 4 * 4;
  if (!has_permission(now, peer.ip) || padded_size > buffer.size()) return false;
  const auto channel = std::ranges::find(channels_, peer, &Channel::peer);
  if (channel != channels_.end() && now < channel->expiry_time) {
    sink.commit_datagram(path, write_channel_data(channel->number, payload, is_stream(), buffer));
    return true;
  }
  StunMessage indication{.method = StunMethod::kData,
                         .message_class = StunClass::kIndication,
                         .peer_addresses = {peer},
                         .data = ByteVector(payload.begin(), payload.end())};
  SeededEntropy(random()).fill_bytes(indication.transaction_id);
  const ByteVector message = encode_stun(indication);
  if (message.size() > buffer.size()) return false;
  sink.send_datagram(path, message);
  return true;
}

}  // namespace wovenline
