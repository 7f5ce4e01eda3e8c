// An earlier process of this node, or another node, may have reported the TURN clients of a relay as failed. This ends
// those degradations if the relay returns after this process has started, which TurnCallerMonitor then cannot know.
#pragma once

#include <map>
#include <set>

#include "control/call_history.h"

namespace wovenline {

class ReturningRelayMonitor {
 public:
  // The status changes go to histories.
  explicit ReturningRelayMonitor(CallHistoryTable& histories) : histories_(histories) {}

  // is_first_report means that the registry had no report of this process of the relay.
  void record_report(Instant now, const LoadReport& report, bool is_first_report);

 private:
  struct ReturnedRelay {
    Instant return_time;
    // Those whose status the relay or this object has reported since.
    std::set<std::pair<CallId, ParticipantIndex>> reported_callers;
  };

  CallHistoryTable& histories_;
  // Of the first report of any relay.
  Instant first_report_time_ = kNever;
  std::map<RelayId, ReturnedRelay> relays_;
};

}  // namespace wovenline
