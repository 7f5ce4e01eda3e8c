// Assigns the flows for one egress to candidate paths. It alone moves them, and without a herd (docs/routing.md).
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
  // An estimate of all flows that enter in this region, whose ingresses see the same faults and move together.
  void set_region_rate(DataRate rate) { region_rate_ = rate; }
  // Moves all flows off failed paths, and the excess off overloaded ones. With seeks_gain, which is set a few times a
  // second, it also moves a fraction to paths with a lower score.
  void move_flows(Instant now, bool seeks_gain);
  // The policy that move_flows replaces: every flow takes the path whose score is lowest now.
  void move_to_best_path();

 private:
  struct Move {
    // Of the slots of one path.
    double fraction = 1;
    PathWeights weights{};
    // The old path carries a duplicate of the audio until the new one has shown that it can carry it.
    bool needs_trial = false;
    // Slots that have moved after this time stay.
    Instant latest_move_time = kNever;
  };
  // The relative capacity that a path has for a move; zero if it is no target.
  using TargetCapacity = std::function<double(const CandidatePath&)>;

  float get_spread_tolerance() const;
  // Weights the targets within tolerance of the lowest score by their capacity. Returns nullopt if there is none.
  std::optional<PathWeights> choose_targets(float tolerance, const TargetCapacity& get_capacity) const;

  std::optional<Move> plan_evacuation(const CandidatePath& path) const;
  std::optional<Move> plan_return(Instant now, CandidatePath& path) const;
  std::optional<Move> plan_offload(Instant now, CandidatePath& path) const;
  std::optional<Move> plan_queue_offload(Instant now, CandidatePath& path) const;
  std::optional<Move> plan_improvement(Instant now, CandidatePath& path) const;
  // The weights of move without the paths on which a flow of slot would be late; all zero if none remains.
  PathWeights find_timely_weights(const FlowSlot& slot, const Move& move) const;
  void execute_move(Instant now, CandidatePath& path, const Move& move);
  // Returns the slots whose move has proved wrong: the failure was a false alarm, or the new path failed its trial.
  void revert_moves(Instant now);

  std::vector<CandidatePath>& paths_;
  SlotTable& slots_;
  Random random_;
  DataRate region_rate_;
  bool has_revertible_moves_ = false;
};

}  // namespace wovenline
