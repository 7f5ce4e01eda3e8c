#include "link/chain_helpers.h"

namespace wovenline {
namespace {

TEST(AudioRateChangeTest, SpeechAtALoweredRateStillMeasuresTheCapacity) {
  LinkChain chain(make_single_hop("delay_ms = 20", LinkKind::kAccess));
  const auto send_audio = [&](size_t size) {
    for (int packet_index = 0; packet_index < 250; ++packet_index) {
      chain.send_message(kAudioPriority, size);
      chain.run_for(20ms);
    }
  };
  send_audio(640);
  send_audio(100);
  chain.set_conditions("capacity_mbit_s = 0.05\nqueue_ms = 500");
  send_audio(100);
  EXPECT_TRUE(chain.get_link().get_statistics().capacity);
}

}  // namespace
}  // namespace wovenline
