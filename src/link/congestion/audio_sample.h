#pragma once

#include <algorithm>

#include "link/congestion/audio_report.h"

namespace wovenline {

// Audio fits only if this multiple of its rate arrives, which covers headers and control messages.
inline constexpr double kAudioHeaderFactor = 1.1;
// Below this multiple, a link has no room for video, nor for much repair.
inline constexpr double kNearlyFullFactor = 1.5;

// The summed reports of a region pair over a period.
struct AudioSample {
  AudioSample() = default;
  AudioSample(const AudioReport& report, Duration period);

  // later follows this sample in time.
  AudioSample& operator+=(const AudioSample& later);
  // For exponentially weighted sums.
  void scale_by(double factor);

  DataRate get_audio_rate() const { return DataRate::from_bytes(audio_bytes, duration); }
  DataRate get_send_rate() const { return DataRate::from_bytes(sent_bytes, duration); }
  DataRate get_delivered_rate() const { return DataRate::from_bytes(delivered_bytes, duration); }
  double get_loss_fraction() const { return lost_bytes / std::max(sent_bytes, 1.0); }
  // By tolerance and more than chance.
  bool has_more_loss_than(double loss_fraction, double tolerance) const;
  // The path, not the senders, lets less than the audio arrive.
  bool has_deficit() const;

  Duration duration{};
  double audio_bytes = 0;
  double sent_bytes = 0;
  double delivered_bytes = 0;
  double lost_bytes = 0;
  double datagram_count = 0;
  // The mean.
  Duration queue_delay{};
  bool is_congested = false;
};

}  // namespace wovenline
