// The softphone's media formats, and the header of its payloads. The SDK carries any bytes; an app may use RTP instead.
#pragma once

#include <bit>
#include <chrono>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <utility>
#include <vector>

namespace softphone {

using namespace std::chrono_literals;
using Duration = std::chrono::microseconds;
using ByteVector = std::vector<uint8_t>;
using Samples = std::vector<int16_t>;

// Audio is mono.
inline constexpr int kSampleRate = 48'000;
inline constexpr Duration kAudioFrameDuration = 20ms;
inline constexpr int kVideoFrameRate = 30;
inline constexpr Duration kVideoFrameDuration = Duration{1s} / kVideoFrameRate;

constexpr int to_sample_count(Duration duration) { return static_cast<int>(duration * kSampleRate / 1s); }
constexpr Duration to_duration(size_t sample_count) {
  return Duration{1s} * static_cast<int64_t>(sample_count) / kSampleRate;
}

// Planar YUV 4:2:0.
struct Picture {
  unsigned width = 0;
  unsigned height = 0;
  ByteVector pixels;
};

// Notices that the sender's clock has changed, as when the peer continues the call on another device.
class ClockChangeDetector {
 public:
  // transit_time is a packet's arrival time minus its capture time.
  bool detect_change(Duration transit_time) {
    const std::optional<Duration> previous = std::exchange(transit_time_, transit_time);
    return previous && std::chrono::abs(transit_time - *previous) > kMaxTransitChange;
  }

 private:
  // The SDK delivers nothing that is older than 400 ms.
  static constexpr Duration kMaxTransitChange = 500ms;

  std::optional<Duration> transit_time_;
};

struct PacketHeader {
  // Of the end of the frame, on the sender's clock.
  Duration capture_time{};
  // Counts the frames that the encoder has produced.
  uint32_t frame_number = 0;
  uint16_t packet_index = 0;
  uint16_t packet_count = 1;
};
static_assert(sizeof(PacketHeader) == 16 && std::endian::native == std::endian::little);

struct MediaPacket {
  PacketHeader header;
  ByteVector payload;
};

inline ByteVector encode_packet(const PacketHeader& header, std::span<const uint8_t> payload) {
  ByteVector bytes(sizeof header + payload.size());
  std::memcpy(bytes.data(), &header, sizeof header);
  std::copy(payload.begin(), payload.end(), bytes.begin() + sizeof header);
  return bytes;
}

// Returns nullopt if bytes has no payload, or capture_time or packet_index is out of range.
inline std::optional<MediaPacket> decode_packet(std::span<const uint8_t> bytes) {
  PacketHeader header;
  if (bytes.size() <= sizeof header) return std::nullopt;
  std::memcpy(&header, bytes.data(), sizeof header);
  if (header.capture_time < 0us || header.capture_time > std::chrono::years(1000) ||
      header.packet_index >= header.packet_count)
    return std::nullopt;
  return MediaPacket{header, {bytes.begin() + sizeof header, bytes.end()}};
}

}  // namespace softphone
