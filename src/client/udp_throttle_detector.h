// Tells whether the caller's network throttles UDP, from what follows each move of the call from TLS to UDP. A throttle
// with a deep bucket passes UdpTrial, and applies to the links to all relays.
#pragma once

#include "common/units.h"

namespace wovenline {

class UdpThrottleDetector {
 public:
  // The state of the call and of the link to its primary.
  struct Sample {
    bool uses_tls = false;
    bool is_call_interrupted = false;
    bool is_call_degraded = false;
    bool is_suspect = false;
    bool has_repeated_suspicion = false;
    double loss_fraction = 0;
    Duration round_trip_time{};
    Instant last_receive_time = kDistantPast;
    // Whether the round trip over TLS shows retransmissions, or jitter that looks like them.
    bool has_stream_loss = false;
  };

  // Called every few tens of milliseconds.
  void add_sample(Instant now, const Sample& sample);

  // Whether the primary should be dialled over TLS although it answers over UDP.
  bool is_testing_tls(Instant now) const { return now < test_end_time_; }
  // Whether all links should use TLS.
  bool is_udp_suspended(Instant now) const { return now < hold_end_time_; }
  // Whether TLS meets lasting loss or degrades the call, so that UDP is retried without backoff.
  bool is_tls_impaired() const { return is_tls_impaired_; }

 private:
  void record_transport_change(Instant now);
  void add_tls_sample(Instant now, const Sample& sample);
  void add_udp_sample(Instant now, const Sample& sample);

  bool uses_tls_ = false;
  // When uses_tls_ last changed.
  Instant change_time_ = kDistantPast;
  // When the link over UDP last failed the call, and last received a datagram.
  Instant udp_failure_time_ = kDistantPast;
  Instant udp_receive_time_ = kDistantPast;
  // Each is kNever without that loss.
  Instant udp_loss_start_time_ = kNever;
  Instant stream_loss_start_time_ = kNever;
  bool is_tls_impaired_ = false;
  Instant test_end_time_ = kDistantPast;
  int quick_return_count_ = 0;
  // For how long a suspension lasts although the call is degraded; zero before the first.
  Duration min_hold_time_{};
  // When the round trip over TLS last looked like loss, while the call was whole and while it was degraded.
  Instant harmless_jitter_time_ = kDistantPast;
  Instant harmful_loss_time_ = kDistantPast;
  // Whether the first was so just before the call last left TLS.
  bool was_jitter_harmless_ = false;
  Instant hold_end_time_ = kDistantPast;
};

}  // namespace wovenline
