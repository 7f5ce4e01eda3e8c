#include "runtime/gateway/webrtc_bundle.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "common/input_error.h"
#include "turn/ice_message.h"

namespace wovenline {
namespace {

// Longer than the interval of an endpoint's ICE checks and RTCP reports.
constexpr Duration kEndpointTimeout = 3s;
constexpr size_t kMinDatagramSize = 8;

}  // namespace

PayloadTypeSet parse_payload_types(std::string_view list) {
  PayloadTypeSet payload_types;
  for (const absl::string_view item : absl::StrSplit(std::string(list), ',')) {
    unsigned payload_type = 0;
    if (!absl::SimpleAtoi(item, &payload_type) || !is_media_type(payload_type)) {
      throw InputError("--audio-payload-types: \"" + std::string(item) +
                       "\" is not a number from 0 to 63 or 96 to 127; expected a list such as 111,63");
    }
    payload_types.add_type(payload_type);
  }
  return payload_types;
}

std::optional<Layer> WebRtcBundle::classify_datagram(Instant now, const SocketAddress& source, Bytes datagram) {
  if (datagram.size() < kMinDatagramSize) return std::nullopt;
  if (is_stun(datagram) && now - endpoint_receive_time_ >= kEndpointTimeout && endpoint_ != source) {
    endpoint_ = source;
    former_endpoint_.reset();
    generations_.clear();
  }
  const std::optional<StunMessage> message = is_stun(datagram) ? decode_ice_message(datagram) : std::nullopt;
  const bool is_of_generation =
      message && (message->is_response() ? std::ranges::count(generations_, source, &Generation::source) > 0
                                         : record_check(source, *message));
  if (is_endpoint_source(source)) {
    endpoint_receive_time_ = now;
  } else if (!is_of_generation) {
    return std::nullopt;
  }
  if (!is_stun(datagram) && !is_dtls(datagram) && !is_rtp_or_rtcp(datagram)) return std::nullopt;
  return classifier_.select_layer(now, datagram, audio_kbit_s_);
}

bool WebRtcBundle::is_endpoint_source(const SocketAddress& source) const {
  return source == endpoint_ || source == former_endpoint_;
}

bool WebRtcBundle::record_check(const SocketAddress& source, const StunMessage& check) {
  const std::string username = swap_fragments(check.username.value_or(""));
  if (const Generation* generation = find_generation(username); generation == nullptr) {
    if (generations_.size() == kMaxIceGenerationCount) generations_.pop_front();
    generations_.push_back({username, source});
  } else if (generation->source != source) {
    return false;
  }
  if (transactions_.size() == kMaxIceTransactionCount) transactions_.pop_front();
  transactions_.push_back({check.transaction_id, username});
  return true;
}

WebRtcBundle::Generation* WebRtcBundle::find_generation(const std::string& username) {
  const auto generation = std::ranges::find(generations_, username, &Generation::username);
  return generation != generations_.end() ? &*generation : nullptr;
}

std::optional<SocketAddress> WebRtcBundle::select_destination(Bytes datagram) {
  const std::optional<StunMessage> message = is_stun(datagram) ? decode_ice_message(datagram) : std::nullopt;
  if (!message) return endpoint_;
  const auto transaction = std::ranges::find(transactions_, message->transaction_id, &Transaction::id);
  const bool is_answer = message->is_response() && transaction != transactions_.end();
  Generation* generation = find_generation(is_answer ? transaction->username : message->username.value_or(""));
  if (generation == nullptr) return endpoint_;
  if (is_answer && message->message_class == StunClass::kSuccess && !std::exchange(generation->is_verified, true) &&
      !is_endpoint_source(generation->source))
    former_endpoint_ = std::exchange(endpoint_, generation->source);
  return generation->source;
}

}  // namespace wovenline
