// Decides which trunks this relay requests: those of the plan, and trial trunks where the plan leaves no path.
#pragma once

#include <map>
#include <set>

#include "common/random.h"
#include "common/token_bucket.h"
#include "routing/link_state_database.h"
#include "routing/router_output.h"

namespace wovenline {

class NeighbourManager {
 public:
  NeighbourManager(const LinkStateDatabase& database, Instant now, uint64_t seed);

  // Starts a round of trial trunks towards destination. A relay that acts for another one tries fewer. Returns false
  // if the last round for destination was too recent.
  bool request_path(Instant now, RelayId destination, bool is_delegated);
  bool is_trial_neighbour(RelayId neighbour) const { return trials_.contains(neighbour); }
  // False for a member that the plan does not cover yet.
  bool is_outside_plan(RelayId neighbour) const;
  // Makes the next poll compare the plan with the members.
  void notify_members_changed(Instant now);

  Instant get_next_timeout() const { return next_timeout_; }
  void poll(Instant now, const Topology& topology, RouterOutput& output);

 private:
  struct PathSearchState {
    Instant next_round_time = kDistantPast;
    bool is_round_due = false;
    bool is_delegated = false;
    // The relays tried in earlier rounds.
    std::set<RelayId> tried;
  };

  void update_plan(Instant now, const Topology& topology);
  void start_trials(Instant now, const Topology& topology, RelayId destination, PathSearchState& search);
  // Reconnects a partitioned mesh before a call needs it: no call's packet reaches the relays next to the cut.
  void start_partition_trials(Instant now, const Topology& topology);
  // Of any two parts of a partitioned mesh, one is no majority. Its relays try every relay that they have lost.
  void start_minority_trials(Instant now, const Topology& topology);
  bool can_start_trial(const Topology& topology, RelayId relay) const;
  void expire_trials(Instant now, const Topology& topology);
  void update_requests(const Topology& topology, RouterOutput& output);

  const LinkStateDatabase& database_;
  Random random_;
  // The inputs of the current plan: each member with its plane, and the members that have been dead for long.
  std::vector<DirectoryEntry> planned_members_;
  std::vector<RelayId> planned_absent_relays_;
  std::vector<RelayId> planned_;
  std::map<RelayId, Instant> failure_times_;
  // Trunks outside the plan, each with the time at which it is released unless it is needed.
  std::map<RelayId, Instant> trials_;
  TokenBucket trial_budget_;
  // The unreachable relays that start_partition_trials has tried since they failed.
  std::set<RelayId> tried_unreachable_relays_;
  // The unreachable relays that were live earlier, each with the time of its last trial by start_minority_trials.
  std::map<RelayId, Instant> lost_relays_;
  std::vector<RelayId> live_relays_;
  Instant next_partition_retry_time_ = kDistantPast;
  std::map<RelayId, PathSearchState> searches_;
  std::map<RelayId, RelayContact> requested_;
  Instant next_review_time_;
  Instant next_timeout_;
};

}  // namespace wovenline
