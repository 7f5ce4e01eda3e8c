#pragma once

#include <array>
#include <optional>

#include "link/rate/access_sample.h"
#include "link/rate/recent_minimum.h"

namespace wovenline {

// Finds spans in which the queue of an access link stood and grew by more than jitter explains. The throughput of such
// a span is the link's capacity. A delay that is high but steady, as after a change of the path, yields no span.
class AccessDelayDetector {
 public:
  // round_trip_excess is what the queues of both directions add to the sample's round trip.
  void add_sample(const AccessSample& sample, Duration round_trip_excess);
  // The newest sample ended a burst of size bytes.
  void record_burst(size_t size);
  // Growth counts from the next sample on.
  void restart_detection();

  // The first sample of the span, if the queue has grown up to the newest sample.
  std::optional<AccessSample> find_growth_start() const;
  bool has_queue() const { return span_starts_.has_value(); }
  // Of the newest sample, above the lowest recent delay.
  Duration get_queue_delay() const {
    return newest_.send_time == kDistantPast ? 0us : newest_.get_delay() - get_base_delay();
  }
  Duration get_smoothed_delay() const { return smoothed_delay_; }
  Duration get_smoothed_queue_delay() const {
    return newest_.send_time == kDistantPast ? 0us : smoothed_delay_ - std::min(get_base_delay(), smoothed_delay_);
  }
  // About a quarter of the range of uniform jitter.
  Duration get_jitter() const { return jitter_; }
  // The transmission time of a full datagram, as recent bursts show it, or Duration::max() before the first.
  Duration get_datagram_time() const { return datagram_time_.get_minimum(); }

 private:
  Duration get_base_delay() const { return std::min(base_delay_.get_minimum(), initial_base_delay_); }
  Duration get_growth_threshold() const;
  void update_jitter(Duration delay_change);

  AccessSample newest_;
  RecentMinimum base_delay_;
  // The burst at the start of a call can fill the queue before the first sample. Until the queue has been seen empty,
  // the base is therefore bounded by the round trip of the handshake.
  Duration initial_base_delay_ = Duration::min();
  // The lowest delay since restart_detection.
  Duration reference_delay_ = Duration::max();
  RecentMinimum datagram_time_;
  Duration smoothed_delay_{};
  Duration jitter_ = 5ms;
  Duration last_delay_change_{};
  // While the queue stands: the start of the span, and the sample that replaces it when the span gets long.
  std::optional<std::array<AccessSample, 2>> span_starts_;
};

}  // namespace wovenline
