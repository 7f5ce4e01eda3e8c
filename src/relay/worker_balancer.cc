#include "relay/worker_balancer.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace wovenline {
namespace {

// One interval between key frames. A longer time leaves the error of the costs uncorrected while many calls start.
constexpr Duration kSmoothingTime = 2s;
// Bounds the speed of a host relative to cpu_work.h, since an idle relay has a load without any cost.
constexpr double kMaxSpeedRatio = 4;
// A move costs a handshake and new header contexts, which is only worthwhile for a worker this busy.
constexpr double kMinMovingLoad = 0.25;
constexpr double kMaxLoadRatio = 1.03;
// The least decrease of the higher load of the two workers, as a share of the mean. It exceeds the estimates' noise.
constexpr double kMinGainRatio = 0.02;
// The smoothed loads have then followed 95% of a move.
constexpr Duration kMoveSettlingTime = 3 * kSmoothingTime;
// Covers the rest, and the noise of one measurement.
constexpr double kMeasuredLoadMargin = 1.25;
// Each move of a lane doubles its backoff, so noise cannot keep it moving. A move is forgotten after twice the maximum.
constexpr Duration kMaxMoveBackoff = 5min;

}  // namespace

void WorkerBalancer::update_estimates(Instant now, std::span<const LaneLoad> lanes) {
  const double weight = 1 - std::exp(-to_seconds(now - std::exchange(update_time_, now)) / to_seconds(kSmoothingTime));
  for (size_t index = 0; index < workers_.size(); ++index)
    workers_[index].cost = static_cast<double>(loads_.get_entry(index).caller_cost);
  for (const LaneLoad& lane : lanes) workers_[lane.worker_index].cost += lane.cost;
  double load_sum = 0;
  double cost_sum = 1;
  for (size_t index = 0; index < workers_.size(); ++index) {
    Worker& worker = workers_[index];
    const double measured_seconds = loads_.get_entry(index).measured_seconds;
    const double busy_seconds = loads_.get_entry(index).busy_seconds;
    if (measured_seconds > worker.measured_seconds) {
      worker.measured_load = (busy_seconds - std::exchange(worker.busy_seconds, busy_seconds)) /
                             (measured_seconds - std::exchange(worker.measured_seconds, measured_seconds));
    }
    worker.smoothed_load += (worker.measured_load - worker.smoothed_load) * weight;
    worker.smoothed_cost += (worker.cost - worker.smoothed_cost) * weight;
    load_sum += worker.smoothed_load;
    cost_sum += worker.smoothed_cost;
  }
  load_per_cost_ = std::clamp(load_sum / cost_sum, kLoadPerCost / kMaxSpeedRatio, kLoadPerCost * kMaxSpeedRatio);
  for (size_t index = 0; index < workers_.size(); ++index) {
    Worker& worker = workers_[index];
    WorkerLoads::Entry& entry = loads_.get_entry(index);
    entry.estimated_load = worker.smoothed_load + (worker.cost - worker.smoothed_cost) * load_per_cost_;
    entry.estimated_placed_cost = std::exchange(worker.placed_costs.front(), entry.placed_cost.load());
    std::rotate(worker.placed_costs.begin(), worker.placed_costs.begin() + 1, worker.placed_costs.end());
  }
  measure_moves(lanes);
}

void WorkerBalancer::measure_moves(std::span<const LaneLoad> lanes) {
  std::erase_if(past_moves_,
                [this](const auto& entry) { return update_time_ - entry.second.time > 2 * kMaxMoveBackoff; });
  for (const LaneLoad& lane : lanes) {
    const auto entry = past_moves_.find(lane.key);
    if (entry == past_moves_.end()) continue;
    PastMove& move = entry->second;
    if (move.load_per_cost || update_time_ - move.time < kMoveSettlingTime) continue;
    const double load_difference = loads_.get_load(move.source_index) - loads_.get_load(move.target_index);
    move.load_per_cost = (move.load_difference - load_difference) / 2 / std::max(lane.cost, 1.0);
  }
}

std::optional<double> WorkerBalancer::estimate_gain(const LaneLoad& lane, size_t target_index) const {
  const double estimated_load = lane.cost * load_per_cost_;
  double added_load = estimated_load;
  if (const auto entry = past_moves_.find(lane.key); entry != past_moves_.end()) {
    const PastMove& move = entry->second;
    if (!move.load_per_cost || update_time_ - move.time < move.backoff) return std::nullopt;
    added_load = std::max(added_load, lane.cost * *move.load_per_cost * kMeasuredLoadMargin);
  }
  return std::min(estimated_load, loads_.get_load(lane.worker_index) - loads_.get_load(target_index) - added_load);
}

std::optional<WorkerBalancer::LaneMove> WorkerBalancer::choose_move(std::span<const LaneLoad> lanes) {
  double mean_load = 0;
  for (size_t index = 0; index < workers_.size(); ++index)
    mean_load += loads_.get_load(index) / static_cast<double>(workers_.size());
  std::optional<LaneMove> best_move;
  size_t source_index = 0;
  std::pair<double, double> best_score;
  for (const LaneLoad& lane : lanes) {
    const double load = loads_.get_load(lane.worker_index);
    if (!lane.is_movable || workers_[lane.worker_index].smoothed_load < kMinMovingLoad ||
        load < kMaxLoadRatio * mean_load)
      continue;
    const size_t target_index = loads_.choose_worker(lane.worker_index);
    const double gain = estimate_gain(lane, target_index).value_or(0);
    if (gain < kMinGainRatio * mean_load || std::pair(load, gain) <= best_score) continue;
    best_score = {load, gain};
    best_move = {lane.key, target_index};
    source_index = lane.worker_index;
  }
  if (!best_move) return std::nullopt;
  PastMove& move = past_moves_[best_move->key];
  move = {update_time_, source_index, best_move->worker_index,
          loads_.get_load(source_index) - loads_.get_load(best_move->worker_index),
          std::clamp(2 * move.backoff, kMoveSettlingTime, kMaxMoveBackoff)};
  return best_move;
}

}  // namespace wovenline
