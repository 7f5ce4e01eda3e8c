// A caller's bounds on each time scale that its relays report, and the choice of the one that it shares with its peer.
#pragma once

#include <vector>

#include "clock/caller_clock.h"
#include "common/ids.h"

namespace wovenline {

// A relay read relay_time on scale, after request_time and before reply_time.
struct ClockSample {
  TimeScaleId scale = kUnnamedTimeScale;
  Instant request_time;
  TimeBounds relay_time;
  Instant reply_time;
  bool is_from_primary = true;
};

// Relays that have not compared their clocks report different scales, whose samples are never mixed.
class RelayTimeScales {
 public:
  // One for each relay of a caller, and one that a relay has just left.
  static constexpr size_t kMaxScaleCount = 4;

  // With is_holdover, the earlier samples of a named scale do not expire.
  void add_sample(const ClockSample& sample, bool is_holdover);
  // For when a relay has withdrawn the bounds that it reported earlier on scale.
  void discard_samples(TimeScaleId scale);
  // The peer's newest packet is on scale.
  void record_peer_scale(Instant now, TimeScaleId scale);

  // The peer's scale while a relay reports it, otherwise the primary relay's.
  TimeScaleId get_selected_scale() const { return selected_scale_; }
  // nullopt without a sample of scale. kUnnamedTimeScale then stands for the primary relay's scale.
  std::optional<TimeBounds> get_bounds(TimeScaleId scale, Instant local_time) const;

  template <typename Visitor>
  void visit_scales(Visitor visit) const {
    for (const Entry& entry : entries_) visit(entry.scale);
  }

 private:
  struct Entry {
    TimeScaleId scale = kUnnamedTimeScale;
    Instant sample_time;
    // The primary relay has moved to a scale with another time, and would drop packets on this one as expired.
    bool is_abandoned = false;
    CallerClock clock;
  };

  const Entry* find_entry(TimeScaleId scale) const;
  bool is_reported(TimeScaleId scale) const;
  void set_primary_scale(Instant now, TimeScaleId scale);
  void select_scale(Instant now);

  std::vector<Entry> entries_;
  Instant newest_sample_time_ = kDistantPast;
  TimeScaleId primary_scale_ = kUnnamedTimeScale;
  std::optional<TimeScaleId> peer_scale_;
  TimeScaleId selected_scale_ = kUnnamedTimeScale;
  // When selected_scale_ last changed to the peer's.
  Instant follow_time_ = kDistantPast;
};

}  // namespace wovenline
