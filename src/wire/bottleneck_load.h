#pragma once

#include "common/units.h"
#include "wire/message_fields.h"

namespace wovenline {

// A quarter of the deadline.
inline constexpr Duration kLongQueueDelay = 100ms;

// The load and capacity of a bottleneck, as routing needs them.
struct BottleneckLoad {
  // After random loss. Zero while no bottleneck is known.
  DataRate capacity;
  // Offered, without retransmissions: original audio, and all media with the headers and copies that it needs.
  DataRate audio_rate;
  DataRate media_rate;
  // It can be known before the capacity.
  Duration queue_delay{};
  // False if other trunks of the region pair have been measured not to cross the bottleneck.
  bool is_shared = true;

  bool operator==(const BottleneckLoad&) const = default;
  auto tie_fields() {
    return std::tuple(field<1>(capacity), field<2>(audio_rate), field<3>(media_rate),
                      field<4, AsMilliseconds>(queue_delay), field<5>(is_shared));
  }
};

}  // namespace wovenline
