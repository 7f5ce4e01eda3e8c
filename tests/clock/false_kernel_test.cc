// Restarts, reboots and partitions with false wall clocks. Each second, new calls cross every trunk in both directions.
// They have no history and almost no access delay, so that nothing hides an error of a trunk from the fixture's check.
#include "clock/clock_network.h"
#include "support/expected_failure.h"

namespace wovenline {
namespace {

constexpr std::array<Duration, 10> kWallClockErrors{8ms, -8ms, 30ms, -30ms, 120ms, -120ms, 300ms, -300ms, 1h, -1h};
constexpr double kHealthyCostMs = 11;
// The default round trip with its jitter, and the neighbour's own error.
constexpr double kRoundTripCostMs = 182;

class FalseKernelTest : public ClockNetworkTest {
 protected:
  // The first region has the lower host indexes.
  void add_two_regions(size_t first_count, size_t second_count) {
    first_count_ = first_count;
    add_hosts(first_count + second_count);
    for (size_t second = 1; second < hosts.size(); ++second) {
      for (size_t first = 0; first < second; ++first) set_link(first, second, {250us});
    }
    set_region_delays(120ms, 40ms);
  }
  void set_trunk_delays(size_t first, size_t second, Duration forward, Duration reverse) {
    set_link(first, second, {forward, reverse, 5ms});
    trunks_[{first, second}] = {forward, reverse};
  }
  void set_region_delays(Duration forward, Duration reverse) {
    for (size_t first = 0; first < first_count_; ++first) {
      for (size_t second = first_count_; second < hosts.size(); ++second)
        set_trunk_delays(first, second, forward, reverse);
    }
  }
  // With these delays, the wall clock error of false_host makes the trunk look more symmetric than it is.
  void set_delays_that_hide_error(size_t false_host, size_t true_host, Duration error) {
    set_trunk_delays(false_host, true_host, error > 0s ? 340ms : 30ms, error > 0s ? 30ms : 340ms);
  }
  void cut_link(size_t first, size_t second) {
    set_link(first, second, {24h});
    trunks_.erase({first, second});
  }
  void reboot_with_error(std::initializer_list<size_t> host_indexes, Duration error) {
    for (const size_t index : host_indexes) {
      hosts[index].wall_error = error;
      reboot_host(index);
    }
  }

  // Returns by how many milliseconds a proven age of the last second exceeds the longer delay of its trunk. The shorter
  // direction always pays half of the asymmetry, which makes no call unprovable.
  double run_calls(std::chrono::seconds duration) {
    Duration cost{};
    for (; duration > 0s && !HasFailure(); duration -= 1s) cost = run_one_second();
    return to_milliseconds(cost);
  }

 private:
  Duration run_one_second() {
    // Each with the amount by which the opposite direction is longer.
    std::vector<std::pair<Call*, Duration>> calls;
    for (const auto& [ends, delays] : trunks_) {
      const Duration longer_delay = std::max(delays.forward, delays.reverse);
      calls.emplace_back(&add_call({ends.first, ends.second}), longer_delay - delays.forward);
      calls.emplace_back(&add_call({ends.second, ends.first}), longer_delay - delays.reverse);
    }
    for (const auto& [call, slack] : calls) call->sender.access = call->receiver.access = {100us};
    run_for(600ms);
    for (const auto& [call, slack] : calls) call->route.clear();
    run_for(400ms);
    Duration cost{};
    for (const auto& [call, slack] : calls) cost = std::max(cost, call->cost.value_or(1h) - slack);
    return cost;
  }

  size_t first_count_ = 0;
  std::map<std::pair<size_t, size_t>, TestDelays> trunks_;
};

class WallClockErrorTest : public FalseKernelTest, public testing::WithParamInterface<Duration> {};

INSTANTIATE_TEST_SUITE_P(Errors, WallClockErrorTest, testing::ValuesIn(kWallClockErrors));

TEST_P(WallClockErrorTest, AllRelaysRestartWithWrongWallClocksAndOtherRoutes) {
  add_two_regions(1, 2);
  run_calls(10s);
  set_region_delays(40ms, 120ms);
  for (size_t index = 0; index < hosts.size(); ++index) {
    hosts[index].wall_error = index == 0 ? GetParam() : -GetParam();
    restart_relay(index);
  }
  // The longer direction pays for a step that makes its packets older, if causality allows it. See UndecidableStepTest.
  const double step_ms = 2 * to_milliseconds(GetParam());
  EXPECT_LE(run_calls(10s), 15 + (step_ms > 0 && step_ms <= 40 ? step_ms : 0));
}

TEST_P(WallClockErrorTest, RegionRebootsWithWrongWallClocks) {
  add_two_regions(1, 2);
  run_calls(30s);
  reboot_with_error({1, 2}, GetParam());
  EXPECT_LE(run_calls(153s), std::min(kRoundTripCostMs, 4 * std::abs(to_milliseconds(GetParam())) + 30));
  for (Host& host : hosts) host.wall_error = 0s;
  EXPECT_LE(run_calls(30s), kHealthyCostMs);
}

TEST_P(WallClockErrorTest, RegionRebootsWithUnsynchronizedKernels) {
  add_two_regions(1, 2);
  run_calls(30s);
  hosts[1].error_bound = hosts[2].error_bound = std::nullopt;
  reboot_with_error({1, 2}, GetParam());
  EXPECT_LE(run_calls(153s), kRoundTripCostMs);
}

// The parameters are the new delays and the wall clock's error.
class RouteChangeTest : public FalseKernelTest,
                        public testing::WithParamInterface<std::tuple<std::pair<int, int>, int>> {};

INSTANTIATE_TEST_SUITE_P(Milliseconds, RouteChangeTest,
                         testing::Combine(testing::Values(std::pair(330, 3), std::pair(3, 330), std::pair(40, 120),
                                                          std::pair(330, 330)),
                                          testing::Values(0, 25, -25, 300, -300)));

TEST_P(RouteChangeTest, RebootDuringRouteChangeKeepsTrueTime) {
  const auto [delays_ms, error_ms] = GetParam();
  add_two_regions(1, 1);
  run_calls(60s);
  set_region_delays(delays_ms.first * 1ms, delays_ms.second * 1ms);
  reboot_with_error({1}, error_ms * 1ms);
  run_calls(30s);
  set_region_delays(120ms, 40ms);
  hosts[1].wall_error = 0s;
  EXPECT_LE(run_calls(60s), kHealthyCostMs);
}

// K670
TEST_F(FalseKernelTest, ClocksThatAreCorrectedAfterARouteChangeAreNotReportedAsContradicted) {
  add_two_regions(2, 2);
  set_region_delays(330ms, 30ms);
  run_calls(10s);
  reboot_with_error({2, 3}, -120ms);
  run_calls(5s);
  EXPECT_EQ(get_condition(2), ClockCondition::kContradicted);
  reboot_with_error({0, 1}, 120ms);
  run_calls(5s);
  set_region_delays(30ms, 30ms);
  run_calls(5s);
  for (size_t index = 0; index < hosts.size(); ++index) EXPECT_EQ(get_condition(index), ClockCondition::kContradicted);
  for (Host& host : hosts) host.wall_error = 0s;
  run_calls(5s);
  for (size_t index = 0; index < hosts.size(); ++index) EXPECT_NE(get_condition(index), ClockCondition::kContradicted);
}

TEST_F(FalseKernelTest, RouteChangeDuringARebootLeavesATrueClockUnconfirmed) {
  add_two_regions(2, 2);
  run_calls(10s);
  for (const auto& [forward, reverse] : {std::pair(200ms, 40ms), std::pair(120ms, 100ms), std::pair(180ms, 100ms)}) {
    set_region_delays(forward, reverse);
    reboot_with_error({2, 3}, 0ms);
    run_calls(5s);
    EXPECT_EQ(get_condition(0), ClockCondition::kHealthy);
    EXPECT_EQ(get_condition(2), ClockCondition::kUnconfirmed);
  }
  reboot_with_error({2, 3}, 25ms);
  run_calls(5s);
  EXPECT_EQ(get_condition(2), ClockCondition::kContradicted);
}

// K670. A kernel that is 100 ms ahead has the same timestamps if only the reverse delay has risen, by 140 ms.
TEST_F(FalseKernelTest, UnequalChangesOfBothDelaysDuringARebootAreReportedOnlyForThatRegion) {
  add_two_regions(2, 2);
  run_calls(10s);
  set_region_delays(220ms, 80ms);
  reboot_with_error({2, 3}, 0ms);
  run_calls(5s);
  EXPECT_EQ(get_condition(0), ClockCondition::kHealthy);
  report_expected_failure(get_condition(2) == ClockCondition::kContradicted,
                          "K670: a true clock is reported as contradicted");
}

TEST_F(FalseKernelTest, OnlyTheRegionThatSteppedOrRebootedIsReported) {
  add_two_regions(1, 3);
  const auto expect_second_region_reported = [&] {
    run_calls(5s);
    EXPECT_EQ(get_condition(0), ClockCondition::kHealthy);
    EXPECT_EQ(get_condition(1), ClockCondition::kContradicted);
    for (Host& host : hosts) host.wall_error = 0s;
    run_calls(5s);
    EXPECT_EQ(get_condition(1), ClockCondition::kHealthy);
  };
  run_calls(10s);
  for (const Duration error : {30ms, -30ms, 300ms, -300ms}) {
    for (const size_t index : {1, 2, 3}) hosts[index].wall_error = error;
    expect_second_region_reported();
    reboot_with_error({1, 2, 3}, error);
    expect_second_region_reported();
  }
}

TEST_F(FalseKernelTest, BaselineFromBeforeARouteChangeDoesNotConfirmAnErrorOfTheSameSize) {
  add_two_regions(1, 1);
  run_calls(12s);
  set_region_delays(300ms, 220ms);
  run_calls(4s);
  reboot_with_error({1}, -180ms);
  run_calls(20s);
  hosts[1].wall_error = 0ms;
  EXPECT_LE(run_calls(3s), kHealthyCostMs);
}

TEST_F(FalseKernelTest, CorrectRelayRebootsBesideImpreciseNeighbour) {
  add_two_regions(1, 1);
  run_calls(10s);
  reboot_with_error({1}, 100ms);
  run_calls(10s);
  reboot_host(0);
  EXPECT_LE(run_calls(30s), kRoundTripCostMs);
}

TEST_F(FalseKernelTest, SecondStepIntoAWideIntervalIsNotTrusted) {
  add_two_regions(1, 1);
  run_calls(5s);
  hosts[0].wall_error = 1h;
  run_calls(600s);
  hosts[0].wall_error = 20ms;
  run_calls(60s);
  hosts[0].wall_error = 0ms;
  EXPECT_LE(run_calls(30s), kHealthyCostMs);
}

TEST_F(FalseKernelTest, RelayThatJoinsLateWaitsForTheNeighbourWithItsBaseline) {
  add_two_regions(2, 1);
  cut_link(0, 2);
  run_calls(30s);
  cut_link(1, 2);
  reboot_with_error({2}, 30ms);
  run_calls(5s);
  set_trunk_delays(0, 2, 120ms, 40ms);
  run_for(2s);
  set_trunk_delays(1, 2, 120ms, 40ms);
  EXPECT_LE(run_calls(30s), kRoundTripCostMs);
}

// In these tests, a measurement on one trunk contradicts a clock, and another trunk has no history that could.
class TrunkWithoutHistoryTest : public WallClockErrorTest {};

INSTANTIATE_TEST_SUITE_P(Errors, TrunkWithoutHistoryTest, testing::Values(30ms, -30ms, 180ms, -180ms));

TEST_P(TrunkWithoutHistoryTest, BothEndsRebootAndAThirdRelayHasABaseline) {
  add_two_regions(1, 3);
  add_hosts(1);
  set_trunk_delays(1, 4, 50ms, 50ms);
  run_calls(10s);
  reboot_host(4);
  reboot_with_error({1, 2, 3}, GetParam());
  set_delays_that_hide_error(1, 4, GetParam());
  run_calls(20s);
  for (Host& host : hosts) host.wall_error = 0s;
  run_calls(10s);
  EXPECT_EQ(get_condition(1), ClockCondition::kHealthy);
}

TEST_P(TrunkWithoutHistoryTest, DisputeOutlastsACutAndARestart) {
  add_two_regions(1, 2);
  add_hosts(1);
  run_calls(10s);
  reboot_with_error({1, 2}, GetParam());
  run_calls(10s);
  for (const size_t index : {1, 2}) cut_link(0, index);
  run_for(10s);
  for (const size_t index : {1, 2}) restart_relay(index);
  set_delays_that_hide_error(1, 3, GetParam());
  run_calls(20s);
  EXPECT_EQ(get_condition(1), ClockCondition::kContradicted);
}

TEST_P(TrunkWithoutHistoryTest, CreditIsWithdrawnWhenABaselineArrivesLate) {
  add_two_regions(1, 2);
  add_hosts(1);
  run_calls(10s);
  for (const size_t index : {1, 2}) cut_link(0, index);
  reboot_with_error({1, 2}, GetParam());
  set_delays_that_hide_error(1, 3, GetParam());
  run_for(10s);
  set_region_delays(120ms, 40ms);
  run_for(2s);
  run_calls(20s);
}

TEST_P(TrunkWithoutHistoryTest, NewRelayJoinsARegionThatRebootedWithAFalseTime) {
  add_two_regions(1, 2);
  add_hosts(1);
  run_calls(10s);
  reboot_with_error({1, 2}, GetParam());
  run_calls(10s);
  add_hosts(1);
  hosts[4].wall_error = GetParam();
  for (const size_t index : {1, 2}) set_link(index, 4, {250us});
  set_delays_that_hide_error(4, 3, GetParam());
  run_calls(20s);
}

TEST_P(TrunkWithoutHistoryTest, SiblingsThatHaveSteppedDoNotConfirmARebootedRelay) {
  add_two_regions(1, 3);
  add_hosts(1);
  run_calls(10s);
  for (const size_t index : {1, 2, 3}) hosts[index].wall_error = GetParam();
  run_calls(10s);
  reboot_host(1);
  set_delays_that_hide_error(1, 4, GetParam());
  run_calls(20s);
}

TEST_P(TrunkWithoutHistoryTest, NewRelayJoinsARegionThatHasStepped) {
  add_two_regions(1, 2);
  run_calls(10s);
  add_hosts(1);
  for (const size_t index : {1, 2, 3}) hosts[index].wall_error = GetParam();
  run_calls(10s);
  for (const size_t index : {1, 2}) set_link(index, 3, {250us});
  set_delays_that_hide_error(3, 0, GetParam());
  run_calls(20s);
}

TEST_F(FalseKernelTest, TrunkOpensAfterAStandstillThatOnlyAnotherTrunkHasMeasured) {
  add_two_regions(1, 1);
  add_hosts(1);
  run_calls(10s);
  freeze_host(1, 40ms);
  run_for(10s);
  set_delays_that_hide_error(1, 2, -40ms);
  run_calls(20s);
}

// The parameters are the step of a wall clock, and the delay that a route change then moves to the forward direction.
class StepBesideRouteChangeTest : public FalseKernelTest, public testing::WithParamInterface<std::tuple<int, int>> {};

INSTANTIATE_TEST_SUITE_P(Milliseconds, StepBesideRouteChangeTest,
                         testing::Combine(testing::Values(60, -60, 100, -100), testing::Values(60, -60, 140, -140)));

TEST_P(StepBesideRouteChangeTest, RouteChangeThatImitatesAStandstillDoesNotHideAStep) {
  const auto [step_ms, shift_ms] = GetParam();
  add_two_regions(1, 1);
  const Duration forward = step_ms > 0 ? 40ms : 330ms;
  const Duration earlier_forward = std::clamp<Duration>(forward - shift_ms * 1ms, 5ms, 365ms);
  set_region_delays(earlier_forward, 370ms - earlier_forward);
  run_calls(10s);
  hosts[1].wall_error = step_ms * 1ms;
  run_calls(5s);
  set_region_delays(forward, 370ms - forward);
  run_calls(15s);
}

TEST_F(FalseKernelTest, DistantMajorityThatStepsTwiceDoesNotOutvoteATrueKernel) {
  add_two_regions(1, 2);
  set_region_delays(340ms, 70ms);
  run_calls(8s);
  for (const Duration error : {270ms, -65ms}) {
    hosts[1].wall_error = hosts[2].wall_error = error;
    run_calls(6s);
    EXPECT_TRUE(hosts[0].clocks->get_snapshot().is_precise());
    restart_relay(0);
    run_calls(3s);
    EXPECT_TRUE(hosts[0].clocks->get_snapshot().is_precise());
  }
}

TEST_F(FalseKernelTest, MajorityThatIsFalseFromItsFirstStartDoesNotOutvoteATrueKernel) {
  add_two_regions(2, 3);
  set_region_delays(200ms, 20ms);
  hosts[2].wall_error = hosts[3].wall_error = -80ms;
  run_for(3s);
  run_calls(20s);
  hosts[2].wall_error = hosts[3].wall_error = 0ms;
  EXPECT_LE(run_calls(5s), kHealthyCostMs);
}

// K871. The parameter lists the hosts that reboot together.
class DissentingKernelTest : public FalseKernelTest, public testing::WithParamInterface<std::vector<size_t>> {};

INSTANTIATE_TEST_SUITE_P(Hosts, DissentingKernelTest,
                         testing::Values(std::vector<size_t>{4}, std::vector<size_t>{2}, std::vector<size_t>{2, 3, 4},
                                         std::vector<size_t>{0, 4}));

TEST_P(DissentingKernelTest, RebootsDoNotLetAFalseMajorityOutvoteIt) {
  add_two_regions(2, 3);
  set_region_delays(200ms, 20ms);
  hosts[2].wall_error = hosts[3].wall_error = -80ms;
  run_for(8s);
  for (int round = 0; round < 2; ++round) {
    for (const size_t index : GetParam()) reboot_host(index);
    run_calls(10s);
  }
  hosts[2].wall_error = hosts[3].wall_error = 0ms;
  EXPECT_LE(run_calls(5s), kHealthyCostMs);
}

// The false time makes the trunk look symmetric.
TEST_F(FalseKernelTest, ThreeFalseKernelsDoNotOutvoteATrueOneThatTheyHearLast) {
  add_two_regions(2, 4);
  set_region_delays(200ms, 20ms);
  for (const size_t index : {2, 3, 4}) {
    hosts[index].wall_error = -90ms;
    cut_link(index, 5);
  }
  run_for(600ms);
  for (const size_t index : {2, 3, 4}) set_link(index, 5, {250us});
  run_for(3s);
  run_calls(20s);
}

// K870
TEST_P(WallClockErrorTest, OneKernelOfFourThatIsFalseFromItsFirstStartIsTheOnlyOneReported) {
  add_two_regions(4, 4);
  set_region_delays(220ms, 220ms);
  hosts[1].wall_error = GetParam();
  run_for(5s);
  // Causality excludes a larger error.
  const double error_ms = std::abs(to_milliseconds(GetParam()));
  EXPECT_LE(run_calls(2s), kHealthyCostMs + (error_ms < 220 ? error_ms : 0));
  for (size_t index = 0; index < hosts.size(); ++index)
    EXPECT_EQ(get_condition(index) == ClockCondition::kContradicted, index == 1) << index;
}

TEST_F(FalseKernelTest, MajorityThatCoversAFalseKernelIsNotReportedAsContradicted) {
  add_two_regions(3, 2);
  set_region_delays(220ms, 220ms);
  hosts[1].wall_error = 100ms;
  run_for(5s);
  for (size_t index = 0; index < hosts.size(); ++index)
    EXPECT_EQ(get_condition(index) == ClockCondition::kContradicted, index == 1) << index;
  const double cost_ms = run_calls(2s);
  EXPECT_LE(cost_ms, 100 + kHealthyCostMs);
  report_expected_failure(cost_ms > kHealthyCostMs, "K870: one false kernel of three costs its region its error");
}

TEST_F(FalseKernelTest, NewTrunkHasCreditAfterATrueRebootThatMostBaselinesConfirm) {
  add_two_regions(3, 1);
  add_hosts(1);
  run_calls(10s);
  set_trunk_delays(0, 3, 330ms, 40ms);
  reboot_host(3);
  set_trunk_delays(3, 4, 150ms, 150ms);
  run_calls(10s);
  for (const size_t index : {0, 1, 2}) cut_link(index, 3);
  EXPECT_LE(run_calls(2s), kHealthyCostMs);
}

TEST_F(FalseKernelTest, NewTrunkOfAHealthyRelayHasCreditBesideARegionThatRebootedWithAFalseTime) {
  add_two_regions(1, 3);
  add_hosts(1);
  run_calls(10s);
  reboot_with_error({1, 2, 3}, 30ms);
  set_trunk_delays(0, 4, 150ms, 150ms);
  run_calls(10s);
  for (const size_t index : {1, 2, 3}) cut_link(0, index);
  EXPECT_LE(run_calls(2s), kHealthyCostMs);
}

TEST_F(FalseKernelTest, OneProbeThatMatchesTheBaselineByChanceConfirmsNothing) {
  add_two_regions(1, 1);
  run_calls(10s);
  reboot_with_error({1}, -35ms);
  for (const Duration delay : {330ms, 330ms, 155ms, 120ms}) {
    set_region_delays(delay, 5ms);
    run_calls(1s);
  }
  EXPECT_LE(run_calls(1s), kRoundTripCostMs);
}

TEST_F(FalseKernelTest, TwoWrongRebootsKeepTrueTime) {
  add_two_regions(1, 1);
  run_calls(10s);
  reboot_with_error({1}, -60ms);
  run_calls(10s);
  reboot_with_error({0}, 60ms);
  EXPECT_LE(run_calls(300s), 270);
}

TEST_F(FalseKernelTest, RegionThatRebootedInIsolationIsCoveredOnceItIsConnected) {
  add_two_regions(1, 2);
  run_calls(10s);
  for (const size_t index : {1, 2}) cut_link(0, index);
  reboot_with_error({1, 2}, -30ms);
  run_for(30s);
  set_region_delays(120ms, 40ms);
  run_for(2s);
  EXPECT_LE(run_calls(200s), kRoundTripCostMs);
}

TEST_F(FalseKernelTest, RegionThatSteppedInIsolationIsCoveredOnceItIsConnected) {
  add_two_regions(1, 2);
  run_calls(10s);
  for (const size_t index : {1, 2}) cut_link(0, index);
  hosts[1].wall_error = hosts[2].wall_error = -30ms;
  run_for(200s);
  set_region_delays(120ms, 40ms);
  run_for(302s);
  EXPECT_LE(run_calls(1s), kRoundTripCostMs);
}

TEST_F(FalseKernelTest, NtpConfirmsWallClockAfterRouteChangeButNotAgainstUnchangedRoutes) {
  add_two_regions(1, 1);
  run_calls(10s);
  set_region_delays(330ms, 40ms);
  reboot_host(1);
  // The timestamps are those of OneProbeThatMatchesTheBaselineByChanceConfirmsNothing, in which credit would be false.
  const double cost_ms = run_calls(30s);
  EXPECT_LE(cost_ms, 40 + kHealthyCostMs);
  report_expected_failure(cost_ms > kHealthyCostMs, "a true clock gets no credit after a reboot during a route change");
  reboot_with_error({1}, 30ms);
  EXPECT_LE(run_calls(300s), kRoundTripCostMs);
}

TEST_F(FalseKernelTest, OneLinkThatChangesByTheErrorDoesNotOutvoteUnchangedLinks) {
  add_two_regions(2, 1);
  run_calls(12s);
  set_trunk_delays(0, 2, 200ms, 40ms);
  reboot_with_error({2}, -80ms);
  EXPECT_LE(run_calls(20s), kRoundTripCostMs);
}

TEST_F(FalseKernelTest, OneOfSeveralChangedLinksDoesNotConfirmAClock) {
  add_two_regions(3, 1);
  run_calls(12s);
  for (const int index : {0, 1, 2}) set_trunk_delays(index, 3, 200ms + index * 50ms, 40ms);
  reboot_with_error({3}, -80ms);
  EXPECT_LE(run_calls(20s), 262);
}

TEST_F(FalseKernelTest, OneUnchangedRoundTripAmongChangedLinksDoesNotBoundTheError) {
  add_two_regions(3, 1);
  run_calls(12s);
  set_trunk_delays(0, 3, 35ms, 125ms);
  set_trunk_delays(1, 3, 85ms, 125ms);
  set_trunk_delays(2, 3, 105ms, 125ms);
  reboot_with_error({3}, 100ms);
  EXPECT_LE(run_calls(20s), kRoundTripCostMs);
}

TEST_F(FalseKernelTest, ClockThatStepsAfterARebootIsNotConfirmedByOneDirection) {
  add_two_regions(1, 1);
  run_calls(12s);
  set_region_delays(120ms, 340ms);
  reboot_host(1);
  run_for(1500ms);
  hosts[1].wall_error = 300ms;
  run_calls(20s);
  hosts[1].wall_error = 0ms;
  set_region_delays(120ms, 40ms);
  EXPECT_LE(run_calls(4s), kHealthyCostMs);
}

TEST_F(FalseKernelTest, RelayDistrustsAClockOutsideItsEarlierBound) {
  add_two_regions(1, 1);
  hosts[1].wall_error = 100ms;
  hosts[1].error_bound = 105ms;
  run_calls(10s);
  hosts[1].error_bound = 2ms;
  reboot_with_error({1}, -20ms);
  EXPECT_LE(run_calls(60s), kRoundTripCostMs);
}

TEST_F(FalseKernelTest, OutvotedKernelDoesNotConfirmItselfAfterAReboot) {
  add_two_regions(1, 3);
  hosts[1].error_bound = 8ms;
  run_for(10s);
  for (; hosts[1].wall_error < 40ms; hosts[1].wall_error += 10us) run_for(20ms);
  for (const size_t index : {2, 3}) cut_link(1, index);
  reboot_host(1);
  EXPECT_LE(run_calls(30s), kRoundTripCostMs);
}

TEST_F(FalseKernelTest, LastingStepThatADistantNeighbourCannotSeeIsCoveredForAnHour) {
  add_two_regions(1, 1);
  run_for(1s);
  hosts[0].wall_error = 30ms;
  for (int minute = 0; minute < 60; ++minute) {
    run_for(58s);
    EXPECT_LE(run_calls(2s), 185);
  }
}

}  // namespace
}  // namespace wovenline
