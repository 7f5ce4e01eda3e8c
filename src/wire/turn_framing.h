// Recognizes and delimits the two kinds of TURN message: STUN (RFC 8489, section 5) and ChannelData (RFC 8656, section
// 12.4). Their first bytes differ from those of the wire protocol, so all share a port.
#pragma once

#include "common/bytes.h"

namespace wovenline {

inline constexpr size_t kStunHeaderSize = 20;
inline constexpr size_t kChannelHeaderSize = 4;
// Holds a Send indication with the largest payload. It bounds the work of parsing a message.
inline constexpr size_t kMaxTurnMessageSize = 2048;

constexpr uint16_t read_big_endian_16(Bytes bytes, size_t offset) { return bytes[offset] << 8 | bytes[offset + 1]; }

inline bool is_stun(Bytes bytes) {
  return bytes.size() >= 8 && bytes[0] <= 3 && to_text(bytes.subspan(4, 4)) == "\x21\x12\xa4\x42";
}

// RFC 8656 ends the range at 0x4fff, but clients of RFC 5766 use all of it.
constexpr bool is_channel_number(uint16_t number) { return number >= 0x4000 && number <= 0x7fff; }

constexpr bool is_channel_data(Bytes bytes) {
  return bytes.size() >= kChannelHeaderSize && is_channel_number(read_big_endian_16(bytes, 0));
}

// The size that a message takes in a stream, where it is padded. header has at least kChannelHeaderSize bytes.
constexpr size_t get_padded_turn_size(Bytes header) {
  return (is_channel_data(header) ? kChannelHeaderSize : kStunHeaderSize) + (read_big_endian_16(header, 2) + 3) / 4 * 4;
}

// Returns the size of the message. output has room for it.
inline size_t write_channel_data(uint16_t channel_number, Bytes payload, bool is_padded, MutableBytes output) {
  ByteWriter writer(output);
  writer.write<uint16_t>(__builtin_bswap16(channel_number));
  writer.write<uint16_t>(__builtin_bswap16(payload.size()));
  writer.write_bytes(payload);
  while (is_padded && writer.get_size() % 4 != 0) writer.write<uint8_t>(0);
  return writer.get_size();
}

}  // namespace wovenline
