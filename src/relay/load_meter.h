// Measures how busy one worker is, and paces its passes accordingly. The socket loop and the simulator both use it.
//
// Load is the share of time in which the worker had work, whether or not it had a CPU. Unlike CPU time, that includes
// the wait on a run queue, steal and cgroup throttling.
#pragma once

#include <algorithm>

#include "common/units.h"

namespace wovenline {

inline constexpr Duration kLoadSampleInterval = 50ms;
inline constexpr Duration kDefaultReceiveBatchDelay = 1ms;
// Up to this load a worker spends spare CPU on small batches. So a quota shows in the load well before it is too small.
inline constexpr double kLowBatchingLoad = 0.7;
// Under overload, a pass stops reading after this long, so that timers, acknowledgements and shedding keep running.
inline constexpr Duration kMaxReceiveTime = 2ms;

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
  }
  // event_count is the number of messages and wake requests that the pass handled. Returns whether a sample is due.
  bool end_pass(Instant now, uint64_t event_count);
  // The totals are the thread's CPU time and its sockets' drops since their start.
  LoadSample take_sample(Instant now, Duration total_cpu_time, uint64_t total_dropped_count);
  // Follows each sample. smoothed_load is what Relay::record_load returned for it.
  void update_batching(double smoothed_load);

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
  Instant first_arrival_time_ = kNever;
  Duration pass_delay_sum_{};
  int64_t pass_received_count_ = 0;
  // The wait before the current pass, as planned.
  Instant wait_start_time_ = kNever;
  Instant wait_end_time_ = kNever;

  Instant sample_start_time_;
  Duration idle_time_{};
  Duration min_queue_delay_ = Duration::max();
  uint64_t received_count_ = 0;
  uint64_t event_count_ = 0;
  Duration total_cpu_time_{};
  uint64_t total_dropped_count_ = 0;

  double events_per_second_ = 0;
  // Zero unless the worker batches.
  Duration pass_interval_{};
};

}  // namespace wovenline
