#pragma once

#include "wire/message_codec.h"
#include "wire/route.h"

namespace wovenline {

// How well a caller hears its peer, from best to worst.
enum class Reception : uint8_t { kGood, kDegraded, kUnreachable };

inline constexpr Duration kUptimeUnit = 10ms;

// What one caller tells the other, sealed end to end, four times a second and after each change.
struct PeerReport {
  AttachmentList relays;
  // The peer's ingress relays whose packets arrived recently.
  AttachmentList heard_ingress_relays;
  Reception reception = Reception::kGood;
  // The peer's packets have stopped, so it should try its standby too.
  bool peer_silent = false;
  bool closed = false;
  uint8_t downlink_layer_count = kLayerCount;
  Duration access_round_trip_time{};
  // The sequence number of the newest packet that the application offered in each layer, sent or not.
  std::array<uint16_t, kLayerCount> last_sequences{};
  // Each request increments its layer's counter.
  std::array<uint8_t, kLayerCount> key_frame_counters{};
  // The time since this caller's process joined the call, in kUptimeUnit, rounded up. It saturates at UINT8_MAX. Empty
  // from a caller of the first release.
  std::optional<uint8_t> uptime;
  // Set while the peer's audio has stopped arriving: the sequence number of the newest packet that did arrive.
  std::optional<uint16_t> last_received_audio_sequence;

  auto tie_fields() {
    return std::tie(relays, heard_ingress_relays, reception, peer_silent, closed, downlink_layer_count,
                    access_round_trip_time, last_sequences, key_frame_counters, uptime, last_received_audio_sequence);
  }
};

}  // namespace wovenline
