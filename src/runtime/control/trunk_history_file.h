// Keeps a node's TrunkHistory current, and through its restarts. A disk failure is logged and affects only the views.
#pragma once

#include <filesystem>

#include "runtime/control/supervisor/periodic_thread.h"
#include "runtime/control/trunk_history.h"

namespace wovenline {

// Thread-safe.
class TrunkHistoryFile {
 public:
  using SnapshotSource = std::function<std::pair<MeshSnapshot, ViewValidity>()>;
  // Another thread calls take_snapshot until this object is destroyed.
  TrunkHistoryFile(std::filesystem::path path, SnapshotSource take_snapshot);

  void extend_snapshot(MeshSnapshot& snapshot) const;

 private:
  void update_history(const MeshSnapshot& snapshot, ViewValidity validity);

  const std::filesystem::path path_;
  // Only thread_ modifies history_, so it reads without the lock.
  mutable std::mutex mutex_;
  TrunkHistory history_;
  bool has_failed_write_ = false;
  PeriodicThread thread_;
};

}  // namespace wovenline
