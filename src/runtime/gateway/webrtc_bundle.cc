#include "runtime/gateway/webrtc_bundle.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "common/input_error.h"

namespace wovenline {
namespace {

// Longer than the interval of an endpoint's ICE checks and RTCP reports.
constexpr Duration kEndpointTimeout = 3s;
constexpr size_t kMinDatagramSize = 8;
// 110 packets a second, of the 125 that a policer tolerates.
constexpr Duration kAudioLayerInterval = 9090us;
// A third of the burst that a policer tolerates.
constexpr Duration kMaxRtcpBacklog = 200ms;

// The ranges of the first byte are those of RFC 7983.
bool is_stun(Bytes datagram) { return datagram[0] <= 3 && to_text(datagram.subspan(4, 4)) == "\x21\x12\xa4\x42"; }
bool is_dtls(Bytes datagram) { return datagram[0] >= 20 && datagram[0] <= 63; }
bool is_rtp_or_rtcp(Bytes datagram) { return datagram[0] >> 6 == 2; }

// RFC 5761 reserves these payload types, so that RTCP can share the port.
bool is_rtcp_type(unsigned payload_type) { return payload_type >= 64 && payload_type <= 95; }

}  // namespace

PayloadTypeSet parse_payload_types(std::string_view list) {
  PayloadTypeSet payload_types;
  for (const absl::string_view item : absl::StrSplit(std::string(list), ',')) {
    unsigned payload_type = 0;
    if (!absl::SimpleAtoi(item, &payload_type) || payload_type >= payload_types.size() || is_rtcp_type(payload_type)) {
      throw InputError("--audio-payload-types: \"" + std::string(item) +
                       "\" is not a number from 0 to 63 or 96 to 127; expected a list such as 111,63");
    }
    payload_types.set(payload_type);
  }
  return payload_types;
}

std::optional<Layer> WebRtcBundle::classify_datagram(Instant now, const SocketAddress& source, Bytes datagram) {
  if (datagram.size() < kMinDatagramSize) return std::nullopt;
  if (is_stun(datagram) && now - endpoint_receive_time_ >= kEndpointTimeout) endpoint_ = source;
  if (endpoint_ != source) return std::nullopt;
  endpoint_receive_time_ = now;
  const std::optional<Layer> layer = select_layer(now, datagram);
  if (layer == Layer::kAudio)
    audio_busy_time_ = std::clamp(audio_busy_time_, now, now + 2 * kMaxRtcpBacklog) + kAudioLayerInterval;
  return layer;
}

std::optional<Layer> WebRtcBundle::select_layer(Instant now, Bytes datagram) const {
  // The session depends on these, so they travel with audio, which is shed last.
  if (is_stun(datagram) || is_dtls(datagram)) return Layer::kAudio;
  if (!is_rtp_or_rtcp(datagram)) return std::nullopt;
  const unsigned payload_type = datagram[1] & 0x7f;
  // Under loss, the feedback on video alone exceeds what audio leaves of its layer's packet rate.
  if (is_rtcp_type(payload_type)) return audio_busy_time_ - now < kMaxRtcpBacklog ? Layer::kAudio : Layer::kVideo0;
  return audio_payload_types_[payload_type] ? Layer::kAudio : Layer::kVideo0;
}

}  // namespace wovenline
