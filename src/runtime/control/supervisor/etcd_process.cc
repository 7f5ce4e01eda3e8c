#include "runtime/control/supervisor/etcd_process.h"

#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <regex>
#include <thread>

#include "common/input_error.h"
#include "net/clocks.h"
#include "runtime/support/files.h"
#include "runtime/support/logging.h"

namespace wovenline {
namespace {

namespace fs = std::filesystem;

// For each supported minor version of etcd 3, the oldest usable patch version. Before 3.4.14, --force-new-cluster
// panics if the log has a learner. 3.5.0 to 3.5.2 can lose a committed write in a crash. etcd_disk.cc knows no later
// format.
constexpr std::array<std::pair<int, int>, 3> kOldestVersions{{{4, 14}, {5, 3}, {6, 0}}};

// For a few writes and a snapshot, on a disk whose fsync takes seconds.
constexpr Duration kSnapshotTimeout = 30s;
constexpr Duration kSnapshotPollInterval = 20ms;

fs::path get_previous_directory(const ControlConfig& config) { return config.data_directory / "etcd.previous"; }

// The output goes to a file in memory, because the disk may be full.
std::string read_version_output(const std::string& program) try {
  const FileDescriptor output(check_system_call(memfd_create("etcd-version", MFD_CLOEXEC), "memfd_create"));
  const fs::path output_path = fmt::format("/proc/self/fd/{}", output.get());
  ChildProcess({.arguments = {program, "--version"}, .log_file = output_path}).wait_for_exit(30s);
  return read_file(output_path);
} catch (const std::system_error& error) {
  throw InputError(fmt::format("{}; install etcd (Debian: etcd-server) or set etcd.program", error.what()));
}

void check_version(const std::string& program) {
  const std::string output = read_version_output(program);
  std::smatch match;
  const auto is_supported = [&](std::pair<int, int> oldest) {
    return std::stoi(match[1]) == oldest.first && std::stoi(match[2]) >= oldest.second;
  };
  if (!std::regex_search(output, match, std::regex(R"(etcd Version: 3\.(\d{1,3})\.(\d{1,3}))")) ||
      std::none_of(kOldestVersions.begin(), kOldestVersions.end(), is_supported)) {
    throw InputError(
        fmt::format("etcd.program '{}' must be etcd 3.4 from 3.4.14, 3.5 from 3.5.3, or 3.6, but it reports: {}",
                    program, output.substr(0, output.find('\n'))));
  }
}

// etcd uses it only if it has no log, which is for kBootstrap.
std::string format_initial_cluster(const ControlConfig& config) {
  std::vector<std::string> entries;
  entries.reserve(config.nodes.size());
  for (const ControlNodeAddress& node : config.nodes) entries.push_back(node.name + "=" + node.etcd_peer_url);
  return absl::StrJoin(entries, ",");
}

// Files that etcd removes meanwhile are left out.
std::vector<fs::directory_entry> list_etcd_files(const ControlConfig& config) {
  std::vector<fs::directory_entry> files;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(get_etcd_directory(config), error)) {
    if (entry.is_regular_file(error)) files.push_back(entry);
  }
  return files;
}

void prepare_etcd_directory(const ControlConfig& config, const StartOrder& order) {
  const fs::path directory = get_etcd_directory(config);
  const std::string& peer_url = config.get_own_node().etcd_peer_url;
  const auto own_member = std::ranges::find(order.members, peer_url, &EtcdMember::peer_url);
  if (order.mode == StartMode::kBootstrap) {
    const std::optional<RaftDiskState> disk = read_disk_state(select_restart_directory(config));
    if (disk && disk->has_leader_entries()) throw ClusterError("the node already has data");
    fs::remove_all(directory);
  } else if (order.mode == StartMode::kEmpty) {
    if (own_member == order.members.end())
      throw ClusterError(fmt::format("the other nodes do not list this node's etcd_peer_url, {}", peer_url));
    if (!has_previous_data(config) && has_etcd_data(config)) fs::rename(directory, get_previous_directory(config));
    fs::remove_all(directory);
  } else if (order.mode != StartMode::kResumedLearner && select_restart_directory(config) != directory) {
    fs::remove_all(directory);
    fs::rename(get_previous_directory(config), directory);
  }
  // A restored copy may have lost its mode, and the directory holds the secrets of calls.
  fs::create_directories(directory);
  fs::permissions(directory, fs::perms::owner_all);
  fs::remove(config.etcd.client_socket);
  fs::remove(config.etcd.peer_socket);
  if (order.mode == StartMode::kEmpty) create_empty_log(directory, order.cluster_id, own_member->id);
  if (order.mode == StartMode::kAlone) begin_sole_start(directory);
}

// etcd runs in its own directory, so every path is absolute.
std::vector<std::string> build_arguments(const ControlConfig& config, const StartOrder& order) {
  const EtcdConfig& etcd = config.etcd;
  const std::string client_url = "unix://" + etcd.client_socket.filename().string();
  const std::string peer_url =
      config.tls ? "https://" + etcd.peer_listen.to_string() : "unix://" + etcd.peer_socket.filename().string();
  std::vector<std::string> arguments{
      etcd.program.find('/') == std::string::npos ? etcd.program : fs::absolute(etcd.program).string(),
      "--name=" + config.name, "--data-dir=" + fs::absolute(get_etcd_directory(config)).string(),
      "--listen-client-urls=" + client_url, "--advertise-client-urls=" + client_url, "--listen-peer-urls=" + peer_url,
      "--initial-advertise-peer-urls=" + config.get_own_node().etcd_peer_url,
      "--initial-cluster=" + format_initial_cluster(config),
      fmt::format("--initial-cluster-state={}", order.mode == StartMode::kBootstrap ? "new" : "existing"),
      fmt::format("--election-timeout={}", etcd.election_timeout / 1ms),
      fmt::format("--heartbeat-interval={}", etcd.election_timeout / 10ms),
      // From 3.4.28 on, the JSON gateway of etcd 3.4 cannot dial a Unix socket.
      "--enable-grpc-gateway=false",
      // A member that returns from a partition then does not depose the leader.
      "--pre-vote=true",
      // That check refuses membership changes for 5 s after any member connects, and while one is down.
      "--strict-reconfig-check=false",
      // etcd keeps this many entries in memory, and each may be a large batch.
      order.mode == StartMode::kAlone ? "--snapshot-count=1" : "--snapshot-count=5000",
      // Truncating the ledger's log frees space only after a compaction.
      "--auto-compaction-mode=periodic", "--auto-compaction-retention=10s",
      // Appends wait for a compaction's transaction: 100 ms at the default of 1,000. etcd 3.6 still accepts this name.
      "--experimental-compaction-batch-limit=100", fmt::format("--quota-backend-bytes={}", etcd.get_hard_quota_bytes()),
      // Above the largest batch: 1 MiB each of changes, checkpoints and the relay directory, and 4 MiB of one shard.
      "--max-request-bytes=8388608", "--logger=zap", "--log-outputs=stderr", "--log-level=error"};
  if (order.mode == StartMode::kBootstrap && config.tls)
    arguments.push_back("--initial-cluster-token=" + order.cluster_token);
  if (order.mode == StartMode::kAlone) arguments.emplace_back("--force-new-cluster");
  if (config.tls) {
    arguments.insert(arguments.end(), {"--peer-cert-file=" + fs::absolute(config.tls->certificate_file).string(),
                                       "--peer-key-file=" + fs::absolute(config.tls->key_file).string(),
                                       "--peer-trusted-ca-file=" + fs::absolute(config.tls->ca_file).string(),
                                       "--peer-client-cert-auth"});
  }
  return arguments;
}

}  // namespace

fs::path get_etcd_directory(const ControlConfig& config) { return config.data_directory / "etcd"; }

void remove_etcd_variables() {
  std::vector<std::string> names;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    const std::string_view name = text.substr(0, text.find('='));
    // etcd 3.4 needs that one to run on ARM.
    if (name.starts_with("ETCD_") && name != "ETCD_UNSUPPORTED_ARCH") names.emplace_back(name);
  }
  for (const std::string& name : names) {
    log_warning("ignoring an environment variable of etcd", {{"name", name}});
    unsetenv(name.c_str());  // NOLINT(concurrency-mt-unsafe)
  }
}

FileDescriptor prepare_data_directory(const ControlConfig& config) {
  std::error_code error;
  if (fs::create_directories(config.data_directory, error))
    fs::permissions(config.data_directory, fs::perms::owner_all, error);
  FileDescriptor directory(open(config.data_directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_open() || access(config.data_directory.c_str(), W_OK) != 0) {
    throw InputError(fmt::format("cannot write to data_directory {}: {}", config.data_directory.string(),
                                 error ? error.message() : std::generic_category().message(errno)));
  }
  if (flock(directory.get(), LOCK_EX | LOCK_NB) != 0) {
    throw InputError(fmt::format("another control node is using data_directory {}", config.data_directory.string()));
  }
  check_version(config.etcd.program);
  return directory;
}

std::unique_ptr<ChildProcess> start_etcd(const ControlConfig& config, const StartOrder& order) {
  prepare_etcd_directory(config, order);
  std::vector<std::string> environment{"NO_PROXY=*", "no_proxy=*"};
  // The cluster's ID, a credential of PeerPortProxy, follows from the token, and any user can read a command line.
  if (order.mode == StartMode::kBootstrap && !config.tls)
    environment.push_back("ETCD_INITIAL_CLUSTER_TOKEN=" + order.cluster_token);
  // etcd stays in this process group, so that a signal to the group pauses or kills both.
  return std::make_unique<ChildProcess>(ChildProcessOptions{.arguments = build_arguments(config, order),
                                                            .environment = environment,
                                                            .has_own_process_group = false,
                                                            .output_fd = get_log_pipe_fd(),
                                                            .working_directory = get_etcd_directory(config)});
}

// etcd receives INDEX.snap.db, writes TERM-INDEX.snap, syncs its log, and then renames the former file to db.
bool has_installed_snapshot(const ControlConfig& config) {
  const auto has_file = [&](std::string_view suffix) {
    return std::ranges::any_of(list_etcd_files(config),
                               [&](const fs::path& path) { return path.native().ends_with(suffix); });
  };
  return has_file(".snap") && !has_file(".snap.db");
}

bool has_previous_data(const ControlConfig& config) {
  std::error_code error;
  return fs::exists(get_previous_directory(config), error);
}

// The rename keeps an interrupted removal from leaving a part of the data, which would count as a verified copy.
void remove_previous_data(const ControlConfig& config) {
  const fs::path obsolete_directory = config.data_directory / "etcd.obsolete";
  fs::remove_all(obsolete_directory);
  if (!has_previous_data(config)) return;
  fs::rename(get_previous_directory(config), obsolete_directory);
  fs::remove_all(obsolete_directory);
}

fs::path select_restart_directory(const ControlConfig& config) {
  if (!has_previous_data(config)) return get_etcd_directory(config);
  const std::optional<RaftDiskState> disk = read_disk_state(get_etcd_directory(config));
  return disk && disk->last_voters.contains(disk->member_id) ? get_etcd_directory(config)
                                                             : get_previous_directory(config);
}

void complete_sole_start(const ControlConfig& config, EtcdClient& etcd) {
  const MemberId own_id = etcd.fetch_status().member_id;
  // --force-new-cluster keeps a learner that only the snapshot lists.
  for (const EtcdMember& member : etcd.list_members()) {
    if (member.id != own_id) etcd.remove_member(member.id);
  }
  const uint64_t update_index = etcd.fetch_status().raft_index + 1;
  for (const Instant deadline = read_monotonic_clock() + kSnapshotTimeout; read_monotonic_clock() < deadline;) {
    // Each repetition adds an entry, and every second entry causes a snapshot.
    etcd.call_method("Cluster/MemberUpdate", {own_id, config.get_own_node().etcd_peer_url}, kSnapshotTimeout);
    std::this_thread::sleep_for(kSnapshotPollInterval);
    const std::optional<RaftDiskState> disk = read_disk_state(get_etcd_directory(config));
    if (disk && disk->snapshot_index >= update_index) return end_sole_start(get_etcd_directory(config));
  }
  throw ClusterError(fmt::format("etcd took no snapshot in {} s", to_seconds(kSnapshotTimeout)));
}

std::pair<dev_t, ino_t> identify_etcd_directory(const ControlConfig& config) {
  struct stat status {};
  stat(get_etcd_directory(config).c_str(), &status);
  return {status.st_dev, status.st_ino};
}

bool has_etcd_data(const ControlConfig& config) {
  std::error_code error;
  return fs::exists(get_etcd_directory(config) / "member/wal", error) || has_previous_data(config);
}

uint64_t measure_etcd_data(const ControlConfig& config) {
  uint64_t byte_count = 0;
  for (const fs::directory_entry& file : list_etcd_files(config)) byte_count += file.file_size();
  return byte_count;
}

fs::file_time_type find_last_etcd_write_time(const ControlConfig& config) {
  fs::file_time_type time = fs::file_time_type::min();
  std::error_code error;
  for (const fs::directory_entry& file : list_etcd_files(config)) time = std::max(time, file.last_write_time(error));
  return time;
}

uint64_t measure_free_space(const ControlConfig& config) {
  std::error_code error;
  return fs::space(config.data_directory, error).available;
}

}  // namespace wovenline
