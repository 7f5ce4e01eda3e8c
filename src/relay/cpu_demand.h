// Predicts one worker's work for any priority limit, from the packets that it counts by level.
#pragma once

#include <array>

#include "relay/load_meter.h"
#include "wire/priority.h"

namespace wovenline {

// Calls of one age have only a dozen ranks, so a hash of the call divides each audio priority into levels.
using CpuLevel = int;
inline constexpr CpuLevel kLevelsPerPriority = 4;
inline constexpr CpuLevel kAudioLevelCount = kAllAudioLimit * kLevelsPerPriority;
inline constexpr CpuLevel kLevelCount = kNoPriorityLimit * kLevelsPerPriority;

struct CpuService {
  // The senders of the levels from limit on are told to stop.
  CpuLevel limit = kLevelCount;
  bool pairs_audio = false;

  bool operator==(const CpuService&) const = default;
};

// All work is in cores at the costs of cpu_work.h, without the passes.
class CpuDemand {
 public:
  void record_packet(CpuLevel level, bool is_dropped) {
    ++packet_counts_[level];
    ++(is_dropped ? dropped_counts_ : carried_counts_)[level >= kAudioLevelCount ? 1 : 0];
  }
  void record_expired_packet() { ++expired_count_; }
  void record_handoff() { ++handoff_count_; }
  // service applied during sample. From measured_limit on, senders are stopped or still resuming, so those levels keep
  // their rates, which tell what restoring them costs. The work of a sample that is_transient says nothing about costs.
  void record_sample(const LoadSample& sample, CpuService service, CpuLevel measured_limit, bool is_transient);

  double predict_work(CpuService service) const;
  // The highest limit whose work is at most max_work, once the senders above it have stopped.
  CpuLevel find_limit(double max_work, bool pairs_audio) const;
  // The same while the senders below service.limit continue, so that their packets are read and then dropped.
  CpuLevel find_drop_limit(double max_work, CpuService service) const;
  // In the last sample, media was so small a part of the datagrams that shedding calls would not help.
  bool is_flooded() const { return is_flooded_; }

 private:
  void update_rates(CpuLevel begin, CpuLevel end, double seconds, double share_memory_seconds);
  double get_arrival_seconds(const LoadSample& sample, double packet_count) const;
  void fit_work_ratio(CpuTime work, double seconds, CpuService service);
  double sum_rates(CpuLevel begin, CpuLevel end) const;
  double sum_nominal_work(CpuService service) const;
  CpuLevel lower_limit(CpuService service, double max_work, std::array<double, 2> remaining_shares) const;

  // Packets per second.
  std::array<float, kLevelCount> packet_rates_{};
  // Smoothed: the counted work, and what the packets would have cost at nominal prices. Their ratio scales every
  // prediction, and so covers transit, repair, control messages and the sizes of packets.
  double counted_work_ = 0;
  double nominal_work_ = 0;
  double work_ratio_ = 1;
  bool is_flooded_ = false;

  // Of the current sample. The pairs are audio and video.
  std::array<uint32_t, kLevelCount> packet_counts_{};
  std::array<uint32_t, 2> carried_counts_{};
  std::array<uint32_t, 2> dropped_counts_{};
  uint32_t expired_count_ = 0;
  uint32_t handoff_count_ = 0;
};

}  // namespace wovenline
