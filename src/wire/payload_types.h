// RTP payload types, which tell the audio of a WebRTC bundle from its video.
#pragma once

#include <array>
#include <cstdint>

namespace wovenline {

// RFC 5761 reserves these payload types, so that RTCP can share the port.
constexpr bool is_rtcp_type(uint64_t payload_type) { return payload_type >= 64 && payload_type <= 95; }
constexpr bool is_media_type(uint64_t payload_type) { return payload_type < 128 && !is_rtcp_type(payload_type); }

// Payload types are below 128.
struct PayloadTypeSet {
  std::array<uint8_t, 16> bits{};

  constexpr void add_type(unsigned payload_type) { bits.at(payload_type / 8) |= 1U << payload_type % 8; }
  constexpr bool has_type(unsigned payload_type) const { return (bits[payload_type / 8] >> payload_type % 8 & 1) != 0; }
  bool operator==(const PayloadTypeSet&) const = default;
};

}  // namespace wovenline
