#include "runtime/control/supervisor/etcd_disk.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <fstream>

#include "net/file_descriptor.h"
#include "runtime/control/supervisor/etcd_database.h"
#include "runtime/control/supervisor/etcd_log_file.h"
#include "runtime/control/supervisor/skipped_write_detector.h"
#include "runtime/support/files.h"

namespace wovenline {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

// The numbers in this file are those of etcd's raftpb/raft.proto and snappb/snap.proto.
enum ChangeType : uint8_t { kAddVoter, kRemoveMember, kUpdateMember, kAddLearner };
enum EntryType : uint8_t { kNormalEntry, kConfigurationEntry };
// The entries that create a cluster have this term; a leader's have higher ones.
constexpr uint64_t kBootstrapTerm = 1;
// etcd allocates this much for a file of the log, and starts the next after the write that exceeds it.
constexpr size_t kLogFileSize = 64'000'000;
constexpr size_t kMaxFileSize = 1 << 30;
// Hours of appends at the highest rate. A database that is further ahead of its log has a damaged index.
constexpr uint64_t kMaxMissingEntryCount = 4'000'000;
constexpr std::string_view kSoleStartFileName = "sole-start-pending";
constexpr std::string_view kSoleStartCommitFileName = "commit-index-before-sole-start";

std::vector<fs::path> list_log_files(const fs::path& etcd_directory) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(etcd_directory / "member/wal", error)) {
    if (entry.path().extension() == ".wal") paths.push_back(entry.path());
  }
  std::sort(paths.begin(), paths.end());
  return paths;
}

void sync_path(const fs::path& path) {
  const std::string operation = "cannot sync " + path.string();
  const FileDescriptor file(check_system_call(open(path.c_str(), O_RDONLY | O_CLOEXEC), operation));
  check_system_call(fsync(file.get()), operation);
}

struct MembershipChange {
  uint64_t type = 0;
  MemberId member_id = 0;
  // The member as JSON; empty for a removal.
  std::string context;
};

struct LogContents {
  void add_record(const EtcdLogRecord& record) {
    const ProtobufMessage data(record.data);
    if (record.type == kMetadataRecord) {
      state.member_id = data.get_integer(1);
      state.cluster_id = data.get_integer(2);
    } else if (record.type == kStateRecord) {
      current_term = data.get_integer(1);
      voted_member_id = data.get_integer(2);
      state.commit_index = data.get_integer(3);
    } else if (record.type == kSnapshotRecord) {
      snapshot_terms[data.get_integer(1)] = data.get_integer(2);
    } else if (record.type == kEntryRecord) {
      state.last_term = data.get_integer(2);
      state.last_index = data.get_integer(3);
      // An entry replaces all earlier ones from its index on.
      changes.erase(changes.lower_bound(state.last_index), changes.end());
      skipped_writes.add_entry(state.last_index, data.get_integer(1) == kNormalEntry ? data.get_bytes(4) : "");
      if (data.get_integer(1) == kConfigurationEntry) {
        const ProtobufMessage change = data.get_message(4);
        changes[state.last_index] = {change.get_integer(2), change.get_integer(3), std::string(change.get_bytes(4))};
      }
    }
  }

  RaftDiskState state;
  uint64_t current_term = 0;
  MemberId voted_member_id = 0;
  // Both by log index.
  std::map<uint64_t, uint64_t> snapshot_terms;
  std::map<uint64_t, MembershipChange> changes;
  fs::path last_file;
  EtcdLogPosition end_position;
  SkippedWriteDetector skipped_writes;
};

struct LogRemainder {
  uint64_t commit_index = 0;
  // Whether etcd wrote again after the write that has the invalid record, which was therefore complete.
  bool has_later_write = false;
};

// Reads the records after an invalid one. A write is some entries and then at most one state, and etcd syncs each
// write that has entries before it begins the next.
LogRemainder read_remainder(LogFileReader reader, uint64_t last_index) {
  LogRemainder remainder;
  bool has_entries = false;
  bool is_synced = false;
  while (reader.skip_damage()) {
    while (const std::optional<EtcdLogRecord> record = reader.read_record()) {
      remainder.has_later_write = is_synced;
      has_entries = has_entries || record->type == kEntryRecord;
      if (record->type != kStateRecord) continue;
      remainder.commit_index = ProtobufMessage(record->data).get_integer(3);
      is_synced = has_entries || remainder.commit_index > last_index;
    }
  }
  return remainder;
}

std::string parse_peer_url(std::string_view member) { return json::parse(member).at("peerURLs").at(0); }

// Starts from the newest committed snapshot, as etcd does.
void apply_snapshot(const fs::path& etcd_directory, LogContents& log) {
  RaftDiskState& state = log.state;
  for (auto entry = log.snapshot_terms.rbegin(); entry != log.snapshot_terms.rend(); ++entry) {
    const auto [index, term] = *entry;
    const fs::path path = etcd_directory / fmt::format("member/snap/{:016x}-{:016x}.snap", term, index);
    if (index > state.commit_index || !fs::exists(path)) continue;
    const std::string file = read_file(path, kMaxFileSize);
    const ProtobufMessage snapshot = ProtobufMessage(file).get_message(2);
    const ProtobufMessage configuration = snapshot.get_message(2).get_message(1);
    state.voters.insert(configuration.get_integers(1).begin(), configuration.get_integers(1).end());
    // The data is etcd's version 2 store, which holds only the membership.
    const json members =
        json::parse(snapshot.get_bytes(1)).at("/Root/Children/0/Children/members/Children"_json_pointer);
    for (const auto& member : members.items()) {
      state.peer_urls[std::stoull(member.key(), nullptr, 16)] =
          parse_peer_url(member.value().at("/Children/raftAttributes/Value"_json_pointer).get<std::string>());
    }
    state.snapshot_index = index;
    if (std::pair(term, index) > std::pair(state.last_term, state.last_index)) {
      state.last_term = term;
      state.last_index = index;
    }
    return;
  }
}

void apply_membership_changes(LogContents& log) {
  RaftDiskState& state = log.state;
  state.last_voters = state.voters;
  for (const auto& [index, change] : log.changes) {
    if (index <= state.snapshot_index) continue;
    const bool is_committed = index <= state.commit_index;
    if (change.type == kRemoveMember) {
      state.last_voters.erase(change.member_id);
      if (is_committed) state.peer_urls.erase(change.member_id);
    } else if (json::parse(change.context).value("isPromote", false)) {
      // etcd logs the promotion of a member that has meanwhile been removed, and then ignores it.
      if (state.peer_urls.contains(change.member_id)) state.last_voters.insert(change.member_id);
    } else {
      if (is_committed || change.type != kUpdateMember)
        state.peer_urls[change.member_id] = parse_peer_url(change.context);
      if (change.type == kAddVoter) state.last_voters.insert(change.member_id);
    }
    if (is_committed) state.voters = state.last_voters;
  }
}

std::optional<LogContents> read_log(const fs::path& etcd_directory) try {
  const std::vector<fs::path> paths = list_log_files(etcd_directory);
  if (paths.empty()) return std::nullopt;
  // Before the log, so that the database of a running member does not appear to be ahead of it.
  const DatabasePosition database = read_database_position(etcd_directory / "member/snap/db");
  LogContents log{.last_file = paths.back(), .skipped_writes = SkippedWriteDetector(database)};
  log.state.database_index = database.index;
  log.state.database_revision = database.revision;
  log.state.is_sole_start_pending = fs::exists(etcd_directory / kSoleStartFileName);
  LogRemainder remainder;
  for (const fs::path& path : paths) {
    const std::string bytes = read_file(path, kMaxFileSize);
    LogFileReader reader(bytes);
    while (const std::optional<EtcdLogRecord> record = reader.read_record()) log.add_record(*record);
    if ((path != paths.back() && !reader.is_at_end()) || log.state.member_id == 0) {
      throw ClusterError(fmt::format("{} is damaged or has an unknown format", path.string()));
    }
    log.end_position = reader.get_position();
    remainder = read_remainder(reader, log.state.last_index);
    if (remainder.has_later_write || !reader.is_record_torn())
      log.state.log_damage = fmt::format("{} is damaged at offset {}", path.string(), log.end_position.offset);
  }
  apply_snapshot(etcd_directory, log);
  apply_membership_changes(log);
  if (const fs::path path = etcd_directory / kSoleStartCommitFileName;
      fs::exists(path) && (log.state.is_sole_start_pending || log.state.last_voters.size() == 1))
    log.state.commit_index_before_sole_start = std::stoull(read_file(path));
  if (!log.state.log_damage.empty()) log.state.commit_index = std::max(log.state.commit_index, remainder.commit_index);
  if (log.state.database_index > log.state.last_index + kMaxMissingEntryCount) {
    throw ClusterError(fmt::format("{} is damaged: its database has index {}, but its log ends at {}",
                                   etcd_directory.string(), log.state.database_index, log.state.last_index));
  }
  if (const auto index = log.skipped_writes.find_skipped_entry(); index && log.state.log_damage.empty()) {
    log.state.log_damage = fmt::format("the database of {} has index {}, but lacks entry {}", etcd_directory.string(),
                                       database.index, *index);
  }
  return log;
} catch (const ClusterError&) {
  throw;
} catch (const std::exception& error) {
  throw ClusterError(fmt::format("{} is damaged: {}", etcd_directory.string(), error.what()));
}

}  // namespace

bool RaftDiskState::has_leader_entries() const {
  return last_term > kBootstrapTerm || std::max(commit_index, database_index) > last_index;
}

std::optional<RaftDiskState> read_disk_state(const fs::path& etcd_directory) {
  const std::optional<LogContents> log = read_log(etcd_directory);
  return log ? std::optional(log->state) : std::nullopt;
}

uint64_t read_cluster_id(const fs::path& etcd_directory) {
  const std::vector<fs::path> paths = list_log_files(etcd_directory);
  if (paths.empty()) return 0;
  // The metadata is the second record of each file.
  std::array<char, 256> head{};
  std::ifstream(paths.back(), std::ios::binary).read(head.data(), head.size());
  LogFileReader reader({head.data(), head.size()});
  while (const std::optional<EtcdLogRecord> record = reader.read_record()) {
    if (record->type == kMetadataRecord) return ProtobufMessage(record->data).get_integer(2);
  }
  return 0;
}

void create_empty_log(const fs::path& etcd_directory, uint64_t cluster_id, MemberId member_id) {
  LogFileWriter writer;
  writer.add_record(kChecksumRecord, {});
  writer.add_record(kMetadataRecord, {member_id, cluster_id});
  writer.add_record(kSnapshotRecord, {0U, 0U});
  const fs::path member_directory = etcd_directory / "member";
  const fs::path path = member_directory / fmt::format("wal/{0:016x}-{0:016x}.wal", 0);
  fs::create_directories(path.parent_path());
  write_file_atomically(path, writer.get_bytes(), {.is_private = true, .is_durable = true});
  fs::resize_file(path, kLogFileSize);
  for (const fs::path& directory : {member_directory, etcd_directory, etcd_directory.parent_path()})
    sync_path(directory);
}

void begin_sole_start(const fs::path& etcd_directory) {
  const std::optional<LogContents> log = read_log(etcd_directory);
  if (!log || !log->state.log_damage.empty() || !log->state.last_voters.contains(log->state.member_id))
    throw ClusterError(fmt::format("{} has no intact log of a voting member", etcd_directory.string()));
  const RaftDiskState& state = log->state;
  write_file_atomically(etcd_directory / kSoleStartCommitFileName, std::to_string(state.get_quorum_commit_index()),
                        {.is_durable = true});
  write_file_atomically(etcd_directory / kSoleStartFileName, "", {.is_durable = true});
  LogFileWriter writer(log->end_position.checksum);
  for (uint64_t index = state.last_index + 1; index <= state.database_index; ++index)
    writer.add_record(kEntryRecord, {kNormalEntry, state.last_term, index});
  writer.add_record(kStateRecord, {std::max(log->current_term, state.last_term), log->voted_member_id,
                                   std::max(state.last_index, state.database_index)});
  fs::resize_file(log->last_file, log->end_position.offset);
  std::ofstream file(log->last_file, std::ios::binary | std::ios::app);
  if (!(file << writer.get_bytes()).flush()) check_system_call(-1, "cannot write " + log->last_file.string());
  sync_path(log->last_file);
}

void end_sole_start(const fs::path& etcd_directory) {
  fs::remove(etcd_directory / kSoleStartFileName);
  sync_path(etcd_directory);
}

void remove_sole_start_commit_index(const fs::path& etcd_directory) {
  if (fs::remove(etcd_directory / kSoleStartCommitFileName)) sync_path(etcd_directory);
}

}  // namespace wovenline
