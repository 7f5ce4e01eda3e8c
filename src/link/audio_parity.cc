#include "link/audio_parity.h"

#include <algorithm>

#include "link/parity_code.h"

namespace wovenline {
namespace {

// The trailer gives the size of a parity symbol in this unit.
constexpr size_t kSymbolSizeUnit = 2;
// The low 16 bits of the packet number, and the datagram's chunk count.
constexpr size_t kAudioSymbolPrefixSize = 3;
constexpr size_t kMaxAudioSymbolSize = kAudioSymbolPrefixSize + kMaxChunkHeaderSize + kMaxAudioSourceSize;
static_assert(kMaxAudioSymbolSize % kSymbolSizeUnit == 0 && kMaxAudioSymbolSize <= UINT8_MAX * kSymbolSizeUnit);
// Two full datagrams. Parity that has found no room for longer would be too late.
constexpr float kMaxOwedCount = 16;

PooledBuffer make_audio_symbol(uint64_t packet_number, size_t chunk_count, NumberFormat format, const Chunk& chunk) {
  std::array<uint8_t, kMaxAudioSymbolSize> buffer;
  ChunkWriter chunk_writer(buffer, format);
  chunk_writer.write_chunk(chunk);
  PooledBuffer symbol(kAudioSymbolPrefixSize + chunk_writer.get_size());
  ByteWriter writer(symbol.get_bytes());
  writer.write<uint16_t>(packet_number);
  writer.write<uint8_t>(std::min(chunk_count, kMaxAudioSourceCount + 1));
  writer.write_bytes(Bytes(buffer).first(chunk_writer.get_size()));
  return symbol;
}

}  // namespace

void AudioParityEncoder::remove_oldest_symbol() {
  symbols_.front().bytes.reset();
  symbols_.pop_front();
}

size_t AudioParityEncoder::prepare_parity(Instant now, size_t max_size) {
  while (!symbols_.empty() && symbols_.front().expiry_time < now) remove_oldest_symbol();
  if (symbols_.empty()) owed_count_ = 0;
  if (owed_count_ < 1) return 0;
  size_t symbol_size = 1;
  for (uint64_t number = symbols_.get_begin_index(); number < symbols_.get_end_index(); ++number) {
    const PooledBuffer& bytes = symbols_[number].bytes;
    symbol_size = std::max(symbol_size, bytes.size());
    // For write_frame, while the chunks are packed.
    prefetch_bytes(bytes.data(), bytes.size() + kCacheLineSize - 1);
  }
  prepared_symbol_size_ = (symbol_size + kSymbolSizeUnit - 1) / kSymbolSizeUnit * kSymbolSizeUnit;
  prepared_count_ = std::min({static_cast<size_t>(owed_count_), max_size / prepared_symbol_size_, symbols_.size()});
  owed_count_ -= static_cast<float>(prepared_count_);
  return size_t{prepared_count_} * prepared_symbol_size_;
}

void AudioParityEncoder::write_frame(uint64_t packet_number, size_t chunk_count, const AudioSourceList& sources,
                                     ByteWriter& writer) {
  const uint8_t first_row = next_row_;
  for (size_t index = 0; index < prepared_count_; ++index) {
    const MutableBytes parity = writer.reserve_bytes(prepared_symbol_size_);
    std::ranges::fill(parity, 0);
    for (uint64_t number = symbols_.get_begin_index(); number < symbols_.get_end_index(); ++number)
      add_scaled_bytes(parity, symbols_[number].bytes.get_bytes(), get_parity_coefficient(next_row_, number));
    next_row_ = (next_row_ + 1) % kParityRowCount;
  }
  uint16_t source_mask = 0;
  for (const AudioSource& source : sources) source_mask |= 1U << source.chunk_index;
  writer.write<uint16_t>(source_mask);
  writer.write<uint8_t>(std::exchange(prepared_count_, 0));
  writer.write<uint8_t>(prepared_symbol_size_ / kSymbolSizeUnit);
  write_parity_header(
      writer,
      {static_cast<uint16_t>(symbols_.get_begin_index()), static_cast<uint8_t>(symbols_.size()), first_row, {}});

  for (const AudioSource& source : sources) {
    if (symbols_.size() == kMaxParitySpan) remove_oldest_symbol();
    symbols_.push_back({make_audio_symbol(packet_number, chunk_count, format_, source.chunk), source.expiry_time});
    owed_count_ = std::min(owed_count_ + source.parity_ratio, kMaxOwedCount);
  }
}

std::optional<AudioParityFrame> read_audio_parity_frame(Bytes content) {
  if (content.size() < kAudioParityTrailerSize) return std::nullopt;
  ByteReader reader(content.last(kAudioParityTrailerSize));
  content = content.first(content.size() - kAudioParityTrailerSize);
  AudioParityFrame frame{.source_mask = reader.read<uint16_t>(), .parity_count = reader.read<uint8_t>()};
  const size_t symbol_size = reader.read<uint8_t>() * kSymbolSizeUnit;
  const size_t parity_size = frame.parity_count * symbol_size;
  if (symbol_size > kMaxAudioSymbolSize || parity_size > content.size()) return std::nullopt;
  frame.parity = {reader.read<uint16_t>(), reader.read<uint8_t>(), reader.read<uint8_t>(), content.last(parity_size)};
  if (frame.parity.symbol_count > kMaxParitySpan || frame.parity_count > frame.parity.symbol_count) return std::nullopt;
  frame.chunks = content.first(content.size() - parity_size);
  return frame;
}

AudioParityDecoder::AudioParityDecoder(LinkKind kind, uint16_t first_symbol_number)
    : format_(kind), decoder_(/*interleaving_depth=*/1, kMaxAudioSymbolSize, first_symbol_number) {}

bool AudioParityDecoder::add_frame(Instant now, uint64_t packet_number, const AudioParityFrame& frame) {
  recovered_packet_numbers_.clear();
  InlineVector<Chunk, kMaxAudioSourceCount + 1> chunks;
  ChunkReader reader(frame.chunks, format_);
  while (chunks.size() <= kMaxAudioSourceCount) {
    const std::optional<Chunk> chunk = reader.read_chunk();
    if (!chunk) break;
    if ((frame.source_mask >> chunks.size() & 1) != 0 && chunk->data.size() > kMaxAudioSourceSize) return false;
    chunks.push_back(*chunk);
  }
  if (frame.source_mask >> chunks.size() != 0) return false;

  uint16_t number = frame.parity.first_symbol + frame.parity.symbol_count;
  for (size_t index = 0; index < chunks.size(); ++index) {
    if ((frame.source_mask >> index & 1) != 0)
      decoder_.add_source(now, number++, make_audio_symbol(packet_number, chunks.size(), format_, chunks[index]));
  }
  for (size_t index = 0; index < frame.parity_count; ++index) {
    const size_t symbol_size = frame.parity.data.size() / frame.parity_count;
    ParityFrame parity = frame.parity;
    parity.row = (parity.row + index) % kParityRowCount;
    parity.data = parity.data.subspan(index * symbol_size, symbol_size);
    decoder_.add_parity(now, parity);
  }
  return true;
}

std::optional<AudioParityDecoder::RecoveredChunk> AudioParityDecoder::take_recovered_chunk() {
  const std::optional<Bytes> symbol = decoder_.take_recovered_symbol();
  if (!symbol) return std::nullopt;
  ByteReader reader(*symbol);
  const auto packet_number = reader.read<uint16_t>();
  const auto chunk_count = reader.read<uint8_t>();
  recovered_packet_numbers_.push_back(packet_number);
  const bool is_complete = std::ranges::count(recovered_packet_numbers_, packet_number) == chunk_count;
  return RecoveredChunk{reader.read_remaining(), is_complete ? std::optional(packet_number) : std::nullopt};
}

}  // namespace wovenline
