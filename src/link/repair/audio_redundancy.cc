#include "link/repair/audio_redundancy.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <mutex>
#include <utility>

namespace wovenline {
namespace {

// The model is a random walk of the decoder's deficit, which is its missing symbols less its equations. A lost datagram
// adds one, and a received one subtracts the ratio. All missing symbols are recovered when the deficit reaches zero.
constexpr size_t kUnitsPerSymbol = 8;
constexpr size_t kMaxDeficit = 16 * kUnitsPerSymbol;
constexpr std::array<float, 11> kRatios{0, 0.125, 0.25, 0.375, 0.5, 0.625, 0.75, 1, 1.5, 2, kMaxAudioRedundancy};
// Relative to a copy. A symbol is as large as the largest source, and has a prefix, a trailer and its arithmetic.
constexpr double kParitySymbolCost = 1.3;
// A longer window recovers little more.
constexpr size_t kMaxParityStepCount = 32;
// Of the correlation between the losses of consecutive datagrams, which lies between 0 and 1.
constexpr size_t kCorrelationLevelCount = 11;

// The probability that a jitter buffer waits for packets that are late with late_probability. One waits for all but a
// few packets in a thousand, and a path has several links.
double get_wait_probability(double late_probability) {
  constexpr double kToleratedLateProbability = 0.001;
  return late_probability / (late_probability + kToleratedLateProbability);
}

// Between the losses of two datagrams, in a two-state Markov model.
double get_correlation(const AudioRepairProblem& problem, double distance_steps) {
  return problem.burst_steps > 0
             ? std::exp(-distance_steps / (problem.burst_steps * (1 - kLossLevels[problem.loss_level])))
             : 0;
}

// The probability of each deficit, by the outcome of the last datagram.
struct DeficitDistribution {
  std::array<double, kMaxDeficit + 1> after_delivery{};
  std::array<double, kMaxDeficit + 1> after_loss{};
};

DeficitDistribution add_datagram(const DeficitDistribution& previous, double loss, double correlation, float ratio) {
  const double first_loss = loss * (1 - correlation);
  const auto parity_units = static_cast<size_t>(ratio * kUnitsPerSymbol);
  DeficitDistribution next;
  for (size_t deficit = 0; deficit <= kMaxDeficit; ++deficit) {
    const double total = previous.after_delivery[deficit] + previous.after_loss[deficit];
    const double lost = total * first_loss + previous.after_loss[deficit] * correlation;
    next.after_loss[std::min(deficit + kUnitsPerSymbol, kMaxDeficit)] += lost;
    next.after_delivery[deficit - std::min(deficit, parity_units)] += total - lost;
  }
  return next;
}

// For one source, after a number of steps.
struct Recovery {
  float missing_probability = 0;
  // The expected part of those steps for which a jitter buffer waits.
  float playout_steps = 0;
};
using RecoveryCurve = std::array<Recovery, kMaxParityStepCount + 1>;

RecoveryCurve compute_recovery_curve(double loss, double correlation, float ratio) {
  DeficitDistribution distribution{.after_delivery = {1 - loss}, .after_loss = {loss}};
  for (size_t step = 0; step < kMaxParityStepCount; ++step)
    distribution = add_datagram(distribution, loss, correlation, ratio);
  // The last datagram held the source.
  distribution.after_delivery = {};
  double missing_probability = loss;
  double playout_steps = 0;
  RecoveryCurve curve;
  for (size_t step = 0; step < curve.size(); ++step) {
    const double recovered = std::exchange(distribution.after_delivery[0], 0);
    missing_probability -= recovered;
    curve[step] = {static_cast<float>(missing_probability), static_cast<float>(playout_steps)};
    playout_steps += get_wait_probability(missing_probability);
    distribution = add_datagram(distribution, loss, correlation, ratio);
  }
  return curve;
}

struct RecoveryTable {
  std::once_flag solved;
  std::array<RecoveryCurve, kRatios.size()> curves;
};

const RecoveryTable& get_recovery_table(const AudioRepairProblem& problem) {
  static std::array<std::array<RecoveryTable, kCorrelationLevelCount>, kLossLevels.size()> tables;
  const double loss = kLossLevels[problem.loss_level];
  const double level = std::round(get_correlation(problem, 1) * (kCorrelationLevelCount - 1));
  RecoveryTable& table = tables[problem.loss_level][static_cast<size_t>(level)];
  std::call_once(table.solved, [&] {
    for (size_t index = 0; index < kRatios.size(); ++index)
      table.curves[index] = compute_recovery_curve(loss, level / (kCorrelationLevelCount - 1), kRatios[index]);
  });
  return table;
}

}  // namespace

double get_copy_cost(const AudioRepairProblem& problem, int copy_count, double spacing_steps, double copy_loss) {
  double missing_probability = kLossLevels[problem.loss_level];
  double cost = 0;
  double remaining_steps = problem.max_delay_steps;
  for (int index = 0; index < copy_count && index < problem.max_ratio; ++index) {
    const double share = std::min(problem.max_ratio - index, 1.0);
    const double steps = std::min(spacing_steps, remaining_steps);
    cost += share + steps * get_wait_probability(missing_probability) * problem.delay_cost;
    remaining_steps -= steps;
    missing_probability *= 1 - share * (1 - copy_loss);
  }
  return cost + remaining_steps * get_wait_probability(missing_probability) * problem.delay_cost +
         missing_probability * problem.failure_cost;
}

AudioRedundancy choose_audio_redundancy(const AudioRepairProblem& problem) {
  const RecoveryTable& table = get_recovery_table(problem);
  AudioRedundancy best{.cost = HUGE_VAL};
  const size_t window_steps = std::min(problem.window_steps, kMaxParityStepCount);
  const size_t wait_step_count = std::min(window_steps, static_cast<size_t>(problem.max_delay_steps));
  for (size_t index = 0; index < kRatios.size() && kRatios[index] <= std::min(best.cost, problem.max_ratio); ++index) {
    const RecoveryCurve& curve = table.curves[index];
    const Recovery& waited = curve[wait_step_count];
    const double playout_steps =
        waited.playout_steps + (problem.max_delay_steps - static_cast<double>(wait_step_count)) *
                                   get_wait_probability(waited.missing_probability);
    const double cost = kRatios[index] * kParitySymbolCost + playout_steps * problem.delay_cost +
                        curve[window_steps].missing_probability * problem.failure_cost;
    if (cost < best.cost) best = {.parity_ratio = kRatios[index], .cost = cost};
  }
  // Parity recovers nothing of an outage until it can recover all of it, so copies are faster under bursts.
  const double spacing_steps = std::max(std::round(problem.burst_steps), 1.0);
  const double copy_loss = std::lerp(kLossLevels[problem.loss_level], 1.0, get_correlation(problem, spacing_steps));
  for (uint8_t count = 1; count <= kMaxAudioRedundancy && count * spacing_steps <= problem.max_delay_steps; ++count) {
    const double cost = get_copy_cost(problem, count, spacing_steps, copy_loss);
    if (cost < best.cost) best = {.copy_count = count, .copy_spacing_steps = spacing_steps, .cost = cost};
  }
  return best;
}

}  // namespace wovenline
