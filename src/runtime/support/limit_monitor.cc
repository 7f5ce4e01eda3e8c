#include "runtime/support/limit_monitor.h"

#include <utility>

#include "runtime/support/logging.h"

namespace wovenline {
namespace {

constexpr Duration kMinLogInterval = 1min;

}  // namespace

std::vector<ReachedLimit> LimitMonitor::poll_limits(Instant now) {
  const std::scoped_lock lock(mutex_);
  std::vector<ReachedLimit> limits;
  for (const LimitCounter* counter : LimitCounter::list_counters()) {
    Observation& observation = observations_[counter];
    const uint64_t count = counter->get_overflow_count();
    if (std::exchange(observation.overflow_count, count) != count) observation.overflow_time = now;
    if (observation.overflow_time > observation.log_time && now - observation.log_time >= kMinLogInterval) {
      observation.log_time = now;
      log_error("limit reached", {{"limit", counter->get_name()}, {"effect", counter->get_effect()}, {"count", count}});
    }
    if (now - observation.overflow_time < kReportingTime)
      limits.push_back({std::string(counter->get_name()), std::string(counter->get_effect()), count});
  }
  return limits;
}

}  // namespace wovenline
