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
  // Returns whether the limit or the shortage has changed.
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
  void record_expired_packet() { ++expired_count_; }
  bool allows_copies(Instant now) {
    return limit_ == kLevelCount && samples_.front().queue_delay < kVideoQueueDelay &&
           recovery.has_budget(now, CpuWork::kCopy);
  }
  // Sets CPU aside for a caller that another relay sheds. The rate of these follows the spare CPU.
  bool try_invite_caller(Instant now) {
    return get_load() < kMaxInvitingLoad && !is_overloaded(now) && recovery.try_spend(now, CpuWork::kInvitation);
  }

  // The limit for one call, and the highest for any.
  Priority get_limit(CallId call_id) const {
    return (limit_ + kLevelsPerPriority - 1 - get_sublevel(call_id)) / kLevelsPerPriority;
  }
  Priority get_limit() const { return (limit_ + kLevelsPerPriority - 1) / kLevelsPerPriority; }
  // Audio alone exceeds the CPU, or did so a moment ago.
  bool has_audio_shortage() const { return has_audio_shortage_; }
  // Smoothed over about half a second.
  double get_measured_load() const { return load_; }
  double get_load() const { return limit_ < kLevelCount || has_audio_shortage_ ? 1 : load_; }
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
  // Leaves room for callers that are invited and do not show in the load yet.
  static constexpr double kMaxInvitingLoad = 0.7;

  struct Excess {
    // Of the carried packets.
    double share = 0;
    bool threatens_audio = false;
  };

  static int get_sublevel(CallId call_id) { return (mix_bits(call_id) >> 48) % kLevelsPerPriority; }
  double count_packets_below(int level) const;
  std::optional<Excess> measure_excess(Instant now) const;
  // The cut that keeps a rising queue from making all audio late.
  double measure_urgent_share(double growth) const;
  bool is_queue_draining() const;
  bool has_lost_cpu() const;
  bool may_be_burst(Instant now) const;
  // Returns the number of packets admitted in the last sample.
  uint64_t update_packet_counts();
  void shed_excess(Instant now, double share, bool may_shed_calls);
  void restore_flows();
  void update_shortage(Instant now);

  // Smoothed. cpu_use_ is in cores.
  double load_ = 0;
  double cpu_use_ = 0;
  // Newest first.
  std::array<LoadSample, kGrowthSampleCount + 1> samples_;
  // The consecutive samples in which the worker had a queue and no idle time.
  size_t backlog_sample_count_ = 0;
  Instant backlog_start_time_;
  Instant resume_time_ = kDistantPast;
  // Datagrams per second, without a backlog.
  double usual_receive_rate_ = 0;
  Instant long_queue_time_ = kDistantPast;

  int limit_ = kLevelCount;
  // The restored part of packet_counts_ that does not show in the load yet.
  double pending_count_ = 0;
  // The part that the latest cut has shed, the share that it may reach, when it last deepened, and when it shows in the
  // queue.
  double cut_count_ = 0;
  double max_cut_share_ = 0;
  Instant cut_time_ = kDistantPast;
  Instant cut_end_time_ = kDistantPast;

  bool has_audio_shortage_ = false;
  Instant shortage_start_time_;
  Instant saturation_time_ = kDistantPast;
  Instant audio_excess_time_ = kDistantPast;
  // Packets per second before the shortage.
  double usual_audio_rate_ = 0;

  // Recent packets by level. The count of a shed level stays as it was, to tell what restoring it will cost.
  std::array<float, kLevelCount> packet_counts_{};
  // The time that those counts cover. A throttled worker takes longer samples.
  double counted_seconds_ = 0;
  std::array<uint32_t, kLevelCount> new_packet_counts_{};
  uint64_t expired_count_ = 0;
  // Smoothed over the backlog.
  double expired_share_ = 0;
};

}  // namespace wovenline
