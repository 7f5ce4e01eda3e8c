// Tells the audio streams of one WebRTC endpoint from its video streams. Payload types are negotiated, and one client's
// audio type is another's video type, so a list of them is only the first evidence.
#pragma once

#include <vector>

#include "common/bytes.h"
#include "common/units.h"
#include "wire/payload_types.h"

namespace wovenline {

constexpr unsigned get_payload_type(Bytes datagram) { return datagram[1] & 0x7f; }
constexpr bool has_rtp_padding(Bytes packet) { return (packet[0] & 0x20) != 0; }

class RtpStreamTable {
 public:
  explicit RtpStreamTable(const PayloadTypeSet& audio_payload_types) : audio_payload_types_(audio_payload_types) {}

  // Returns whether packet, which is RTP and has at least two bytes, is audio.
  bool classify_packet(Instant now, Bytes packet);
  // Whether that packet, before classify_packet, has only padding: it repeats the timestamp of its stream.
  bool is_only_padding(Bytes packet) const;

 private:
  // What the steps of a stream's timestamps have shown. Video has a clock of 90 kHz, and audio one of at most 48 kHz.
  enum class Clock : uint8_t { kUnknown, kAudio, kVideo };

  // The packets of one SSRC and payload type.
  struct RtpStream {
    void record_packet(uint16_t new_sequence, uint32_t new_timestamp);

    uint32_t ssrc = 0;
    unsigned payload_type = 0;
    Instant packet_time;
    uint32_t timestamp = 0;
    uint16_t sequence = 0;
    uint32_t timestamp_step = 0;
    uint8_t audio_step_count = 0;
    uint8_t video_step_count = 0;
    Clock clock = Clock::kUnknown;
    bool is_audio = false;
  };

  RtpStream& find_or_add_stream(uint32_t ssrc, unsigned payload_type);
  bool is_audio_stream(Instant now, const RtpStream& stream) const;

  PayloadTypeSet audio_payload_types_;
  std::vector<RtpStream> streams_;
};

}  // namespace wovenline
