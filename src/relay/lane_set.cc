#include "relay/lane_set.h"

#include <utility>

namespace wovenline {
namespace {

// A lane is suspected at least a round trip and this long after it sent its first lost datagram.
constexpr Duration kMinSuspicionDelay = 60ms;

LaneMask get_first_lanes(size_t count) { return count >= kMaxLanesPerTrunk ? ~LaneMask{} : get_lane_bit(count) - 1; }

// lanes is not empty. rank wraps around.
uint8_t find_lane_by_rank(LaneMask lanes, size_t rank) {
  for (rank %= std::popcount(lanes); rank > 0; --rank) lanes &= lanes - 1;
  return std::countr_zero(lanes);
}

LaneMask make_mask(const LaneSlots& slots) {
  LaneMask lanes = 0;
  for (const uint8_t lane_index : slots) lanes |= get_lane_bit(lane_index);
  return lanes;
}

}  // namespace

void LaneSet::record_handshake(Instant now, const LaneSession& session) {
  max_lane_count_ = std::max<uint8_t>(session.lane_count, 1);
  // The neighbour may have restarted, and lost the other lanes.
  if (session.key.lane_index == 0) proof_time_ = now;
}

bool LaneSet::record_measurement(Instant now, uint8_t lane_index, const LinkMeasurement& measurement,
                                 Instant delivery_time) {
  const Lane previous = std::exchange(lanes_[lane_index], {measurement, delivery_time});
  const bool has_failed = previous.measurement.usable && !measurement.usable && slots_.contains(lane_index);
  if (has_failed) proof_time_ = std::max(delivery_time, now - measurement.round_trip_time - kMinSuspicionDelay);
  return has_failed;
}

void LaneSet::remove_lanes(LaneMask lanes) {
  std::erase_if(lanes_, [lanes](const auto& entry) { return (lanes & get_lane_bit(entry.first)) != 0; });
}

LaneMask LaneSet::get_open_lanes() const {
  LaneMask lanes = 0;
  for (const auto& [lane_index, lane] : lanes_) lanes |= get_lane_bit(lane_index);
  return lanes;
}

void LaneSet::select_lanes(LaneMask stalled_lanes, uint8_t min_slot_count) {
  LaneMask healthy_lanes = 0;
  LaneMask proven_lanes = 0;
  for (const auto& [lane_index, lane] : lanes_) {
    if (!lane.measurement.usable || (stalled_lanes & get_lane_bit(lane_index)) != 0) continue;
    healthy_lanes |= get_lane_bit(lane_index);
    if (lane.delivery_time > proof_time_) proven_lanes |= get_lane_bit(lane_index);
  }
  sum_measurements();
  slot_count_ =
      layout_->choose_lane_count(slot_count_, max_lane_count_, measurement_.send_rate, measurement_.audio_rate);
  slot_count_ = std::max(slot_count_, std::min(min_slot_count, max_lane_count_));
  assign_slots(healthy_lanes, proven_lanes);
  sum_measurements();
  // A stalled worker cannot withdraw its last report.
  if ((make_mask(slots_) & stalled_lanes) != 0) measurement_.usable = false;

  needed_lanes_ = get_first_lanes(slot_count_);
  const bool needs_spare = measurement_.audio_rate > DataRate() || (!lanes_.empty() && healthy_lanes == 0);
  if (!needs_spare || (healthy_lanes & ~needed_lanes_) != 0) return;
  const LaneMask unopened_lanes = get_first_lanes(max_lane_count_) & ~needed_lanes_ & ~get_open_lanes();
  if (unopened_lanes != 0) needed_lanes_ |= get_lane_bit(std::countr_zero(unopened_lanes));
}

void LaneSet::assign_slots(LaneMask healthy_lanes, LaneMask proven_lanes) {
  slots_ = {};
  const LaneMask open_lanes = get_open_lanes();
  LaneMask spare_lanes = proven_lanes & ~get_first_lanes(slot_count_);
  for (uint8_t slot = 0; slot < slot_count_ && open_lanes != 0; ++slot) {
    const LaneMask own_lane = get_lane_bit(slot);
    for (const LaneMask candidates :
         {own_lane & healthy_lanes, spare_lanes, proven_lanes, own_lane & open_lanes, healthy_lanes, open_lanes}) {
      if (candidates == 0) continue;
      slots_.push_back(find_lane_by_rank(candidates, slot));
      break;
    }
    spare_lanes &= ~get_lane_bit(slots_.back());
  }
}

void LaneSet::sum_measurements() {
  const LaneMask used_lanes = make_mask(slots_) & get_open_lanes();
  if (used_lanes == 0) {
    measurement_ = {.neighbour = measurement_.neighbour};
    return;
  }
  LinkMeasurement total = lanes_.at(std::countr_zero(used_lanes)).measurement;
  DataRate capacity = total.capacity.value_or(total.send_rate);
  bool has_capacity = total.capacity.has_value();
  for (const uint8_t lane_index : list_lanes(used_lanes & (used_lanes - 1))) {
    const LinkMeasurement& lane = lanes_.at(lane_index).measurement;
    total.usable = total.usable && lane.usable;
    total.send_rate += lane.send_rate;
    total.audio_rate += lane.audio_rate;
    // The loss is the mean of the lanes, weighted by their rates.
    if (lane.send_rate > DataRate{}) {
      total.loss_fraction += (lane.loss_fraction - total.loss_fraction) * (lane.send_rate / total.send_rate);
    }
    total.priority_limit = std::min(total.priority_limit, lane.priority_limit);
    capacity += lane.capacity.value_or(lane.send_rate);
    has_capacity = has_capacity || lane.capacity.has_value();
  }
  if (has_capacity) total.capacity = capacity;
  if (total.audio_rate > DataRate()) total.displayed_loss_fraction.reset();
  measurement_ = total;
}

}  // namespace wovenline
