#include "clock/standstill_detector.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

class StandstillDetectorTest : public testing::Test {
 protected:
  // Each caller's packets arrive with that delay, by the two clocks.
  void receive_packets(Duration duration, const std::array<Duration, 2>& delays) {
    for (const Instant end_time = now + duration; now < end_time; now += 20ms) {
      for (size_t index = 0; index < delays.size(); ++index) {
        const auto send_time_ms = static_cast<uint32_t>((now - delays.at(index)).time_since_epoch() / 1ms);
        if (const auto gain = monitors_.at(index).add_packet(now, send_time_ms)) detector_.record_arrival(now, *gain);
      }
    }
  }
  Duration get_cover(Instant open_time) const {
    std::optional<ClockTranslation> translation(std::in_place);
    detector_.cover_translation(now, open_time, translation);
    return Instant{} - translation.value().get_proven_send_time(0, Instant{});
  }

  Instant now{1h};

 private:
  std::array<ArrivalMonitor, 2> monitors_;
  StandstillDetector detector_;
};

TEST_F(StandstillDetectorTest, NewLinkIsCoveredUntilTheEarlierOffsetsHaveExpired) {
  receive_packets(3s, {440ms, 30ms});
  const Instant standstill_time = now;
  receive_packets(40ms, {240ms, -170ms});
  EXPECT_NEAR(to_milliseconds(get_cover(now)), 201, 1);
  EXPECT_EQ(get_cover(standstill_time - 2s), 0ms);
  receive_packets(kExchangeLifetime - 100ms, {240ms, -170ms});
  EXPECT_GE(get_cover(standstill_time), 200ms);
  receive_packets(200ms, {240ms, -170ms});
  EXPECT_EQ(get_cover(standstill_time), 0ms);
}

TEST_F(StandstillDetectorTest, QueueOfOneCallerAndABacklogAtTheStartAreNoStandstill) {
  receive_packets(300ms, {440ms, 330ms});
  receive_packets(3s, {240ms, 30ms});
  receive_packets(200ms, {40ms, 30ms});
  EXPECT_EQ(get_cover(now), 0ms);
}

}  // namespace
}  // namespace wovenline
