// The plaintext of a data datagram: flags, an optional acknowledgement, then chunks or one parity frame.
// docs/link.md shows the layout.
#pragma once

#include <optional>

#include "common/bytes.h"
#include "common/inline_vector.h"
#include "common/units.h"

namespace wovenline {

enum DatagramFlag : uint8_t {
  kHasAck = 1 << 0,
  // The acknowledgement also lists datagrams that parity recovered.
  kHasRecoveredRanges = 1 << 1,
  kAckEliciting = 1 << 2,
  kAckImmediately = 1 << 3,
  // The chunks are a source symbol for parity, and the last two bytes are its symbol number.
  kProtected = 1 << 4,
  kParity = 1 << 5,
};
inline constexpr uint8_t kAllDatagramFlags = 0x3f;

// Packet numbers from begin up to, not including, end.
struct NumberRange {
  uint64_t begin;
  uint64_t end;
  bool operator==(const NumberRange&) const = default;
};

// Descending and disjoint. 48 ranges describe about 370 datagrams at 15% loss, in about 100 bytes.
class RangeList {
 public:
  static constexpr size_t kCapacity = 48;

  // Not defaulted, so that value initialization does not clear ranges_ for every datagram.
  RangeList() {}  // NOLINT(modernize-use-equals-default)
  void push_back(NumberRange range) { ranges_[size_++] = range; }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  const NumberRange& operator[](size_t index) const { return ranges_[index]; }

 private:
  std::array<NumberRange, kCapacity> ranges_;
  size_t size_ = 0;
};

struct AckFrame {
  // Of the largest received number: its arrival on the receiver's clock, in microseconds modulo 2^32, and the time
  // from then to this frame.
  uint32_t arrival_timestamp = 0;
  Duration hold_time{};
  // Never empty. Nothing is known about numbers below the last range, which may itself be empty.
  RangeList received;
  RangeList recovered;
};

// Returns the flags that announce the frame.
uint8_t write_ack_frame(ByteWriter& writer, const AckFrame& frame);
// next_number is the reader's own next packet number; a frame that reaches it invalidates reader.
void read_ack_frame(ByteReader& reader, uint8_t flags, uint64_t next_number, AckFrame& frame);

// A whole message or a fragment of one.
struct Chunk {
  uint32_t message_number = 0;
  uint16_t offset = 0;
  uint16_t message_size = 0;
  Bytes data;

  bool is_fragment() const { return data.size() != message_size; }
};

inline constexpr size_t kMaxChunkHeaderSize = 9;

// Omits the message number of a chunk that follows its predecessor.
class ChunkWriter {
 public:
  explicit ChunkWriter(MutableBytes output) : writer_(output) {}

  // The data bytes that a chunk could still hold.
  size_t get_capacity(uint32_t message_number, bool is_fragment) const {
    const size_t header_size = 2 + (message_number == next_number_ ? 0 : 4) + (is_fragment ? 3 : 0);
    return std::max(writer_.get_remaining_size(), header_size) - header_size;
  }
  void write_chunk(const Chunk& chunk);
  size_t get_size() const { return writer_.get_size(); }
  size_t get_remaining_size() const { return writer_.get_remaining_size(); }

 private:
  ByteWriter writer_;
  std::optional<uint32_t> next_number_;
};

class ChunkReader {
 public:
  explicit ChunkReader(Bytes input) : reader_(input) {}

  // Returns nullopt at the end, at padding (zeros) and at a malformed chunk.
  std::optional<Chunk> read_chunk();
  bool is_valid() const { return reader_.is_valid(); }

 private:
  ByteReader reader_;
  std::optional<uint32_t> next_number_;
};

// A source symbol is a truncated packet number followed by the datagram's chunks, extended with zeros.
inline constexpr size_t kSymbolPrefixSize = 4;
inline constexpr size_t kSymbolNumberSize = 2;
inline constexpr size_t kParityHeaderSize = 4;
// The most source symbols in one parity symbol. Coding costs CPU in proportion; 64 need 25% parity at 15% loss.
inline constexpr size_t kMaxParitySpan = 64;
inline constexpr size_t kParityRowCount = 128;

// A linear combination of symbol_count consecutive source symbols; row selects the coefficients.
struct ParityFrame {
  uint16_t first_symbol = 0;
  uint8_t symbol_count = 0;
  uint8_t row = 0;
  Bytes data;
};

// Writes the header; the caller appends the data.
void write_parity_header(ByteWriter& writer, const ParityFrame& frame);
std::optional<ParityFrame> read_parity_frame(ByteReader& reader);

}  // namespace wovenline
