#pragma once

#include <optional>

#include "common/random.h"
#include "link/rate/access_sample.h"

namespace wovenline {

struct AccessProbeResult {
  // The first sample of the pulse.
  AccessSample start;
  // False if the pulse was held back or too sparsely acknowledged. The other fields are then unset.
  bool is_conclusive = false;
  bool has_succeeded = false;
  bool has_queue = false;
  // The range in which the capacity lies.
  DataRate min_capacity;
  DataRate max_capacity;
};

// What is known of the link before a sample.
struct AccessPathState {
  Duration smoothed_delay{};
  Duration jitter{};
  double random_loss_fraction = 0;
  // Set if other traffic certainly fills all that the link leaves at this mean rate.
  std::optional<DataRate> shared_send_rate;
};

// Looks for more capacity with pulses of padding. A pulse is so short that the queue which it can leave is harmless,
// and ends before any feedback on it, so the round trip does not matter. Each success permits a faster pulse at once.
class AccessProber {
 public:
  explicit AccessProber(uint64_t seed) : random_(seed) {}

  // The wait for a pulse doubles with each one that fails. is_urgent bounds it, for a call that sheds media.
  bool is_pulse_due(Instant now, bool is_urgent) const;
  // A link without a known limit starts with the fastest pulse.
  void start_pulse(Instant now, DataRate capacity, bool is_limited);
  // Abandons the current pulse. has_capacity_changed shortens the wait for the next one.
  void postpone_pulses(Instant now, bool has_capacity_changed);

  // True from the start of a pulse until its result.
  bool is_active() const { return pulse_.has_value(); }
  // Zero outside a pulse.
  DataRate get_pulse_rate(Instant now) const { return pulse_ && now < pulse_->end_time ? pulse_->rate : DataRate(); }
  bool needs_sample(const AccessSample& sample) const { return pulse_ && sample.send_time >= pulse_->start_time; }

  std::optional<AccessProbeResult> add_sample(Instant now, const AccessSample& sample, const AccessPathState& path);

 private:
  struct Pulse {
    Instant start_time;
    Instant end_time;
    DataRate capacity;
    DataRate rate;
    size_t step_index = 0;
    std::optional<AccessSample> first_sample;
    AccessSample last_sample;
    // The smoothed delay before first_sample.
    Duration initial_delay{};
    // The sums of a least-squares fit of the delay's growth, in seconds, to the elapsed share of the pulse.
    double growth_moment = 0;
    double share_moment = 0;
  };

  static AccessProbeResult evaluate_pulse(const Pulse& pulse, const AccessSample& next_sample,
                                          const AccessPathState& path);

  std::optional<Pulse> pulse_;
  // Consecutive pulses of either outcome.
  int success_count_ = 0;
  int failure_count_ = 0;
  // Near the rate of audio, the shortest pulse can end without any padding, every time.
  bool needs_longer_pulse_ = false;
  Instant hold_start_time_ = kDistantPast;
  double hold_factor_ = 1;
  Random random_;
};

}  // namespace wovenline
