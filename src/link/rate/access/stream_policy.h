#pragma once

#include "link/link_policy.h"
#include "link/rate/recent_minimum.h"

namespace wovenline {

// What a caller's link does differently over TLS, where TCP retransmits every byte whether or not the link has room for
// it. docs/tls.md explains the method. Over UDP it changes nothing.
class StreamPolicy {
 public:
  void record_feedback(const LinkSummary& summary, const LinkFeedback& feedback);
  // The TCP connection has ended, so no retransmission explains the silence that follows.
  void record_close(Instant now) {
    close_time_ = now;
    is_closed_ = true;
  }
  // Call first in each update. Returns whether video may still be waiting for the handshake of its stream, so that its
  // delay says nothing about the link.
  bool track_video_start(const LinkSummary& summary, bool has_video);
  // Call next. Returns whether the capacity has fallen far below video_rate, the rate of the layers
  // that are being sent. TCP's retransmissions hide such a capacity from the rate controller.
  bool detect_collapse(const LinkSummary& summary, DataRate video_rate);
  // Call last in each update. is_audio_only is whether the capacity holds no video. path_round_trip_time
  // excludes a queue that audio alone has built.
  void adjust_decision(const LinkSummary& summary, Duration path_round_trip_time, bool is_audio_only,
                       LinkDecision& decision);
  RepairPlan plan_repair(const RepairRequest& request) const;
  // rate is what video could use over UDP.
  DataRate limit_video_rate(DataRate rate) const;

  // Whether nothing has recently arrived for longer than a full queue explains, as from a paused peer or in an outage.
  bool follows_silence(Instant now) const;
  bool is_active() const { return is_active_; }
  // Whether nothing has arrived since record_close.
  bool is_closed() const { return is_closed_; }
  // Whether all that the link has beside original audio is needed for TCP's retransmissions.
  bool is_congested() const { return is_congested_; }

 private:
  // It includes the offset between the two clocks.
  RecentMinimum base_one_way_delay_;
  // Of the newest delivery. A stall of a wide link ends with datagrams that have hardly waited.
  Duration queue_delay_{};
  // When feedback last showed a queue in the sending direction.
  Instant queue_time_ = kDistantPast;
  Instant silence_time_ = kDistantPast;
  Instant close_time_ = kDistantPast;
  // kNever before the first video.
  Instant video_start_end_time_ = kNever;
  // When priority_limit_ last fell.
  Instant shed_time_ = kDistantPast;
  Priority priority_limit_ = 0;
  // What has been delivered since the link last had neither a queue nor a gap.
  Instant span_start_time_ = kDistantPast;
  double span_bytes_ = 0;
  // A retransmission of TCP is overdue, and far less than the media is being delivered.
  bool is_stalled_ = false;
  bool is_video_starting_ = false;
  bool sends_copies_ = false;
  bool is_active_ = false;
  bool is_closed_ = false;
  bool is_congested_ = false;
};

}  // namespace wovenline
