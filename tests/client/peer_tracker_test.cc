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
                               {kMeshScale, MeshTime{send_time}, context.now, PeerReport{}});
  };
  EXPECT_TRUE(receive_report(65'535, 10ms));
  EXPECT_TRUE(receive_report(1, 9ms));
  EXPECT_FALSE(receive_report(0, 10ms));
  context.now += 3h;
  EXPECT_TRUE(receive_report(43'200, 3h));
}

}  // namespace
}  // namespace wovenline
