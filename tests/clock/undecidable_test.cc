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
  TwinCall(const TestDelays& trunk, Duration wall_error, std::optional<Duration> error_bound = 2ms) {
    add_hosts(2);
    for (Host& host : hosts) host.clock.rate_error_ppm = 0;
    hosts[1].wall_error = wall_error;
    hosts[1].error_bound = error_bound;
    set_link(0, 1, trunk);
    run_for(3s);
    call = &add_call({0, 1});
    run_for(10s);
  }

  // The new call has no retained bound.
  void replace_call(const TestDelays& sender_access, const TestDelays& receiver_access) {
    call->route.clear();
    call = &add_call({0, 1});
    call->sender.access = sender_access;
    call->receiver.access = receiver_access;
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

// Both delays of the trunk grow by 40 ms. Before an exchange has measured that, host 1 stands still for 200 ms, or as
// much delay moves out of the direction toward it.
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

void expect_same_false_credit(const TwinCall& true_network, const TwinCall& false_network, Duration error,
                              std::string_view description) {
  EXPECT_GE(true_network.get_proven_age(), true_network.get_true_age());
  EXPECT_NEAR(to_milliseconds(false_network.get_proven_age()), to_milliseconds(true_network.get_proven_age()), 1);
  EXPECT_LE(false_network.get_true_age() - false_network.get_proven_age(), error);
  report_expected_failure(false_network.get_proven_age() < false_network.get_true_age(), description);
}

struct RouteHistory {
  std::vector<TestDelays> routes;
  Duration shift{};
};

// After the routes, the trunk moves shift out of the direction toward host 1, or host 1 stands still for as long.
class ReturningTwin final : public TwinCall {
 public:
  ReturningTwin(const RouteHistory& history, bool stands_still) : TwinCall(history.routes.front(), 0ms) {
    call->route.clear();
    for (const TestDelays& route : history.routes) {
      set_link(0, 1, route);
      run_for(10s);
    }
    if (stands_still) {
      freeze_host(1, history.shift);
    } else {
      set_link(0, 1, {history.routes.back().forward - history.shift, history.routes.back().reverse + history.shift});
    }
    run_for(6s);
    replace_call({1ms}, {1ms});
    run_for(2s);
  }
};

TEST(UndecidableStandstillTest, StandstillThatUndoesARouteChangeGetsTheProofOfTheReturningRoute) {
  // The last three are seeds 1018538, 2052454 and 2083410 of RandomClockFaultTest.
  for (const RouteHistory& history : {RouteHistory{{{230ms}, {330ms, 130ms}}, 100ms},
                                      {{{74ms, 62ms}, {122ms, 17ms}}, 40ms},
                                      {{{11ms, 69ms}, {71ms, 11ms}, {210ms, 37ms}}, 60ms},
                                      {{{70ms}, {125ms, 19ms}, {73ms, 40ms}}, 60ms}}) {
    const ReturningTwin returned(history, false);
    EXPECT_LE(
        returned.get_proven_age(),
        std::max(returned.get_true_age(), (history.routes.back().forward + history.routes.back().reverse) / 2 + 2ms) +
            10ms);
    expect_same_false_credit(returned, ReturningTwin(history, true), history.shift,
                             "a standstill that undoes a route change leaves a false bound");
  }
}

// Host 1's kernel steps forward by 100 ms. That corrects a standstill, or is false after a route has imitated one.
class CorrectedTwin final : public TwinCall {
 public:
  explicit CorrectedTwin(bool stands_still) : TwinCall({130ms, 330ms}, 0ms) {
    call->route.clear();
    if (stands_still) {
      freeze_host(1, 100ms);
    } else {
      set_link(0, 1, {30ms, 430ms});
    }
    run_for(8s);
    hosts[1].wall_error += 100ms;
    run_for(8s);
    call = &add_call({1, 0});
    call->sender.access = call->receiver.access = {1ms};
    run_for(2s);
  }
};

TEST(UndecidableStepTest, FalseStepThatMatchesARouteChangeGetsTheProofOfACorrectedStandstill) {
  expect_same_false_credit(CorrectedTwin(true), CorrectedTwin(false), 100ms,
                           "a false step that matches a route change leaves a false bound");
}

TEST(UndecidableStandstillTest, StandstillWithinTheResolutionGetsTheProofOfASmallRouteChange) {
  class SmallShiftTwin final : public TwinCall {
   public:
    explicit SmallShiftTwin(bool stands_still) : TwinCall({330ms, 130ms}, 0ms) {
      if (stands_still) {
        hosts[1].clock.origin -= 9ms;
        hosts[1].wall_error -= 9ms;
      } else {
        set_link(0, 1, {321ms, 139ms});
      }
      run_for(8s);
      replace_call({100us}, {100us});
      run_for(2s);
    }
  };
  expect_same_false_credit(SmallShiftTwin(false), SmallShiftTwin(true), 9ms,
                           "a standstill of 9 ms leaves a false bound");
}

// The remaining pairs have timely audio that the proof must discard.

// Each caller's link takes 100 ms in each direction, or shift more in the direction of the audio.
class LongAccessTwin final : public TwinCall {
 public:
  explicit LongAccessTwin(Duration shift) : TwinCall({5ms}, 0ms) {
    replace_call({100ms + shift, 100ms - shift}, {100ms - shift, 100ms + shift});
    run_for(5s);
  }
};

TEST(UndecidableDiscardTest, LongAccessLinksGetTheProofOfAsymmetricOnes) {
  expect_same_proof(LongAccessTwin(0ms), LongAccessTwin(100ms), 7ms);
}

// Host 1's kernel is behind by error, and has that error_bound. The trunk has moved as much delay toward it.
class ImpreciseTwin final : public TwinCall {
 public:
  ImpreciseTwin(Duration error, std::optional<Duration> error_bound)
      : TwinCall({230ms + error, 230ms - error}, -error, error_bound) {}
};

TEST(UndecidableDiscardTest, ImpreciseKernelGetsTheProofOfOneThatHasItsWholeError) {
  expect_same_proof(ImpreciseTwin(0ms, std::nullopt), ImpreciseTwin(230ms, std::nullopt));
  expect_same_proof(ImpreciseTwin(0ms, 200ms), ImpreciseTwin(200ms, 200ms));
}

// Host 1 reboots, and is then behind by error. Meanwhile the trunk's round trip has grown.
class RebootedTwin final : public TwinCall {
 public:
  explicit RebootedTwin(Duration error) : TwinCall({100ms}, 0ms) {
    call->route.clear();
    set_link(0, 1, {230ms + error, 230ms - error});
    hosts[1].wall_error = -error;
    reboot_host(1);
    run_for(10s);
    replace_call({20ms}, {20ms});
    run_for(3s);
  }
};

TEST(UndecidableDiscardTest, TrueKernelThatRebootsOntoAnotherRouteGetsTheProofOfAFalseOne) {
  expect_same_proof(RebootedTwin(0ms), RebootedTwin(230ms));
}

// Queues stand in both directions of both callers' links for ten minutes. The callers' clocks drift apart by twice
// rate_error_ppm, and as much of each queue moves into the direction of the audio.
class DriftingTwin final : public TwinCall {
 public:
  explicit DriftingTwin(int rate_error_ppm) : TwinCall({20ms}, 0ms) {
    replace_call({10ms}, {10ms});
    call->sender.clock.rate_error_ppm = rate_error_ppm;
    call->receiver.clock.rate_error_ppm = -rate_error_ppm;
    run_for(2s);
    for (int second = 0; second < 600; ++second) {
      const Duration shift = second * rate_error_ppm * 1us;
      call->sender.access = {135ms + shift, 135ms - shift};
      call->receiver.access = {135ms - shift, 135ms + shift};
      run_for(1s);
    }
  }
};

TEST(UndecidableDiscardTest, StandingQueuesGetTheProofOfOnesThatMoveWithTheDrift) {
  expect_same_proof(DriftingTwin(0), DriftingTwin(100), 30ms);
}

// The trunk's least delays are 190 and 300 ms, or 245 ms each way beside a kernel that is 55 ms behind.
class QueuedTrunkTwin final : public TwinCall {
 public:
  explicit QueuedTrunkTwin(Duration error) : TwinCall({190ms + error, 300ms - error}, -error) {}
};

TEST(UndecidableDiscardTest, TrunkThatOpensBehindUnequalQueuesGetsTheProofOfASymmetricOne) {
  const QueuedTrunkTwin queued(0ms);
  const QueuedTrunkTwin symmetric(55ms);
  EXPECT_NEAR(to_milliseconds(queued.get_proven_age()), to_milliseconds(symmetric.get_proven_age()), 1);
  EXPECT_GE(symmetric.get_proven_age(), symmetric.get_true_age());
  EXPECT_LE(symmetric.get_proven_age(), symmetric.get_true_age() + 47ms);
}

}  // namespace
}  // namespace wovenline
