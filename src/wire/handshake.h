// The two-datagram handshake that gives a link fresh keys. Both ends hold a shared key beforehand: a caller's proof
// key, or a mesh key between relays. The responder trusts the session only once a data datagram under its keys arrives,
// so a replayed hello gains nothing.
#pragma once

#include <optional>
#include <variant>

#include "common/ids.h"
#include "common/units.h"
#include "wire/crypto.h"
#include "wire/datagram_header.h"
#include "wire/mesh_keys.h"
#include "wire/message_fields.h"

namespace wovenline {

using HandshakeNonce = std::array<uint8_t, 16>;

enum class RejectReason : uint8_t { kUnavailable, kTicketExpired, kCallEnded };

// The result of a handshake for one of its ends.
struct SessionKeys {
  ConnectionId local_id = 0;
  ConnectionId remote_id = 0;
  SecretKey send_key{};
  SecretKey receive_key{};
};

// The credential of a trunk hello. That of a caller hello is its sealed grant.
struct TrunkCredential {
  KeyId key_id = 0;
  RelayId initiator = kNoRelay;
  uint8_t lane_index = 0;
  uint8_t lane_count = 1;

  bool is_well_formed() const { return initiator != kNoRelay && lane_index < lane_count; }
  auto tie_fields() {
    return std::tuple(field<1>(key_id), field<2>(initiator), field<3>(lane_index), field<4>(lane_count));
  }
};

ByteVector encode_trunk_credential(const TrunkCredential& credential);
std::optional<TrunkCredential> decode_trunk_credential(Bytes bytes);

// One bit for each optional behaviour of a link that both ends must understand. A link uses those that both announce.
using FeatureSet = uint64_t;
inline constexpr FeatureSet kSupportedFeatures = 0;

// The numbered fields of a hello.
struct HelloOptions {
  FeatureSet features = 0;
  // The InstanceId of a caller.
  uint32_t instance_id = 0;

  auto tie_fields() { return std::tuple(field<1>(features), field<2>(instance_id)); }
};

struct Hello {
  ConnectionId initiator_id = 0;
  HandshakeNonce nonce{};
  // The low bits of the initiator's clock, echoed to measure the round trip.
  uint32_t timestamp = 0;
  Bytes credential;
  // Encoded HelloOptions, to be decoded only after verify_hello.
  Bytes options;
  Bytes datagram;
};

// The result refers to datagram and is not yet authenticated.
std::optional<Hello> parse_hello(Bytes datagram);
bool verify_hello(const Hello& hello, const SecretKey& shared_key, RelayId responder);

struct AcceptedHello {
  SessionKeys keys;
  ByteVector reply;
};

// Both replies are shorter than any hello that is answered, so a forged source address amplifies nothing.
AcceptedHello accept_hello(const Hello& hello, const SecretKey& shared_key, ConnectionId local_id, uint8_t lane_count,
                           EntropySource& entropy);
// revocation_age is sent with kCallEnded: the time since the responder learned of the call's deletion.
ByteVector reject_hello(const Hello& hello, const SecretKey& shared_key, RejectReason reason,
                        Duration revocation_age = {});
// rejection must have passed HandshakeInitiator::read_reply.
Duration read_revocation_age(Bytes rejection);

struct Acceptance {
  SessionKeys keys;
  Duration round_trip_time{};
  uint8_t lane_count = 1;
  // Those of both ends.
  FeatureSet features = 0;
};

class HandshakeInitiator {
 public:
  struct Parameters {
    DatagramType type = DatagramType::kCallerHello;
    // Selects the responder's worker. It rises with each hello, so that a stalled worker does not get them all.
    uint8_t steering_byte = 0;
    RelayId responder = kNoRelay;
    ConnectionId local_id = 0;
    SecretKey shared_key{};
    ByteVector credential;
    HelloOptions options{.features = kSupportedFeatures};
  };

  HandshakeInitiator(Parameters parameters, EntropySource& entropy);

  ConnectionId get_local_id() const { return parameters_.local_id; }
  // Applies to later hellos. The replies to earlier ones remain valid.
  void set_credential(const ByteVector& credential) { parameters_.credential = credential; }
  ByteVector build_hello(Instant now);
  // Returns monostate unless datagram is an authentic reply to one of this object's hellos.
  std::variant<std::monostate, Acceptance, RejectReason> read_reply(Instant now, Bytes datagram) const;

 private:
  Parameters parameters_;
  HandshakeNonce nonce_{};
};

}  // namespace wovenline
