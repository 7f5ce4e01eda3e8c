#include "wire/trunk_header_compression.h"

#include "common/prefetch.h"
#include "common/random.h"

namespace wovenline {
namespace {

static_assert(sizeof(TrunkHeaderContext) == 64);

constexpr uint8_t kCompressedForm = 0xc0;
// Replaces the sender in the first byte, and announces a delay ahead that differs from that of the context.
constexpr uint8_t kHasDelayAhead = 1 << 3;
// A context ID is a slot index, and above it the low bits of the generation.
constexpr int kSlotBitCount = std::countr_zero(TrunkHeaderTable::kMaxSlotCount);

// The 32 bits after the sequence number, from the lowest. The send time lasts for 131 s, in which oscillators drift by
// less than the 16 ms that the offset can differ from its context.
constexpr int kSendTimeBitCount = 17;
constexpr int kOffsetBitCount = 7;
constexpr int kCreditBitCount = 6;
constexpr int kCreditShift = kSendTimeBitCount + kOffsetBitCount;
constexpr int kFrameFlagShift = kCreditShift + kCreditBitCount;
static_assert(kFrameFlagShift + kFrameFlagCount == 32);
// The codes of an unchanged offset and credit.
constexpr uint32_t kOffsetBias = 1 << (kOffsetBitCount - 1);
constexpr uint32_t kCreditBias = 1 << (kCreditBitCount - 1);

// Most detours end sooner, so a failover adds no definitions to its burst of packets.
constexpr uint32_t kDefinitionDelayMs = 200;
// The link repairs a definition and its acknowledgement for this long.
constexpr uint32_t kDefinitionRepeatIntervalMs = 1000;
// A slot is reused after this long without a packet, so a context ID repeats after 30 s at the earliest.
constexpr uint32_t kIdleTimeoutMs = 10'000;
// A context is in one of this many consecutive slots. If all are in use, the table doubles.
constexpr size_t kProbeCount = 8;
// Of those, one call gets at most this many, so a caller whose headers keep changing does not enlarge the table.
constexpr size_t kMaxProbedSlotsPerCall = 6;

constexpr uint32_t get_low_bits(uint32_t value, int bit_count) { return value & ((1U << bit_count) - 1); }

uint16_t make_context_id(size_t slot_index, const TrunkHeaderContext& context) {
  return slot_index | context.generation << kSlotBitCount;
}

uint32_t get_offset_code(const TrunkHeaderContext& context, const ClockTranslation& translation) {
  return ClockTranslation::unwrap_ticks(translation.offset_ticks - context.translation.offset_ticks) + kOffsetBias;
}

uint32_t get_credit_code(const TrunkHeaderContext& context, const ClockTranslation& translation) {
  return translation.credit_ticks - context.translation.credit_ticks + kCreditBias;
}

bool can_encode_translation(const TrunkHeaderContext& context, const std::optional<ClockTranslation>& translation) {
  if (!translation) return !context.has_translation;
  return context.has_translation && translation->margin_units == context.translation.margin_units &&
         get_offset_code(context, *translation) >> kOffsetBitCount == 0 &&
         get_credit_code(context, *translation) >> kCreditBitCount == 0;
}

bool can_encode_header(const TrunkHeaderContext& context, const PacketHeader& header) {
  return context.call_id == header.call_id && context.sender == header.sender && context.epoch == header.epoch &&
         context.send_time_high_bits == header.send_time_ms >> kSendTimeBitCount &&
         context.hop_index == header.hop_index && context.has_extension == header.has_extension &&
         context.alternates == header.alternates && context.route == header.route &&
         can_encode_translation(context, header.translation);
}

TrunkHeaderContext make_context(const PacketHeader& header, uint16_t generation) {
  return {.call_id = header.call_id,
          .epoch = header.epoch,
          .send_time_high_bits = header.send_time_ms >> kSendTimeBitCount,
          .translation = header.translation.value_or(ClockTranslation{}),
          .route = header.route,
          .alternates = header.alternates,
          .generation = generation,
          .sender = header.sender,
          .hop_index = header.hop_index,
          .delay_ahead_units = encode_delay_ahead(header.delay_ahead),
          .has_translation = header.translation.has_value(),
          .has_extension = header.has_extension};
}

void apply_context(const TrunkHeaderContext& context, PacketHeader& header) {
  header.call_id = context.call_id;
  header.epoch = context.epoch;
  header.send_time_ms = context.send_time_high_bits << kSendTimeBitCount;
  if (context.has_translation) header.translation = context.translation;
  header.route = context.route;
  header.alternates = context.alternates;
  header.sender = context.sender;
  header.hop_index = context.hop_index;
  header.delay_ahead = context.delay_ahead_units * kDelayAheadUnit;
  header.has_extension = context.has_extension;
}

Bytes encode_compressed_header(size_t slot_index, const TrunkHeaderContext& context, const PacketHeader& header,
                               PacketHeaderBuffer& buffer) {
  const uint8_t delay_ahead_units = encode_delay_ahead(header.delay_ahead);
  const bool has_delay_ahead = delay_ahead_units != context.delay_ahead_units;
  const ClockTranslation translation = header.translation.value_or(ClockTranslation{});
  ByteWriter writer(buffer);
  writer.write<uint8_t>(kCompressedForm | (encode_packet_flags(header) & ~kHasDelayAhead) |
                        (has_delay_ahead ? kHasDelayAhead : 0));
  writer.write<uint16_t>(make_context_id(slot_index, context));
  writer.write<uint16_t>(header.sequence);
  writer.write<uint32_t>(get_low_bits(header.send_time_ms, kSendTimeBitCount) |
                         get_offset_code(context, translation) << kSendTimeBitCount |
                         get_credit_code(context, translation) << kCreditShift |
                         uint32_t{encode_frame_flags(header)} << kFrameFlagShift);
  writer.write<uint8_t>(header.rank);
  if (has_delay_ahead) writer.write<uint8_t>(delay_ahead_units);
  return writer.get_written();
}

// Separates a call's audio from its video, and its routes from each other.
uint64_t hash_flow(const PacketHeader& header) {
  uint64_t value = header.sender | header.alternates.size() << 1;
  for (const RelayId relay : header.route) value = value * 1021 + relay;
  return mix_bits(header.call_id + value);
}

}  // namespace

std::optional<Packet> TrunkHeaderTable::expand_packet(Bytes message) const {
  ByteReader reader(message);
  const auto first_byte = reader.read<uint8_t>();
  if (first_byte < kCompressedForm) return parse_packet(message);
  const auto context_id = reader.read<uint16_t>();
  const size_t slot_index = context_id % kMaxSlotCount;
  if (slot_index >= slots_.size()) return std::nullopt;
  const TrunkHeaderContext& context = slots_[slot_index];
  std::optional<Packet> packet(std::in_place);
  PacketHeader& header = packet->header;
  if (context.route.empty() || make_context_id(slot_index, context) != context_id ||
      !decode_packet_flags(first_byte, header))
    reader.invalidate();
  apply_context(context, header);
  header.sequence = reader.read<uint16_t>();
  const auto bits = reader.read<uint32_t>();
  header.send_time_ms |= get_low_bits(bits, kSendTimeBitCount);
  if (header.translation) {
    ClockTranslation& translation = *header.translation;
    translation.offset_ticks =
        get_low_bits(translation.offset_ticks + get_low_bits(bits >> kSendTimeBitCount, kOffsetBitCount) - kOffsetBias,
                     ClockTranslation::kOffsetBitCount);
    translation.credit_ticks += get_low_bits(bits >> kCreditShift, kCreditBitCount) - kCreditBias;
    if (translation.credit_ticks > ClockTranslation::kMaxCreditTicks) reader.invalidate();
  }
  decode_frame_flags(bits >> kFrameFlagShift, header);
  header.rank = reader.read<uint8_t>();
  if ((first_byte & kHasDelayAhead) != 0) header.delay_ahead = reader.read<uint8_t>() * kDelayAheadUnit;
  packet->body = reader.read_remaining();
  if (!reader.is_valid()) packet.reset();
  return packet;
}

void TrunkHeaderTable::prefetch_context(Bytes message) const {
  ByteReader reader(message);
  if (reader.read<uint8_t>() < kCompressedForm) return;
  if (const size_t slot_index = reader.read<uint16_t>() % kMaxSlotCount; slot_index < slots_.size())
    prefetch_bytes(&slots_[slot_index], 1);
}

TrunkHeaderEncoder::Output TrunkHeaderEncoder::compress_header(Instant now, const PacketHeader& header,
                                                               PacketHeaderBuffer& buffer) {
  const auto now_ms = static_cast<uint32_t>(now.time_since_epoch() / 1ms);
  const std::optional<size_t> slot_index = find_or_add_context(now_ms, header);
  if (!slot_index) return {encode_packet_header(header, buffer)};
  TrunkHeaderContext& context = slots_[*slot_index];
  context.use_time_ms = now_ms;
  if (context.is_acknowledged) return {encode_compressed_header(*slot_index, context, header, buffer)};
  if (static_cast<int32_t>(now_ms - context.next_definition_time_ms) < 0) return {encode_packet_header(header, buffer)};
  context.next_definition_time_ms = now_ms + kDefinitionRepeatIntervalMs;
  return {encode_packet_header(header, buffer), encode_definition(*slot_index)};
}

std::optional<size_t> TrunkHeaderEncoder::find_or_add_context(uint32_t now_ms, const PacketHeader& header) {
  // The offset of a clock with a wrong rate changes with each packet.
  if (header.translation && header.translation->has_rate_error) return std::nullopt;
  if (slots_.empty()) slots_.resize(kProbeCount);
  const uint64_t hash = hash_flow(header);
  std::optional<size_t> free_index;
  size_t same_call_count = 0;
  for (size_t offset = 0; offset < kProbeCount; ++offset) {
    const size_t index = (hash + offset) & (slots_.size() - 1);
    const TrunkHeaderContext& context = slots_[index];
    if (context.route.empty() || now_ms - context.use_time_ms > kIdleTimeoutMs) {
      free_index = free_index.value_or(index);
    } else if (can_encode_header(context, header)) {
      return index;
    } else if (context.call_id == header.call_id) {
      ++same_call_count;
    }
  }
  if (same_call_count >= kMaxProbedSlotsPerCall) return std::nullopt;
  if (free_index) {
    TrunkHeaderContext& context = slots_[*free_index];
    context = make_context(header, context.generation + 1);
    context.next_definition_time_ms = now_ms + kDefinitionDelayMs;
  } else if (slots_.size() < kMaxSlotCount) {
    // Contexts keep their slots. Half of the flows now probe other ones, and get new contexts.
    slots_.resize(2 * slots_.size());
  }
  return free_index;
}

Bytes TrunkHeaderEncoder::encode_definition(size_t slot_index) {
  PacketHeader header;
  apply_context(slots_[slot_index], header);
  PacketHeaderBuffer buffer;
  ByteWriter writer(definition_buffer_);
  writer.write<uint16_t>(slot_index);
  writer.write<uint16_t>(slots_[slot_index].generation);
  writer.write_bytes(encode_packet_header(header, buffer));
  return writer.get_written();
}

bool TrunkHeaderEncoder::receive_acknowledgement(Bytes message) {
  ByteReader reader(message);
  const auto slot_index = reader.read<uint16_t>();
  const auto generation = reader.read<uint16_t>();
  if (!reader.is_valid() || slot_index >= slots_.size()) return false;
  if (slots_[slot_index].generation == generation) slots_[slot_index].is_acknowledged = true;
  return true;
}

std::optional<Bytes> TrunkHeaderDecoder::receive_definition(Bytes message) {
  ByteReader reader(message);
  const auto slot_index = reader.read<uint16_t>();
  const auto generation = reader.read<uint16_t>();
  const std::optional<Packet> packet = parse_packet(reader.read_remaining());
  if (!packet || packet->header.route.empty() || slot_index >= kMaxSlotCount) return std::nullopt;
  if (slot_index >= slots_.size()) slots_.resize(std::bit_ceil(slot_index + 1U));
  TrunkHeaderContext& context = slots_[slot_index];
  // A delayed definition must not replace a newer one.
  if (context.route.empty() || static_cast<int16_t>(generation - context.generation) > 0)
    context = make_context(packet->header, generation);
  return message.first(context.generation == generation ? sizeof slot_index + sizeof generation : 0);
}

}  // namespace wovenline
