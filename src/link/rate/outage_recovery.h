#pragma once

#include <algorithm>

#include "common/units.h"

namespace wovenline {

// The period after an outage, in which a trunk sends its backlog. The outage has left no measurement of the path, and
// sibling trunks resume at the same time, so the rate is bounded by a multiple of the offered rate.
class OutageRecovery {
 public:
  // Call for every message except duplicates of audio, which an outage multiplies.
  void record_offered_bytes(Instant now, size_t size) {
    if (const Duration elapsed = now - interval_start_time_; elapsed >= kRateInterval) {
      peak_rate_ = std::max(DataRate::from_bytes(interval_bytes_, elapsed),
                            peak_rate_ * std::max(1 - to_seconds(elapsed) / to_seconds(kRateMemory), 0.0));
      interval_start_time_ = now;
      interval_bytes_ = 0;
    }
    interval_bytes_ += static_cast<double>(size);
  }
  void start_recovery(Instant now) { end_time_ = now + kDuration; }
  bool is_active(Instant now) const { return now < end_time_; }

  // Returns rate, lowered to the limit while the recovery is active. A zero rate means unlimited.
  DataRate limit_rate(Instant now, DataRate rate) const {
    if (!is_active(now)) return rate;
    const DataRate offered_rate = std::max(peak_rate_, DataRate::from_bytes(interval_bytes_, kRateInterval));
    const DataRate limit = std::max(offered_rate * kRateGain, kMinRate);
    return rate > DataRate() ? std::min(rate, limit) : limit;
  }

 private:
  // By then, every message from the outage has been sent or has expired.
  static constexpr Duration kDuration = kDeliveryDeadline;
  // Any gain above 1 sends a backlog in time if the oldest message goes first. The rest covers headers and repair.
  static constexpr double kRateGain = 1.6;
  // For the control messages that an idle trunk has accumulated.
  static constexpr DataRate kMinRate = DataRate::from_kbit_s(500);
  // Five audio packets per flow.
  static constexpr Duration kRateInterval = 100ms;
  // Outlasts a short outage, during which routing offers the trunk nothing.
  static constexpr Duration kRateMemory = 2s;

  Instant end_time_ = kDistantPast;
  Instant interval_start_time_ = kDistantPast;
  double interval_bytes_ = 0;
  DataRate peak_rate_;
};

}  // namespace wovenline
