// A host that is short of CPU delays the probes of its relay at random, as a queue in each direction would.
#include "clock/clock_network.h"

namespace wovenline {
namespace {

class BusyHostTest : public ClockNetworkTest {
 protected:
  void set_jitter(Duration jitter) {
    for (size_t index = 0; index < hosts.size(); index += 2) set_link(index, index + 1, {60ms, 60ms, jitter});
  }
  size_t count_conditions(ClockCondition condition) const {
    return std::ranges::count(hosts, condition, [](const Host& host) { return host.clocks->get_snapshot().condition; });
  }
};

TEST_F(BusyHostTest, PeriodsOfSchedulingDelaysAreNotTakenForAFalseClock) {
  add_hosts(100);
  size_t contradicted_count = 0;
  size_t disputed_count = 0;
  for (int period = 0; period < 10; ++period) {
    set_jitter(0ms);
    run_for(14s);
    disputed_count += hosts.size() - count_conditions(ClockCondition::kHealthy);
    set_jitter(25ms);
    for (int second = 0; second < 10; ++second) {
      run_for(1s);
      contradicted_count += count_conditions(ClockCondition::kContradicted);
    }
  }
  EXPECT_EQ(contradicted_count, 0);
  EXPECT_EQ(disputed_count, 0);
}

TEST_F(BusyHostTest, StandstillThatALongerRouteHidesIsNamedOnceItLasts) {
  add_hosts(2);
  set_jitter(0ms);
  run_for(10s);
  set_link(0, 1, {260ms});
  run_for(10s);
  freeze_host(1, 100ms);
  run_for(8s);
  EXPECT_EQ(get_condition(1), ClockCondition::kContradicted);
}

}  // namespace
}  // namespace wovenline
