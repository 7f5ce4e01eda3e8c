#pragma once

#include <optional>
#include <utility>

#include "link/link_feedback.h"

namespace wovenline {

// Finds a bottleneck that passes a number of packets in each period and drops the rest, by outages that end at regular
// intervals.
class PacketLimitDetector {
 public:
  // Returns the rate that passed in a period whose outage has just ended. With expects_outage, a single outage
  // returns the last such rate again.
  std::optional<DataRate> add_deliveries(std::span<const DatagramDelivery> deliveries, bool expects_outage);
  // The bytes lost since the last call in outages that have no period, and which no limit on the rate explains.
  int64_t take_irregular_outage_bytes() { return std::exchange(irregular_outage_bytes_, 0); }

 private:
  void record_gap(Instant end_time, int32_t missing_bytes);
  bool has_random_outages() const;
  std::optional<DataRate> record_outage(const DatagramDelivery& end, int32_t outage_bytes);

  DatagramDelivery previous_;
  // The first delivery after the last outage.
  DatagramDelivery outage_end_;
  Duration period_{};
  // Of the last outage of any length, and its distance from the one before.
  Instant gap_end_time_ = kDistantPast;
  Duration gap_spacing_{};
  // When an outage last followed another within the shortest period, which no limit on packets explains.
  Instant close_outage_time_ = kDistantPast;
  int64_t irregular_outage_bytes_ = 0;
  // Of consecutive outages with that period.
  int regular_count_ = 0;
  // Whether the last outage was nearly all of the loss since the one before it.
  bool was_only_loss_ = false;
  DataRate passed_rate_;
};

}  // namespace wovenline
