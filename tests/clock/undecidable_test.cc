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

}  // namespace
}  // namespace wovenline
