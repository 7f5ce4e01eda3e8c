#include "link/repair_policy.h"

#include <algorithm>
#include <cmath>

namespace wovenline {
namespace {

// All costs are in transmissions of the message. These are the costs of missing the deadline, by traffic class: one
// more copy is sent while it lowers the chance of a miss by more than their inverse.
constexpr std::array<double, kTrafficClassCount> kMissCosts{200, 20'000, 250, 150, 100};
// The cost of delaying audio by one round. It makes audio travel twice from about 6% loss on.
constexpr double kAudioRoundCost = 16;
constexpr int kMaxTransmissionCount = 5;

constexpr std::array<double, 19> kLossLevels{0,     0.001, 0.002, 0.004, 0.007, 0.01, 0.015, 0.022, 0.033, 0.047,
                                             0.065, 0.085, 0.11,  0.135, 0.165, 0.2,  0.25,  0.3,   0.4};
// A retransmission is itself evidence of loss, which the estimate may not show yet: it assumes at least 4.7%.
constexpr uint8_t kMinRetransmissionLossLevel = 9;
// More rounds or hops than these hardly change a decision.
constexpr int kMaxRoundCount = 5;
constexpr int kMaxHopCount = 3;

// Copies are this many burst durations apart, where the loss of one raises the loss of the next by kBurstCorrelation.
constexpr double kSpacingPerBurst = 1.5;
constexpr double kBurstCorrelation = 0.15;
// Shorter bursts act like independent loss.
constexpr Duration kMinBurstDuration = 1500us;
// Puts a copy into a later batch, and lets an audio copy outlast a short outage that is not measured yet.
constexpr Duration kMinVideoSpacing = 2ms;
constexpr Duration kMinAudioSpacing = 5ms;
// A copy on an access link rides on the next audio packet if there is time, which saves a kernel message.
constexpr Duration kMaxCopyGrace = 20ms;
// A round this short adds no audible delay.
constexpr Duration kNegligibleRoundDuration = 15ms;

// Parity saves bytes only where a loss costs several transmissions.
constexpr double kMinParityPenalty = 4;
// Two video frames of a single call. A longer wait would gain little and delay recovered packets.
constexpr Duration kMaxParityDelay = 70ms;
// Tail probes add datagrams, so they are kept for links and messages where a late detection is likely to matter.
constexpr double kMinTailProbeLoss = 0.025;
constexpr int kMaxTailProbeRounds = 4;

struct Decision {
  uint8_t transmission_count;
  // How much the expected cost rises if this round fails.
  float loss_penalty;
};
using DecisionGrid = std::array<std::array<Decision, kMaxHopCount + 1>, kMaxRoundCount + 1>;

// Minimizes the expected cost to the destination by dynamic programming over (rounds left, hops ahead). The hops
// ahead are assumed to be as lossy and as long as this one.
DecisionGrid solve_decisions(TrafficClass traffic_class, double loss, bool is_bursty) {
  const double copy_loss = is_bursty ? loss + (1 - loss) * kBurstCorrelation : loss;
  const double round_cost = traffic_class == TrafficClass::kAudio ? kAudioRoundCost : 0;
  DecisionGrid decisions{};
  std::array<std::array<double, kMaxHopCount + 1>, kMaxRoundCount + 1> costs{};
  for (int rounds = 0; rounds <= kMaxRoundCount; ++rounds) {
    for (int hops = 0; hops <= kMaxHopCount; ++hops) {
      const double success_cost = hops > 0 ? costs[rounds][hops - 1] : 0;
      const double failure_cost =
          rounds > 0 ? costs[rounds - 1][hops] + round_cost : kMissCosts[static_cast<size_t>(traffic_class)];
      const double penalty = failure_cost - success_cost;
      int count = 1;
      double failure = loss;
      for (; count < kMaxTransmissionCount && failure * (1 - copy_loss) * penalty > 1; ++count) failure *= copy_loss;
      costs[rounds][hops] = count + success_cost + failure * penalty;
      decisions[rounds][hops] = {static_cast<uint8_t>(count), static_cast<float>(penalty)};
    }
  }
  return decisions;
}

const DecisionGrid& get_decisions(TrafficClass traffic_class, size_t loss_level, bool is_bursty) {
  static const auto kTable = [] {
    std::array<std::array<std::array<DecisionGrid, kTrafficClassCount>, 2>, kLossLevels.size()> table{};
    for (size_t level = 0; level < kLossLevels.size(); ++level) {
      for (size_t index = 0; index < kTrafficClassCount; ++index) {
        for (const bool bursty : {false, true}) {
          table[level][bursty][index] = solve_decisions(static_cast<TrafficClass>(index), kLossLevels[level], bursty);
        }
      }
    }
    return table;
  }();
  return kTable[loss_level][is_bursty][static_cast<size_t>(traffic_class)];
}

// Repair bytes allowed per original byte. Audio may be sent five times. Video needs 0.43 at 30% loss before any
// redundancy; with this bound 7 Mbit/s of it never become more than about 13.
constexpr std::array<double, 2> kRepairRatios{4, 0.9};
// Lets a link that has sent little repair a few datagrams, per second.
constexpr double kBaseBudgetBytes = 12'000;
constexpr double kRetransmissionReserve = 0.15;
constexpr Duration kBudgetMemory = 1s;

}  // namespace

RepairPolicy::RepairPolicy(const LinkConfig& config) : kind_(config.kind), uses_copies_(config.tuning.uses_copies) {}

void RepairPolicy::set_conditions(const RepairConditions& conditions) {
  conditions_ = conditions;
  loss_level_ = 0;
  while (loss_level_ + 1U < kLossLevels.size() &&
         2 * conditions.loss_fraction > kLossLevels[loss_level_] + kLossLevels[loss_level_ + 1]) {
    ++loss_level_;
  }
}

RepairPlan RepairPolicy::plan_lossy_transmission(TrafficClass traffic_class, Duration slack, uint8_t hops_ahead,
                                                 bool is_retransmission, bool allows_parity) const {
  const Duration round = conditions_.round_duration;
  const int rounds = static_cast<int>(std::min<int64_t>(slack / round, kMaxRoundCount));
  if (rounds == kMaxRoundCount && round <= kNegligibleRoundDuration) return {};
  const int hops = std::min<int>(hops_ahead, kMaxHopCount);
  const bool is_bursty = conditions_.burst_duration >= kMinBurstDuration;
  const uint8_t level = std::max<uint8_t>(loss_level_, is_retransmission ? kMinRetransmissionLossLevel : 0);
  const Decision decision = get_decisions(traffic_class, level, is_bursty)[rounds][hops];

  RepairPlan plan;
  plan.needs_tail_probe = rounds > 0 && rounds <= kMaxTailProbeRounds && conditions_.loss_fraction >= kMinTailProbeLoss;
  // The time that redundancy may take on this hop: a share of the last slack, or a part of a round.
  const Duration allowance = rounds == 0 ? slack * 2 / (2 + hops) : round / 2;
  if (allows_parity && is_video(traffic_class) && !is_bursty && decision.loss_penalty >= kMinParityPenalty &&
      (rounds == 0 || conditions_.loss_fraction >= kMinTailProbeLoss)) {
    plan.parity_penalty = decision.loss_penalty;
    plan.parity_delay = std::min(rounds == 0 ? allowance * 3 / 4 : allowance / 2, kMaxParityDelay);
    return plan;
  }
  if (!uses_copies_ || decision.transmission_count == 1) return plan;

  plan.copy_count = decision.transmission_count - 1;
  const Duration max_spacing = std::max(allowance / (plan.copy_count + (rounds == 0 ? 1 : 0)), 1us);
  const Duration spacing = std::max(from_seconds(kSpacingPerBurst * to_seconds(conditions_.burst_duration)),
                                    is_video(traffic_class) ? kMinVideoSpacing : kMinAudioSpacing);
  plan.copy_spacing = std::min(spacing, max_spacing);
  if (kind_ == LinkKind::kAccess) plan.copy_grace = std::min(max_spacing - plan.copy_spacing, kMaxCopyGrace);
  return plan;
}

size_t choose_parity_count(size_t source_count, double loss_fraction, double mean_penalty) {
  const double loss = std::min(loss_fraction, kLossLevels.back());
  // A lost symbol stays lost if parity_count or more of the others are lost too. That is the chance that fewer than
  // source_count of them arrive, so each added symbol subtracts one term of a negative binomial distribution.
  const double unprotected_cost = static_cast<double>(source_count) * loss * mean_penalty;
  double unrecovered = 1;
  double term = std::pow(1 - loss, source_count);
  double best_cost = unprotected_cost;
  size_t best_count = 0;
  for (size_t count = 1; static_cast<double>(count) < best_cost && count <= source_count + kMaxTransmissionCount;
       ++count) {
    unrecovered -= term;
    term *= loss * static_cast<double>(source_count + count - 1) / static_cast<double>(count);
    if (const double cost = static_cast<double>(count) + unrecovered * unprotected_cost; cost < best_cost) {
      best_cost = cost;
      best_count = count;
    }
  }
  return best_count;
}

void RepairBudget::record_original(TrafficClass traffic_class, size_t size) {
  const size_t index = is_video(traffic_class) ? 1 : 0;
  accounts_[index].earned += kRepairRatios[index] * static_cast<double>(size);
}

bool RepairBudget::charge_redundancy(TrafficClass traffic_class, size_t size) {
  return charge_bytes(traffic_class, size, kRetransmissionReserve);
}

bool RepairBudget::charge_bytes(TrafficClass traffic_class, size_t size, double reserve_fraction) {
  Account& account = accounts_[is_video(traffic_class) ? 1 : 0];
  if (account.spent >= (account.earned + kBaseBudgetBytes) * (1 - reserve_fraction)) return false;
  account.spent += static_cast<double>(size);
  return true;
}

void RepairBudget::expire_credit(Instant now) {
  const Duration elapsed = now - last_expiry_time_;
  if (elapsed < kBudgetMemory / 10) return;
  last_expiry_time_ = now;
  const double factor = std::exp(-to_seconds(elapsed) / to_seconds(kBudgetMemory));
  for (Account& account : accounts_) {
    account.earned = std::floor(account.earned * factor);
    account.spent = std::floor(account.spent * factor);
  }
}

}  // namespace wovenline
