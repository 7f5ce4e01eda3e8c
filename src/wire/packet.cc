#include "wire/packet.h"

namespace wovenline {

Bytes encode_packet_header(const PacketHeader& header, PacketHeaderBuffer& buffer) {
  ByteWriter writer(buffer);
  writer.write<uint8_t>(0x80 | encode_packet_flags(header));
  writer.write<CallId>(header.call_id);
  writer.write<uint32_t>(header.epoch);
  writer.write<uint16_t>(header.sequence);
  writer.write<uint16_t>(header.send_time_ms);
  writer.write<uint8_t>(header.rank);
  writer.write<uint8_t>(
      std::clamp<int64_t>((header.delay_ahead + kDelayAheadUnit / 2) / kDelayAheadUnit, 0, UINT8_MAX));
  writer.write<uint8_t>(header.route.size() | header.hop_index << 3 | header.alternates.size() << 6);
  for (RelayId relay : header.route) writer.write<RelayId>(relay);
  for (RelayId relay : header.alternates) writer.write<RelayId>(relay);
  return writer.get_written();
}

std::optional<Packet> parse_packet(Bytes message) {
  ByteReader reader(message);
  std::optional<Packet> packet(std::in_place);
  PacketHeader& header = packet->header;
  const auto first_byte = reader.read<uint8_t>();
  header.call_id = reader.read<CallId>();
  header.epoch = reader.read<uint32_t>();
  header.sequence = reader.read<uint16_t>();
  header.send_time_ms = reader.read<uint16_t>();
  header.rank = reader.read<uint8_t>();
  header.delay_ahead = reader.read<uint8_t>() * kDelayAheadUnit;
  const auto counts = reader.read<uint8_t>();
  const size_t route_length = counts & 7;
  header.hop_index = counts >> 3 & 7;
  if (first_byte >> 6 != 2 || !decode_packet_flags(first_byte, header) ||
      header.hop_index >= std::max<size_t>(route_length, 1)) {
    reader.invalidate();
  }
  for (size_t index = 0; index < route_length; ++index) header.route.push_back(reader.read<RelayId>());
  for (int index = 0; index < counts >> 6; ++index) header.alternates.push_back(reader.read<RelayId>());
  packet->body = reader.read_remaining();
  if (!reader.is_valid()) packet.reset();
  return packet;
}

}  // namespace wovenline
