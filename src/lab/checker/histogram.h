#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "common/units.h"

namespace wovenline {

// Counts durations, each rounded up to kResolution and clamped to the range from 0 to kMaxValue.
struct DurationHistogram {
  static constexpr Duration kResolution = 100us;
  // Longer than the timeout of any request, so only the first audio of a call that never connects reaches it.
  static constexpr Duration kMaxValue = 60s;

  void add_value(Duration value, uint64_t count = 1) {
    const size_t index = (std::clamp<Duration>(value, 0s, kMaxValue) + kResolution - 1us) / kResolution;
    if (index >= counts.size()) counts.resize(index + 1);
    counts[index] += count;
  }
  void merge_histogram(const DurationHistogram& other);
  // The nearest-rank percentile in milliseconds, or nullopt if the histogram is empty.
  std::optional<double> get_percentile_ms(double percent) const;

  std::vector<uint64_t> counts;
};

// The index of the nearest-rank percentile among value_count sorted values; value_count is positive.
size_t get_percentile_index(uint64_t value_count, double percent);

}  // namespace wovenline
