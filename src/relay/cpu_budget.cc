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
constexpr int kAudioSampleCount = 4;
// Calls are shed if the queue will reach this delay within the horizon. Audio survives less on each of three relays.
constexpr Duration kAudioQueueDelay = 90ms;
constexpr Duration kGrowthHorizon = 100ms;
// Further calls are shed at a multiple of the usual delay, within these bounds. An early cut can be a small one.
constexpr int kShedDelayFactor = 4;
constexpr Duration kMinShedQueueDelay = 35ms;
constexpr Duration kMaxShedQueueDelay = 75ms;
constexpr double kMinDrainShare = 0.06;
constexpr double kMaxShedShare = 0.75;
// Below this share of the datagrams, media is not what overloads the worker, and shedding more calls would not help.
constexpr double kMinMediaShare = 0.1;
// The senders of a shed call stop after this time and a wait in the queue. Until then the queue says little.
constexpr Duration kStopTime = 200ms;
// In each sample, this share of a restore shows in the smoothed load: senders take a few hundred ms to resume.
constexpr double kGrowthSmoothing = 0.08;
constexpr Duration kRestoreInterval = 250ms;
// On a shared core a worker is never idle, yet may have room. While its queue is short, it tries more calls this often.
constexpr Duration kSaturatedRestoreInterval = 2s;
constexpr double kProbeShare = 0.1;
constexpr double kMaxRestoreShare = 0.5;
// Those shares are of the carried packets, or of this much of the offered ones, so that a deep cut ends as quickly.
constexpr double kMinRestoreBase = 0.5;
// The CPU that a saturated worker got is forgotten after this time, or once the worker has used this much more.
constexpr Duration kSaturationMemory = 15s;
constexpr double kSaturationTolerance = 1.08;
// An overload is over this long after the last restore, if this share of the earlier audio has resumed.
constexpr Duration kSettlingTime = 2s;
constexpr double kResumedShare = 0.85;

double get_drop_share(const LoadSample& sample) {
  return static_cast<double>(sample.dropped_count) /
         std::max<uint64_t>(sample.dropped_count + sample.received_count, 1);
}

}  // namespace

bool CpuBudget::record_load(Instant now, const LoadSample& sample) {
  const int previous_limit = limit_;
  load_ += kLoadSmoothing * (sample.load - load_);
  cpu_use_ += kLoadSmoothing * (to_seconds(sample.cpu_time) / to_seconds(sample.interval) - cpu_use_);
  if (cpu_use_ > kSaturationTolerance * saturated_cpu_use_ ||
      (limit_ == kLevelCount && now - restore_time_ > kSaturationMemory)) {
    saturated_cpu_use_ = 1;
  }
  pending_growth_ *= 1 - kGrowthSmoothing;
  recovery.set_capacity(cpu_use_ < load_ ? cpu_use_ / load_ : 1, std::max(get_load(), sample.load));
  if (!is_falling_behind(sample) || (has_shed_calls_ && now - shed_time_ < kStopTime + sample.queue_delay)) {
    backlog_ = {};
  } else if (++backlog_.sample_count == 1) {
    backlog_ = {1, now, sample.queue_delay};
  } else {
    backlog_.cpu_time += sample.cpu_time;
  }
  queue_delay_ = sample.queue_delay;
  mean_queue_delay_ +=
      from_seconds(kCountSmoothing * to_seconds(std::min(queue_delay_, kAudioQueueDelay) - mean_queue_delay_));
  // Steps of a fixed size find the median.
  smoothed_queue_delay_ += queue_delay_ > smoothed_queue_delay_ ? 200us : -200us;
  if (backlog_.sample_count >= kVideoSampleCount) shed_excess(now, sample);
  if (is_restore_due(now)) restore_flows(now);
  for (float& count : std::span(packet_counts_).first(limit_)) {
    count = count < kMinPacketCount ? 0 : count * (1 - kCountSmoothing);
  }
  update_call_shedding(now);
  return limit_ != previous_limit;
}

// Restored calls may still be stopped at their other relay. Their CPU is then not free for new calls.
void CpuBudget::update_call_shedding(Instant now) {
  constexpr int kAudioLevelCount = kAllAudioLimit * kLevelsPerPriority;
  const double audio_count = count_packets_below(kAudioLevelCount);
  const bool has_recovered = audio_count >= kResumedShare * smoothed_audio_count_ && get_utilization() < kTargetLoad;
  has_shed_calls_ = limit_ < kAudioLevelCount ||
                    (has_shed_calls_ && now - restore_time_ < (has_recovered ? kSettlingTime : kSaturationMemory));
  if (!has_shed_calls_ && backlog_.sample_count == 0)
    smoothed_audio_count_ += kLoadSmoothing * (audio_count - smoothed_audio_count_);
}

bool CpuBudget::is_falling_behind(const LoadSample& sample) const {
  if (sample.load < kSaturatedLoad) return false;
  if (get_drop_share(sample) >= kMinDropShare) return true;
  // A worker that sheds calls is near its capacity on purpose, so a long queue that persists is an excess.
  if (has_shed_calls_)
    return sample.queue_delay >= std::max(get_shed_queue_delay() * 3 / 4, backlog_.start_delay * 3 / 4);
  const double drained_share = to_seconds(sample.interval) / to_seconds(kMaxDrainTime);
  return sample.queue_delay >= kVideoQueueDelay && sample.queue_delay > queue_delay_ * (1 - drained_share);
}

Duration CpuBudget::get_shed_queue_delay() const {
  return std::clamp(kShedDelayFactor * smoothed_queue_delay_, kMinShedQueueDelay, kMaxShedQueueDelay);
}

double CpuBudget::count_packets_below(int level) const {
  return std::accumulate(packet_counts_.begin(), packet_counts_.begin() + level, 0.0);
}

void CpuBudget::shed_excess(Instant now, const LoadSample& sample) {
  const double carried_count = count_packets_below(limit_);
  const double drop_share = get_drop_share(sample);
  // A worker that handles a share s of what arrives falls behind by 1 - s seconds each second. Once it sheds calls,
  // fast growth is more often a slow moment of the host, and the length of the queue decides alone.
  const double growth =
      has_shed_calls_ ? 0
                      : to_seconds(sample.queue_delay - backlog_.start_delay) / to_seconds(now - backlog_.start_time);
  const Duration audio_delay_limit = has_shed_calls_ ? get_shed_queue_delay() : kAudioQueueDelay;
  const bool threatens_audio =
      sample.queue_delay + growth * kGrowthHorizon >= audio_delay_limit || drop_share >= kMinDropShare;
  const bool may_shed_audio = threatens_audio && (has_shed_calls_ || backlog_.sample_count >= kAudioSampleCount) &&
                              carried_count * kCountSmoothing >= kMinMediaShare * sample.received_count;
  // The nearer the queue is to the deadline, the less there is to lose by a deep cut.
  const double drain_share = to_seconds(sample.queue_delay - kLongQueueDelay) / to_seconds(kDeliveryDeadline);
  const double shed_share = 1 - (1 - std::max(growth, drop_share)) * (1 - std::clamp(drain_share, kMinDrainShare, 1.0));
  const double excess_count = carried_count * std::min(shed_share, kMaxShedShare);
  double shed_count = 0;
  const int lowest_level = (may_shed_audio ? 1 : kAllAudioLimit) * kLevelsPerPriority;
  for (int level = limit_ - 1; level >= lowest_level && shed_count < excess_count; --level) {
    if (packet_counts_[level] > 0) limit_ = level;
    shed_count += packet_counts_[level];
  }
  if (shed_count == 0) return;
  cpu_use_ = saturated_cpu_use_ = to_seconds(std::max(backlog_.cpu_time, 1us)) / to_seconds(now - backlog_.start_time);
  load_ = 1;
  shed_time_ = now;
  pending_growth_ = 0;
  backlog_ = {};
}

bool CpuBudget::is_restore_due(Instant now) const {
  if (limit_ == kLevelCount || backlog_.sample_count > 1) return false;
  const Duration unchanged_time = now - std::max(shed_time_, restore_time_);
  if (load_ * (1 + pending_growth_) < kTargetLoad && mean_queue_delay_ < kVideoQueueDelay / 2)
    return unchanged_time >= kRestoreInterval;
  return has_shed_calls_ && mean_queue_delay_ < kLongQueueDelay / 2 && unchanged_time >= kSaturatedRestoreInterval;
}

// Even at its quota the worker restores a little, because nothing else shows that the quota has risen.
void CpuBudget::restore_flows(Instant now) {
  const double utilization = get_utilization() * (1 + pending_growth_);
  const double share = std::clamp(kTargetLoad / utilization - 1, kProbeShare * (1 - load_), kMaxRestoreShare);
  const int layer_end = (get_limit() / kRanksPerLayer + 1) * kRanksPerLayer * kLevelsPerPriority;
  const double offered_count = count_packets_below(std::min(layer_end, kLevelCount));
  const double base_count = std::max({count_packets_below(limit_), kMinRestoreBase * offered_count, 1.0});
  double restored_count = 0;
  while (limit_ < kLevelCount && (restored_count <= share * base_count || packet_counts_[limit_] == 0)) {
    restored_count += packet_counts_[limit_++];
  }
  pending_growth_ += restored_count / base_count;
  restore_time_ = now;
}

}  // namespace wovenline
