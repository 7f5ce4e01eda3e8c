// A relay's mesh time: its monotonic clock, disciplined by its wall clock and checked against its neighbours.
#pragma once

#include <memory>
#include <optional>

#include "clock/time_bounds.h"
#include "common/bytes.h"
#include "common/ids.h"

namespace wovenline {

// How often a relay saves its clock's state. An older state is as valid, but its interval is wider.
inline constexpr Duration kClockStateInterval = 5s;

struct MeshClockConfig {
  // The largest error of a wall clock that NTP keeps in order. It is charged to each packet's deadline.
  Duration max_wall_clock_error = 5ms;
  // False for a relay that is configured as the whole mesh, and so has no neighbour to wait for.
  bool expects_neighbours = true;
  // From save_state of an earlier process on the same monotonic clock. Ignored if it is malformed or too old.
  ByteVector saved_state;
};

// Converts local time to mesh time. A copy stays correct for at least a second, so workers can hold their own.
struct MeshClockReading {
  // Mesh time minus local time lies between these.
  Duration min_offset{};
  Duration max_offset{};
  // For scheduling only. It is near min_offset in a wide interval, so that no packet is dropped for an age that it may
  // not have.
  Duration offset{};
  TimeScaleId scale = kUnnamedTimeScale;

  TimeBounds get_bounds(Instant now) const {
    return {MeshTime{now.time_since_epoch() + min_offset}, MeshTime{now.time_since_epoch() + max_offset}};
  }
  MeshTime get_estimate(Instant now) const { return MeshTime{now.time_since_epoch() + offset}; }
};

class MeshClock {
 public:
  MeshClock(const MeshClockConfig& config, Instant now, MeshTime wall_time);
  ~MeshClock();

  // Called a few times a second. ntp_error_bound is absent unless the kernel reports the wall clock as synchronized.
  void observe_wall_clock(Instant now, MeshTime wall_time, std::optional<Duration> ntp_error_bound = {});

  // A probe is sent to each neighbour when its trunk comes up and about once a second afterwards. Probes can be lost,
  // delayed and reordered.
  void write_probe(Instant now, RelayId neighbour, ByteWriter& writer);
  // Returns true if a probe should be sent back at once.
  bool receive_probe(Instant now, RelayId neighbour, Bytes probe);
  // Discards the probe exchange, but not the link's baseline.
  void remove_neighbour(RelayId neighbour);

  // nullopt until the clock has been checked; the relay accepts no caller until then.
  std::optional<MeshClockReading> get_reading(Instant now) const;
  // Relays that have compared their clocks converge on one ID. Each generation has its own.
  TimeScaleId get_time_scale() const;
  // The share of the round trip to neighbour that its outgoing direction takes; 0.5 while unknown.
  double get_forward_delay_share(RelayId neighbour) const;
  // Empty until there is a reading.
  ByteVector save_state(Instant now) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace wovenline
