#include "link/recovery/loss_estimator.h"

#include <algorithm>
#include <cmath>

namespace wovenline {
namespace {

// An average forgets over whichever is longer, its time or its count, so that a thin link has enough samples.
constexpr double kInstantSeconds = 0.03;
constexpr double kFastSeconds = 0.1;
constexpr double kFastCount = 32;
constexpr double kSlowSeconds = 1;
constexpr double kSlowCount = 400;
// A whole outage is one sample, so longer bursts stretch the memory: four times for those of 10 ms or more.
constexpr double kBurstSecondsPerMemory = 0.0025;
constexpr double kMaxMemoryScale = 4;
// But never over longer than this, so that an idle link notices a change.
constexpr double kMaxMemorySeconds = 20;
// One early loss on a new link must not read as 100%.
constexpr double kMinSampleCount = 16;
// Fewer recent losses than this are no evidence of a jump.
constexpr double kMinJumpLossCount = 2.5;
// Severe loss exceeds this by two standard errors. Bursts at a mean of 15% seldom do.
constexpr double kSevereLossFraction = 0.25;
// The estimate stays below the 50% from which routing takes a link for collapsed, which needs lasting evidence.
constexpr double kMaxSevereLossFraction = 0.45;
// Burst statistics average this many runs: under a second of a lossy single call.
constexpr uint32_t kRunMemory = 32;
// A run's ends are known to within the gaps to the neighbouring datagrams; a longer gap says nothing about an outage.
constexpr Duration kMaxRunExtension = 5ms;
// Copies spaced for longer outages would not arrive in time.
constexpr Duration kMaxRunDuration = 60ms;

}  // namespace

double LossEstimator::Average::get_fraction() const { return lost / std::max(total, kMinSampleCount); }

void LossEstimator::record_outcomes(Instant now, uint32_t delivered_count, uint32_t lost_count) {
  delivered_count_ += delivered_count;
  lost_count_ += lost_count;
  const double count = delivered_count + lost_count;
  const double seconds = std::min(to_seconds(now - last_update_time_), kMaxMemorySeconds);
  last_update_time_ = now;
  const auto update_average = [&](Average& average, double memory_seconds, double memory_count) {
    const double age = std::max(std::min(seconds / memory_seconds, count / memory_count), seconds / kMaxMemorySeconds);
    average.lost = average.lost / (1 + age) + lost_count;
    average.total = average.total / (1 + age) + count;
    // Exactly zero selects the fast path of the repair policy, and avoids subnormal arithmetic.
    if (average.lost < 0.01) average.lost = 0;
  };
  const double scale = std::clamp(to_seconds(burst_duration_) / kBurstSecondsPerMemory, 1.0, kMaxMemoryScale);
  update_average(instant_, kInstantSeconds, kFastCount);
  update_average(fast_, scale * kFastSeconds, scale * kFastCount);
  update_average(slow_, scale * kSlowSeconds, scale * kSlowCount);
}

double LossEstimator::get_recent_loss_fraction() const {
  // Halved, so that the noise of the fast average rarely exceeds the slow one under steady loss.
  return std::max(slow_.get_fraction(), fast_.lost >= kMinJumpLossCount ? fast_.get_fraction() / 2 : 0);
}

double LossEstimator::get_severe_loss_fraction() const {
  const double margin = 2 * std::sqrt(fast_.total * kSevereLossFraction * (1 - kSevereLossFraction));
  if (fast_.lost <= fast_.total * kSevereLossFraction + margin) return 0;
  return std::min(fast_.get_fraction(), kMaxSevereLossFraction);
}

void LossEstimator::record_run(Instant send_time, bool is_missing) {
  const Duration extension = std::min((send_time - previous_send_time_) / 2, kMaxRunExtension);
  if (is_missing) {
    if (!is_in_run_) run_start_time_ = send_time - extension;
    run_length_ = is_in_run_ ? run_length_ + 1 : 1;
    is_in_run_ = true;
    return;
  }
  is_in_run_ = false;
  run_count_ = std::min(run_count_ + 1, kRunMemory);
  const Duration duration = std::min(previous_send_time_ + extension - run_start_time_, kMaxRunDuration);
  run_seconds_ += (to_seconds(duration) - run_seconds_) / run_count_;
  continued_fraction_ += ((run_length_ > 1 ? 1 : 0) - continued_fraction_) / run_count_;

  // Under independent loss, a run continues past its first datagram with the loss probability. The margin is two
  // standard errors of continued_fraction_.
  constexpr double kNoiseMargin = 0.12;
  const double loss_fraction = std::min(get_recent_loss_fraction(), 0.5);
  const double correlation = (continued_fraction_ - loss_fraction - kNoiseMargin) / (1 - loss_fraction - kNoiseMargin);
  burst_duration_ = from_seconds(run_seconds_ * std::clamp(2 * correlation, 0.0, 1.0));
}

}  // namespace wovenline
