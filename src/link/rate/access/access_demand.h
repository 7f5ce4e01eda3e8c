#pragma once

#include "link/rate/access/speech_rate_meter.h"

namespace wovenline {

// Offered bytes per payload byte of video: the seal, and the headers of packet, chunk and datagram.
inline constexpr double kVideoHeaderFactor = 1.08;
// This many redundant bytes per byte of audio take precedence over video.
inline constexpr double kReservedRedundancyRatio = 1.3;

// What the call would send without a limit, in IP bytes.
struct AccessDemand {
  // The messages of original audio.
  DataRate audio_rate;
  // Original audio with its retransmissions, headers, acknowledgements and control messages.
  DataRate essential_rate;
  // The same while the caller speaks, if its audio pauses.
  DataRate speech_rate;
  // The redundancy of audio that takes precedence over video, and all that the repair policy asks for.
  DataRate reserved_redundancy_rate;
  DataRate redundancy_rate;
  // Of all video, and of the layers that are being sent.
  DataRate video_rate;
  DataRate carried_video_rate;
  // IP bytes per offered byte of video, with its repair.
  double video_overhead_factor = 1;
  // See AccessPolicy::set_adaptive_encoder.
  bool has_adaptive_encoder = false;

  // Whether the link carries more video than audio.
  bool has_video() const { return carried_video_rate > audio_rate; }
  bool has_adaptive_video() const { return has_adaptive_encoder && carried_video_rate > DataRate(); }
  DataRate get_protected_audio_rate() const { return essential_rate + reserved_redundancy_rate; }
  DataRate get_used_rate() const { return get_protected_audio_rate() + carried_video_rate; }
  DataRate get_total_rate() const { return essential_rate + redundancy_rate + video_rate; }
};

// Averages what a link is offered.
class AccessDemandMeter {
 public:
  explicit AccessDemandMeter(Instant now) : interval_start_time_(now) {}

  void record_audio(size_t size) { audio_.pending_bytes += static_cast<double>(size); }
  void record_video(size_t size, bool is_carried);
  void record_redundancy(double size) { redundancy_.pending_bytes += size; }
  void set_adaptive_encoder(bool is_adaptive) { demand_.has_adaptive_encoder = is_adaptive; }
  // admitted_video_rate is in payload bytes. Returns the length of the interval that has just ended, or zero.
  Duration update_demand(Instant now, DataRate admitted_video_rate, double loss_fraction);
  const AccessDemand& get_demand() const { return demand_; }

 private:
  // A mean over about a second.
  struct RateAverage {
    double pending_bytes = 0;
    DataRate rate;
    Duration averaged_time{};
    void finish_interval(Duration elapsed);
  };

  AccessDemand demand_;
  RateAverage audio_;
  SpeechRateMeter speech_;
  RateAverage redundancy_;
  RateAverage video_;
  RateAverage carried_video_;
  Instant interval_start_time_;
};

}  // namespace wovenline
