// A STUN message (RFC 8489) as a plain value. libre parses and serializes it.
#pragma once

#include "common/address.h"
#include "wire/turn_framing.h"

namespace wovenline {

enum class StunMethod : uint16_t {
  kBinding = 1,
  kAllocate = 3,
  kRefresh = 4,
  kSend = 6,
  kData = 7,
  kCreatePermission = 8,
  kChannelBind = 9,
};

enum class StunClass : uint8_t { kRequest, kIndication, kSuccess, kError };

enum class StunError : uint16_t {
  kNone = 0,
  kBadRequest = 400,
  kUnauthenticated = 401,
  kForbidden = 403,
  kUnknownAttribute = 420,
  kAllocationMismatch = 437,
  kStaleNonce = 438,
  kAddressFamilyNotSupported = 440,
  kWrongCredentials = 441,
  kUnsupportedTransport = 442,
  kPeerAddressFamilyMismatch = 443,
  kAllocationQuotaReached = 486,
  kInsufficientCapacity = 508,
};

inline constexpr uint8_t kStunIpv4Family = 1;
inline constexpr uint8_t kStunIpv6Family = 2;
inline constexpr uint8_t kUdpProtocolNumber = 17;

using TransactionId = std::array<uint8_t, 12>;
using LongTermKey = std::array<uint8_t, 16>;

struct StunMessage {
  StunMethod method = StunMethod::kBinding;
  StunClass message_class = StunClass::kRequest;
  TransactionId transaction_id{};
  StunError error = StunError::kNone;
  std::optional<std::string> username;
  std::optional<std::string> realm;
  std::optional<std::string> nonce;
  std::optional<uint32_t> lifetime_s;
  std::optional<uint16_t> channel_number;
  std::optional<uint8_t> requested_transport;
  std::optional<uint8_t> requested_family;
  // encode_stun writes only the first.
  std::vector<SocketAddress> peer_addresses;
  std::optional<SocketAddress> relayed_address;
  std::optional<SocketAddress> mapped_address;
  std::optional<ByteVector> data;
  // After decode_stun, the comprehension-required attributes that it did not know. encode_stun writes them as
  // UNKNOWN-ATTRIBUTES.
  std::vector<uint16_t> unknown_attributes;
  bool has_fingerprint = false;

  // encode_stun ignores the rest.
  bool has_integrity = false;
  // The R bit of EVEN-PORT.
  std::optional<bool> even_port_reserves;
  bool has_reservation_token = false;
  bool has_additional_family = false;
  bool has_use_candidate = false;
  // From GOOG-NETWORK-INFO, which libwebrtc adds to its ICE checks.
  std::optional<uint16_t> network_cost;

  bool is_response() const { return message_class >= StunClass::kSuccess; }
  StunMessage make_response(StunError response_error = StunError::kNone) const {
    return {.method = method,
            .message_class = response_error == StunError::kNone ? StunClass::kSuccess : StunClass::kError,
            .transaction_id = transaction_id,
            .error = response_error,
            .has_fingerprint = has_fingerprint};
  }
};

// Returns nullopt unless bytes is exactly one well-formed message, whose FINGERPRINT, if it has one, is correct.
std::optional<StunMessage> decode_stun(Bytes bytes);
// With key, it adds MESSAGE-INTEGRITY.
ByteVector encode_stun(const StunMessage& message, const LongTermKey* key = nullptr);
bool verify_stun_integrity(Bytes bytes, const LongTermKey& key);
LongTermKey derive_long_term_key(const std::string& username, const std::string& realm, const std::string& password);

}  // namespace wovenline
