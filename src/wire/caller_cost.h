// What a caller costs its relay. Admission reserves in this unit, and each relay reports its CPU capacity in it.
#pragma once

#include "common/cpu_work.h"
#include "wire/ticket.h"
#include "wire/video_limit.h"

namespace wovenline {

// The mean of a packet from a caller to a trunk, and one in the other direction.
constexpr CpuTime estimate_packet_cost(double size, double packets_per_message) {
  return get_cpu_cost(CpuWork::kForwardedPacket) + 2 * size * get_cpu_cost(CpuWork::kByte) +
         (get_cpu_cost(CpuWork::kReceivedMessage) + get_cpu_cost(CpuWork::kSentMessage)) / (2 * packets_per_message);
}

inline constexpr double kNominalVideoPacketSize = 1100;
inline constexpr CpuTime kAudioPacketCost = estimate_packet_cost(160, 1);
// The packets of all layers of a frame share a kernel message.
inline constexpr CpuTime kVideoPacketCost = estimate_packet_cost(kNominalVideoPacketSize, 8);

// The microseconds of cpu_work.h per second that each caller of a call takes on its primary, at the tickets' rates.
inline uint32_t estimate_caller_cost(const LayerRates& first_kbit_s, const LayerRates& second_kbit_s) {
  // 50 of audio, and the equivalent of the reports and heartbeats.
  constexpr double kAudioPacketsPerSecond = 54;
  const DataRate mean_video_rate = (sum_video_rates(first_kbit_s) + sum_video_rates(second_kbit_s)) * 0.5;
  const double video_packets_per_second = mean_video_rate.to_bytes_per_second() / kNominalVideoPacketSize;
  const CpuTime cost = 2 * (kAudioPacketsPerSecond * kAudioPacketCost + video_packets_per_second * kVideoPacketCost);
  return static_cast<uint32_t>(cost.count());
}

// Such a change of LoadReport::cpu_capacity is reported and applied at once, because a burst of calls may be under way.
inline bool is_capacity_drop(std::optional<uint64_t> previous_capacity, std::optional<uint64_t> capacity) {
  return previous_capacity && capacity && *capacity < *previous_capacity / 2;
}

}  // namespace wovenline
