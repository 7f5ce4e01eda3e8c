// What a relay tells the control nodes of a caller whose primary it has ceased to be.
#pragma once

#include <vector>

#include "wire/reception_counts.h"
#include "wire/route.h"
#include "wire/status_reason.h"

namespace wovenline {

// Where layers were shed: on the caller's uplink or its route, for what it sent, or on its downlink.
enum class SheddingSite : uint8_t { kNone, kUplink, kRoute, kDownlink };

// A span in which the caller's status had reason, or else in which site shed lowest_layer and those above.
struct Degradation {
  StatusReason reason = StatusReason::kNone;
  SheddingSite site = SheddingSite::kNone;
  Layer lowest_layer = Layer::kAudio;
  // Both count from the start of the session.
  uint32_t start_ms = 0;
  uint32_t end_ms = 0;

  bool operator==(const Degradation&) const = default;
  auto tie_fields() { return std::tie(reason, site, lowest_layer, start_ms, end_ms); }
};

enum class SessionEnd : uint8_t {
  // The caller closed the call, or the backend deleted it.
  kClosed,
  // The caller chose another primary.
  kMoved,
  // The caller fell silent.
  kLost,
  // The participant opened the call again.
  kReplaced,
  // No end: the caller has just come from another primary, whose kLost is then not the end of the call.
  kOngoing,
};

// The span in which one relay was a caller's primary.
struct SessionSummary {
  SessionEnd end = SessionEnd::kClosed;
  uint32_t duration_ms = 0;
  // From the end of the session until the relay noticed it.
  uint32_t age_ms = 0;
  // IP bytes to the caller, repair included.
  uint64_t downlink_bytes = 0;
  uint32_t policed_packets = 0;
  // Of the caller's audio, in the order of their first use.
  InlineVector<Route, 4> routes;
  // The longest ones, in the order of their start.
  std::vector<Degradation> degradations;
  uint32_t omitted_degradation_count = 0;

  bool operator==(const SessionSummary&) const = default;
  auto tie_fields() {
    return std::tie(end, duration_ms, age_ms, downlink_bytes, policed_packets, routes, degradations,
                    omitted_degradation_count);
  }
};

struct CallQuality {
  CallId call_id = 0;
  ParticipantIndex participant = 0;
  // Of the SDK instance, up to the end of the session.
  ReceptionCounts counts;
  SessionSummary session;
  // Random for each time that the participant opens the call; 0 if unknown.
  uint32_t instance_id = 0;
  // Tells a repeated record from another one of the same relay; 0 if the record is never repeated.
  uint64_t record_id = 0;

  bool operator==(const CallQuality&) const = default;
  // The other fields are at the end of the load report.
  auto tie_fields() { return std::tie(call_id, participant, counts, session); }
};

}  // namespace wovenline
