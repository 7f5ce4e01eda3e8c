// The wall time of records and events. Readers order the events of several nodes by it, so a node whose own clock
// disagrees with most relays takes theirs.
#pragma once

#include <deque>
#include <optional>

#include "common/units.h"

namespace wovenline {

class RecordClock {
 public:
  // relay_time is RelayRegistry::estimate_ticket_time(now). It is called a few times a second.
  void add_sample(Instant now, std::optional<MeshTime> relay_time) {
    while (!samples_.empty() && now - samples_.front().first > kSampleLifetime) samples_.pop_front();
    if (!relay_time) return;
    // A report that a stall has delayed gives too early a time, so the latest estimate counts.
    while (!samples_.empty() && convert_time(samples_.back(), now) <= *relay_time) samples_.pop_back();
    if (samples_.size() < kMaxSampleCount) samples_.emplace_back(now, *relay_time);
  }

  MeshTime correct_time(Instant now, MeshTime wall_time) const {
    if (samples_.empty()) return wall_time;
    const MeshTime relay_time = convert_time(samples_.front(), now);
    return std::chrono::abs(relay_time - wall_time) > kMaxRelayTimeError ? relay_time : wall_time;
  }

 private:
  using Sample = std::pair<Instant, MeshTime>;

  static constexpr Duration kSampleLifetime = 60s;
  static constexpr size_t kMaxSampleCount = 1024;
  // The relays' time is as old as their reports took to arrive.
  static constexpr Duration kMaxRelayTimeError = 1s;

  static MeshTime convert_time(const Sample& sample, Instant now) { return sample.second + (now - sample.first); }

  // In the order of their times, with decreasing estimates.
  std::deque<Sample> samples_;
};

}  // namespace wovenline
