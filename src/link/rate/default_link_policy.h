#pragma once

#include "link/congestion/congestion_controller.h"
#include "link/link_policy.h"
#include "link/rate/outage_recovery.h"
#include "link/repair/repair_policy.h"

namespace wovenline {

// Derives a link's decisions from CongestionController and RepairPolicy.
class DefaultLinkPolicy final : public LinkPolicy {
 public:
  DefaultLinkPolicy(const LinkConfig& config, Instant now, uint64_t seed);

  void record_offered_bytes(Priority priority, size_t size, bool is_duplicate) override;
  void record_feedback(const LinkSummary& summary, Instant receive_time, const LinkFeedback& feedback) override;
  void record_local_stall(Instant now, Duration duration) override { controller_.record_local_stall(now, duration); }
  void update_decision(const LinkSummary& summary, LinkDecision& decision) override;
  RepairPlan plan_repair(const RepairRequest& request) override { return repair_.plan_transmission(request); }

  // summary merges those of all trunks between the same two regions, this one included.
  void set_shared_summary(Instant now, const BottleneckSummary& summary);
  CongestionController& get_controller() { return controller_; }

 private:
  void record_sent_bytes(const LinkSummary& summary);
  void decide_pacing(const LinkSummary& summary, RateDecision& decision) const;
  void decide_rate(const LinkSummary& summary, RateDecision& decision) const;
  void update_repair_conditions(const LinkSummary& summary, const RateDecision& rate);
  void decide_repair(const LinkSummary& summary, RepairDecision& decision) const;
  void decide_acks(const LinkSummary& summary, const RateDecision& rate, AckDecision& decision) const;

  bool is_trunk_behind_bottleneck() const { return is_trunk_ && (shares_bottleneck_ || controller_.get_capacity()); }
  // An access link whose policer has no room for video. Any extra datagram can cost the audio packet that follows it.
  bool is_policed_audio_link() const;
  bool has_lasting_loss(const LinkSummary& summary) const;
  // Behind a bottleneck, a silence can be the time that other traffic takes.
  bool detects_outage_losses() const { return repair_.expects_outages() && !controller_.get_capacity(); }
  bool is_outage_possible(const LinkSummary& summary) const;
  bool is_outage_likely(const LinkSummary& summary) const {
    return repair_.expects_outages() && is_outage_possible(summary);
  }

  LinkTuning tuning_;
  bool is_trunk_;
  // Some trunk between the same regions has a bottleneck.
  bool shares_bottleneck_ = false;
  bool was_suspect_ = false;
  bool has_new_feedback_ = false;
  CongestionController controller_;
  RepairPolicy repair_;
  OutageRecovery recovery_;
  // Offered since the last update, without duplicates.
  size_t offered_bytes_ = 0;
  // The values of LinkCounters that controller_ has seen.
  uint64_t eliciting_bytes_ = 0;
  uint64_t padding_bytes_ = 0;
  Instant rate_interval_start_;
};

}  // namespace wovenline
