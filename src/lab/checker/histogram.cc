#include "lab/checker/histogram.h"

#include <cmath>
#include <numeric>

namespace wovenline {

void DurationHistogram::merge_histogram(const DurationHistogram& other) {
  counts.resize(std::max(counts.size(), other.counts.size()));
  for (size_t index = 0; index < other.counts.size(); ++index) counts[index] += other.counts[index];
}

std::optional<double> DurationHistogram::get_percentile_ms(double percent) const {
  const uint64_t value_count = std::accumulate(counts.begin(), counts.end(), uint64_t{0});
  if (value_count == 0) return std::nullopt;
  uint64_t skip_count = get_percentile_index(value_count, percent);
  int64_t index = 0;
  while (skip_count >= counts[index]) skip_count -= counts[index++];
  return to_milliseconds(kResolution * index);
}

size_t get_percentile_index(uint64_t value_count, double percent) {
  const auto rank = static_cast<uint64_t>(std::ceil(static_cast<double>(value_count) * percent / 100));
  return std::clamp<uint64_t>(rank, 1, value_count) - 1;
}

}  // namespace wovenline
