#include "runtime/control/event_files.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <zstd.h>

#include <fstream>

#include "common/random.h"
#include "net/clocks.h"
#include "net/file_descriptor.h"
#include "wire/message_codec.h"

namespace wovenline {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kSegmentCount = 32;
// The compressed size, the original size, and a hash of the compressed bytes.
constexpr size_t kHeaderSize = 16;
// Above the 1,000 largest call records of one block.
constexpr size_t kMaxBlockSize = 128 << 20;
constexpr int kCompressionLevel = 1;

ByteVector encode_block(const EventBlock& block) {
  const ByteVector content = encode_message(block);
  ByteVector bytes(kHeaderSize + ZSTD_compressBound(content.size()));
  const size_t size =
      ZSTD_compress(&bytes[kHeaderSize], bytes.size() - kHeaderSize, content.data(), content.size(), kCompressionLevel);
  if (ZSTD_isError(size) != 0) throw std::runtime_error(ZSTD_getErrorName(size));
  bytes.resize(kHeaderSize + size);
  ByteWriter writer(bytes);
  writer.write<uint32_t>(size);
  writer.write<uint32_t>(content.size());
  writer.write<uint64_t>(hash_bytes(Bytes(bytes).subspan(kHeaderSize)));
  return bytes;
}

}  // namespace

EventFiles::EventFiles(fs::path directory, uint64_t max_bytes, std::string node_name)
    : directory_(std::move(directory)), max_bytes_(max_bytes), node_name_(std::move(node_name)) {}

fs::path EventFiles::get_path(uint64_t segment) const { return directory_ / fmt::format("{}.events", segment); }

std::map<uint64_t, uint64_t> EventFiles::list_segments() const {
  std::map<uint64_t, uint64_t> sizes;
  std::error_code error;
  for (const fs::directory_entry& file : fs::directory_iterator(directory_, error)) {
    uint64_t segment = 0;
    const uint64_t size = file.file_size(error);
    if (!error && file.path().extension() == ".events" && absl::SimpleAtoi(file.path().stem().string(), &segment))
      sizes[segment] = size;
  }
  return sizes;
}

// The last block may name the next segment. The time keeps an erased disk from repeating the numbers of old cursors.
EventPosition EventFiles::start_chain() {
  fs::create_directories(directory_);
  const std::map<uint64_t, uint64_t> segments = list_segments();
  const uint64_t time_us = read_wall_clock().time_since_epoch() / 1us;
  return {node_name_, segments.empty() ? time_us : std::max(time_us, segments.rbegin()->first + 2)};
}

void EventFiles::delete_oldest_segments() {
  const std::map<uint64_t, uint64_t> segments = list_segments();
  uint64_t total_bytes = max_bytes_ / kSegmentCount;
  for (auto entry = segments.rbegin(); entry != segments.rend(); ++entry) {
    total_bytes += entry->second;
    // A write that failed has left an empty one.
    if (total_bytes > max_bytes_ || entry->second == 0) fs::remove(get_path(entry->first));
  }
}

void EventFiles::free_disk_space(uint64_t byte_count) {
  const std::map<uint64_t, uint64_t> segments = list_segments();
  auto first_kept = segments.begin();
  for (uint64_t freed_bytes = 0; freed_bytes < byte_count; freed_bytes += first_kept++->second) {
    if (first_kept == segments.end() || std::next(first_kept) == segments.end()) return;
  }
  for (auto entry = segments.begin(); entry != first_kept; ++entry) fs::remove(get_path(entry->first));
}

void EventFiles::append_block(EventBlock block) try {
  const std::optional<EventPosition> end_position = get_end_position();
  const EventPosition position = end_position ? *end_position : start_chain();
  const fs::path path = get_path(position.segment);
  if (position.offset == 0) {
    delete_oldest_segments();
  } else if (fs::file_size(path) != position.offset) {
    throw std::runtime_error(path.string() + " was changed by another process");
  }
  // A stored block has only the segment of next_position, because the offset depends on its own size.
  block.next_position = {.segment = position.segment + (position.offset >= max_bytes_ / kSegmentCount ? 1 : 0)};
  const ByteVector bytes = encode_block(block);
  if (!(std::ofstream(path, std::ios::binary | std::ios::app) << to_text(bytes)).flush())
    check_system_call(-1, "cannot write " + path.string());
  const uint64_t segment = block.next_position.segment;
  const std::scoped_lock lock(mutex_);
  end_position_ = {node_name_, segment, segment == position.segment ? position.offset + bytes.size() : 0};
} catch (const std::exception&) {
  end_chain();
  throw;
}

void EventFiles::end_chain() {
  const std::scoped_lock lock(mutex_);
  end_position_.reset();
}

std::optional<EventPosition> EventFiles::get_end_position() const {
  const std::scoped_lock lock(mutex_);
  return end_position_;
}

std::optional<EventBlock> EventFiles::read_block(const EventPosition& position) const {
  std::ifstream file(get_path(position.segment), std::ios::binary);
  std::string bytes(kHeaderSize, '\0');
  if (!file.seekg(static_cast<std::streamoff>(position.offset)).read(bytes.data(), kHeaderSize)) return std::nullopt;
  ByteReader reader(to_bytes(bytes));
  const auto size = reader.read<uint32_t>();
  const auto content_size = reader.read<uint32_t>();
  const auto hash = reader.read<uint64_t>();
  if (std::max(size, content_size) > kMaxBlockSize) return std::nullopt;
  bytes.resize(size);
  if (!file.read(bytes.data(), size) || hash_bytes(to_bytes(bytes)) != hash) return std::nullopt;
  ByteVector content(content_size);
  if (ZSTD_decompress(content.data(), content.size(), bytes.data(), size) != content_size) return std::nullopt;
  std::optional<EventBlock> block = decode_message<EventBlock>(content);
  if (!block) return std::nullopt;
  block->next_position.node_name = node_name_;
  if (block->next_position.segment == position.segment)
    block->next_position.offset = position.offset + kHeaderSize + size;
  return block;
}

std::optional<EventPosition> EventFiles::find_later_segment(const EventPosition& position) const {
  const std::map<uint64_t, uint64_t> segments = list_segments();
  const auto later = segments.upper_bound(position.segment);
  return later == segments.end() ? std::nullopt : std::optional(EventPosition{node_name_, later->first});
}

}  // namespace wovenline
