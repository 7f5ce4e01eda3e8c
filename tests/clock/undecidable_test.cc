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

void expect_same_proof(const TwinCall& timely, const TwinCall& late) {
  EXPECT_LT(timely.get_true_age(), kDeliveryDeadline - 100ms);
  EXPECT_GT(late.get_true_age(), kDeliveryDeadline);
  EXPECT_NEAR(to_milliseconds(timely.get_proven_age()), to_milliseconds(late.get_proven_age()), 1);
  // The proof charges the late packet no more than any other, so no true bound could be lower for the timely one.
  EXPECT_GE(late.get_proven_age(), late.get_true_age());
  EXPECT_LE(late.get_proven_age(), late.get_true_age() + 47ms);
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
