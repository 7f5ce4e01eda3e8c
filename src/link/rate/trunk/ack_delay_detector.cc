#include "link/rate/trunk/ack_delay_detector.h"

namespace wovenline {
namespace {

// A round trip that has risen so far in this many steps is a queue. A longer path adds one step for each direction.
constexpr Duration kMinGrowingRise = 150ms;
constexpr Duration kMinRisingStep = 20ms;
constexpr int kMinRisingStepCount = 3;
// Acknowledgements are rare behind a growing queue.
constexpr Duration kGrowthHoldTime = 250ms;
constexpr Duration kMinLateRise = 30ms;

}  // namespace

AckDelayState AckDelayDetector::update_state(Instant now, const PoolLoad& load) {
  const Duration rise = load.max_round_trip_rise;
  if (const Duration step = rise - round_trip_rise_; std::chrono::abs(step) >= kMinRisingStep) {
    round_trip_rise_ = rise;
    step_count_ = step > 0us ? step_count_ + 1 : 0;
    if (step_count_ >= kMinRisingStepCount && rise > kMinGrowingRise) growth_time_ = now;
  }
  if (now - growth_time_ < kGrowthHoldTime) return AckDelayState::kGrowing;
  if (load.overdue_relays.size() < 2) return AckDelayState::kNone;
  return rise > kMinLateRise ? AckDelayState::kLate : AckDelayState::kOverdue;
}

}  // namespace wovenline
