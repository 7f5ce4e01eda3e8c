// The wall time of records and events. Readers order the events of several nodes by it, so a node whose own clock is
// outvoted by the relays takes their time.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <vector>

#include "common/units.h"

namespace wovenline {

class RecordClock {
 public:
  // relay_times is RelayRegistry::list_ticket_times(now). relay_count includes the relays that do not report.
  void add_sample(Instant now, std::vector<MeshTime> relay_times, size_t relay_count) {
    // The node has a vote too.
    const size_t majority_count = (std::max(relay_count, relay_times.size()) + 1) / 2 + 1;
    std::ranges::sort(relay_times);
    const bool has_majority = relay_times.size() >= majority_count;
    min_time_.add_sample(now, has_majority ? std::optional(*(relay_times.end() - majority_count)) : std::nullopt);
    max_time_.add_sample(now, has_majority ? std::optional(relay_times[majority_count - 1]) : std::nullopt);
  }

  MeshTime correct_time(Instant now, MeshTime wall_time) const {
    const MeshTime min_time = min_time_.get_time(now).value_or(wall_time);
    const MeshTime max_time = max_time_.get_time(now).value_or(wall_time);
    if (wall_time < min_time - kMaxRelayTimeError) return min_time;
    return wall_time > max_time + kMaxRelayTimeError ? max_time : wall_time;
  }

 private:
  // A report that a stall has delayed gives too early a time, so the latest estimate of the last minute counts.
  class LatestEstimate {
   public:
    void add_sample(Instant now, std::optional<MeshTime> time) {
      while (!samples_.empty() && now - samples_.front().first > kSampleLifetime) samples_.pop_front();
      if (!time) return;
      while (!samples_.empty() && convert_time(samples_.back(), now) <= *time) samples_.pop_back();
      if (samples_.size() < kMaxSampleCount) samples_.emplace_back(now, *time);
    }

    std::optional<MeshTime> get_time(Instant now) const {
      return samples_.empty() ? std::nullopt : std::optional(convert_time(samples_.front(), now));
    }

   private:
    using Sample = std::pair<Instant, MeshTime>;

    static constexpr Duration kSampleLifetime = 60s;
    static constexpr size_t kMaxSampleCount = 1024;

    static MeshTime convert_time(const Sample& sample, Instant now) { return sample.second + (now - sample.first); }

    // In the order of their times, with decreasing estimates.
    std::deque<Sample> samples_;
  };

  // The relays' time is as old as their reports took to arrive.
  static constexpr Duration kMaxRelayTimeError = 1s;

  // A majority has at least the first time, and a majority at most the second.
  LatestEstimate min_time_;
  LatestEstimate max_time_;
};

}  // namespace wovenline
