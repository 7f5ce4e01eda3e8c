#include "link/congestion/offered_load.h"

#include <algorithm>
#include <cmath>

namespace wovenline {
namespace {

// A key frame adds three frames of bytes, which moves one flow's average by 7%. A trunk averages over flows too.
constexpr Duration kAccessAveragingTime = 1500ms;
constexpr Duration kTrunkAveragingTime = 700ms;
// A deviation from the average by this share plus these bytes (two key frames) is a change of load, followed at once.
constexpr double kChangeFraction = 0.3;
constexpr double kChangeBytes = 50'000;
constexpr double kChangeWeight = 0.7;
// Flows that a trunk sheds end or move elsewhere. The one flow of an access link stays, so its rates are kept.
constexpr Duration kTrunkMemoryTime = 30s;
constexpr float kMinBytesPerSecond = 200;  // A thirtieth of an audio flow; less counts as none.

}  // namespace

OfferedLoad::OfferedLoad(LinkKind kind, Instant now)
    : bin_shift_(kind == LinkKind::kAccess ? 8 : 1),
      averaging_time_(kind == LinkKind::kAccess ? kAccessAveragingTime : kTrunkAveragingTime),
      update_time_(now) {}

void OfferedLoad::add_message(Priority priority, size_t size) {
  if (bins_.empty()) bins_.resize(kNoPriorityLimit >> bin_shift_);
  bins_[std::min<size_t>(priority >> bin_shift_, bins_.size() - 1)].byte_count += size;
}

void OfferedLoad::update_rates(Instant now, Priority shed_from) {
  const Duration elapsed = now - update_time_;
  update_time_ = now;
  if (bins_.empty() || elapsed <= 0us) return;
  const double seconds = to_seconds(elapsed);
  shed_from = std::max(shed_from, kOriginalAudioLimit);
  const size_t carried_bin_count = count_bins_below(shed_from);

  double byte_count = 0;
  for (size_t index = 0; index < carried_bin_count; ++index) byte_count += bins_[index].byte_count;
  const double expected_byte_count = get_rate_below(shed_from).get_bytes_in(elapsed);
  if (expected_byte_count == 0) observed_time_ = 0us;
  observed_time_ = std::min(observed_time_ + elapsed, averaging_time_);
  double weight = std::min(seconds / to_seconds(observed_time_), 1.0);
  if (std::abs(byte_count - expected_byte_count) > kChangeFraction * expected_byte_count + kChangeBytes) {
    weight = std::max(weight, kChangeWeight);
  }
  const double memory_weight = bins_.size() > kLayerCount ? std::min(seconds / to_seconds(kTrunkMemoryTime), 1.0) : 0;

  for (size_t index = 0; index < bins_.size(); ++index) {
    Bin& bin = bins_[index];
    const double change = bin.byte_count / seconds - bin.bytes_per_second;
    // A shed bin follows only a large increase, since otherwise every burst would raise it.
    const bool is_remembered = index >= carried_bin_count && (change < 0 || bin.bytes_per_second * 2 > change);
    bin.bytes_per_second += change * (is_remembered ? memory_weight : weight);
    if (bin.bytes_per_second < kMinBytesPerSecond && bin.byte_count == 0) bin.bytes_per_second = 0;
    bin.byte_count = 0;
  }
}

DataRate OfferedLoad::get_rate_below(Priority limit) const {
  double sum = 0;
  for (size_t index = 0, end = count_bins_below(limit); index < end; ++index) sum += bins_[index].bytes_per_second;
  return DataRate::from_bytes_per_second(sum);
}

Priority OfferedLoad::find_limit(DataRate rate) const {
  double sum = 0;
  for (size_t index = 0; index < bins_.size(); ++index) {
    sum += bins_[index].bytes_per_second;
    if (sum > rate.to_bytes_per_second() && bins_[index].bytes_per_second > 0) return index << bin_shift_;
  }
  return kNoPriorityLimit;
}

Priority OfferedLoad::find_marginal_priority(Priority limit) const {
  for (size_t index = count_bins_below(limit); index-- > 0;) {
    if (bins_[index].bytes_per_second > 0) return index << bin_shift_;
  }
  return 0;
}

size_t OfferedLoad::count_bins_below(Priority limit) const {
  return std::min<size_t>(limit >> bin_shift_, bins_.size());
}

}  // namespace wovenline
