#pragma once

#include <algorithm>
#include <cmath>

#include "link/link_feedback.h"

namespace wovenline {

// More loss than this is not assumed to be harmless when estimating capacity or sizing repair.
inline constexpr double kMaxRandomLoss = 0.35;

// Above what is treated as random loss (30%), with a margin for small samples.
inline constexpr double kSevereLoss = 0.4;

// More loss than this needs a test before it counts as random: a policer above the mean rate drops up to half of each
// video frame, however little repair adds.
inline constexpr double kMaxUntestedLoss = 0.25;

// The fate of the datagrams that were sent between two acknowledged ones.
struct DeliverySpan {
  uint32_t feedback_count = 0;
  double delivered_count = 0;
  double lost_count = 0;
  double delivered_bytes = 0;
  double lost_bytes = 0;
  double squared_bytes = 0;
  // Sums over the feedback of the products of its counts, from which get_loss_dispersion follows.
  double lost_by_lost = 0;
  double lost_by_delivered = 0;
  double delivered_by_delivered = 0;
  // The feedback whose loss OutageFilter has replaced.
  uint32_t filtered_count = 0;
  Duration send_duration{};
  Duration arrival_duration{};

  DeliverySpan& operator+=(const DeliverySpan& other) {
    feedback_count += other.feedback_count;
    filtered_count += other.filtered_count;
    delivered_count += other.delivered_count;
    lost_count += other.lost_count;
    delivered_bytes += other.delivered_bytes;
    lost_bytes += other.lost_bytes;
    squared_bytes += other.squared_bytes;
    lost_by_lost += other.lost_by_lost;
    lost_by_delivered += other.lost_by_delivered;
    delivered_by_delivered += other.delivered_by_delivered;
    send_duration += other.send_duration;
    arrival_duration += other.arrival_duration;
    return *this;
  }

  // For exponentially weighted sums; feedback_count is unchanged.
  void scale_by(double factor) {
    delivered_count *= factor;
    lost_count *= factor;
    delivered_bytes *= factor;
    lost_bytes *= factor;
    squared_bytes *= factor;
    lost_by_lost *= factor;
    lost_by_delivered *= factor;
    delivered_by_delivered *= factor;
    send_duration = from_seconds(to_seconds(send_duration) * factor);
    arrival_duration = from_seconds(to_seconds(arrival_duration) * factor);
  }

  double get_datagram_count() const { return delivered_count + lost_count; }
  double get_byte_count() const { return delivered_bytes + lost_bytes; }
  double get_mean_size() const { return get_byte_count() / std::max(get_datagram_count(), 1.0); }
  double get_loss_fraction() const { return lost_count / std::max(get_datagram_count(), 1.0); }
  DataRate get_send_rate() const {
    return DataRate::from_bytes(delivered_bytes + lost_bytes, std::max(send_duration, kMinDuration));
  }

  DataRate get_arrival_rate() const {
    return DataRate::from_bytes(delivered_bytes, std::max(arrival_duration, kMinDuration));
  }

  // The rate that left the bottleneck. Random loss applies after it, so the datagrams lost that way count.
  DataRate get_throughput(double random_loss_fraction) const {
    const double byte_count =
        std::min(delivered_bytes / (1 - std::min(random_loss_fraction, kMaxRandomLoss)), delivered_bytes + lost_bytes);
    return DataRate::from_bytes(byte_count, std::max({send_duration, arrival_duration, kMinDuration}));
  }

  // The variance of the loss as a multiple of that of independent loss. Outages raise it; steady overload does not.
  double get_loss_dispersion() const {
    const double loss = get_loss_fraction();
    const double deviation = (1 - loss) * (1 - loss) * lost_by_lost - 2 * loss * (1 - loss) * lost_by_delivered +
                             loss * loss * delivered_by_delivered;
    return std::max(deviation / std::max(lost_count * (1 - loss), 1.0), 1.0);
  }

  // By more than chance and a margin.
  bool has_more_loss_than(double loss_fraction) const {
    const double variance = loss_fraction * (1 - loss_fraction) / std::max(get_datagram_count(), 1.0);
    return lost_count >= kMinLostCount &&
           get_loss_fraction() > loss_fraction + kMinExcessLoss + kSignificantDeviations * std::sqrt(variance);
  }

 private:
  static constexpr double kMinLostCount = 3;
  static constexpr double kMinExcessLoss = 0.03;
  static constexpr double kSignificantDeviations = 2.5;
  static constexpr Duration kMinDuration = 1ms;
};

}  // namespace wovenline
