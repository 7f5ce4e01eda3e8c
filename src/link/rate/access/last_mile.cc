#include "link/rate/access/last_mile.h"

namespace wovenline {
namespace {

// Three audio packets.
constexpr Duration kMinStallDuration = 60ms;
// More than the call's own frames leave on a link that holds them.
constexpr Duration kMinCongestedQueueDelay = 50ms;
// Recovery may use the spare rate and this much more, with and without a known capacity.
constexpr DataRate kMinRecoveryRate = DataRate::from_kbit_s(12);
constexpr DataRate kUnprovenRecoveryRate = DataRate::from_kbit_s(170);
// A burst of recovery takes this long at that rate, or holds the audio of one failover.
constexpr Duration kRecoveryBurstTime = 200ms;
constexpr double kMinRecoveryBurstBytes = 4500;
// Behind this much queue, recovery would make audio late on every path, so it gets the least rate and one probe at a
// time.
constexpr Duration kMinNarrowOverloadDelay = 130ms;
constexpr Duration kMinOverloadDelay = 260ms;
constexpr double kOverloadedRecoveryBurstBytes = 400;
// A second flow of audio needs no control messages of its own.
constexpr double kMinSecondFlowShare = 0.85;
// The estimate dips whenever other links add to the queue.
constexpr Duration kNarrowQueueMemory = 5s;
// Until the queue has measured a capacity.
constexpr Duration kUnmeasuredQueueMemory = 1s;

}  // namespace

bool LastMile::is_narrow() const { return get_capacity() && get_spare_rate() < kMinSpareRepairRate; }

bool LastMile::is_minimal() const { return get_capacity() && get_spare_rate() < essential_rate_ * kMinSecondFlowShare; }

bool LastMile::has_narrow_queue(Instant now) const {
  return now - narrow_queue_time_ < kNarrowQueueMemory || now - unmeasured_queue_time_ < kUnmeasuredQueueMemory;
}

LastMileState LastMile::get_state(Instant now) const {
  if (is_feedback_overdue_ && now - last_receive_time_ >= kMinStallDuration) return LastMileState::kStalled;
  return get_queue_delay() >= kMinCongestedQueueDelay ? LastMileState::kCongested : LastMileState::kClear;
}

bool LastMile::try_spend_recovery(Instant now, size_t size) {
  if (get_queue_delay() >= (is_narrow() ? kMinNarrowOverloadDelay : kMinOverloadDelay)) {
    return recovery_bucket_.take_tokens_with_depth(
        now, static_cast<double>(size), kMinRecoveryRate.to_bytes_per_second(), kOverloadedRecoveryBurstBytes);
  }
  DataRate rate = get_spare_rate() + (get_capacity() ? kMinRecoveryRate : kUnprovenRecoveryRate);
  // Duplicates then replace the audio that gets no acknowledgement.
  if (is_feedback_overdue_) rate = std::max(rate, get_capacity().value_or(DataRate()));
  return recovery_bucket_.take_tokens_with_depth(
      now, static_cast<double>(size), rate.to_bytes_per_second(),
      std::max(rate.get_bytes_in(kRecoveryBurstTime), kMinRecoveryBurstBytes));
}

}  // namespace wovenline
