// Capacity estimation and shedding for the sending direction of one link. All sizes and rates are in IP bytes.
#pragma once

#include <memory>
#include <optional>

#include "link/congestion/audio_report.h"
#include "link/congestion/bottleneck_summary.h"
#include "link/link_config.h"
#include "link/link_feedback.h"
#include "wire/priority.h"

namespace wovenline {

class CongestionController {
 public:
  CongestionController(const LinkConfig& config, Instant now, uint64_t seed);
  ~CongestionController();

  // Called for all media messages, those at or above the priority limit included.
  void record_offered_bytes(Priority priority, size_t size);
  // Ack-eliciting datagrams, the last of which left at now. padding_size is the part of size spent on probing.
  void record_sent_bytes(Instant now, size_t size, size_t padding_size);
  void record_feedback(Instant now, const LinkFeedback& feedback);
  // This process has not run for duration.
  void record_local_stall(Instant now, Duration duration);
  // Called in every update of the policy, with the bytes that wait for the pacer.
  void update_state(Instant now, size_t queued_bytes);

  // Video, copies and parity are sent only while all traffic stays below this rate, which may be zero. It is nullopt
  // while no bottleneck is known.
  std::optional<DataRate> get_pacing_rate() const;
  // Bounds all traffic but bare acknowledgements. Control messages, audio and its retransmissions obey this rate alone.
  std::optional<DataRate> get_audio_pacing_rate() const;
  // The bottleneck drops without queueing, so audio must not be sent ahead of the pacer.
  bool is_policed() const;
  // Acknowledgements are overdue, so video must wait. Set by update_state.
  bool is_stalled() const;
  // While probing for capacity, the total rate that the link fills with parity or padding; otherwise zero.
  DataRate get_probe_rate() const;
  // The loss that sending less would not remove. Proactive repair is sized for this, never for congestion loss.
  double get_random_loss_fraction() const;
  // This link's share of its bottleneck, before random loss; nullopt while none is confirmed.
  std::optional<DataRate> get_capacity() const;
  Priority get_priority_limit() const;
  BottleneckSummary get_summary() const;
  // The merged summaries of all trunks between the same two regions, this one included.
  void set_shared_summary(Instant now, const BottleneckSummary& summary);
  // The exchange with the AudioLimiter of a trunk's region pair. A report is returned once.
  std::optional<AudioReport> take_audio_report();
  void set_audio_allowance(Instant now, const AudioAllowance& allowance);
  // While audio alone fills the link, fuller datagrams make room for more calls.
  Duration get_min_batch_delay() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace wovenline
