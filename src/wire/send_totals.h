#pragma once

#include "wire/message_codec.h"

namespace wovenline {

// What the short fields of a PeerReport cannot tell after an outage. Sealed end to end in Stream::kReport, and sent
// while the peer sets PeerReport::requests_totals or has long been silent.
struct SendTotals {
  // No PeerReport starts with this byte.
  static constexpr uint8_t kMarker = 0xfe;

  uint8_t marker = kMarker;
  uint32_t uptime_ms = 0;
  std::array<uint16_t, kLayerCount> last_sequences{};
  // How many sequence numbers each layer has used.
  std::array<uint32_t, kLayerCount> packet_counts{};

  auto tie_fields() { return std::tie(marker, uptime_ms, last_sequences, packet_counts); }
};

// nullopt for any other message of Stream::kReport.
inline std::optional<SendTotals> decode_send_totals(Bytes message) {
  if (message.empty() || message[0] != SendTotals::kMarker) return std::nullopt;
  return decode_message<SendTotals>(message);
}

}  // namespace wovenline
