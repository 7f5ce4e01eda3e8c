#pragma once

#include <optional>

#include "link/congestion/delay_monitor.h"
#include "link/congestion/size_bias.h"

namespace wovenline {

// The experiment that follows a congestion signal: send below the measured throughput, in one or more rounds, and see
// whether the delay or the loss falls. Random loss and a longer path do not respond.
class Backoff {
 public:
  enum class Outcome : uint8_t {
    kPending,
    // The signal ended when the rate fell.
    kRelieved,
    // The signal ended before the rate fell.
    kTransient,
    // What remains of the signal does not depend on the rate.
    kIndependent,
  };

  // What was known before the signal.
  struct Context {
    double random_loss_fraction = 0;
    // What the link has been sending.
    DataRate usual_rate;
    // This link, or another between the same regions, has found a bottleneck.
    bool expects_bottleneck = false;
    // Severe loss has recently ended by itself.
    bool has_outages = false;
    // The signal is that of a CollapseDetector.
    bool is_collapse = false;
  };

  // signal_span holds the datagrams that raised the signal. delay and size_bias must outlive the backoff, which
  // restarts size_bias when a round has used its evidence.
  Backoff(Instant now, const DeliverySpan& signal_span, const DelayMonitor& delay, SizeBias& size_bias,
          const Context& context);

  // audio_rate is the audio that the link sends whatever the pacing rate.
  Outcome add_sample(Instant now, Instant send_time, const DeliverySpan& span, DataRate audio_rate);

  // span holds the datagrams that arrived while the queue grew or overflowed.
  void record_busy_period(Instant now, const DeliverySpan& span);

  DataRate get_pacing_rate() const;
  // The throughput of the last round that was congested, or else of the signal.
  DataRate get_capacity() const;
  // Some evidence cannot be explained by a longer and lossier path.
  bool is_confirmed() const { return is_confirmed_; }
  // Confirmed, or delay and loss rose together.
  bool is_probable() const { return is_confirmed_ || has_lossy_queue_; }
  // The last round still showed the bottleneck.
  bool is_congested() const { return is_congested_; }
  // The queue may make audio late, so repair would only delay its draining.
  bool has_long_queue() const;
  // The signal was a stalled host's or an outage's, as datagrams sent at the old rate have shown.
  bool is_rate_cleared() const { return is_rate_cleared_; }
  // The datagrams that met a queue far from full, if they are enough to measure the random loss; otherwise null.
  const DeliverySpan* get_random_span() const;
  bool is_collapse() const { return context_.is_collapse; }
  bool has_seen_queue() const { return has_seen_queue_; }
  // The datagrams since the signal last responded to the rate.
  const DeliverySpan& get_residual_span() const { return residual_span_; }
  // The datagrams with which they are compared.
  const DeliverySpan& get_reference_span() const { return reference_span_; }

 private:
  void start_round(Instant now, const DeliverySpan& signal_span);
  Outcome add_signal_sample(const DeliverySpan& span);
  bool is_collapse_refuted(Instant send_time, const DeliverySpan& span);
  void evaluate_signal();
  void measure_random_loss(const DeliverySpan& span);
  bool is_test_complete() const;
  Outcome evaluate_test(Instant now, DataRate audio_rate);
  void record_response(Instant now);
  bool is_independent(Instant now) const;
  void check_lossy_queue(const DeliverySpan& span);
  bool has_drained() const;
  bool is_lossy_jitter_likely() const;
  bool has_confirming_bias() const;
  bool has_excess_loss(const DeliverySpan& span) const;

  const DelayMonitor& delay_;
  SizeBias& size_bias_;
  Context context_;
  Duration initial_delay_;
  Duration peak_delay_;
  int round_count_ = 0;
  bool is_confirmed_ = false;
  bool has_lossy_queue_ = false;
  bool has_seen_queue_ = false;
  bool is_rate_cleared_ = false;
  // Delivered since the last loss.
  double lossless_bytes_ = 0;
  bool has_seen_busy_period_ = false;
  // The delivered rate at which more traffic was only dropped.
  std::optional<DataRate> saturation_rate_;
  DeliverySpan capacity_span_;
  DeliverySpan random_span_;
  DataRate min_capacity_;

  // Since the signal last responded, and the datagrams before that.
  Instant response_time_;
  Duration response_queue_delay_{};
  DeliverySpan residual_span_;
  DeliverySpan reference_span_;

  // Of the current round.
  Instant round_start_time_;
  DataRate throughput_;
  bool is_congested_ = false;
  // Datagrams sent before the round, the newest of them not yet merged, and those sent during it.
  DeliverySpan signal_span_;
  DeliverySpan recent_span_;
  DeliverySpan test_span_;
};

}  // namespace wovenline
