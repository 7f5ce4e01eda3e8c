// Identifiers of relays, calls and media layers.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

namespace wovenline {

// Unique in a mesh and set in the relay's configuration.
using RelayId = uint16_t;
inline constexpr RelayId kNoRelay = 0;

// The random internal ID of one admission. It is unrelated to the call_id of the control API.
using CallId = uint64_t;

// Names the clock that a time was read from. Times on different scales cannot be compared.
using TimeScaleId = uint32_t;
// UTC, as far as kernels vouch for it.
inline constexpr TimeScaleId kMeshScale = 0;
// An estimate, by which a packet is scheduled and opened but never proven to be in time.
inline constexpr TimeScaleId kUnprovenScale = 1;

// Every other ID names a clock that a caller offers to its peer.
constexpr TimeScaleId to_offered_scale(uint64_t random_bits) { return random_bits % (UINT32_MAX - 1) + 2; }

// 0 or 1, in the order of the admission request. A flow is named by its sending participant.
using ParticipantIndex = uint8_t;

enum class Layer : uint8_t { kAudio, kVideo0, kVideo1, kVideo2 };
inline constexpr size_t kLayerCount = 4;
inline constexpr std::array<Layer, kLayerCount> kAllLayers{Layer::kAudio, Layer::kVideo0, Layer::kVideo1,
                                                           Layer::kVideo2};

inline constexpr size_t kMaxPayloadSize = 1500;

constexpr size_t to_index(Layer layer) { return static_cast<size_t>(layer); }

constexpr std::string_view get_layer_name(Layer layer) {
  constexpr std::array<std::string_view, kLayerCount> kNames{"audio", "video0", "video1", "video2"};
  return kNames[to_index(layer)];
}

constexpr std::optional<Layer> parse_layer(std::string_view name) {
  for (Layer layer : kAllLayers) {
    if (get_layer_name(layer) == name) return layer;
  }
  return std::nullopt;
}

}  // namespace wovenline
