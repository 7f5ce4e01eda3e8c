// Stamps and seals the packets of one sending instance.
#pragma once

#include "wire/flow_cipher.h"

namespace wovenline {

// An application can offer a frame that is older than the instance.
inline constexpr Duration kSenderTimeAtStart = 1s;

constexpr Instant get_sender_origin(Instant start_time) { return start_time - kSenderTimeAtStart; }

// Sets header.send_time_ms, and returns the whole sender time. A packet from before origin is stamped with origin,
// which is beyond its deadline too.
inline Duration stamp_packet(Instant origin, Instant offer_time, PacketHeader& header) {
  const auto sender_time = std::chrono::floor<std::chrono::milliseconds>(std::max(offer_time - origin, 0us));
  header.send_time_ms = static_cast<uint32_t>(sender_time.count());
  return sender_time;
}

using SealedBodyBuffer = std::array<uint8_t, kMaxPayloadSize + kSealTagSize>;

// header is stamped with sender_time. Returns the packet's body, in buffer.
inline Bytes seal_packet(const FlowCipher& cipher, const PacketHeader& header, Duration sender_time, Bytes payload,
                         SealedBodyBuffer& buffer, const Recipient& recipient = {}) {
  const MutableBytes body = MutableBytes(buffer).first(payload.size() + kSealTagSize);
  cipher.seal_payload(header, sender_time, payload, body, recipient);
  return body;
}

}  // namespace wovenline
