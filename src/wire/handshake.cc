#include "wire/handshake.h"

#include "common/datagram.h"
#include "wire/message_codec.h"

namespace wovenline {
namespace {

constexpr size_t kMacSize = 16;
constexpr std::string_view kHelloLabel = "wovenline hello";
constexpr std::string_view kReplyLabel = "wovenline reply";

struct AcceptFields {
  uint8_t lane_count = 1;
  FeatureSet features = 0;

  bool is_well_formed() const { return lane_count > 0; }
  auto tie_fields() { return std::tuple(field<1>(lane_count), field<2>(features)); }
};

struct RejectFields {
  RejectReason reason = RejectReason::kUnavailable;
  Duration revocation_age{};

  auto tie_fields() { return std::tuple(field<1>(reason), field<2>(revocation_age)); }
};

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

ByteVector encode_trunk_credential(const TrunkCredential& credential) { return encode_message(credential); }

std::optional<TrunkCredential> decode_trunk_credential(Bytes bytes) { return decode_message<TrunkCredential>(bytes); }

std::optional<Hello> parse_hello(Bytes datagram) {
  if (datagram.size() < kMacSize) return std::nullopt;
  ByteReader reader(datagram.first(datagram.size() - kMacSize));
  reader.read_bytes(kDatagramHeaderSize);
  const Hello hello{.initiator_id = reader.read<ConnectionId>(),
                    .nonce = reader.read_array<16>(),
                    .timestamp = reader.read<uint32_t>(),
                    .credential = reader.read_bytes(reader.read<uint16_t>()),
                    .options = reader.read_remaining(),
                    .datagram = datagram};
  if (!reader.is_valid()) return std::nullopt;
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
  writer.write_bytes(encode_message(AcceptFields{lane_count, kSupportedFeatures}));
  const auto [initiator_key, responder_key] = derive_link_keys(shared_key, hello.nonce, nonce);
  return {{local_id, hello.initiator_id, responder_key, initiator_key},
          append_mac(writer, shared_key, kReplyLabel, hello.nonce)};
}

ByteVector reject_hello(const Hello& hello, const SecretKey& shared_key, RejectReason reason, Duration revocation_age) {
  std::array<uint8_t, 32> buffer{};
  ByteWriter writer(buffer);
  write_datagram_header(writer, {DatagramType::kReject, hello.initiator_id});
  writer.write_bytes(encode_message(RejectFields{reason, reason == RejectReason::kCallEnded ? revocation_age : 0us}));
  return append_mac(writer, shared_key, kReplyLabel, hello.nonce);
}

Duration read_revocation_age(Bytes rejection) {
  ByteReader reader(rejection.first(rejection.size() - kMacSize));
  reader.read_bytes(kDatagramHeaderSize);
  return std::max(decode_message<RejectFields>(reader.read_remaining()).value_or(RejectFields{}).revocation_age, 0us);
}

HandshakeInitiator::HandshakeInitiator(Parameters parameters, EntropySource& entropy)
    : parameters_(std::move(parameters)) {
  entropy.fill_bytes(nonce_);
}

ByteVector HandshakeInitiator::build_hello(Instant now) {
  std::array<uint8_t, kMaxDatagramSize> buffer;
  ByteWriter writer(buffer);
  write_datagram_header(writer, {parameters_.type, parameters_.steering_byte++});
  writer.write<ConnectionId>(parameters_.local_id);
  writer.write_bytes(nonce_);
  writer.write<uint32_t>(to_timestamp(now));
  writer.write<uint16_t>(parameters_.credential.size());
  writer.write_bytes(parameters_.credential);
  writer.write_bytes(encode_message(parameters_.options));
  return append_mac(writer, parameters_.shared_key, kHelloLabel, encode_relay_id(parameters_.responder));
}

std::variant<std::monostate, Acceptance, RejectReason> HandshakeInitiator::read_reply(Instant now,
                                                                                      Bytes datagram) const {
  if (!verify_mac(datagram, parameters_.shared_key, kReplyLabel, nonce_)) return {};
  ByteReader reader(datagram.first(datagram.size() - kMacSize));
  const std::optional<DatagramHeader> header = read_datagram_header(reader);
  if (!header) return {};
  if (header->type == DatagramType::kReject) {
    const RejectReason reason = decode_message<RejectFields>(reader.read_remaining()).value_or(RejectFields{}).reason;
    return reason <= RejectReason::kCallEnded ? reason : RejectReason::kUnavailable;
  }
  const auto remote_id = reader.read<ConnectionId>();
  const auto [initiator_key, responder_key] = derive_link_keys(parameters_.shared_key, nonce_, reader.read_array<16>());
  const Duration round_trip_time{to_timestamp(now) - reader.read<uint32_t>()};
  const std::optional<AcceptFields> fields = decode_message<AcceptFields>(reader.read_remaining());
  if (!reader.is_valid() || !fields) return {};
  return Acceptance{{parameters_.local_id, remote_id, initiator_key, responder_key},
                    round_trip_time,
                    fields->lane_count,
                    fields->features & parameters_.options.features};
}

}  // namespace wovenline
