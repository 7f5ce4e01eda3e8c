#include "runtime/control/trunk_history_file.h"

#include "runtime/support/files.h"
#include "runtime/support/logging.h"

namespace wovenline {
namespace {

constexpr Duration kUpdateInterval = 2s;
// Above a full TrunkHistory.
constexpr size_t kMaxFileSize = 64 << 20;

TrunkHistory load_history(const std::filesystem::path& path) try {
  if (!std::filesystem::exists(path)) return {};
  return TrunkHistory::from_json(nlohmann::json::parse(read_file(path, kMaxFileSize)));
} catch (const std::exception& error) {
  log_warning("cannot read the trunk history, so it is ignored", {{"path", path.string()}, {"error", error.what()}});
  return {};
}

}  // namespace

TrunkHistoryFile::TrunkHistoryFile(std::filesystem::path path, SnapshotSource take_snapshot)
    : path_(std::move(path)), history_(load_history(path_)), thread_([this, take_snapshot = std::move(take_snapshot)] {
        const auto [snapshot, validity] = take_snapshot();
        update_history(snapshot, validity);
        return kUpdateInterval;
      }) {}

void TrunkHistoryFile::extend_snapshot(MeshSnapshot& snapshot) const {
  const std::scoped_lock lock(mutex_);
  history_.extend_snapshot(snapshot);
}

void TrunkHistoryFile::update_history(const MeshSnapshot& snapshot, ViewValidity validity) {
  std::unique_lock lock(mutex_);
  bool has_changed = history_.record_snapshot(snapshot);
  if (validity.has_current_ledger && validity.can_detect_failures)
    has_changed |= history_.remove_absent_members(snapshot);
  lock.unlock();
  if (!has_changed && !has_failed_write_) return;
  try {
    write_file_atomically(path_, history_.to_json().dump() + '\n', {.is_durable = true});
    has_failed_write_ = false;
  } catch (const std::exception& error) {
    if (!std::exchange(has_failed_write_, true))
      log_warning("cannot save the trunk history", {{"path", path_.string()}, {"error", error.what()}});
  }
}

}  // namespace wovenline
