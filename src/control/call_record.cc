#include "control/call_record.h"

#include <utility>

namespace wovenline {
namespace {

// Above a record whose strings and lists all have their maximum size.
constexpr size_t kMaxRecordSize = 576;
constexpr uint8_t kReleasedMarker = 1;
// Plus the participant's index. Its audio payload types follow.
constexpr uint8_t kTurnMarker = 2;

}  // namespace

ByteVector encode_record(const CallRecord& record) {
  std::array<uint8_t, kMaxRecordSize> buffer;
  ByteWriter writer(buffer);
  writer.write_string(record.call_name);
  writer.write<CallId>(record.call_id);
  writer.write_bytes(record.secret);
  writer.write<KeyId>(record.key_id);
  writer.write<uint16_t>(record.revision);
  writer.write<uint32_t>(record.expiry_time.time_since_epoch() / 1s);
  writer.write<uint64_t>(record.request_hash);
  for (size_t index = 0; index < record.participants.size(); ++index) {
    const Participant& participant = record.participants[index];
    writer.write_string(participant.id);
    writer.write_string(participant.region);
    static_assert(kMaxAudioKbitS <= UINT16_MAX && kMaxVideoKbitS <= UINT16_MAX);
    for (uint32_t rate : participant.rates_kbit_s) writer.write<uint16_t>(rate);
    writer.write<uint8_t>(record.placement[index].size());
    for (RelayId relay : record.placement[index]) writer.write<RelayId>(relay);
  }
  // The record of an admitted call without a bound or TURN ends here.
  const auto has_options = [](const Participant& entry) {
    return entry.max_access_asymmetry || entry.turn_audio_types;
  };
  if (record.is_released || std::ranges::any_of(record.participants, has_options)) {
    for (const Participant& participant : record.participants) {
      write_asymmetry_bound(writer, participant.max_access_asymmetry);
    }
  }
  if (record.is_released) writer.write<uint8_t>(kReleasedMarker);
  for (size_t index = 0; index < record.participants.size(); ++index) {
    if (const auto& audio_types = record.participants[index].turn_audio_types) {
      writer.write<uint8_t>(kTurnMarker + index);
      writer.write_bytes(audio_types->bits);
    }
  }
  return {buffer.begin(), buffer.begin() + writer.get_size()};
}

std::optional<CallRecord> decode_record(Bytes encoded_record) {
  ByteReader reader(encoded_record);
  CallRecord record;
  record.call_name = reader.read_string();
  record.call_id = reader.read<CallId>();
  record.secret = reader.read_array<sizeof record.secret>();
  record.key_id = reader.read<KeyId>();
  record.revision = reader.read<uint16_t>();
  record.expiry_time = MeshTime{std::chrono::seconds(reader.read<uint32_t>())};
  record.request_hash = reader.read<uint64_t>();
  for (size_t index = 0; index < record.participants.size(); ++index) {
    Participant& participant = record.participants[index];
    participant.id = reader.read_string();
    participant.region = reader.read_string();
    for (uint32_t& rate : participant.rates_kbit_s) rate = reader.read<uint16_t>();
    const size_t relay_count = reader.read<uint8_t>();
    if (relay_count == 0 || relay_count > RelayList::kCapacity || participant.id.size() > kMaxParticipantIdSize ||
        participant.region.size() > kMaxNameSize) {
      return std::nullopt;
    }
    for (size_t count = 0; count < relay_count; ++count) record.placement[index].push_back(reader.read<RelayId>());
  }
  if (reader.get_remaining_size() > 0) {
    for (Participant& participant : record.participants)
      participant.max_access_asymmetry = read_asymmetry_bound(reader);
  }
  for (uint8_t previous_marker = 0; reader.get_remaining_size() > 0;) {
    const auto marker = reader.read<uint8_t>();
    if (marker <= std::exchange(previous_marker, marker) || marker > kTurnMarker + 1) return std::nullopt;
    record.is_released |= marker == kReleasedMarker;
    if (marker >= kTurnMarker)
      record.participants[marker - kTurnMarker].turn_audio_types = {reader.read_array<sizeof(PayloadTypeSet)>()};
  }
  if (!reader.is_complete() || record.call_name.size() > kMaxCallNameSize) return std::nullopt;
  return record;
}

std::string_view get_encoded_call_name(Bytes encoded_record) {
  return to_text(encoded_record.subspan(1, encoded_record[0]));
}

}  // namespace wovenline
