#pragma once

#include <vector>

#include "link/frames.h"
#include "link/link_types.h"
#include "link/path_mtu.h"
#include "link/recovery/loss_estimator.h"
#include "link/recovery/repair_tracker.h"
#include "link/recovery/round_trip_estimator.h"

namespace wovenline {

struct SentDatagram {
  Instant send_time;
  // Its chunks in LossDetector's list.
  uint64_t first_chunk_index = 0;
  // This many of the datagrams before it were still waiting for parity.
  uint16_t unsettled_count = 0;
  uint16_t ip_size = 0;
  uint16_t chunk_count = 0;
  // DatagramFlag bits.
  uint8_t flags = 0;
  bool is_mtu_probe = false;

  bool is_ack_eliciting() const { return (flags & kAckEliciting) != 0; }
};

// Matches acknowledgements with sent datagrams, and declares a datagram lost once a later one is acknowledged and a
// reorder window has passed, as in RACK (RFC 8985). It passes the outcomes to the repair tracker and the estimators.
class LossDetector {
 public:
  LossDetector(Instant now, LinkKind kind, const LinkSession& session, RepairTracker& tracker);

  uint64_t get_next_number() const { return sent_.get_end_index(); }
  // Call for each chunk of the next datagram, and then record_datagram.
  void record_chunk(const ChunkReference& chunk) { sent_chunks_.push_back(chunk); }
  void record_datagram(SentDatagram datagram) {
    datagram.first_chunk_index = std::exchange(next_chunk_index_, sent_chunks_.get_end_index());
    datagram.chunk_count = next_chunk_index_ - datagram.first_chunk_index;
    bytes_in_flight_ += datagram.ip_size;
    if (datagram.is_ack_eliciting())
      oldest_unacknowledged_time_ = std::min(oldest_unacknowledged_time_, datagram.send_time);
    sent_.push_back(datagram);
  }

  // Returns true if frame acknowledges a datagram newer than all before. ends_outage keeps the longest gap that it
  // reports out of the loss estimates.
  bool process_ack(Instant now, Instant arrival_time, const AckFrame& frame, bool ends_outage);
  // Call after process_ack. The datagrams that should have arrived during frame's hold time are lost in an outage that
  // still lasts. Their chunks are retransmitted without waiting for its end.
  void detect_outage_losses(Instant now, const AckFrame& frame);
  // Declares the losses whose reorder window has passed.
  void run_timers(Instant now);
  Instant get_loss_time() const { return loss_time_; }
  // What happened since the last call, or nullopt if nothing did.
  std::optional<LinkFeedback> take_feedback(Instant now);
  // When the last of it became known.
  Instant get_feedback_time() const { return feedback_time_; }
  // Whether that includes a loss, or a one-way delay that differs by delay_tolerance or more from the one last taken.
  bool has_urgent_feedback(Duration delay_tolerance) const {
    return lost_count_ > 0 ||
           (delivered_count_ > 0 && std::chrono::abs(get_one_way_delay() - taken_delay_) >= delay_tolerance);
  }

  // The datagrams after the newest acknowledged one are numbered from this to get_next_number().
  uint64_t get_total_delivered_count() const { return loss_.get_delivered_count() + delivered_count_; }
  uint64_t get_first_unreported_number() const { return unreported_begin_; }
  const SentDatagram& get_datagram(uint64_t number) const { return sent_[number]; }
  // The send time of the first ack-eliciting one among them, or kNever. Over TLS, a gap is still under way too.
  Instant get_oldest_unacknowledged_time() const {
    return is_stream_ && !gaps_.empty() ? sent_[gaps_.front().number].send_time : oldest_unacknowledged_time_;
  }
  size_t get_bytes_in_flight() const { return bytes_in_flight_; }
  // Appends the untracked chunks of the datagrams from first_number on whose outcome is unknown.
  void list_untracked_chunks(uint64_t first_number, std::vector<MessagePosition>& positions) const;
  // Sends the audio and control of the first few datagrams whose report is overdue once more. With is_outage, it sends
  // the audio of all of them, in every call.
  void repeat_overdue_chunks(Instant now, bool is_outage);

  void record_local_stall(Instant now) { stall_end_time_ = now; }
  Instant get_last_acknowledged_send_time() const { return feedback_.send_time; }
  Duration get_reorder_window() const { return std::max(reorder_window_, previous_reorder_window_); }
  const RoundTripEstimator& get_round_trip() const { return round_trip_; }
  const LossEstimator& get_loss() const { return loss_; }
  LossEstimator& get_loss() { return loss_; }
  PathMtu& get_path_mtu() { return path_mtu_; }
  const PathMtu& get_path_mtu() const { return path_mtu_; }
  // Passes each chunk without a report to RepairTracker::schedule_final_repeat, once.
  void schedule_final_repeats(Instant now);
  void release_idle_storage();
  // The records that the next acknowledgement reads, and those that the next datagrams write.
  void prefetch_unreported_records() const {
    sent_.prefetch_elements(unreported_begin_, std::min<size_t>(get_next_number() - unreported_begin_, 16));
    sent_chunks_.prefetch_elements(sent_chunks_.get_begin_index(), std::min<size_t>(sent_chunks_.size(), 20));
    if (!gaps_.empty()) prefetch_bytes(gaps_.data(), 1);
  }
  void prefetch_next_records(size_t chunk_count) const {
    sent_.prefetch_elements(get_next_number(), chunk_count + 1);
    sent_chunks_.prefetch_elements(next_chunk_index_, 2 * chunk_count);
  }

 private:
  // A datagram that was missing when a later one was acknowledged.
  struct Gap {
    uint64_t number;
    Instant report_time;
    bool is_counted_in_estimates;
    bool is_declared_lost = false;
    // Its chunks were acknowledged or handed back to the queue.
    bool is_resolved = false;
  };

  void process_new_numbers(Instant now, const AckFrame& frame, bool ends_outage);
  void process_old_gaps(Instant now, const AckFrame& frame);
  void record_delivery(SentDatagram& datagram);
  void record_arrival_time(const SentDatagram& datagram, const AckFrame& frame);
  void record_loss(const SentDatagram& datagram);
  void record_timing(Instant now, const SentDatagram& newest, const AckFrame& frame);
  void record_reordering(Duration extent);
  void acknowledge_chunks(SentDatagram& datagram);
  void declare_chunks_lost(Instant now, SentDatagram& datagram);
  void remove_old_records(Instant now);
  void update_oldest_unacknowledged_time();
  // It includes the offset between the two clocks.
  Duration get_one_way_delay() const { return feedback_.peer_arrival_time - feedback_.send_time.time_since_epoch(); }

  RepairTracker& tracker_;
  RingBuffer<SentDatagram> sent_;
  RingBuffer<ChunkReference> sent_chunks_;
  uint64_t next_chunk_index_ = 0;
  Instant oldest_unacknowledged_time_ = kNever;
  size_t bytes_in_flight_ = 0;
  bool is_stream_;
  LinkKind kind_;
  uint64_t unreported_begin_;
  // detect_outage_losses has handed the chunks of the unreported datagrams below this back to the queue.
  uint64_t outage_end_number_ = 0;
  uint64_t final_repeat_end_number_ = 0;
  // The acknowledgements so far cover all parity for the datagrams below this.
  uint64_t settled_number_ = 0;
  // In ascending order.
  std::vector<Gap> gaps_;
  Instant loss_time_ = kNever;
  // The largest recent reordering, in two intervals.
  Duration reorder_window_{};
  Duration previous_reorder_window_{};
  Instant reorder_interval_start_;
  // Since the last take_feedback. These count all datagrams, and feedback_ only the ack-eliciting ones.
  uint32_t delivered_count_ = 0;
  uint32_t lost_count_ = 0;
  LinkFeedback feedback_{.send_time = kDistantPast};
  // Those of feedback_, unless they have been taken.
  std::vector<DatagramDelivery> deliveries_;
  bool are_deliveries_taken_ = false;
  uint32_t reported_bytes_ = 0;
  uint32_t delivered_bytes_ = 0;
  Instant feedback_time_;
  Duration taken_delay_{};
  RoundTripEstimator round_trip_;
  Duration last_round_trip_{};
  Instant last_timing_time_ = kDistantPast;
  // Datagrams sent before this give no round trip sample.
  Instant stall_end_time_ = kDistantPast;
  LossEstimator loss_;
  PathMtu path_mtu_;
};

}  // namespace wovenline
