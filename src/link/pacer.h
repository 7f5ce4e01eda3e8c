#pragma once

#include <algorithm>

#include "common/units.h"

namespace wovenline {

// Spaces datagrams at a rate that may change. Sending puts the balance in debt, so any size can be sent.
class Pacer {
 public:
  bool is_active() const { return rate_ > DataRate(); }

  // A zero rate deactivates the pacer. The balance grows up to max_balance bytes.
  void set_rate(Instant now, DataRate rate, double max_balance) {
    const double refilled = balance_ + rate_.get_bytes_in(std::max(now - update_time_, Duration::zero()));
    balance_ = is_active() ? std::min(refilled, max_balance) : 0;
    rate_ = rate;
    update_time_ = now;
  }

  void record_sent_bytes(size_t size) { balance_ -= is_active() ? static_cast<double>(size) : 0; }
  // For a pacer that some of the recorded traffic does not obey.
  void limit_debt(double max_debt) { balance_ = std::max(balance_, -max_debt); }

  // When the debt has fallen to allowed_debt bytes; kDistantPast if it already has.
  Instant get_ready_time(double allowed_debt = 0) const {
    if (!is_active() || balance_ >= -allowed_debt) return kDistantPast;
    return update_time_ + rate_.get_time_for(-allowed_debt - balance_) + 1us;
  }
  DataRate get_rate() const { return rate_; }

 private:
  DataRate rate_;
  double balance_ = 0;
  Instant update_time_;
};

}  // namespace wovenline
