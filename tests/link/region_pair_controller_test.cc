// The controller alone, against a model of one lane whose bottleneck has no queue.
#include "link/rate/trunk/region_pair_controller.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

constexpr DataRate kCapacity = DataRate::from_mbit_s(10);

class RegionPairControllerTest : public testing::Test {
 protected:
  // audio_rate is spread evenly over the ranks of established calls. The lane sends what is admitted, with its repair.
  void run_for(Duration duration, DataRate audio_rate, double loss_fraction) {
    for (const Instant end_time = now_ + duration; now_ < end_time; now_ += kTrunkReportInterval) {
      const DataRate media_cost = audio_rate * (get_admitted_share() * get_repair_cost_factor(loss_fraction));
      const DataRate send_rate = allocation_.is_probing ? std::max(media_cost, allocation_.send_rate) : media_cost;
      const DataRate delivered_rate = std::min(send_rate, kCapacity) * (1 - loss_fraction);
      const auto duration_us = static_cast<uint32_t>(kTrunkReportInterval.count());
      const DeliverySample sample{.send_duration_us = duration_us,
                                  .arrival_duration_us = duration_us,
                                  .datagram_count = count_bytes(send_rate) / 400,
                                  .delivered_bytes = count_bytes(delivered_rate),
                                  .lost_bytes = count_bytes(send_rate - delivered_rate)};
      TrunkReport report{.samples = {sample},
                         .round_trip_time = 40ms,
                         .demand = media_cost,
                         .overhead = media_cost * 0.25,
                         .known_capacity = kCapacity};
      for (uint8_t bin = 0; bin < kEstablishedAudioLimit; ++bin)
        report.offered_rates.push_back({bin, audio_rate * (1.0 / kEstablishedAudioLimit)});
      controller_.add_report(now_, 1, report);
      allocation_ = controller_.update_allocation(now_);
    }
  }

  double get_admitted_share() const { return std::min(1.0 * allocation_.priority_limit / kEstablishedAudioLimit, 1.0); }
  const TrunkAllocation& get_allocation() const { return allocation_; }

 private:
  static uint32_t count_bytes(DataRate rate) { return static_cast<uint32_t>(rate.get_bytes_in(kTrunkReportInterval)); }

  Instant now_{100s};
  RegionPairController controller_;
  TrunkAllocation allocation_;
};

// K1200. With that margin, the audio and its repair take at most 80% of the capacity.
TEST_F(RegionPairControllerTest, ShedAudioLeavesNoSecondMarginAtSevereLoss) {
  constexpr double kLossFraction = 0.4;
  run_for(3s, kCapacity * 0.3, kLossFraction);
  run_for(10s, kCapacity, kLossFraction);
  ASSERT_NEAR(get_allocation().get_path_loss(), kLossFraction, 0.05);
  const DataRate media_cost =
      kCapacity * (get_admitted_share() * get_repair_cost_factor(get_allocation().get_path_loss()));
  EXPECT_NEAR(media_cost / get_allocation().capacity, 0.9, 0.05);
}

// K723. The audio takes more of the capacity than a restoration admits, and less than the link has carried.
TEST_F(RegionPairControllerTest, AudioThatTheLinkHasCarriedReturnsAfterATransientOverload) {
  constexpr DataRate kAudioRate = kCapacity * 0.93;
  run_for(5s, kAudioRate, 0);
  run_for(700ms, kAudioRate * 1.5, 0);
  ASSERT_LT(get_admitted_share(), 1);
  run_for(200ms, kAudioRate, 0);
  EXPECT_EQ(get_admitted_share(), 1);
}

TEST_F(RegionPairControllerTest, AudioReturnsWithAMarginAfterALastingOverload) {
  constexpr DataRate kAudioRate = kCapacity * 0.93;
  run_for(5s, kAudioRate, 0);
  run_for(6s, kAudioRate * 1.5, 0);
  run_for(200ms, kAudioRate, 0);
  EXPECT_LT(get_admitted_share(), 1);
}

}  // namespace
}  // namespace wovenline
