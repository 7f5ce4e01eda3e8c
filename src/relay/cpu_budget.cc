#include "relay/cpu_budget.h"

#include "wire/caller_cost.h"

namespace wovenline {
namespace {

// The weight of the newest sample. A stall is one long sample, so it weighs no more than any other.
constexpr double kLoadSmoothing = 0.1;
// The shares of the supply to which flows are shed and restored. The rest drains the queue, and covers recovery and the
// variation of the host's speed.
constexpr double kShedUtilization = 0.95;
constexpr double kRestoreUtilization = 0.9;
// Leaves room for the copies and replays of the callers that move here.
constexpr double kMaxInvitingUtilization = 0.7;
// An invited caller moves within a few round trips, and the demand then follows within its memory of 250 ms.
constexpr Duration kInvitationMemory = 1s;
// A smaller reservation would decay into slow denormal numbers.
constexpr double kMinInvitedCores = 1e-6;
// Below this, a long queue is the result of a stall, and the worker can afford the probes and duplicates of all its
// callers. Announcing an overload would only delay their failover if it crashed next.
constexpr double kMinOverloadUtilization = 0.1;
// Audio survives this queue on each of two relays. The demand may exceed the supply by what would take the queue there
// within kQueueHorizon, which is about the time that senders need to stop.
constexpr Duration kMaxQueueDelay = 100ms;
constexpr Duration kQueueHorizon = 300ms;
// Draining a longer queue any faster would cost more calls their audio than the queue does.
constexpr double kMinDrainUtilization = 0.7;
// Drops end this far below kMaxQueueDelay without waiting for the next sample.
constexpr Duration kMinDropDelay = 80ms;
// A worker has caught up if its last datagram has waited for less than this.
constexpr Duration kMaxCaughtUpDelay = 10ms;
// A backlog is standing if it ends a period above this share of its longest delay.
constexpr Duration kBacklogPeriod = 700ms;
constexpr double kDrainedShare = 0.75;
// Until the senders of a cut have stopped, their notices and replies distort the demand, so only a large excess deepens
// the cut.
constexpr Duration kStopTime = 350ms;
constexpr double kMaxStoppingUtilization = 1.3;
// A round trip to the sender, by way of its peer's report, and a key frame.
constexpr Duration kResumeTime = 700ms;
// Callers send less besides audio during a shortage, so its end may bring it back. This bounds how often.
constexpr Duration kMinShortageTime = 2s;
// A worker without a long queue can fall behind by this much once, for the copies and detours of a failover.
constexpr Duration kMinRecoveryBurstTime = 100ms;

double get_max_utilization(Duration delay) {
  return std::max(1 + to_seconds(kMaxQueueDelay - delay) / to_seconds(kQueueHorizon), kMinDrainUtilization);
}
// Without audio's redundancy the load falls by up to 40%, which must not end the state.
constexpr double kBusyStartLoad = 0.6;
constexpr double kBusyEndLoad = 0.3;

}  // namespace

bool CpuBudget::record_load(Instant now, const LoadSample& sample) {
  const CpuService previous_service = service_;
  if (!sample.is_probe) load_ += kLoadSmoothing * (sample.load - load_);
  is_busy_ = load_ > (is_busy_ ? kBusyEndLoad : kBusyStartLoad);
  if (now >= resume_deadline_) resuming_level_ = kLevelCount;
  estimator_.record_sample(sample, is_shedding());
  demand_.record_sample(sample, {service_.limit, is_overloaded(now)}, resuming_level_, now < stop_deadline_);
  // A full socket costs every call its audio, as the longest queue does.
  const Duration delay = std::max({sample.queue_delay, socket_delay_, sample.has_drops() ? kMaxQueueDelay : 0us});
  min_drop_delay_ = sample.has_drops() ? 0us : kMinDropDelay;
  if (sample.has_backlog()) {
    shed_excess(now, delay);
  } else {
    backlog_start_time_ = kNever;
    max_backlog_delay_ = {};
    if (is_shedding()) restore_flows(now);
  }
  update_drop_limit(now, delay);
  const CpuEstimate& estimate = get_estimate();
  recovery.set_capacity(estimate.supply_cores,
                        is_shedding() || sample.has_backlog() ? 1 : std::min(estimate.get_utilization(), 1.0),
                        is_overloaded(now) ? 0ms : kMinRecoveryBurstTime);
  invited_cores_ *= std::max(1 - to_seconds(sample.interval) / to_seconds(kInvitationMemory), 0.0);
  if (invited_cores_ < kMinInvitedCores) invited_cores_ = 0;
  // A caller asks an overloaded standby nothing for seconds.
  const bool has_overload_ended = std::exchange(was_overloaded_, is_overloaded(now)) && !was_overloaded_;
  return service_ != previous_service || has_overload_ended;
}

bool CpuBudget::track_backlog(Instant now, Duration delay) {
  backlog_start_time_ = std::min(backlog_start_time_, now);
  max_backlog_delay_ = std::max(max_backlog_delay_, delay);
  if (now - backlog_start_time_ < kBacklogPeriod) return false;
  backlog_start_time_ = now;
  return delay > kDrainedShare * std::exchange(max_backlog_delay_, delay);
}

// A worker that has caught up with its socket has the time to tell a shortage from consecutive stalls.
double CpuBudget::get_shedding_supply(Duration delay) const {
  const bool has_caught_up = delay < kLongQueueDelay && socket_delay_ < kMaxCaughtUpDelay;
  return has_caught_up ? estimator_.get_confirmed_supply() : get_estimate().supply_cores;
}

void CpuBudget::shed_excess(Instant now, Duration delay) {
  const double supply = get_shedding_supply(delay);
  double target_work = estimator_.get_max_work(kShedUtilization * supply);
  // A queue that does not drain proves that the carried flows take the whole supply, whatever the model predicts.
  const bool is_standing = track_backlog(now, delay);
  if (is_standing) target_work = std::min(target_work, kRestoreUtilization * demand_.predict_work(service_));
  const CpuLevel unpaired_limit = demand_.find_limit(target_work, false);
  service_.limit = std::min(service_.limit, std::max(unpaired_limit, kAudioLevelCount));
  if (unpaired_limit >= kAudioLevelCount) return;
  // Pairs get a whole period to drain the queue.
  if (!std::exchange(service_.pairs_audio, true)) backlog_start_time_ = now;
  audio_excess_time_ = now;

  const double max_utilization =
      std::max(get_max_utilization(delay), now < stop_deadline_ ? kMaxStoppingUtilization : 1.0);
  const bool threatens_audio = (is_standing && delay >= kLongQueueDelay) ||
                               demand_.predict_work(service_) > estimator_.get_max_work(max_utilization * supply);
  if (!threatens_audio || demand_.is_flooded()) return;
  const CpuLevel limit = demand_.find_limit(target_work, true);
  if (limit >= service_.limit) return;
  if (now >= stop_deadline_) stop_deadline_ = now + kStopTime;
  service_.limit = limit;
}

void CpuBudget::restore_flows(Instant now) {
  const double target_work = estimator_.get_max_work(kRestoreUtilization * get_estimate().supply_cores);
  const CpuLevel unpaired_limit = demand_.find_limit(target_work, false);
  if (unpaired_limit < kAudioLevelCount) audio_excess_time_ = now;
  const CpuLevel limit = std::max(unpaired_limit, std::min(demand_.find_limit(target_work, true), kAudioLevelCount));
  if (limit > service_.limit) {
    if (resuming_level_ == kLevelCount) resume_deadline_ = now + kResumeTime;
    resuming_level_ = std::min(resuming_level_, service_.limit);
    service_.limit = limit;
  }
  service_.pairs_audio &= now - audio_excess_time_ < kMinShortageTime;
}

void CpuBudget::update_drop_limit(Instant now, Duration delay) {
  drop_limit_ = kLevelCount;
  if (backlog_start_time_ == kNever || demand_.is_flooded()) return;
  const double cores = get_max_utilization(delay) * get_shedding_supply(delay);
  drop_limit_ = demand_.find_drop_limit(estimator_.get_max_work(cores), {service_.limit, is_overloaded(now)});
  if (!service_.pairs_audio) drop_limit_ = std::max(drop_limit_, kAudioLevelCount);
}

bool CpuBudget::is_overloaded(Instant now) const {
  return service_.pairs_audio || (now - long_queue_time_ < kLongQueueMemory &&
                                  (is_shedding() || get_estimate().get_utilization() >= kMinOverloadUtilization));
}

PassPacing CpuBudget::get_pacing() const {
  if (!is_shedding()) return {load_};
  return {load_, estimator_.may_have_gained_supply() ? SupplyProbing::kImmediate : SupplyProbing::kPeriodic};
}

bool CpuBudget::try_invite_caller(Instant now) {
  const CpuEstimate& estimate = get_estimate();
  const double max_cores = kMaxInvitingUtilization * std::min(estimate.supply_cores, estimate.allowed_cores);
  if (is_shedding() || is_overloaded(now) || estimate.demand_cores + invited_cores_ >= max_cores) return false;
  invited_cores_ += estimate.cost_factor * (CpuTime(estimate_caller_cost({}, {})) / 1s);
  return true;
}

}  // namespace wovenline
