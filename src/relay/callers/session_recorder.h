// Builds the summary of a caller's time on its primary, from the state that each heartbeat shows. Times are
// those at which the caller sent the heartbeats.
#pragma once

#include "relay/relay_status.h"

namespace wovenline {

class SessionRecorder {
 public:
  static constexpr size_t kMaxDegradationCount = 16;

  SessionRecorder(Instant now, const CallerDetails& details);

  void record_state(Instant now, const CallerDetails& details);
  // No other call follows. A lost or replaced session, or one whose move is heard late, ends at its last record_state.
  SessionSummary take_summary(Instant now, const CallerDetails& details, SessionEnd end);

 private:
  void record_degradation(const Degradation& degradation);

  const Instant start_time_;
  const uint64_t initial_downlink_bytes_;
  const uint64_t initial_policed_packets_;
  Route previous_route_;
  // The first heartbeat of the series that has had previous_route_.
  Instant route_start_time_;
  SessionSummary summary_;
};

}  // namespace wovenline
