#pragma once

#include "link/link_feedback.h"
#include "link/rate/recent_minimum.h"
#include "link/rate/trunk/trunk_messages.h"

namespace wovenline {

// Turns one lane's acknowledgements into DeliverySamples.
class DeliverySampler {
 public:
  void record_feedback(Instant now, const LinkFeedback& feedback, DataRate send_rate);
  // The next feedback ends an outage, whose duration says nothing about a capacity.
  void skip_next_sample() { skips_sample_ = true; }
  // Ends a sampling interval. Returns true if it had enough loss or queue delay to be reported at once; the intervals
  // that have not are merged into one sample.
  bool finish_interval();
  InlineVector<DeliverySample, 2> take_samples(Instant now);

  // Without queues, unless they stand for 300 ms.
  Duration get_round_trip_time() const { return std::min(min_round_trip_time_.get_minimum(), Duration(1s)); }
  // The mean change of the one-way delay between two acknowledgements.
  Duration get_jitter() const { return jitter_; }

 private:
  // A rise of the one-way delay that the round trip does not share.
  struct Standstill {
    Duration duration{};
    // From before it.
    Duration delay{};
    Duration reverse_delay{};
    int feedback_count = 0;
  };

  void track_delay(Instant now, const LinkFeedback& feedback);
  void track_standstill(Instant now, const LinkFeedback& feedback, Duration delay);
  void update_stall_delay(const DeliverySample& sample, Duration previous_queue_delay, DataRate send_rate);

  DeliverySample running_;
  DeliverySample newest_;
  DeliverySample earlier_;
  // Of the last datagrams of newest_ and of running_.
  Instant newest_send_time_;
  Instant send_time_ = kDistantPast;
  // One-way delays, with the unknown offset of the peer's clock.
  Duration delay_{};
  Duration base_delay_{};
  // The last reverse delay that a standstill has not shortened, and its send time.
  Duration usual_reverse_delay_{};
  Instant usual_reverse_delay_time_ = kDistantPast;
  // It becomes a part of base_delay_ if it lasts. Its duration is zero without one.
  Standstill standstill_;
  Duration jitter_{};
  Duration stall_delay_{};
  bool skips_sample_ = false;
  DataRate peak_send_rate_;
  RecentMinimum min_round_trip_time_;
};

}  // namespace wovenline
