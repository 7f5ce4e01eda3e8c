// When to probe for more capacity, and what a probe establishes.
#include "link/congestion/controller_implementation.h"

namespace wovenline {
namespace {

constexpr Duration kMaxProbeDeferral = 1s;  // A probe waits this long for a queue to drain.

}  // namespace

void CongestionController::Implementation::schedule_probe(Instant now) {
  update_limits(now);
  const Duration interval = get_probe_interval(shedder_.get_limit(), failed_probe_count_);
  next_probe_time_ = now + random_.draw_duration(interval * 3 / 4, interval * 5 / 4);
}

void CongestionController::Implementation::start_probe(Instant now) {
  using Pace = CapacityProbe::Pace;
  const Pace queue_pace = failed_probe_count_ == 0 ? Pace::kFast : Pace::kNormal;
  loss_.restart_run();
  delay_.accept_constant_delay();
  probe_start_queue_delay_ = delay_.get_smoothed_queue_delay();
  // Idle trunks may each hold the capacity of their whole shared link, so they start at the probe's minimum rate.
  const DataRate trunk_rate = is_sending_media() ? get_carried_cost() : DataRate();
  probe_.emplace(now, is_trunk_ ? trunk_rate : *capacity_ * kHoldPacingGain, *capacity_, stall_.get_round_trip_time(),
                 is_policed_ && is_trunk_ ? Pace::kCautious : queue_pace);
}

void CongestionController::Implementation::cancel_probe() {
  probe_.reset();
  probe_end_time_ = kDistantPast;
}

void CongestionController::Implementation::fail_probe(Instant now, const DeliverySpan& signal_span) {
  capacity_ =
      std::min(*capacity_, std::max({signal_span.get_throughput(get_verified_loss()), probe_->get_validated_rate(),
                                     shedder_.get_required_budget() * (1 / kHoldPacingGain)}));
  if (is_policed_) policer_time_ = delay_.has_signal() ? kDistantPast : now;
  signals_.discard_signal();
  end_probe(now);
}

void CongestionController::Implementation::end_probe(Instant now) {
  probe_.reset();
  probe_end_time_ = now;
  ++failed_probe_count_;
  schedule_probe(now);
}

void CongestionController::Implementation::update_probing(Instant now) {
  const DataRate goal = std::max(shedder_.get_cost(kNoPriorityLimit) * kProbeGoalHeadroom, former_rate_);
  // Padding would take the capacity from the media of other trunks.
  if (shared_.has_bottleneck && !has_media() && shedder_.get_limit() >= kOriginalAudioLimit) return cancel_probe();
  const bool is_due = probe_ || now >= next_probe_time_;
  if (is_due && *capacity_ >= goal && shedder_.get_limit() == kNoPriorityLimit) {
    cancel_probe();
    capacity_.reset();
  } else if (probe_) {
    if (probe_->has_timed_out(now)) end_probe(now);
  } else if (is_due && !is_stalled_ && (!delay_.is_elevated() || now >= next_probe_time_ + kMaxProbeDeferral)) {
    start_probe(now);
  }
}

}  // namespace wovenline
