#pragma once

#include <algorithm>
#include <array>

#include "common/ids.h"
#include "wire/message_fields.h"

namespace wovenline {

// Load reports and the HTTP API count packets in 64 bits.
inline std::array<uint64_t, kLayerCount> widen_counts(const std::array<uint32_t, kLayerCount>& counts) {
  std::array<uint64_t, kLayerCount> wide_counts{};
  std::copy(counts.begin(), counts.end(), wide_counts.begin());
  return wide_counts;
}

// What one participant received, counted since its SDK started.
struct ReceptionCounts {
  std::array<uint32_t, kLayerCount> expected_packets{};
  std::array<uint32_t, kLayerCount> on_time_packets{};
  // The part of expected_packets that the sender has not confirmed, as during an outage. The rest never decreases.
  std::array<uint32_t, kLayerCount> estimated_packets{};
  uint32_t longest_audio_gap_ms = 0;
  // Spans of 5 s with under 98% of audio on time.
  uint32_t bad_window_count = 0;
  // Spans of over 500 ms in which video was sent and no frame was decodable, and their sum.
  uint32_t video_freeze_count = 0;
  uint32_t video_freeze_ms = 0;
  // Video was lost whose key frames the application does not mark, or is taken to be lost in an outage.
  bool are_freezes_estimated = false;
  uint32_t failover_count = 0;
  // The part of failover_count that started the instance, as for a TURN client, and not a further session of it.
  uint32_t takeover_count = 0;
  // How many instances of the peer were heard after the first.
  uint32_t peer_restart_count = 0;
  // The instance has stopped, and these are its last counts.
  bool is_final = false;

  bool operator==(const ReceptionCounts&) const = default;
  auto tie_fields() {
    return std::tuple(field<1>(expected_packets), field<2>(on_time_packets), field<3>(longest_audio_gap_ms),
                      field<4>(bad_window_count), field<5>(video_freeze_count), field<6>(failover_count),
                      field<7>(is_final), field<8>(estimated_packets), field<9>(video_freeze_ms),
                      field<10>(are_freezes_estimated), field<11>(peer_restart_count), field<12>(takeover_count));
  }
};

}  // namespace wovenline
