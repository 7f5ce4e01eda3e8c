// The fixture checks each packet's proof. These tests supply the faults, and bound what the proof costs.
#include "clock/clock_network.h"
#include "support/expected_failure.h"

namespace wovenline {
namespace {

// Two access links of 20 ms, two kernel bounds of 2 ms, and rounding.
constexpr double kUsualCostMs = 46.5;

class DeadlineProofTest : public ClockNetworkTest {
 protected:
  void start_regions(size_t region_count, const TestDelays& delays) {
    add_regions(region_count, delays);
    run_for(3s);
    outgoing = &add_call({0, 2});
    incoming = &add_call({2, 0});
    run_for(10s);
  }
  void set_wall_error(std::initializer_list<size_t> host_indexes, Duration error) {
    for (const size_t index : host_indexes) hosts[index].wall_error = error;
  }
  double get_running_cost_ms() const { return to_milliseconds(std::max(outgoing->max_cost, incoming->max_cost)); }
  double measure_new_cost_ms() { return to_milliseconds(measure_worse_cost(0, 2)); }

  Call* outgoing = nullptr;
  Call* incoming = nullptr;
};

TEST_F(DeadlineProofTest, CostsTheAccessLinksAndTheKernelBounds) {
  start_regions(2, {190ms});
  run_for(60s);
  EXPECT_LE(get_running_cost_ms(), kUsualCostMs);
  EXPECT_EQ(outgoing->translation.value().margin_units, 0);
  EXPECT_EQ(get_condition(0), ClockCondition::kHealthy);
}

TEST_F(DeadlineProofTest, CallOfTwoHoursKeepsItsCost) {
  add_hosts(2);
  set_link(0, 1, {190ms, 190ms, 3ms});
  run_for(3s);
  Call& call = add_call({0, 1});
  run_for(3s);
  call.max_cost = {};
  run_for(2h);
  EXPECT_LE(to_milliseconds(call.max_cost), kUsualCostMs + 2);
  EXPECT_TRUE(call.cost);
}

TEST_F(DeadlineProofTest, HoldsWithWallClocksAtTheirErrorLimitOnAnAsymmetricRouteWithJitter) {
  add_regions(3, {300ms, 10ms, 30ms});
  set_wall_error({0, 1}, 2ms);
  set_wall_error({2, 3}, -2ms);
  for (const auto& route : std::vector<std::vector<size_t>>{{0, 2}, {2, 0}, {0, 1, 2, 4, 5}}) {
    Call& call = add_call(route);
    call.sender.access = call.receiver.access = {100us};
  }
  run_for(120s);
  EXPECT_LE(to_milliseconds(measure_cost({0, 2})), kUsualCostMs);
}

TEST_F(DeadlineProofTest, MeasuresEachDirectionOfATrunk) {
  start_regions(2, {100ms, 20ms});
  EXPECT_NEAR(to_milliseconds(hosts[0].clocks->estimate_outgoing_delay(hosts[0].clock.read_time(now), 3, 120ms)), 100,
              1);
}

// K872. Only one trunk has a baseline that contradicts the rebooted relay, but none gives credit.
TEST_F(DeadlineProofTest, TrunkOfADisputedRelayReportsNoDirectionAsShort) {
  add_hosts(3);
  set_link(0, 1, {20ms});
  set_link(2, 1, {120ms, 320ms});
  run_for(10s);
  set_link(0, 1, {60ms});
  reboot_host(1);
  run_for(5s);
  ASSERT_GE(measure_cost({2, 1}), 320ms);
  EXPECT_EQ(hosts[2].clocks->estimate_outgoing_delay(hosts[2].clock.read_time(now), 2, 440ms), 220ms);
}

TEST_F(DeadlineProofTest, ExchangeAcrossARouteChangeInflatesNeitherDirection) {
  start_regions(2, {41ms, 13ms});
  set_link(0, 2, {260ms});
  for (int index = 0; index < 40; ++index) {
    run_for(100ms);
    for (const size_t local : {0, 2})
      EXPECT_LE(hosts[local].clocks->estimate_outgoing_delay(hosts[local].clock.read_time(now), 3 - local, 520ms),
                261ms);
  }
}

TEST_F(DeadlineProofTest, CostsTheReturnDelayWithoutNtpOrWithoutTrust) {
  add_regions(3, {50ms, 20ms});
  hosts[0].error_bound = hosts[1].error_bound = std::nullopt;
  hosts[4].config.trusts_wall_clock = false;
  set_wall_error({0, 1}, -600s);
  set_wall_error({4, 5}, -15ms);
  run_for(3s);
  EXPECT_NEAR(to_milliseconds(measure_cost({2, 4})), 61, 1);
  EXPECT_LE(to_milliseconds(measure_cost({0, 2})), 62);
  EXPECT_EQ(get_condition(4), ClockCondition::kHealthy);
}

TEST_F(DeadlineProofTest, FalseKernelsAtTheFirstStartMakeNoPacketLateOnASymmetricRoute) {
  add_regions(2, {190ms});
  set_wall_error({2, 3}, -150ms);
  run_for(3s);
  EXPECT_LE(measure_new_cost_ms(), kUsualCostMs + 150);
}

TEST_F(DeadlineProofTest, RelayWithoutNtpUsesTheKernelOfItsRegion) {
  add_regions(2, {190ms});
  hosts[0].error_bound.reset();
  set_wall_error({0}, 1h);
  run_for(4s);
  EXPECT_LE(measure_new_cost_ms(), kUsualCostMs + 1);
  const MeshTime estimate = hosts[0].clocks->get_snapshot().estimate_time(hosts[0].clock.read_time(now));
  EXPECT_LE(std::chrono::abs(estimate - MeshTime{kUtcOrigin + now}), 3ms);
}

TEST_F(DeadlineProofTest, RegionThatLosesNtpPaysItsDriftAndReportsIt) {
  start_regions(2, {300ms, 190ms});
  hosts[0].error_bound = hosts[1].error_bound = std::nullopt;
  run_for(500s);
  EXPECT_LE(to_milliseconds(measure_cost({0, 2})), kUsualCostMs + 101);
  EXPECT_EQ(get_condition(0), ClockCondition::kImprecise);
}

TEST_F(DeadlineProofTest, ReportedSlewCostsOnlyDrift) {
  start_regions(2, {300ms, 100ms});
  for (Duration error = 0ms; error <= 70ms; error += 2ms) {
    set_wall_error({2, 3}, -error);
    hosts[2].error_bound = hosts[3].error_bound = 2ms + error;
    run_for(100ms);
  }
  EXPECT_LE(to_milliseconds(measure_cost({0, 2})), kUsualCostMs + 1);
}

TEST_F(DeadlineProofTest, OneDriftingKernelIsOutvotedByItsRegion) {
  add_regions(2, {190ms});
  add_hosts(1);
  for (const size_t index : {0, 1}) set_link(4, index, {300us});
  for (Duration error = 0ms; error <= 30ms; error += 1ms) {
    set_wall_error({0}, error);
    run_for(600ms);
  }
  EXPECT_LE(measure_new_cost_ms(), kUsualCostMs + 6);
  EXPECT_EQ(get_condition(0), ClockCondition::kContradicted);
  EXPECT_EQ(get_condition(1), ClockCondition::kHealthy);
}

class WallClockStepTest : public DeadlineProofTest, public testing::WithParamInterface<int> {
 protected:
  const Duration step = GetParam() * 1ms;
  // Causality contradicts a larger step, which then costs only the error of its measurement.
  const double step_cost_ms = std::chrono::abs(step) < 1s ? std::abs(GetParam()) : 0;
  const double max_cost_ms = kUsualCostMs + 5 + step_cost_ms;
};

TEST_P(WallClockStepTest, StepOfOneRegionIsCoveredAcrossRestartsUntilItIsUndone) {
  start_regions(2, {300ms, 150ms});
  set_wall_error({2, 3}, step);
  run_for(10s);
  EXPECT_EQ(get_condition(2), ClockCondition::kContradicted);
  for (size_t index = 0; index < hosts.size(); ++index) restart_relay(index);
  run_for(3s);
  // Only packets that the step makes older pay for it. See UndecidableStepTest.
  EXPECT_LE(to_milliseconds(measure_cost({0, 2})), kUsualCostMs + 6 + (step > 0ms ? step_cost_ms : 0));
  run_for(600s);
  measure_new_cost_ms();
  set_wall_error({2, 3}, 0ms);
  run_for(5s);
  EXPECT_LE(to_milliseconds(measure_cost({0, 2})), kUsualCostMs);
  EXPECT_EQ(get_condition(2), ClockCondition::kHealthy);
}

TEST_P(WallClockStepTest, StepThatAllRegionsTakeInTurnCostsItsSizeUntilAllHaveTakenIt) {
  start_regions(3, {190ms});
  for (size_t index = 0; index < hosts.size(); ++index) {
    set_wall_error({index}, step);
    run_for(5s);
  }
  // The first region steps first, so only the packets in one direction become older.
  EXPECT_LE(to_milliseconds((step > 0ms ? incoming : outgoing)->max_cost), kUsualCostMs + 8 + step_cost_ms);
  EXPECT_LE(to_milliseconds((step > 0ms ? outgoing : incoming)->max_cost), kUsualCostMs + 8);
  EXPECT_LE(to_milliseconds(std::max(outgoing->cost.value(), incoming->cost.value())), kUsualCostMs);
  EXPECT_LE(measure_new_cost_ms(), kUsualCostMs);
}

// The timestamps are those of true kernels that step to a false time, so neither time can be preferred.
TEST_F(DeadlineProofTest, CorrectionOfAFalseKernelReachesRunningAndNewCallsThatNeedCredit) {
  add_regions(2, {330ms, 150ms});
  set_wall_error({2, 3}, -80ms);
  checks_cost = false;
  outgoing = &add_call({0, 2});
  outgoing->sender.access = outgoing->receiver.access = {1ms};
  run_for(15s);
  ASSERT_LT(outgoing->cost.value(), -70ms);
  set_wall_error({2, 3}, 0ms);
  run_for(3s);
  checks_cost = true;
  run_for(10s);
  EXPECT_LE(outgoing->cost.value(), 10ms);
  EXPECT_LE(to_milliseconds(measure_cost({0, 2})), kUsualCostMs);
}

TEST_F(DeadlineProofTest, RouteChangeThatImitatesAStandstillCostsRunningCallsAtMostItsSize) {
  start_regions(2, {190ms});
  set_link(0, 2, {160ms, 220ms});
  run_for(15s);
  EXPECT_LE(get_running_cost_ms(), kUsualCostMs + 30);
}

// The timestamps are those of a corrected kernel on a trunk of 450 and 50 ms. See UndecidableStepTest.
TEST_F(DeadlineProofTest, FalseStepCostsARunningCallAtMostItsSize) {
  start_regions(2, {250ms});
  set_wall_error({2, 3}, 200ms);
  run_for(15s);
  EXPECT_LE(get_running_cost_ms(), kUsualCostMs + 200);
  EXPECT_LE(to_milliseconds(incoming->max_cost), kUsualCostMs + 4);
  report_expected_failure(get_running_cost_ms() > 100, "a false step of 200 ms silences a call on a trunk of 250 ms");
}

TEST_F(DeadlineProofTest, FalseStepThatANearRegionRefutesCostsLongCallsNothing) {
  start_regions(3, {250ms});
  for (const size_t index : {2, 3}) {
    for (const size_t neighbour : {4, 5}) set_link(index, neighbour, {20ms});
  }
  run_for(10s);
  set_wall_error({2, 3}, 200ms);
  run_for(15s);
  EXPECT_LE(get_running_cost_ms(), kUsualCostMs + 4);
  EXPECT_LE(measure_new_cost_ms(), kUsualCostMs + 6);
}

TEST_F(DeadlineProofTest, CorrectionReachesACallThatChangesItsRouteSoonAfterIt) {
  add_regions(2, {330ms, 150ms});
  set_wall_error({2, 3}, -80ms);
  checks_cost = false;
  outgoing = &add_call({0, 2});
  outgoing->sender.access = outgoing->receiver.access = {1ms};
  run_for(15s);
  set_wall_error({2, 3}, 0ms);
  run_for(3s);
  outgoing->route = {1, 3};
  checks_cost = true;
  run_for(10s);
  EXPECT_LE(outgoing->cost.value(), 10ms);
}

TEST_F(DeadlineProofTest, BaselineThatArrivesLateEndsTheFalseCreditOfARunningCall) {
  add_hosts(3);
  set_link(0, 1, {50ms});
  run_for(10s);
  set_link(0, 1, {24h});
  set_wall_error({1}, -40ms);
  reboot_host(1);
  set_link(2, 1, {200ms, 20ms});
  checks_cost = false;
  outgoing = &add_call({2, 1});
  outgoing->sender.access = outgoing->receiver.access = {1ms};
  run_for(15s);
  ASSERT_LT(outgoing->cost.value(), -30ms);
  set_link(0, 1, {50ms});
  run_for(4s);
  checks_cost = true;
  run_for(5s);
}

TEST_P(WallClockStepTest, TrunkThatOpensAfterAStepCoversIt) {
  add_hosts(2);
  run_for(3s);
  set_wall_error({1}, step);
  run_for(3s);
  set_link(0, 1, {330ms, 130ms});
  run_for(3s);
  EXPECT_LE(to_milliseconds(measure_cost({0, 1})), max_cost_ms);
}

TEST_P(WallClockStepTest, RebootWithAFalseKernelIsCoveredByTheEarlierDelays) {
  start_regions(2, {330ms, 130ms});
  set_wall_error({2, 3}, step);
  reboot_host(2);
  reboot_host(3);
  run_for(5s);
  measure_new_cost_ms();
  // The other end then loses its memory too.
  reboot_host(0);
  run_for(5s);
  measure_new_cost_ms();
  set_wall_error({2, 3}, 0ms);
  run_for(5s);
  EXPECT_LE(to_milliseconds(measure_cost({0, 2})), kUsualCostMs);
}

TEST_P(WallClockStepTest, RebootWithAFalseKernelDuringARouteChangeGetsNoCredit) {
  start_regions(2, {110ms});
  set_link(0, 2, {330ms, 130ms});
  set_wall_error({2, 3}, step);
  reboot_host(2);
  reboot_host(3);
  run_for(5s);
  EXPECT_GE(to_milliseconds(measure_cost({0, 2})), 170);
  EXPECT_LE(get_running_cost_ms(), kUsualCostMs + 6);
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, WallClockStepTest, testing::Values(-3'600'000, -1000, -100, 20, 100, 37'000));

TEST_F(DeadlineProofTest, RebootsWithTrueClocksCostNothing) {
  start_regions(2, {190ms, 190ms, 3ms});
  for (const size_t index : {0, 2, 1, 3, 2, 0}) {
    reboot_host(index);
    run_for(5s);
  }
  EXPECT_LE(measure_new_cost_ms(), kUsualCostMs);
}

TEST_F(DeadlineProofTest, RouteChangeShortlyBeforeARebootCostsNothing) {
  start_regions(2, {20ms});
  set_link(0, 2, {320ms, 120ms});
  run_for(6s);
  reboot_host(2);
  run_for(5s);
  EXPECT_LE(to_milliseconds(measure_cost({0, 2})), kUsualCostMs);
}

TEST_F(DeadlineProofTest, SmallRouteChangeBeforeARebootCostsNothing) {
  start_regions(2, {220ms});
  for (const size_t index : {0, 1}) set_link(index, 2, {240ms});
  run_for(10s);
  reboot_host(2);
  run_for(5s);
  EXPECT_LE(measure_new_cost_ms(), kUsualCostMs);
}

TEST_F(DeadlineProofTest, RouteThatShortensInOneDirectionBeforeARebootCostsNothing) {
  add_hosts(2);
  set_link(0, 1, {337ms, 134ms});
  run_for(10s);
  set_link(0, 1, {210ms, 121ms});
  run_for(6s);
  reboot_host(0);
  run_for(5s);
  EXPECT_LE(to_milliseconds(measure_cost({0, 1})), kUsualCostMs);
}

TEST(OffsetBoundsTest, ShorterRoundTripIsConfirmedByExchangesThatOverlap) {
  OffsetBounds bounds;
  for (Instant time{1s}; time < Instant{6s}; time += 300ms) {
    const Duration incoming_delay = time < Instant{4s} ? 340ms : 210ms;
    bounds.add_exchange({time, time + 130ms + incoming_delay, {-incoming_delay, 130ms}});
  }
  EXPECT_LE(bounds.get_min_round_trip_time(), 341ms);
}

TEST_F(DeadlineProofTest, RouteChangeAfterARebootWithAWiderKernelBoundCostsNothing) {
  start_regions(2, {220ms});
  hosts[2].error_bound = hosts[3].error_bound = 6ms;
  reboot_host(2);
  reboot_host(3);
  run_for(20s);
  for (const size_t index : {0, 1}) set_link(index, 2, {212ms});
  run_for(10s);
  EXPECT_LE(measure_new_cost_ms(), kUsualCostMs + 4);
  EXPECT_EQ(get_condition(2), ClockCondition::kHealthy);
}

TEST_F(DeadlineProofTest, WideReportThatNarrowsToAFalseTimeAfterARebootGetsNoCredit) {
  add_hosts(2);
  set_link(0, 1, {330ms, 30ms});
  run_for(10s);
  hosts[1].error_bound = 150ms;
  reboot_host(1);
  run_for(10s);
  hosts[1].error_bound = 2ms;
  set_wall_error({1}, -100ms);
  run_for(3s);
  EXPECT_GE(measure_cost({0, 1}), 70ms);
}

// The distant trunk keeps the bounds of its shorter route, which the first exchange after the standstill fits.
TEST_F(DeadlineProofTest, StaleOffsetOfADistantTrunkDoesNotConfirmAKernelThatStoodStill) {
  add_hosts(3);
  set_link(1, 2, {250us});
  for (Duration phase = 0ms; phase < 900ms; phase += 100ms) {
    for (const size_t index : {1, 2}) set_link(0, index, {70ms, 6ms});
    run_for(9s);
    for (const size_t index : {1, 2}) set_link(0, index, {210ms, 335ms});
    run_for(6s + phase);
    freeze_host(2, 20ms);
    run_for(2s);
    for (int index = 0; index < 10; ++index) {
      run_for(200ms);
      const WallClockReport report = hosts[2].clocks->get_snapshot().reading.report;
      const Duration true_offset = kUtcOrigin + now - hosts[2].clock.read_time(now).time_since_epoch();
      ASSERT_TRUE(to_interval(report).value().contains(true_offset)) << phase / 1ms;
    }
    hosts[2].wall_error = 0ms;
  }
}

// Some of these changes imitate a standstill of 10 or 20 ms, and those that undo it do not.
TEST_F(DeadlineProofTest, SmallStepsOfATrunksDelaysDoNotAddUp) {
  add_hosts(2);
  set_link(0, 1, {220ms});
  run_for(10s);
  for (int cycle_index = 0; cycle_index < 5; ++cycle_index) {
    for (const TestDelays& delays : {TestDelays{210ms, 230ms}, {230ms, 210ms}, {230ms, 230ms}, {210ms, 230ms}}) {
      set_link(0, 1, delays);
      for (int index = 0; index < 2; ++index) EXPECT_LE(to_milliseconds(measure_worse_cost(0, 1)), kUsualCostMs + 35);
    }
  }
}

TEST_F(DeadlineProofTest, OppositeShiftsOfATrunksDelaysCancelOnAnotherRoundTrip) {
  add_hosts(2);
  for (const TestDelays& delays : {TestDelays{290ms}, {330ms, 250ms}, {290ms, 210ms}, {250ms}}) {
    set_link(0, 1, delays);
    run_for(10s);
  }
  EXPECT_LE(to_milliseconds(measure_worse_cost(0, 1)), kUsualCostMs);
}

TEST_F(DeadlineProofTest, SiblingsDoNotSustainEachOthersDispute) {
  add_hosts(3);
  set_link(0, 1, {300us});
  for (const size_t index : {0, 1}) set_link(index, 2, {220ms});
  run_for(10s);
  // A baseline that is pending at a sibling's reboot counts as that of a local reboot at both ends.
  for (const size_t index : {0, 1}) {
    hosts[index].error_bound = 10ms;
    set_wall_error({index}, 60ms);
    reboot_host(index);
    run_for(5s);
  }
  ASSERT_NE(get_condition(0), ClockCondition::kHealthy);
  set_wall_error({0, 1}, 0ms);
  for (Host& host : hosts) host.error_bound = 2ms;
  run_for(15s);
  for (const size_t index : {0, 1}) EXPECT_LE(to_milliseconds(measure_worse_cost(index, 2)), kUsualCostMs);
}

TEST_F(DeadlineProofTest, JitterIsNotTakenForAStandstill) {
  constexpr size_t kHostCount = 400;
  add_hosts(kHostCount);
  for (size_t index = 0; index < kHostCount; index += 2) set_link(index, index + 1, {50ms, 50ms, 60ms});
  run_for(120s);
  for (size_t index = 0; index < kHostCount; ++index)
    EXPECT_EQ(get_condition(index), ClockCondition::kHealthy) << index;
}

// The parameter is the time from the change to the standstill in milliseconds. Probes are about a second apart.
class UnsettledRouteTest : public ClockNetworkTest, public testing::WithParamInterface<int> {};

TEST_P(UnsettledRouteTest, StandstillAfterOneExchangeOnANewRouteLeavesNoFalseCredit) {
  add_hosts(2);
  set_link(0, 1, {380ms, 100ms, 5ms});
  run_for(13s);
  set_link(0, 1, {420ms, 140ms, 5ms});
  run_for(GetParam() * 1ms);
  freeze_host(1, 100ms);
  run_for(5s);
  Call& call = add_call({0, 1});
  call.sender.access = call.receiver.access = {1ms};
  run_for(3s);
  EXPECT_LE(call.cost.value(), 25ms);
}

INSTANTIATE_TEST_SUITE_P(Delays, UnsettledRouteTest, testing::Values(1600, 2000, 2400));

TEST_F(DeadlineProofTest, StandstillAfterARouteHasLengthenedLeavesNoFalseCredit) {
  add_hosts(2);
  set_link(0, 1, {20ms});
  run_for(5s);
  set_link(0, 1, {330ms, 130ms});
  run_for(8s);
  freeze_host(1, 80ms);
  run_for(5s);
  Call& call = add_call({0, 1});
  call.sender.access = call.receiver.access = {1ms};
  run_for(3s);
  EXPECT_LE(call.cost.value(), 25ms);
}

TEST_F(DeadlineProofTest, ClockThatIsCorrectedDuringItsRebootIsBelieved) {
  add_regions(2, {200ms});
  set_wall_error({2, 3}, 100ms);
  hosts[2].error_bound = hosts[3].error_bound = 102ms;
  run_for(10s);
  for (const size_t index : {2, 3}) {
    set_wall_error({index}, 0ms);
    hosts[index].error_bound = 2ms;
    reboot_host(index);
    run_for(5s);
  }
  EXPECT_LE(measure_new_cost_ms(), kUsualCostMs);
}

TEST_F(DeadlineProofTest, StandingAccessQueueCostsOnlyDrift) {
  start_regions(2, {10ms});
  outgoing->sender.access = outgoing->receiver.access = {20ms, 170ms, 3ms};
  run_for(60s);
  EXPECT_LE(to_milliseconds(outgoing->max_cost), kUsualCostMs + 60 * 0.4 + 2);
}

TEST_F(DeadlineProofTest, AssertionsSaveTheAccessLinksAndAFalseUtcDoesNotCancelAnAsymmetryBound) {
  add_hosts(1);
  const auto measure_cost_ms = [&](std::optional<Duration> utc_error, Duration asserted_delay) {
    Call& call = add_call({0});
    for (Caller* caller : {&call.sender, &call.receiver}) {
      caller->access = {100ms};
      caller->utc_error = utc_error;
      caller->asserted_delay = asserted_delay;
    }
    run_for(3s);
    return to_milliseconds(call.cost.value());
  };
  EXPECT_NEAR(measure_cost_ms(std::nullopt, 0ms), 201, 1);
  EXPECT_NEAR(measure_cost_ms(0ms, 0ms), 7, 1);
  EXPECT_NEAR(measure_cost_ms(300ms, 0ms), 201, 1);
  EXPECT_NEAR(measure_cost_ms(std::nullopt, 95ms), 11, 1);
  EXPECT_NEAR(measure_cost_ms(300ms, 95ms), 11, 1);
  EXPECT_LE(measure_cost_ms(50ms, 95ms), 60);
}

// K251
TEST_F(DeadlineProofTest, DefaultPollingOfChronyCostsAtMost31Milliseconds) {
  add_hosts(3);
  set_link(0, 2, {190ms});
  for (Host& host : hosts) host.poll_interval = 1024s;
  run_for(900s);
  restart_relay(0);
  run_for(118s);
  EXPECT_LE(measure_new_cost_ms(), kUsualCostMs + 31);
  EXPECT_EQ(get_condition(0), ClockCondition::kHealthy);
}

// K250. The parameters are the standstill and its phase among the exchanges, in milliseconds.
class StandstillTest : public DeadlineProofTest, public testing::WithParamInterface<std::tuple<int, int>> {
 protected:
  const Duration duration = std::get<0>(GetParam()) * 1ms;
  const Duration phase = std::get<1>(GetParam()) * 1ms;
};

TEST_P(StandstillTest, RelayCostsRunningCallsNothingAndNewCallsSeconds) {
  start_regions(3, {150ms});
  const Call& transit = add_call({2, 0, 4});
  const Call& local = add_call({0});
  run_for(6s + phase);
  freeze_host(0, duration);
  run_for(6s);
  EXPECT_LE(measure_new_cost_ms(), kUsualCostMs + 2);
  EXPECT_EQ(get_condition(0), ClockCondition::kContradicted);
  EXPECT_EQ(get_condition(1), ClockCondition::kHealthy);
  // The receivers of TURN participants lower their bounds by this.
  EXPECT_GE(hosts[0].clocks->get_snapshot().lost_time, duration - 2ms);
  EXPECT_EQ(hosts[1].clocks->get_snapshot().lost_time, 0ms);
  set_wall_error({0}, 0ms);
  run_for(3s);
  EXPECT_LE(measure_new_cost_ms(), kUsualCostMs);
  EXPECT_EQ(get_condition(0), ClockCondition::kHealthy);
  EXPECT_LE(get_running_cost_ms(), kUsualCostMs + 6);
  EXPECT_LE(to_milliseconds(std::max(transit.max_cost, local.max_cost)), kUsualCostMs + 10);
}

TEST_P(StandstillTest, OnlyRelayOfARegionMakesNoPacketLateOnAnAsymmetricRoute) {
  add_hosts(2);
  set_link(1, 0, {330ms, 130ms});
  add_call({0, 1});
  add_call({1, 0});
  run_for(10s + phase);
  freeze_host(0, duration);
  run_for(10s);
  set_wall_error({0}, 0ms);
  run_for(3s);
  EXPECT_LE(to_milliseconds(measure_cost({1, 0})), kUsualCostMs);
}

TEST_P(StandstillTest, SenderRecoversWithinTwoHeartbeats) {
  start_regions(2, {150ms});
  run_for(phase);
  const std::vector<size_t> route = std::exchange(outgoing->route, {});
  run_for(500ms + duration);
  outgoing->sender.clock.origin -= duration;
  outgoing->route = route;
  run_for(1300ms);
  EXPECT_LE(to_milliseconds(outgoing->cost.value()), kUsualCostMs);
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, StandstillTest,
                         testing::Combine(testing::Values(60, 120, 300, 2000), testing::Values(0, 220, 460, 700)));

TEST_F(DeadlineProofTest, ReversedAsymmetryThatImitatesAStandstillGivesNoCreditAgainstTheWallClocks) {
  add_hosts(2);
  set_wall_error({1}, -35ms);
  set_link(0, 1, {400ms, 30ms});
  run_for(5s);
  set_link(0, 1, {30ms, 400ms});
  run_for(10s);
  EXPECT_GE(to_milliseconds(measure_cost({1, 0})), 40);
}

// K249. The parameter is the rate error in ppm.
class ClockRateTest : public DeadlineProofTest, public testing::WithParamInterface<int> {};

TEST_P(ClockRateTest, WrongRateOfACallerIsMeasuredAndEndsTheUseOfEarlierBounds) {
  start_regions(2, {30ms});
  Call& from_wrong_clock = add_call({0, 2});
  Call& to_wrong_clock = add_call({0, 2});
  from_wrong_clock.sender.clock.rate_error_ppm = to_wrong_clock.receiver.clock.rate_error_ppm = GetParam();
  run_for(60s);
  // A longer route would hide a further change of the offset from the receiver.
  set_link(0, 2, {300ms, 30ms});
  run_for(60s);
  for (const Call* call : {&from_wrong_clock, &to_wrong_clock}) {
    EXPECT_TRUE(call->translation.value().has_rate_error);
    EXPECT_LE(to_milliseconds(call->max_cost), kUsualCostMs + 70);
  }
  EXPECT_FALSE(outgoing->translation.value().has_rate_error);
}

TEST_P(ClockRateTest, WrongRateOfARelayIsMeasuredAndReported) {
  add_regions(2, {100ms});
  hosts[0].clock.rate_error_ppm = GetParam();
  run_for(3s);
  add_call({0, 2});
  add_call({2, 0});
  run_for(200s);
  EXPECT_EQ(get_condition(0), ClockCondition::kWrongRate);
  EXPECT_EQ(get_condition(2), ClockCondition::kHealthy);
  EXPECT_LE(measure_new_cost_ms(), 250);
  EXPECT_LE(to_milliseconds(measure_worse_cost(1, 2)), kUsualCostMs);
}

INSTANTIATE_TEST_SUITE_P(Ppm, ClockRateTest, testing::Values(-25'000, -5000, -1000, 1000, 5000, 25'000));

TEST_F(DeadlineProofTest, JitterAndQueuesAreNotTakenForAWrongRate) {
  start_regions(2, {30ms, 30ms, 10ms});
  for (int index = 0; index < 100; ++index) {
    outgoing->sender.access = {20ms + random.draw_below(2) * 80ms, 20ms + random.draw_below(2) * 150ms, 30ms};
    run_for(3s);
    ASSERT_FALSE(outgoing->translation.value().has_rate_error) << index;
  }
}

}  // namespace
}  // namespace wovenline
