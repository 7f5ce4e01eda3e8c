#include "flow/bundle_classifier.h"

#include <algorithm>

#include "wire/turn_framing.h"

namespace wovenline {
namespace {

// 110 packets a second and 1.1 times the admitted rate, of the 125 and 1.25 that a policer tolerates.
constexpr Duration kAudioLayerInterval = 9090us;
constexpr double kAudioRateFactor = 1.1;
// A third of the burst that a policer tolerates. Under loss, the feedback on video alone exceeds what audio leaves.
constexpr Duration kMaxRtcpBacklog = 200ms;
// Holds a flight of the handshake. A busy data channel exceeds it.
constexpr Duration kMaxDtlsBacklog = 400ms;
// A voice call has little RTCP, and no other layer for it. The checks and the handshake of its start must leave it
// room.
constexpr Duration kMaxVoiceRtcpBacklog = 550ms;
// Under loss, libwebrtc's bandwidth estimation pads an audio stream beyond any admitted rate.
constexpr Duration kMaxPaddingBacklog = 500ms;
// Without loss it sends one such packet in 2 s. That passes a larger backlog too, which RTCP can keep for good.
constexpr Duration kMinSparsePaddingInterval = 500ms;
// RTCP could keep the backlog above kMaxDtlsBacklog for good. In a voice call DTLS may then still use this share of the
// time, which is about what audio of 100 packets a second leaves.
constexpr int kReservedDtlsPercent = 8;
constexpr Duration kMaxReservedDtlsBacklog = 1s;
// Beyond this the policer drops audio, which therefore takes no room.
constexpr Duration kMaxBacklog = 600ms;

}  // namespace

Layer BundleClassifier::select_layer(Instant now, Bytes datagram, uint32_t audio_kbit_s, bool admits_video) {
  const bool fits_layer = is_audio(now, datagram, admits_video);
  if (!fits_layer && (admits_video || !is_dtls(datagram) || !has_reserved_room(now))) return Layer::kVideo0;
  const DataRate rate = DataRate::from_kbit_s(audio_kbit_s * kAudioRateFactor);
  const Duration duration = std::max(kAudioLayerInterval, audio_kbit_s > 0 ? rate.get_time_for(datagram.size()) : 0us);
  if (!fits_layer) reserve_busy_time_ = std::max(reserve_busy_time_, now) + duration * 100 / kReservedDtlsPercent;
  audio_busy_time_ = std::clamp(audio_busy_time_, now, now + kMaxBacklog) + duration;
  return Layer::kAudio;
}

bool BundleClassifier::has_reserved_room(Instant now) const {
  return audio_busy_time_ < now + kMaxBacklog && reserve_busy_time_ < now + kMaxReservedDtlsBacklog;
}

bool BundleClassifier::is_audio(Instant now, Bytes datagram, bool admits_video) {
  if (is_rtp(datagram)) {
    const bool is_excess = audio_busy_time_ - now >= kMaxPaddingBacklog && streams_.is_only_padding(datagram);
    if (!streams_.classify_packet(now, datagram)) return false;
    if (!is_excess) return true;
    if (now - excess_padding_time_ < kMinSparsePaddingInterval) return false;
    excess_padding_time_ = now;
    return true;
  }
  const Duration max_rtcp_backlog = admits_video ? kMaxRtcpBacklog : kMaxVoiceRtcpBacklog;
  return is_stun(datagram) || audio_busy_time_ - now < (is_dtls(datagram) ? kMaxDtlsBacklog : max_rtcp_backlog);
}

}  // namespace wovenline
