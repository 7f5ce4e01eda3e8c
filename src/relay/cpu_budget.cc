#include "relay/cpu_budget.h"

#include <cmath>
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
// A socket buffer that is too small to hold a long queue overflows instead.
constexpr double kMinDropShare = 0.01;
// A smaller share of expired packets may be due to their paths.
constexpr double kMinExpiredShare = 0.05;

// From this delay on, peers suspect the worker, and packets on long paths expire.
constexpr Duration kLongStallTime = 100ms;
// After a pause of the process, its peers' recovery traffic lasts this long. An idle worker's samples are long too.
constexpr Duration kPauseRecoveryTime = 1500ms;
constexpr double kMinPauseLoad = 0.8;
// A burst is read at this multiple of the usual rate or faster, and is gone within this time.
constexpr double kMinBurstRatio = 1.15;
constexpr Duration kMaxBurstTime = 600ms;
// Calls are shed for a growing queue that reaches this delay within the horizon. Audio survives it on two relays.
constexpr Duration kMaxGrowingQueueDelay = 150ms;
constexpr Duration kGrowthHorizon = 100ms;
// A shortage is settled after this time. The delay for a queue that grows through stalls then doubles.
constexpr Duration kOnsetTime = 1s;
// Before that, paired audio has this many samples to drain the queue.
constexpr size_t kPairingSampleCount = 5;
// A saturated worker that gets under this share of its usual CPU has lost some, as opposed to having more work.
constexpr double kMaxReducedCpuShare = 0.8;
// A queue of about 150 ms costs every call its audio: it overflows a 4 MiB socket, and two of them miss the deadline.
// So the part of a rising queue beyond kSafeQueueDelay is drained in kUrgentDrainTime, if that and its growth need a
// cut of kMinUrgentShare.
constexpr Duration kSafeQueueDelay = 60ms;
constexpr Duration kUrgentDrainTime = 250ms;
constexpr double kMinUrgentShare = 0.1;
// A queue that grows this fast, with under this share of the usual CPU and for at most this many samples, is probably
// that of consecutive stalls, and drains by itself. A lasting shortage of that size makes all calls late anyway, so
// they lose little by the wait.
constexpr double kMinStallGrowth = 0.4;
constexpr double kMaxStallCpuShare = 0.3;
constexpr size_t kMaxStallSampleCount = 5;
// A queue is standing if it has lasted this many samples and will not be gone within kMaxDrainTime.
constexpr size_t kStandingSampleCount = 8;
constexpr Duration kMaxDrainTime = 2s;
// A cut frees the CPU that drains the queue in this time.
constexpr Duration kTargetDrainTime = 1s;
constexpr double kMaxShedShare = 0.75;
// Once calls are shed, the queue may consist of the messages that this has caused.
constexpr double kMaxRepeatedShedShare = 0.5;
// Below this share of the datagrams, media is not what overloads the worker, and shedding more calls would not help.
constexpr double kMinMediaShare = 0.1;
// The senders of a shed flow stop after this time and a wait in the queue. The peer of a shed caller learns of it from
// a report, which waits in the queue too.
constexpr Duration kStopTime = 350ms;

// Restored flows take about this long to show in the load.
constexpr Duration kRestoreDelay = 500ms;
// The share of the packets that may be restored and not yet show is kRestoreGain times the distance to kTargetLoad.
constexpr double kTargetLoad = 0.85;
constexpr double kRestoreGain = 0.7;
// On a shared core a worker is never idle, yet may have room.
constexpr double kMinRestoreShare = 0.003;
// Those shares are of the carried packets, or of this much of the offered ones, so that a deep cut ends as quickly.
constexpr double kMinRestoreBase = 0.6;

// Small batches and video keep the load near 1 long before audio is at risk. Such a worker can still fall behind by
// this much once, for the copies and detours of a failover.
constexpr Duration kMinRecoveryBurstTime = 100ms;

// A shortage ends when the worker has carried all calls for this long without larger batches.
constexpr Duration kSettlingTime = 2s;
// Restored calls may still be stopped at their other relay. Their CPU is kept until this share of the audio is back.
constexpr double kResumedShare = 0.85;
constexpr Duration kResumeTimeout = 15s;

double get_drop_share(const LoadSample& sample) {
  return static_cast<double>(sample.dropped_count) /
         std::max<uint64_t>(sample.dropped_count + sample.received_count, 1);
}

double get_receive_rate(const LoadSample& sample) {
  return sample.received_count / to_seconds(std::max(sample.interval, 1us));
}

}  // namespace

bool CpuBudget::record_load(Instant now, const LoadSample& sample) {
  const std::pair previous_state(limit_, has_audio_shortage_);
  load_ += kLoadSmoothing * (sample.load - load_);
  cpu_use_ += kLoadSmoothing * (to_seconds(sample.cpu_time) / to_seconds(sample.interval) - cpu_use_);
  recovery.set_capacity(cpu_use_ < load_ ? cpu_use_ / load_ : 1, std::max(get_load(), sample.load),
                        is_overloaded(now) ? 0ms : kMinRecoveryBurstTime);
  std::shift_right(samples_.begin(), samples_.end(), 1);
  samples_.front() = sample;
  const bool has_queue = sample.queue_delay >= kVideoQueueDelay || get_drop_share(sample) >= kMinDropShare;
  backlog_sample_count_ = has_queue && sample.load >= kSaturatedLoad ? backlog_sample_count_ + 1 : 0;
  if (backlog_sample_count_ == 1) backlog_start_time_ = now;
  // Peers send probes and copies during a long stall, so its datagrams do not tell the rate that follows it.
  if (backlog_sample_count_ > 0 && now - sample.queue_delay < backlog_start_time_ - kLongStallTime)
    backlog_sample_count_ = 1;
  // With the sample that contains a pause, now can still be the time before it.
  if (samples_[1].interval >= kDeliveryDeadline && samples_[1].load >= kMinPauseLoad) resume_time_ = now;
  const uint64_t media_count = update_packet_counts() + expired_count_;
  // The packets that expire at the start of a backlog are those of a stall.
  const double expired_share = std::exchange(expired_count_, 0) / std::max<double>(media_count, 1);
  expired_share_ =
      backlog_sample_count_ > kGrowthSampleCount ? std::lerp(expired_share_, expired_share, kCountSmoothing) : 0;
  if (backlog_sample_count_ == 0) {
    usual_receive_rate_ += kLoadSmoothing * (get_receive_rate(sample) - usual_receive_rate_);
    pending_count_ *= std::exp(-to_seconds(sample.interval) / to_seconds(kRestoreDelay));
    if (limit_ < kLevelCount) restore_flows();
  } else if (const std::optional<Excess> excess = measure_excess(now)) {
    const bool is_burst = may_be_burst(now);
    const bool may_shed_calls = excess->threatens_audio && !is_burst && now - resume_time_ >= kPauseRecoveryTime &&
                                media_count >= kMinMediaShare * sample.received_count;
    if (excess->threatens_audio || !is_burst) shed_excess(now, excess->share, may_shed_calls);
  }
  update_shortage(now);
  return std::pair(limit_, has_audio_shortage_) != previous_state;
}

void CpuBudget::update_shortage(Instant now) {
  if (limit_ < kAudioLevelCount || load_ >= kLowBatchingLoad) audio_excess_time_ = now;
  counted_seconds_ = counted_seconds_ * (1 - kCountSmoothing) + to_seconds(samples_.front().interval);
  const double audio_rate = count_packets_below(kAudioLevelCount) / counted_seconds_;
  const bool has_resumed = audio_rate >= kResumedShare * usual_audio_rate_;
  // Near a quota, the smoothed load can be low while single samples are saturated.
  if (samples_.front().load >= kSaturatedLoad) saturation_time_ = now;
  const bool has_recovered = has_resumed && now - saturation_time_ >= kSettlingTime;
  has_audio_shortage_ &= now - audio_excess_time_ < (has_recovered ? kSettlingTime : kResumeTimeout);
  if (!has_audio_shortage_ && backlog_sample_count_ == 0)
    usual_audio_rate_ += kLoadSmoothing * (audio_rate - usual_audio_rate_);
}

double CpuBudget::count_packets_below(int level) const {
  return std::accumulate(packet_counts_.begin(), packet_counts_.begin() + level, 0.0);
}

// A worker that is behind reads fewer packets than arrive, so only the counts of flows that have left fall meanwhile.
uint64_t CpuBudget::update_packet_counts() {
  uint64_t admitted_count = 0;
  for (int level = 0; level < limit_; ++level) {
    float& count = packet_counts_[level];
    const float smoothed = (count < kMinPacketCount ? 0 : count * (1 - kCountSmoothing)) + new_packet_counts_[level];
    const bool has_left = new_packet_counts_[level] == 0 && expired_count_ == 0;
    count = backlog_sample_count_ > 0 && !has_left ? std::max(count, smoothed) : smoothed;
    admitted_count += std::exchange(new_packet_counts_[level], 0);
  }
  return admitted_count;
}

std::optional<CpuBudget::Excess> CpuBudget::measure_excess(Instant now) const {
  // A worker that handles a share s of what arrives falls behind by 1 - s seconds each second.
  double growth = 1;
  double drop_share = 1;
  Duration min_delay = Duration::max();
  bool has_stalled = false;
  for (size_t index = 0; index < kGrowthSampleCount; ++index) {
    const LoadSample& sample = samples_[index];
    growth = std::min(growth, to_seconds(sample.queue_delay - samples_[index + 1].queue_delay) /
                                  to_seconds(std::max(sample.interval, 1us)));
    drop_share = std::min(drop_share, get_drop_share(sample));
    min_delay = std::min(min_delay, sample.queue_delay);
    has_stalled |= sample.interval >= kLoadSampleInterval + kVideoQueueDelay;
  }
  if (backlog_sample_count_ < (has_stalled ? samples_.size() : 2)) return std::nullopt;
  const Duration delay = samples_.front().queue_delay;
  const double drain_share =
      to_seconds(std::min<Duration>(min_delay, kDeliveryDeadline)) / to_seconds(kTargetDrainTime);
  const bool is_settled = has_audio_shortage_ && now - shortage_start_time_ >= kOnsetTime;
  const auto projected_delay = delay + std::max(growth, 0.0) * kGrowthHorizon;
  // At the onset, an urgent cut needs a loss of CPU, because the extra work of a failover ends by itself. It also needs
  // a queue that it can keep below kMaxGrowingQueueDelay: a longer one gets the cut for its growth.
  const bool is_urgent_onset = backlog_sample_count_ >= kPairingSampleCount && min_delay >= kLongQueueDelay &&
                               projected_delay < kMaxGrowingQueueDelay && has_lost_cpu();
  const double urgent_share = is_settled || is_urgent_onset ? measure_urgent_share(growth) : 0;
  if (drop_share >= kMinDropShare)
    return Excess{std::max(drop_share + std::max(growth, 0.0) + drain_share, urgent_share), true};
  const double cpu_use = to_seconds(samples_.front().cpu_time) / to_seconds(samples_.front().interval);
  if (cpu_use < kMaxStallCpuShare * cpu_use_ && growth >= kMinStallGrowth &&
      backlog_sample_count_ <= kMaxStallSampleCount)
    return Excess{growth + drain_share, false};
  if (growth > 0 && projected_delay >= kMaxGrowingQueueDelay * (is_settled ? 2 : 1)) {
    return Excess{std::max(growth + drain_share, urgent_share), true};
  }
  if (urgent_share >= kMinUrgentShare) return Excess{urgent_share, true};
  // Expired packets cost little, so the queue stops growing at the deadline although the excess remains.
  if (expired_share_ >= kMinExpiredShare && backlog_sample_count_ >= kStandingSampleCount &&
      min_delay >= kLongStallTime) {
    return Excess{std::max(expired_share_, drain_share), true};
  }
  const bool is_standing = backlog_sample_count_ >= kStandingSampleCount && !is_queue_draining();
  if (!is_standing && growth <= 0) return std::nullopt;
  if (is_settled) return Excess{drain_share, min_delay >= kLongQueueDelay};
  // Until the shortage is settled, paired audio may yet drain a queue that makes no packet late.
  const Duration max_standing_delay = limit_ >= kAudioLevelCount ? kLongStallTime : kLongQueueDelay;
  return Excess{std::max(growth, 0.0) + drain_share, is_standing && min_delay >= max_standing_delay};
}

double CpuBudget::measure_urgent_share(double growth) const {
  // The queue of a long stall may yet drain by itself.
  const auto has_long_stall = [](const LoadSample& sample) { return sample.interval >= kLongStallTime; };
  if (backlog_sample_count_ < samples_.size() || is_queue_draining() || std::ranges::any_of(samples_, has_long_stall))
    return 0;
  const Duration delay = samples_[0].queue_delay;
  const Duration previous_delay = samples_[1].queue_delay;
  // The queue of a full socket stops rising, and its drops come in bursts that single samples miss.
  const double drop_share = (get_drop_share(samples_[0]) + get_drop_share(samples_[1])) / 2;
  if (delay < previous_delay && drop_share == 0) return 0;
  const Duration lasting_delay = growth > 0 ? delay : std::min(delay, previous_delay);
  return std::max(growth, 0.0) + drop_share +
         to_seconds(lasting_delay - kSafeQueueDelay) / to_seconds(kUrgentDrainTime);
}

bool CpuBudget::is_queue_draining() const {
  const double drained_share = to_seconds(kLoadSampleInterval) * kGrowthSampleCount / to_seconds(kMaxDrainTime);
  return samples_.front().queue_delay <= samples_.back().queue_delay * (1 - drained_share);
}

bool CpuBudget::has_lost_cpu() const {
  Duration cpu_time{};
  Duration interval{};
  for (const LoadSample& sample : samples_) {
    cpu_time += sample.cpu_time;
    interval += sample.interval;
  }
  return cpu_time < kMaxReducedCpuShare * cpu_use_ * interval;
}

// A worker that has lost CPU reads fewer datagrams than usual. One that reads more may only be receiving what a stall
// of the network has held back.
bool CpuBudget::may_be_burst(Instant now) const {
  const double rate_sum = std::transform_reduce(samples_.begin(), samples_.end(), 0.0, std::plus(), get_receive_rate);
  return limit_ >= kAudioLevelCount && now - backlog_start_time_ < kMaxBurstTime && usual_receive_rate_ > 0 &&
         rate_sum / samples_.size() > kMinBurstRatio * usual_receive_rate_;
}

void CpuBudget::shed_excess(Instant now, double share, bool may_shed_calls) {
  const int lowest_level = may_shed_calls ? kLevelsPerPriority : kAudioLevelCount;
  const Duration delay = samples_.front().queue_delay;
  // Until the senders have stopped, the queue still shows the excess that is shed already.
  if (now >= cut_end_time_ || cut_count_ == 0) {
    cut_count_ = 0;
    cut_end_time_ = now + kStopTime + delay;
    max_cut_share_ = limit_ < kAudioLevelCount ? kMaxRepeatedShedShare : kMaxShedShare;
  }
  const double excess_count = (count_packets_below(limit_) + cut_count_) * std::min(share, max_cut_share_);
  for (int level = limit_ - 1; level >= lowest_level && cut_count_ < excess_count; --level) {
    if (packet_counts_[level] == 0) continue;
    cut_count_ += packet_counts_[level];
    limit_ = level;
    cut_time_ = now;
  }
  if (limit_ < kAudioLevelCount)
    cut_end_time_ = std::max(cut_end_time_, cut_time_ + kStopTime + 2 * std::min<Duration>(delay, kDeliveryDeadline));
  if (cut_count_ < excess_count || limit_ < kAudioLevelCount) {
    if (!std::exchange(has_audio_shortage_, true)) shortage_start_time_ = now;
    audio_excess_time_ = now;
  }
  load_ = 1;
}

void CpuBudget::restore_flows() {
  const int layer_end = (get_limit() / kRanksPerLayer + 1) * kRanksPerLayer * kLevelsPerPriority;
  const double offered_count = count_packets_below(std::min(layer_end, kLevelCount));
  const double max_pending_count = std::max(kRestoreGain * (kTargetLoad - load_), kMinRestoreShare) *
                                   std::max(count_packets_below(limit_), kMinRestoreBase * offered_count);
  while (limit_ < kLevelCount && (pending_count_ <= max_pending_count || packet_counts_[limit_] == 0)) {
    pending_count_ += packet_counts_[limit_++];
  }
}

}  // namespace wovenline
