#pragma once

#include "link/rate/trunk/lane_pool.h"

namespace wovenline {

// Repair is designed for this much random loss. More is a priori less likely than a bottleneck's overflow.
inline constexpr double kMaxUsualLoss = 0.17;

// One explanation of the recent periods.
struct PathFit {
  // Before random loss. Zero for a path without a bottleneck.
  DataRate capacity;
  // The loss, and the delay above the minimum, that sending less does not remove.
  double random_loss = 0;
  Duration path_delay{};
  // The bottleneck had a queue throughout the last period.
  bool has_queue = false;
};

// A hidden Markov model of a region pair. Its state is a capacity, a random loss and a path delay, each of which
// changes rarely. What is sent beyond the capacity is lost or queued, and a queue implies that the capacity is used.
// The Viterbi algorithm keeps the likeliest history of each capacity and loss, with that history's path delay. Costs
// and evidence are natural logarithms of likelihood ratios.
class PathModel {
 public:
  // Starts without a bottleneck if capacity is zero.
  explicit PathModel(DataRate capacity = {});

  // Unless is_paced, a period below a capacity counts against it, so that unrelated disturbances do not accumulate.
  void add_period(const Delivery& period, bool is_paced);
  // Limits the evidence for capacity against all higher ones, which only a higher send rate can renew.
  void limit_evidence(DataRate capacity, double max_evidence);
  // Makes every bottleneck less likely, so that the evidence is at most max_evidence.
  void reject_bottleneck(double max_evidence);
  // If the path is likelier without a bottleneck, keeps the capacity as a lower bound and takes that loss and delay.
  void assume_bottleneck();

  // Of the likeliest bottleneck against the likeliest path without one.
  double get_evidence() const { return evidence_; }
  const PathFit& get_bottleneck_fit() const { return bottleneck_fit_; }
  const PathFit& get_unlimited_fit() const { return unlimited_fit_; }

 private:
  // Each random loss lowers the delivered rate by this many steps of the capacity.
  static constexpr std::array<uint8_t, 17> kLossSteps{0, 1, 2, 3, 4, 5, 6, 8, 11, 14, 18, 23, 29, 36, 45, 54, 66};

  struct History {
    float cost = 0;
    float path_delay_ms = 0;
    bool has_queue = false;

    History add_cost(float extra_cost) const { return {cost + extra_cost, path_delay_ms, has_queue}; }
    bool operator<(const History& other) const { return cost < other.cost; }
  };
  // Of one capacity, by index of kLossSteps.
  using Histories = std::array<History, kLossSteps.size()>;

  // The mean change of a value between periods, without its steps and its trend.
  struct NoiseMeter {
    float value = 0;
    float change = 0;
    float mean_change = 0;

    void add_value(float new_value, float min_step);
  };
  class PeriodCosts;

  void add_capacities_up_to(DataRate rate);
  void extend_histories(PeriodCosts& costs, float idle_cost);
  // The capacities from first_index on take each history of source that is likelier than their own, with extra_cost.
  void offer_histories(size_t first_index, Histories source, float extra_cost);
  void update_fits();

  // By index of the capacity. The last has no bottleneck, and the one before exceeds every send rate so far.
  std::vector<Histories> histories_;
  NoiseMeter loss_noise_;
  NoiseMeter delay_noise_;
  // The decaying peak of the send rate, as an index of the capacity.
  float tested_index_ = 0;
  size_t capacity_index_ = 0;
  double evidence_ = 0;
  PathFit bottleneck_fit_;
  PathFit unlimited_fit_;
};

}  // namespace wovenline
