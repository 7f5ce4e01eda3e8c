#include "link/rate/access/layer_shedder.h"

#include <algorithm>
#include <utility>

namespace wovenline {
namespace {

// The backlogs at which a layer is shed and restored.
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
  for (size_t index = to_index(layer); index < kLayerCount; ++index) backlogs_[index].new_bytes += size;
}

void LayerShedder::update_backlogs(Instant now, std::optional<DataRate> video_rate) {
  const Duration elapsed = now - std::exchange(update_time_, now);
  const uint8_t previous_count = std::exchange(layer_count_, video_rate == DataRate() ? 1 : kLayerCount);
  if (video_rate <= DataRate()) return backlogs_.fill({});
  for (uint8_t index = kLayerCount - 1; index > 0; --index) {
    Backlog& backlog = backlogs_[index];
    const Duration added_duration = video_rate->get_time_for(static_cast<double>(std::exchange(backlog.new_bytes, 0)));
    backlog.duration = std::max(backlog.duration + added_duration - elapsed, 0us);
    if (index < previous_count ? backlog.detect_overload(now) : backlog.duration >= kRestoreBacklog) {
      layer_count_ = index;
      backlog = {.duration = std::min(backlog.duration, kShedBacklog)};
    }
  }
}

bool LayerShedder::Backlog::detect_overload(Instant now) {
  if (duration < kShedBacklog) {
    *this = {.duration = duration};
    return false;
  }
  excess_start_time = std::min(excess_start_time, now);
  if (now - excess_start_time <= kFrameArrivalTime) frame_duration = std::max(frame_duration, duration);
  return duration >= std::min(frame_duration + kMaxBacklogGrowth, kMaxFrameBacklog);
}

}  // namespace wovenline
