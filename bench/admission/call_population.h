// The benchmark's own record of the calls that were acknowledged, from which it makes the relays' lists of calls.
#pragma once

#include <deque>
#include <mutex>

#include "wire/load_report.h"

namespace wovenline {

// Calls are numbered in the order of their requests. Thread-safe.
class CallPopulation {
 public:
  // With reports_sessions, the primaries report both sessions of each deleted call.
  CallPopulation(size_t relay_count, bool reports_sessions)
      : reports_sessions_(reports_sessions), relays_(relay_count + 1) {}

  // No relay ever reports such a call and the backend never deletes it, so the control nodes must release it.
  static bool is_abandoned(uint64_t number) { return number % 1000 == 999; }

  void record_admission(uint64_t number, const Ticket& ticket);
  // Marks the oldest acknowledged call as deleted and returns it; nullopt if there is none.
  std::optional<uint64_t> take_oldest_call();
  void complete_report(LoadReport& report);

  size_t get_held_count() const;
  // Indexed by number: whether the call is acknowledged and neither deleted nor abandoned.
  std::vector<bool> get_held_calls() const;

 private:
  struct AttachedCall {
    uint64_t number = 0;
    CallId call_id = 0;
  };
  struct HeldCall : AttachedCall {
    std::array<RelayId, 2> primaries{};
  };
  struct RelayCalls {
    std::array<std::deque<AttachedCall>, kCallSliceCount> slices;
    std::vector<ActiveCall> new_calls;
    // Has only the sessions and status changes.
    LoadReport next_report;
  };

  bool reports_sessions_;
  mutable std::mutex mutex_;
  std::vector<bool> is_held_;
  std::deque<HeldCall> held_calls_;
  std::vector<RelayCalls> relays_;
};

}  // namespace wovenline
