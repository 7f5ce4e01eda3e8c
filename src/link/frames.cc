#include "link/frames.h"

#include "link/link_types.h"

namespace wovenline {
namespace {

// A fragment's offset and its message's size minus one have 12 bits each.
static_assert(kMaxMessageSize == 1 << 12);

// Set in the type byte of each extension frame but the last.
constexpr uint8_t kHasNextExtension = 0x80;

// A count has up to three bytes of 7 bits, low bits first. The high bit of a byte announces another.
constexpr unsigned kMaxCountBits = 21;
constexpr uint64_t kMaxCount = (1 << kMaxCountBits) - 1;

void write_count(ByteWriter& writer, uint64_t count) {
  for (; count > 0x7f; count >>= 7) writer.write<uint8_t>(count | 0x80);
  writer.write<uint8_t>(count);
}

uint64_t read_count(ByteReader& reader) {
  uint64_t count = 0;
  for (unsigned shift = 0; shift < kMaxCountBits; shift += 7) {
    const uint64_t byte = reader.read<uint8_t>();
    count |= (byte & 0x7f) << shift;
    if (byte <= 0x7f) return count;
  }
  reader.invalidate();
  return 0;
}

// The low bit of a run's count announces a gap and another run.
void write_ranges(ByteWriter& writer, NumberFormat format, const RangeList& ranges) {
  format.write_number(writer, ranges[0].end);
  for (size_t index = 0; index < ranges.size(); ++index) {
    if (index > 0) write_count(writer, ranges[index - 1].begin - ranges[index].end);
    write_count(writer, (ranges[index].end - ranges[index].begin) << 1 | (index + 1 < ranges.size() ? 1 : 0));
  }
}

void read_ranges(ByteReader& reader, NumberFormat format, uint64_t next_number, RangeList& ranges) {
  uint64_t position = format.restore_number(format.read_number(reader), next_number);
  if (position > next_number) return reader.invalidate();
  for (bool has_next = true; has_next;) {
    const uint64_t gap = ranges.empty() ? 0 : read_count(reader);
    const uint64_t count = read_count(reader);
    const uint64_t length = count >> 1;
    has_next = (count & 1) != 0;
    if (gap + length > position || (ranges.empty() && length == 0) || ranges.size() == RangeList::kCapacity) {
      return reader.invalidate();
    }
    ranges.push_back({position - gap - length, position - gap});
    position -= gap + length;
  }
}

}  // namespace

uint8_t write_ack_frame(ByteWriter& writer, NumberFormat format, const AckFrame& frame) {
  writer.write<uint16_t>(frame.arrival_timestamp);
  write_count(writer, std::clamp<int64_t>(frame.hold_time / kHoldTimeUnit, 0, kMaxCount));
  write_ranges(writer, format, frame.received);
  uint8_t flags = kHasAck;
  if (!frame.recovered.empty()) {
    write_ranges(writer, format, frame.recovered);
    flags |= kHasRecoveredRanges;
  }
  // The ages are optional, so they leave most of the room to the chunks.
  if (frame.arrival_ages.empty() || writer.get_remaining_size() < 4 * frame.arrival_ages.size()) return flags;
  writer.write<uint8_t>(static_cast<uint8_t>(ExtensionType::kArrivalAges));
  write_count(writer, frame.arrival_ages.size());
  writer.write_bytes(frame.arrival_ages);
  return flags | kHasExtensions;
}

void read_ack_frame(ByteReader& reader, NumberFormat format, uint8_t flags, uint64_t next_number, AckFrame& frame) {
  frame.arrival_timestamp = reader.read<uint16_t>();
  frame.hold_time = static_cast<int64_t>(read_count(reader)) * kHoldTimeUnit;
  read_ranges(reader, format, next_number, frame.received);
  if ((flags & kHasRecoveredRanges) != 0) read_ranges(reader, format, next_number, frame.recovered);
}

void read_extension_frames(ByteReader& reader, AckFrame& frame) {
  for (bool has_next = true; has_next && reader.is_valid();) {
    const auto type = reader.read<uint8_t>();
    const Bytes content = reader.read_bytes(read_count(reader));
    has_next = (type & kHasNextExtension) != 0;
    if (static_cast<ExtensionType>(type & ~kHasNextExtension) == ExtensionType::kArrivalAges)
      frame.arrival_ages = content;
  }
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
