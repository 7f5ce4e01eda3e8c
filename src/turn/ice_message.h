// The STUN messages of ICE, as seen by a node between the two agents.
#pragma once

#include "turn/stun_message.h"

namespace wovenline {

// A restart can pair each side's old fragment with the other's new one. A further generation replaces the oldest.
inline constexpr size_t kMaxIceGenerationCount = 8;
// The checks of a round trip at the fastest pace of ICE. The response to an older one is dropped, and ICE repeats it.
inline constexpr size_t kMaxIceTransactionCount = 64;

// A Binding request with a username, or a Binding response.
inline std::optional<StunMessage> decode_ice_message(Bytes payload) {
  std::optional<StunMessage> message = decode_stun(payload);
  const bool is_ice = message && message->method == StunMethod::kBinding &&
                      (message->is_response() || (message->message_class == StunClass::kRequest && message->username));
  return is_ice ? message : std::nullopt;
}

// A check's USERNAME is the receiver's fragment, a colon and the sender's (RFC 8445, section 7.2.2).
inline std::string swap_fragments(const std::string& username) {
  const size_t colon_index = username.find(':');
  return username.substr(colon_index + 1) + ':' + username.substr(0, colon_index);
}

}  // namespace wovenline
