// The loss that operators see on a trunk without audio.
#include <gtest/gtest.h>

#include "memory_mesh.h"
#include "relay/loss_window.h"

namespace wovenline {
namespace {

TEST(IdleTrunkLossTest, EndsWithTheFault) {
  MemoryMesh mesh({{}, {}});
  mesh.run_for(3s);
  const auto get_loss_fraction = [&] {
    return mesh.get_relay(1).build_load_report().links.at(0).get_displayed_loss_fraction();
  };
  const Instant loss_end_time = mesh.get_time() + 40s;
  int datagram_count = 0;
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
    return mesh.get_time() > loss_end_time || datagram.source != mesh.get_address(1) || ++datagram_count % 7 != 0;
  };
  mesh.run_for(40s);
  ASSERT_GT(get_loss_fraction(), 0.05);
  mesh.run_for(15s);
  EXPECT_EQ(get_loss_fraction(), 0);
}

TEST(IdleTrunkLossTest, BusyPeriodHasNoWeightAfterTheWindow) {
  const Instant start_time{100s};
  LossWindow window(start_time);
  EXPECT_DOUBLE_EQ(window.update_loss_fraction(start_time + 1s, 9000, 1000), 0.1);
  for (int second = 1; second < 10; ++second)
    EXPECT_LT(window.update_loss_fraction(start_time + 1s + second * 1s, 9000 + 3 * second, 1000 + second), 0.11);
  EXPECT_DOUBLE_EQ(window.update_loss_fraction(start_time + 11s, 9030, 1010), 0.25);
}

TEST(IdleTrunkLossTest, NewTrunkWithAFewDeliveredDatagramsHasNoKnownLoss) {
  const Instant start_time{100s};
  LossWindow window(start_time);
  window.update_loss_fraction(start_time + 1s, 2, 0);
  EXPECT_FALSE(window.has_enough_samples());
  window.update_loss_fraction(start_time + 2s, 3, 9);
  EXPECT_TRUE(window.has_enough_samples());
}

}  // namespace
}  // namespace wovenline
