// Assigns the flows for one egress to candidate paths, and moves them without a herd (docs/routing.md).
#pragma once

#include <functional>

#include "common/random.h"
#include "routing/slot_table.h"

namespace wovenline {

class FlowSplitter {
 public:
  FlowSplitter(std::vector<CandidatePath>& paths, SlotTable& slots, uint64_t seed);

  // Returns kNoPath if every path is down.
  PathIndex place_flow(Instant now, uint64_t flow_hash);

  // The rate of all flows that enter at this worker. The more there is, the wider a move is spread.
  void set_ingress_rate(DataRate rate) { ingress_rate_ = rate; }

  // Moves every flow off failed paths, and back if the failure was a false alarm.
  void evacuate_paths(Instant now);
  // Moves the excess off paths that shed.
  void relieve_paths(Instant now);
  // Ends the trials that have a result. The flows of a failed one return to their earlier path.
  void finish_trials(Instant now);
  // Moves a fraction of the flows to cheaper paths. Called a few times a second.
  void improve_paths(Instant now);
  // The policy that the other three replace: every flow takes the path that is cheapest now.
  void move_to_best_path(Instant now);

 private:
  using PathFilter = std::function<bool(const CandidatePath&)>;

  // The share of this egress's bytes that path would shed.
  float get_shed_fraction(const CandidatePath& path) const { return slots_.get_shed_fraction(path.priority_limit); }
  // Returns path, or a path through one of its region pairs, if that is in hold-down; else null.
  const CandidatePath* find_overloaded_path(Instant now, const CandidatePath& path) const;
  float get_placement_cost(Instant now, const CandidatePath& path) const;
  // The rate that path can take on, or nullopt if no bottleneck is known.
  std::optional<DataRate> estimate_room(Instant now, const CandidatePath& path) const;
  float get_spread_tolerance() const;
  // Spreads moved_rate over the eligible paths within tolerance of the cheapest. Returns nullopt if none is eligible.
  std::optional<PathWeights> choose_targets(Instant now, float tolerance, DataRate moved_rate,
                                            const PathFilter& is_eligible) const;
  // Moves slots off a path that still carries their audio, and goes on doing so during a trial.
  void move_on_trial(Instant now, const CandidatePath& path, const SlotList& slots, const PathWeights& weights);
  void undo_false_alarms(Instant now);
  void leave_own_bottleneck(Instant now, CandidatePath& path);
  void try_sibling_trunk(Instant now, CandidatePath& path);
  void start_hold_down(Instant now, CandidatePath& path, DataRate carried_rate);
  bool can_relieve(Instant now, const CandidatePath& path, const CandidatePath& target) const;
  void relieve_path(Instant now, CandidatePath& path);
  void improve_path(Instant now, CandidatePath& path);

  std::vector<CandidatePath>& paths_;
  SlotTable& slots_;
  Random random_;
  DataRate ingress_rate_;
  bool has_trials_ = false;
  Instant last_evacuation_time_ = kDistantPast;
  Instant next_sibling_trial_time_ = kDistantPast;
  Instant last_forced_move_time_ = kDistantPast;
};

}  // namespace wovenline
