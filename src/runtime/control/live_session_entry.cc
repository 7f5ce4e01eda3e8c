#include "runtime/control/live_session_entry.h"

#include "wire/message_codec.h"

namespace wovenline {
namespace {

// Written by 0.2.1. Its lists have a count of one byte, and its 32-bit integers are LEB128.
constexpr uint8_t kPositionalFormat = 1;
// The content's size in 32 bits, then its numbered fields.
constexpr uint8_t kNumberedFormat = 2;

uint32_t read_leb128(ByteReader& reader) {
  uint32_t value = 0;
  for (int shift = 0; shift < 32; shift += 7) {
    const auto byte = reader.read<uint8_t>();
    value |= (byte & 0x7fU) << shift;
    if (byte < 0x80) return value;
  }
  reader.invalidate();
  return 0;
}

ReceptionCounts read_positional_counts(ByteReader& reader) {
  ReceptionCounts counts;
  for (auto& count : counts.expected_packets) count = read_leb128(reader);
  for (auto& count : counts.on_time_packets) count = read_leb128(reader);
  counts.longest_audio_gap_ms = read_leb128(reader);
  counts.bad_window_count = read_leb128(reader);
  counts.video_freeze_count = read_leb128(reader);
  counts.failover_count = read_leb128(reader);
  return counts;
}

SessionSummary read_positional_session(ByteReader& reader) {
  SessionSummary session;
  session.end = static_cast<SessionEnd>(reader.read<uint8_t>());
  session.duration_ms = read_leb128(reader);
  session.age_ms = read_leb128(reader);
  session.downlink_bytes = reader.read<uint64_t>();
  session.policed_packets = read_leb128(reader);
  for (auto route_count = reader.read<uint8_t>(); route_count > 0; --route_count) {
    Route route;
    for (auto length = reader.read<uint8_t>(); length > 0; --length) route.push_back(reader.read<uint16_t>());
    session.routes.push_back(route);
  }
  session.degradations.resize(reader.read<uint8_t>());
  for (Degradation& degradation : session.degradations) {
    degradation.reason = static_cast<StatusReason>(reader.read<uint8_t>());
    degradation.site = static_cast<SheddingSite>(reader.read<uint8_t>());
    degradation.lowest_layer = static_cast<Layer>(reader.read<uint8_t>());
    degradation.start_ms = read_leb128(reader);
    degradation.end_ms = read_leb128(reader);
  }
  session.omitted_degradation_count = read_leb128(reader);
  return session;
}

LiveSessionEntry read_positional_entry(ByteReader& reader) {
  LiveSessionEntry entry;
  entry.end_time = MeshTime{Duration{std::clamp(reader.read<int64_t>(), int64_t{0}, codec::kMaxTimeMagnitude)}};
  entry.relay = reader.read<uint16_t>();
  entry.quality.call_id = reader.read<uint64_t>();
  entry.quality.participant = reader.read<uint8_t>();
  entry.quality.counts = read_positional_counts(reader);
  entry.quality.session = read_positional_session(reader);
  entry.quality.instance_id = read_leb128(reader);
  entry.quality.record_id = reader.read<uint64_t>();
  if (!entry.quality.is_well_formed()) reader.invalidate();
  return entry;
}

}  // namespace

std::string encode_session_entry(const LiveSessionEntry& entry) {
  const ByteVector content = encode_message(entry);
  ByteVector bytes(sizeof kNumberedFormat + sizeof(uint32_t) + content.size() + sizeof(uint64_t));
  ByteWriter writer(bytes);
  writer.write<uint8_t>(kNumberedFormat);
  writer.write<uint32_t>(content.size());
  writer.write_bytes(content);
  writer.write<uint64_t>(hash_bytes(writer.get_written()));
  return std::string(to_text(bytes));
}

std::optional<LiveSessionEntry> read_session_entry(ByteReader& reader) {
  const Bytes input = ByteReader(reader).read_remaining();
  const auto format = reader.read<uint8_t>();
  std::optional<LiveSessionEntry> entry;
  if (format == kPositionalFormat) entry = read_positional_entry(reader);
  if (format == kNumberedFormat) entry = decode_message<LiveSessionEntry>(reader.read_bytes(reader.read<uint32_t>()));
  const uint64_t expected_hash = hash_bytes(input.first(input.size() - reader.get_remaining_size()));
  if (reader.read<uint64_t>() != expected_hash || !reader.is_valid()) entry.reset();
  return entry;
}

}  // namespace wovenline
