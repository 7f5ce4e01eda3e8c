// Payloads that name their packet and whose every byte a receiver can check.
#pragma once

#include <optional>

#include "common/bytes.h"
#include "lab/workload/call_plan.h"

namespace wovenline {

// 8 bytes of identity and an 8-byte hash of seed, identity and size.
inline constexpr size_t kMinTestPayloadSize = 16;

struct PacketIdentity {
  CallerIndex sender_index = 0;
  Layer layer = Layer::kAudio;
  // Counts the packets of one layer of one flow from 0.
  uint32_t sequence = 0;
  bool starts_key_frame = false;

  bool operator==(const PacketIdentity&) const = default;
};

// payload has kMinTestPayloadSize to kMaxPayloadSize bytes.
void fill_payload(uint64_t seed, const PacketIdentity& identity, MutableBytes payload);

// Returns nullopt unless payload is, byte for byte and in size, one that fill_payload writes for seed.
std::optional<PacketIdentity> verify_payload(uint64_t seed, Bytes payload);

}  // namespace wovenline
