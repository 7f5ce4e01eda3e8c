// Which worker owns each lane of one trunk, as the coordinator sees it.
#pragma once

#include <optional>
#include <vector>

#include "relay/lane_layout.h"
#include "relay/worker_balancer.h"
#include "wire/load_report.h"

namespace wovenline {

// A lane starts on the worker of LaneLayout. It moves when another worker completes a handshake for it. To the
// neighbour that is a new session of the same lane, so each end places its lanes by itself.
class LanePlacement {
 public:
  LanePlacement(const LaneLayout& layout, RelayId neighbour);

  // Returns the session that must be retired, if the lane now has two on different workers. That is the new one only
  // after simultaneous dials, by the rule that both ends apply.
  std::optional<LaneSession> record_session(const LaneSession& session);
  void record_measurement(Instant now, uint8_t lane_index, const LinkMeasurement& measurement,
                          bool uses_worker_port = false);
  void record_close(uint8_t lane_index) { open_lanes_.erase(lane_index); }
  // Returns the worker that dialled before, which must stop if it is another.
  size_t record_dial(uint8_t lane_index, size_t worker_index);

  const LaneWorkers& get_workers() const { return workers_; }
  bool is_retired(const LaneSession& session) const { return workers_[session.key.lane_index] != session.worker_index; }
  size_t get_dial_worker(uint8_t lane_index) const { return dial_workers_[lane_index]; }
  void append_loads(std::vector<LaneLoad>& loads) const;

 private:
  struct OpenLane {
    LaneSession session;
    double cost = 0;
    bool is_usable = true;
    bool is_movable = false;
  };

  LaneWorkers workers_{};
  LaneWorkers dial_workers_{};
  std::map<uint8_t, OpenLane> open_lanes_;
};

}  // namespace wovenline
