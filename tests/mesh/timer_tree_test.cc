#include "relay/timer_tree.h"

#include <gtest/gtest.h>

#include <utility>

#include "common/random.h"

namespace wovenline {
namespace {

TEST(TimerTreeTest, AgreesWithAnArray) {
  Random random(1);
  TimerTree tree;
  std::vector<Instant> timeouts(100, kNever);
  for (size_t step = 0; step < 10'000; ++step) {
    const size_t slot_index = random.draw_below(1 + step / 100);
    timeouts[slot_index] = random.draw_chance(0.1) ? kNever : Instant(random.draw_duration(0us, 50us));
    tree.set_timeout(slot_index, timeouts[slot_index]);
    const Instant expected = std::ranges::min(timeouts);
    ASSERT_EQ(tree.get_next_timeout(), expected);
    if (expected == kNever || random.draw_chance(0.7)) continue;
    ASSERT_EQ(std::exchange(timeouts[tree.pop_earliest_slot()], kNever), expected);
  }
}

}  // namespace
}  // namespace wovenline
