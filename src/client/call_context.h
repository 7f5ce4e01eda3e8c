#pragma once

#include <utility>

#include "client/client_types.h"
#include "client/family_history.h"
#include "clock/call_clock.h"
#include "wire/access_messages.h"

namespace wovenline {

// A relay counts as carrying the call if it did so within this time, which exceeds the report interval.
inline constexpr Duration kEvidenceWindow = 400ms;

// What the parts of a Client share.
struct CallContext {
  const ClientConfig config;
  // Its grant and rates follow the relays' updates.
  Ticket ticket;
  uint16_t grant_revision = 0;
  EntropySource& entropy;
  Random random;
  Instant now;
  const Instant start_time = now;
  // As of the last introduction.
  CallerInstance instance;
  // See CallerIntroduction for both.
  ReceptionCounts counted_quality;
  AttachmentList relays;
  CallClock clock;
  // The next heartbeat to any relay, apart from its sequence number and role.
  CallerHeartbeat heartbeat;
  // When the client last dropped audio above the admitted rate, which the peer reports as loss.
  Instant excess_audio_time = kDistantPast;
  // The rise of the round trip to the primary with which the call was last whole.
  Duration harmless_delay{};
  FamilyHistory family_history;
  // Whether every RelayNotice so far had orders_instances. Empty before the first.
  std::optional<bool> do_relays_order_instances;
  // The call is closed, and its primary may still be dialled to deliver the close.
  bool dials_for_close = false;
  // The backend had deleted the call by this time, according to the relays that rejected its ticket.
  Instant revocation_time = kNever;

  bool is_call_degraded() const { return heartbeat.reason != StatusReason::kNone; }
  uint32_t get_uptime_ms() const { return std::min<int64_t>((now - start_time) / 1ms, UINT32_MAX); }
  // The relay on which the control nodes reserved the call, and its region.
  RelayId get_assigned_relay() const { return ticket.relays.empty() ? kNoRelay : ticket.relays.front().id; }
  const std::string& get_home_region() const {
    return ticket.relays.empty() ? ticket.region : ticket.relays.front().region;
  }
};

}  // namespace wovenline
