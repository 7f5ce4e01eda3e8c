#include "relay/supply_history.h"

#include <algorithm>
#include <utility>

namespace wovenline {
namespace {

// A queue absorbs a shorter dip.
constexpr Duration kPeriod = 1s;
constexpr size_t kMaxPeriodCount = 120;
// Between two dips the supply has exceeded theirs by this factor, and has reached the newest one but for this factor.
constexpr double kMinRecoveryFactor = 1.2;
// No reserve carries calls through an outage, so deeper dips count as this.
constexpr double kMinSupply = 0.3;

}  // namespace

void SupplyHistory::record_sample(const LoadSample& sample, Duration weight) {
  const double cpu_use = CpuTime(sample.cpu_time) / sample.interval;
  waiting_seconds_ += std::max(sample.load - cpu_use, 0.0) * to_seconds(weight);
  elapsed_ += weight;
  if (elapsed_ < kPeriod) return;
  if (supplies_.size() == kMaxPeriodCount) supplies_.pop_front();
  supplies_.push_back(1 - std::exchange(waiting_seconds_, 0) / to_seconds(std::exchange(elapsed_, {})));
  recurring_supply_ = std::max(find_recurring_supply(), kMinSupply);
}

double SupplyHistory::find_recurring_supply() const {
  double result = 1;
  for (auto peak = supplies_.begin() + 1; supplies_.end() - peak > 1; ++peak) {
    if (*peak * kMinRecoveryFactor < supplies_.back()) continue;
    const double supply =
        std::max(*std::min_element(supplies_.begin(), peak), *std::min_element(peak + 1, supplies_.end()));
    if (supply * kMinRecoveryFactor < *peak) result = std::min(result, supply);
  }
  return result;
}

}  // namespace wovenline
