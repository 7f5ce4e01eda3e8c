#include "wire/header_compression.h"

#include <utility>

namespace wovenline {
namespace {

// First bytes: the compressed form, and three values of it whose stream field names no stream.
constexpr uint8_t kCompressedForm = 0xc0;
constexpr uint8_t kDefinitionType = kCompressedForm | 6;
constexpr uint8_t kAcknowledgementType = kCompressedForm | 7;
constexpr uint8_t kRejectionType = kAcknowledgementType | 8;
constexpr size_t kPrefixSize = 2;

// The link repairs an acknowledgement, so it is repeated only for one that expired in an outage.
constexpr Duration kReplyRepeatInterval = 1s;
// Twice the rate at which a sender can replace its contexts. Replies occupy the message store that a worker's links
// share.
constexpr double kMaxRepliesPerSecond = 20;

bool has_same_context(const PacketHeader& first, const PacketHeader& second) {
  return first.epoch == second.epoch && first.route == second.route && first.alternates == second.alternates &&
         first.delay_ahead / kDelayAheadUnit == second.delay_ahead / kDelayAheadUnit && first.rank == second.rank &&
         first.hop_index == second.hop_index && first.call_id == second.call_id && first.sender == second.sender;
}

}  // namespace

std::optional<Packet> HeaderContextTable::expand_packet(Bytes message) const {
  ByteReader reader(message);
  const auto first_byte = reader.read<uint8_t>();
  if (first_byte < kCompressedForm) return parse_packet(message);
  const auto id = reader.read<uint8_t>();
  if (first_byte == kDefinitionType) return parse_packet(reader.read_remaining());
  const Entry& entry = entries_[id % kSize];
  Packet packet{entry.header};
  packet.header.sequence = reader.read<uint16_t>();
  packet.header.send_time_ms = reader.read<uint16_t>();
  packet.body = reader.read_remaining();
  if (entry.id != id || !decode_packet_flags(first_byte, packet.header) || !reader.is_valid()) return std::nullopt;
  return packet;
}

Bytes HeaderCompressor::compress_header(Instant now, const PacketHeader& header, PacketHeaderBuffer& buffer) {
  const std::optional<uint8_t> id = find_or_add_context(now, header);
  if (!id) return encode_packet_header(header, buffer);
  const bool is_acknowledged = sent_.get_entry(*id).is_acknowledged;
  ByteWriter writer(buffer);
  writer.write<uint8_t>(is_acknowledged ? kCompressedForm | encode_packet_flags(header) : kDefinitionType);
  writer.write<uint8_t>(*id);
  if (is_acknowledged) {
    writer.write<uint16_t>(header.sequence);
    writer.write<uint16_t>(header.send_time_ms);
  } else {
    PacketHeaderBuffer full_buffer;
    writer.write_bytes(encode_packet_header(header, full_buffer));
  }
  return writer.get_written();
}

std::optional<uint8_t> HeaderCompressor::find_or_add_context(Instant now, const PacketHeader& header) {
  if (header.stream == Stream::kRelay) return std::nullopt;
  HeaderContextTable::Entry* idle_entry = nullptr;
  uint8_t idle_index = 0;
  for (size_t offset = 0; offset < HeaderContextTable::kSize; ++offset) {
    const uint8_t index = (last_used_id_ + offset) % HeaderContextTable::kSize;
    HeaderContextTable::Entry& entry = sent_.get_entry(index);
    if (entry.id && has_same_context(entry.header, header)) {
      entry.use_time = now;
      return last_used_id_ = *entry.id;
    }
    if (idle_entry == nullptr || entry.use_time < idle_entry->use_time) {
      idle_entry = &entry;
      idle_index = index;
    }
  }
  // Packets under way still need the entry. This also keeps an ID from repeating within 25 s.
  if (now - idle_entry->use_time < kDeliveryDeadline) return std::nullopt;
  last_used_id_ = idle_entry->id.value_or(idle_index) + HeaderContextTable::kSize;
  *idle_entry = {.header = header, .id = last_used_id_, .use_time = now};
  return last_used_id_;
}

HeaderCompressor::Input HeaderCompressor::receive_message(Instant now, Bytes message) {
  if ((message[0] == kAcknowledgementType || message[0] == kRejectionType) && message.size() == kPrefixSize) {
    HeaderContextTable::Entry& entry = sent_.get_entry(message[1]);
    if (entry.id == message[1]) entry.is_acknowledged = message[0] == kAcknowledgementType;
    return {};
  }
  Input input{received_.expand_packet(message)};
  input.is_malformed = !input.packet;
  if (input.packet && message[0] == kDefinitionType && store_context(now, message[1], input.packet->header)) {
    input.reply = {kAcknowledgementType, message[1]};
    reply_time_ = now;
  } else if (!input.packet && message[0] >= kCompressedForm && message.size() > kPrefixSize) {
    input.reply = {kRejectionType, message[1]};
  }
  if (input.reply && !reply_bucket_.take_tokens(now, 1, kMaxRepliesPerSecond)) input.reply.reset();
  return input;
}

// Returns whether to acknowledge id.
bool HeaderCompressor::store_context(Instant now, uint8_t id, const PacketHeader& header) {
  HeaderContextTable::Entry& entry = received_.get_entry(id);
  const bool has_recent_reply = now - reply_time_ < kReplyRepeatInterval;
  // A reordered definition must not replace a newer one.
  if (entry.id && static_cast<int8_t>(id - *entry.id) < 0 && has_recent_reply) return false;
  entry.header = header;
  return std::exchange(entry.id, id) != id || !has_recent_reply;
}

}  // namespace wovenline
