#include "runtime/gateway/webrtc_bundle.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "common/input_error.h"
#include "wire/turn_framing.h"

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
  if (is_stun(datagram) && now - endpoint_receive_time_ >= kEndpointTimeout) endpoint_ = source;
  if (endpoint_ != source) return std::nullopt;
  endpoint_receive_time_ = now;
  if (!is_stun(datagram) && !is_dtls(datagram) && !is_rtp_or_rtcp(datagram)) return std::nullopt;
  return classifier_.select_layer(now, datagram);
}

}  // namespace wovenline
