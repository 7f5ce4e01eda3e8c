#pragma once

#include <opus.h>

#include <map>
#include <memory>
#include <mutex>

#include "media_packet.h"

namespace softphone {

// How much audio the speaker takes at a time.
inline constexpr Duration kPlayoutInterval = 10ms;

struct AudioStatistics {
  // Since the first packet was played.
  Duration played_time{};
  Duration concealed_time{};
  int64_t played_packet_count = 0;
  // From capture to playout. It includes the offset between the two clocks.
  Duration playout_delay_sum{};
};

// An adaptive jitter buffer with an Opus decoder. It conceals while the next packet is missing, still plays that packet
// if it comes before a later one is due, and approaches its target delay by time stretching. Thread-safe.
class AudioReceiver {
 public:
  AudioReceiver();

  void insert_packet(Duration now, MediaPacket packet);
  // Returns kPlayoutInterval of audio.
  Samples read_samples(Duration now);
  // The local time at which media should be played, minus its capture_time. nullopt until a packet has arrived.
  std::optional<Duration> get_target_delay() const;
  // Returns the figures since the last call.
  AudioStatistics take_statistics();

 private:
  void update_target_delay(Duration now, Duration transit_time);
  bool is_first_packet_due(Duration playout_time) const;
  Samples decode_first_packet(Duration playout_time);
  Samples conceal_audio();

  mutable std::mutex mutex_;
  std::unique_ptr<OpusDecoder, decltype(&opus_decoder_destroy)> decoder_;
  // By capture time.
  std::map<Duration, ByteVector> packets_;
  // The longest transit time of each recent interval, by the interval's index.
  std::map<int64_t, Duration> transit_peaks_;
  ClockChangeDetector clock_change_;
  std::optional<Duration> target_delay_;
  std::optional<Duration> last_capture_time_;
  Duration concealed_since_last_packet_{};
  Samples decoded_samples_;
  AudioStatistics statistics_;
};

}  // namespace softphone
