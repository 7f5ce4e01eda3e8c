// The first bytes of every datagram: version and type, then the receiver's connection ID.
#pragma once

#include <optional>

#include "common/bytes.h"

namespace wovenline {

inline constexpr uint8_t kWireVersion = 2;

enum class DatagramType : uint8_t { kData, kCallerHello, kTrunkHello, kAccept, kReject };

// Chosen by the receiver. Its low byte, modulo the relay's worker count, is the worker that owns the connection.
using ConnectionId = uint32_t;

// The offset of that byte in a datagram, for steering in the kernel.
inline constexpr size_t kSteeringByteOffset = 1;
inline constexpr size_t kDatagramHeaderSize = 5;

struct DatagramHeader {
  DatagramType type = DatagramType::kData;
  ConnectionId connection_id = 0;
};

inline void write_datagram_header(ByteWriter& writer, const DatagramHeader& header) {
  writer.write<uint8_t>(kWireVersion << 4 | static_cast<uint8_t>(header.type));
  writer.write<ConnectionId>(header.connection_id);
}

// Whether datagram starts like a hello of wire version 1, which is refused.
constexpr bool is_version_1_hello(Bytes datagram) {
  return !datagram.empty() && (datagram[0] == 0x11 || datagram[0] == 0x12);
}

inline std::optional<DatagramHeader> read_datagram_header(ByteReader& reader) {
  const auto first_byte = reader.read<uint8_t>();
  const DatagramHeader header{static_cast<DatagramType>(first_byte & 0xf), reader.read<ConnectionId>()};
  if (!reader.is_valid() || first_byte >> 4 != kWireVersion || header.type > DatagramType::kReject) return std::nullopt;
  return header;
}

}  // namespace wovenline
