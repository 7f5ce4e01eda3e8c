#pragma once

#include <span>

#include "lab/checker/run_record.h"
#include "lab/workload/payload.h"

namespace wovenline {

// The decoder of one video layer with key_frames_on_demand: after an incomplete frame it requests key frames until
// one starts.
class KeyFrameRequester {
 public:
  // arrivals is the layer's log, and includes packet. Returns whether to request a key frame now.
  bool handle_packet(Duration now, const PacketIdentity& packet, std::span<const Arrival> arrivals);

 private:
  // Every packet from the last key frame up to this one has arrived.
  size_t first_missing_sequence_ = 0;
  // When a packet after first_missing_sequence_ first arrived.
  std::optional<Duration> gap_time_;
  Duration next_request_time_ = Duration::min();
};

}  // namespace wovenline
