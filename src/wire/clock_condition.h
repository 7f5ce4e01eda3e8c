#pragma once

#include <array>
#include <cstdint>

namespace wovenline {

// What a relay has measured about its own clocks.
enum class ClockCondition : uint8_t {
  kHealthy,
  // Neither its kernel nor a near neighbour's gives a narrow error bound.
  kImprecise,
  // Its neighbours' kernels, or the delays of most of its trunks, contradict its wall clock.
  kContradicted,
  // Its monotonic clock runs faster or slower than those of most neighbours.
  kWrongRate,
  // Nothing contradicts its wall clock, but trunks give it no credit: their routes changed during its reboot, or a
  // sibling with the same time is disputed.
  kUnconfirmed,
};

inline constexpr std::array kClockConditionNames{"healthy", "imprecise", "contradicted", "wrong_rate", "unconfirmed"};

}  // namespace wovenline
