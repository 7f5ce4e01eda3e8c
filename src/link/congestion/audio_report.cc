#include "link/congestion/audio_report.h"

#include <algorithm>
#include <array>

namespace wovenline {
namespace {

// Half an audio flow. A muted caller's reports take less.
constexpr DataRate kMinAdmittedRate = DataRate::from_kbit_s(30);

}  // namespace

void AudioReport::merge_with(const AudioReport& other) {
  audio_kbit_s += other.audio_kbit_s;
  sent_kbit_s += other.sent_kbit_s;
  delivered_kbit_s += other.delivered_kbit_s;
  datagrams_per_second += other.datagrams_per_second;
  burst_kbit_s += other.burst_kbit_s;
  capacity_kbit_s += other.capacity_kbit_s;
  trunk_count += other.trunk_count;
  lost_kbit_s += other.lost_kbit_s;
  if (sent_kbit_s > 0) queue_delay += (other.queue_delay - queue_delay) * other.sent_kbit_s / sent_kbit_s;
  round_trip_time = std::max(round_trip_time, other.round_trip_time);
  is_congested |= other.is_congested;
  has_deficit |= other.has_deficit;

  std::array<uint32_t, kRanksPerLayer> sums{};
  for (const RankRate& entry : offered_rates) sums[entry.rank] += entry.bytes_per_second;
  for (const RankRate& entry : other.offered_rates) sums[entry.rank] += entry.bytes_per_second;
  offered_rates.clear();
  for (uint8_t rank = 0; rank < kFirstCopyRank; ++rank) {
    if (sums[rank] > 0) offered_rates.push_back({rank, sums[rank]});
  }
}

DataRate AudioReport::get_offered_rate(Priority limit) const {
  double sum = 0;
  for (const RankRate& entry : offered_rates) sum += entry.rank < limit ? entry.bytes_per_second : 0;
  return DataRate::from_bytes_per_second(sum);
}

Priority AudioReport::find_limit(DataRate rate) const {
  double sum = 0;
  for (const RankRate& entry : offered_rates) {
    if (sum > kMinAdmittedRate.to_bytes_per_second() && sum + entry.bytes_per_second > rate.to_bytes_per_second())
      return entry.rank;
    sum += entry.bytes_per_second;
  }
  return kOriginalAudioLimit;
}

}  // namespace wovenline
