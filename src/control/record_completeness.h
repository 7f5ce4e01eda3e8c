// The sessions of one call, and the evidence that it had no others.
#pragma once

#include "control/call_table.h"
#include "control/participant_quality.h"
#include "control/record_coverage.h"

namespace wovenline {

// From a deletion to its commit, the revocation in the reply to one report, and the sessions in the next.
inline constexpr Duration kRevocationWaitTime = 2s;

struct ReportedSession {
  RelayId relay = kNoRelay;
  Instant end_time;
  CallQuality quality;
  // Only in a LiveSessionPage; see CallHistory::dropped_session_counts.
  uint32_t dropped_session_count = 0;
};

struct CallHistory {
  // Set once the call is deleted.
  std::shared_ptr<const CallRecord> record;
  // See CallEntry.
  Instant min_admission_time = kDistantPast;
  Instant deletion_time;
  // The bounds of the time at which the deletion was stored.
  TimeInterval deletion_span;
  // Those bounds are wide, so deletion_time is the end of the last session.
  bool is_deletion_time_estimated = false;
  // The newest of both participants, in the order of their arrival.
  std::vector<ReportedSession> sessions;
  // Of each participant: those past the limit.
  std::array<uint32_t, 2> dropped_session_counts{};
  // The relays that have listed the call as active since its deletion, and when each last did.
  std::vector<std::pair<RelayId, Instant>> listings;
  std::array<ParticipantQuality, 2> qualities;
  // Set by find_missing_instances.
  std::array<bool, 2> may_lack_instance{};
  // Both are set by finalize_history. The count includes the sessions that no relay has reported.
  uint32_t omitted_session_count = 0;
  bool is_complete = false;

  void record_listing(RelayId relay, Instant time);
  // ParticipantQuality::get_total, which is not final if an instance may be missing.
  std::optional<ReceptionCounts> get_total(ParticipantIndex participant) const;
};

// Those that the callers' counts prove, and that no relay has reported.
size_t count_unreported_sessions(const CallHistory& history);

// Whether each relay that the callers may use has ended and reported the sessions of the deleted call.
bool has_all_reports(const CallHistory& history, const RecordCoverage& coverage, const RelayRegistry& registry);

// Sets may_lack_instance if this node has missed records from a time before or between the known instances.
void find_missing_instances(CallHistory& history, const Placement& placement, const RecordCoverage& coverage);

// history is of a deleted call.
void finalize_history(CallHistory& history, const RecordCoverage& coverage, const RelayRegistry& registry);

}  // namespace wovenline
