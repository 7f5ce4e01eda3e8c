#include "link/rate/trunk/path_model.h"

#include <algorithm>
#include <utility>

namespace wovenline {
namespace {

// The capacities run from that of one audio flow with control messages, in steps of 3%, to 1 Tbit/s.
constexpr DataRate kMinCapacity = DataRate::from_kbit_s(100);
constexpr float kCapacityStep = 0.03;
constexpr float kMaxCapacityIndex = 540;
constexpr float kMinRandomLoss = 0.004;

// The cost of a change to any capacity, and to an adjacent one.
constexpr float kCapacityJumpCost = 10;
constexpr float kCapacityDriftCost = 1.5;
// A bottleneck this many steps above the recent send rates needs no change of the path, so a surge finds it sooner.
constexpr float kUntestedCapacityCost = 3;
constexpr float kUntestedSteps = 15;
constexpr float kTestedStepsForgottenPerSecond = 2;
// For each period in which an unpaced region pair stays below a capacity.
constexpr float kUnusedCapacityCost = 1;
// The cost of a change to any loss. It grows with the change beyond kMaxUsualLoss.
constexpr float kMinLossJumpCost = 5;
constexpr float kMaxLossJumpCost = 15;
constexpr float kCostPerSevereLoss = 60;
// Within this many steps of the capacity, new loss is more probably overflow, which redundancy would sustain.
constexpr float kFullLinkSteps = 5;
constexpr float kFullLinkLossRiseCost = 6;
// The cost of a change to any path delay.
constexpr float kDelayJumpCost = 4;
constexpr float kDelayJumpCostPerMs = 0.04;

// An outage or a host's stall fits no state, and spoils only one period. So no misfit costs more than this.
constexpr float kOutlierCost = 4;
// A costlier history is no likelier than two later changes, so its misfit is not computed.
constexpr float kMaxRelevantCost = 23;
// A queue stays constant without overflow only if the send rate happens to equal the capacity.
constexpr float kQueueCost = 0.05;
constexpr float kConstantQueueCost = 0.7;
constexpr float kMaxConstantDelayChangeMs = 1.5;
// The relative variance of a period's rate, and the variance of its loss in units of that of one datagram, are these
// minimums plus a term that falls with the datagram count. Unequal sizes make the lost bytes vary more.
constexpr float kMinRateVariance = 0.0025;
constexpr float kMinLossVariance = 0.02;
constexpr float kDatagramLossVariance = 1.5;
// That variance is generous, so that a queue is accepted. A rate above the capacity without one costs this multiple.
constexpr float kUnqueuedExcessWeight = 3;
// NoiseMeter takes a change beyond twice its mean plus these for a step. The loss is an angle; see add_period.
constexpr float kMinDelayStepMs = 6;
constexpr float kMinLossStep = 0.6;
// A delay is tolerated within this range, which grows with the path delay, plus its noise and the time of one datagram.
constexpr float kMinDelayToleranceMs = 8;
constexpr float kMaxDelayToleranceMs = 24;
constexpr double kDatagramSize = 1000;
constexpr float kMaxDatagramTimeMs = 5;

float to_capacity_index(DataRate rate) {
  return std::clamp(static_cast<float>(std::log(rate / kMinCapacity)) / kCapacityStep, 0.0F, kMaxCapacityIndex);
}

DataRate to_capacity(size_t index) { return kMinCapacity * std::exp(kCapacityStep * static_cast<float>(index)); }

float to_loss(float step_count) { return std::max(1 - std::exp(-kCapacityStep * step_count), kMinRandomLoss); }

float to_delay_ms(Duration duration) { return static_cast<float>(1000 * to_seconds(duration)); }

// The send rate over the time of the arrivals. It equals the capacity while a queue fills or drains without overflow.
DataRate get_input_rate(const Delivery& period) {
  return period.get_loss() < 1 ? period.delivered_rate * (1 / (1 - period.get_loss())) : period.send_rate;
}

// The Kullback-Leibler divergence of two Bernoulli distributions.
float compute_divergence(float loss, float expected_loss) {
  loss = std::clamp(loss, 1e-4F, 1 - 1e-4F);
  return loss * std::log(loss / expected_loss) + (1 - loss) * std::log((1 - loss) / std::max(1 - expected_loss, 1e-6F));
}

}  // namespace

// How unlikely one period is in each state.
class PathModel::PeriodCosts {
 public:
  PeriodCosts(const Delivery& period, const NoiseMeter& loss_noise, const NoiseMeter& delay_noise)
      : input_index_(std::lround(to_capacity_index(get_input_rate(period)))),
        loss_steps_(static_cast<float>(-std::log1p(-period.get_loss())) / kCapacityStep),
        delay_noise_(delay_noise) {
    const auto datagram_count = static_cast<float>(std::max(period.datagram_count, 1.0));
    const float duration_error = delay_noise.mean_change / to_delay_ms(std::max(period.duration, kTrunkReportInterval));
    rate_variance_ = kMinRateVariance + 1 / datagram_count + duration_error * duration_error;
    const float loss_variance = std::max(kMinLossVariance + kDatagramLossVariance / datagram_count,
                                         kDatagramLossVariance * loss_noise.mean_change * loss_noise.mean_change);
    for (size_t step_count = 0; step_count <= input_index_ + kLossSteps.back(); ++step_count) {
      const float expected_loss = to_loss(static_cast<float>(step_count));
      loss_costs_.push_back(compute_divergence(static_cast<float>(period.get_loss()), expected_loss) / loss_variance);
    }
  }

  // Applies to the following calls. An index beyond kMaxCapacityIndex is no bottleneck.
  void set_capacity(size_t index) {
    const float excess = static_cast<float>(input_index_) - static_cast<float>(index);
    overflow_steps_ = input_index_ - std::min(index, input_index_);
    is_link_full_ = excess > -kFullLinkSteps;
    can_queue_ = static_cast<float>(index) <= kMaxCapacityIndex;
    rate_cost_ = excess * excess * kCapacityStep * kCapacityStep / (2 * rate_variance_);
    noise_ms_ = 2 * delay_noise_.mean_change +
                std::min(to_delay_ms(to_capacity(index).get_time_for(kDatagramSize)), kMaxDatagramTimeMs);
  }
  bool has_overflow() const { return overflow_steps_ > 0; }
  bool is_link_full() const { return is_link_full_; }

  // Takes the likelier of a period without a queue, which costs idle_cost more, and one with a queue.
  History extend_history(History history, size_t loss_steps, float idle_cost) const {
    const float rise_ms = delay_noise_.value - history.path_delay_ms;
    History idle{history.cost + idle_cost, history.path_delay_ms + std::min(rise_ms, 0.0F) / 16};
    if (std::abs(rise_ms) >
        noise_ms_ + std::min(kMinDelayToleranceMs + history.path_delay_ms / 4, kMaxDelayToleranceMs)) {
      idle.cost += kDelayJumpCost + kDelayJumpCostPerMs * std::abs(rise_ms);
      idle.path_delay_ms = delay_noise_.value;
    }
    // The excess over the capacity has overflowed, or it is an error of the measured rate.
    const auto get_loss_cost = [&](float rate_weight) {
      return std::min(loss_costs_[loss_steps + overflow_steps_], loss_costs_[loss_steps] + rate_weight * rate_cost_);
    };
    idle.cost += std::min(get_loss_cost(kUnqueuedExcessWeight), kOutlierCost);
    if (!can_queue_ || rise_ms < kMaxConstantDelayChangeMs) return idle;
    const bool is_constant =
        std::abs(delay_noise_.change) < kMaxConstantDelayChangeMs && loss_steps_ < static_cast<float>(loss_steps + 1);
    const float misfit = std::min(get_loss_cost(1) + (overflow_steps_ == 0 ? rate_cost_ : 0), kOutlierCost);
    return std::min(
        idle, {history.cost + misfit + (is_constant ? kConstantQueueCost : kQueueCost), history.path_delay_ms, true});
  }

 private:
  size_t input_index_;
  float loss_steps_;
  NoiseMeter delay_noise_;
  float rate_variance_ = 0;
  // By the steps of the expected loss, overflow included.
  std::vector<float> loss_costs_;
  // Of the present capacity.
  size_t overflow_steps_ = 0;
  float rate_cost_ = 0;
  float noise_ms_ = 0;
  bool is_link_full_ = false;
  bool can_queue_ = false;
};

PathModel::PathModel(DataRate capacity) : histories_(2) {
  for (Histories& histories : histories_) histories.fill({kCapacityJumpCost + kMaxLossJumpCost});
  add_capacities_up_to(capacity);
  histories_.back()[0].cost = kCapacityJumpCost;
  (capacity > DataRate() ? histories_[std::lround(to_capacity_index(capacity))] : histories_.back())[0].cost = 0;
  update_fits();
}

// No period so far has told these capacities apart, so they share one history.
void PathModel::add_capacities_up_to(DataRate rate) {
  const size_t count = std::lround(to_capacity_index(rate * 2)) + 2;
  if (count > histories_.size())
    histories_.insert(histories_.end() - 1, count - histories_.size(), Histories(histories_[histories_.size() - 2]));
}

void PathModel::NoiseMeter::add_value(float new_value, float min_step) {
  constexpr float kAveragedPeriodCount = 12;
  const float previous_change = std::exchange(change, new_value - std::exchange(value, new_value));
  const float noise = std::min({std::abs(change), std::abs(change - previous_change), 2 * mean_change + min_step});
  mean_change += (noise - mean_change) / kAveragedPeriodCount;
}

void PathModel::add_period(const Delivery& period, bool is_paced) {
  add_capacities_up_to(get_input_rate(period));
  delay_noise_.add_value(to_delay_ms(period.queue_delay), kMinDelayStepMs);
  // The variance of this angle does not depend on the mean loss.
  loss_noise_.add_value(static_cast<float>(2 * std::asin(std::sqrt(period.get_loss()))), kMinLossStep);
  PeriodCosts costs(period, loss_noise_, delay_noise_);
  extend_histories(costs, is_paced ? 0 : kUnusedCapacityCost);
  tested_index_ =
      std::max(tested_index_ - kTestedStepsForgottenPerSecond * static_cast<float>(to_seconds(period.duration)),
               to_capacity_index(get_input_rate(period)));
  if (!is_paced) offer_histories(std::lround(tested_index_ + kUntestedSteps), histories_.back(), kUntestedCapacityCost);
  update_fits();
}

void PathModel::extend_histories(PeriodCosts& costs, float idle_cost) {
  std::array<float, kLossSteps.size()> losses{};
  std::ranges::transform(kLossSteps, losses.begin(), to_loss);
  Histories likeliest = histories_.back();
  for (const Histories& histories : histories_) {
    for (size_t index = 0; index < losses.size(); ++index)
      likeliest[index] = std::min(likeliest[index], histories[index]);
  }
  Histories lower = histories_.front();
  for (size_t capacity_index = 0; capacity_index < histories_.size(); ++capacity_index) {
    const bool has_bottleneck = capacity_index + 1 < histories_.size();
    const Histories own = histories_[capacity_index];
    const Histories& higher = capacity_index + 2 < histories_.size() ? histories_[capacity_index + 1] : own;
    if (!has_bottleneck) lower = own;
    costs.set_capacity(has_bottleneck ? capacity_index : std::lround(kMaxCapacityIndex + kUntestedSteps));
    const size_t best_index = std::min_element(own.begin(), own.end()) - own.begin();
    const float usual_loss = std::max<float>(losses[best_index], kMaxUsualLoss);
    const float own_idle_cost = has_bottleneck && !costs.has_overflow() ? idle_cost : 0;
    for (size_t index = 0; index < losses.size(); ++index) {
      const float severe_rise = std::max<float>(losses[index], kMaxUsualLoss) - usual_loss;
      const float full_link_cost = costs.is_link_full() && index > best_index ? kFullLinkLossRiseCost : 0;
      const float loss_jump_cost =
          std::min(kMinLossJumpCost + kCostPerSevereLoss * std::max(severe_rise, -severe_rise / 3) + full_link_cost,
                   kMaxLossJumpCost);
      const History changed = std::min({likeliest[index].add_cost(kCapacityJumpCost),
                                        std::min(lower[index], higher[index]).add_cost(kCapacityDriftCost),
                                        own[best_index].add_cost(loss_jump_cost)});
      History& history = histories_[capacity_index][index];
      if (std::min(history, changed).cost > kMaxRelevantCost) {
        history = std::min(history, changed).add_cost(kOutlierCost);
        continue;
      }
      history = costs.extend_history(history, kLossSteps[index], own_idle_cost);
      if (changed < history)
        history = std::min(history, costs.extend_history(changed, kLossSteps[index], own_idle_cost));
    }
    lower = own;
  }
}

void PathModel::offer_histories(size_t first_index, Histories source, float extra_cost) {
  for (size_t capacity_index = first_index; capacity_index < histories_.size(); ++capacity_index) {
    Histories& histories = histories_[capacity_index];
    for (size_t index = 0; index < source.size(); ++index)
      histories[index] = std::min(histories[index], source[index].add_cost(extra_cost));
  }
}

void PathModel::limit_evidence(DataRate capacity, double max_evidence) {
  add_capacities_up_to(capacity);
  const size_t index = std::lround(to_capacity_index(capacity));
  offer_histories(index + 1, histories_[index], static_cast<float>(max_evidence));
  update_fits();
}

void PathModel::reject_bottleneck(double max_evidence) {
  for (History& history : histories_.back())
    history.cost -= static_cast<float>(std::max(evidence_ - max_evidence, 0.0));
  update_fits();
}

void PathModel::assume_bottleneck() {
  if (evidence_ >= 0) return;
  offer_histories(capacity_index_, histories_.back(), 0);
  update_fits();
}

// Of equally likely capacities it takes the lowest, which is about the highest rate that has arrived.
void PathModel::update_fits() {
  const auto get_cost = [](const Histories& histories) {
    return std::min_element(histories.begin(), histories.end())->cost;
  };
  const auto make_fit = [](const Histories& histories, DataRate capacity) {
    const auto* best = std::min_element(histories.begin(), histories.end());
    return PathFit{capacity, to_loss(kLossSteps[best - histories.begin()]), from_seconds(best->path_delay_ms / 1000),
                   best->has_queue};
  };
  std::vector<float> costs(histories_.size());
  std::ranges::transform(histories_, costs.begin(), get_cost);
  capacity_index_ = std::min_element(costs.begin(), costs.end() - 1) - costs.begin();
  bottleneck_fit_ = make_fit(histories_[capacity_index_], to_capacity(capacity_index_));
  unlimited_fit_ = make_fit(histories_.back(), {});
  evidence_ = costs.back() - costs[capacity_index_];
  const float min_cost = std::min(costs.back(), costs[capacity_index_]);
  for (Histories& histories : histories_) {
    for (History& history : histories) history.cost -= min_cost;
  }
}

}  // namespace wovenline
