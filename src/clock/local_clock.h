// One relay's interval of mesh time, and the rules by which its wall clock may narrow it.
#pragma once

#include <optional>

#include "clock/neighbour_clock.h"
#include "common/bytes.h"

namespace wovenline {

// All offsets are mesh time minus the monotonic clock. Without a trusted wall clock the interval grows by the drift.
class LocalClock {
 public:
  // Trusts the wall clock.
  LocalClock(Duration max_wall_clock_error, Instant now, MeshTime wall_time);

  void advance_time(Instant now);
  // Returns the time since the previous observation.
  Duration observe_wall_clock(Instant now, MeshTime wall_time, std::optional<Duration> ntp_error_bound);
  // Some hosts never report synchronization, so its absence counts only beside a neighbour that does report it.
  void set_has_synchronized_neighbour(bool value) { has_synchronized_neighbour_ = value; }

  void adopt_wall_clock();
  // Moves to the time scale of claim. With may_assume_wall_clock, check_wall_clock accepts a wall clock about which no
  // neighbour knows anything.
  void adopt_claim(const ClockClaim& claim, bool may_assume_wall_clock);
  // claim is on the local time scale.
  void narrow_interval(const ClockClaim& claim);
  // Bounds the error of a distrusted wall clock by the neighbour's baseline, and trusts it if the bound is small.
  // has_heard_neighbours is false while another neighbour may still send a baseline.
  void check_wall_clock(const NeighbourClaim& claim, bool has_heard_neighbours);

  Duration get_estimate() const { return estimate_; }
  // At the time of the last update.
  const OffsetInterval& get_interval() const { return interval_; }
  // Also covers the wall clock while the estimate lags behind it.
  OffsetInterval get_interval_at(Instant now) const;
  Duration get_wall_clock_deviation() const { return wall_offset_ - estimate_; }
  Instant get_update_time() const { return update_time_; }
  bool trusts_wall_clock() const { return trusts_wall_clock_; }
  bool may_assume_wall_clock() const { return may_assume_wall_clock_; }
  bool is_precise() const;
  bool is_synchronized() const { return ntp_error_bound_.has_value(); }
  bool lacks_synchronization() const { return !ntp_error_bound_ && has_synchronized_neighbour_; }
  // The wall clock may now drift together with the monotonic clock.
  bool has_lost_synchronization() const { return was_synchronized_ && lacks_synchronization(); }

  static constexpr size_t kStateSize = 8 * sizeof(int64_t) + 1;
  void write_state(ByteWriter& writer) const;
  // Invalidates reader if the state is malformed.
  void read_state(ByteReader& reader);

 private:
  OffsetInterval get_wall_clock_interval(Duration margin) const;
  void intersect_interval(const OffsetInterval& other);

  Duration max_wall_clock_error_;
  Instant update_time_;
  Duration estimate_{};
  OffsetInterval interval_;

  Instant observation_time_;
  Duration wall_offset_;
  bool trusts_wall_clock_ = true;
  // The estimate when the wall clock was last trusted on this time scale.
  std::optional<Duration> trusted_estimate_;
  // The bound on the error of a distrusted wall clock, beyond max_wall_clock_error_.
  std::optional<Duration> wall_clock_margin_;
  bool may_assume_wall_clock_ = false;
  // The wall clock has been outside the interval since its last step.
  bool is_wall_clock_refuted_ = false;

  std::optional<Duration> ntp_error_bound_;
  bool was_synchronized_ = false;
  bool has_synchronized_neighbour_ = false;
};

}  // namespace wovenline
