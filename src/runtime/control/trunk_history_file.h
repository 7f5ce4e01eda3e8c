// Keeps a node's TrunkHistory current, and through its restarts. A disk failure is logged and affects only the views.
// The disk may be new or old, so each other node's history is added once after the start, unless the file is empty.
#pragma once

#include <filesystem>

#include "runtime/control/supervisor/peer_client.h"
#include "runtime/control/supervisor/periodic_thread.h"
#include "runtime/control/trunk_history.h"

namespace wovenline {

inline constexpr std::string_view kTrunkHistoryPath = "/internal/v1/trunk-history";

// Thread-safe.
class TrunkHistoryFile {
 public:
  using SnapshotSource = std::function<std::pair<MeshSnapshot, ViewValidity>()>;
  // Another thread calls take_snapshot until this object is destroyed. config outlives it.
  TrunkHistoryFile(const LiveConfig& config, SnapshotSource take_snapshot);

  void extend_snapshot(MeshSnapshot& snapshot) const;
  // The reply to a request for kTrunkHistoryPath.
  nlohmann::json describe_history() const;

 private:
  void update_history(const MeshSnapshot& snapshot, ViewValidity validity);
  void request_peer_histories();
  void merge_peer_history(const std::string& node_name, const HttpResult& result);

  const LiveConfig& config_;
  const std::filesystem::path path_;
  mutable std::mutex mutex_;
  TrunkHistory history_;
  bool has_unsaved_changes_ = false;
  // The nodes whose history is neither merged nor requested.
  std::set<std::string> pending_node_names_;
  // Used by thread_ only.
  bool has_failed_write_ = false;
  HttpClient client_;
  PeriodicThread thread_;
};

}  // namespace wovenline
