#pragma once

#include <cmath>
#include <filesystem>
#include <fstream>
#include <vector>

#include "common/units.h"

namespace wovenline {

// Tells whether a CPU quota of this process's cgroup or of an ancestor is exhausted, with cgroup v1 or v2.
class CgroupMonitor {
 public:
  // root_directory contains proc/ and sys/. Without readable cgroup files, the process is never throttled.
  explicit CgroupMonitor(std::filesystem::path root_directory = "/") : root_directory_(std::move(root_directory)) {}

  // Returns whether the kernel has counted a throttled period within the last 100 ms, its default period.
  bool check_throttling(Instant now);
  // The lowest quota, as check_throttling has read it within the last 2 s. Infinite without one.
  double get_quota_cores() const { return quota_cores_; }

 private:
  void open_statistics_files();
  uint64_t read_throttled_period_count();

  std::filesystem::path root_directory_;
  Instant open_time_ = kDistantPast;
  std::vector<std::ifstream> statistics_files_;
  double quota_cores_ = HUGE_VAL;
  uint64_t throttled_period_count_ = 0;
  Instant throttle_time_ = kDistantPast;
};

}  // namespace wovenline
