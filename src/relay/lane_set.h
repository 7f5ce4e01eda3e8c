// The lanes of one trunk as the coordinator sees them: which carry its traffic, and which it must dial.
#pragma once

#include "relay/lane_layout.h"
#include "relay/lane_types.h"
#include "wire/load_report.h"

namespace wovenline {

// The traffic is divided into slots, whose number follows the load. Slot i uses lane i while that is healthy. A lane
// fails alone if a worker at either end stalls, and with all others if the link does. So its slot moves only to a lane
// that has delivered since the failure, and the trunk is unusable until there is one.
class LaneSet {
 public:
  // layout outlives the set.
  LaneSet(const LaneLayout& layout, RelayId neighbour) : layout_(&layout), measurement_{.neighbour = neighbour} {}

  void record_handshake(Instant now, const LaneSession& session);
  // delivery_time is when the newest acknowledged datagram was sent. Returns true if a lane in use has just failed.
  bool record_measurement(Instant now, uint8_t lane_index, const LinkMeasurement& measurement, Instant delivery_time);
  void remove_lanes(LaneMask lanes);
  // Follows the calls above, and each change of stalled_lanes, which are those on stalled workers.
  void select_lanes(LaneMask stalled_lanes, uint8_t min_slot_count = 1);

  // The sum of the lanes in use, without a delay.
  const LinkMeasurement& get_measurement() const { return measurement_; }
  // Empty while no lane is open.
  const LaneSlots& get_slots() const { return slots_; }
  LaneMask get_open_lanes() const;
  // Those of the slots, and a spare one on another worker while the trunk carries media.
  LaneMask get_needed_lanes() const { return needed_lanes_; }

 private:
  struct Lane {
    LinkMeasurement measurement;
    Instant delivery_time;
  };

  void assign_slots(LaneMask healthy_lanes, LaneMask proven_lanes);
  void sum_measurements();

  const LaneLayout* layout_;
  std::map<uint8_t, Lane> lanes_;
  uint8_t slot_count_ = 1;
  uint8_t max_lane_count_ = 1;
  // A lane that has delivered a datagram sent after this time has outlived the last failure.
  Instant proof_time_ = kDistantPast;
  LaneSlots slots_;
  LaneMask needed_lanes_ = get_lane_bit(0);
  LinkMeasurement measurement_;
};

}  // namespace wovenline
