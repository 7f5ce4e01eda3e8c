#pragma once

#include <optional>

#include "link/link_feedback.h"

namespace wovenline {

// Finds a bottleneck that passes a number of packets in each period and drops the rest, by outages that end at regular
// intervals.
class PacketLimitDetector {
 public:
  // Returns the rate that passed in a period whose outage has just ended. With expects_outage, a single outage
  // returns the last such rate again.
  std::optional<DataRate> add_deliveries(std::span<const DatagramDelivery> deliveries, bool expects_outage);

 private:
  std::optional<DataRate> record_outage(const DatagramDelivery& end, int32_t outage_bytes);

  DatagramDelivery previous_;
  // The first delivery after the last outage.
  DatagramDelivery outage_end_;
  Duration period_{};
  // Of consecutive outages with that period.
  int regular_count_ = 0;
  // Whether the last outage was nearly all of the loss since the one before it.
  bool was_only_loss_ = false;
  DataRate passed_rate_;
};

}  // namespace wovenline
