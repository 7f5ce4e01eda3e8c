#pragma once

#include "link/datagram_builder.h"
#include "link/link_pacers.h"
#include "link/offered_bytes.h"
#include "link/recovery/liveness_monitor.h"

namespace wovenline {

// The sending direction of a link. It admits messages, and chooses when a datagram leaves and of what kind it is, both
// as the policy's last decision says.
class LinkSender {
 public:
  // acks belongs to the receiving direction; its acknowledgements ride on this one.
  LinkSender(const LinkConfig& config, const LinkSession& session, std::unique_ptr<LinkPolicy> policy,
             MessageStore& store, AckTracker& acks, Instant now, uint64_t seed);

  // See Link.
  bool send_message(Instant now, Bytes header, Bytes body, const MessageOptions& options);
  void process_ack(Instant now, Instant arrival_time, const AckFrame& frame);
  void poll(Instant now, DatagramSink& sink);
  void set_overload(Duration socket_backlog, bool is_relay_overloaded);
  Instant get_next_timeout() const;
  void visit_unacknowledged(Instant now, bool hands_over, const MessageVisitor& visitor);
  void set_path(Instant now, const NetworkPath& path);
  // Passes the feedback and the offered bytes so far to the policy, and applies its decision.
  void update_policy(Instant now);

  const NetworkPath& get_path() const { return builder_.get_path(); }
  LinkStatistics get_statistics() const;
  LivenessMonitor& get_liveness() { return liveness_; }
  LinkPolicy& get_policy() { return *policy_; }
  const LinkDecision& get_decision() const { return decision_; }
  const LossDetector& get_detector() const { return detector_; }

 private:
  // A timeout that is served this late shows that the process was stalled. Less delay raises no signal.
  static constexpr Duration kMinLocalStall = 15ms;

  void record_activity(Instant now) {
    if (now - last_activity_time_ >= kMinLocalStall) detect_local_stall(now);
    last_activity_time_ = now;
  }
  void detect_local_stall(Instant now);
  bool admit_media(Instant now, size_t size, Priority priority, bool is_duplicate);
  bool enqueue_message(Instant now, Bytes header, Bytes body, const MessageOptions& options);
  void schedule_flush(Instant now, const MessageOptions& options);
  void request_flush(Instant now);
  LinkSummary make_summary(Instant now) const;
  void run_probe_timers(Instant now);

  bool can_wait_for_audio(Instant time) const;
  bool is_window_full(Instant now) const;
  bool is_mtu_probe_due(Instant now) const;
  Instant get_ack_time() const;
  Instant get_pacer_ready_time(QueueMask queues) const { return pacers_.get_ready_time(queues, decision_.rate); }
  Instant get_backlog_ready_time() const;
  QueueMask get_permitted_queues(Instant now) const;
  QueueMask get_audio_parity_queues() const;

  void flush_queues(Instant now, DatagramSink& sink);
  bool send_next_datagram(Instant now, DatagramSink& sink);
  void send_chunks(Instant now, QueueMask queues, DatagramSink& sink);
  void send_padding(Instant now, DatagramSink& sink);
  void record_datagram(Instant now, BuiltDatagram datagram);

  Instant last_activity_time_;
  // The last result of get_next_timeout.
  mutable Instant announced_timeout_ = kNever;
  Instant last_media_time_ = kDistantPast;
  // When audio that does not wait was last offered, and when more is expected.
  Instant last_audio_time_ = kDistantPast;
  Instant next_audio_time_ = kNever;
  Instant last_eliciting_time_ = kDistantPast;
  Instant last_flush_time_ = kDistantPast;
  Instant last_poll_time_ = kDistantPast;
  Instant flush_time_ = kNever;
  // The flush that the parts of a frame have asked for, and the time of the first part.
  Instant frame_flush_time_ = kNever;
  Instant frame_start_time_ = kNever;
  Instant policy_update_time_ = kDistantPast;
  Instant tail_probe_time_ = kNever;
  // The mean wait from a datagram to the next one, which reveals its loss.
  Duration mean_send_gap_{};
  uint32_t paced_backlog_bytes_ = 0;
  uint32_t max_queued_bytes_;
  uint8_t tail_probe_count_ = 0;

  std::unique_ptr<LinkPolicy> policy_;
  AckTracker& acks_;
  LinkDecision decision_;
  LinkCounters counters_;
  OfferedBytes offered_;
  LinkPacers pacers_;
  SendQueue queue_;
  RepairTracker tracker_{queue_, decision_.repair};
  LossDetector detector_;
  LivenessMonitor liveness_;
  SendRateMeter rates_;
  DatagramBuilder builder_;
  // The datagrams below this number hold only messages that were handed over to another link.
  uint64_t handover_end_number_ = 0;
};

}  // namespace wovenline
