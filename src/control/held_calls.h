// A relay that nothing reaches may still carry its calls. Those that it last reported as live stay admitted beyond its
// expiry, until it returns, the operator removes it, or ten expiry timeouts have passed.
#pragma once

#include "control/admission_config.h"
#include "control/call_observations.h"
#include "control/ledger.h"
#include "control/relay_registry.h"

namespace wovenline {

class HeldCalls {
 public:
  // The references outlive this object.
  HeldCalls(const AdmissionConfig& config, Ledger& ledger, const RelayRegistry& registry)
      : config_(config), ledger_(ledger), registry_(registry) {}

  // Follows RelayRegistry::record_report.
  void record_report(Instant now, const LoadReport& report);
  // Of the relays whose reports are overdue.
  std::vector<ObservedListing> list_observations(Instant now, CallIdRange range) const;
  // From another node's list_observations, no earlier than now.
  void add_observation(Instant now, const ObservedListing& listing);

  // Only the leader calls the following methods.

  // absent_relays have been out of contact for so long that the callers of a dead one are reported elsewhere.
  void update_lists(Instant now, const std::vector<RelayId>& absent_relays);
  bool is_held(const CallEntry& entry) const;
  // For a new term, in which an unconfirmed list may be missing.
  void forget_searches() { searched_relays_.clear(); }

 private:
  struct CopiedListing {
    Instant report_time = kDistantPast;
    std::set<CallId> call_ids;
  };

  // The time of the relay's last report to any node whose listing this one has; kDistantPast if there is none.
  Instant get_report_time(RelayId relay) const;
  // The calls of the relay's last listings that have neither ended nor moved since.
  std::set<CallId> list_remaining_calls(RelayId relay, CallIdRange range) const;
  void add_lists(const std::vector<RelayId>& relays);

  const AdmissionConfig& config_;
  Ledger& ledger_;
  const RelayRegistry& registry_;
  // By relay and slice: the calls of the last report of that slice, and those that were new after it, sorted.
  std::map<RelayId, std::array<std::vector<CallId>, kCallSliceCount>> listed_calls_;
  // From other nodes, until the relay reports to this one.
  std::map<RelayId, CopiedListing> copied_listings_;
  std::vector<RelayId> searched_relays_;
  // When this node first saw each relay's list, so the hold starts again on a new leader.
  std::map<RelayId, Instant> start_times_;
};

}  // namespace wovenline
