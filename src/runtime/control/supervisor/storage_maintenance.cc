#include "runtime/control/supervisor/storage_maintenance.h"

#include "runtime/control/supervisor/etcd_process.h"

namespace wovenline {
namespace {

using nlohmann::json;

// Admissions stop at this share of etcd's quota. Releases are writes too, and the log is truncated only after its
// checkpoints have copied the whole ledger, so the database may still double before it shrinks.
constexpr double kFullQuotaShare = 0.4;
// Below this share, clearing the alarm lets a useful number of releases through.
constexpr double kAlarmClearingShare = 0.9;
// Rewrites a database of the default quota at 140 MB/s.
constexpr Duration kDefragmentTimeout = 60s;

// Clears the alarms of own_id and of members that have been removed. Every other member clears its own.
void clear_space_alarms(EtcdClient& etcd, MemberId own_id) {
  const json alarms = etcd.call_method("maintenance/alarm", R"({"action": "GET"})").value("alarms", json::array());
  const std::vector<EtcdMember> members = etcd.list_members();
  for (const json& alarm : alarms) {
    const MemberId id = get_etcd_integer(alarm, "memberID");
    const bool is_member =
        std::any_of(members.begin(), members.end(), [&](const EtcdMember& member) { return member.id == id; });
    if (alarm.value("alarm", "") != "NOSPACE" || (is_member && id != own_id)) continue;
    etcd.call_method("maintenance/alarm",
                     json{{"action", "DEACTIVATE"}, {"memberID", std::to_string(id)}, {"alarm", "NOSPACE"}}.dump());
  }
}

}  // namespace

bool is_storage_full(const ControlConfig& config, const EtcdStatus& status) {
  return measure_free_space(config) < config.min_free_disk_bytes || status.has_space_alarm ||
         status.used_database_bytes > static_cast<uint64_t>(kFullQuotaShare * config.etcd.quota_bytes);
}

// The alarm stops all writes until it is cleared, and the quota applies to the file, which only defragmenting shrinks.
void recover_from_space_alarm(EtcdClient& etcd, const EtcdConfig& config, const EtcdStatus& status) {
  const auto clearing_bytes = static_cast<uint64_t>(kAlarmClearingShare * config.quota_bytes);
  if (status.database_bytes < clearing_bytes) {
    clear_space_alarms(etcd, status.member_id);
  } else if (status.used_database_bytes < clearing_bytes) {
    etcd.call_method("maintenance/defragment", "{}", kDefragmentTimeout);
  }
}

}  // namespace wovenline
