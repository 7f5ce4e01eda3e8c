#pragma once

#include <algorithm>

#include "common/units.h"

namespace wovenline {

// Refills at rate per second and holds one second's worth, or min_depth if that is more. It starts full.
class TokenBucket {
 public:
  bool take_tokens(Instant now, double amount, double rate, double min_depth = 0) {
    return take_tokens_with_depth(now, amount, rate, std::max(rate, min_depth));
  }

  bool take_tokens_with_depth(Instant now, double amount, double rate, double depth) {
    tokens_ = std::min(depth, tokens_ + rate * to_seconds(now - update_time_));
    update_time_ = now;
    if (tokens_ < amount) return false;
    tokens_ -= amount;
    return true;
  }

 private:
  double tokens_ = 0;
  Instant update_time_ = kDistantPast;
};

}  // namespace wovenline
