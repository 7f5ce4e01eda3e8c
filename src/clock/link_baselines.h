// What a relay remembers of its links' one-way delays, so that it can check the wall clock of a neighbour that returns
// with no state of its own.
#pragma once

#include <map>

#include "clock/neighbour_clock.h"
#include "common/ids.h"

namespace wovenline {

class LinkBaselines {
 public:
  // claim is that of a precise neighbour. local_estimate is absent while the local clock is not precise.
  void record_claim(Instant now, RelayId neighbour, const NeighbourClaim& claim,
                    std::optional<Duration> local_estimate);
  // Keeps the baselines on mesh time, over elapsed. trusted_estimate is absent while the wall clock is distrusted.
  void follow_local_clock(Duration elapsed, std::optional<Duration> trusted_estimate);
  // For a change of the time scale by at most distance.
  void add_drift(Duration distance);
  // The delays of the last 20 s or those of the last few probes, whichever add up closer to round_trip_time. Also
  // removes the baseline if the neighbour has been absent for too long.
  std::optional<LinkBaseline> find_baseline(Instant now, RelayId neighbour, Duration round_trip_time);

  void write_state(ByteWriter& writer) const;
  // Invalidates reader if the state is malformed.
  void read_state(ByteReader& reader);
  size_t get_state_size() const;

 private:
  struct Entry {
    LinkBaseline baseline;
    // The window minus the local estimate, if that was precise.
    std::optional<OffsetInterval> delays;
    // The edges of the recent window minus those of the window.
    OffsetInterval recent_changes;
    Duration jitter{};
    Instant contact_time;
  };

  std::map<RelayId, Entry> entries_;
};

}  // namespace wovenline
