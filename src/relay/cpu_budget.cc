#include "relay/cpu_budget.h"

#include <numeric>
#include <span>
#include <utility>

namespace wovenline {
namespace {

// Weights of the newest sample. A stall is one long sample, so it weighs no more than any other.
constexpr double kLoadSmoothing = 0.1;
constexpr float kCountSmoothing = 0.25;
// A smaller count is that of a flow which has left, and would decay into slow denormal numbers.
constexpr float kMinPacketCount = 0.1;
// A busier worker batches more, so it keeps up until it is almost never idle.
constexpr double kSaturatedLoad = 0.95;
constexpr double kTargetLoad = 0.85;
// A socket buffer that is too small to hold a long queue overflows instead.
constexpr double kMinDropShare = 0.01;
// A queue that will be gone within this time, such as that of a stall, needs no shedding.
constexpr Duration kMaxDrainTime = 1s;
constexpr int kVideoSampleCount = 3;
constexpr int kAudioSampleCount = 5;
// Shed on top of the excess, so that the queue drains.
constexpr double kDrainShare = 0.1;
constexpr double kMaxShedShare = 0.75;
// Below this share of the datagrams, media is not what overloads the worker, and shedding more calls would not help.
constexpr double kMinMediaShare = 0.1;
// Time for restored senders to resume and for their load to show.
constexpr Duration kRestoreInterval = 250ms;
constexpr double kMaxRestoreShare = 0.5;
// An overload this soon after a restore was caused by it.
constexpr Duration kRestoreTrialTime = 2s;
constexpr Duration kMinRetryInterval = 2s;
constexpr Duration kMaxRetryInterval = 16s;
constexpr double kRetryLoadRatio = 0.75;

double get_drop_share(const LoadSample& sample) {
  return static_cast<double>(sample.dropped_count) /
         std::max<uint64_t>(sample.dropped_count + sample.received_count, 1);
}

}  // namespace

void CpuBudget::record_load(Instant now, const LoadSample& sample) {
  load_ += kLoadSmoothing * (sample.load - load_);
  cpu_use_ += kLoadSmoothing * (to_seconds(sample.cpu_time) / to_seconds(sample.interval) - cpu_use_);
  recovery.set_capacity(cpu_use_ < load_ ? cpu_use_ / load_ : 1, std::max(get_load(), sample.load));
  if (sample.queue_delay >= kAudioQueueDelay) long_queue_time_ = now;
  if (!is_falling_behind(sample)) {
    backlog_ = {};
  } else if (++backlog_.sample_count == 1) {
    backlog_ = {1, now, sample.queue_delay};
  }
  queue_delay_ = sample.queue_delay;
  if (backlog_.sample_count >= kVideoSampleCount) shed_excess(now, sample);
  if (sample.load >= kSaturatedLoad) next_restore_time_ = now + kRestoreInterval;
  if (limit_ < kNoPriorityLimit && now >= next_restore_time_) restore_flows(now, sample);
  for (float& count : std::span(packet_counts_).first(limit_)) {
    count = count < kMinPacketCount ? 0 : count * (1 - kCountSmoothing);
  }
}

bool CpuBudget::is_falling_behind(const LoadSample& sample) const {
  if (sample.load < kSaturatedLoad) return false;
  const double drained_share = to_seconds(sample.interval) / to_seconds(kMaxDrainTime);
  return get_drop_share(sample) >= kMinDropShare ||
         (sample.queue_delay >= kVideoQueueDelay && sample.queue_delay > queue_delay_ * (1 - drained_share));
}

double CpuBudget::count_packets_below(Priority limit) const {
  return std::accumulate(packet_counts_.begin(), packet_counts_.begin() + limit, 0.0);
}

void CpuBudget::shed_excess(Instant now, const LoadSample& sample) {
  const double carried_count = count_packets_below(limit_);
  const bool may_shed_audio = backlog_.sample_count >= kAudioSampleCount &&
                              (sample.queue_delay >= kAudioQueueDelay || get_drop_share(sample) >= kMinDropShare) &&
                              carried_count * kCountSmoothing >= kMinMediaShare * sample.received_count;
  // A worker that handles a share s of what arrives falls behind by 1 - s seconds each second.
  const double growth = to_seconds(sample.queue_delay - backlog_.start_delay) / to_seconds(now - backlog_.start_time);
  const double share = std::min(std::max(growth, get_drop_share(sample)) + kDrainShare, kMaxShedShare);
  double shed_count = 0;
  for (int priority = limit_ - 1; priority >= (may_shed_audio ? 1 : kAllAudioLimit); --priority) {
    if (packet_counts_[priority] == 0) continue;
    limit_ = priority;
    shed_count += packet_counts_[priority];
    if (shed_count >= share * carried_count) break;
  }
  if (shed_count == 0) return;
  backlog_ = {};
  if (now - std::exchange(last_restore_time_, kDistantPast) > kRestoreTrialTime) return;
  retry_interval_ =
      now - retry_time_ > kMaxRetryInterval ? kMinRetryInterval : std::min(2 * retry_interval_, kMaxRetryInterval);
  retry_time_ = now + retry_interval_;
}

void CpuBudget::restore_flows(Instant now, const LoadSample& sample) {
  const double load = (load_ + sample.load) / 2;
  if (load >= (now < retry_time_ ? kRetryLoadRatio * restore_load_ : kTargetLoad)) return;
  double spare_count = count_packets_below(limit_) * std::min(kTargetLoad / load - 1, kMaxRestoreShare);
  while (limit_ < kNoPriorityLimit && (spare_count >= 0 || packet_counts_[limit_] == 0)) {
    spare_count -= packet_counts_[limit_++];
  }
  restore_load_ = load;
  last_restore_time_ = now;
  next_restore_time_ = now + kRestoreInterval;
}

}  // namespace wovenline
