#pragma once

#include <algorithm>

#include "common/random.h"
#include "relay/relay_config.h"

namespace wovenline {

// How many lanes a trunk uses, which worker owns each, and which lane a call takes. A thin lane costs a kernel message
// for nearly every packet, so a trunk has one lane until its load calls for more.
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
    const double load = (send_rate + audio_rate * kAudioCostFactor) / kMaxLaneRate;
    const auto round_count = [max_lane_count](double count) -> uint8_t {
      // With a lane on every worker no packet changes workers, which is worth lanes of half the rate.
      return count >= 1 && 2 * (count + 1) > max_lane_count ? max_lane_count : static_cast<uint8_t>(count) + 1;
    };
    return std::clamp(lane_count, round_count(load), round_count(load * kShrinkHysteresis));
  }

  size_t get_lane_worker(RelayId neighbour, uint32_t lane_index) const {
    return (get_first_worker(neighbour) + lane_index) % worker_count_;
  }

  uint8_t choose_lane(RelayId neighbour, uint32_t lane_count, uint8_t steering_byte) const {
    if (lane_count == 1) return 0;
    return (steering_byte + worker_count_ - get_first_worker(neighbour)) % lane_count;
  }

 private:
  // About 110 video callers, for which the lane's two directions take a tenth of a core.
  static constexpr DataRate kMaxLaneRate = DataRate::from_mbit_s(220);
  // A byte of audio costs this much more than a byte of video, since its packets are small.
  static constexpr double kAudioCostFactor = 2;
  static constexpr double kShrinkHysteresis = 2.5;

  // The same at both ends if they have as many workers, so that a lane joins the two workers of its calls.
  uint32_t get_first_worker(RelayId neighbour) const {
    return static_cast<uint32_t>(mix_bits(self_ + neighbour)) % worker_count_;
  }

  RelayId self_;
  uint32_t worker_count_;
  uint32_t fixed_lane_count_;
};

}  // namespace wovenline
