// Decides when the disk or etcd's quota is too full for admissions, and recovers etcd from an exhausted quota.
#pragma once

#include "runtime/control/supervisor/etcd_client.h"

namespace wovenline {

bool is_storage_full(const ControlConfig& config, const EtcdStatus& status);

// Takes one step towards clearing the alarm that status shows, if enough space is unused. Throws ClusterError.
void recover_from_space_alarm(EtcdClient& etcd, const EtcdConfig& config, const EtcdStatus& status);

}  // namespace wovenline
