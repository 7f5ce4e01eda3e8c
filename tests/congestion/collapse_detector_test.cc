#include "link/congestion/collapse_detector.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

// A video frame of full datagrams.
DeliverySpan make_span(double delivered_count, double lost_count) {
  return {.feedback_count = 1,
          .delivered_count = delivered_count,
          .lost_count = lost_count,
          .delivered_bytes = 1200 * delivered_count,
          .lost_bytes = 1200 * lost_count,
          .send_duration = 33ms,
          .arrival_duration = 33ms};
}

TEST(CollapseDetectorTest, SignalsAfterTwoFramesThatAPolicerDrops) {
  CollapseDetector detector;
  detector.add_sample(make_span(1, 7), /*has_queue=*/false);
  EXPECT_FALSE(detector.has_signal());
  detector.add_sample(make_span(1, 7), /*has_queue=*/false);
  EXPECT_TRUE(detector.has_signal());
}

TEST(CollapseDetectorTest, IgnoresOneOutageOfAnyLength) {
  CollapseDetector detector;
  DeliverySpan span = make_span(1, 100);
  span.send_duration = 400ms;
  detector.add_sample(span, /*has_queue=*/false);
  EXPECT_FALSE(detector.has_signal());
}

TEST(CollapseDetectorTest, NeedsMoreEvidenceAfterRecurringOutages) {
  CollapseDetector detector;
  for (int index = 0; index < 10; ++index) {
    detector.add_sample(make_span(1, 7), /*has_queue=*/false);
    detector.add_sample(make_span(8, 0), /*has_queue=*/false);
  }
  for (int index = 0; index < 2; ++index) detector.add_sample(make_span(1, 7), /*has_queue=*/false);
  EXPECT_FALSE(detector.has_signal());
  for (int index = 0; index < 2; ++index) detector.add_sample(make_span(1, 7), /*has_queue=*/false);
  EXPECT_TRUE(detector.has_signal());
}

}  // namespace
}  // namespace wovenline
