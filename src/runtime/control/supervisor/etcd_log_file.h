// The records of one file of etcd's write-ahead log. The numbers are those of etcd's walpb/record.proto.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace wovenline {

enum RecordType : uint8_t { kMetadataRecord = 1, kEntryRecord, kStateRecord, kChecksumRecord, kSnapshotRecord };

// The integer and byte fields of one protocol buffer. It refers to its input. Throws protozero::exception.
class ProtobufMessage {
 public:
  explicit ProtobufMessage(std::string_view bytes);

  uint64_t get_integer(size_t tag) const { return integers_[tag].empty() ? 0 : integers_[tag].back(); }
  const std::vector<uint64_t>& get_integers(size_t tag) const { return integers_[tag]; }
  std::string_view get_bytes(size_t tag) const { return bytes_[tag]; }
  ProtobufMessage get_message(size_t tag) const { return ProtobufMessage(bytes_[tag]); }

 private:
  static constexpr size_t kFieldCount = 5;
  std::array<std::vector<uint64_t>, kFieldCount> integers_;
  std::array<std::string_view, kFieldCount> bytes_;
};

struct EtcdLogRecord {
  uint64_t type = 0;
  std::string_view data;
};

// The end of a record. checksum is the CRC-32C of all data up to there, that of earlier files included.
struct EtcdLogPosition {
  size_t offset = 0;
  uint32_t checksum = 0;
};

class LogFileReader {
 public:
  // bytes outlives the reader and its records.
  explicit LogFileReader(std::string_view bytes) : bytes_(bytes) {}

  // Returns nullopt, and stays at its position, at the end of the file or at an invalid record.
  std::optional<EtcdLogRecord> read_record();
  // Moves to the next valid record after an invalid one. Returns false if there is none.
  bool skip_damage();
  EtcdLogPosition get_position() const { return position_; }
  // Whether only zeros follow the position.
  bool is_at_end() const;
  // Whether an interrupted write explains the invalid record at the position: it is cut off, or has a sector of zeros.
  bool is_record_torn() const;

 private:
  struct Frame {
    EtcdLogRecord record;
    EtcdLogPosition end;
  };
  uint64_t read_frame_header(size_t offset) const;
  std::optional<Frame> parse_frame(size_t offset) const;
  std::optional<Frame> parse_valid_frame(EtcdLogPosition start) const;

  std::string_view bytes_;
  EtcdLogPosition position_;
};

class LogFileWriter {
 public:
  // checksum is that of the position at which the records will be written.
  explicit LogFileWriter(uint32_t checksum = 0) : checksum_(checksum) {}

  // The record's data is a protocol buffer with integers as its fields 1, 2 and so on.
  void add_record(RecordType type, std::initializer_list<uint64_t> integers);
  const std::string& get_bytes() const { return bytes_; }

 private:
  std::string bytes_;
  uint32_t checksum_;
};

}  // namespace wovenline
