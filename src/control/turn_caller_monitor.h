// A TURN client's status comes from the relay that serves it. This reports the clients of a relay that has failed.
#pragma once

#include <deque>
#include <map>

#include "control/call_history.h"

namespace wovenline {

class TurnCallerMonitor {
 public:
  // The status changes go to histories.
  explicit TurnCallerMonitor(CallHistoryTable& histories) : histories_(histories) {}

  void record_report(Instant now, const LoadReport& report);
  void report_failures(Instant now, const RelayRegistry& registry);
  // kNoRelay unless a live relay serves the participant as a TURN client.
  RelayId find_serving_relay(CallId call_id, ParticipantIndex participant) const;

 private:
  using CallerKey = std::pair<CallId, ParticipantIndex>;

  struct Caller {
    enum class State : uint8_t { kServed, kEnded, kReported };

    // Of the last listing.
    uint64_t incarnation = 0;
    uint32_t instance_id = 0;
    Instant listing_time;
    State state = State::kServed;
    // Of the relay that was serving it before that listing, unless this one has reported a degradation since.
    std::optional<uint64_t> former_incarnation;
    // Its newest event is older than its newest status, which the next listing therefore repeats.
    bool owes_status = false;
  };

  // One run of a relay.
  struct RelayProcess {
    RelayId relay = kNoRelay;
    Instant report_time;
    // A hash of that report's incarnation and second, from which the nodes derive equal event IDs.
    uint64_t report_stamp = 0;
    bool is_draining = false;
    bool has_failed = false;
    // Of the first report after a failure.
    Instant return_time = kDistantPast;
    // The recent ones, oldest first.
    std::deque<std::pair<Instant, CallerKey>> listings;
  };

  void record_listing(Instant now, uint64_t incarnation, RelayProcess& process, const ActiveCall& call);
  void remove_listings(Instant end_time, uint64_t incarnation, RelayProcess& process);
  // Null if a later listing has replaced this one.
  Caller* find_caller(uint64_t incarnation, const std::pair<Instant, CallerKey>& listing);
  void report_takeover_outage(Instant now, uint64_t incarnation, const RelayProcess& process, const CallerKey& key);
  void add_status(Instant now, Instant time, const CallerKey& key, StatusReason reason, uint64_t report_stamp);

  CallHistoryTable& histories_;
  // A hash map would hold the service's lock for tens of milliseconds when it grows.
  std::map<CallerKey, Caller> callers_;
  // By incarnation.
  std::map<uint64_t, RelayProcess> processes_;
  size_t listing_count_ = 0;
  Instant check_time_ = kDistantPast;
};

}  // namespace wovenline
