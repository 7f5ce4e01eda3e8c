// The message with which a caller lets its peer stamp packets with the caller's own clock.
#pragma once

#include "wire/message_codec.h"

namespace wovenline {

// Sealed end to end in Stream::kReport.
struct ClockOffer {
  // No PeerReport starts with this byte, so a caller of the first release ignores the message.
  static constexpr uint8_t kMarker = 0xff;

  uint8_t marker = kMarker;
  // The offered clock, and its reading before the message was sent.
  TimeScaleId scale = kUnnamedTimeScale;
  MeshTime time;
  // The latest possible mesh time at that reading.
  TimeScaleId mesh_scale = kUnnamedTimeScale;
  MeshTime latest_mesh_time;
  // The sender's relay has a wide interval, so the peer should offer its clock too.
  bool requests_offer = false;

  auto tie_fields() { return std::tie(marker, scale, time, mesh_scale, latest_mesh_time, requests_offer); }
};

// nullopt for any other message of Stream::kReport.
inline std::optional<ClockOffer> decode_clock_offer(Bytes message) {
  if (message.empty() || message[0] != ClockOffer::kMarker) return std::nullopt;
  return decode_message<ClockOffer>(message);
}

}  // namespace wovenline
