#include "lab/network/window_policer.h"

#include <algorithm>

#include "lab/scenario/floor_division.h"

namespace wovenline {

bool WindowPolicer::admit_packet(Duration now, double cost, double rate_per_second, Duration window) {
  const double allowance = rate_per_second * to_seconds(window);
  const std::lock_guard lock(mutex_);
  if (now > latest_time_) {
    const int64_t window_count =
        divide_floor(now.count(), window.count()) - divide_floor(latest_time_.count(), window.count());
    used_allowance_ = std::max(used_allowance_ - allowance * static_cast<double>(window_count), 0.0);
    latest_time_ = now;
  }
  if (used_allowance_ >= allowance) return false;
  used_allowance_ += cost;
  return true;
}

}  // namespace wovenline
