#include "routing/slot_table.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace wovenline {
namespace {

// About 2 s without a packet.
constexpr uint8_t kMaxIdleIntervalCount = 8;
// Covers a flapping link, and is short against the daily change of other traffic.
constexpr Duration kPeakLifetime = 60s;
// A third of an audio flow, and over twice a caller's reports: as a rate, and within one measurement of 250 ms.
constexpr float kMinAudioBytesPerSecond = 2000;
constexpr uint32_t kMinAudioByteCount = 500;

// The moved rate doubles in the path's round trip plus this time, in which a queue shows in a probe.
constexpr Duration kRampFeedbackDelay = 100ms;
// On a path with a queue the ramp continues at this pace, so that the link's own priority limit takes over.
constexpr Duration kCongestedDoublingTime = 2s;
// Above the jitter of a wired path, and near the delay at which a link starts to back off.
constexpr Duration kMaxRampQueueDelay = 25ms;
// A flow's audio is at least this share of a ramp's start, so that a ramp has at most five doublings.
constexpr float kMinMovedShare = 1.0 / 32;

bool is_congested(Instant now, const CandidatePath& path) {
  return !path.is_healthy() || path.priority_limit < kNoPriorityLimit || path.get_queue_delay(now) > kMaxRampQueueDelay;
}

}  // namespace

SlotTable::SlotTable(std::vector<CandidatePath>& paths, bool ramps_video, Instant now, uint64_t seed)
    : paths_(paths), random_(seed), ramps_video_(ramps_video), rate_time_(now) {}

SlotList SlotTable::list_slots(PathIndex path) {
  SlotList slots;
  for (FlowSlot& slot : slots_) {
    if (slot.path == path) slots.push_back(&slot);
  }
  std::stable_sort(slots.begin(), slots.end(),
                   [](auto* left, auto* right) { return left->move_time < right->move_time; });
  return slots;
}

void SlotTable::update_rates(Instant now) {
  const Duration interval = std::max<Duration>(now - std::exchange(rate_time_, now), 1ms);
  const auto seconds = static_cast<float>(to_seconds(interval));
  for (size_t layer = 0; layer < kLayerCount; ++layer) {
    const float sample = static_cast<float>(std::exchange(layer_byte_counts_[layer], 0)) / seconds;
    layer_demands_[layer] = std::max(sample, layer_demands_[layer] / 2);
  }
  for (FlowSlot& slot : slots_) {
    if (slot.idle_interval_count == 0) slot.max_delays = {Duration::max(), slot.max_delays[0]};
    if (slot.path == kNoPath || ++slot.idle_interval_count <= kMaxIdleIntervalCount) continue;
    assign_slot(slot, kNoPath);
    slot = {};
  }
  update_peak_loads(now);
}

DataRate SlotTable::get_rate() const {
  return DataRate::from_bytes_per_second(std::accumulate(layer_demands_.begin(), layer_demands_.end(), 0.0F));
}

DataRate SlotTable::get_audio_rate() const { return DataRate::from_bytes_per_second(layer_demands_[0]); }

DataRate SlotTable::get_audio_rate_per_slot() const {
  float slot_count = 0;
  for (const CandidatePath& path : paths_) slot_count += static_cast<float>(path.slot_count);
  return DataRate::from_bytes_per_second(layer_demands_[0] / std::max(slot_count, 1.0F));
}

bool SlotTable::has_audio() const {
  return layer_demands_[0] >= kMinAudioBytesPerSecond || layer_byte_counts_[0] >= kMinAudioByteCount;
}

float SlotTable::count_slots(RegionPair pair) const {
  float count = 0;
  for (const FlowSlot& slot : slots_) {
    if (slot.path != kNoPath && paths_[slot.path].is_healthy() && paths_[slot.path].metrics.region_pairs.contains(pair))
      count += slot.moved_share;
  }
  return count;
}

void SlotTable::update_peak_loads(Instant now) {
  absl::erase_if(peak_loads_, [now](const auto& entry) { return now - entry.second.time > kPeakLifetime; });
  for (const CandidatePath& path : paths_) {
    if (path.slot_count == 0) continue;
    for (const RegionPair pair : path.metrics.region_pairs) {
      PeakLoad& peak = peak_loads_[pair];
      if (const float count = count_slots(pair); count >= peak.slot_count) peak = {count, now};
      if (path.priority_limit < kNoPriorityLimit) peak = {};
    }
  }
}

float SlotTable::get_confirmed_share(const RegionPairList& source, const RegionPairList& target,
                                     size_t slot_count) const {
  float share = 1;
  for (const RegionPair pair : target) {
    if (!ramps_video_ || source.contains(pair)) continue;
    const auto peak = peak_loads_.find(pair);
    if (peak == peak_loads_.end()) return 0;
    share = std::clamp((peak->second.slot_count - count_slots(pair)) / static_cast<float>(slot_count), 0.0F, share);
  }
  return share;
}

bool SlotTable::has_carried_all_slots(RegionPair pair) const {
  const auto peak = peak_loads_.find(pair);
  const auto free_count = static_cast<float>(std::ranges::count(slots_, kNoPath, &FlowSlot::path));
  return peak != peak_loads_.end() && peak->second.slot_count + free_count >= kSlotCount;
}

void SlotTable::assign_slot(FlowSlot& slot, PathIndex path) {
  if (slot.path != kNoPath) --paths_[slot.path].slot_count;
  if (path != kNoPath) ++paths_[path].slot_count;
  slot.path = path;
  slot.fallback_path = kNoPath;
  set_moved_share(slot, 1);
}

// Ranks are uniform, so the share holds for the sum of many slots and ingresses.
void SlotTable::set_moved_share(FlowSlot& slot, float share) const {
  const auto total = static_cast<float>(get_rate().to_bytes_per_second());
  slot.moved_share = total > 0 ? std::clamp(share, std::max(kMinMovedShare, layer_demands_[0] / total), 1.0F) : 1;
  if (slot.moved_share == 1) {
    slot.moved_limit = kNoPriorityLimit;
    slot.previous_path = kNoPath;
    slot.withholds_video = false;
    return;
  }
  float remainder = std::max(0.0F, slot.moved_share * total - layer_demands_[0]);
  size_t layer = 1;
  for (; layer + 1 < kLayerCount && remainder > layer_demands_[layer]; ++layer) remainder -= layer_demands_[layer];
  const float carried = std::min(1.0F, remainder / std::max(1.0F, layer_demands_[layer]));
  slot.moved_limit = static_cast<Priority>((static_cast<float>(layer) + carried) * kRanksPerLayer);
}

// A slot that moves again during a ramp leaves its video where most of it is known to fit.
void SlotTable::start_ramp(FlowSlot& slot, PathIndex path, float confirmed_share) {
  const PathIndex previous_path = slot.previous_path != kNoPath ? slot.previous_path : slot.path;
  const float carried_share = slot.moved_share;
  const bool withheld_video = slot.withholds_video;
  assign_slot(slot, path);
  if (previous_path == kNoPath || previous_path == path) return;
  slot.previous_path = previous_path;
  slot.withholds_video = withheld_video || paths_[previous_path].priority_limit < kNoPriorityLimit;
  set_moved_share(slot, confirmed_share * carried_share);
}

// Systematic sampling: the split is exact to one slot, and unbiased even for a single slot.
void SlotTable::move_slots(Instant now, const SlotList& slots, const PathWeights& weights) {
  std::array<SlotList, kMaxPathCount> moves;
  double position = 0;
  for (FlowSlot* slot : slots) {
    double point = (position++ + random_.draw_fraction()) / static_cast<double>(slots.size());
    PathIndex target = kNoPath;
    for (size_t index = 0; index < paths_.size() && (point >= 0 || target == kNoPath); ++index) {
      if (weights[index] > 0) target = index;
      point -= weights[index];
    }
    if (slot->path == kNoPath) assign_slot(*slot, target);
    if (slot->path != target) moves[target].push_back(slot);
  }
  for (size_t target = 0; target < paths_.size(); ++target) {
    if (moves[target].empty()) continue;
    const RegionPairList& source_pairs = paths_[moves[target].front()->path].metrics.region_pairs;
    const float share = get_confirmed_share(source_pairs, paths_[target].metrics.region_pairs, moves[target].size());
    for (FlowSlot* slot : moves[target]) {
      start_ramp(*slot, target, share);
      slot->move_time = now;
    }
    ramp_time_ = std::min(ramp_time_, now);
  }
}

void SlotTable::remove_references(PathIndexSet dropped_paths) {
  if (dropped_paths.none()) return;
  const auto is_dropped = [&](PathIndex path) { return path != kNoPath && dropped_paths[path]; };
  for (FlowSlot& slot : slots_) {
    if (is_dropped(slot.previous_path)) {
      slot.previous_path = slot.path;
      slot.withholds_video = true;
    }
    if (is_dropped(slot.evacuated_path)) slot.evacuated_path = kNoPath;
    if (is_dropped(slot.fallback_path)) slot.fallback_path = kNoPath;
  }
}

void SlotTable::advance_ramps(Instant now) {
  if (ramp_time_ == kNever) return;
  const Duration elapsed = now - std::exchange(ramp_time_, kNever);
  for (FlowSlot& slot : slots_) {
    if (slot.previous_path == kNoPath) continue;
    ramp_time_ = now;
    CandidatePath& previous = paths_[slot.previous_path];
    previous.last_needed_time = now;
    const CandidatePath& path = paths_[slot.path];
    const bool has_answered = path.probes.get_answered_send_time() >= slot.move_time;
    // Until the egress answers, the relay in front of the failure may have to divert the video to a standby.
    slot.withholds_video |= previous.priority_limit < kNoPriorityLimit || (has_answered && !previous.is_healthy());
    const bool is_clear = has_answered && !is_congested(now, path);
    const Duration doubling_time =
        is_clear ? from_milliseconds(path.metrics.round_trip_ms) + kRampFeedbackDelay : kCongestedDoublingTime;
    set_moved_share(slot,
                    slot.moved_share * std::exp2f(static_cast<float>(to_seconds(elapsed) / to_seconds(doubling_time))));
  }
}

}  // namespace wovenline
