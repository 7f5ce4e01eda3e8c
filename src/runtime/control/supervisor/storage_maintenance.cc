#include "runtime/control/supervisor/storage_maintenance.h"

#include "runtime/control/supervisor/etcd_process.h"

namespace wovenline {
namespace {

// The numbers of etcd's etcdserverpb/rpc.proto.
enum AlarmAction : uint8_t { kListAlarms = 0, kClearAlarm = 2 };
enum AlarmField : uint8_t { kAlarmMemberId = 1, kAlarmType };
constexpr size_t kResponseAlarms = 2;
constexpr uint64_t kSpaceAlarmType = 1;

// Admissions stop at this share of etcd's quota. Releases are writes too, and the log is truncated only after its
// checkpoints have copied the whole ledger, so the database may still double before it shrinks.
constexpr double kFullQuotaShare = 0.4;
// Below this share, clearing the alarm lets a useful number of releases through.
constexpr double kAlarmClearingShare = 0.9;
// Rewrites a database of the default quota at 140 MB/s.
constexpr Duration kDefragmentTimeout = 60s;
constexpr Duration kFsyncSampleInterval = 1s;
// Ten times what etcd asks of 99% of its syncs, for longer than a snapshot occupies the disk.
constexpr double kSlowFsyncMs = 100;
constexpr uint64_t kSlowSampleCount = 3;

// Returns 0 if the metric is absent.
double parse_metric(const std::string& page, const std::string& name) {
  const std::string prefix = "\n" + name + " ";
  const size_t index = page.find(prefix);
  return index == std::string::npos ? 0 : std::strtod(&page[index + prefix.size()], nullptr);
}

// Clears the alarms of own_id and of members that have been removed. Every other member clears its own.
void clear_space_alarms(EtcdClient& etcd, MemberId own_id) {
  const std::string response = etcd.call_method("Maintenance/Alarm", {kListAlarms});
  const ProtobufMessage alarms(response);
  const std::vector<EtcdMember> members = etcd.list_members();
  for (const std::string_view bytes : alarms.get_repeated_bytes(kResponseAlarms)) {
    const ProtobufMessage alarm(bytes);
    const MemberId id = alarm.get_integer(kAlarmMemberId);
    const bool is_member =
        std::any_of(members.begin(), members.end(), [&](const EtcdMember& member) { return member.id == id; });
    if (alarm.get_integer(kAlarmType) != kSpaceAlarmType || (is_member && id != own_id)) continue;
    etcd.call_method("Maintenance/Alarm", {kClearAlarm, id, kSpaceAlarmType});
  }
}

}  // namespace

bool is_storage_full(const ControlConfig& config, const EtcdStatus& status) {
  return measure_free_space(config) < config.min_free_disk_bytes || status.has_space_alarm ||
         status.used_database_bytes > static_cast<uint64_t>(kFullQuotaShare * config.etcd.quota_bytes);
}

// The alarm stops all writes until it is cleared, and the quota applies to the file, which only defragmenting shrinks.
void recover_from_space_alarm(EtcdClient& etcd, const EtcdConfig& config, const EtcdStatus& status) {
  const auto clearing_bytes = static_cast<uint64_t>(kAlarmClearingShare * config.get_hard_quota_bytes());
  if (status.database_bytes < clearing_bytes) {
    clear_space_alarms(etcd, status.member_id);
  } else if (status.used_database_bytes < clearing_bytes) {
    etcd.call_method("Maintenance/Defragment", {}, kDefragmentTimeout);
  }
}

void FsyncMonitor::update_measurement(Instant now, EtcdClient& etcd) {
  if (now - sample_time_ < kFsyncSampleInterval) return;
  sample_time_ = now;
  const std::string page = etcd.fetch_metrics();
  const double total_s = parse_metric(page, "etcd_disk_wal_fsync_duration_seconds_sum");
  const double fsync_count = parse_metric(page, "etcd_disk_wal_fsync_duration_seconds_count");
  // Both restart from 0 with etcd.
  if (fsync_count > fsync_count_ && total_s >= total_s_) {
    mean_ms_ = 1e3 * (total_s - total_s_) / (fsync_count - fsync_count_);
    slow_sample_count_ = mean_ms_ > kSlowFsyncMs ? slow_sample_count_ + 1 : 0;
  }
  total_s_ = total_s;
  fsync_count_ = fsync_count;
}

bool FsyncMonitor::is_slow() const { return slow_sample_count_ >= kSlowSampleCount; }

}  // namespace wovenline
