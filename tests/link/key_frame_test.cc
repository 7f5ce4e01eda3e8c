// Large key frames on a caller's link of constant capacity.
#include <fmt/format.h>

#include "link/chain_helpers.h"
#include "link/rate/access/access_policy.h"

namespace wovenline {
namespace {

constexpr DataRate kVideoRate = DataRate::from_kbit_s(1000);
constexpr Duration kFrameInterval = 33ms;

// Sends three frames of 200 KB, 12 s apart, in a call that is admitted at kVideoRate.
void send_key_frames(LinkChain& chain) {
  dynamic_cast<AccessPolicy&>(chain.get_link().get_policy()).set_video_demand(kVideoRate);
  chain.add_calls(1, {500});
  for (int frame_index = 0; frame_index < 3; ++frame_index) {
    chain.run_for(12s);
    for (int packet_index = 0; packet_index < 180; ++packet_index) chain.send_message(kVideoPriority, 1150);
  }
  run_and_drain(chain, 2s);
}

TEST(KeyFrameTest, FrameBeyondTheCapacityLeavesAudioOnTime) {
  LinkChain chain(make_single_hop("delay_ms = 10\ncapacity_mbit_s = 3\nqueue_ms = 600", LinkKind::kAccess));
  send_key_frames(chain);
  EXPECT_EQ(get_on_time_percent(chain, Layer::kAudio), 100);
  EXPECT_LT(chain.count_deliveries(Layer::kAudio).get_latency_quantile(0.9999), 250ms);
}

TEST(KeyFrameTest, FrameArrivesWholeOnAFastLink) {
  for (const int delay_ms : {10, 100}) {
    LinkChain chain(make_single_hop(fmt::format("delay_ms = {}", delay_ms), LinkKind::kAccess));
    send_key_frames(chain);
    EXPECT_EQ(get_on_time_percent(chain, Layer::kVideo0), 100) << delay_ms;
    EXPECT_LT(chain.count_deliveries(Layer::kVideo0).get_latency_quantile(0.9999), 140ms + 2ms * delay_ms);
  }
}

TEST(KeyFrameTest, PacingFitsTheTimeThatALongPathLeaves) {
  LinkChain chain({.hops = {{"delay_ms = 70", LinkKind::kAccess}}, .deadline = 150ms});
  send_key_frames(chain);
  EXPECT_EQ(get_on_time_percent(chain, Layer::kVideo0), 100);
}

// Offers frames at rate_share of kVideoRate. Returns the time until the layer is shed, or duration.
Duration offer_frames(LayerShedder& shedder, Instant& now, double rate_share, Duration duration) {
  for (Duration elapsed{}; elapsed < duration; elapsed += kFrameInterval) {
    shedder.record_offered_bytes(Layer::kVideo0, (kVideoRate * rate_share).get_bytes_in(kFrameInterval));
    shedder.update_backlogs(now += kFrameInterval, kVideoRate);
    if (shedder.get_layer_count() == 1) return elapsed;
  }
  return duration;
}

TEST(KeyFrameTest, BacklogThatDrainsShedsNoLayer) {
  LayerShedder shedder;
  Instant now{1s};
  for (int frame_index = 0; frame_index < 3; ++frame_index) {
    EXPECT_EQ(offer_frames(shedder, now, 0.8, 4s), 4s);
    shedder.record_offered_bytes(Layer::kVideo0, kVideoRate.get_bytes_in(600ms));
  }
}

TEST(KeyFrameTest, BacklogThatGrowsShedsItsLayer) {
  for (const auto& [rate_share, max_delay] : {std::pair{1.2, 3000ms}, {3.0, 500ms}, {10.0, 150ms}}) {
    LayerShedder shedder;
    Instant now{1s};
    EXPECT_LT(offer_frames(shedder, now, rate_share, 10s), max_delay) << rate_share;
  }
}

}  // namespace
}  // namespace wovenline
