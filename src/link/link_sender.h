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
  // Queues a copy of header followed by body, together 1 to kMaxMessageSize bytes. Returns false if the message was
  // shed or the queue is full.
  bool send_message(Instant now, Bytes header, Bytes body, const MessageOptions& options);
  // Keeps the link from adding to a relay's CPU overload. Acknowledgements may be waiting in this end's socket for
  // socket_backlog, so probes and suspicion wait that much longer. While is_relay_overloaded, which both ends set, they
  // also allow for the peer's queue, and the acknowledgements of sparse traffic wait for another datagram.
  void set_overload(Duration socket_backlog, bool is_relay_overloaded);
  // When poll must run next. Cheap; send_message, receive_datagram and poll change it.
  Instant get_next_timeout() const;

  // True from about 80 ms (up to 180 ms on a link with frequent outages) after an acknowledgement was due and none made
  // progress, until one does. It changes only in poll and receive_datagram. A suspect link probes often and keeps
  // carrying messages.
  bool is_suspect() const { return liveness_.is_suspect(); }
  // The send time of the newest acknowledged datagram, or kDistantPast.
  Instant get_last_acknowledged_send_time() const { return detector_.get_last_acknowledged_send_time(); }
  Instant get_oldest_unacknowledged_time() const { return detector_.get_oldest_unacknowledged_time(); }
  Instant get_last_receive_time() const { return liveness_.get_last_arrival_time(); }
  // Makes the next poll send a datagram that the peer acknowledges at once.
  void request_probe(Instant now) { liveness_.request_probe(now); }
  // Makes the next poll send an acknowledgement that would otherwise wait for other traffic.
  void expedite_ack(Instant now) { acks_.expedite_ack(now); }
  // A background link repeats unanswered probes slowly, so that thousands of them cannot sustain a congestion.
  void set_background(bool is_background) { liveness_.set_background(is_background); }
  // While this is false, a gap is reported once, since no deadline depends on its repair. The default is true.
  void set_receives_media(bool receives_media) { acks_.set_receives_media(receives_media); }

  // Visits each media message that is unacknowledged, still in time and not handed over, so that the caller can send
  // it on another link too. This link keeps repairing it.
  void visit_unacknowledged(Instant now, const MessageVisitor& visitor) { visit_messages(now, false, visitor); }
  // As visit_unacknowledged, but later calls of either method skip the visited messages.
  void hand_over_unacknowledged(Instant now, const MessageVisitor& visitor) { visit_messages(now, true, visitor); }

  // Media is carried if its priority is below this limit.
  Priority get_priority_limit() const { return decision_.rate.priority_limit; }
  // Cheap; the loss in the newest acknowledgements, which reveals a collapse of capacity at once.
  double get_instant_loss_fraction() const { return detector_.get_loss().get_instant_loss_fraction(); }
  // Increments modulo 256 when the base layer needs a key frame because of RateDecision::discards_broken_video.
  uint8_t get_video_expiry_counter() const { return video_expiry_counter_; }
  LinkStatistics get_statistics() const;
  const NetworkPath& get_path() const { return builder_.get_path(); }
  // What the link has learnt of its path, and how a new link on that path starts from it. update_policy must follow.
  size_t get_path_mtu() const { return detector_.get_path_mtu().get_packet_size(); }
  const LossEstimator& get_loss_estimator() const { return detector_.get_loss(); }
  void inherit_path_mtu(Instant now, size_t packet_size) {
    detector_.get_path_mtu().inherit_packet_size(now, packet_size);
  }
  void inherit_loss(const LossEstimator& loss) { detector_.get_loss().inherit_estimates(loss); }
  void inherit_send_rates(const LinkSender& previous) { rates_.inherit_rates(previous.rates_); }
  LinkPolicy& get_policy() const { return *policy_; }
  // Passes the feedback and the offered bytes so far to the policy, and applies its decision. The policy's owner calls
  // it after changing an input that cannot wait for the next update.
  void update_policy(Instant now);
  // Whether the policy has been updated since the last call.
  bool take_policy_update() { return std::exchange(has_policy_update_, false); }
  // Loads the heap blocks that sending a datagram touches into the cache.
  void prefetch_send_storage() const {
    builder_.prefetch_key();
    acks_.prefetch_window();
    detector_.prefetch_next_records(std::min<size_t>(queue_.get_chunk_count(), 64));
  }
  // The same for get_next_timeout and acknowledgements.
  void prefetch_repair_storage() const { tracker_.prefetch_schedule(); }

 protected:
  LinkSender(const LinkConfig& config, const LinkSession& session, std::unique_ptr<LinkPolicy> policy, Instant now,
             uint64_t seed);

  void record_arrival(Instant now, bool is_full_access_datagram) {
    liveness_.record_arrival(now);
    if (is_full_access_datagram) liveness_.record_full_datagram(now);
  }
  void process_ack(Instant now, Instant arrival_time, const AckFrame& frame);
  void poll_sender(Instant now, DatagramSink& sink);
  void set_path(Instant now, const NetworkPath& path);
  // The receiving direction's acknowledgements ride on this one.
  AckTracker& get_acks() { return acks_; }
  const AckTracker& get_acks() const { return acks_; }
  const LossDetector& get_detector() const { return detector_; }

 private:
  // A timeout that is served this late shows that the process was stalled. Less delay raises no signal.
  static constexpr Duration kMinLocalStall = 15ms;

  void record_activity(Instant now) {
    if (now - last_activity_time_ >= kMinLocalStall) detect_local_stall(now);
    last_activity_time_ = now;
  }
  void detect_local_stall(Instant now);
  bool admit_media(Instant now, size_t size, Priority priority, bool is_duplicate_audio);
  bool enqueue_message(Instant now, Bytes header, Bytes body, const MessageOptions& options);
  void schedule_flush(Instant now, const MessageOptions& options);
  void request_flush(Instant now);
  LinkSummary make_summary(Instant now) const;
  void run_probe_timers(Instant now);
  void visit_messages(Instant now, bool hands_over, const MessageVisitor& visitor);

  bool can_wait_for_audio(Instant time) const;
  bool is_feedback_late(Instant now) const;
  // The queues that the in-flight bounds let send.
  QueueMask get_window_queues(Instant now) const;
  bool is_mtu_probe_due(Instant now) const;
  Instant get_ack_time() const;
  Instant get_pacer_ready_time(QueueMask queues) const { return pacers_.get_ready_time(queues, decision_.rate); }
  Instant get_backlog_ready_time() const;
  QueueMask get_permitted_queues(Instant now) const;
  QueueMask get_audio_parity_queues() const;

  void discard_broken_video(Instant now);
  void flush_queues(Instant now, DatagramSink& sink);
  bool send_next_datagram(Instant now, DatagramSink& sink);
  void send_chunks(Instant now, QueueMask queues, DatagramSink& sink);
  void send_padding(Instant now, DatagramSink& sink);
  void record_datagram(Instant now, BuiltDatagram datagram);

  Instant last_activity_time_;
  // The last result of get_next_timeout.
  mutable Instant announced_timeout_ = kNever;
  Instant last_media_time_ = kDistantPast;
  // When the backlog last exceeded RateDecision::max_window_backlog_bytes.
  Instant large_backlog_time_ = kDistantPast;
  // When audio that does not wait was last offered, and when more is expected.
  Instant last_audio_time_ = kDistantPast;
  Instant next_audio_time_ = kNever;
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
  // See LinkSummary.
  Duration audio_slack_ = kUnlimitedDuration;
  uint32_t paced_backlog_bytes_ = 0;
  uint32_t max_queued_bytes_;
  uint8_t tail_probe_count_ = 0;
  bool has_policy_update_ = false;

  std::unique_ptr<LinkPolicy> policy_;
  // Null if the session has a store.
  std::unique_ptr<MessageStore> own_store_;
  AckTracker acks_;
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
  // When video_expiry_counter_ last changed.
  Instant video_expiry_time_ = kDistantPast;
  uint8_t video_expiry_counter_ = 0;
};

}  // namespace wovenline
