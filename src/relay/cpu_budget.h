// What one worker can afford. When CPU is short it stops copies, then sheds video from the top, then whole calls,
// newest first. See docs/cpu.md.
#pragma once

#include "common/random.h"
#include "common/recovery_budget.h"
#include "relay/load_meter.h"
#include "wire/priority.h"

namespace wovenline {

class CpuBudget {
 public:
  // Returns whether the limit has changed.
  bool record_load(Instant now, const LoadSample& sample);
  // Notices a long queue before the sample ends.
  void record_socket_delay(Instant now, Duration delay) {
    if (delay >= kLongQueueDelay) long_queue_time_ = now;
  }

  // Counts a media packet, and returns false if it is shed.
  bool admit_packet(Priority priority, CallId call_id) {
    const int level = priority * kLevelsPerPriority + (priority < kAllAudioLimit ? get_sublevel(call_id) : 0);
    if (level >= limit_) return false;
    ++packet_counts_[level];
    return true;
  }
  bool allows_copies(Instant now) {
    return limit_ == kLevelCount && queue_delay_ < kVideoQueueDelay && recovery.has_budget(now, CpuWork::kCopy);
  }

  // The limit for one call, and the highest for any.
  Priority get_limit(CallId call_id) const {
    return (limit_ + kLevelsPerPriority - 1 - get_sublevel(call_id)) / kLevelsPerPriority;
  }
  Priority get_limit() const { return (limit_ + kLevelsPerPriority - 1) / kLevelsPerPriority; }
  // It stays true for a moment after the last call is restored, which may still be stopped at its other relay.
  bool has_shed_calls() const { return has_shed_calls_; }
  // Smoothed over about half a second, and 1 while the worker sheds.
  double get_load() const { return limit_ < kLevelCount || has_shed_calls_ ? 1 : std::min(get_utilization(), 1.0); }
  // Audio is shed or late because of this worker, so its callers should not take silence for a failure.
  bool is_overloaded(Instant now) const { return has_shed_calls_ || now - long_queue_time_ < kLongQueueMemory; }

  RecoveryBudget recovery;

 private:
  // Calls of one age have only a dozen ranks, so each audio priority is divided by a hash of the call.
  static constexpr int kLevelsPerPriority = 4;
  static constexpr int kLevelCount = kNoPriorityLimit * kLevelsPerPriority;
  // Above this delay in the socket, copies stop, and video is shed unless the queue drains.
  static constexpr Duration kVideoQueueDelay = 20ms;
  // Above this one, callers would soon suspect the relay.
  static constexpr Duration kLongQueueDelay = 50ms;
  // Until the reports that were delayed have made their round trip.
  static constexpr Duration kLongQueueMemory = 500ms;

  static int get_sublevel(CallId call_id) { return (mix_bits(call_id) >> 48) % kLevelsPerPriority; }
  double get_utilization() const { return std::max(load_, cpu_use_ / saturated_cpu_use_); }
  void update_call_shedding(Instant now);
  bool is_falling_behind(const LoadSample& sample) const;
  Duration get_shed_queue_delay() const;
  double count_packets_below(int level) const;
  void shed_excess(Instant now, const LoadSample& sample);
  bool is_restore_due(Instant now) const;
  void restore_flows(Instant now);

  int limit_ = kLevelCount;
  // Smoothed. cpu_use_ is in cores.
  double load_ = 0;
  double cpu_use_ = 0;
  Duration mean_queue_delay_{};
  Duration smoothed_queue_delay_{};
  // Of the last sample.
  Duration queue_delay_{};
  bool has_shed_calls_ = false;
  // The audio in packet_counts_ before calls were shed.
  double smoothed_audio_count_ = 0;
  Instant long_queue_time_ = kDistantPast;

  // The consecutive samples in which the worker fell behind.
  struct Backlog {
    int sample_count = 0;
    Instant start_time;
    Duration start_delay{};
    Duration cpu_time{};
  } backlog_;

  Instant restore_time_ = kDistantPast;
  // The share by which the smoothed load will still grow because of recent restores.
  double pending_growth_ = 0;
  // The cores that the worker got when it last had to shed. A quota does not show in the load until it is reached.
  double saturated_cpu_use_ = 1;
  Instant shed_time_ = kDistantPast;

  // Recent packets by level. The count of a shed level stays as it was, to tell what restoring it will cost.
  std::array<float, kLevelCount> packet_counts_{};
};

}  // namespace wovenline
