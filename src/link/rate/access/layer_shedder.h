#pragma once

#include <array>
#include <optional>

#include "common/ids.h"
#include "common/units.h"

namespace wovenline {

// Decides how many layers of one flow fit a rate. For each video layer it keeps the backlog that this layer and those
// below it would have at that rate. A layer is shed when its backlog would miss the deadline and keeps growing, so a
// key frame or a brief dip of the rate sheds nothing, and an encoder that follows the rate keeps its layer.
class LayerShedder {
 public:
  // Call for shed layers too.
  void record_offered_bytes(Layer layer, size_t size);
  // video_rate is what all video layers together may use, or nullopt without a limit.
  void update_backlogs(Instant now, std::optional<DataRate> video_rate);
  // Counted from audio, which is never shed.
  uint8_t get_layer_count() const { return layer_count_; }

 private:
  struct Backlog {
    size_t new_bytes = 0;
    // Each byte counts at the rate of its own time, so a fall of the rate does not lengthen it.
    Duration duration{};
    // Since when duration has exceeded the deadline, or kNever, and its peak while that could be one frame.
    Instant excess_start_time = kNever;
    Duration frame_duration{};

    // Returns whether the layer must be shed.
    bool detect_overload(Instant now);
  };

  // By layer; that of audio stays empty.
  std::array<Backlog, kLayerCount> backlogs_{};
  Instant update_time_ = kDistantPast;
  uint8_t layer_count_ = kLayerCount;
};

}  // namespace wovenline
