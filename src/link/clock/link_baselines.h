// What a relay remembers of its links' one-way delays, so that it can check the wall clock of a neighbour that returns
// with no state of its own.
#pragma once

#include <map>

#include "common/ids.h"
#include "link/clock/clock_probe.h"

namespace wovenline {

class LinkBaselines {
 public:
  // window is that of a precise neighbour. local_estimate is absent while the local clock is not precise.
  void record_window(Instant now, RelayId neighbour, const OffsetInterval& window,
                     std::optional<Duration> local_estimate);
  // Keeps the baselines on mesh time, over elapsed. trusted_estimate is absent while the wall clock is distrusted.
  void follow_local_clock(Duration elapsed, std::optional<Duration> trusted_estimate);
  // For a change of the time scale by at most distance.
  void add_drift(Duration distance);
  // Also removes the baseline if the neighbour has been absent for too long.
  std::optional<LinkBaseline> find_baseline(Instant now, RelayId neighbour);

  void write_state(ByteWriter& writer) const;
  // Invalidates reader if the state is malformed.
  void read_state(ByteReader& reader);
  size_t get_state_size() const;

 private:
  struct Entry {
    LinkBaseline baseline;
    // The window minus the local estimate, if that was precise.
    std::optional<OffsetInterval> delays;
    Instant contact_time;
  };

  std::map<RelayId, Entry> entries_;
};

}  // namespace wovenline
