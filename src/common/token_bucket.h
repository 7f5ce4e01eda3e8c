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

  // Fails if fewer than reserve tokens would remain.
  bool take_tokens_with_depth(Instant now, double amount, double rate, double depth, double reserve = 0) {
    tokens_ = get_tokens(now, rate, depth);
    update_time_ = now;
    if (tokens_ < amount + reserve) return false;
    tokens_ -= amount;
    return true;
  }

  double get_tokens(Instant now, double rate, double depth) const {
    return std::min(depth, tokens_ + rate * to_seconds(now - update_time_));
  }

  void clear_tokens() { tokens_ = 0; }
  // A negative amount is a debt, which the refill repays first.
  void set_tokens(Instant now, double amount) {
    tokens_ = amount;
    update_time_ = now;
  }

  // Converts the state to a clock that reads offset more.
  void shift_clock(Duration offset) {
    if (update_time_ != kDistantPast) update_time_ += offset;
  }

 private:
  double tokens_ = 0;
  Instant update_time_ = kDistantPast;
};

}  // namespace wovenline
