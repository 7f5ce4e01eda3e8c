#include "flow/rtp_stream_table.h"

#include <algorithm>
#include <utility>

namespace wovenline {
namespace {

constexpr size_t kRtpHeaderSize = 12;
// Two tracks of three simulcast layers with their retransmissions, and audio. A further stream replaces the one that
// has been silent the longest.
constexpr size_t kMaxStreamCount = 16;
// Over two intervals of Opus's discontinuous transmission.
constexpr Duration kStreamTimeout = 1s;
// A telephone event (RFC 4733) or comfort noise, with header extensions and the tag of SRTP.
constexpr size_t kMaxEventSize = 96;
constexpr uint8_t kMinStepCount = 4;

// Up to 20 ms at 48 kHz, or 40 ms. Whole milliseconds at 90 kHz may be video, as are 60 ms at 48 kHz.
bool is_audio_step(uint32_t step) { return (step <= 960 || step == 1920) && step % 40 == 0 && step % 90 != 0; }

}  // namespace

void RtpStreamTable::RtpStream::record_packet(uint16_t new_sequence, uint32_t new_timestamp) {
  const bool is_next = static_cast<uint16_t>(new_sequence - std::exchange(sequence, new_sequence)) == 1;
  const uint32_t step = new_timestamp - std::exchange(timestamp, new_timestamp);
  const bool repeats_step = std::exchange(timestamp_step, step) == step;
  if (clock == Clock::kAudio) return;
  audio_step_count = is_next && repeats_step && is_audio_step(step) ? audio_step_count + 1 : 0;
  if (audio_step_count == kMinStepCount) clock = Clock::kAudio;
  if (clock != Clock::kUnknown) return;
  // Whole milliseconds at 90 kHz, and no whole frames of audio. A retransmission can step back.
  const auto signed_step = static_cast<int32_t>(step);
  if (signed_step % 30 != 0) video_step_count = 0;
  if (signed_step % 90 == 0 && signed_step % 40 != 0 && ++video_step_count == kMinStepCount) clock = Clock::kVideo;
}

bool RtpStreamTable::classify_packet(Instant now, Bytes packet) {
  const unsigned payload_type = get_payload_type(packet);
  if (packet.size() < kRtpHeaderSize) return audio_payload_types_.has_type(payload_type);
  ByteReader reader(packet.subspan(2));
  const uint16_t sequence = __builtin_bswap16(reader.read<uint16_t>());
  const uint32_t timestamp = __builtin_bswap32(reader.read<uint32_t>());
  RtpStream& stream = find_or_add_stream(reader.read<uint32_t>(), payload_type);
  stream.packet_time = now;
  stream.record_packet(sequence, timestamp);
  stream.is_audio = is_audio_stream(now, stream);
  // Events have a payload type of their own, and the SSRC of the audio.
  const auto is_audio_of_source = [&](const RtpStream& other) { return other.ssrc == stream.ssrc && other.is_audio; };
  return stream.is_audio || (packet.size() <= kMaxEventSize && std::ranges::any_of(streams_, is_audio_of_source));
}

bool RtpStreamTable::is_only_padding(Bytes packet) const {
  if (!has_rtp_padding(packet) || packet.size() < kRtpHeaderSize) return false;
  ByteReader reader(packet.subspan(4));
  const uint32_t timestamp = __builtin_bswap32(reader.read<uint32_t>());
  const auto ssrc = reader.read<uint32_t>();
  return std::ranges::any_of(
      streams_, [&](const RtpStream& stream) { return stream.ssrc == ssrc && stream.timestamp == timestamp; });
}

RtpStreamTable::RtpStream& RtpStreamTable::find_or_add_stream(uint32_t ssrc, unsigned payload_type) {
  for (RtpStream& stream : streams_) {
    if (stream.ssrc == ssrc && stream.payload_type == payload_type) return stream;
  }
  if (streams_.size() == kMaxStreamCount)
    streams_.erase(std::ranges::min_element(streams_, {}, &RtpStream::packet_time));
  return streams_.emplace_back(RtpStream{.ssrc = ssrc, .payload_type = payload_type});
}

bool RtpStreamTable::is_audio_stream(Instant now, const RtpStream& stream) const {
  const bool is_listed = audio_payload_types_.has_type(stream.payload_type);
  if (stream.clock == Clock::kVideo) return false;
  if (is_listed == (stream.clock == Clock::kAudio)) return is_listed;
  // The list and the clock disagree, or the clock is unknown. The stream is audio unless another source provides that.
  return std::ranges::none_of(streams_, [&](const RtpStream& other) {
    return other.clock == Clock::kAudio && other.is_audio && now - other.packet_time < kStreamTimeout &&
           other.ssrc != stream.ssrc && other.payload_type != stream.payload_type;
  });
}

}  // namespace wovenline
