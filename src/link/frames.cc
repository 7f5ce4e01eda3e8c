#include "link/frames.h"

#include "link/link.h"
#include "link/sequence_window.h"

namespace wovenline {
namespace {

// A chunk header is 16 bits: the data size, then these flags.
constexpr uint16_t kChunkSizeMask = 0x07ff;
constexpr uint16_t kChunkHasNumber = 0x0800;
constexpr uint16_t kChunkIsFragment = 0x1000;
constexpr uint16_t kChunkReservedBits = 0xe000;
// A fragment's offset and its message's size minus one have 12 bits each.
static_assert(kMaxMessageSize == 1 << 12);

// A hold time has 16 bits of this unit, which reach one second.
constexpr Duration kHoldTimeUnit = 16us;

// A count below 128 takes one byte, and one below 32,768 two.
void write_count(ByteWriter& writer, uint64_t count) {
  writer.write<uint8_t>((count & 0x7f) | (count > 0x7f ? 0x80 : 0));
  if (count > 0x7f) writer.write<uint8_t>(count >> 7);
}

uint64_t read_count(ByteReader& reader) {
  const uint64_t low = reader.read<uint8_t>();
  return low <= 0x7f ? low : (low & 0x7f) | uint64_t{reader.read<uint8_t>()} << 7;
}

void write_ranges(ByteWriter& writer, const RangeList& ranges) {
  writer.write<uint32_t>(ranges[0].end);
  writer.write<uint8_t>(ranges.size());
  for (size_t index = 0; index < ranges.size(); ++index) {
    if (index > 0) write_count(writer, ranges[index - 1].begin - ranges[index].end);
    write_count(writer, ranges[index].end - ranges[index].begin);
  }
}

void read_ranges(ByteReader& reader, uint64_t next_number, RangeList& ranges) {
  uint64_t position = expand_number(reader.read<uint32_t>(), next_number);
  const size_t range_count = reader.read<uint8_t>();
  if (position > next_number || range_count == 0 || range_count > RangeList::kCapacity) return reader.invalidate();
  for (size_t index = 0; index < range_count; ++index) {
    const uint64_t gap = index > 0 ? read_count(reader) : 0;
    const uint64_t length = read_count(reader);
    if (gap + length > position || (index == 0 && length == 0)) return reader.invalidate();
    ranges.push_back({position - gap - length, position - gap});
    position -= gap + length;
  }
}

}  // namespace

uint8_t write_ack_frame(ByteWriter& writer, const AckFrame& frame) {
  writer.write<uint32_t>(frame.arrival_timestamp);
  writer.write<uint16_t>(std::clamp<int64_t>(frame.hold_time / kHoldTimeUnit, 0, UINT16_MAX));
  write_ranges(writer, frame.received);
  if (frame.recovered.empty()) return kHasAck;
  write_ranges(writer, frame.recovered);
  return kHasAck | kHasRecoveredRanges;
}

void read_ack_frame(ByteReader& reader, uint8_t flags, uint64_t next_number, AckFrame& frame) {
  frame.arrival_timestamp = reader.read<uint32_t>();
  const auto hold_units = reader.read<uint16_t>();
  frame.hold_time = hold_units == UINT16_MAX ? kNever.time_since_epoch() : hold_units * kHoldTimeUnit;
  read_ranges(reader, next_number, frame.received);
  if ((flags & kHasRecoveredRanges) != 0) read_ranges(reader, next_number, frame.recovered);
}

void ChunkWriter::write_chunk(const Chunk& chunk) {
  const bool has_number = chunk.message_number != next_number_;
  writer_.write<uint16_t>(chunk.data.size() | (has_number ? kChunkHasNumber : 0) |
                          (chunk.is_fragment() ? kChunkIsFragment : 0));
  if (has_number) writer_.write<uint32_t>(chunk.message_number);
  if (chunk.is_fragment()) {
    const uint32_t position = chunk.offset | (chunk.message_size - 1) << 12;
    writer_.write<uint16_t>(position);
    writer_.write<uint8_t>(position >> 16);
  }
  writer_.write_bytes(chunk.data);
  next_number_ = chunk.message_number + 1;
}

std::optional<Chunk> ChunkReader::read_chunk() {
  if (reader_.get_remaining_size() < sizeof(uint16_t)) return std::nullopt;
  const auto header = reader_.read<uint16_t>();
  if (header == 0) return std::nullopt;
  if ((header & kChunkHasNumber) != 0) next_number_ = reader_.read<uint32_t>();
  const uint16_t size = header & kChunkSizeMask;
  Chunk chunk{.message_number = next_number_.value_or(0), .message_size = size};
  if ((header & kChunkIsFragment) != 0) {
    uint32_t position = reader_.read<uint16_t>();
    position |= reader_.read<uint8_t>() << 16;
    chunk.offset = position & 0xfff;
    chunk.message_size = (position >> 12) + 1;
  }
  chunk.data = reader_.read_bytes(size);
  if (!next_number_ || size == 0 || (header & kChunkReservedBits) != 0 || chunk.offset + size > chunk.message_size) {
    reader_.invalidate();
  }
  if (!reader_.is_valid()) return std::nullopt;
  next_number_ = chunk.message_number + 1;
  return chunk;
}

void write_parity_header(ByteWriter& writer, const ParityFrame& frame) {
  writer.write<uint16_t>(frame.first_symbol);
  writer.write<uint8_t>(frame.symbol_count);
  writer.write<uint8_t>(frame.row);
}

std::optional<ParityFrame> read_parity_frame(ByteReader& reader) {
  const ParityFrame frame{reader.read<uint16_t>(), reader.read<uint8_t>(), reader.read<uint8_t>(),
                          reader.read_remaining()};
  if (frame.symbol_count == 0 || frame.symbol_count > kMaxParitySpan || frame.row >= kParityRowCount ||
      frame.data.size() <= kSymbolPrefixSize) {
    return std::nullopt;
  }
  return frame;
}

}  // namespace wovenline
