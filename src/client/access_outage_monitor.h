// Tells when the caller's own link is delivering the backlog of an outage. On a narrow link that delays every relay,
// and dials or copies in reply would keep it full.
#pragma once

#include "client/relay_dialler.h"

namespace wovenline {

class AccessOutageMonitor {
 public:
  // Called every few tens of milliseconds. The first connection is the primary.
  void run_maintenance(Instant now, const OwnedConnections& connections);
  bool has_backlog(Instant now) const { return now < backlog_end_time_ && is_backlog_confirmed_; }

 private:
  // The last arrival before all relays fell silent, or kNever.
  Instant silence_start_time_ = kNever;
  // The primary at that time.
  RelayId silent_relay_ = kNoRelay;
  // When the primary's acknowledgements were last overdue, and last in time.
  Instant overdue_time_ = kDistantPast;
  Instant timely_time_ = kDistantPast;
  Instant backlog_end_time_ = kDistantPast;
  // A wide link has no backlog, and another fault may follow its outage at once.
  bool is_backlog_confirmed_ = false;
};

}  // namespace wovenline
