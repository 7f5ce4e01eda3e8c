#pragma once

#include "common/units.h"
#include "link/traffic_class.h"

namespace wovenline {

// Bounds repair in proportion to the original traffic, so that loss cannot multiply a link's rate.
class RepairBudget {
 public:
  // Control and audio may need six copies. See RepairDecision::video_budget_factor.
  void add_credit(TrafficClass traffic_class, size_t original_size, size_t video_budget_factor = 1) {
    get_account(traffic_class).earned +=
        static_cast<double>(original_size * (is_video(traffic_class) ? video_budget_factor : 8));
  }
  // These return false, and charge nothing, if the budget is exhausted.
  bool charge_retransmission(TrafficClass traffic_class, size_t size) { return charge_bytes(traffic_class, size, 0); }
  bool charge_parity(TrafficClass traffic_class, size_t size);
  // Returns how many of copy_count copies fit. As the budget runs out, later copies and higher layers go first.
  uint8_t charge_copies(TrafficClass traffic_class, size_t size, uint8_t copy_count);
  // Call periodically: it lets unused credit expire.
  void expire_credit(Instant now);

 private:
  bool charge_bytes(TrafficClass traffic_class, size_t size, double reserve_fraction);

  struct Account {
    // Both decay over about a second.
    double earned = 0;
    double spent = 0;
  };
  Account& get_account(TrafficClass traffic_class) { return accounts_[is_video(traffic_class) ? 1 : 0]; }

  std::array<Account, 2> accounts_;
  Instant last_expiry_time_ = kDistantPast;
};

}  // namespace wovenline
