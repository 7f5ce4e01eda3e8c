// Assigns the flows for one egress to candidate paths, and moves them without a herd (docs/routing.md).
#pragma once

#include <array>
#include <functional>

#include "common/random.h"
#include "routing/candidate_paths.h"

namespace wovenline {

// Flows hash into slots, and a slot moves as a whole. So a move is at least 1/128 of the traffic, and needs no state
// per flow.
inline constexpr size_t kSlotCount = 128;

class FlowSplitter {
 public:
  FlowSplitter(std::vector<CandidatePath>& paths, Instant now, uint64_t seed);

  // Counts a packet and returns its flow's path, or kNoPath if the flow is new.
  PathIndex record_packet(uint64_t flow_hash, Layer layer, size_t size) {
    Slot& slot = slots_[flow_hash % kSlotCount];
    slot.byte_count += size;
    layer_byte_counts_[to_index(layer)] += size;
    return slot.path;
  }
  // Returns kNoPath if every path is down.
  PathIndex place_flow(Instant now, uint64_t flow_hash);

  // Converts the counts into rates and frees the slots of flows that have ended.
  void update_rates(Instant now);
  DataRate get_rate() const { return rate_; }
  // The rate of all flows that enter at this worker. The more there is, the wider a move is spread.
  void set_ingress_rate(DataRate rate) { ingress_rate_ = rate; }

  // Moves every flow off failed paths, and back if the failure was a false alarm.
  void evacuate_paths(Instant now);
  // Moves the excess off paths that shed.
  void relieve_paths(Instant now);
  // Moves a fraction of the flows to cheaper paths. Called a few times a second.
  void improve_paths(Instant now);
  // The policy that the other three replace: every flow takes the path that is cheapest now.
  void move_to_best_path(Instant now);

 private:
  struct Slot {
    PathIndex path = kNoPath;
    // The path that the slot was evacuated from, while a false alarm can still be undone.
    PathIndex evacuated_path = kNoPath;
    uint8_t idle_interval_count = 0;
    uint32_t byte_count = 0;
    float bytes_per_second = 0;
    Instant move_time = kDistantPast;
  };

  // By PathIndex; they sum to 1.
  using Weights = std::array<float, kMaxPathCount>;
  using PathFilter = std::function<bool(const CandidatePath&)>;

  // The share of this egress's bytes that path would shed.
  float get_shed_fraction(const CandidatePath& path) const;
  // Returns path, or a path through one of its region pairs, if that is in hold-down; else null.
  const CandidatePath* find_overloaded_path(Instant now, const CandidatePath& path) const;
  float get_placement_cost(Instant now, const CandidatePath& path) const;
  // The rate that path can take on, or nullopt if no bottleneck is known.
  std::optional<DataRate> estimate_room(Instant now, const CandidatePath& path) const;
  float get_spread_tolerance() const;
  // Spreads moved_rate over the eligible paths within tolerance of the cheapest. Returns nullopt if none is eligible.
  std::optional<Weights> choose_targets(Instant now, float tolerance, DataRate moved_rate,
                                        const PathFilter& is_eligible) const;
  // The slots of path, starting with those that have stayed longest.
  std::vector<Slot*> list_slots(const CandidatePath& path);
  static DataRate sum_rates(const std::vector<Slot*>& slots);
  void assign_slot(Slot& slot, PathIndex path);
  void move_slots(Instant now, const std::vector<Slot*>& slots, const Weights& weights);
  void undo_false_alarms(Instant now);
  bool can_relieve(Instant now, const CandidatePath& path, const CandidatePath& target) const;
  void relieve_path(Instant now, CandidatePath& path);
  void improve_path(Instant now, CandidatePath& path);

  std::array<uint64_t, kLayerCount> layer_byte_counts_{};
  std::array<Slot, kSlotCount> slots_;
  std::vector<CandidatePath>& paths_;
  Random random_;
  // The offered rate of each layer. Senders stop a layer that is shed, so these decay slowly while any path sheds.
  std::array<float, kLayerCount> layer_demands_{};
  DataRate rate_;
  DataRate ingress_rate_;
  Instant rate_time_;
  Instant last_evacuation_time_ = kDistantPast;
  Instant last_forced_move_time_ = kDistantPast;
};

}  // namespace wovenline
