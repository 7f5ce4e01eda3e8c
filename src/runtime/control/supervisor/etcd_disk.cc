#include "runtime/control/supervisor/etcd_disk.h"

#include <fmt/format.h>
#include <isa-l/crc.h>

#include <fstream>
#include <map>
#include <protozero/pbf_reader.hpp>

#include "runtime/support/files.h"

namespace wovenline {
namespace {

namespace fs = std::filesystem;

// The numbers in this file are those of etcd's walpb/record.proto, raftpb/raft.proto and snappb/snap.proto.
enum RecordType : uint8_t { kMetadataRecord = 1, kEntryRecord, kStateRecord, kChecksumRecord, kSnapshotRecord };
enum ChangeType : uint8_t { kAddVoter, kRemoveMember, kUpdateMember, kAddLearner };
constexpr uint64_t kConfigurationEntry = 1;
// The entries that create a cluster have this term; a leader's have higher ones.
constexpr uint64_t kBootstrapTerm = 1;
// Above etcd's largest request, so that a damaged length allocates nothing.
constexpr size_t kMaxRecordSize = 64 << 20;

// The integer and byte fields of one protocol buffer. It refers to its input.
class Message {
 public:
  explicit Message(std::string_view bytes) {
    for (protozero::pbf_reader reader(bytes.data(), bytes.size()); reader.next();) {
      const uint32_t tag = reader.tag();
      if (tag < kFieldCount && reader.wire_type() == protozero::pbf_wire_type::varint) {
        integers_[tag].push_back(reader.get_uint64());
      } else if (tag < kFieldCount && reader.wire_type() == protozero::pbf_wire_type::length_delimited) {
        const protozero::data_view view = reader.get_view();
        bytes_[tag] = {view.data(), view.size()};
      } else {
        reader.skip();
      }
    }
  }

  uint64_t get_integer(size_t tag) const { return integers_[tag].empty() ? 0 : integers_[tag].back(); }
  const std::vector<uint64_t>& get_integers(size_t tag) const { return integers_[tag]; }
  std::string_view get_bytes(size_t tag) const { return bytes_[tag]; }
  Message get_message(size_t tag) const { return Message(bytes_[tag]); }

 private:
  static constexpr size_t kFieldCount = 5;
  std::array<std::vector<uint64_t>, kFieldCount> integers_;
  std::array<std::string_view, kFieldCount> bytes_;
};

std::vector<fs::path> list_log_files(const fs::path& etcd_directory) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(etcd_directory / "member/wal", error)) {
    if (entry.path().extension() == ".wal") paths.push_back(entry.path());
  }
  std::sort(paths.begin(), paths.end());
  return paths;
}

class LogFileReader {
 public:
  explicit LogFileReader(const fs::path& path) : file_(path, std::ios::binary) {
    if (!file_) throw ClusterError(fmt::format("cannot open {}", path.string()));
  }

  // Returns the next record's type and data, which is valid until the next call; nullopt at the end or at damage.
  std::optional<std::pair<uint64_t, std::string_view>> read_record() {
    uint64_t frame = 0;
    if (!file_.read(reinterpret_cast<char*>(&frame), sizeof frame) || frame == 0) return std::nullopt;
    is_damaged_ = true;
    // The top byte of the frame holds the size of the padding.
    const uint64_t size = frame & (UINT64_MAX >> 8);
    if (size > kMaxRecordSize) return std::nullopt;
    buffer_.resize(size + (frame >> 56 & 7));
    if (!file_.read(buffer_.data(), static_cast<std::streamsize>(buffer_.size()))) return std::nullopt;
    try {
      const Message record(std::string_view(buffer_).substr(0, size));
      const std::string_view data = record.get_bytes(3);
      // Each checksum is the CRC-32C of all data so far, and a file starts with that of the files before it.
      auto* data_bytes = reinterpret_cast<uint8_t*>(const_cast<char*>(data.data()));
      checksum_ = record.get_integer(1) == kChecksumRecord ? record.get_integer(2)
                                                           : ~crc32_iscsi(data_bytes, data.size(), ~checksum_);
      if (checksum_ != record.get_integer(2)) return std::nullopt;
      is_damaged_ = false;
      return std::pair(record.get_integer(1), data);
    } catch (const protozero::exception&) {
      return std::nullopt;
    }
  }

  bool is_damaged() const { return is_damaged_; }

 private:
  std::ifstream file_;
  std::string buffer_;
  uint32_t checksum_ = 0;
  bool is_damaged_ = false;
};

struct LogContents {
  struct MembershipChange {
    uint64_t term = 0;
    uint64_t type = 0;
    MemberId member_id = 0;
  };

  void add_record(uint64_t type, const Message& data) {
    if (type == kMetadataRecord) {
      state.member_id = data.get_integer(1);
      state.cluster_id = data.get_integer(2);
    } else if (type == kStateRecord) {
      state.commit_index = data.get_integer(3);
    } else if (type == kSnapshotRecord) {
      snapshot_terms[data.get_integer(1)] = data.get_integer(2);
    } else if (type == kEntryRecord) {
      state.last_term = data.get_integer(2);
      state.last_index = data.get_integer(3);
      // An entry replaces all earlier ones from its index on.
      changes.erase(changes.lower_bound(state.last_index), changes.end());
      if (data.get_integer(1) == kConfigurationEntry) {
        const Message change = data.get_message(4);
        changes[state.last_index] = {state.last_term, change.get_integer(2), change.get_integer(3)};
      }
    }
  }

  RaftDiskState state;
  // Both by log index.
  std::map<uint64_t, uint64_t> snapshot_terms;
  std::map<uint64_t, MembershipChange> changes;
};

// Starts from the newest committed snapshot, as etcd does, and applies the committed changes after it.
RaftDiskState compute_state(const fs::path& etcd_directory, LogContents log) {
  RaftDiskState& state = log.state;
  std::set<MemberId> learners;
  uint64_t snapshot_index = 0;
  for (auto snapshot = log.snapshot_terms.rbegin(); snapshot != log.snapshot_terms.rend(); ++snapshot) {
    const auto [index, term] = *snapshot;
    const fs::path path = etcd_directory / fmt::format("member/snap/{:016x}-{:016x}.snap", term, index);
    if (index > state.commit_index || !fs::exists(path)) continue;
    const std::string file = read_file(path, kMaxRecordSize);
    const Message configuration = Message(file).get_message(2).get_message(2).get_message(1);
    state.voters.insert(configuration.get_integers(1).begin(), configuration.get_integers(1).end());
    learners.insert(configuration.get_integers(2).begin(), configuration.get_integers(2).end());
    snapshot_index = index;
    if (std::pair(term, index) > std::pair(state.last_term, state.last_index)) {
      state.last_term = term;
      state.last_index = index;
    }
    break;
  }
  for (const auto& [index, change] : log.changes) {
    if (index <= snapshot_index || index > state.commit_index) continue;
    if (change.type == kAddLearner) learners.insert(change.member_id);
    // etcd logs the promotion of a member that has meanwhile been removed, and then ignores it.
    if (change.type == kAddVoter && (learners.erase(change.member_id) > 0 || change.term == kBootstrapTerm)) {
      state.voters.insert(change.member_id);
    }
    if (change.type == kRemoveMember) {
      state.voters.erase(change.member_id);
      learners.erase(change.member_id);
    }
  }
  return state;
}

}  // namespace

std::optional<RaftDiskState> read_disk_state(const fs::path& etcd_directory) try {
  const std::vector<fs::path> paths = list_log_files(etcd_directory);
  if (paths.empty()) return std::nullopt;
  LogContents log;
  for (const fs::path& path : paths) {
    LogFileReader reader(path);
    while (const auto record = reader.read_record()) log.add_record(record->first, Message(record->second));
    if ((reader.is_damaged() && path != paths.back()) || log.state.member_id == 0) {
      throw ClusterError(fmt::format("{} is damaged or has an unknown format", path.string()));
    }
  }
  return compute_state(etcd_directory, std::move(log));
} catch (const protozero::exception& error) {
  throw ClusterError(fmt::format("{} is damaged: {}", etcd_directory.string(), error.what()));
}

uint64_t read_cluster_id(const fs::path& etcd_directory) try {
  const std::vector<fs::path> paths = list_log_files(etcd_directory);
  if (paths.empty()) return 0;
  LogFileReader reader(paths.back());
  while (const auto record = reader.read_record()) {
    if (record->first == kMetadataRecord) return Message(record->second).get_integer(2);
  }
  return 0;
} catch (const ClusterError&) {
  return 0;
}

}  // namespace wovenline
