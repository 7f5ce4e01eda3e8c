#include "relay/lane_placement.h"

#include <utility>

namespace wovenline {
namespace {

// The rates of a new session start from zero.
constexpr Duration kRateSettlingTime = 2s;
// Bounds the rate of one lane's moves, by both ends together.
constexpr Duration kMinSessionAge = 5s;
// A session on another worker adds no parity until it has measured its rates. Below this, retransmission covers that.
constexpr double kMaxMovableLossFraction = 0.03;

}  // namespace

LanePlacement::LanePlacement(const LaneLayout& layout, RelayId neighbour) {
  for (size_t index = 0; index < workers_.size(); ++index)
    workers_[index] = dial_workers_[index] = layout.get_lane_worker(neighbour, index);
}

std::optional<LaneSession> LanePlacement::record_session(const LaneSession& session) {
  OpenLane& lane = open_lanes_.try_emplace(session.key.lane_index, OpenLane{session}).first->second;
  const LaneSession previous = lane.session;
  const bool is_move = previous.worker_index != session.worker_index;
  if (is_move && lane.is_usable && previous.takes_precedence_over(session)) return session;
  lane = {session, lane.cost};
  workers_[session.key.lane_index] = session.worker_index;
  return is_move ? std::optional(previous) : std::nullopt;
}

void LanePlacement::record_measurement(Instant now, uint8_t lane_index, const LinkMeasurement& measurement,
                                       bool uses_worker_port) {
  const auto entry = open_lanes_.find(lane_index);
  if (entry == open_lanes_.end()) return;
  OpenLane& lane = entry->second;
  const Duration age = now - lane.session.open_time;
  const double cost = LaneLayout::estimate_lane_cost(measurement.send_rate, measurement.audio_rate);
  lane.cost = age < kRateSettlingTime ? std::max(lane.cost, cost) : cost;
  lane.is_usable = measurement.usable;
  const bool is_congested = measurement.priority_limit < kNoPriorityLimit ||
                            (measurement.capacity && *measurement.capacity < measurement.send_rate * 2);
  lane.is_movable = measurement.usable && !is_congested && !uses_worker_port && age >= kMinSessionAge &&
                    measurement.loss_fraction < kMaxMovableLossFraction;
}

size_t LanePlacement::record_dial(uint8_t lane_index, size_t worker_index) {
  return std::exchange(dial_workers_[lane_index], worker_index);
}

void LanePlacement::append_loads(std::vector<LaneLoad>& loads) const {
  // A lane that is moving counts at its target already.
  for (const auto& [index, lane] : open_lanes_) {
    loads.push_back({lane.session.key, dial_workers_[index], lane.cost,
                     lane.is_movable && dial_workers_[index] == workers_[index]});
  }
}

}  // namespace wovenline
