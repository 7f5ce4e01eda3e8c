#include "runtime/control/trunk_history_file.h"

#include "runtime/support/files.h"
#include "runtime/support/logging.h"

namespace wovenline {
namespace {

constexpr Duration kUpdateInterval = 2s;
constexpr Duration kRequestTimeout = 10s;
// Above a full TrunkHistory.
constexpr size_t kMaxFileSize = 64 << 20;

// An operator empties the file to make the node forget its links.
bool is_cleared(const std::filesystem::path& path) {
  std::error_code error;
  return std::filesystem::file_size(path, error) == 0;
}

TrunkHistory load_history(const std::filesystem::path& path) try {
  if (!std::filesystem::exists(path) || is_cleared(path)) return {};
  return TrunkHistory::from_json(nlohmann::json::parse(read_file(path, kMaxFileSize)));
} catch (const std::exception& error) {
  log_warning("cannot read the trunk history, so it is ignored", {{"path", path.string()}, {"error", error.what()}});
  return {};
}

std::set<std::string> list_peer_names(const ControlConfig& config) {
  std::set<std::string> names;
  for (const ControlNodeAddress& node : config.nodes) names.insert(node.name);
  names.erase(config.name);
  return names;
}

}  // namespace

TrunkHistoryFile::TrunkHistoryFile(const LiveConfig& config, SnapshotSource take_snapshot)
    : config_(config),
      path_(config.get_config()->data_directory / "trunk-history.json"),
      history_(load_history(path_)),
      pending_node_names_(is_cleared(path_) ? std::set<std::string>() : list_peer_names(*config.get_config())),
      client_(make_peer_client_config(config)),
      thread_([this, take_snapshot = std::move(take_snapshot)] {
        request_peer_histories();
        const auto [snapshot, validity] = take_snapshot();
        update_history(snapshot, validity);
        return kUpdateInterval;
      }) {}

void TrunkHistoryFile::extend_snapshot(MeshSnapshot& snapshot) const {
  const std::scoped_lock lock(mutex_);
  history_.extend_snapshot(snapshot);
}

nlohmann::json TrunkHistoryFile::describe_history() const {
  const std::scoped_lock lock(mutex_);
  return history_.to_json();
}

void TrunkHistoryFile::request_peer_histories() {
  const auto config = config_.get_config();
  const std::scoped_lock lock(mutex_);
  for (const ControlNodeAddress& node : config->nodes) {
    if (pending_node_names_.erase(node.name) == 0) continue;
    client_.send_request(node.url, make_peer_request(*config, std::string(kTrunkHistoryPath), ""), kRequestTimeout,
                         std::bind_front(&TrunkHistoryFile::merge_peer_history, this, node.name));
  }
}

void TrunkHistoryFile::merge_peer_history(const std::string& node_name, const HttpResult& result) {
  const std::scoped_lock lock(mutex_);
  try {
    has_unsaved_changes_ |= history_.merge_history(TrunkHistory::from_json(parse_peer_reply(node_name, result)));
  } catch (const std::exception& error) {
    log_debug("cannot fetch a node's trunk history", {{"node", node_name}, {"error", error.what()}});
    pending_node_names_.insert(node_name);
  }
}

void TrunkHistoryFile::update_history(const MeshSnapshot& snapshot, ViewValidity validity) {
  {
    const std::scoped_lock lock(mutex_);
    has_unsaved_changes_ |= history_.record_snapshot(snapshot);
    if (validity.has_current_ledger && validity.can_detect_failures)
      has_unsaved_changes_ |= history_.remove_absent_members(snapshot);
    if (!std::exchange(has_unsaved_changes_, false) && !has_failed_write_) return;
  }
  try {
    write_file_atomically(path_, describe_history().dump() + '\n', {.is_durable = true});
    has_failed_write_ = false;
  } catch (const std::exception& error) {
    if (!std::exchange(has_failed_write_, true))
      log_warning("cannot save the trunk history", {{"path", path_.string()}, {"error", error.what()}});
  }
}

}  // namespace wovenline
