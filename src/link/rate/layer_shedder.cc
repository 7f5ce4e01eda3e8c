#include "link/rate/layer_shedder.h"

#include <algorithm>
#include <utility>

namespace wovenline {
namespace {

// The backlogs at which a layer is shed and restored, as times at the video rate.
constexpr Duration kShedBacklog = kDeliveryDeadline;
constexpr Duration kRestoreBacklog = 150ms;

}  // namespace

void LayerShedder::record_offered_bytes(Layer layer, size_t size) {
  if (layer == Layer::kAudio) return;
  for (size_t index = to_index(layer); index < kLayerCount; ++index) backlog_bytes_[index] += static_cast<double>(size);
}

void LayerShedder::update_backlogs(Instant now, std::optional<DataRate> video_rate) {
  const Duration elapsed = now - std::exchange(update_time_, now);
  const uint8_t previous_count = std::exchange(layer_count_, kLayerCount);
  if (!video_rate) return backlog_bytes_.fill(0);
  for (uint8_t index = kLayerCount - 1; index > 0; --index) {
    double& backlog = backlog_bytes_[index];
    backlog = std::max(backlog - video_rate->get_bytes_in(elapsed), 0.0);
    if (backlog >= video_rate->get_bytes_in(index < previous_count ? kShedBacklog : kRestoreBacklog))
      layer_count_ = index;
    backlog = std::min(backlog, video_rate->get_bytes_in(kShedBacklog));
  }
}

}  // namespace wovenline
