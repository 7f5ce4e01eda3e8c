// What one worker can afford. When its demand exceeds its supply it stops copies, sheds video from the top, has audio
// sent in pairs, and then sheds whole calls, newest first. See docs/cpu.md.
#pragma once

#include "common/random.h"
#include "common/recovery_budget.h"
#include "relay/cpu_demand.h"
#include "relay/cpu_estimator.h"

namespace wovenline {

class CpuBudget {
 public:
  // Returns whether the limit or the shortage has changed, or an overload has ended.
  bool record_load(Instant now, const LoadSample& sample);
  // Notices a long queue before the sample ends.
  void record_socket_delay(Instant now, Duration delay) {
    socket_delay_ = delay;
    if (delay >= kLongQueueDelay) long_queue_time_ = now;
  }
  // That of PacketRateBudget, which applies on top of the limit for CPU.
  void set_host_limit(Priority limit) { host_limit_ = limit; }

  // Counts a media packet, and returns false if it is shed.
  bool admit_packet(Priority priority, CallId call_id) {
    const CpuLevel level = priority * kLevelsPerPriority + (priority < kAllAudioLimit ? get_sublevel(call_id) : 0);
    const bool is_dropped = level >= service_.limit || (level >= drop_limit_ && socket_delay_ >= min_drop_delay_);
    demand_.record_packet(level, is_dropped);
    return !is_dropped && priority < host_limit_;
  }
  void record_expired_packet() { demand_.record_expired_packet(); }
  // For each packet that another worker has read.
  void record_handoff() { demand_.record_handoff(); }
  bool allows_copies(Instant now) {
    return get_limit() == kNoPriorityLimit && backlog_start_time_ == kNever && recovery.has_budget(now, CpuWork::kCopy);
  }
  // Reserves the CPU for the audio of a caller that another relay sheds. Returns false without spare CPU.
  bool try_invite_caller(Instant now);

  // The limit for one call, and the highest for any.
  Priority get_limit(CallId call_id) const {
    return (get_level_limit() + kLevelsPerPriority - 1 - get_sublevel(call_id)) / kLevelsPerPriority;
  }
  Priority get_limit() const { return (get_level_limit() + kLevelsPerPriority - 1) / kLevelsPerPriority; }
  // The lowest limit of any call.
  Priority get_min_limit() const { return get_level_limit() / kLevelsPerPriority; }
  // Audio in single packets exceeds the CPU, or did so a moment ago.
  bool has_audio_shortage() const { return service_.pairs_audio; }
  bool allows_rank_changes() const { return !service_.pairs_audio && socket_delay_ < kMinBacklogDelay; }
  // Smoothed over about half a second, or 1 while the service is reduced.
  double get_load() const { return is_shedding() || host_limit_ < kNoPriorityLimit ? 1 : load_; }
  // The load, or the host's limit on packets, leaves no room for redundancy that only shortens the playout delay.
  bool is_busy() const { return is_busy_ || host_limit_ < kNoPriorityLimit; }
  // Audio is shed or late because of this worker, so its callers should not take silence for a failure.
  bool is_overloaded(Instant now) const;
  PassPacing get_pacing() const;
  const CpuEstimate& get_estimate() const { return estimator_.get_estimate(); }

  RecoveryBudget recovery;

 private:
  // Above this delay in the socket, callers would soon suspect the relay.
  static constexpr Duration kLongQueueDelay = 50ms;
  // Until the reports that were delayed have made their round trip.
  static constexpr Duration kLongQueueMemory = 500ms;

  static int get_sublevel(CallId call_id) { return (mix_bits(call_id) >> 48) % kLevelsPerPriority; }
  CpuLevel get_level_limit() const { return std::min(service_.limit, host_limit_ * kLevelsPerPriority); }
  bool is_shedding() const { return service_ != CpuService{}; }
  // Returns true at the end of each period in which the backlog has not drained.
  bool track_backlog(Instant now, Duration delay);
  double get_shedding_supply(Duration delay) const;
  void shed_excess(Instant now, Duration delay);
  void restore_flows(Instant now);
  void update_drop_limit(Instant now, Duration delay);

  CpuEstimator estimator_;
  CpuDemand demand_;
  // Reserved for invited callers that do not show in the demand yet.
  double invited_cores_ = 0;
  bool was_overloaded_ = false;
  double load_ = 0;
  bool is_busy_ = false;
  // Of the last datagram.
  Duration socket_delay_{};
  Instant long_queue_time_ = kDistantPast;
  // The current period of a backlog, and its longest delay. kNever without a backlog.
  Instant backlog_start_time_ = kNever;
  Duration max_backlog_delay_{};

  Priority host_limit_ = kNoPriorityLimit;
  CpuService service_;
  // The senders of the last cut have stopped by this time.
  Instant stop_deadline_ = kDistantPast;
  Instant audio_excess_time_ = kDistantPast;
  // The levels from resuming_level_ on are restored, and their senders have until resume_deadline_ to resume.
  CpuLevel resuming_level_ = kLevelCount;
  Instant resume_deadline_ = kDistantPast;
  // Packets from drop_limit_ on that have waited for min_drop_delay_ are dropped, but their senders continue. That
  // bounds the queue for the older calls, and ends with it.
  CpuLevel drop_limit_ = kLevelCount;
  Duration min_drop_delay_{};
};

}  // namespace wovenline
