// What this caller has received: the exact counts of each instance of the peer, the estimates for the times that no
// count covers, and whether too much audio is missing.
#pragma once

#include "client/audio_gap_meter.h"
#include "client/audio_loss_window.h"
#include "client/peer_rate_meter.h"
#include "flow/decoder_model.h"
#include "wire/instance_order.h"

namespace wovenline {

// The application is told of a loss within a second of the packet's send time. Maintenance takes up to 50 ms of that.
inline constexpr Duration kMaxNewestPacketAge = 950ms;

struct MediaPacketInfo {
  Layer layer = Layer::kAudio;
  uint16_t sequence = 0;
  // The earliest possible one. kDistantPast without a proof.
  Instant send_time;
  InstanceId instance_id = 0;
  FrameFlags flags;
};

// Send times are on this caller's clock.
class ReceptionMonitor {
 public:
  explicit ReceptionMonitor(Instant start_time) : start_time_(start_time) {}

  // The next two are of this instance of the peer from now on. It precedes all other evidence.
  void select_instance(Instant now, InstanceId id, Instant peer_start_time);
  void record_packet(Instant now, Instant send_time, Layer layer, uint16_t sequence);
  void record_report(Instant now, Instant send_time, const PeerReport& report);
  void record_delivery(Instant now, const MediaPacketInfo& packet);
  // The packet of the last record_delivery has missed its deadline after all.
  void revoke_delivery(const MediaPacketInfo& packet);
  // The mesh could not carry the call from start_time to now. Before the first contact, only this tells an outage from
  // a peer that has not joined.
  void record_blocked_time(Instant start_time, Instant now);
  // Nothing is expected while the call has ended. A peer that has closed the call may open it again.
  // What has been estimated since end_time, which can be in the past, is withdrawn.
  void set_call_ended(Instant end_time, bool has_ended);
  // Counts bad windows. Called at least every 50 ms.
  void judge_windows(Instant now);

  bool has_heard_several_instances() const { return instances_.size() > 1; }
  DecoderModel& get_decoder() { return decoder_; }
  // Whether over 2% of the audio of some recent 5 s was not delivered, or the peer has just restarted.
  bool is_audio_degraded(Instant now);
  // Whether the peer has just been heard for the first time, after an outage that may have cost
  // over 2% of a window.
  bool has_contact_ended_outage(Instant now) const;
  // Whether the missing audio would degrade the call once it has been judged.
  bool has_undecided_losses(Instant now) const;
  // Whether the peer's audio and reports arrive, but none of them clearly within the deadline.
  bool is_path_too_slow(Instant now) const;
  ReceptionCounts get_counts(Instant now) const;

 private:
  struct PeerInstance {
    InstanceId id = 0;
    ReceptionCounters counters;
  };

  // The packets of each layer that a former instance is taken to have sent until the contact, and in which time.
  using TrailingEstimates = std::array<std::pair<uint32_t, Duration>, kLayerCount>;

  // The beginning of the current instance.
  struct Contact {
    Instant time = kNever;
    Instant peer_start_time;
    // Its packets from the end of the set-up to the contact are lost, and no estimate of a predecessor covers them.
    Duration outage{};
    bool has_report = false;
    TrailingEstimates predecessor_estimates{};
    // At its first packet, from which the counts are exact.
    std::optional<Duration> first_uptime;
  };

  // A silence that has ended, whose windows were judged bad by the estimate.
  struct Silence {
    int64_t first_window_index = 0;
    int64_t end_window_index = 0;
    // Those from this one on have been withdrawn.
    int64_t bad_end_index = 0;
    // The windows that were judged bad, or fewer if the others lie within pauses that the peer has listed.
    int64_t max_bad_count = 0;
    // The audio packets that its end has revealed, less those that have arrived since.
    PacketIndex last_packet_index = 0;
    int64_t missed_count = 0;
    // The fewest missed packets of a bad window.
    int64_t min_bad_count = 1;
    // The fewest packets that fill a window, if the peer has never paused. Otherwise 0.
    int64_t min_window_count = 0;
  };

  ReceptionCounters& find_or_add_counters(InstanceId id);
  TrailingEstimates finish_instance(Instant now);
  void withdraw_counted_estimates(ReceptionCounts& counts) const;
  // Follows new evidence of layer, before which previous_index was its highest.
  void record_progress(Instant now, Instant send_time, Layer layer, std::optional<PacketIndex> previous_index);
  void review_silence();
  // pauses is of a report that was sent at send_time.
  void withdraw_paused_windows(Instant send_time, const AudioPauseList& pauses);
  // The peer's audio first paused at pause_time, in an outage.
  void record_first_pause(Instant pause_time);
  // Returns whether it includes video.
  bool add_loss_before_contact(ReceptionCounts& counts) const;
  void settle_loss_before_contact();
  void add_outage(Instant end_time, Duration duration, ReceptionCounts& counts) const;
  bool has_peer_own_set_up() const;
  // The end of this caller's first second, extended while a peer that started just after it is still connecting.
  Instant get_shared_set_up_end_time() const;
  int64_t get_window_index(Instant time) const;
  // Of the last series, from first_index on.
  void withdraw_bad_windows(int64_t first_index);
  // The most audio packets that the window which is judged at now may miss.
  double get_max_loss_count(Instant now) const;
  Duration get_longest_gap(Instant end_time) const;

  const Instant start_time_;
  Instant end_time_ = kNever;
  // The last is the current one.
  std::vector<PeerInstance> instances_;
  Contact contact_;
  // The counts of the instances that are no longer kept, the estimates that nothing will correct, and bad windows.
  ReceptionCounts settled_counts_;
  std::array<PeerRateMeter, kLayerCount> rates_;
  Duration blocked_time_{};
  Instant first_blocked_time_ = kNever;
  AudioGapMeter gaps_;
  DecoderModel decoder_;

  AudioLossWindow missing_audio_;
  std::optional<PacketIndex> delivered_audio_index_;
  // Of the current instance's last delivery, in any layer.
  PacketIndex delivered_index_ = 0;
  // The first contact or the first audio took most of this caller's own set-up time.
  bool has_slow_set_up_ = false;
  Instant peer_restart_time_ = kDistantPast;
  int64_t judged_window_count_ = 0;
  // The last series of bad windows, as a half-open range of indexes.
  int64_t bad_window_start_index_ = 0;
  int64_t bad_window_end_index_ = 0;
  // From this one on, they are bad only by an estimate.
  int64_t first_unconfirmed_window_index_ = 0;
  std::optional<Silence> silence_;
  // The first slow arrival since the last timely one, and the last.
  Instant slow_start_time_ = kNever;
  Instant slow_arrival_time_ = kDistantPast;
};

}  // namespace wovenline
