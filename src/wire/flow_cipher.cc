#include "wire/flow_cipher.h"

namespace wovenline {
namespace {

// 40 bits of milliseconds repeat after 34 years.
AeadNonce build_nonce(const PacketHeader& header, MeshTime send_time) {
  AeadNonce nonce{};
  ByteWriter writer(nonce);
  writer.write<uint32_t>(header.epoch);
  writer.write<uint64_t>(static_cast<uint64_t>(to_whole_milliseconds(send_time)) << 24 |
                         uint64_t{header.sequence} << 8 | static_cast<uint8_t>(header.stream));
  return nonce;
}

Bytes to_associated_data(const TimeScaleId& scale) { return {reinterpret_cast<const uint8_t*>(&scale), sizeof scale}; }

}  // namespace

FlowCipher::FlowCipher(const SecretKey& end_to_end_key, CallId call_id, ParticipantIndex sender)
    : aead_(derive_key(end_to_end_key, "wovenline flow key",
                       {std::bit_cast<std::array<uint8_t, sizeof call_id>>(call_id), Bytes(&sender, 1)})) {}

void FlowCipher::seal_payload(const PacketHeader& header, MeshTime send_time, Bytes payload, MutableBytes body,
                              TimeScaleId scale) const {
  aead_.seal_bytes(build_nonce(header, send_time), to_associated_data(scale), payload, body.first(payload.size()),
                   body.last(kSealTagSize));
}

bool FlowCipher::open_payload(const PacketHeader& header, MeshTime send_time, Bytes body, MutableBytes payload,
                              TimeScaleId scale) const {
  return aead_.open_bytes(build_nonce(header, send_time), to_associated_data(scale), body.first(payload.size()),
                          payload, body.last(kSealTagSize));
}

}  // namespace wovenline
