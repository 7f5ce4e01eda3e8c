// The estimator alone, against a model of one lane without a queue.
#include "link/rate/trunk/capacity_estimator.h"

#include <gtest/gtest.h>

#include "common/random.h"
#include "support/expected_failure.h"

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

// Two trunks deliver kAudioRate. From 11 s on, other traffic leaves them a quarter of that behind a queue.
DataRate estimate_displaced_capacity(bool follows_outage) {
  CapacityEstimator estimator;
  LanePool pool;
  for (Instant now{10s}; now < Instant{11800ms}; now += kTrunkReportInterval) {
    const bool is_congested = now >= Instant{11s};
    const uint32_t lost_bytes = is_congested ? 1758 : 0;
    const auto duration_us = static_cast<uint32_t>(kTrunkReportInterval.count());
    const DeliverySample sample{.send_duration_us = duration_us,
                                .arrival_duration_us = duration_us,
                                .datagram_count = 10,
                                .delivered_bytes = 2344 - lost_bytes,
                                .lost_bytes = lost_bytes,
                                .queue_delay = is_congested ? 90ms : 0ms};
    for (const LaneId lane : {1 << 8, 2 << 8}) pool.add_report(now, lane, {.samples = {sample}});
    estimator.update_estimate(now, pool, {kAudioRate, kAudioRate, 80ms, follows_outage && is_congested});
  }
  return estimator.get_capacity();
}

TEST(CapacityEstimatorTest, CapacityFoundAfterAnOutageIsAtLeastTheRateBeforeIt) {
  EXPECT_NEAR(estimate_displaced_capacity(/*follows_outage=*/false) / kAudioRate, 0.25, 0.05);
  EXPECT_NEAR(estimate_displaced_capacity(/*follows_outage=*/true) / kAudioRate, 1, 0.05);
}

TEST(CapacityEstimatorTest, SingleFastReportsAfterAnOutageDoNotRaiseTheCapacity) {
  CapacityEstimator estimator;
  LanePool pool;
  estimator.adopt_capacity(Instant{10s}, kAudioRate);
  const DataRate capacity = estimator.get_capacity();
  for (Instant now{10s}; now < Instant{11s}; now += kTrunkReportInterval) {
    const DataRate rate = kAudioRate * (now.time_since_epoch() % 200ms == 175ms ? 2 : 0.5);
    report_delivery(now, pool, rate, rate);
    estimator.update_estimate(now, pool, {kAudioRate * 0.5, kAudioRate * 0.5, 80ms, /*follows_outage=*/true});
  }
  EXPECT_NEAR(estimator.get_capacity() / capacity, 1, 0.05);
}

// K1084. The flows have left a collapsed link, whose capacity was underestimated by a third.
TEST(CapacityEstimatorTest, ProbeOfAVacatedBottleneckKeepsItsLimitUntilTheDisplacedFlowsFit) {
  for (const bool has_recovered : {false, true}) {
    CapacityEstimator estimator;
    LanePool pool;
    const DataRate displaced_rate = kAudioRate * 20;
    const DataRate link_rate = has_recovered ? displaced_rate * 2 : kAudioRate * 1.5;
    estimator.adopt_capacity(Instant{10s}, kAudioRate);
    bool was_unlimited = false;
    for (Instant now{10s}; now < Instant{16s} && !was_unlimited; now += kTrunkReportInterval) {
      const DataRate send_rate = estimator.is_probing() ? estimator.get_send_rate() : kAudioRate * 0.2;
      report_delivery(now, pool, send_rate, std::min(send_rate, link_rate));
      estimator.update_estimate(now, pool, {{}, now < Instant{10100ms} ? displaced_rate : kAudioRate * 0.2, 80ms});
      was_unlimited = estimator.get_capacity() == DataRate();
    }
    EXPECT_EQ(was_unlimited, has_recovered);
  }
}

// K1080. Three lanes lose 25% in an overflow, and second_loss_percent 2 s later. A fourth loses nothing in the second,
// and shares the first if has_shared_loss. Returns whether that lane is exempt at the end.
bool is_lossless_lane_exempt(bool has_shared_loss, uint32_t second_loss_percent = 25) {
  LanePool pool;
  for (Instant now{10s}; now < Instant{12900ms}; now += kTrunkReportInterval) {
    const bool is_first_overflow = now < Instant{10500ms};
    for (LaneId lane = 0; lane < 4; ++lane) {
      const bool has_loss = is_first_overflow ? lane > 0 || has_shared_loss : lane > 0 && now >= Instant{12500ms};
      const auto duration_us = static_cast<uint32_t>(kTrunkReportInterval.count());
      const uint32_t loss_percent = is_first_overflow ? 25 : second_loss_percent;
      const uint32_t lost_bytes = has_loss ? 40 * loss_percent : 0;
      const DeliverySample sample{.send_duration_us = duration_us,
                                  .arrival_duration_us = duration_us,
                                  .datagram_count = 8,
                                  .delivered_bytes = 4000 - lost_bytes,
                                  .lost_bytes = lost_bytes};
      pool.add_report(now, lane << 8, {.samples = {sample}});
    }
    pool.update_exemptions(now);
  }
  return pool.list_lanes().front().is_exempt;
}

TEST(LanePoolTest, LaneThatHasSharedAnOverflowIsNotExemptedByOneWindowWithoutLoss) {
  EXPECT_FALSE(is_lossless_lane_exempt(/*has_shared_loss=*/true));
  EXPECT_TRUE(is_lossless_lane_exempt(/*has_shared_loss=*/false));
}

TEST(LanePoolTest, LaneThatHasSharedAnOverflowIsExemptFromALaterFaultOfTheOthers) {
  EXPECT_TRUE(is_lossless_lane_exempt(/*has_shared_loss=*/true, /*second_loss_percent=*/40));
}

// The share of seeds on which a backoff starts within 16 reports of a change of the delay. get_delay maps the number
// of reports since that change.
double measure_backoff_share(const std::function<Duration(int)>& get_delay) {
  constexpr int kRunCount = 50;
  int backoff_count = 0;
  for (int seed = 1; seed <= kRunCount; ++seed) {
    Random random(seed);
    CapacityEstimator estimator;
    LanePool pool;
    Instant now{10s};
    for (int index = -40; index < 16 && !estimator.is_backing_off(); ++index, now += kTrunkReportInterval) {
      // The rates of single reports vary, as video frames and batches do.
      const DataRate rate = DataRate::from_mbit_s(7) * (0.7 + 0.6 * random.draw_fraction());
      report_delivery(now, pool, rate, rate, get_delay(std::max(index, 0)));
      estimator.update_estimate(now, pool, {kAudioRate, DataRate::from_mbit_s(9), 70ms});
    }
    backoff_count += estimator.is_backing_off() ? 1 : 0;
  }
  return static_cast<double>(backoff_count) / kRunCount;
}

// K1085
TEST(CapacityEstimatorTest, SlowlyGrowingQueueIsExpectedToPassForLongerPaths) {
  const double share = measure_backoff_share([](int index) { return index * 3ms; });
  report_expected_failure(share < 1, "a backoff starts on a share of " + std::to_string(share) + " of the seeds");
  EXPECT_EQ(measure_backoff_share([](int index) { return index * 20ms; }), 1);
  EXPECT_EQ(measure_backoff_share([](int index) { return std::min(index, 2) * 30ms; }), 0);
}

struct SevereLossResult {
  DataRate capacity;
  // After the verdict.
  DataRate max_capacity;
  int paced_update_count = 0;
};

// The path loses 80% until the estimator has taken that for random. Unpaced lanes then send copies.
SevereLossResult run_severe_loss(DataRate known_capacity, DataRate policed_rate, double later_loss_fraction) {
  CapacityEstimator estimator;
  LanePool pool;
  estimator.adopt_capacity(Instant{10s}, known_capacity);
  SevereLossResult result;
  bool has_verdict = false;
  for (Instant now{10s}; now < Instant{14s}; now += kTrunkReportInterval) {
    const bool is_paced = estimator.get_send_rate() > DataRate();
    has_verdict = has_verdict || (!is_paced && estimator.get_path_loss() > 0.7);
    const DataRate send_rate = std::max(kAudioRate * (has_verdict && !is_paced ? 7 : 1.5), estimator.get_send_rate());
    report_delivery(now, pool, send_rate,
                    std::min(send_rate * (has_verdict ? 1 - later_loss_fraction : 0.2), policed_rate));
    estimator.update_estimate(now, pool, {kAudioRate, kUnpacedRate, 80ms});
    if (has_verdict) result.max_capacity = std::max(result.max_capacity, estimator.get_capacity());
    result.paced_update_count += is_paced && has_verdict ? 1 : 0;
  }
  EXPECT_TRUE(has_verdict);
  result.capacity = estimator.get_capacity();
  return result;
}

TEST(CapacityEstimatorTest, OverflowThatWasTakenForSevereLossIsTestedAgain) {
  EXPECT_NEAR(run_severe_loss(kAudioRate * 2, kAudioRate * 1.2, 0).capacity / kAudioRate, 1.35, 0.2);
}

TEST(CapacityEstimatorTest, SevereRandomLossPassesItsSecondTest) {
  EXPECT_EQ(run_severe_loss(kAudioRate * 2, kAudioRate * 10, 0.8).max_capacity, DataRate());
}

// Pacing interrupts the copies of audio.
TEST(CapacityEstimatorTest, SevereRandomLossWithoutAKnownBottleneckIsTestedOnce) {
  EXPECT_EQ(run_severe_loss({}, kAudioRate * 10, 0.8).paced_update_count, 0);
}

TEST(LanePoolTest, LaneWhoseFlowsHaveLeftOffersNoMedia) {
  LanePool pool;
  pool.add_report(Instant{10s}, 1, {.offered_rates = {{0, kAudioRate}}});
  pool.add_report(Instant{10100ms}, 1, {.offered_rates = PriorityRateMeter().list_rates()});
  EXPECT_EQ(pool.sum_load().offered.get_rate_below(kNoPriorityLimit), DataRate());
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
