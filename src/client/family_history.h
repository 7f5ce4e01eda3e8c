// The moves of a call's primary link between the IP families.
#pragma once

#include <algorithm>
#include <optional>

#include "common/units.h"

namespace wovenline {

class FamilyHistory {
 public:
  // is_forced is set if the other family has failed.
  void record_change(Instant now, bool is_ipv4, bool is_forced) {
    uses_ipv4_ = is_ipv4;
    return_time_ = is_forced ? now + return_delay_ : kNever;
    escape_time_ = is_forced ? now + kMinReturnDelay : now;
    if (is_forced) return_delay_ = std::clamp(4 * return_delay_, kMinReturnDelay, kMaxReturnDelay);
  }

  // Whether the primary's link has moved to that family, so that the standbys should follow.
  bool has_moved_to(bool is_ipv4) const { return uses_ipv4_ == is_ipv4; }
  // Whether more video is worth the risk that the family which was left fails again.
  bool allows_return(Instant now) const { return now >= return_time_; }
  // Whether heavy loss may start a move. If it follows one, it probably affects both families.
  bool allows_escape(Instant now) const { return now >= escape_time_; }

 private:
  // From the second failure on.
  static constexpr Duration kMinReturnDelay = 1min;
  static constexpr Duration kMaxReturnDelay = 16min;

  std::optional<bool> uses_ipv4_;
  Instant return_time_ = kNever;
  Instant escape_time_ = kDistantPast;
  Duration return_delay_{};
};

}  // namespace wovenline
