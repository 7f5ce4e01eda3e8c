#include "link/repair_budget.h"

#include <algorithm>
#include <cmath>

namespace wovenline {
namespace {

// Lets a link that has sent little repair a few datagrams, per second.
constexpr double kBaseBudgetBytes = 12'000;
// The share of the budget that redundancy leaves to retransmission, and what each further copy or layer adds to it.
constexpr double kRetransmissionReserve = 0.1;
constexpr double kReserveStep = 0.06;
constexpr Duration kBudgetMemory = 1s;

}  // namespace

bool RepairBudget::charge_parity(TrafficClass traffic_class, size_t size) {
  return charge_bytes(traffic_class, size, kRetransmissionReserve);
}

uint8_t RepairBudget::charge_copies(TrafficClass traffic_class, size_t size, uint8_t copy_count) {
  const int layers_below = std::max(static_cast<int>(traffic_class) - static_cast<int>(TrafficClass::kVideo0), 0);
  uint8_t count = 0;
  while (count < copy_count &&
         charge_bytes(traffic_class, size, kRetransmissionReserve + kReserveStep * (count + layers_below))) {
    ++count;
  }
  return count;
}

bool RepairBudget::charge_bytes(TrafficClass traffic_class, size_t size, double reserve_fraction) {
  Account& account = get_account(traffic_class);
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
