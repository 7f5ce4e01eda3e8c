#include "link/congestion/size_bias.h"

#include <gtest/gtest.h>

#include "common/random.h"

namespace wovenline {
namespace {

// Adds 10 ms of four datagrams whose size is 200 or 1400 bytes, and which are lost with the chance for their size.
void add_span(SizeBias& bias, Random& random, double small_loss_fraction, double large_loss_fraction) {
  DeliverySpan span{.feedback_count = 1, .send_duration = 10ms, .arrival_duration = 10ms};
  // As in a video frame, the datagrams of a span tend to have the same size.
  const double large_chance = random.draw_chance(0.5) ? 0.9 : 0.1;
  for (int index = 0; index < 4; ++index) {
    const bool is_large = random.draw_chance(large_chance);
    const bool is_lost = random.draw_chance(is_large ? large_loss_fraction : small_loss_fraction);
    ++(is_lost ? span.lost_count : span.delivered_count);
    const double size = is_large ? 1400 : 200;
    (is_lost ? span.lost_bytes : span.delivered_bytes) += size;
    span.squared_bytes += size * size;
  }
  bias.add_sample(span);
}

TEST(SizeBiasTest, DetectsBottleneckDespiteRandomLoss) {
  SizeBias bias;
  Random random(1);
  for (int index = 0; index < 40; ++index) add_span(bias, random, 0.15, 0.7);
  EXPECT_GT(bias.get_score(), 3);
}

TEST(SizeBiasTest, IgnoresIndependentLossAndOutages) {
  for (const bool has_outages : {false, true}) {
    SizeBias bias;
    Random random(2);
    for (int index = 0; index < 6000; ++index) {
      const double outage_loss_fraction = random.draw_chance(0.3) ? 1 : 0;
      const double loss_fraction = has_outages ? outage_loss_fraction : 0.3;
      add_span(bias, random, loss_fraction, loss_fraction);
      ASSERT_LT(bias.get_score(), 4) << "has_outages " << has_outages << ", span " << index;
    }
  }
}

}  // namespace
}  // namespace wovenline
