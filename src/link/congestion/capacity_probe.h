#pragma once

#include "link/congestion/delivery_span.h"

namespace wovenline {

// A rising rate that the link fills with padding. Media is restored only up to the rate that arrived without
// congestion, so a failed probe changes no flow.
class CapacityProbe {
 public:
  // How fast the rate grows near known_capacity: cautiously where overshoot costs audio or is dropped at once, and fast
  // where known_capacity was measured during an overload.
  enum class Pace : uint8_t { kCautious, kNormal, kFast };

  CapacityProbe(Instant now, DataRate start_rate, DataRate known_capacity, Duration round_trip_time, Pace pace);

  void update_rate(Instant now);
  void add_sample(Instant now, Instant send_time, const DeliverySpan& span, double random_loss_fraction,
                  bool is_congestion_suspected);

  DataRate get_rate() const { return rate_; }
  DataRate get_validated_rate() const { return validated_rate_; }
  // The latest datagrams if they had more than the random loss, or null.
  const DeliverySpan* get_lossy_span() const { return has_excess_loss_ ? &lossy_span_ : nullptr; }
  // Clearly more than the known capacity has arrived.
  bool has_found_capacity() const;
  bool has_timed_out(Instant now) const;

 private:
  void track_loss(const DeliverySpan& span, double random_loss_fraction);

  Instant start_time_;
  Instant update_time_;
  Instant progress_time_;
  DataRate rate_;
  DataRate known_capacity_;
  DataRate validated_rate_;
  double min_growth_;
  double max_growth_;
  bool is_congestion_suspected_ = false;
  bool has_excess_loss_ = false;
  int lossy_feedback_count_ = 0;
  DeliverySpan span_;
  DeliverySpan lossy_span_;
};

}  // namespace wovenline
