#include "routing/carried_load.h"

#include <algorithm>

namespace wovenline {
namespace {

// Covers a flapping link, and is short against the daily change of other traffic.
constexpr Duration kPeakLifetime = 60s;
// A rate varies by about this factor between two measurements.
constexpr double kRateTolerance = 1.2;

}  // namespace

void CarriedLoad::start_measurement() {
  for (auto& [pair, load] : loads_) load = {.peak_rate = load.peak_rate, .peak_time = load.peak_time};
}

void CarriedLoad::add_path_rate(const RegionPairList& pairs, DataRate rate, bool is_confirmed) {
  for (RegionPair pair : pairs) {
    PairLoad& load = loads_[pair];
    load.rate += rate;
    if (is_confirmed) load.confirmed_rate += rate;
    load.is_congested |= !is_confirmed;
  }
}

void CarriedLoad::finish_measurement(Instant now) {
  for (auto& [pair, load] : loads_) {
    if (load.confirmed_rate < load.peak_rate && now - load.peak_time < kPeakLifetime && !load.is_congested) continue;
    load.peak_rate = load.confirmed_rate;
    load.peak_time = now;
  }
  absl::erase_if(loads_, [](const auto& entry) { return entry.second.rate + entry.second.peak_rate == DataRate(); });
}

CarriedLoad::PairLoad CarriedLoad::get_load(RegionPair pair) const {
  const auto entry = loads_.find(pair);
  return entry == loads_.end() ? PairLoad{} : entry->second;
}

double CarriedLoad::get_confirmed_share(const RegionPairList& source, const RegionPairList& target,
                                        DataRate rate) const {
  double share = 1;
  for (RegionPair pair : target) {
    if (source.contains(pair) || !needs_confirmation_) continue;
    const PairLoad load = get_load(pair);
    const DataRate spare_rate = (load.peak_rate - load.rate) * kRateTolerance;
    share = std::min(share, std::max(0.0, spare_rate.to_bytes_per_second()) / (rate.to_bytes_per_second() + 1));
  }
  return share;
}

bool CarriedLoad::can_take_over(const RegionPairList& source, const RegionPairList& target, bool is_ingress) const {
  if (!needs_confirmation_) return true;
  // The current rate leaves out the paths that have just failed.
  DataRate rate;
  for (RegionPair pair : source) rate = std::max({rate, get_load(pair).rate, get_load(pair).peak_rate});
  return std::all_of(target.begin(), target.end(), [&](RegionPair pair) {
    return source.contains(pair) ||
           (is_ingress && rate > DataRate() && get_load(pair).peak_rate * kRateTolerance >= rate);
  });
}

void CarriedLoad::reserve_rate(const RegionPairList& source, const RegionPairList& target, DataRate rate) {
  for (RegionPair pair : target) {
    if (!source.contains(pair)) loads_[pair].rate += rate;
  }
}

}  // namespace wovenline
