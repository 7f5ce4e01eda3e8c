// The message with which a caller lets its peer stamp packets with the caller's own clock.
#pragma once

#include "wire/message_codec.h"

namespace wovenline {

// Sealed end to end in Stream::kReport.
struct ClockOffer {
  // No PeerReport starts with this byte.
  static constexpr uint8_t kMarker = 0xff;

  struct Reading {
    TimeScaleId scale;
    MeshTime time;

    auto tie_fields() { return std::tie(scale, time); }
  };

  uint8_t marker = kMarker;
  // The offered clock, and its reading before the message was sent.
  TimeScaleId scale = kMeshScale;
  MeshTime time;
  // The sender's bounds on mesh time are wide or missing, so the peer should offer its clock too.
  bool requests_offer = false;
  // The sender's primary announces a step, and latest_mesh_time also bounds the time before it.
  bool is_before_step = false;
  // The direction of the last step of the sender's mesh time, if it has seen one.
  bool has_stepped_back = false;
  bool has_stepped_forward = false;
  // False for an earlier release, which sets neither direction.
  bool reports_steps = false;
  // The sender has had precise mesh time in this call only briefly, or never, so it may have missed a step.
  bool may_have_missed_step = false;
  // The sender's primary has just taken the step that it announced.
  bool is_after_step = false;
  // The latest possible mesh time at that reading. Empty if the sender has no proof of it.
  std::optional<MeshTime> latest_mesh_time;
  // How much earlier the sender's stamps are on the receiver's clock than on mesh time, plus any queue that
  // has entered its bounds during a notice. Needs latest_mesh_time.
  std::optional<Duration> peer_clock_cost;
  // The clock that scale replaces, read at the same instant, so that the receiver keeps its bound. Needs
  // peer_clock_cost.
  std::optional<Reading> previous_clock;

  auto tie_fields() {
    return std::tie(marker, scale, time, requests_offer, is_before_step, has_stepped_back, has_stepped_forward,
                    reports_steps, may_have_missed_step, is_after_step, latest_mesh_time, peer_clock_cost,
                    previous_clock);
  }
};

inline bool is_clock_offer(Bytes message) { return !message.empty() && message[0] == ClockOffer::kMarker; }

// nullopt for any other message of Stream::kReport.
inline std::optional<ClockOffer> decode_clock_offer(Bytes message) {
  if (!is_clock_offer(message)) return std::nullopt;
  return decode_message<ClockOffer>(message);
}

}  // namespace wovenline
