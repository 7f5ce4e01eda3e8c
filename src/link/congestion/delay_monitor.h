#pragma once

#include <array>

#include "link/congestion/delivery_span.h"

namespace wovenline {

// Above the 40 ms of jitter that a path may have, which on a busy link is a nearly constant delay.
inline constexpr Duration kMaxJitterDelay = 44ms;

// When one-way delay above the base counts as a queue.
struct DelayTolerance {
  // Raised by the measured jitter.
  Duration threshold{};
  // The integral of the delay above the threshold over time, in square milliseconds. A delay above 55 ms needs none.
  double area_ms2 = 0;
};

// Detects a queue from one-way delay. An elevated period is a run of samples above the threshold that do not fall.
class DelayMonitor {
 public:
  // usual_rate is what the link has been sending.
  void add_sample(const LinkFeedback& feedback, const DeliverySpan& span, const DelayTolerance& tolerance,
                  DataRate usual_rate = {});
  // Raises the thresholds by the time for which this process did not run.
  void record_local_stall(Duration duration);
  // Accepts the present delay as the path's own.
  void raise_base_delay();
  // Does so if the delay has been constant, which a partly filled queue is not while this link sends below its
  // capacity.
  void accept_constant_delay();
  void restart_period();

  Duration get_queue_delay() const { return delay_ - base_delay_; }
  // Averaged over 2 to 6 samples, the more the higher the jitter.
  Duration get_smoothed_queue_delay() const { return smoothed_delay_ - base_delay_; }
  // The change of delay that jitter alone rarely exceeds.
  Duration get_jitter_margin() const { return 3 * jitter_; }
  // The same for jitter and the stalls of hosts.
  Duration get_noise_margin() const { return std::max(get_jitter_margin(), stall_delay_); }
  // The last sample ended a stall: its datagrams were held and then released at once, which no bottleneck does.
  bool is_stall_end() const { return is_stall_end_; }
  // True once after the delay has fallen back from a raised base.
  bool take_base_reversal();
  bool is_elevated() const { return is_elevated_; }
  bool has_signal() const { return has_signal_; }
  // Unlike a longer path, a queue keeps growing after it has crossed the threshold.
  bool has_grown_from(Duration start_delay) const;
  Duration get_period_start_delay() const { return period_start_delay_; }
  // Without the first sample, whose gap may be a change of path, unless its loss is severe.
  const DeliverySpan& get_elevated_span() const { return elevated_span_; }

 private:
  void update_stall_delay(Duration delay, const DeliverySpan& span, DataRate usual_rate);

  bool has_sample_ = false;
  bool is_elevated_ = false;
  bool has_signal_ = false;
  bool is_stall_end_ = false;
  Duration delay_{};
  Duration smoothed_delay_{};
  Duration base_delay_{};
  Duration reversal_delay_ = Duration::min();
  Duration jitter_{};
  // The decaying average of the delays that stalls caused.
  Duration stall_delay_{};
  Duration period_start_delay_{};
  Duration period_max_delay_{};
  // The least delay of each recent window, the current one first.
  std::array<Duration, 3> window_min_delays_{};
  Duration window_duration_{};
  double area_ms2_ = 0;
  DeliverySpan elevated_span_;
};

}  // namespace wovenline
