#pragma once

#include "link/rate/access/last_mile.h"
#include "link/repair/repair_policy.h"

namespace wovenline {

// Fits the redundancy, repeats and acknowledgements of an access link to the rate that its media leaves.
class AccessRepair {
 public:
  struct Conditions {
    const LastMile& last_mile;
    // See AccessWindow::get_lateness.
    Duration lateness{};
    // What queues add to the round trip. The latest departures of messages do not allow for it.
    Duration added_round_trip_time{};
    // Zero if other traffic is known to cause it.
    Duration standing_delay{};
    double random_loss_fraction = 0;
    // See DeliveryHistory::has_unqueued_loss.
    bool has_unqueued_loss = false;
    bool is_standby = false;
    // See AccessRateController::bounds_rate.
    bool is_rate_bounded = false;
    bool is_policed = false;
    bool expects_stalls = false;
    // A queue or a pulse may explain a silence.
    bool is_measuring = false;
  };

  AccessRepair(const LinkConfig& config, Instant now) : repair_(config), tuning_(config.tuning), update_time_(now) {}

  void finish_rate_interval(Duration elapsed, const LinkSummary& summary);
  // See RepairConditions::is_relay_busy.
  void set_relay_busy(bool is_busy) { is_relay_busy_ = is_busy; }
  // Call once decision.rate is set.
  void update_decision(const LinkSummary& summary, const AccessDemand& demand, const Conditions& conditions,
                       LinkDecision& decision);
  // Records in demand_meter the redundancy that an unlimited link would get.
  RepairPlan plan_transmission(const RepairRequest& original_request, AccessDemandMeter& demand_meter);
  // Acknowledgements are later than an outage explains, so the link may have narrowed.
  bool is_feedback_overdue() const { return is_feedback_overdue_; }

 private:
  void refill_credit(Instant now, const AccessDemand& demand, const Conditions& conditions, const RateDecision& rate);
  double get_max_credit() const;
  double get_credit_share() const;
  RepairPlan plan_narrow_parity(const RepairRequest& request);
  void set_repair_conditions(const LinkSummary& summary, const AccessDemand& demand, const Conditions& conditions,
                             LinkDecision& decision);

  RepairPolicy repair_;
  LinkTuning tuning_;
  Instant update_time_;
  // A token bucket for redundancy.
  DataRate credit_rate_;
  // The latest loss that is no overflow, and its mean over the last media_duration_.
  double path_loss_fraction_ = 0;
  double mean_loss_fraction_ = 0;
  Duration media_duration_{};
  // What the link has sent apart from redundancy and padding. Short frames have more headers than AccessDemand assumes.
  uint64_t base_bytes_ = 0;
  DataRate base_rate_;
  double credit_bytes_ = 0;
  Duration added_round_trip_time_{};
  bool is_feedback_overdue_ = false;
  bool has_spare_rate_ = false;
  bool is_minimal_ = false;
  // The link is narrow and lossy, and carries no video.
  bool prefers_parity_ = false;
  bool is_relay_busy_ = false;
};

}  // namespace wovenline
