// Turns the rate that the path has left for video into the target of the application's encoders.
#pragma once

#include "client/client_types.h"
#include "link/rate/layer_shedder.h"
#include "wire/ticket.h"

namespace wovenline {

struct VideoLimits {
  // How many layers, counted from audio, the mesh and the uplink accept.
  uint8_t layer_count = kLayerCount;
  // The payload rate that both access links have left for video, or nullopt without a limit.
  std::optional<DataRate> rate;
};

// A layer stays active below its admitted rate for as long as its encoder keeps within the target. One that does not is
// stopped until its admitted rate fits, and gets another trial after a delay that grows each time.
class VideoAllocator {
 public:
  // Call for the frames of inactive layers too.
  void record_offered_bytes(Layer layer, size_t size) { shedder_.record_offered_bytes(layer, size); }
  // rates_kbit_s is zero for a layer that is paused or not admitted.
  SendTarget update_target(Instant now, const LayerRates& rates_kbit_s, const VideoLimits& limits);

 private:
  LayerShedder shedder_;
  uint8_t layer_count_ = kLayerCount;
  Instant stop_time_ = kDistantPast;
  Duration trial_delay_{};
};

}  // namespace wovenline
