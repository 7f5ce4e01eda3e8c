#include "lab/workload/payload.h"

#include <cstring>

#include "common/random.h"

namespace wovenline {
namespace {

// A body is a slice of one random table at an offset chosen by the packet's hash, so writing it is a memcpy and
// checking it a memcmp. This many offsets keep the table in the L1 or L2 cache.
constexpr size_t kBodyOffsetCount = 16384;

const uint8_t* get_body(uint64_t packet_hash) {
  static const auto table = [] {
    std::array<uint8_t, kBodyOffsetCount + kMaxPayloadSize> bytes{};
    SeededEntropy(1).fill_bytes(bytes);
    return bytes;
  }();
  return table.data() + packet_hash % kBodyOffsetCount;
}

uint64_t hash_packet(uint64_t seed, uint64_t identity_bits, size_t size) {
  return combine_hashes(combine_hashes(seed, identity_bits), size);
}

}  // namespace

void fill_payload(uint64_t seed, const PacketIdentity& identity, MutableBytes payload) {
  const uint64_t identity_bits = uint64_t{identity.sender_index} << 35 | uint64_t{identity.starts_key_frame} << 34 |
                                 uint64_t{to_index(identity.layer)} << 32 | identity.sequence;
  const uint64_t packet_hash = hash_packet(seed, identity_bits, payload.size());
  ByteWriter writer(payload);
  writer.write<uint64_t>(identity_bits);
  writer.write<uint64_t>(packet_hash);
  writer.write_bytes({get_body(packet_hash), writer.get_remaining_size()});
}

std::optional<PacketIdentity> verify_payload(uint64_t seed, Bytes payload) {
  if (payload.size() < kMinTestPayloadSize || payload.size() > kMaxPayloadSize) return std::nullopt;
  ByteReader reader(payload);
  const auto identity_bits = reader.read<uint64_t>();
  const auto packet_hash = reader.read<uint64_t>();
  const Bytes body = reader.read_remaining();
  if (packet_hash != hash_packet(seed, identity_bits, payload.size()) ||
      std::memcmp(body.data(), get_body(packet_hash), body.size()) != 0) {
    return std::nullopt;
  }
  return PacketIdentity{static_cast<CallerIndex>(identity_bits >> 35), kAllLayers[identity_bits >> 32 & 3],
                        static_cast<uint32_t>(identity_bits), (identity_bits >> 34 & 1) != 0};
}

}  // namespace wovenline
