// Standstills and miscounted suspensions of callers. The fixture checks the proof of each packet.
#include "clock/clock_network.h"
#include "support/expected_failure.h"

namespace wovenline {
namespace {

class CallerClockMoveTest : public ClockNetworkTest {
 protected:
  CallerClockMoveTest() {
    add_regions(2, {100ms});
    run_for(3s);
    call = &add_call({0, 2});
  }

  // The packets that wait for a receiver during its standstill have the timestamps of timely ones.
  void freeze_receiver(Duration duration) {
    stop_caller(call->receiver, duration, 0s);
    unchecked_end_time_ = now + duration + 500ms + call->receiver.access.forward + call->receiver.access.reverse;
    run_for(duration);
  }
  void check_cost(const Call& checked_call, Duration send_time) override {
    if (now > unchecked_end_time_) ClockNetworkTest::check_cost(checked_call, send_time);
  }
  void expect_recovery(Duration max_cost) {
    run_for(12s);
    EXPECT_LE(call->cost.value_or(1h), max_cost);
  }

  Call* call = nullptr;

 private:
  Duration unchecked_end_time_{};
};

// The parameters are the clock's error, and the delay that the receiver's downlink gains 5 s before it, in ms.
class CallerClockErrorTest : public CallerClockMoveTest, public testing::WithParamInterface<std::tuple<int, int>> {
 protected:
  CallerClockErrorTest() {
    run_for(6s);
    call->receiver.access.reverse += std::get<1>(GetParam()) * 1ms;
    run_for(5s);
  }

  const Duration error = std::get<0>(GetParam()) * 1ms;
};

INSTANTIATE_TEST_SUITE_P(Milliseconds, CallerClockErrorTest,
                         testing::Combine(testing::Values(80, 150, 300, 1000), testing::Values(0, 250)));

TEST_P(CallerClockErrorTest, ReceiverStandstillLeavesNoFalseBound) {
  freeze_receiver(error);
  expect_recovery(50ms);
}

TEST_P(CallerClockErrorTest, UndercountedSuspensionOfTheReceiverGivesNoFalseBoundWhileItsDownlinkSlows) {
  stop_caller(call->receiver, 5s, 5s - error);
  call->receiver.access.reverse += error;
  run_for(5s);
  expect_recovery(50ms);
}

TEST_P(CallerClockErrorTest, OvercountedSuspensionOfTheSenderGivesNoFalseBoundWhileTheTrunkSlows) {
  stop_caller(call->sender, 2s, 2s + error);
  set_link(0, 2, {100ms + error, 100ms});
  run_for(2s);
  expect_recovery(50ms);
}

TEST_P(CallerClockErrorTest, SuspensionThatNoLinkSpansEndsTheRetainedBounds) {
  stop_caller(call->receiver, 5s, 5s - error);
  stop_caller(call->sender, 5s, 5s + error);
  call->route = {1, 3};
  run_for(5s);
  expect_recovery(50ms + std::get<1>(GetParam()) * 1ms);
}

TEST_F(CallerClockMoveTest, OvercountedSuspensionOfTheSenderGivesNoFalseBoundOnAnUnmeasuredLink) {
  run_for(6s);
  stop_caller(call->sender, 2s, 2100ms);
  run_for(1980ms);
  // The longer route hides the jump from the receiver, whose exchange with that relay takes 0.5 s.
  set_link(0, 3, {250ms, 100ms});
  call->route = {0, 3};
  call->receiver.access.forward = 500ms;
  run_for(2s);
  call->receiver.access.forward = 20ms;
  expect_recovery(50ms);
}

TEST_F(CallerClockMoveTest, CorrectlyCountedSuspensionKeepsTheBoundOfACallWithoutCredit) {
  run_for(6s);
  hosts[2].error_bound = hosts[3].error_bound = std::nullopt;
  reboot_host(2);
  reboot_host(3);
  run_for(3s);
  stop_caller(call->sender, 2s, 2s);
  stop_caller(call->receiver, 2s, 2s);
  expect_recovery(55ms);
}

TEST_F(CallerClockMoveTest, SuspensionBehindStandingQueuesKeepsTheBounds) {
  run_for(6s);
  call->sender.access = call->receiver.access = {140ms};
  run_for(3s);
  stop_caller(call->sender, 1200ms, 1200ms);
  stop_caller(call->receiver, 1200ms, 1200ms);
  run_for(3s);
  EXPECT_LE(call->cost.value_or(1h), 55ms);
}

// The timestamps are those of a miscounted suspension with the whole queue in one direction. See
// UndecidableSuspensionTest.
TEST_F(CallerClockMoveTest, QueueThatAppearsDuringASuspensionCostsAtMostItsDelay) {
  run_for(6s);
  stop_caller(call->receiver, 1200ms, 1200ms);
  call->receiver.access = {170ms};
  run_for(5s);
  EXPECT_LE(call->cost.value_or(1h), 200ms);
  report_expected_failure(call->cost > 55ms, "a queue that appears during a suspension is charged twice");
}

TEST_F(CallerClockMoveTest, QueuesThatVaryInBothDirectionsAreRarelyTakenForAStandstill) {
  std::array<Call*, 50> calls{};
  for (Call*& varying : calls) varying = &add_call({0});
  run_for(6s);
  int costly_count = 0;
  for (int second = 0; second < 40; ++second) {
    for (Call* varying : calls)
      varying->receiver.access = {random.draw_duration(20ms, 220ms), random.draw_duration(20ms, 220ms)};
    run_for(1s);
    costly_count +=
        static_cast<int>(std::ranges::count_if(calls, [](const Call* varying) { return varying->cost > 70ms; }));
  }
  // Of 2,000. The first exchanges of a queue do not show yet that it varies.
  EXPECT_LE(costly_count, 10);
}

TEST(CallClockTest, PauseIsNoSuspensionIfThePlatformCountsThose) {
  CallClock clock{.suspended_time = 1h};
  clock.record_inactivity(Instant{1s}, Instant{5s}, [] { return 1h; });
  EXPECT_FALSE(clock.awaits_exchange);
  clock.record_inactivity(Instant{5s}, Instant{5500ms}, [] { return 1h + 400ms; });
  EXPECT_TRUE(clock.awaits_exchange);
}

TEST_F(CallerClockMoveTest, ReplayThroughANewRelayAfterASenderStandstillKeepsItsAge) {
  run_for(6s);
  // The next heartbeat follows the standstill by 100 ms, so the replay has packets from before it.
  run_for(500ms - now % 500ms - 100ms);
  stop_caller(call->sender, 3s, 0s);
  call->route = {1, 2};
  run_for(3200ms);
  replay_packets(*call);
  expect_recovery(50ms);
}

TEST_F(CallerClockMoveTest, RelayWithADisputedClockGivesACallerNoCredit) {
  run_for(5s);
  hosts[0].wall_error = hosts[1].wall_error = -100ms;
  reboot_host(0);
  reboot_host(1);
  Call& local_call = add_call({0});
  local_call.sender.access = {280ms, 20ms};
  local_call.sender.utc_error = 0ms;
  run_for(10s);
  EXPECT_EQ(get_condition(0), ClockCondition::kContradicted);
  EXPECT_LE(local_call.cost.value_or(1h), 45ms);
}

// The relay's clock equals the true time.
class AccessClockTest : public testing::Test {
 protected:
  void run_exchange(AccessClock& clock, const TestDelays& delays) {
    const Duration request_time = std::exchange(now, now + 500ms);
    clock.add_exchange(Instant{request_time - lost_time},
                       Instant{request_time + delays.forward + delays.reverse - lost_time},
                       {.clock_id = 1, .time = Instant{request_time + delays.forward}}, 0us, call_clock);
  }

  Duration now = 1h;
  Duration lost_time{};
  CallClock call_clock;
  AccessClock primary;
  AccessClock standby;
};

TEST_F(AccessClockTest, MoveOnAStandbyCountsOnlyIfNoExchangeWithThePrimaryFollowsIt) {
  run_exchange(standby, {20ms, 300ms});
  run_exchange(standby, {300ms, 20ms});
  run_exchange(primary, {20ms});
  primary.report_move(Instant{now}, call_clock);
  standby.report_move(Instant{now}, call_clock);
  EXPECT_EQ(call_clock.move_sum.max, 0ms);
  lost_time = 100ms;
  run_exchange(standby, {300ms, 20ms});
  standby.report_move(Instant{now}, call_clock);
  EXPECT_NEAR(to_milliseconds(call_clock.move_sum.max), 100, 1);
  EXPECT_TRUE(primary.get_offset(call_clock).proven.contains(lost_time));
}

TEST_F(AccessClockTest, InvalidSamplesChangeNoBound) {
  run_exchange(primary, {20ms});
  const OffsetInterval bounds = primary.get_offset(call_clock).proven;
  const RelayClockReading reading{.clock_id = 1, .time = Instant{now + 10s}};
  // A reply before its request, and a request before the last one.
  primary.add_exchange(Instant{now}, Instant{now - 10ms}, reading, 0us, call_clock);
  primary.add_exchange(Instant{now - 1s}, Instant{now}, reading, 0us, call_clock);
  EXPECT_EQ(primary.get_offset(call_clock).proven.intersect_with(bounds), bounds);
  EXPECT_LE(primary.get_offset(call_clock).proven.get_width(), 41ms);
  EXPECT_EQ(call_clock.min_round_trip_time, 40ms);
  // An interval that ends before it starts, and one that is out of range.
  const MeshTime utc{now};
  call_clock.add_application_sample(Instant{now}, {utc + 1s, utc}, Instant{now});
  call_clock.add_application_sample(Instant{now}, {utc, MeshTime{Duration::max() / 2}}, Instant{now});
  EXPECT_FALSE(call_clock.application_report);
}

TEST_F(AccessClockTest, BetterLowerBoundDoesNotServeEarlierStamps) {
  run_exchange(primary, {20ms, 400ms});
  const auto stamp_ms = static_cast<uint32_t>(now / 1ms - 50);
  lost_time = 200ms;
  now += lost_time;
  run_exchange(primary, {20ms});
  const Instant local_time{now - 450ms - lost_time};
  const ClockTranslation translation =
      primary.create_uplink_translation(local_time, Instant{}, stamp_ms, call_clock).value();
  EXPECT_LE(translation.get_proven_send_time(stamp_ms, Instant{now}), Instant{stamp_ms * 1ms});
}

}  // namespace
}  // namespace wovenline
