// The flows to one egress, grouped into slots, with the path of each slot.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "common/random.h"
#include "routing/candidate_paths.h"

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
  // The share of the slot's bytes below moved_limit.
  float moved_share = 1;
  Instant move_time = kDistantPast;
  // The least route delay at which one of its flows is late, in the running and in the previous interval of the rates.
  std::array<Duration, 2> max_delays{Duration::max(), Duration::max()};

  void record_max_delay(Duration max_delay) { max_delays[0] = std::min(max_delays[0], max_delay); }
  Duration get_max_delay() const { return std::ranges::min(max_delays); }
};

using SlotList = std::vector<FlowSlot*>;

class SlotTable {
 public:
  SlotTable(std::vector<CandidatePath>& paths, bool ramps_video, Instant now, uint64_t seed);

  // Counts a packet and returns its path, kNoPath if its flow is new, or kWithheld.
  PathIndex record_packet(uint64_t flow_hash, Priority priority, size_t size) {
    FlowSlot& slot = get_slot(flow_hash);
    slot.idle_interval_count = 0;
    layer_byte_counts_[to_index(get_priority_layer(priority))] += size;
    if (priority < slot.moved_limit) return slot.path;
    return slot.withholds_video ? kWithheld : slot.previous_path;
  }
  FlowSlot& get_slot(uint64_t flow_hash) { return slots_[flow_hash % kSlotCount]; }
  std::array<FlowSlot, kSlotCount>& get_slots() { return slots_; }
  // The slots of path, starting with those that have stayed longest.
  SlotList list_slots(PathIndex path);

  // Converts the counts into rates and frees the slots of flows that have ended.
  void update_rates(Instant now);
  DataRate get_rate() const;
  DataRate get_audio_rate() const;
  // The mean of the slots in use.
  DataRate get_audio_rate_per_slot() const;
  // False if the flows have only reports, as those of a standby or a muted caller do.
  bool has_audio() const;
  // The share of slot_count slots that is known to fit when they move from a path over source to one over target.
  float get_confirmed_share(const RegionPairList& source, const RegionPairList& target, size_t slot_count) const;
  // True if pair has recently carried as many slots as are in use.
  bool has_carried_all_slots(RegionPair pair) const;

  // Moves all of the slot's traffic.
  void assign_slot(FlowSlot& slot, PathIndex path);
  // Spreads slots over the paths by weights. Their audio moves now, and their video as far as it is known to fit.
  void move_slots(Instant now, const SlotList& slots, const PathWeights& weights);
  // No slot that has left one of dropped_paths sends on it or returns to it afterwards.
  void remove_references(PathIndexSet dropped_paths);
  // Moves more of the remaining video, at a pace that follows each path's probes.
  void advance_ramps(Instant now);

 private:
  // A link's capacity is unknown until it is full, so the most that it has carried is the only confirmed lower bound.
  struct PeakLoad {
    float slot_count = 0;
    Instant time = kDistantPast;
  };

  // The slots on healthy paths across pair. One in a ramp counts by its moved share.
  float count_slots(RegionPair pair) const;
  void update_peak_loads(Instant now);
  void start_ramp(FlowSlot& slot, PathIndex path, float confirmed_share);
  void set_moved_share(FlowSlot& slot, float share) const;

  std::array<uint64_t, kLayerCount> layer_byte_counts_{};
  std::array<FlowSlot, kSlotCount> slots_;
  std::vector<CandidatePath>& paths_;
  Random random_;
  bool ramps_video_;
  absl::flat_hash_map<RegionPair, PeakLoad> peak_loads_;
  // The offered bytes per second of each layer.
  std::array<float, kLayerCount> layer_demands_{};
  Instant rate_time_;
  // When the ramps last advanced, or kNever if there is none.
  Instant ramp_time_ = kNever;
};

}  // namespace wovenline
