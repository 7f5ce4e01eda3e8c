// Selects a relay's interval from its own and its neighbours', some of which may be false.
#pragma once

#include <vector>

#include "clock/offset_interval.h"

namespace wovenline {

struct IntervalVote {
  // A narrow and central candidate that contains a winning time. In a tie, the hull of one for each such time.
  OffsetInterval interval;
  // The hull of the winning times. It is no proof: a slightly wrong candidate makes it exclude the true time.
  OffsetInterval majority_range;
};

// Each candidate votes for the times that it contains, so one from a distant neighbour, which cannot tell two times
// apart, decides nothing. candidates must not be empty.
IntervalVote vote_on_intervals(const std::vector<OffsetInterval>& candidates);

}  // namespace wovenline
