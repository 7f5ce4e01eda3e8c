#include "relay/source_port_selector.h"

#include <gtest/gtest.h>

#include "common/random.h"

namespace wovenline {
namespace {

struct TrialResult {
  std::optional<uint8_t> port_index;
  int probe_count = 0;
};

// The lane uses port index 0 for up to a minute.
TrialResult run_trials(const std::array<double, SourcePortSelector::kPortCount>& loss_fractions) {
  SourcePortSelector selector(0);
  Random random(1);
  TrialResult result;
  for (Instant now{10s}; now < Instant{70s} && !result.port_index; now += 100ms) {
    const std::optional<uint8_t> port_index = selector.poll_probe(now, loss_fractions[0], 40ms);
    if (!port_index) continue;
    ++result.probe_count;
    if (!random.draw_chance(loss_fractions[*port_index]) && selector.record_reply(now + 40ms, *port_index))
      result.port_index = port_index;
  }
  return result;
}

TEST(SourcePortSelectorTest, SkipsBlockedAndLossyPorts) { EXPECT_EQ(run_trials({0.45, 1, 0.45, 0}).port_index, 3); }

TEST(SourcePortSelectorTest, RepairableLossStartsNoTrial) { EXPECT_EQ(run_trials({0.15, 0, 0, 0}).probe_count, 0); }

TEST(SourcePortSelectorTest, LossOfAllPortsMovesNothingAndCostsFewProbes) {
  const TrialResult result = run_trials({0.45, 0.45, 0.45, 0.45});
  EXPECT_FALSE(result.port_index);
  EXPECT_LT(result.probe_count, 60);
}

}  // namespace
}  // namespace wovenline
