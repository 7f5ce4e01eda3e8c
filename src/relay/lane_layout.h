#pragma once

#include <algorithm>

#include "common/random.h"
#include "relay/relay_config.h"

namespace wovenline {

// How many lanes a trunk uses, which worker first owns each, and which lane a call takes. A thin lane costs a kernel
// message for nearly every packet, so a trunk has one lane until its load calls for more.
class LaneLayout {
 public:
  explicit LaneLayout(const RelayConfig& config)
      : self_(config.self.id),
        worker_count_(config.worker_count),
        fixed_lane_count_(std::min(config.lanes_per_trunk, kMaxWorkerCount)) {}

  // A trunk's limit is the lower value of its two ends.
  uint8_t get_max_lane_count() const { return fixed_lane_count_ != 0 ? fixed_lane_count_ : worker_count_; }

  // The rates are those of all lanes together.
  uint8_t choose_lane_count(uint8_t lane_count, uint8_t max_lane_count, DataRate send_rate, DataRate audio_rate) const {
    if (fixed_lane_count_ != 0) return max_lane_count;
    const double load = count_full_lanes(send_rate, audio_rate);
    const auto round_count = [max_lane_count](double count) -> uint8_t {
      // With a lane on every worker no packet changes workers, which is worth lanes of half the rate.
      return count >= 1 && 2 * (count + 1) > max_lane_count ? max_lane_count : static_cast<uint8_t>(count) + 1;
    };
    return std::clamp(lane_count, round_count(load), round_count(load * kShrinkHysteresis));
  }

  // For a trunk that is idle. A failover can move relay_audio_rate, the audio of all the relay's trunks, onto it long
  // before it has measured that and dialled lanes.
  static uint8_t choose_standby_lane_count(DataRate relay_audio_rate) {
    return static_cast<uint8_t>(std::min(count_full_lanes(relay_audio_rate, relay_audio_rate), kMaxStandbyLaneCount));
  }
  // Such a trunk sends few packets per kernel message anyway, so more lanes cost it little.
  static bool is_idle(DataRate send_rate) { return send_rate < kMaxLaneRate * 0.01; }

  // Of both directions of a lane with these rates in one, in microseconds of CPU per second.
  static double estimate_lane_cost(DataRate send_rate, DataRate audio_rate) {
    return kMaxLaneCost * count_full_lanes(send_rate, audio_rate);
  }

  // The same at both ends, and selects the lane's worker at each until the lane moves.
  uint8_t get_steering_byte(RelayId neighbour, uint32_t lane_index) const {
    return mix_bits(self_ + neighbour) % (UINT8_MAX + 1 - kMaxWorkerCount) + lane_index;
  }

  size_t get_lane_worker(RelayId neighbour, uint32_t lane_index) const {
    return get_steering_byte(neighbour, lane_index) % worker_count_;
  }

  uint8_t choose_lane(RelayId neighbour, uint32_t lane_count, uint8_t steering_byte) const {
    if (lane_count == 1) return 0;
    return (steering_byte + worker_count_ - get_lane_worker(neighbour, 0)) % lane_count;
  }

 private:
  // About 110 video callers, for which the lane's two directions take a tenth of a core.
  static constexpr DataRate kMaxLaneRate = DataRate::from_mbit_s(220);
  // Half of that: an underestimate is soon measured, but an overestimate sends calls elsewhere for good.
  static constexpr double kMaxLaneCost = 50'000;
  // A byte of audio costs this much more than a byte of video, since its packets are small.
  static constexpr double kAudioCostFactor = 2;
  static constexpr double kShrinkHysteresis = 2.5;
  // Each costs its idle probes, and can briefly carry several times kMaxLaneRate.
  static constexpr double kMaxStandbyLaneCount = 8;

  static double count_full_lanes(DataRate send_rate, DataRate audio_rate) {
    return (send_rate + audio_rate * kAudioCostFactor) / kMaxLaneRate;
  }

  RelayId self_;
  uint32_t worker_count_;
  uint32_t fixed_lane_count_;
};

}  // namespace wovenline
