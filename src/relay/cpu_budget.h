// What one worker can afford. When CPU is short it stops copies, sheds video from the top, has audio sent in pairs, and
// then sheds whole calls, newest first. See docs/cpu.md.
#pragma once

#include <optional>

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
    ++new_packet_counts_[level];
    return true;
  }
  bool allows_copies(Instant now) {
    return limit_ == kLevelCount && samples_.front().queue_delay < kVideoQueueDelay &&
           recovery.has_budget(now, CpuWork::kCopy);
  }

  // The limit for one call, and the highest for any.
  Priority get_limit(CallId call_id) const {
    return (limit_ + kLevelsPerPriority - 1 - get_sublevel(call_id)) / kLevelsPerPriority;
  }
  Priority get_limit() const { return (limit_ + kLevelsPerPriority - 1) / kLevelsPerPriority; }
  // Audio alone exceeds the CPU, or did so a moment ago.
  bool has_audio_shortage() const { return has_audio_shortage_; }
  // Smoothed over about half a second, and 1 while the worker sheds or has a shortage.
  double get_load() const { return is_saturated_ ? 1 : std::min(get_utilization(), 1.0); }
  // Audio is shed or late because of this worker, so its callers should not take silence for a failure.
  bool is_overloaded(Instant now) const { return has_audio_shortage_ || now - long_queue_time_ < kLongQueueMemory; }

  RecoveryBudget recovery;

 private:
  // Calls of one age have only a dozen ranks, so each audio priority is divided by a hash of the call.
  static constexpr int kLevelsPerPriority = 4;
  static constexpr int kLevelCount = kNoPriorityLimit * kLevelsPerPriority;
  static constexpr int kAudioLevelCount = kAllAudioLimit * kLevelsPerPriority;
  // A stall lengthens the queue in one sample, and an excess of work in each of this many.
  static constexpr size_t kGrowthSampleCount = 3;
  // Above this delay in the socket, copies stop, and video is shed unless the queue drains.
  static constexpr Duration kVideoQueueDelay = 20ms;
  // Above this one, callers would soon suspect the relay.
  static constexpr Duration kLongQueueDelay = 50ms;
  // Until the reports that were delayed have made their round trip.
  static constexpr Duration kLongQueueMemory = 500ms;

  struct Usage {
    double load = 0;
    double cores = 0;

    void add_sample(const LoadSample& sample, double weight);
  };

  struct Excess {
    // Of the carried packets.
    double share = 0;
    bool threatens_audio = false;
  };

  static int get_sublevel(CallId call_id) { return (mix_bits(call_id) >> 48) % kLevelsPerPriority; }
  double get_utilization() const { return std::max(usage_.load, usage_.cores / saturated_cores_); }
  double count_packets_below(int level) const;
  std::optional<Excess> measure_excess() const;
  // Returns the number of packets admitted in the last sample.
  uint64_t update_packet_counts();
  void shed_excess(Instant now, const Excess& excess);
  void restore_flows();
  void update_shortage(Instant now);

  // Over about 500 and 200 ms.
  Usage usage_;
  Usage recent_usage_;
  // What the worker got when it last fell behind. A quota does not show in the load until it is reached.
  double saturated_cores_ = 1;
  // Newest first.
  std::array<LoadSample, kGrowthSampleCount + 1> samples_;
  // The consecutive samples in which the worker had a queue and no idle time.
  size_t backlog_sample_count_ = 0;
  Instant long_queue_time_ = kDistantPast;

  int limit_ = kLevelCount;
  // The restored part of packet_counts_ that does not show in the usage yet.
  double pending_count_ = 0;
  Instant shed_time_ = kDistantPast;
  // When any media, and when audio alone, last exceeded the CPU.
  Instant limited_time_ = kDistantPast;
  Instant audio_excess_time_ = kDistantPast;

  bool has_audio_shortage_ = false;
  Instant shortage_time_ = kDistantPast;
  bool is_saturated_ = false;
  // The audio in packet_counts_ before the shortage.
  double usual_audio_count_ = 0;

  // Recent packets by level. The count of a shed level stays as it was, to tell what restoring it will cost.
  std::array<float, kLevelCount> packet_counts_{};
  std::array<uint32_t, kLevelCount> new_packet_counts_{};
};

}  // namespace wovenline
