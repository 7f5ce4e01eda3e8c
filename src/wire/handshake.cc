#include "wire/handshake.h"

#include "common/datagram.h"

namespace wovenline {
namespace {

constexpr size_t kMacSize = 16;
constexpr std::string_view kHelloLabel = "wovenline hello";
constexpr std::string_view kReplyLabel = "wovenline reply";

// context binds a hello to its responder, and a reply to its hello.
ByteVector append_mac(const ByteWriter& writer, const SecretKey& key, std::string_view label, Bytes context) {
  ByteVector datagram(writer.get_written().begin(), writer.get_written().end());
  const SecretKey mac = derive_key(key, label, {context, datagram});
  datagram.insert(datagram.end(), mac.begin(), mac.begin() + kMacSize);
  return datagram;
}

bool verify_mac(Bytes datagram, const SecretKey& key, std::string_view label, Bytes context) {
  if (datagram.size() < kMacSize) return false;
  const SecretKey mac = derive_key(key, label, {context, datagram.first(datagram.size() - kMacSize)});
  return compare_in_constant_time(Bytes(mac).first(kMacSize), datagram.last(kMacSize));
}

std::array<uint8_t, 2> encode_relay_id(RelayId relay) { return std::bit_cast<std::array<uint8_t, 2>>(relay); }

// Returns the initiator's send key, then the responder's.
std::pair<SecretKey, SecretKey> derive_link_keys(const SecretKey& shared_key, const HandshakeNonce& initiator_nonce,
                                                 const HandshakeNonce& responder_nonce) {
  return {derive_key(shared_key, "wovenline initiator link key", {initiator_nonce, responder_nonce}),
          derive_key(shared_key, "wovenline responder link key", {initiator_nonce, responder_nonce})};
}

uint32_t to_timestamp(Instant now) { return static_cast<uint32_t>(now.time_since_epoch().count()); }

}  // namespace

ByteVector encode_trunk_credential(const TrunkCredential& credential) {
  const auto relay = encode_relay_id(credential.initiator);
  return {credential.key_id, relay[0], relay[1], credential.lane_index, credential.lane_count};
}

std::optional<TrunkCredential> decode_trunk_credential(Bytes bytes) {
  ByteReader reader(bytes);
  const TrunkCredential credential{reader.read<KeyId>(), reader.read<RelayId>(), reader.read<uint8_t>(),
                                   reader.read<uint8_t>()};
  if (!reader.is_complete() || credential.initiator == kNoRelay || credential.lane_index >= credential.lane_count) {
    return std::nullopt;
  }
  return credential;
}

std::optional<Hello> parse_hello(Bytes datagram) {
  ByteReader reader(datagram);
  reader.read_bytes(kDatagramHeaderSize);
  const Hello hello{reader.read<ConnectionId>(), reader.read_array<16>(), reader.read<uint32_t>(),
                    reader.read_bytes(reader.read<uint8_t>()), datagram};
  reader.read_bytes(kMacSize);
  if (!reader.is_complete()) return std::nullopt;
  return hello;
}

bool verify_hello(const Hello& hello, const SecretKey& shared_key, RelayId responder) {
  return verify_mac(hello.datagram, shared_key, kHelloLabel, encode_relay_id(responder));
}

AcceptedHello accept_hello(const Hello& hello, const SecretKey& shared_key, ConnectionId local_id, uint8_t lane_count,
                           EntropySource& entropy) {
  HandshakeNonce nonce{};
  entropy.fill_bytes(nonce);
  std::array<uint8_t, 64> buffer{};
  ByteWriter writer(buffer);
  write_datagram_header(writer, {DatagramType::kAccept, hello.initiator_id});
  writer.write<ConnectionId>(local_id);
  writer.write_bytes(nonce);
  writer.write<uint32_t>(hello.timestamp);
  writer.write<uint8_t>(lane_count);
  const auto [initiator_key, responder_key] = derive_link_keys(shared_key, hello.nonce, nonce);
  return {{local_id, hello.initiator_id, responder_key, initiator_key},
          append_mac(writer, shared_key, kReplyLabel, hello.nonce)};
}

ByteVector reject_hello(const Hello& hello, const SecretKey& shared_key, RejectReason reason, Duration revocation_age) {
  std::array<uint8_t, 16> buffer{};
  ByteWriter writer(buffer);
  write_datagram_header(writer, {DatagramType::kReject, hello.initiator_id});
  writer.write<uint8_t>(static_cast<uint8_t>(reason));
  if (reason == RejectReason::kCallEnded)
    writer.write<uint32_t>(std::clamp<int64_t>(revocation_age / 1ms, 0, UINT32_MAX));
  return append_mac(writer, shared_key, kReplyLabel, hello.nonce);
}

Duration read_revocation_age(Bytes rejection) {
  ByteReader reader(rejection.first(rejection.size() - kMacSize));
  reader.read_bytes(kDatagramHeaderSize + sizeof(RejectReason));
  const Duration age = reader.read<uint32_t>() * 1ms;
  return reader.is_valid() ? age : 0us;
}

HandshakeInitiator::HandshakeInitiator(Parameters parameters, EntropySource& entropy)
    : parameters_(std::move(parameters)) {
  entropy.fill_bytes(nonce_);
}

ByteVector HandshakeInitiator::build_hello(Instant now) const {
  std::array<uint8_t, kMaxDatagramSize> buffer;
  ByteWriter writer(buffer);
  write_datagram_header(writer, {parameters_.type, parameters_.steering_byte});
  writer.write<ConnectionId>(parameters_.local_id);
  writer.write_bytes(nonce_);
  writer.write<uint32_t>(to_timestamp(now));
  writer.write_string(to_text(parameters_.credential));
  return append_mac(writer, parameters_.shared_key, kHelloLabel, encode_relay_id(parameters_.responder));
}

std::variant<std::monostate, Acceptance, RejectReason> HandshakeInitiator::read_reply(Instant now,
                                                                                      Bytes datagram) const {
  if (!verify_mac(datagram, parameters_.shared_key, kReplyLabel, nonce_)) return {};
  ByteReader reader(datagram.first(datagram.size() - kMacSize));
  const std::optional<DatagramHeader> header = read_datagram_header(reader);
  if (!header) return {};
  if (header->type == DatagramType::kReject) {
    const auto reason = static_cast<RejectReason>(reader.read<uint8_t>());
    return reason <= RejectReason::kCallEnded ? reason : RejectReason::kUnavailable;
  }
  const auto remote_id = reader.read<ConnectionId>();
  const auto [initiator_key, responder_key] = derive_link_keys(parameters_.shared_key, nonce_, reader.read_array<16>());
  const Acceptance acceptance{{parameters_.local_id, remote_id, initiator_key, responder_key},
                              Duration{to_timestamp(now) - reader.read<uint32_t>()},
                              reader.read<uint8_t>()};
  if (!reader.is_complete() || acceptance.lane_count == 0) return {};
  return acceptance;
}

}  // namespace wovenline
