#pragma once

#include "link/rate/access/access_measurement.h"

namespace wovenline {

// Decides whose datagrams fill a standing queue. Slowing down drains the link's own, and only hands the link to TCP.
class QueueClassifier {
 public:
  enum class Source : uint8_t { kNoQueue, kOwnTraffic, kOtherTraffic, kUnknown };

  // Returns the capacity that an own queue measures. capacity is the present estimate.
  std::optional<DataRate> classify_queue(const AccessMeasurement& measurement, DataRate capacity,
                                         double random_loss_fraction);

  Source get_source() const { return source_; }
  bool suspects_cross_traffic() const { return cross_traffic_score_ >= 0.2; }
  bool has_cross_traffic() const { return cross_traffic_score_ > 0.5; }
  // Whether the delay has recently been seen to grow. A longer path raises it only once.
  bool has_recent_queue(Instant now) const;

 private:
  std::optional<DataRate> classify_span(const AccessMeasurement& measurement, const QueuedSpan& span, DataRate capacity,
                                        double random_loss_fraction);

  Source source_ = Source::kNoQueue;
  // Rises towards 1 while other traffic fills the queue, and falls slowly, since TCP empties it after each loss.
  double cross_traffic_score_ = 0;
  Instant growth_time_ = kDistantPast;
  Instant own_queue_time_ = kDistantPast;
};

}  // namespace wovenline
