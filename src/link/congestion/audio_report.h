// The messages between the trunks of a region pair and their common AudioLimiter.
#pragma once

#include <tuple>
#include <vector>

#include "common/units.h"
#include "wire/priority.h"

namespace wovenline {

// Above the longest acknowledgement delay, so that most reports have feedback.
inline constexpr Duration kAudioReportInterval = 50ms;
// Less is taken for no queue.
inline constexpr Duration kMinReportedQueueDelay = 12ms;
// The probes, updates and acknowledgements of a trunk that carries audio.
inline constexpr DataRate kTrunkControlRate = DataRate::from_kbit_s(30);

struct RankRate {
  uint8_t rank = 0;
  uint32_t bytes_per_second = 0;

  auto tie_fields() { return std::tie(rank, bytes_per_second); }
};

// What a trunk has measured since its previous report, or the sum over several trunks.
struct AudioReport {
  // The carried audio without repair, then all IP bytes and datagrams. These five rates omit trunks without feedback.
  // While a queue grows, sent_kbit_s exceeds the sum of the next two.
  uint32_t audio_kbit_s = 0;
  uint32_t sent_kbit_s = 0;
  uint32_t delivered_kbit_s = 0;
  uint32_t lost_kbit_s = 0;
  uint32_t datagrams_per_second = 0;
  // The audio of new calls beyond what the trunks usually carry.
  uint32_t burst_kbit_s = 0;
  // Of the trunks that have measured one.
  uint32_t capacity_kbit_s = 0;
  // Those with original audio.
  uint16_t trunk_count = 0;
  // Without jitter. The mean of the trunks, weighted by their send rates.
  Duration queue_delay{};
  // The highest of any trunk.
  Duration round_trip_time{};
  // A backoff has attributed the present loss or delay to a bottleneck.
  bool is_congested = false;
  // Less than a trunk's audio has recently arrived. Without that or a limit, the reports end.
  bool has_deficit = false;
  // Shed audio included, by ascending rank.
  std::vector<RankRate> offered_rates;

  auto tie_fields() {
    return std::tie(audio_kbit_s, sent_kbit_s, delivered_kbit_s, lost_kbit_s, datagrams_per_second, burst_kbit_s,
                    capacity_kbit_s, trunk_count, queue_delay, round_trip_time, is_congested, has_deficit,
                    offered_rates);
  }

  void merge_with(const AudioReport& other);
  DataRate get_offered_rate(Priority limit) const;
  // The highest limit, at most kOriginalAudioLimit, that admits no more than rate or else only the oldest flow.
  Priority find_limit(DataRate rate) const;
};

// An AudioLimiter's decision for all trunks of its region pair.
struct AudioAllowance {
  // kNoPriorityLimit while the trunks control their rates themselves.
  Priority limit = kNoPriorityLimit;
  // The audio below limit. A trunk's share of the other rates is its share of this one.
  uint32_t audio_kbit_s = 0;
  uint32_t capacity_kbit_s = 0;
  // Bounds all traffic. A probe fills it with padding.
  uint32_t send_kbit_s = 0;
  bool is_probing = false;

  bool operator==(const AudioAllowance&) const = default;
  auto tie_fields() { return std::tie(limit, audio_kbit_s, capacity_kbit_s, send_kbit_s, is_probing); }

  bool is_limited() const { return limit < kNoPriorityLimit; }
};

}  // namespace wovenline
