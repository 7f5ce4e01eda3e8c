// Numbers the directions of the links between regions that have a cap at any time.
#pragma once

#include "lab/scenario/scenario.h"

namespace wovenline {

// At source region * region count + destination region: the number of that direction, or -1 if it never has a cap.
std::vector<int> index_capped_links(const Scenario& scenario);
size_t count_capped_links(const std::vector<int>& indexes);

}  // namespace wovenline
