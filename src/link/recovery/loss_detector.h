#pragma once

#include <span>
#include <vector>

#include "link/frames.h"
#include "link/path_mtu.h"
#include "link/recovery/loss_estimator.h"
#include "link/recovery/round_trip_estimator.h"
#include "link/send_queue.h"

namespace wovenline {

struct SentDatagram {
  Instant send_time;
  // Its fragments in LossDetector's list.
  uint64_t first_fragment_index = 0;
  // This many of the datagrams before it were still waiting for parity.
  uint16_t unsettled_count = 0;
  uint16_t ip_size = 0;
  uint16_t fragment_count = 0;
  // DatagramFlag bits.
  uint8_t flags = 0;
  bool is_mtu_probe = false;

  bool is_ack_eliciting() const { return (flags & kAckEliciting) != 0; }
};

// Matches acknowledgements with sent datagrams, and declares a datagram lost once a later one is acknowledged and a
// reorder window has passed, as in RACK (RFC 8985). It passes the outcomes to the send queue and the estimators.
class LossDetector {
 public:
  LossDetector(Instant now, const LinkSession& session, SendQueue& queue, RepairBudget& budget);

  uint64_t get_next_number() const { return sent_.get_end_index(); }
  // Call for each fragment of the next datagram, and then record_datagram.
  void record_fragment(SentFragment fragment) { sent_fragments_.push_back(fragment); }
  void record_datagram(SentDatagram datagram);

  // Returns true if frame acknowledges a datagram newer than all before. ends_outage keeps the datagrams that it
  // reports missing out of the loss estimates.
  bool process_ack(Instant now, Instant arrival_time, const AckFrame& frame, bool ends_outage);
  // Call after process_ack. The datagrams that should have arrived during frame's hold time are lost in an outage that
  // still lasts. Their fragments are retransmitted without waiting for its end.
  void detect_outage_losses(Instant now, const AckFrame& frame);
  // Declares the losses whose reorder window has passed.
  void run_timers(Instant now);
  Instant get_loss_time() const { return loss_time_; }
  // What happened since the last call, or nullopt if nothing did.
  std::optional<LinkFeedback> take_feedback(Instant now);

  // The datagrams after the newest acknowledged one are numbered from this to get_next_number().
  uint64_t get_first_unreported_number() const { return unreported_begin_; }
  const SentDatagram& get_datagram(uint64_t number) const { return sent_[number]; }
  // The send time of the first ack-eliciting one among them, or kNever.
  Instant get_oldest_unacknowledged_time() const;
  // Sends the audio and control of the first few datagrams whose report is overdue once more. With is_outage, it sends
  // the audio of all of them, in every call.
  void repeat_overdue_fragments(Instant now, bool is_outage);

  void record_local_stall(Instant now) { stall_end_time_ = now; }
  void set_retransmits_media(bool value) { retransmits_media_ = value; }
  Instant get_last_acknowledged_send_time() const { return feedback_.send_time; }
  size_t get_bytes_in_flight() const { return bytes_in_flight_; }
  Duration get_reorder_window() const { return std::max(reorder_window_, previous_reorder_window_); }
  const RoundTripEstimator& get_round_trip() const { return round_trip_; }
  const LossEstimator& get_loss() const { return loss_; }
  PathMtu& get_path_mtu() { return path_mtu_; }
  const PathMtu& get_path_mtu() const { return path_mtu_; }
  void release_idle_storage();
  void prefetch_storage() const {
    sent_.prefetch_ends();
    sent_fragments_.prefetch_ends();
  }

 private:
  // A datagram that was missing when a later one was acknowledged.
  struct Gap {
    uint64_t number;
    Instant report_time;
    bool is_counted_in_estimates;
    bool is_declared_lost = false;
    // Its fragments were acknowledged or handed back to the queue.
    bool is_resolved = false;
  };

  void process_new_numbers(Instant now, const RangeList& received, bool ends_outage);
  void process_old_gaps(Instant now, const AckFrame& frame);
  void record_delivery(const SentDatagram& datagram);
  void record_loss(const SentDatagram& datagram);
  void record_timing(Instant now, const SentDatagram& newest, const AckFrame& frame);
  void record_reordering(Duration extent);
  void acknowledge_fragments(const SentDatagram& datagram);
  void declare_fragments_lost(Instant now, const SentDatagram& datagram);
  void remove_old_records(Instant now);

  SendQueue& queue_;
  RepairBudget& budget_;
  RingBuffer<SentDatagram> sent_;
  RingBuffer<SentFragment> sent_fragments_;
  uint64_t next_fragment_index_ = 0;
  uint64_t unreported_begin_;
  size_t bytes_in_flight_ = 0;
  // detect_outage_losses has handed the fragments of the unreported datagrams below this back to the queue.
  uint64_t outage_end_number_ = 0;
  // The acknowledgements so far cover all parity for the datagrams below this.
  uint64_t settled_number_ = 0;
  // In ascending order.
  std::vector<Gap> gaps_;
  Instant loss_time_ = kNever;
  // The largest recent reordering, in two intervals.
  Duration reorder_window_{};
  Duration previous_reorder_window_{};
  Instant reorder_interval_start_;
  bool retransmits_media_ = true;
  // Since the last take_feedback. These count all datagrams, and feedback_ only the ack-eliciting ones.
  uint32_t delivered_count_ = 0;
  uint32_t lost_count_ = 0;
  LinkFeedback feedback_{.send_time = kDistantPast};
  RoundTripEstimator round_trip_;
  Duration last_round_trip_{};
  Instant last_timing_time_ = kDistantPast;
  // Datagrams sent before this give no round trip sample.
  Instant stall_end_time_ = kDistantPast;
  LossEstimator loss_;
  PathMtu path_mtu_;
};

}  // namespace wovenline
