// Orders two instances of a participant by their start. The older one stops for good, so all relays must agree.
#pragma once

#include <compare>

#include "wire/access_messages.h"

namespace wovenline {

struct InstanceStart {
  // 0 before the caller's introduction.
  uint32_t instance_id = 0;
  // From CallerInstance::age_ms, so it is late by the delay of a heartbeat.
  Instant local_time = kNever;
  std::optional<MeshTime> mesh_time;

  void record_instance(Instant now, const CallerInstance& instance) {
    *this = {instance.id, std::min(local_time, now - instance.age_ms * 1ms), instance.start_time};
  }
};

// The greater is the newer. Two running instances are unordered only until both have sent their mesh_time.
inline std::partial_ordering compare_instances(const InstanceStart& arriving, const InstanceStart& attached,
                                               Instant attached_receive_time) {
  constexpr Duration kMaxHeartbeatDelay = 5s;
  if (arriving.instance_id == 0 || attached.instance_id == 0) return std::partial_ordering::unordered;
  if (arriving.instance_id == attached.instance_id) return std::partial_ordering::equivalent;
  // Mesh time can step, so it decides only what ages cannot.
  if (std::chrono::abs(arriving.local_time - attached.local_time) > kMaxHeartbeatDelay)
    return arriving.local_time <=> attached.local_time;
  if (!arriving.mesh_time || !attached.mesh_time || attached_receive_time < arriving.local_time)
    return std::partial_ordering::unordered;
  return std::tie(*arriving.mesh_time, arriving.instance_id) <=> std::tie(*attached.mesh_time, attached.instance_id);
}

}  // namespace wovenline
