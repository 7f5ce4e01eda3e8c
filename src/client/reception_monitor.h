// Counts what the peer sent against what was delivered, and tells when too much audio is missing.
#pragma once

#include <algorithm>
#include <vector>

#include "client/freeze_counter.h"
#include "client/sent_packet_counter.h"
#include "wire/reception_counts.h"
#include "wire/send_totals.h"

namespace wovenline {

// The application is told of a loss within a second of the packet's send time. Maintenance takes up to 50 ms of that.
inline constexpr Duration kMaxNewestPacketAge = 950ms;
// A loss counts until the last packet of any 5 s window that contains it has been judged.
inline constexpr Duration kLossLifetime = 6s;

class ReceptionMonitor {
 public:
  explicit ReceptionMonitor(Instant start_time) : start_time_(start_time) {}

  // Unless may_continue, the epoch is of another instance, with unrelated sequence numbers.
  void start_epoch(Instant now, bool may_continue = true);
  // The peer has used every sequence number of layer up to this one, by send_time on this caller's clock.
  void record_sent(Instant now, Instant send_time, Layer layer, uint16_t sequence);
  // uptime is PeerReport::uptime of a report of send_time. The losses during a late peer's set-up are not counted.
  void record_peer_uptime(Instant send_time, uint8_t uptime);
  void record_totals(Instant now, Instant send_time, const SendTotals& totals);
  // The peer's report of send_time has no enabled video layer. Called after record_sent for its sequence numbers.
  void record_video_stop(Instant now, Instant send_time) { freezes_.record_video_stop(send_time, get_counts(now)); }
  bool needs_totals() const { return std::ranges::any_of(sent_, &SentPacketCounter::needs_total); }
  void record_delivered(Instant now, Layer layer, uint16_t sequence, bool is_current_epoch = true);
  // The packet of the last record_delivered has missed its deadline after all.
  void revoke_delivery(Layer layer, uint16_t sequence, Instant send_time);
  // The mesh could not carry the call for duration. Before the first contact, only this tells an outage from a peer
  // that has not joined.
  void record_blocked_time(Duration duration);
  // Nothing is expected while the call has ended. A peer that has closed the call may open it again.
  // What has been counted since end_time, which can be in the past, is withdrawn.
  void set_call_ended(Instant end_time, bool has_ended);
  // Counts bad windows and video freezes. Called at least every 50 ms.
  void update_counts(Instant now);

  // Whether over 2% of the audio of some recent 5 s was not delivered, or the peer has just restarted.
  bool is_audio_degraded(Instant now);
  // Whether the peer's audio and reports arrive, but none of them clearly within the deadline.
  bool is_path_too_slow(Instant now) const;
  // An outage counts while it lasts, at the peer's previous packet rates. The next sequence numbers correct that
  // estimate, so the expected counts can decrease.
  ReceptionCounts get_counts(Instant now) const;

 private:
  struct MissingPacket {
    std::optional<uint16_t> sequence;
    Instant earliest_send_time;
    Instant latest_send_time;
    // When a sequence number showed the packet, or when an assumed one would have arrived. It was sent before this.
    Instant detection_time = kNever;
    // For a packet that is only assumed to have been sent: how many packets before the first contact.
    int64_t assumed_offset = 0;
  };

  struct Rejoin {
    Instant contact_time;
    // Of sent_, at contact_time.
    std::array<uint32_t, kLayerCount> counts{};
  };

  // A silence that ended with missing packets. It was a pause if the first of them was sent at its end.
  struct UndecidedSilence {
    uint16_t first_missing_sequence = 0;
    // As audio_send_time_ and excluded_pause_end_time_ were before it ended.
    Instant audio_send_time;
    Instant excluded_pause_end_time;
    // Set by the next delivery.
    std::optional<Duration> gap;
  };

  void record_first_contact(Instant now, Instant send_time, uint16_t sequence);
  // From the end of both callers' set-up to the first contact, as far as the peer's start is known.
  Duration get_initial_outage() const;
  // The end of this caller's first second, extended while a peer that started just after it is still connecting.
  Instant get_shared_set_up_end_time() const;
  void estimate_initial_loss(Instant now);
  void count_loss_before_rejoin(const Rejoin& rejoin, Instant peer_start_time);
  void add_initial_loss(Instant now, ReceptionCounts& counts) const;
  // Since the first contact.
  uint32_t get_longest_gap_ms(Instant now) const;
  void exclude_pause_from_gap(Instant now, Instant send_time, uint16_t sequence, int advance);
  void exclude_reordered_pause(Instant now, Instant send_time, uint16_t sequence);
  void finish_undecided_silence();
  void record_gap(Duration gap);
  void judge_windows(Instant now);
  bool is_window_bad(Instant now, int64_t window_index) const;
  // The most audio packets that the window which is judged at now may miss.
  double get_max_loss_count(Instant now) const;

  Instant start_time_;
  // A lower bound on how much later the peer started, if it has no set-up time of its own.
  Duration start_skew_{};
  Instant end_time_ = kNever;
  // The peer's audio between these times is not expected to arrive.
  Instant peer_start_time_ = kDistantPast;
  Instant set_up_end_time_ = kDistantPast;
  // The peer's first process had started by this time.
  Instant latest_peer_start_time_ = kNever;
  // When the current epoch was first heard, until its first report. Not set for the peer's first epoch.
  std::optional<Instant> epoch_change_time_;
  // When the last restart of the peer was noticed.
  Instant peer_restart_time_ = kDistantPast;
  Instant first_contact_time_ = kNever;
  Duration blocked_time_{};
  // The first contact or the first audio took most of this caller's own set-up time.
  bool has_slow_set_up_ = false;
  // latest_peer_start_time_ is more than a bound.
  bool is_peer_start_known_ = false;
  bool has_epoch_changed_ = false;
  bool has_instance_changed_ = false;
  // The packets of the initial outage.
  std::optional<std::array<uint32_t, kLayerCount>> initial_loss_counts_;
  std::array<SentPacketCounter, kLayerCount> sent_;
  // Set from the first packet of a peer that had closed the call until its first totals.
  std::optional<Rejoin> rejoin_;
  // Oldest first.
  std::vector<MissingPacket> missing_audio_;
  ReceptionCounts counts_;
  FreezeCounter freezes_;
  int64_t judged_window_count_ = 0;
  // The last series of bad windows, as a half-open range of indexes.
  int64_t bad_window_start_index_ = 0;
  int64_t bad_window_end_index_ = 0;
  // The last delivery of audio or else the first contact, plus the time for which the peer has paused since.
  Instant gap_start_time_ = kNever;
  // When the peer sent its newest audio packet, and up to when the pause after it is excluded from the gap.
  Instant audio_send_time_ = kDistantPast;
  Instant excluded_pause_end_time_ = kDistantPast;
  std::optional<UndecidedSilence> undecided_silence_;
  Instant audio_delivery_time_ = kNever;
  uint16_t delivered_audio_sequence_ = 0;
  // The first slow arrival since the last timely one.
  Instant slow_start_time_ = kDistantPast;
  Instant slow_arrival_time_ = kDistantPast;
};

}  // namespace wovenline
