// Sorts the datagrams of one WebRTC bundle into layers by their clear headers.
#pragma once

#include "common/bytes.h"
#include "common/ids.h"
#include "common/units.h"
#include "flow/rtp_stream_table.h"

namespace wovenline {

// The ranges of the first byte are those of RFC 7983.
constexpr bool is_dtls(Bytes datagram) { return !datagram.empty() && datagram[0] >= 20 && datagram[0] <= 63; }
constexpr bool is_rtp_or_rtcp(Bytes datagram) { return datagram.size() >= 2 && datagram[0] >> 6 == 2; }
constexpr bool is_rtp(Bytes datagram) { return is_rtp_or_rtcp(datagram) && !is_rtcp_type(get_payload_type(datagram)); }

class BundleClassifier {
 public:
  explicit BundleClassifier(const PayloadTypeSet& audio_payload_types) : streams_(audio_payload_types) {}

  // RTP is audio or video0 by its stream. The session depends on the rest, so that travels with audio, which is
  // shed last, as far as audio leaves room. So does the padding of audio. audio_kbit_s is the admitted rate, or 0 if it
  // is unknown. Unless admits_video, whatever is not audio will be dropped.
  Layer select_layer(Instant now, Bytes datagram, uint32_t audio_kbit_s, bool admits_video = true);

 private:
  bool is_audio(Instant now, Bytes datagram, bool admits_video);
  bool has_reserved_room(Instant now) const;

  RtpStreamTable streams_;
  // When the packets of the audio layer so far would have been sent, at the highest rate.
  Instant audio_busy_time_ = kDistantPast;
  // The same for the DTLS records that have used the reserved share of a voice call.
  Instant reserve_busy_time_ = kDistantPast;
  // Of the last padding that has passed a full backlog.
  Instant excess_padding_time_ = kDistantPast;
};

}  // namespace wovenline
