// What one participant received in a call, from the records of all its sessions.
#pragma once

#include <optional>

#include "wire/call_quality.h"

namespace wovenline {

// It never decreases, unlike the counts that include estimates.
uint64_t count_on_time_packets(const ReceptionCounts& counts);

class ParticipantQuality {
 public:
  struct Instance {
    uint32_t id = 0;
    ReceptionCounts counts;
    // At the time of counts.
    uint32_t uptime_ms = 0;
    // Of its newest record.
    SessionEnd end = SessionEnd::kOngoing;

    bool is_running() const { return end == SessionEnd::kOngoing || (end == SessionEnd::kMoved && !counts.is_final); }
  };

  // Records may repeat and arrive in any order. Returns whether one has shown that the participant left.
  bool add_record(const CallQuality& record);
  // Instances that the peer has heard, and that no relay reports, make the total partial.
  void add_peer_counts(const ReceptionCounts& peer_counts);
  // So does an instance that a relay has listed before it failed, until a record of it arrives.
  void add_failed_instance(uint32_t id);
  bool has_left() const { return has_left_; }
  // The sum over its SDK instances; nullopt before the first record. It is final if they all are.
  std::optional<ReceptionCounts> get_total() const;
  // One for each instance and each failover, whether or not a relay has reported it.
  size_t count_sessions() const;
  const std::vector<Instance>& get_instances() const { return instances_; }

 private:
  void merge_instance();
  size_t count_reported_instances() const { return merged_instance_count_ + instances_.size(); }
  // Also those that only the peer, a successor or a listing tells of.
  size_t count_known_instances() const;

  std::vector<Instance> instances_;
  // Old instances that are summed in the first element, and the IDs of the last of them.
  uint32_t merged_instance_count_ = 0;
  std::vector<uint32_t> merged_ids_;
  // Those of add_failed_instance that have no record.
  std::vector<uint32_t> failed_ids_;
  // The most instances that one instance of the peer has heard.
  uint32_t heard_instance_count_ = 0;
  bool has_left_ = false;
};

}  // namespace wovenline
