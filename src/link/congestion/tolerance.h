// How much delay and loss a link accepts before it yields. Links that share a bottleneck see the same delay and loss,
// and the one with the least important traffic yields first, so their limits converge without communication.
#pragma once

#include "link/congestion/delay_monitor.h"
#include "link/congestion/loss_monitor.h"
#include "wire/priority.h"

namespace wovenline {

// The lowest delay that is taken for a queue; scheduling adds a millisecond or two.
inline constexpr Duration kQueueOnsetDelay = 5ms;

struct Tolerance {
  DelayTolerance delay;
  LossTolerance loss;
};

// While no bottleneck is known. marginal_priority is the highest one carried.
Tolerance get_unlimited_tolerance(Priority marginal_priority);
// While sending within a known capacity. is_shared: other links may use the same bottleneck.
Tolerance get_hold_tolerance(Priority marginal_priority, bool is_shared, bool is_policed);
// While probing for the traffic at limit.
Tolerance get_probe_tolerance(Priority limit, bool is_shared, bool is_policed);
Duration get_probe_interval(Priority limit, int failed_probe_count);

}  // namespace wovenline
