#pragma once

#include <functional>

#include "link/rate/outage_recovery.h"
#include "link/rate/trunk_reporter.h"
#include "link/repair/repair_policy.h"

namespace wovenline {

// The policy of one lane of a trunk. It reports to the RegionPairController of its two regions, sends its share of the
// rate that the controller allocates, and plans the repair that fits.
class TrunkPolicy : public LinkPolicy {
 public:
  using ReportHandler = std::function<void(Instant, const TrunkReport&)>;

  TrunkPolicy(const LinkConfig& config, Instant now, ReportHandler handle_report);

  void record_offered_bytes(Priority priority, size_t size, bool is_duplicate) override;
  void record_feedback(const LinkSummary& summary, Instant receive_time, const LinkFeedback& feedback) override;
  void record_local_stall(Instant /*now*/, Duration /*duration*/) override {}
  void update_decision(const LinkSummary& summary, LinkDecision& decision) override;
  RepairPlan plan_repair(const RepairRequest& request) override { return repair_.plan_transmission(request); }

  void set_allocation(Instant now, const TrunkAllocation& allocation);
  bool has_allocation(Instant now) const { return now - allocation_time_ <= kTrunkMessageLifetime; }
  const TrunkAllocation& get_allocation() const { return allocation_; }
  // When a long queue was last seen to grow. In the reverse direction, it delays the controller's evidence too.
  Instant get_growing_queue_time() const { return growing_queue_time_; }
  // True just after a failover has multiplied the audio of a lane without loss. Loss that follows is probably overflow.
  bool has_audio_surge(Instant now) const { return now < surge_end_time_; }

 private:
  DataRate get_rate_share(const LinkSummary& summary) const;
  void decide_rate(const LinkSummary& summary, RateDecision& decision) const;
  void decide_pacing(const LinkSummary& summary, RateDecision& decision) const;
  void update_repair_conditions(const LinkSummary& summary, const RateDecision& rate);
  void decide_repair(const LinkSummary& summary, RepairDecision& decision) const;
  void decide_acks(const LinkSummary& summary, AckDecision& decision) const;

  bool allows_redundancy() const;
  // Behind a bottleneck, a silence can be the time that other traffic takes.
  bool detects_outage_losses() const { return repair_.expects_outages() && !allocation_.is_paced(); }
  bool is_outage_possible(const LinkSummary& summary) const;

  LinkTuning tuning_;
  ReportHandler handle_report_;
  TrunkReporter reporter_;
  TrunkAllocation allocation_;
  Instant allocation_time_ = kDistantPast;
  RepairPolicy repair_;
  Instant rate_interval_start_;
  OutageRecovery recovery_;
  // Of the newest acknowledgement, above the minimum.
  Duration round_trip_rise_{};
  int rising_step_count_ = 0;
  Instant growing_queue_time_ = kDistantPast;
  Instant surge_end_time_ = kDistantPast;
  bool was_suspect_ = false;
  // Offered since the last update, without duplicates.
  size_t offered_bytes_ = 0;
  // The decaying peak of the time by which acknowledgements lag behind the round trip.
  Duration peak_ack_lag_;
  // When video last had to wait for them.
  Instant lag_time_ = kDistantPast;
  Instant acknowledged_send_time_ = kDistantPast;
};

}  // namespace wovenline
