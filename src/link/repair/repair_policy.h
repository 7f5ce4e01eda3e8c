// Chooses how to protect each transmission, from the loss and the retransmission rounds that its message has left.
#pragma once

#include <optional>

#include "link/link_config.h"
#include "link/link_policy.h"
#include "link/repair/audio_redundancy.h"

namespace wovenline {

struct RepairConditions {
  // The loss that sending less would not remove.
  double loss_fraction = 0;
  // The same, or the whole loss if audio is cheap.
  double audio_loss_fraction = 0;
  Duration burst_duration{};
  // From a transmission to its retransmission. Positive.
  Duration round_duration{};
  // The usual time between two batches.
  Duration send_gap{};
  // Audio is a small share of the link's bytes, so a copy of it costs little even without loss.
  bool has_spare_rate_for_audio = false;
  // See LossProfile::has_spare_rate.
  bool has_spare_rate_for_video = false;
  // Audio fills much of a bottleneck, which has room for only the most valuable copies.
  bool is_audio_constrained = false;
  // If positive, the link is a trunk behind a bottleneck, where parity for this loss may replace audio's copies.
  double audio_parity_loss_fraction = 0;
  // That parity starts before its efficiency is measured, since copies would cause the overflow themselves.
  bool expects_overflow = false;
  // The parity or copies that the link has room for, per byte of audio.
  double max_audio_redundancy = kUnlimitedBytes;
  // False behind a trunk's bottleneck, where the copies of probes and updates would displace audio.
  bool allows_control_copies = true;
  // False while a trunk sheds audio or sends the backlog of an outage, which leaves no room for copies.
  bool allows_copies = true;
  // The link's relay needs its CPU for more calls. Under light loss, audio then gets redundancy only for its deadline,
  // and none against playout delay.
  bool is_relay_busy = false;

  // Shorter bursts are within the noise of the estimate under independent loss.
  bool needs_interleaving() const { return burst_duration > 2ms; }
};

class RepairPolicy {
 public:
  explicit RepairPolicy(const LinkConfig& config);

  void set_conditions(const RepairConditions& conditions);
  const RepairConditions& get_conditions() const { return conditions_; }
  bool has_loss() const { return profile_.loss_level > 0; }
  // Whether the latest losses, however old, came in outages long enough for a timeout to notice.
  bool has_had_outages() const;
  // Whether a missing acknowledgement probably means an outage that will end soon. Audio is then repeated until it is
  // acknowledged, because waiting for a report of its loss would add a round trip to the outage.
  bool expects_outages() const;
  // Whether parity covers most of send_rate. Every parity symbol is as large as a full datagram.
  bool is_parity_dominant(DataRate send_rate) const { return candidate_rate_ > send_rate * 0.3; }
  // Whether audio has recently asked for parity of its own, whose symbols must then hold no video.
  bool uses_audio_parity() const { return conditions_.audio_parity_loss_fraction > 0 && is_audio_parity_efficient_; }
  // Whether the link carries mostly audio, which parity repairs. Faster reports of a loss then gain little.
  bool relies_on_inline_parity(Instant now) const { return !is_audio_share_low_ && now - audio_parity_time_ < 100ms; }
  // Call a few times per second, with the time since the last call.
  void finish_rate_interval(Duration elapsed, DataRate send_rate);

  // Sets retransmits_media, planning_slack and both kinds of parity.
  void fill_decision(RepairDecision& decision) const;
  RepairPlan plan_transmission(const RepairRequest& request);

 private:
  // What plan_audio_redundancy has last computed. It serves the next packets with about the same slack.
  struct AudioChoice {
    Duration slack{};
    Duration step{};
    Duration parity_window{};
    // Empty if the redundancy table has the better plan.
    AudioRedundancy redundancy;
    uint8_t table_copy_count = 0;
    uint8_t similar_hops = 0;
    bool allows_parity = false;
  };

  // A usual queue of 50 ms, and the margins of the slack.
  static constexpr Duration kQueueAllowance = 60ms;

  // A clean trunk's first loss is likely to come with a full queue, which delays the retransmission too.
  Duration get_round_behind_queue() const {
    return conditions_.round_duration + (kind_ == LinkKind::kTrunk ? kQueueAllowance : 0us);
  }
  Duration get_planning_slack(double loss_fraction, double copy_free_rounds) const;
  uint8_t count_similar_hops(uint8_t hops_ahead) const;
  // Returns nullopt if audio with this slack should rely on copies and retransmission.
  std::optional<RepairPlan> plan_audio_parity(size_t size, Duration slack, uint8_t similar_hops);
  bool is_loss_predictable() const;
  bool saves_cpu() const { return conditions_.is_relay_busy && conditions_.audio_loss_fraction < max_unplanned_loss_; }
  bool is_audio_cheap() const { return conditions_.has_spare_rate_for_audio && is_audio_share_low_; }
  // Whether the lane is so busy that audio is recovered as soon by the blocks that video uses.
  bool can_protect_audio_by_blocks(Duration slack) const;
  const AudioChoice& get_audio_choice(Duration slack, uint8_t similar_hops, bool allows_parity);
  // Plans parity or copies inside later datagrams. Returns false if the redundancy table has the better plan.
  bool plan_audio_redundancy(Duration slack, uint8_t similar_hops, bool allows_parity, RepairPlan& plan);
  // Sets the count and timing of the copies, which should leave within allowance.
  void plan_copies(TrafficClass traffic_class, const RedundancyChoice& choice, Duration allowance,
                   RepairPlan& plan) const;

  RepairConditions conditions_;
  // Of the video that could use parity. It predicts how large a block would get.
  DataRate candidate_rate_;
  size_t candidate_bytes_ = 0;
  // The same for audio.
  DataRate audio_candidate_rate_;
  size_t audio_candidate_bytes_ = 0;
  // The mean interval between the original audio packets of all flows.
  Duration audio_interval_ = 20ms;
  Instant last_audio_time_ = kDistantPast;
  Instant audio_parity_time_ = kDistantPast;
  std::optional<AudioChoice> audio_choice_;
  float mean_parity_ratio_ = 1;
  // The planned original audio of the running rate interval.
  size_t audio_bytes_ = 0;
  DataRate audio_rate_;
  bool is_audio_share_low_ = false;
  // The recent rate intervals in which the loss rose, with older ones decayed.
  double lossy_interval_count_ = 0;
  double previous_loss_fraction_ = 0;
  double settled_loss_fraction_ = 0;
  LossProfile profile_;
  LossProfile audio_profile_;
  // get_copy_free_rounds of profile_.
  double video_copy_free_rounds_ = 0;
  double max_unplanned_loss_;
  LinkKind kind_;
  bool is_audio_parity_efficient_ = false;
  bool uses_copies_;
  bool uses_retransmission_;
  bool uses_parity_;
  bool interleaves_parity_;
};

}  // namespace wovenline
