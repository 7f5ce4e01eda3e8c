// The flows to one egress, grouped into slots, with the path and the rate of each slot.
#pragma once

#include <array>

#include "common/random.h"
#include "routing/candidate_paths.h"
#include "routing/carried_load.h"

namespace wovenline {

// Flows hash into slots, and a slot moves as a whole. So a move is at least 1/128 of the traffic, and needs no state
// per flow.
inline constexpr size_t kSlotCount = 128;

// In place of a path: the packet is dropped.
inline constexpr PathIndex kWithheld = kNoPath - 1;

// By PathIndex; they sum to 1.
using PathWeights = std::array<float, kMaxPathCount>;

struct FlowSlot {
  PathIndex path = kNoPath;
  // During a video ramp, packets with a priority of moved_limit or more still take previous_path.
  PathIndex previous_path = kNoPath;
  Priority moved_limit = kNoPriorityLimit;
  // Those packets are dropped instead, because previous_path is full or has failed.
  bool withholds_video = false;
  // The path that the slot was evacuated from, while a false alarm can still be undone.
  PathIndex evacuated_path = kNoPath;
  // The working path that the slot has left. It also carries the audio until path has passed its trial.
  PathIndex fallback_path = kNoPath;
  uint8_t idle_interval_count = 0;
  uint32_t byte_count = 0;
  float bytes_per_second = 0;
  // The share of the slot's bytes below moved_limit.
  float moved_share = 1;
  Instant move_time = kDistantPast;
};

using SlotList = std::vector<FlowSlot*>;

class SlotTable {
 public:
  SlotTable(std::vector<CandidatePath>& paths, CarriedLoad& load, Instant now, uint64_t seed);

  // Counts a packet and returns its path, kNoPath if its flow is new, or kWithheld.
  PathIndex record_packet(uint64_t flow_hash, Priority priority, size_t size) {
    FlowSlot& slot = get_slot(flow_hash);
    slot.byte_count += size;
    layer_byte_counts_[to_index(get_priority_layer(priority))] += size;
    if (priority < slot.moved_limit) return slot.path;
    return slot.withholds_video ? kWithheld : slot.previous_path;
  }
  FlowSlot& get_slot(uint64_t flow_hash) { return slots_[flow_hash % kSlotCount]; }
  std::array<FlowSlot, kSlotCount>& get_slots() { return slots_; }
  // The slots of path, starting with those that have stayed longest.
  SlotList list_slots(const CandidatePath& path);

  // Converts the counts into rates and frees the slots of flows that have ended.
  void update_rates(Instant now);
  DataRate get_rate() const { return rate_; }
  DataRate get_path_rate(const CandidatePath& path) const;
  // The share of the offered bytes with a priority of limit or more.
  float get_shed_fraction(Priority limit) const;
  bool carries_audio(const CandidatePath& path) const;
  // Adds the paths in use to a measurement of the CarriedLoad.
  void report_load() const;

  // Moves all of the slot's traffic.
  void assign_slot(FlowSlot& slot, PathIndex path);
  // Spreads slots over the paths by weights. Their audio moves now, and their video as far as it is known to fit.
  void move_slots(Instant now, const SlotList& slots, const PathWeights& weights);
  // Moves more of the remaining video, at a pace that follows each path's probes.
  void advance_ramps(Instant now);

 private:
  PathIndex get_index(const CandidatePath& path) const { return static_cast<PathIndex>(&path - paths_.data()); }
  void start_ramp(FlowSlot& slot, PathIndex path, float confirmed_share);
  void set_moved_share(FlowSlot& slot, float share) const;

  std::array<uint64_t, kLayerCount> layer_byte_counts_{};
  std::array<FlowSlot, kSlotCount> slots_;
  std::vector<CandidatePath>& paths_;
  CarriedLoad& load_;
  Random random_;
  // The offered rate of each layer. Senders stop a layer that is shed, so these decay slowly while any path sheds.
  std::array<float, kLayerCount> layer_demands_{};
  DataRate rate_;
  Instant rate_time_;
  // When the ramps last advanced, or kNever if there is none.
  Instant ramp_time_ = kNever;
};

DataRate sum_rates(const SlotList& slots);

}  // namespace wovenline
