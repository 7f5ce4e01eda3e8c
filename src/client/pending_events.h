// The events that the application has not read yet. Events of one kind are merged, so they need no queue.
#pragma once

#include <bit>
#include <optional>
#include <utility>

#include "client/client_types.h"

namespace wovenline {

struct PendingEvents {
  bool has_status_event = false;
  bool has_target_event = false;
  // Bit to_index(layer) is set for each layer that needs a key frame.
  unsigned key_frame_mask = 0;

  std::optional<ClientEvent> pop_event() {
    if (std::exchange(has_status_event, false)) return ClientEvent{ClientEvent::Type::kStatusChanged};
    if (std::exchange(has_target_event, false)) return ClientEvent{ClientEvent::Type::kTargetChanged};
    if (key_frame_mask == 0) return std::nullopt;
    const auto layer = static_cast<Layer>(std::countr_zero(key_frame_mask));
    key_frame_mask &= key_frame_mask - 1;
    return ClientEvent{ClientEvent::Type::kKeyFrameRequested, layer};
  }
};

}  // namespace wovenline
