// Decides when the disk or etcd's quota is too full for admissions, and recovers etcd from an exhausted quota.
#pragma once

#include "runtime/control/supervisor/etcd_client.h"

namespace wovenline {

bool is_storage_full(const ControlConfig& config, const EtcdStatus& status);

// Takes one step towards clearing the alarm that status shows, if enough space is unused. Throws ClusterError.
void recover_from_space_alarm(EtcdClient& etcd, const EtcdConfig& config, const EtcdStatus& status);

// Follows the time that etcd takes to sync its log, which every admission waits for.
class FsyncMonitor {
 public:
  // It may be called at any rate. Throws ClusterError.
  void update_measurement(Instant now, EtcdClient& etcd);
  double get_mean_ms() const { return mean_ms_; }
  bool is_slow() const;

 private:
  Instant sample_time_ = kDistantPast;
  double total_s_ = 0;
  double fsync_count_ = 0;
  double mean_ms_ = 0;
  // Of consecutive samples.
  uint64_t slow_sample_count_ = 0;
};

}  // namespace wovenline
