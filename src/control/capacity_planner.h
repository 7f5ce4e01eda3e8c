// Decides whether the mesh has capacity for a call, and on which relays.
#pragma once

#include "control/ledger.h"
#include "control/link_budget.h"

namespace wovenline {

class CapacityPlanner {
 public:
  // The references outlive the planner.
  CapacityPlanner(const AdmissionConfig& config, const Ledger& ledger, const RelayRegistry& registry, Instant now)
      : config_(config), ledger_(ledger), registry_(registry), start_time_(now) {}

  // Sets record.placement and returns nullopt, after which the caller puts the record in the ledger; or denies it.
  std::optional<CallReply> admit_call(Instant now, CallRecord& record);
  // The same for new rates of an admitted call.
  std::optional<CallReply> admit_rate_change(Instant now, const CallRecord& current, const CallRecord& changed);
  // The relays for new tickets of an admitted call: record.placement, unless a caller would find too few of those live.
  Placement choose_ticket_relays(Instant now, const CallRecord& record, const CallActivity& activity);

  const RegionMap& get_map() const { return map_; }
  std::vector<ConfiguredLinkUsage> list_configured_links() const;
  // Rebuilds the view of the mesh if it is out of date.
  void refresh_view(Instant now);
  // Called when the reservations change other than through this planner's decisions or releases.
  void invalidate_view() { refresh_time_ = kDistantPast; }

 private:
  void rebuild_budget(Instant now);
  std::optional<CallReply> reserve_audio(Instant now, const CallRecord& record, std::array<double, 2> kbit_s);

  const AdmissionConfig& config_;
  const Ledger& ledger_;
  const RelayRegistry& registry_;
  Instant start_time_;

  RegionMap map_;
  // In the order of map_.get_links().
  std::vector<AudioLimit> limits_;
  LinkBudget budget_;
  Instant budget_time_ = kDistantPast;
  Instant refresh_time_ = kDistantPast;
  uint64_t seen_change_count_ = 0;
  uint64_t seen_policy_version_ = 0;
  std::shared_ptr<const RelayDirectory> seen_directory_;
};

}  // namespace wovenline
