// What a relay tells the control nodes of a caller whose primary it has ceased to be.
#pragma once

#include <vector>

#include "wire/message_fields.h"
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
  auto tie_fields() {
    return std::tuple(field<1>(reason), field<2>(site), field<3>(lowest_layer), field<4>(start_ms), field<5>(end_ms));
  }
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
  // No end: the caller continues another session or instance, whose end is then not the end of the call.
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
  // The instance's failover_count at the start. A session that follows a timeout on the same relay repeats it.
  std::optional<uint32_t> failover_index;

  bool operator==(const SessionSummary&) const = default;
  auto tie_fields() {
    return std::tuple(field<1>(end), field<2>(duration_ms), field<3>(age_ms), field<4>(downlink_bytes),
                      field<5>(policed_packets), field<6>(routes), field<7>(degradations),
                      field<8>(omitted_degradation_count), field<12>(failover_index));
  }
};

struct CallQuality {
  CallId call_id = 0;
  ParticipantIndex participant = 0;
  // Of the SDK instance, up to the end of the session.
  ReceptionCounts counts;
  SessionSummary session;
  // Random for each time that the participant opens the call.
  uint32_t instance_id = 0;
  // Tells a repeated record from another one of the same relay; 0 if the record is never repeated.
  uint64_t record_id = 0;
  // That of the instance at the time of counts.
  uint32_t uptime_ms = 0;
  // The relay only passes on counts, and session has nothing but its end.
  bool omits_session = false;

  bool has_session() const { return !omits_session && session.end != SessionEnd::kOngoing; }
  bool operator==(const CallQuality&) const = default;
  bool is_well_formed() const { return participant <= 1; }
  auto tie_fields() {
    return std::tuple(field<1>(call_id), field<2>(participant), field<3>(counts), field<4>(session),
                      field<5>(instance_id), field<6>(record_id), field<7>(uptime_ms), field<8>(omits_session));
  }
};

}  // namespace wovenline
