#include "runtime/support/cgroup_monitor.h"

#include <optional>
#include <utility>

namespace wovenline {
namespace {

constexpr Duration kDefaultQuotaPeriod = 100ms;
// A process can be moved to another cgroup, and the field appears only when the cpu controller is enabled.
constexpr Duration kReopenInterval = 2s;

std::optional<uint64_t> read_throttled_field(std::ifstream& statistics_file) {
  statistics_file.clear();
  statistics_file.seekg(0);
  std::string key;
  for (uint64_t value = 0; statistics_file >> key >> value;) {
    if (key == "nr_throttled") return value;
  }
  return std::nullopt;
}

// Without a quota, version 2 has "max" and version 1 has -1.
double read_quota_cores(const std::filesystem::path& directory, bool is_version_2) {
  double quota_us = 0;
  double period_us = 0;
  if (is_version_2) {
    std::ifstream(directory / "cpu.max") >> quota_us >> period_us;
  } else {
    std::ifstream(directory / "cpu.cfs_quota_us") >> quota_us;
    std::ifstream(directory / "cpu.cfs_period_us") >> period_us;
  }
  return quota_us > 0 && period_us > 0 ? quota_us / period_us : HUGE_VAL;
}

}  // namespace

void CgroupMonitor::open_statistics_files() {
  statistics_files_.clear();
  quota_cores_ = HUGE_VAL;
  std::ifstream memberships(root_directory_ / "proc/self/cgroup");
  std::string hierarchy_id;
  std::string controllers;
  std::string cgroup_path;
  while (std::getline(memberships, hierarchy_id, ':') && std::getline(memberships, controllers, ':') &&
         std::getline(memberships, cgroup_path)) {
    const bool is_version_2 = controllers.empty();
    if (!is_version_2 && ("," + controllers + ",").find(",cpu,") == std::string::npos) continue;
    // In a container, the mount point can be the process's own cgroup, whatever cgroup_path says.
    std::filesystem::path directory = root_directory_ / (is_version_2 ? "sys/fs/cgroup" : "sys/fs/cgroup/cpu");
    for (const std::filesystem::path& component : std::filesystem::path(cgroup_path)) {
      directory /= component.relative_path();
      quota_cores_ = std::min(quota_cores_, read_quota_cores(directory, is_version_2));
      std::ifstream file(directory / "cpu.stat");
      if (read_throttled_field(file)) statistics_files_.push_back(std::move(file));
    }
  }
  throttled_period_count_ = read_throttled_period_count();
}

bool CgroupMonitor::check_throttling(Instant now) {
  const uint64_t count = read_throttled_period_count();
  if (std::exchange(throttled_period_count_, count) < count) throttle_time_ = now;
  if (now - open_time_ >= kReopenInterval) {
    open_time_ = now;
    open_statistics_files();
  }
  return now - throttle_time_ < kDefaultQuotaPeriod;
}

uint64_t CgroupMonitor::read_throttled_period_count() {
  uint64_t count = 0;
  for (std::ifstream& file : statistics_files_) count += read_throttled_field(file).value_or(0);
  return count;
}

}  // namespace wovenline
