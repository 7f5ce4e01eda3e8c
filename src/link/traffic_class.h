#pragma once

#include <optional>

#include "wire/priority.h"

namespace wovenline {

// In scheduling order. The media classes follow the order of Layer.
enum class TrafficClass : uint8_t { kControl, kAudio, kVideo0, kVideo1, kVideo2 };
inline constexpr size_t kTrafficClassCount = 5;

constexpr TrafficClass get_traffic_class(std::optional<Priority> priority) {
  return priority ? static_cast<TrafficClass>(to_index(get_priority_layer(*priority)) + 1) : TrafficClass::kControl;
}
constexpr bool is_video(TrafficClass traffic_class) { return traffic_class >= TrafficClass::kVideo0; }

}  // namespace wovenline
