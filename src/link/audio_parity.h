// Parity of audio, which travels inside the datagrams of later audio and so costs no datagram of its own. Each audio
// chunk is a source symbol, and each parity symbol covers a sliding window of earlier ones. docs/link.md has the
// layout.
#pragma once

#include "common/inline_vector.h"
#include "link/parity_decoder.h"

namespace wovenline {

// A parity symbol is as large as the largest source of its window, so larger chunks get copies instead. This holds 20
// ms of audio at 96 kbit/s.
inline constexpr size_t kMaxAudioSourceSize = 320;
// Only this many of a datagram's first chunks can be sources.
inline constexpr size_t kMaxAudioSourceCount = 16;
inline constexpr size_t kAudioParityTrailerSize = 8;

struct AudioSource {
  Chunk chunk;
  // Among the chunks of its datagram.
  uint8_t chunk_index = 0;
  // The parity symbols that it adds, and until when parity covers it.
  float parity_ratio = 0;
  Instant expiry_time;
};
using AudioSourceList = InlineVector<AudioSource, kMaxAudioSourceCount>;

class AudioParityEncoder {
 public:
  AudioParityEncoder(LinkKind kind, uint64_t first_symbol_number) : symbols_(first_symbol_number), format_(kind) {}

  // Chooses the parity of the next datagram, and returns its size without the trailer, which is at most max_size.
  size_t prepare_parity(Instant now, size_t max_size);
  void cancel_parity() { prepared_count_ = 0; }
  // Appends the prepared parity and the trailer to the chunk_count chunks of a datagram, of which sources are a part.
  void write_frame(uint64_t packet_number, size_t chunk_count, const AudioSourceList& sources, ByteWriter& writer);

 private:
  struct Symbol {
    PooledBuffer bytes;
    Instant expiry_time;
  };

  void remove_oldest_symbol();

  RingBuffer<Symbol> symbols_;
  NumberFormat format_;
  // The parity symbols that sources have added and no datagram has carried.
  float owed_count_ = 0;
  uint16_t prepared_symbol_size_ = 0;
  uint8_t prepared_count_ = 0;
  uint8_t next_row_ = 0;
};

// The content of a datagram with kHasAudioParity.
struct AudioParityFrame {
  Bytes chunks;
  // Bit i is set if chunk i is a source. Their symbol numbers are consecutive, and follow those that parity covers.
  uint16_t source_mask = 0;
  // Its data holds parity_count symbols of equal size, in consecutive rows.
  ParityFrame parity;
  uint8_t parity_count = 0;
};

std::optional<AudioParityFrame> read_audio_parity_frame(Bytes content);

class AudioParityDecoder {
 public:
  struct RecoveredChunk {
    // As in a datagram, followed by padding.
    Bytes bytes;
    // Set once all chunks of its datagram are recovered.
    std::optional<uint16_t> packet_number;
  };

  AudioParityDecoder(LinkKind kind, uint16_t first_symbol_number);

  // Returns false if a source is missing from the chunks or exceeds kMaxAudioSourceSize.
  bool add_frame(Instant now, uint64_t packet_number, const AudioParityFrame& frame);
  // The result is valid until the next call of add_frame.
  std::optional<RecoveredChunk> take_recovered_chunk();
  void remove_stale_symbols(Instant now) { decoder_.remove_stale_symbols(now); }
  bool empty() const { return decoder_.empty(); }

 private:
  NumberFormat format_;
  ParityDecoder decoder_;
  // One entry for each chunk that was recovered since the last frame.
  std::vector<uint16_t> recovered_packet_numbers_;
};

}  // namespace wovenline
