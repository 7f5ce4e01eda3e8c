// What one participant received in a call, from the records of all its sessions.
#pragma once

#include <optional>

#include "wire/call_quality.h"

namespace wovenline {

// Orders the counts of one SDK instance in time. Expected packets only break ties, because a caller corrects them.
std::pair<uint64_t, uint64_t> get_reception_progress(const ReceptionCounts& counts);

class ParticipantQuality {
 public:
  struct Instance {
    uint32_t id = 0;
    ReceptionCounts counts;
  };

  // Records may repeat and arrive in any order. Returns whether this one shows that the participant has left.
  bool add_record(const CallQuality& record);
  // The sum over its SDK instances; nullopt before the first record.
  std::optional<ReceptionCounts> get_total() const;
  // One for each instance and each failover, whether or not a relay has reported it.
  size_t count_sessions() const;
  const std::vector<Instance>& get_instances() const { return instances_; }

 private:
  std::vector<Instance> instances_;
  // The oldest instances, which are summed in the first element.
  uint32_t merged_instance_count_ = 0;
};

}  // namespace wovenline
