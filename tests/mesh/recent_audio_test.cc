#include "relay/callers/recent_audio.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

TEST(RecentAudioTest, RefusesACopyButNotTheSameSequenceNumberOneCycleLater) {
  RecentAudio recent_audio;
  const PacketHeader header{.epoch = 1, .sequence = 100};
  EXPECT_TRUE(recent_audio.record_packet(Instant{}, header));
  EXPECT_FALSE(recent_audio.record_packet(Instant{kDeliveryDeadline}, header));
  EXPECT_TRUE(recent_audio.record_packet(Instant{65'536 * 20ms}, header));
}

}  // namespace
}  // namespace wovenline
