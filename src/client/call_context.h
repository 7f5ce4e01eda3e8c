#pragma once

#include <utility>

#include "client/client_types.h"
#include "clock/call_clock.h"
#include "wire/access_messages.h"

namespace wovenline {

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
  InstanceRank instance;
  // The instance that this one has succeeded at a relay, or 0.
  InstanceId predecessor_id = 0;
  // The relay that has last answered as the primary.
  RelayId confirmed_primary = kNoRelay;
  // See CallerIntroduction for both.
  ReceptionCounts counted_quality;
  AttachmentList relays;
  CallClock clock;
  // The next heartbeat to any relay, apart from its sequence number and role.
  CallerHeartbeat heartbeat;
  // When the client last dropped audio above the admitted rate, which the peer reports as loss.
  Instant excess_audio_time = kDistantPast;
  // Either direction is silent or loses much of its audio.
  bool is_interrupted = false;
  // See VideoBreaker.
  bool is_video_suspended = false;
  // See IdleMonitor.
  bool is_idle = false;
  // The call is closed or deleted, or this instance is replaced.
  bool has_ended = false;
  // The call is closed, and its primary may still be dialled to deliver the close.
  bool dials_for_close = false;
  // The backend had deleted the call by this time, according to the relays that rejected its ticket.
  Instant revocation_time = kNever;

  bool is_call_degraded() const { return heartbeat.reason != StatusReason::kNone; }
  uint32_t get_failover_count() const { return counted_quality.failover_count; }
  uint32_t get_uptime_ms() const { return std::min<int64_t>((now - start_time) / 1ms, UINT32_MAX); }
  // The relay on which the control nodes reserved the call, and its region.
  RelayId get_assigned_relay() const { return ticket.relays.empty() ? kNoRelay : ticket.relays.front().id; }
  const std::string& get_home_region() const {
    return ticket.relays.empty() ? ticket.region : ticket.relays.front().region;
  }
};

}  // namespace wovenline
