#pragma once

#include "link/congestion/outage_filter.h"
#include "link/congestion/queue_length_estimator.h"
#include "link/congestion/size_bias.h"
#include "link/congestion/span_builder.h"
#include "link/congestion/tolerance.h"
#include "link/link_config.h"

namespace wovenline {

// Turns feedback into congestion signals: delay, loss, or loss that favours large datagrams.
class SignalMonitor {
 public:
  explicit SignalMonitor(LinkKind kind) : is_trunk_(kind == LinkKind::kTrunk) {}

  std::optional<DeliverySpan> build_span(const LinkFeedback& feedback) { return spans_.add_feedback(feedback); }
  // Returns span as the tests for a bottleneck must see it. usual_rate is what the link has been sending.
  // is_paused: video has waited for lagging acknowledgements.
  DeliverySpan add_sample(Instant now, const LinkFeedback& feedback, DeliverySpan span, DataRate usual_rate,
                          bool is_paused);
  // For the spans outside a backoff, which judges loss itself.
  void add_loss_sample(const DeliverySpan& span);
  // transmission_time is the delay that one datagram causes without a queue.
  void set_tolerance(Instant now, const Tolerance& tolerance, Duration transmission_time);

  // The datagrams that show congestion, or null.
  const DeliverySpan* get_signal_span(bool is_probing) const;
  // Whether span mostly covers a time before the link carried carried_rate, and so cannot measure its throughput.
  bool is_outdated(const DeliverySpan& span, DataRate carried_rate) const;
  // Whether the signal of span calls for a backoff on a link without a known bottleneck. If not, its loss is observed
  // further or accepted as random.
  bool screen_signal(Instant now, const DeliverySpan& span, Duration round_trip_time);
  void discard_signal();
  // For datagrams that were sent at a rate which is already known to be too high.
  void discard_loss_signal();

  DelayMonitor& get_delay() { return delay_; }
  LossMonitor& get_loss() { return loss_; }
  SizeBias& get_size_bias() { return size_bias_; }

 private:
  bool has_size_bias() const;
  bool is_size_bias_repeated(Instant now);

  bool is_trunk_;
  SpanBuilder spans_;
  DelayMonitor delay_;
  LossMonitor loss_;
  OutageFilter outages_;
  SizeBias size_bias_;
  // Of the last signal that had no other evidence.
  Instant size_bias_time_ = kDistantPast;
  QueueLengthEstimator queue_length_;
  Tolerance tolerance_ = get_unlimited_tolerance(0);
};

}  // namespace wovenline
