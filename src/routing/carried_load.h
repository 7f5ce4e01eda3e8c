// The rate that one worker's flows put on each region pair, now and at its recent peak. A link's capacity is unknown
// until it is full, so the peak is the only confirmed lower bound.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "routing/path_cost.h"

namespace wovenline {

class CarriedLoad {
 public:
  // Without needs_confirmation, every rate is taken to fit everywhere.
  explicit CarriedLoad(bool needs_confirmation) : needs_confirmation_(needs_confirmation) {}

  // A measurement is start_measurement, add_path_rate for each path in use, and finish_measurement.
  void start_measurement();
  // The path has delivered rate without congestion if is_confirmed.
  void add_path_rate(const RegionPairList& pairs, DataRate rate, bool is_confirmed);
  void finish_measurement(Instant now);

  // The share of rate, from 0 to 1, that is known to fit when it moves from a path over source to one over target.
  double get_confirmed_share(const RegionPairList& source, const RegionPairList& target, DataRate rate) const;
  // The same for all that may cross source: that rate is known only at the ingress of its flows.
  bool can_take_over(const RegionPairList& source, const RegionPairList& target, bool is_ingress) const;
  // Counts a move against the spare rate of target until the next measurement.
  void reserve_rate(const RegionPairList& source, const RegionPairList& target, DataRate rate);

 private:
  struct PairLoad {
    DataRate rate;
    DataRate confirmed_rate;
    DataRate peak_rate;
    Instant peak_time = kDistantPast;
    bool is_congested = false;
  };

  PairLoad get_load(RegionPair pair) const;

  bool needs_confirmation_;
  absl::flat_hash_map<RegionPair, PairLoad> loads_;
};

}  // namespace wovenline
