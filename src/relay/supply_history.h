// Remembers the dips of a worker's CPU supply, so that admission leaves room for the next one.
#pragma once

#include <deque>

#include "relay/load_meter.h"

namespace wovenline {

class SupplyHistory {
 public:
  // sample counts as if it had lasted for weight.
  void record_sample(const LoadSample& sample, Duration weight);
  // The share of the time that was available in the second worst of the separate recent dips, or 1 without two dips.
  // One shortage says nothing about the next, and admission must resume when it ends.
  double get_recurring_supply() const { return recurring_supply_; }

 private:
  double find_recurring_supply() const;

  // Of the current period.
  Duration elapsed_{};
  double waiting_seconds_ = 0;
  // The share of each past period in which the worker did not wait for a CPU. Oldest first.
  std::deque<double> supplies_;
  double recurring_supply_ = 1;
};

}  // namespace wovenline
