// The estimator alone, against a model of one lane without a queue.
#include "link/rate/capacity_estimator.h"

#include <gtest/gtest.h>

#include "common/random.h"

namespace wovenline {
namespace {

constexpr int kSeedCount = 400;
constexpr DataRate kAudioRate = DataRate::from_mbit_s(1.5);
// With the copies that pacing ends.
constexpr DataRate kUnpacedRate = DataRate::from_mbit_s(4);

bool finds_capacity(uint64_t seed, double loss_fraction, DataRate policed_rate) {
  Random random(seed);
  CapacityEstimator estimator;
  LanePool pool;
  for (Instant now{10s}; now < Instant{14s}; now += kTrunkReportInterval) {
    const DataRate send_rate = estimator.get_send_rate() > DataRate() ? kAudioRate : kUnpacedRate;
    const auto duration_us = static_cast<uint32_t>(kTrunkReportInterval.count());
    DeliverySample sample{.send_duration_us = duration_us, .arrival_duration_us = duration_us};
    for (; sample.delivered_bytes + sample.lost_bytes < send_rate.get_bytes_in(kTrunkReportInterval);
         ++sample.datagram_count) {
      const bool arrives = random.draw_chance((1 - loss_fraction) * std::min(policed_rate / send_rate, 1.0));
      (arrives ? sample.delivered_bytes : sample.lost_bytes) += random.draw_chance(0.25) ? 1200 : 220;
    }
    pool.add_report(now, 1, {.samples = {sample}});
    estimator.update_estimate(now, pool, {kAudioRate, kUnpacedRate, 20ms});
    if (estimator.get_capacity() > DataRate()) return true;
  }
  return false;
}

int count_found_capacities(double loss_fraction, DataRate policed_rate) {
  int count = 0;
  for (int seed = 1; seed <= kSeedCount; ++seed) count += finds_capacity(seed, loss_fraction, policed_rate) ? 1 : 0;
  return count;
}

TEST(CapacityEstimatorTest, HeavyRandomLossIsNoBottleneck) {
  EXPECT_LE(count_found_capacities(0.3, kUnpacedRate), kSeedCount / 200);
}

TEST(CapacityEstimatorTest, PolicerIsFoundBesideRandomLoss) {
  for (const double loss_fraction : {0.0, 0.15})
    EXPECT_GE(count_found_capacities(loss_fraction, kUnpacedRate * 0.65), kSeedCount * 95 / 100) << loss_fraction;
}

void report_delivery(Instant now, LanePool& pool, DataRate send_rate, DataRate delivered_rate,
                     Duration queue_delay = {}) {
  const auto duration_us = static_cast<uint32_t>(kTrunkReportInterval.count());
  const auto count_bytes = [](DataRate rate) { return static_cast<uint32_t>(rate.get_bytes_in(kTrunkReportInterval)); };
  const DeliverySample sample{.send_duration_us = duration_us,
                              .arrival_duration_us = duration_us,
                              .datagram_count = count_bytes(send_rate) / 400,
                              .delivered_bytes = count_bytes(delivered_rate),
                              .lost_bytes = count_bytes(send_rate - delivered_rate),
                              .queue_delay = queue_delay};
  pool.add_report(now, 1, {.samples = {sample}});
}

// The path loses 80% until the estimator has taken that for random. The lanes then send copies.
DataRate find_capacity_after_severe_loss(DataRate policed_rate, double later_loss_fraction) {
  CapacityEstimator estimator;
  LanePool pool;
  estimator.adopt_capacity(Instant{10s}, kAudioRate * 2);
  for (Instant now{10s}; now < Instant{14s}; now += kTrunkReportInterval) {
    const bool has_verdict = estimator.get_lossy_path_time() != kDistantPast;
    if (has_verdict && estimator.get_capacity() > DataRate()) break;
    const DataRate send_rate = kAudioRate * (has_verdict && !estimator.is_backing_off() ? 7 : 1.5);
    report_delivery(now, pool, send_rate,
                    std::min(send_rate * (has_verdict ? 1 - later_loss_fraction : 0.2), policed_rate));
    estimator.update_estimate(now, pool, {kAudioRate, kUnpacedRate, 80ms});
  }
  EXPECT_NE(estimator.get_lossy_path_time(), kDistantPast);
  return estimator.get_capacity();
}

TEST(CapacityEstimatorTest, OverflowThatWasTakenForSevereLossIsTestedAgain) {
  EXPECT_NEAR(find_capacity_after_severe_loss(kAudioRate * 1.2, 0) / kAudioRate, 1.35, 0.2);
}

TEST(CapacityEstimatorTest, SevereRandomLossPassesItsSecondTest) {
  EXPECT_EQ(find_capacity_after_severe_loss(kAudioRate * 10, 0.8), DataRate());
}

TEST(CapacityEstimatorTest, SevereRandomLossWithoutAKnownBottleneckIsTestedOnce) {
  CapacityEstimator estimator;
  LanePool pool;
  for (Instant now{10s}; now < Instant{14s}; now += kTrunkReportInterval) {
    const bool has_verdict = estimator.get_lossy_path_time() != kDistantPast;
    // A backoff interrupts the copies of audio, and may find a false bottleneck.
    ASSERT_FALSE(has_verdict && estimator.is_backing_off());
    const DataRate send_rate = kAudioRate * (has_verdict ? 7 : 1.5);
    report_delivery(now, pool, send_rate, send_rate * 0.2);
    estimator.update_estimate(now, pool, {kAudioRate, kUnpacedRate, 80ms});
  }
  EXPECT_NE(estimator.get_lossy_path_time(), kDistantPast);
}

TEST(CapacityEstimatorTest, CapacityRisesToWhatArrivesWithoutAProbe) {
  CapacityEstimator estimator;
  LanePool pool;
  estimator.adopt_capacity(Instant{10s}, kAudioRate * 0.5);
  for (Instant now{10s}; now < Instant{10200ms}; now += kTrunkReportInterval) {
    report_delivery(now, pool, kAudioRate, kAudioRate);
    estimator.update_estimate(now, pool, {kAudioRate, kUnpacedRate, 80ms});
  }
  EXPECT_NEAR(estimator.get_capacity() / kAudioRate, 1, 0.01);
}

}  // namespace
}  // namespace wovenline
