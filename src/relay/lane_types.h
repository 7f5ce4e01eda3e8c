#pragma once

#include <array>
#include <bit>
#include <bitset>
#include <map>

#include "relay/lane_path_selector.h"
#include "relay/relay_config.h"
#include "wire/message_fields.h"
#include "wire/relay_contact.h"

namespace wovenline {

using WorkerMask = std::bitset<kMaxWorkerCount>;

// A set of the lanes of one trunk, with one bit for each index.
using LaneMask = uint64_t;
inline constexpr size_t kMaxLanesPerTrunk = 64;
static_assert(kMaxLanesPerTrunk >= kMaxWorkerCount);
constexpr LaneMask get_lane_bit(size_t lane_index) { return LaneMask{1} << lane_index % kMaxLanesPerTrunk; }

// The index of a lane for each equal share of a trunk's traffic.
using LaneSlots = InlineVector<uint8_t, kMaxLanesPerTrunk>;

// The index of the worker of each lane of one trunk.
using LaneWorkers = std::array<uint8_t, kMaxLanesPerTrunk>;

inline LaneSlots list_lanes(LaneMask lanes) {
  LaneSlots indexes;
  for (; lanes != 0; lanes &= lanes - 1) indexes.push_back(std::countr_zero(lanes));
  return indexes;
}

struct LaneKey {
  RelayId neighbour = kNoRelay;
  uint8_t lane_index = 0;

  bool operator==(const LaneKey&) const = default;
  auto operator<=>(const LaneKey&) const = default;
  uint32_t to_integer() const { return uint32_t{neighbour} << 8 | lane_index; }
  static LaneKey from_integer(uint32_t value) {
    return {static_cast<RelayId>(value >> 8), static_cast<uint8_t>(value)};
  }
  auto tie_fields() { return std::tuple(field<1>(neighbour), field<2>(lane_index)); }
};

// What the handshake of a lane settled.
struct LaneSession {
  LaneKey key;
  // The lower limit on lanes of the two ends.
  uint8_t lane_count = 1;
  KeyId key_id = 0;
  RelayId initiator = kNoRelay;
  uint8_t worker_index = 0;
  Instant open_time;

  // When both ends dial at once, both keep the session that the lower ID has initiated.
  bool takes_precedence_over(const LaneSession& later) const {
    return initiator < later.initiator && later.open_time - open_time < kSimultaneousDialTime;
  }
};

// A neighbour as the coordinator last described it.
struct NeighbourView {
  bool usable = false;
  Duration delay{};
  // Empty while there is no trunk.
  LaneSlots lanes;
  LaneWorkers workers{};

  bool operator==(const NeighbourView&) const = default;
};

// Of the neighbours with a trunk.
using NeighbourViews = std::map<RelayId, NeighbourView>;

}  // namespace wovenline
