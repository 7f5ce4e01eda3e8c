#pragma once

#include "common/random.h"
#include "lab/scenario/link_conditions.h"

namespace wovenline {

// Whether the link's random loss takes a packet that leaves its cap at time. link_seed selects the link's outages.
bool draw_loss(const LinkConditions& conditions, uint64_t link_seed, Duration time, Random& random);

}  // namespace wovenline
