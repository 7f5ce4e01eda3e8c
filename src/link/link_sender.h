#pragma once

#include "link/chunk_packer.h"
#include "link/datagram_cipher.h"
#include "link/pacer.h"
#include "link/parity_encoder.h"
#include "link/recovery/ack_tracker.h"
#include "link/recovery/liveness_monitor.h"
#include "link/recovery/loss_detector.h"

namespace wovenline {

// The sending direction of a link: decides when a datagram leaves and what kind it is.
class LinkSender {
 public:
  // acks belongs to the receiving direction; its acknowledgements ride on this one.
  LinkSender(const LinkConfig& config, const LinkSession& session, std::unique_ptr<LinkPolicy> policy, AckTracker& acks,
             Instant now, uint64_t seed);

  bool send_message(Instant now, Bytes header, Bytes body, const MessageOptions& options);
  void process_ack(Instant now, Instant arrival_time, const AckFrame& frame);
  void poll(Instant now, DatagramSink& sink);
  Instant get_next_timeout() const;

  void set_path(Instant now, const NetworkPath& path);
  void update_policy(Instant now);
  const NetworkPath& get_path() const { return path_; }
  LinkStatistics get_statistics() const;
  SendQueue& get_queue() { return queue_; }
  LivenessMonitor& get_liveness() { return liveness_; }
  LinkPolicy& get_policy() { return *policy_; }
  const LinkDecision& get_decision() const { return decision_; }
  const LossDetector& get_detector() const { return detector_; }
  void prefetch_storage() const;
  void prefetch_key() const { cipher_.prefetch_key(); }

 private:
  // Tail probes follow the last datagram at these intervals; two, because either may be lost as well.
  static constexpr std::array<Duration, 2> kTailProbeDelays{5ms, 3ms};

  // A timeout that is served this late shows that the process was stalled. Less delay raises no signal.
  static constexpr Duration kMinLocalStall = 15ms;

  // A datagram in the sink's buffer. writer appends to its plaintext.
  struct OpenDatagram {
    MutableBytes buffer;
    ByteWriter writer;
    uint8_t flags = 0;
    size_t repair_size = 0;
    size_t padding_size = 0;
    bool is_mtu_probe = false;
  };

  bool is_repairable() const { return path_.transport == Transport::kUdp; }
  size_t get_max_datagram_size() const;
  size_t get_paced_datagram_size() const;
  size_t get_max_audio_symbol_size(const Chunk& first_chunk) const;
  bool can_wait_for_audio(Instant time) const;
  void record_activity(Instant now) {
    if (now - last_activity_time_ >= kMinLocalStall) detect_local_stall(now);
    last_activity_time_ = now;
  }
  void detect_local_stall(Instant now);
  void request_flush(Instant now);
  bool admit_media(Instant now, size_t size, const MessageOptions& options);
  LinkSummary make_summary(Instant now) const;
  bool apply_feedback(Instant now);
  bool is_window_full(Instant now) const;
  void update_rates(Instant now);
  void run_probe_timers(Instant now);
  Instant get_ack_time() const;
  bool is_mtu_probe_due(Instant now) const;
  QueueMask get_permitted_queues(Instant now) const;
  Instant get_pacer_ready_time(QueueMask queues) const;
  QueueMask get_audio_parity_queues() const;
  Instant get_backlog_ready_time() const;

  void flush_queues(Instant now, DatagramSink& sink);
  void update_parity_encoder(std::unique_ptr<ParityEncoder>& encoder, TrafficClass traffic_class, bool is_useful);
  bool has_audio_parity() const { return audio_parity_ && audio_parity_->has_parity(); }
  bool has_video_parity() const { return parity_ && parity_->has_parity(); }
  void send_chunks(Instant now, QueueMask queues, DatagramSink& sink);
  void send_parity(Instant now, ParityEncoder& encoder, DatagramSink& sink);
  void send_padding(Instant now, DatagramSink& sink);
  void send_mtu_probe(Instant now, DatagramSink& sink);
  OpenDatagram open_datagram(DatagramSink& sink, size_t max_size) const;
  void append_ack(Instant now, OpenDatagram& datagram);
  static void append_zeros(OpenDatagram& datagram, size_t size);
  void commit_datagram(Instant now, OpenDatagram& datagram, DatagramSink& sink);

  AckTracker& acks_;
  std::unique_ptr<LinkPolicy> policy_;
  LinkDecision decision_;
  LinkKind kind_;
  ParityMode parity_mode_;
  Instant last_eliciting_time_ = kDistantPast;
  Instant last_media_time_ = kDistantPast;
  ConnectionId remote_id_;
  NetworkPath path_;
  DatagramCipher cipher_;
  LinkCounters counters_;
  DataRate send_rate_;
  DataRate audio_rate_;
  RepairBudget budget_;
  SendQueue queue_;
  LossDetector detector_;
  LivenessMonitor liveness_;
  Pacer pacer_;
  // Runs at the pacing rate, which audio may exceed. Other traffic waits for both pacers.
  Pacer budget_pacer_;
  // Runs at the probe rate; padding fills what other traffic leaves of it.
  Pacer probe_pacer_;
  // Exists while the link has measurable loss.
  std::unique_ptr<ParityEncoder> parity_;
  // Exists while audio has blocks of its own, whose symbols are small and precede video.
  std::unique_ptr<ParityEncoder> audio_parity_;
  uint64_t next_symbol_number_;

  Instant last_activity_time_;
  Instant flush_time_ = kNever;
  Instant last_flush_time_ = kDistantPast;
  Instant last_poll_time_ = kDistantPast;
  // The mean wait from a datagram to the next one, which reveals its loss.
  Duration mean_send_gap_{};
  size_t paced_backlog_bytes_ = 0;
  Instant tail_probe_time_ = kNever;
  uint8_t tail_probe_count_ = 0;
  // Within one poll: the next datagram must ask for an immediate acknowledgement, or should carry one.
  bool owes_probe_ = false;
  bool owes_ack_ = false;

  Instant rate_interval_start_;
  uint64_t rate_interval_start_bytes_ = 0;
  uint64_t rate_interval_start_audio_bytes_ = 0;
};

}  // namespace wovenline
