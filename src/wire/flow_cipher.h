#pragma once

#include "wire/crypto.h"
#include "wire/packet.h"

namespace wovenline {

inline constexpr size_t kSealTagSize = 16;

// Seals the payloads of one direction of a call end to end. The key binds the call and the direction; the nonce binds
// the epoch, stream, sequence number and full send time; the associated data binds the scale of that time. A nonce
// could repeat only if two SDK instances drew the same 32-bit epoch and then used one sequence number in the same
// millisecond.
class FlowCipher {
 public:
  FlowCipher(const SecretKey& end_to_end_key, CallId call_id, ParticipantIndex sender);

  // body has payload.size() + kSealTagSize bytes.
  void seal_payload(const PacketHeader& header, MeshTime send_time, Bytes payload, MutableBytes body,
                    TimeScaleId scale = kMeshScale) const;
  // body has more than kSealTagSize bytes, and payload has the rest of its size.
  [[nodiscard]] bool open_payload(const PacketHeader& header, MeshTime send_time, Bytes body, MutableBytes payload,
                                  TimeScaleId scale = kMeshScale) const;

 private:
  Aead aead_;
};

}  // namespace wovenline
