// The records of one file of etcd's write-ahead log. The numbers are those of etcd's walpb/record.proto.
#pragma once

#include <optional>

#include "runtime/control/supervisor/protobuf_message.h"

namespace wovenline {

enum RecordType : uint8_t { kMetadataRecord = 1, kEntryRecord, kStateRecord, kChecksumRecord, kSnapshotRecord };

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

  void add_record(RecordType type, ProtobufFields fields);
  const std::string& get_bytes() const { return bytes_; }

 private:
  std::string bytes_;
  uint32_t checksum_;
};

}  // namespace wovenline
