#pragma once

#include <cstdint>

namespace wovenline {

// Rounds toward negative infinity, for scenario times, which are negative during the warm-up. divisor is positive.
constexpr int64_t divide_floor(int64_t dividend, int64_t divisor) {
  return dividend / divisor - (dividend % divisor < 0 ? 1 : 0);
}

}  // namespace wovenline
