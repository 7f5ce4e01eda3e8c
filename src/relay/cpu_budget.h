// What one worker can afford. When CPU is short it stops copies, then sheds video from the top, then whole calls,
// newest first. See docs/cpu.md.
#pragma once

#include "common/recovery_budget.h"
#include "relay/load_meter.h"
#include "wire/priority.h"

namespace wovenline {

class CpuBudget {
 public:
  void record_load(Instant now, const LoadSample& sample);

  // Counts a media packet, and returns false if it is shed.
  bool admit_packet(Priority priority) {
    if (priority >= limit_) return false;
    ++packet_counts_[priority];
    return true;
  }
  bool allows_copies(Instant now) {
    return limit_ == kNoPriorityLimit && queue_delay_ < kVideoQueueDelay && recovery.has_budget(now, CpuWork::kCopy);
  }

  Priority get_limit() const { return limit_; }
  // Smoothed over about half a second, and 1 while the worker sheds.
  double get_load() const { return limit_ < kNoPriorityLimit ? 1 : load_; }
  // Audio is shed or late because of this worker, so its callers should not take silence for a failure.
  bool is_overloaded(Instant now) const { return limit_ < kAllAudioLimit || now - long_queue_time_ < kLongQueueMemory; }

  RecoveryBudget recovery;

 private:
  // The delays in the socket above which a queue that does not drain makes the worker shed.
  static constexpr Duration kVideoQueueDelay = 20ms;
  static constexpr Duration kAudioQueueDelay = 50ms;
  // Until the reports that were delayed have made their round trip.
  static constexpr Duration kLongQueueMemory = 500ms;

  bool is_falling_behind(const LoadSample& sample) const;
  double count_packets_below(Priority limit) const;
  void shed_excess(Instant now, const LoadSample& sample);
  void restore_flows(Instant now, const LoadSample& sample);

  Priority limit_ = kNoPriorityLimit;
  // Smoothed, except the delay. cpu_use_ is in cores.
  double load_ = 0;
  double cpu_use_ = 0;
  Duration queue_delay_{};
  Instant long_queue_time_ = kDistantPast;

  // The consecutive samples in which the worker fell behind.
  struct Backlog {
    int sample_count = 0;
    Instant start_time;
    Duration start_delay{};
  } backlog_;

  Instant next_restore_time_;
  Instant last_restore_time_ = kDistantPast;
  // After a restore that overloaded the worker, the next waits for retry_time_, or for a load well below restore_load_.
  double restore_load_ = 1;
  Duration retry_interval_{};
  Instant retry_time_ = kDistantPast;

  // Recent packets by priority. The count of a shed priority stays as it was, to tell what restoring it will cost.
  std::array<float, kNoPriorityLimit> packet_counts_{};
};

}  // namespace wovenline
