#pragma once

#include <array>

#include "link/link_feedback.h"
#include "link/rate/trunk_messages.h"

namespace wovenline {

// Turns one lane's acknowledgements into DeliverySamples.
class DeliverySampler {
 public:
  void record_feedback(Instant now, const LinkFeedback& feedback, DataRate send_rate);
  // Ends a sampling interval. Returns true if it had enough loss or queue delay to be reported at once; the intervals
  // that have not are merged into one sample.
  bool finish_interval();
  InlineVector<DeliverySample, 2> take_samples(Instant now);

  // Without queues, unless they stand for 300 ms.
  Duration get_round_trip_time() const { return std::min(min_round_trip_times_[0], min_round_trip_times_[1]); }
  // The mean change of the one-way delay between two acknowledgements.
  Duration get_jitter() const { return jitter_; }

 private:
  struct Interval {
    Instant last_send_time;
    Duration send_duration{};
    Duration arrival_duration{};
    uint32_t datagram_count = 0;
    uint32_t delivered_bytes = 0;
    uint32_t lost_bytes = 0;
    Duration queue_delay_sum{};
    int feedback_count = 0;

    void append_interval(const Interval& next);
    DeliverySample to_sample(Instant now) const;
  };

  Duration measure_queue_delay(const LinkFeedback& feedback);
  void update_stall_delay(const Interval& interval, Duration previous_queue_delay, DataRate send_rate);

  Interval running_;
  Interval newest_;
  Interval earlier_;
  Instant send_time_ = kDistantPast;
  // One-way delays, with the unknown offset of the peer's clock.
  Duration delay_{};
  Duration base_delay_{};
  Duration jitter_{};
  Duration stall_delay_{};
  DataRate peak_send_rate_;
  std::array<Duration, 2> min_round_trip_times_{kDeliveryDeadline, kDeliveryDeadline};
  Instant window_start_time_ = kDistantPast;
};

}  // namespace wovenline
