#include "runtime/control/supervisor/etcd_log_file.h"

#include <isa-l/crc.h>

#include <protozero/exception.hpp>

#include "common/bytes.h"

namespace wovenline {
namespace {

// A frame is a header, a record, and padding to a multiple of the header's size.
constexpr size_t kFrameHeaderSize = sizeof(uint64_t);
constexpr size_t kSectorSize = 512;

size_t get_record_size(uint64_t header) { return header & (UINT64_MAX >> 8); }
// The top byte of the header holds the size of the padding.
size_t get_frame_size(uint64_t header) { return kFrameHeaderSize + get_record_size(header) + (header >> 56 & 7); }

uint32_t extend_checksum(uint32_t checksum, std::string_view data) {
  return ~crc32_iscsi(const_cast<uint8_t*>(to_bytes(data).data()), data.size(), ~checksum);
}

bool is_all_zeros(std::string_view bytes) { return bytes.find_first_not_of('\0') == std::string_view::npos; }

}  // namespace

std::optional<EtcdLogRecord> LogFileReader::read_record() {
  const std::optional<Frame> frame = parse_valid_frame(position_);
  if (!frame) return std::nullopt;
  position_ = frame->end;
  return frame->record;
}

// A record is verified with the checksum of the one before it, so the first one after the damage is skipped too.
bool LogFileReader::skip_damage() {
  for (size_t offset = position_.offset; offset < bytes_.size(); offset += kFrameHeaderSize) {
    if (read_frame_header(offset) == 0) continue;
    if (const std::optional<Frame> frame = parse_frame(offset); frame && parse_valid_frame(frame->end)) {
      position_ = frame->end;
      return true;
    }
  }
  return false;
}

bool LogFileReader::is_at_end() const { return is_all_zeros(bytes_.substr(position_.offset)); }

bool LogFileReader::is_record_torn() const {
  const uint64_t header = read_frame_header(position_.offset);
  const size_t end_offset = position_.offset + get_frame_size(header);
  if (header == 0 || end_offset > bytes_.size()) return true;
  for (size_t offset = position_.offset + kFrameHeaderSize; offset < end_offset;) {
    const size_t size = std::min(kSectorSize - offset % kSectorSize, end_offset - offset);
    if (is_all_zeros(bytes_.substr(offset, size))) return true;
    offset += size;
  }
  return false;
}

// Returns 0 at the end of the file.
uint64_t LogFileReader::read_frame_header(size_t offset) const {
  return ByteReader(to_bytes(bytes_.substr(offset))).read<uint64_t>();
}

std::optional<LogFileReader::Frame> LogFileReader::parse_frame(size_t offset) const try {
  const uint64_t header = read_frame_header(offset);
  if (header == 0 || get_frame_size(header) > bytes_.size() - offset) return std::nullopt;
  const ProtobufMessage record(bytes_.substr(offset + kFrameHeaderSize, get_record_size(header)));
  const uint64_t type = record.get_integer(1);
  if (type < kMetadataRecord || type > kSnapshotRecord) return std::nullopt;
  return Frame{{type, record.get_bytes(3)},
               {offset + get_frame_size(header), static_cast<uint32_t>(record.get_integer(2))}};
} catch (const protozero::exception&) {
  return std::nullopt;
}

// A file starts with a checksum record, which has the checksum of the files before it.
std::optional<LogFileReader::Frame> LogFileReader::parse_valid_frame(EtcdLogPosition start) const {
  const std::optional<Frame> frame = parse_frame(start.offset);
  const bool is_valid = frame && ((start.offset == 0 && frame->record.type == kChecksumRecord) ||
                                  extend_checksum(start.checksum, frame->record.data) == frame->end.checksum);
  return is_valid ? frame : std::nullopt;
}

void LogFileWriter::add_record(RecordType type, ProtobufFields fields) {
  const std::string data = encode_protobuf(fields);
  checksum_ = extend_checksum(checksum_, data);
  const std::string record = encode_protobuf({type, checksum_, data});
  const uint64_t padding_size = -record.size() % kFrameHeaderSize;
  const uint64_t header = record.size() | (padding_size == 0 ? 0 : (0x80 | padding_size) << 56);
  bytes_.append(reinterpret_cast<const char*>(&header), sizeof header).append(record).append(padding_size, '\0');
}

}  // namespace wovenline
