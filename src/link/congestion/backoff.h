#pragma once

#include <optional>

#include "link/congestion/delay_monitor.h"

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

  enum class Bottleneck : uint8_t { kNone, kQueue, kPolicer };

  // What was known before the signal.
  struct Context {
    double random_loss_fraction = 0;
    // What the link has been sending, and the audio that it keeps sending.
    DataRate usual_rate;
    DataRate protected_rate;
    Bottleneck bottleneck = Bottleneck::kNone;
    // Severe loss has recently ended by itself.
    bool has_outages = false;
  };

  // signal_span holds the datagrams that raised the signal.
  Backoff(Instant now, const DeliverySpan& signal_span, const DelayMonitor& delay, const Context& context);

  Outcome add_sample(Instant now, Instant send_time, const DeliverySpan& span, const DelayMonitor& delay);

  // Evidence from outside the experiment shows that the delay and the loss are a full queue's.
  void record_full_queue();

  DataRate get_pacing_rate() const;
  DataRate get_throughput() const { return throughput_; }
  // The throughput of the last round with evidence of a bottleneck. Delay with loss counts until no round responds.
  std::optional<DataRate> get_confirmed_throughput() const { return confirmed_throughput_; }
  // The queue may make audio late, so repair would only delay its draining.
  bool has_long_queue() const;
  bool is_certain() const { return is_certain_; }
  bool has_seen_queue() const { return has_seen_queue_; }
  // The highest queue delay at which datagrams were lost, or zero.
  Duration get_overflow_delay() const { return overflow_delay_; }
  int get_round_count() const { return round_count_; }
  Instant get_start_time() const { return start_time_; }
  // The datagrams sent before the current round, and in it.
  const DeliverySpan& get_signal_span() const { return signal_span_; }
  const DeliverySpan& get_test_span() const { return test_span_; }

 private:
  void start_round(Instant now, const DeliverySpan& signal_span, const DelayMonitor& delay);
  Outcome add_signal_sample(const DeliverySpan& span, const DelayMonitor& delay);
  void update_throughput(const DelayMonitor& delay);
  void confirm_round(bool is_certain = true);
  bool is_test_complete(const DelayMonitor& delay) const;
  Outcome evaluate_test(Instant now, const DelayMonitor& delay);
  Duration get_test_time(const DelayMonitor& delay) const;
  bool has_excess_loss(const DeliverySpan& span) const;

  Context context_;
  std::optional<DataRate> confirmed_throughput_;
  // The throughput of the last round that clearly helped, and the loss and delay that it left.
  std::optional<DataRate> effective_throughput_;
  double lowest_loss_ = 1;
  Duration lowest_queue_delay_ = Duration::max();
  // Some evidence cannot be explained by a longer and lossier path.
  bool is_certain_ = false;
  bool has_seen_queue_ = false;
  bool has_seen_severe_loss_ = false;
  bool has_starved_audio_ = false;
  bool has_full_queue_ = false;
  int round_count_ = 0;
  Duration initial_delay_;
  Instant start_time_;
  // The start of the first round since the signal last responded.
  Instant response_time_;

  // Of the current round.
  bool is_confirmed_ = false;
  bool has_queue_ = false;
  Instant round_start_time_;
  DataRate throughput_;
  DataRate min_throughput_;
  Duration queue_delay_{};
  Duration test_start_queue_delay_{};
  Duration overflow_delay_{};
  // Since response_time_.
  Duration min_queue_delay_ = Duration::max();
  Duration max_queue_delay_{};
  // Datagrams sent before the round, the newest of them not yet merged, and those sent during it.
  DeliverySpan signal_span_;
  DeliverySpan recent_span_;
  DeliverySpan test_span_;
};

}  // namespace wovenline
