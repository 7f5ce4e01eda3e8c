#pragma once

#include <array>
#include <cstdint>

namespace wovenline {

// Why a call is degraded or unreachable. The values are those of wovenline_reason in the C API.
enum class StatusReason : uint8_t {
  kNone,
  // Over 2% of the other participant's recent audio was lost or late.
  kReceiveLoss,
  // The other participant reports the same of this caller's audio.
  kSendLoss,
  // The mesh sheds this caller's audio for lack of capacity.
  kCongestion,
  kNoRelay,
  kNoRoute,
  kPeerSilent,
  kTicketExpired,
  kCallEnded,
  // In one direction, the delay plus the clock uncertainty exceeds the deadline.
  kPathTooSlow,
  // The participant has opened the call again, and that instance has taken it over.
  kReplaced,
  // In one direction, audio probably arrives in time, but a faulty or unsynchronized clock prevents the proof.
  kClockUncertain,
};

inline constexpr std::array kStatusReasonNames{"none",       "receive_loss",  "send_loss",   "congestion",
                                               "no_relay",   "no_route",      "peer_silent", "ticket_expired",
                                               "call_ended", "path_too_slow", "replaced",    "clock_uncertain"};

}  // namespace wovenline
