// Pairs of networks whose clocks give the same readings, although only one of them has a late packet.
#include "clock/clock_network.h"
#include "support/expected_failure.h"

namespace wovenline {
namespace {

constexpr Duration kError = 80ms;

// Host 1's kernel is behind by error, and the trunk has moved that much delay into the direction toward it.
class TwinNetwork final : public ClockNetworkTest {
 public:
  TwinNetwork(Duration error, bool reboots_one_end) {
    add_hosts(2);
    for (Host& host : hosts) host.clock.rate_error_ppm = 0;
    set_link(0, 1, {120ms, 100ms});
    run_for(10s);
    set_link(0, 1, {120ms + error, 100ms - error});
    hosts[1].wall_error = -error;
    reboot_host(1);
    if (!reboots_one_end) reboot_host(0);
    checks_cost = false;
    Call& call = add_call({0, 1});
    call.sender.access = {1ms};
    call.receiver.access = {1ms, 230ms};
    run_for(10s);
    true_age = 351ms + error;
    proven_age = true_age + call.cost.value_or(1h);
  }

  Duration true_age{};
  Duration proven_age{};

 private:
  void TestBody() override {}
};

// The parameter is false if both ends reboot, and true if one does while the delays change by its error.
using UndecidableKernelTest = testing::TestWithParam<bool>;

TEST_P(UndecidableKernelTest, FalseKernelsThatNothingContradictsGetTheProofOfTrueOnes) {
  const TwinNetwork true_network(0ms, GetParam());
  const TwinNetwork false_network(kError, GetParam());
  EXPECT_LT(true_network.proven_age, kDeliveryDeadline);
  EXPECT_GE(true_network.proven_age, true_network.true_age);
  EXPECT_NEAR(to_milliseconds(false_network.proven_age), to_milliseconds(true_network.proven_age), 1);
  EXPECT_LE(false_network.true_age - false_network.proven_age, kError);
  report_expected_failure(false_network.proven_age < false_network.true_age,
                          "a packet of 431 ms has a proof of under 400 ms");
}

INSTANTIATE_TEST_SUITE_P(Reboots, UndecidableKernelTest, testing::Bool());

// A call of 20 ms access links between two hosts, whose clocks run at the true rate.
class TwinCall : public ClockNetworkTest {
 public:
  // Of the last packet.
  Duration get_true_age() const { return true_age_; }
  Duration get_proven_age() const { return proven_age_; }

 protected:
  TwinCall(const TestDelays& trunk, Duration wall_error) {
    add_hosts(2);
    for (Host& host : hosts) host.clock.rate_error_ppm = 0;
    hosts[1].wall_error = wall_error;
    set_link(0, 1, trunk);
    run_for(3s);
    call = &add_call({0, 1});
    run_for(10s);
  }

  Call* call = nullptr;

 private:
  void TestBody() override {}
  void check_cost(const Call& checked_call, Duration send_time) override {
    true_age_ = now - send_time;
    proven_age_ = true_age_ + checked_call.cost.value_or(1h);
  }

  Duration true_age_{};
  Duration proven_age_{};
};

void expect_same_proof(const TwinCall& timely, const TwinCall& late, Duration max_cost = 47ms) {
  EXPECT_LT(timely.get_true_age(), kDeliveryDeadline - 100ms);
  EXPECT_GT(late.get_true_age(), kDeliveryDeadline);
  EXPECT_NEAR(to_milliseconds(timely.get_proven_age()), to_milliseconds(late.get_proven_age()), 1);
  // The proof charges the late packet no more than any other, so no true bound could be lower for the timely one.
  EXPECT_GE(late.get_proven_age(), late.get_true_age());
  EXPECT_LE(late.get_proven_age(), late.get_true_age() + max_cost);
}

// Host 1's kernel is behind by error at first, and then steps forward by 200 ms.
class SteppedTwin final : public TwinCall {
 public:
  explicit SteppedTwin(Duration error) : TwinCall({250ms + error, 250ms - error}, -error) {
    hosts[1].wall_error += 200ms;
    run_for(10s);
  }
};

TEST(UndecidableStepTest, FalseStepGetsTheProofOfACorrection) {
  expect_same_proof(SteppedTwin(0ms), SteppedTwin(200ms));
}

// The receiver's suspension is undercounted by error, and its round trip then has a queue of 300 ms.
class SuspendedTwin final : public TwinCall {
 public:
  explicit SuspendedTwin(Duration error) : TwinCall({100ms}, 0ms) {
    stop_caller(call->receiver, 1200ms + error, 1200ms);
    call->receiver.access = {170ms - error, 170ms + error};
    run_for(5s + error);
  }
};

TEST(UndecidableSuspensionTest, QueueInBothDirectionsGetsTheProofOfAMiscountedSuspension) {
  expect_same_proof(SuspendedTwin(0ms), SuspendedTwin(150ms));
}

// The false network has a bound that is too low by up to error.
void expect_same_false_proof(const TwinCall& true_network, const TwinCall& false_network, Duration error,
                             std::string_view description) {
  EXPECT_GE(true_network.get_proven_age(), true_network.get_true_age());
  EXPECT_LT(true_network.get_proven_age(), kDeliveryDeadline);
  EXPECT_NEAR(to_milliseconds(false_network.get_proven_age()), to_milliseconds(true_network.get_proven_age()), 1);
  EXPECT_GT(false_network.get_true_age(), kDeliveryDeadline);
  EXPECT_LE(false_network.get_true_age() - false_network.get_proven_age(), error);
  report_expected_failure(false_network.get_proven_age() < false_network.get_true_age(), description);
}

// Queues of 150 ms stand in both directions. During a suspension that is undercounted by error, that much of the
// uplink's moves to the downlink.
class QueuedSuspendedTwin final : public TwinCall {
 public:
  explicit QueuedSuspendedTwin(Duration error) : TwinCall({100ms}, 0ms) {
    call->receiver.access = {170ms, 170ms};
    run_for(5s);
    stop_caller(call->receiver, 1200ms + error, 1200ms);
    call->receiver.access = {170ms - error, 170ms + error};
    run_for(5s + error);
  }
};

TEST(UndecidableSuspensionTest, QueueThatMovesByTheErrorGetsTheProofOfAnUnchangedOne) {
  expect_same_false_proof(QueuedSuspendedTwin(0ms), QueuedSuspendedTwin(140ms), 140ms,
                          "a queue that moves by a suspension's error leaves a false bound");
}

// A queue of 280 ms stands on the receiver's downlink. Then 140 ms of it drain, or the receiver stands still for as
// long. The run ends before the next exchange does.
class DrainingTwin final : public TwinCall {
 public:
  explicit DrainingTwin(bool stands_still) : TwinCall({100ms}, 0ms) {
    call->receiver.access.reverse = 300ms;
    run_for(5060ms);
    if (stands_still) {
      stop_caller(call->receiver, 140ms, 0ms);
      run_for(140ms);
    } else {
      call->receiver.access = {160ms, 160ms};
    }
    run_for(340ms);
  }
};

TEST(UndecidableStandstillTest, ReceiverStandstillBehindAQueueGetsTheProofOfADrainingQueue) {
  expect_same_false_proof(DrainingTwin(false), DrainingTwin(true), 140ms,
                          "a receiver's standstill behind a queue leaves a false bound until the next exchange");
}

// Host 1 stands still for 200 ms, or the trunk moves that much delay out of the direction toward it.
class ShiftedTwin final : public TwinCall {
 public:
  // A call starts start_delay later, and runs for call_duration.
  ShiftedTwin(bool stands_still, Duration start_delay, Duration call_duration) : TwinCall({420ms, 100ms}, 0ms) {
    call->route.clear();
    if (stands_still) {
      freeze_host(1, 200ms);
    } else {
      set_link(0, 1, {220ms, 300ms});
      run_for(200ms);
    }
    run_for(start_delay);
    call = &add_call({0, 1});
    run_for(call_duration);
  }
};

TEST(UndecidableStandstillTest, RouteChangeThatKeepsTheRoundTripGetsTheProofOfAStandstill) {
  expect_same_proof(ShiftedTwin(false, 6s, 2s), ShiftedTwin(true, 6s, 2s), 52ms);
}

TEST(UndecidableStandstillTest, CallThatStartsBeforeATrunksNextExchangeGetsTheProofOfAShorterRoute) {
  expect_same_false_proof(ShiftedTwin(false, 0ms, 900ms), ShiftedTwin(true, 0ms, 900ms), 200ms,
                          "a call that starts just after a relay's standstill has a false bound");
}

// Both delays of the trunk grow by 40 ms. Before that has settled, host 1 stands still for 200 ms, or as much delay
// moves out of the direction toward it.
class UnsettledTwin final : public TwinCall {
 public:
  explicit UnsettledTwin(bool stands_still) : TwinCall({380ms, 100ms}, 0ms) {
    call->route.clear();
    set_link(0, 1, {420ms, 140ms});
    run_for(200ms);
    if (stands_still) {
      freeze_host(1, 200ms);
    } else {
      set_link(0, 1, {220ms, 340ms});
    }
    run_for(10s);
    call = &add_call({0, 1});
    run_for(2s);
  }
};

TEST(UndecidableStandstillTest, StandstillSoonAfterARouteChangeGetsTheProofOfAnotherRoute) {
  expect_same_false_proof(UnsettledTwin(false), UnsettledTwin(true), 200ms,
                          "K1007: a standstill soon after a change of the round trip leaves a false bound");
}

// The trunk moves 100 ms of delay toward host 1. Then it moves them back, or host 1 stands still for as long.
class ReturningTwin final : public TwinCall {
 public:
  explicit ReturningTwin(bool stands_still) : TwinCall({230ms}, 0ms) {
    call->route.clear();
    set_link(0, 1, {330ms, 130ms});
    run_for(10s);
    if (stands_still) {
      freeze_host(1, 100ms);
    } else {
      set_link(0, 1, {230ms});
    }
    run_for(6s);
    call = &add_call({0, 1});
    call->sender.access = call->receiver.access = {1ms};
    run_for(2s);
  }
};

TEST(UndecidableStandstillTest, StandstillThatUndoesARouteChangeGetsTheProofOfTheReturningRoute) {
  const ReturningTwin returned(false);
  const ReturningTwin frozen(true);
  EXPECT_GE(returned.get_proven_age(), returned.get_true_age());
  EXPECT_LE(returned.get_proven_age(), returned.get_true_age() + 10ms);
  EXPECT_NEAR(to_milliseconds(frozen.get_proven_age()), to_milliseconds(returned.get_proven_age()), 1);
  report_expected_failure(frozen.get_proven_age() < frozen.get_true_age(),
                          "a standstill that undoes a route change leaves a bound that is false by 100 ms");
}

}  // namespace
}  // namespace wovenline
