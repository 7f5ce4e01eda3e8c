// Offered media rates by priority.
#pragma once

#include <array>

#include "link/rate/trunk/trunk_messages.h"

namespace wovenline {

// A bin holds 1 rank of established audio, 4 ranks of new audio, or 8 ranks of other media.
constexpr size_t get_priority_bin(Priority priority) {
  if (priority <= kEstablishedAudioLimit) return priority;
  if (priority <= kOriginalAudioLimit) return kEstablishedAudioLimit + (priority - kEstablishedAudioLimit) / 4;
  return get_priority_bin(kOriginalAudioLimit) + (priority - kOriginalAudioLimit) / 8;
}
inline constexpr size_t kPriorityBinCount = get_priority_bin(kNoPriorityLimit);

// The sum over several lanes.
class PriorityRates {
 public:
  void add_rates(const std::vector<BinRate>& rates);
  DataRate get_rate_below(Priority limit) const;
  // The highest limit that admits at most rate, or else only the first bin with media.
  Priority find_limit(DataRate rate) const;

 private:
  std::array<DataRate, kPriorityBinCount> rates_{};
};

// Measures one lane. It remembers the rates of shed video, whose senders stop offering it.
class PriorityRateMeter {
 public:
  void add_bytes(Priority priority, size_t size);
  // Folds the bytes of the last `elapsed` into the averages. Video from withheld_limit on may be withheld upstream.
  void update_rates(Duration elapsed, Priority withheld_limit);
  DataRate get_rate_below(Priority limit) const;
  // Never empty, since a report without rates leaves the previous ones in force.
  std::vector<BinRate> list_rates() const;

 private:
  struct Bin {
    float byte_count = 0;
    float bytes_per_second = 0;
  };

  void forget_departed_video(size_t first_withheld_bin);

  // Empty until the first message, since most trunks of a large mesh carry no media.
  std::vector<Bin> bins_;
  Duration video_duration_{};
  // While video has been withheld.
  DataRate peak_audio_rate_;
};

}  // namespace wovenline
