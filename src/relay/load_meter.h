// Measures how busy one worker is, and paces its passes accordingly. The socket loop and the simulator both use it.
//
// Load is the share of time in which the worker had work, whether or not it had a CPU. Unlike CPU time, that includes
// the wait on a run queue, steal and cgroup throttling.
#pragma once

#include <algorithm>

#include "common/cpu_work.h"
#include "common/units.h"

namespace wovenline {

inline constexpr Duration kLoadSampleInterval = 50ms;
inline constexpr Duration kDefaultReceiveBatchDelay = 1ms;
// Up to this load a worker spends spare CPU on small batches. So a quota shows in the load well before it is too small.
inline constexpr double kLowBatchingLoad = 0.7;
// A pass stops reading after this long, so that timers, acknowledgements and shedding keep running. It is over one
// audio interval, so a worker that is behind sends several packets of a caller in one datagram, and catches up more
// cheaply.
inline constexpr Duration kMaxReceiveTime = 25ms;
// A shorter wait in the socket is that of a large batch.
inline constexpr Duration kMinBacklogDelay = 20ms;

struct LoadSample {
  Duration interval{};
  Duration cpu_time{};
  // The share of interval in which the worker ran or could have run.
  double load = 0;
  // The mean time for which datagrams waited in the socket, in the pass where it was lowest: the queue that persisted.
  Duration queue_delay{};
  uint64_t received_count = 0;
  // Messages that did not fit in the socket's buffer.
  uint64_t dropped_count = 0;
  uint64_t pass_count = 0;
  // By the costs of cpu_work.h, without the passes.
  CpuTime work{};
  CpuTime recovery_work{};
  // This worker's share of the process's cgroup quota and CPU affinity.
  double allowed_cores = 1;
  // By how much the worker fell behind the arrivals at its socket. Negative if it caught up.
  Duration queue_growth{};
  // The worker polled without sleeping, so cpu_time is all that it could get.
  bool is_probe = false;
  // The longest time by which one pass both started late and lasted. A single stall causes only one of the two.
  Duration repeated_delay{};

  double get_drop_share() const {
    return static_cast<double>(dropped_count) / std::max<uint64_t>(dropped_count + received_count, 1);
  }
  // A socket buffer that is too small to hold a long queue overflows instead.
  bool has_drops() const { return get_drop_share() >= 0.01; }
  // A busier worker batches more, so it keeps up until it is almost never idle.
  bool is_saturated() const { return load >= 0.95; }
  bool has_backlog() const { return is_saturated() && (queue_delay >= kMinBacklogDelay || has_drops()); }
};

// A quota shows only while it is exhausted. So a worker that sheds polls without sleeping during some samples.
enum class SupplyProbing : uint8_t { kNone, kPeriodic, kImmediate };

struct PassPacing {
  // Smoothed over about half a second.
  double load = 0;
  SupplyProbing probing = SupplyProbing::kNone;
};

class LoadMeter {
 public:
  LoadMeter(Instant now, Duration receive_batch_delay)
      : receive_batch_delay_(receive_batch_delay), sample_start_time_(now) {}

  void begin_pass(Instant now);
  // Called for each datagram. arrival_time is the kernel's.
  void record_arrival(Instant now, Instant arrival_time) {
    pass_delay_sum_ += now - arrival_time;
    ++pass_received_count_;
    first_arrival_time_ = std::min(first_arrival_time_, arrival_time);
    read_position_ = arrival_time;
  }
  // For the kernel's work: messages and bytes. The relay counts its own.
  void record_work(CpuWork work, uint64_t count) { work_ += get_cpu_cost(work) * count; }
  // event_count is the number of messages and wake requests that the pass handled. Returns whether a sample is due.
  bool end_pass(Instant now, uint64_t event_count);
  // The totals are the thread's CPU time and its sockets' drops since their start.
  LoadSample take_sample(Instant now, Duration total_cpu_time, uint64_t total_dropped_count);
  // Follows each sample. pacing is what Relay::record_load returned for it.
  void update_batching(PassPacing pacing);

  struct Wait {
    Instant end_time;
    // Nothing wakes a batching worker, so neither it nor the threads and interrupts that feed it pay for wake-ups.
    // Otherwise a datagram or a wake request ends the wait.
    bool is_batching = false;
  };
  // Called after a pass that emptied the sockets.
  Wait begin_wait(Instant now, Instant timeout);

 private:
  Duration receive_batch_delay_;
  Instant pass_start_time_;
  Instant pass_end_time_ = kNever;
  Instant first_arrival_time_ = kNever;
  // The arrival time up to which the socket has been read, and its age at the end of the last sample.
  Instant read_position_;
  Duration read_lag_{};
  Duration pass_delay_sum_{};
  int64_t pass_received_count_ = 0;
  // The wait before the current pass, as planned.
  Instant wait_start_time_ = kNever;
  Instant wait_end_time_ = kNever;

  Instant sample_start_time_;
  CpuTime work_{};
  uint64_t pass_count_ = 0;
  Duration idle_time_{};
  Duration repeated_delay_{};
  Duration min_queue_delay_ = Duration::max();
  uint64_t received_count_ = 0;
  uint64_t event_count_ = 0;
  Duration total_cpu_time_{};
  uint64_t total_dropped_count_ = 0;

  double events_per_second_ = 0;
  // Zero unless the worker batches.
  Duration pass_interval_{};
  bool is_probing_ = false;
  int64_t probe_period_index_ = 0;
};

}  // namespace wovenline
