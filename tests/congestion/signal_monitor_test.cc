#include "link/congestion/signal_monitor.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

constexpr Duration kRoundTripTime = 60ms;

// Datagrams of 800 bytes, 150 a second.
DeliverySpan make_thin_span(double datagram_count, double loss_fraction) {
  const double lost_count = datagram_count * loss_fraction;
  const Duration duration = from_seconds(datagram_count / 150);
  return {.feedback_count = 10,
          .delivered_count = datagram_count - lost_count,
          .lost_count = lost_count,
          .delivered_bytes = 800 * (datagram_count - lost_count),
          .lost_bytes = 800 * lost_count,
          .send_duration = duration,
          .arrival_duration = duration};
}

bool starts_backoff(const DeliverySpan& span) {
  return SignalMonitor(LinkKind::kTrunk).screen_signal(Instant(), span, kRoundTripTime);
}

TEST(SignalMonitorTest, ObservesLossThatExceedsTheUntestedLossByChance) {
  EXPECT_FALSE(starts_backoff(make_thin_span(64, 0.28)));
  EXPECT_TRUE(starts_backoff(make_thin_span(100, 0.38)));
  EXPECT_TRUE(starts_backoff(make_thin_span(300, 0.28)));
  EXPECT_FALSE(starts_backoff(make_thin_span(300, 0.2)));
}

TEST(SignalMonitorTest, LongSpanFarBelowTheCarriedRateIsOutdated) {
  const SignalMonitor monitor(LinkKind::kTrunk);
  const DeliverySpan long_span = make_thin_span(300, 0.3);
  EXPECT_TRUE(monitor.is_outdated(long_span, long_span.get_send_rate() * 5));
  EXPECT_FALSE(monitor.is_outdated(long_span, long_span.get_send_rate()));
  // Video that waits for acknowledgements lowers the rate of a short span.
  EXPECT_FALSE(monitor.is_outdated(make_thin_span(30, 0.6), long_span.get_send_rate() * 5));
}

}  // namespace
}  // namespace wovenline
