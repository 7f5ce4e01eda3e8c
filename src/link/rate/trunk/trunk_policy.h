#pragma once

#include <functional>

#include "link/rate/trunk/trunk_reporter.h"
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
  // The lane's previous session, whose traffic this one takes over, had previous.
  void inherit_state(const TrunkPolicy& previous);
  // For a closed session. The controller would take its reports for those of the lane's next session.
  void stop_reports() { handle_report_ = nullptr; }
  // See RepairConditions::is_relay_busy.
  void set_relay_busy(bool is_busy) { is_relay_busy_ = is_busy; }
  bool has_allocation(Instant now) const { return now - allocation_time_ <= kTrunkMessageLifetime; }
  const TrunkAllocation& get_allocation() const { return allocation_; }
  // True while the lane sheds audio, or loses or delays too much to repair it although acknowledgements arrive. That is
  // known round trips before the controller's verdict, for which the audio in flight has no time.
  bool is_overloaded(Instant now) const { return now <= overload_end_time_; }
  // True just after a failover has multiplied the audio of a lane without loss. Loss that follows is probably overflow.
  bool has_audio_surge(Instant now) const { return now < surge_end_time_; }

 private:
  void track_acknowledgements(const LinkSummary& summary);
  DataRate get_rate_share(const LinkSummary& summary) const;
  bool holds_excess_audio() const;
  double get_audio_headroom() const;
  void decide_rate(const LinkSummary& summary, RateDecision& decision) const;
  Duration get_audio_fill_time(size_t max_size) const;
  Duration choose_stalled_batch_delay(const LinkSummary& summary) const;
  void decide_stall(const LinkSummary& summary, RateDecision& decision) const;
  void decide_pacing(const LinkSummary& summary, RateDecision& decision) const;
  void update_repair_conditions(const LinkSummary& summary, const RateDecision& rate);
  void decide_repair(const LinkSummary& summary, RepairDecision& decision) const;
  void decide_acks(const LinkSummary& summary, AckDecision& decision) const;

  bool exceeds_audio_share(double share) const {
    return allocation_.load.audio_rate > allocation_.load.capacity * share;
  }
  bool is_filled_by_audio() const;
  bool has_room_for_duplicates() const;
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
  Instant surge_end_time_ = kDistantPast;
  Instant feedback_time_ = kDistantPast;
  Instant timely_feedback_time_ = kDistantPast;
  Instant overload_end_time_ = kDistantPast;
  // The region pair's acknowledgements are delayed, and this lane has no timely one either.
  bool is_stalled_ = false;
  bool is_relay_busy_ = false;
  // The lane sends the backlog of an outage, as do its siblings, with no measurement of the path.
  bool is_recovering_ = false;
  Instant suspicion_time_ = kNever;
  Instant recovery_end_time_ = kDistantPast;

  // The decaying peak of the time by which acknowledgements lag behind the round trip.
  Duration peak_ack_lag_;
  // When video last had to wait for them.
  Instant lag_time_ = kDistantPast;
  Instant acknowledged_send_time_ = kDistantPast;
};

}  // namespace wovenline
