#include "client/peer_tracker.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

TEST(PeerTrackerTest, NewestReportIsChosenBySequenceNumberEvenIfItsSendTimeGoesBack) {
  SeededEntropy entropy{1};
  CallContext context{.entropy = entropy, .random = Random(1)};
  PeerTracker peer(context);
  const auto receive_report = [&](uint16_t sequence, Duration send_time) {
    return peer.record_arrival({.stream = Stream::kReport, .epoch = 1, .sequence = sequence},
                               {kMeshScale, send_time, context.now, PeerReport{}});
  };
  EXPECT_TRUE(receive_report(65'535, 10ms));
  EXPECT_TRUE(receive_report(1, 9ms));
  EXPECT_FALSE(receive_report(0, 10ms));
  context.now += 3h;
  EXPECT_TRUE(receive_report(43'200, 3h));
}

TEST(PeerTrackerTest, LaterLocationEndsOnlyTheCloseOfAnUnheardInstance) {
  for (const uint32_t closed_epoch : {1, 5000}) {
    SeededEntropy entropy{1};
    CallContext context{.entropy = entropy, .random = Random(1)};
    PeerTracker peer(context);
    peer.record_arrival({.stream = Stream::kReport, .epoch = 1}, {kMeshScale, 1s, context.now, PeerReport{}});
    context.now += 1s;
    peer.record_location({.uptime_ms = 2000, .hang_up = HangUp{}, .instance_id = closed_epoch});
    ASSERT_TRUE(peer.get_report().closed);
    context.now += 1s;
    peer.record_location({.instance_id = 9000});
    EXPECT_EQ(peer.get_report().closed, closed_epoch == 1);
  }
}

TEST(PeerTrackerTest, AudioLossIsDetectedAfterAnOutageOfOverHalfTheSequenceRange) {
  SeededEntropy entropy{1};
  CallContext context{.entropy = entropy, .random = Random(1)};
  PeerTracker peer(context);
  uint16_t sequence = 0;
  const auto receive_audio = [&](int advance) {
    sequence += advance;
    context.now += advance * 20ms;
    peer.record_arrival({.stream = Stream::kAudio, .epoch = 1, .sequence = sequence}, {kMeshScale, 0s, context.now});
  };
  receive_audio(1);
  receive_audio(40'000);
  for (int index = 0; index < 40; ++index) receive_audio(1);
  EXPECT_FALSE(peer.is_audio_lossy());
  for (int index = 0; index < 20; ++index) receive_audio(2);
  EXPECT_TRUE(peer.is_audio_lossy());
}

}  // namespace
}  // namespace wovenline
