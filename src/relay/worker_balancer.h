// The coordinator's estimate of each worker's load, and its choice of a lane to move between workers.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "relay/worker_loads.h"

namespace wovenline {

struct LaneLoad {
  LaneKey key;
  size_t worker_index = 0;
  // In the unit of WorkerLoads.
  double cost = 0;
  bool is_movable = false;
};

// A measurement is noisy, and shows a change late. A sum of costs shows it at once, but is biased. So the estimate is
// the smoothed measurement, plus the change of the costs that the smoothing has not yet followed.
class WorkerBalancer {
 public:
  struct LaneMove {
    LaneKey key;
    size_t worker_index = 0;
  };

  // loads outlives the balancer.
  WorkerBalancer(WorkerLoads& loads, Instant start_time)
      : loads_(loads), workers_(loads.get_worker_count()), update_time_(start_time) {}

  // Called every kStatusInterval with all open lanes. Publishes the estimates in loads.
  void update_estimates(Instant now, std::span<const LaneLoad> lanes);
  // The move that most relieves the busiest worker that has one, if that worker is clearly above the mean.
  // The balancer takes it to be made.
  std::optional<LaneMove> choose_move(std::span<const LaneLoad> lanes);

 private:
  struct Worker {
    // The totals of WorkerLoads::Entry at the last update.
    double busy_seconds = 0;
    double measured_seconds = 0;
    // At the last updates, oldest first. A call shows in caller_cost after its handshake, a heartbeat and a status.
    std::array<uint64_t, 3> placed_costs{};
    double measured_load = 0;
    double smoothed_load = 0;
    double cost = 0;
    double smoothed_cost = 0;
  };

  // The last move of a lane. Its effect shows the lane's true load, of which the cost is only an estimate.
  struct PastMove {
    Instant time;
    size_t source_index = 0;
    size_t target_index = 0;
    // Of the source over the target, before the move.
    double load_difference = 0;
    // The least time until the lane's next move.
    Duration backoff{};
    // Empty until the loads have settled.
    std::optional<double> load_per_cost;
  };

  void measure_moves(std::span<const LaneLoad> lanes);
  // nullopt while the lane may not move.
  std::optional<double> estimate_gain(const LaneLoad& lane, size_t target_index) const;

  WorkerLoads& loads_;
  std::map<LaneKey, PastMove> past_moves_;
  std::vector<Worker> workers_;
  Instant update_time_;
  // On this host.
  double load_per_cost_ = kLoadPerCost;
};

}  // namespace wovenline
