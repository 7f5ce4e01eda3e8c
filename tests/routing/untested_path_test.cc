// The choice between a detour that has answered a probe and a shorter one that has not.
#include <gtest/gtest.h>

#include "routing/flow_splitter.h"

namespace wovenline {
namespace {

// The tested detour is 30 ms longer than untested_delay_ms.
bool selects_tested_path(float untested_delay_ms) {
  const Instant now{1000s};
  std::vector<CandidatePath> paths(2);
  paths[0].choice.route = {1, 3, 2};
  paths[0].metrics = {.usable = true, .delay_ms = untested_delay_ms, .cost = untested_delay_ms};
  paths[1].choice.route = {1, 4, 2};
  paths[1].metrics = {.usable = true, .delay_ms = untested_delay_ms + 30, .cost = untested_delay_ms + 30};
  paths[1].probes.record_answer(now, now - 400ms, kNoPriorityLimit);
  SlotTable slots(paths, false, now, 1);
  return FlowSplitter(paths, slots, 1).place_flow(now, 0) == 1;
}

TEST(UntestedPathTest, ShortTestedPathIsPreferred) { EXPECT_TRUE(selects_tested_path(20)); }

TEST(UntestedPathTest, LongPathIsNotLengthenedForAProbeResult) { EXPECT_FALSE(selects_tested_path(130)); }

}  // namespace
}  // namespace wovenline
