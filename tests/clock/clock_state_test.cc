#include <gtest/gtest.h>

#include "clock/relay_clocks.h"

namespace wovenline {
namespace {

constexpr Duration kUtcOffset = 500'000h;
constexpr Instant kNow{10s};

// As release 0.2 saves a step of 80 ms, and a trunk to relay 7 with delays of 40 and 120 ms.
ByteVector make_released_state() {
  const int64_t offset_us = kUtcOffset.count();
  ByteVector state(117);
  ByteWriter writer(state);
  const auto write_integers = [&](std::initializer_list<int64_t> values) {
    for (const int64_t value : values) writer.write<int64_t>(value);
  };
  write_integers({offset_us + 78'000, offset_us + 82'000, 9'000'000});
  writer.write<uint8_t>(1);
  write_integers({offset_us - 2000, offset_us + 2000, 5'000'000, 80'000, 6'000'000});
  writer.write<uint16_t>(7);
  write_integers({-40'000, 120'000, 9'000'000});
  writer.write<uint16_t>(kNoRelay);
  write_integers({-3000, 9000, 9'000'000});
  return state;
}

TEST(ClockStateTest, ReleasedStateKeepsItsStepAndItsBaseline) {
  RelayClocks clocks({.expects_neighbours = true}, convert_released_clock_state(make_released_state()), 99, kNow, {});
  EXPECT_TRUE(clocks.is_ready(kNow));
  clocks.observe_wall_clock(kNow, {}, std::nullopt);
  const WallClockReport report = clocks.get_snapshot().reading.report;
  EXPECT_EQ(report.offset, kUtcOffset + 80ms);
  EXPECT_EQ(report.max_error, 2100us);
  EXPECT_EQ(report.min_step + report.max_step, 2 * 80ms);

  RelayClocks::Remote remote{7};
  const ClockProbe reply = clocks.receive_probe(kNow, remote, {.reading = {5}, .requests_reply = true}).value();
  EXPECT_EQ(reply.baseline.value().incoming, 40ms);
  EXPECT_EQ(reply.baseline.value().outgoing, 120ms);
  EXPECT_EQ(reply.baseline.value().excess_error, 9ms);
  EXPECT_EQ(reply.baseline_lifetime, 1h - 1s);
}

TEST(ClockStateTest, TruncatedAndFutureStatesAreIgnored) {
  const ByteVector released_state = make_released_state();
  EXPECT_TRUE(convert_released_clock_state(Bytes(released_state).first(100)).empty());
  const ByteVector state = RelayClocks({}, {}, 160, kNow, {}).save_state();
  EXPECT_EQ(decode_clock_state(state, kNow).clock_id, 10);
  EXPECT_EQ(decode_clock_state(state, kNow - 1us).clock_id, 0);
  EXPECT_EQ(decode_clock_state(Bytes(state).first(state.size() - 1), kNow).clock_id, 0);
}

TEST(ClockStateTest, RelayWithoutAStateWaitsUpToTwoSecondsForANeighbour) {
  EXPECT_TRUE(RelayClocks({}, {}, 1, kNow, {}).is_ready(kNow));
  const RelayClocks clocks({.expects_neighbours = true}, {}, 1, kNow, {});
  EXPECT_FALSE(clocks.is_ready(kNow + 1999ms));
  EXPECT_TRUE(clocks.is_ready(kNow + 2s));
}

Duration measure_kernel_error(Duration wall_error_per_second, Duration bound_growth_per_second) {
  KernelClock kernel;
  for (int second = 0; second <= 1000; ++second) {
    kernel.add_reading(Instant{second * 1s}, MeshTime{kUtcOffset + second * (1s + wall_error_per_second)},
                       2ms + second * bound_growth_per_second, 1ms);
  }
  return kernel.get_report().value().get_offset_at(Instant{1000s}).get_width() / 2;
}

TEST(KernelClockTest, OnlyTheKernelsOwnGrowthOfMaxerrorOnASteadyClockIsReplaced) {
  EXPECT_EQ(measure_kernel_error(50us, 500us), 17ms);
  // The holdover of the first reading applies.
  EXPECT_NEAR(to_milliseconds(measure_kernel_error(500us, 500us)), 102, 1);
  EXPECT_NEAR(to_milliseconds(measure_kernel_error(0us, 600us)), 102, 2);
}

}  // namespace
}  // namespace wovenline
