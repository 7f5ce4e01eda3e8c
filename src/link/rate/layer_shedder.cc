#include "link/rate/layer_shedder.h"

#include <algorithm>
#include <utility>

namespace wovenline {
namespace {

// The backlogs at which a layer is shed and restored, as times at the video rate.
constexpr Duration kShedBacklog = kDeliveryDeadline;
constexpr Duration kRestoreBacklog = 150ms;
// One key frame may take a deadline of the whole link, of which video has as little as 40%.
constexpr Duration kMaxFrameBacklog = 1s;
// The rest of that frame reaches a relay within this time. Growth by more than an ordinary frame then is overload.
constexpr Duration kFrameArrivalTime = 150ms;
constexpr Duration kMaxBacklogGrowth = 70ms;

}  // namespace

void LayerShedder::record_offered_bytes(Layer layer, size_t size) {
  if (layer == Layer::kAudio) return;
  for (size_t index = to_index(layer); index < kLayerCount; ++index) backlogs_[index].size += static_cast<double>(size);
}

void LayerShedder::update_backlogs(Instant now, std::optional<DataRate> video_rate) {
  const Duration elapsed = now - std::exchange(update_time_, now);
  const uint8_t previous_count = std::exchange(layer_count_, kLayerCount);
  if (!video_rate) return backlogs_.fill({});
  for (uint8_t index = kLayerCount - 1; index > 0; --index) {
    Backlog& backlog = backlogs_[index];
    backlog.size = std::max(backlog.size - video_rate->get_bytes_in(elapsed), 0.0);
    if (index < previous_count ? backlog.detect_overload(now, *video_rate)
                               : backlog.size >= video_rate->get_bytes_in(kRestoreBacklog)) {
      layer_count_ = index;
      backlog = {.size = std::min(backlog.size, video_rate->get_bytes_in(kShedBacklog))};
    }
  }
}

bool LayerShedder::Backlog::detect_overload(Instant now, DataRate video_rate) {
  if (size < video_rate.get_bytes_in(kShedBacklog)) {
    *this = {.size = size};
    return false;
  }
  excess_start_time = std::min(excess_start_time, now);
  if (now - excess_start_time <= kFrameArrivalTime) frame_size = std::max(frame_size, size);
  return size >=
         std::min(frame_size + video_rate.get_bytes_in(kMaxBacklogGrowth), video_rate.get_bytes_in(kMaxFrameBacklog));
}

}  // namespace wovenline
