#pragma once

#include <cmath>

#include "common/units.h"

namespace wovenline {

// The share of a value that remains after age.
inline float get_decay(Duration age, Duration half_life) {
  return static_cast<float>(std::exp2(-to_seconds(age) / to_seconds(half_life)));
}

}  // namespace wovenline
