#pragma once

#include <algorithm>

#include "link/frames.h"
#include "link/link_config.h"
#include "link/link_policy.h"
#include "link/sequence_window.h"

namespace wovenline {

// Records the datagrams that arrived, and decides when to acknowledge them.
class AckTracker {
 public:
  AckTracker(LinkKind kind, uint64_t first_number);

  bool is_new(uint64_t number) const { return received_.is_new(number); }
  // One past the largest received number.
  uint64_t get_expected_number() const { return received_.get_end(); }
  void prefetch_window() const { received_.prefetch_newest_word(); }

  void record_datagram(Instant now, uint64_t number, uint8_t flags);
  void record_recovered_datagram(Instant now, uint64_t number);

  void set_receives_media(bool receives_media) { receives_media_ = receives_media; }

  // Makes acknowledgements wait much longer for a datagram that is sent anyway.
  // That wait starts after socket_backlog, or a worker that is far behind would acknowledge each datagram at once.
  void set_deferring(bool is_deferring, Duration socket_backlog) {
    is_deferring_ = is_deferring;
    socket_backlog_ = socket_backlog;
  }
  bool is_deferring() const { return is_deferring_; }

  void expedite_ack(Instant now) {
    if (ack_time_ != kNever) ack_time_ = std::min(ack_time_, now);
  }
  // When an acknowledgement must be sent even without other traffic. A redundant one reports no new datagram.
  Instant get_ack_time(bool includes_redundant) const {
    return includes_redundant && !is_deferring_ ? std::min({ack_time_, repeat_time_, silence_report_time_}) : ack_time_;
  }
  // Whether a datagram that is sent anyway should carry an acknowledgement.
  bool has_unreported_state(Instant now) const {
    return unreported_count_ > 0 || repeat_count_ > 0 || now < silence_report_end_time_;
  }
  // loss is that of the direction in which the acknowledgement travels. Returns the frame's flags.
  uint8_t write_ack(Instant now, const LossEstimator& loss, ByteWriter& writer);

 private:
  // Each acknowledgement repeats what its last 8 predecessors reported: at 30% loss, 2 in 100,000 reports are lost.
  static constexpr size_t kRedundantAckCount = 8;

  // An acknowledgement follows at least this often.
  static constexpr size_t kMaxArrivalCount = 32;

  Bytes list_arrival_ages(MutableBytes ages);
  void schedule_prompt_ack(Instant now);
  bool carries_media() const;
  void record_silence(Instant now);
  void schedule_silence_report(Instant now);

  NumberFormat format_;
  SequenceWindow received_;
  // Created by the first recovery.
  std::optional<SequenceWindow> recovered_;
  Duration prompt_delay_;
  Instant largest_arrival_time_;
  // On access links, by number modulo the size: the arrivals, in kHoldTimeUnit modulo 2^16.
  std::array<uint16_t, kMaxArrivalCount> arrival_timestamps_{};
  // The expected number at the last acknowledgement.
  uint64_t reported_end_;
  bool reports_arrivals_;
  Instant ack_time_ = kNever;
  Instant repeat_time_ = kNever;
  Instant last_gap_time_ = kDistantPast;
  // The mean time between arrivals, weighted by its length.
  Duration mean_silence_{};
  // Until this time, an acknowledgement with nothing new is useful too: its hold time reports an outage in progress.
  Instant silence_report_end_time_ = kDistantPast;
  // When such a report is due if no other traffic carries one.
  Instant silence_report_time_ = kNever;
  // For each recent acknowledgement, the lowest number that it was the first to report on.
  std::array<uint64_t, kRedundantAckCount + 1> lowest_reported_;
  // The expected number at the last two checkpoints, the older first.
  std::array<uint64_t, 2> checkpoint_numbers_;
  Instant checkpoint_time_ = kDistantPast;
  uint32_t unreported_count_ = 0;
  uint8_t ack_index_ = 0;
  uint8_t repeat_count_ = 0;
  bool receives_media_ = true;
  bool is_deferring_ = false;
  Duration socket_backlog_{};
};

}  // namespace wovenline
