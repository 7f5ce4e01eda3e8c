// The observations from which a caller decides that a relay does not carry its call.
#include <gmock/gmock.h>

#include "client/echo_monitor.h"
#include "client/ingress_table.h"
#include "client/link_quality.h"
#include "wire/peer_report.h"

namespace wovenline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr RelayId kPrimary = 1;
constexpr RelayId kStandby = 2;

TEST(EchoMonitorTest, TwoAnswersWithoutAnEchoMarkABlackHoleUntilItForwards) {
  EchoMonitor monitor;
  monitor.start_check(7);
  EXPECT_TRUE(monitor.record_answer(7));
  EXPECT_FALSE(monitor.is_black_hole());
  EXPECT_FALSE(monitor.record_answer(8));
  EXPECT_TRUE(monitor.is_black_hole());
  monitor.record_forwarding(Instant{1s});
  EXPECT_FALSE(monitor.is_black_hole());
  EXPECT_FALSE(monitor.is_checking());
}

TEST(EchoMonitorTest, AnswersToHeartbeatsWithoutAProbeAndRepeatedAnswersDoNotCount) {
  EchoMonitor monitor;
  monitor.record_answer(5);
  monitor.start_check(7);
  for (const uint32_t sequence : {0, 6}) monitor.record_answer(sequence);
  EXPECT_FALSE(monitor.is_echo_missing());
  monitor.record_answer(7);
  monitor.record_answer(7);
  EXPECT_FALSE(monitor.is_black_hole());
}

TEST(IngressTableTest, PrimaryThatLacksAReportIsNotHeardUntilItCatchesUp) {
  IngressTable table;
  table.record_arrival(Instant{50ms}, kPrimary, Instant{0ms}, false);
  table.record_arrival(Instant{150ms}, kStandby, Instant{100ms}, true);
  EXPECT_THAT(table.list_delivering_relays(Instant{290ms}, kPrimary), ElementsAre(kPrimary, kStandby));
  EXPECT_THAT(table.list_delivering_relays(Instant{310ms}, kPrimary), ElementsAre(kStandby));
  table.record_arrival(Instant{320ms}, kPrimary, Instant{260ms}, false);
  EXPECT_THAT(table.list_delivering_relays(Instant{320ms}, kPrimary), ElementsAre(kPrimary, kStandby));
  EXPECT_THAT(table.list_delivering_relays(Instant{730ms}, kPrimary), IsEmpty());
}

TEST(IngressTableTest, AudioThatArrivesOnlyThroughAFasterStandbyIsNoEvidenceAgainstThePrimary) {
  IngressTable table;
  table.record_arrival(Instant{80ms}, kPrimary, Instant{0ms}, true);
  for (Instant time{40ms}; time < Instant{300ms}; time += 20ms)
    table.record_arrival(time + 50ms, kStandby, time, false);
  EXPECT_THAT(table.list_delivering_relays(Instant{340ms}, kPrimary), ElementsAre(kPrimary, kStandby));
}

TEST(IngressTableTest, ListsThePrimaryAndTheTwoFastestOfManyRelays) {
  IngressTable table;
  for (RelayId relay = 9; relay >= kPrimary; --relay)
    table.record_arrival(Instant{200ms - relay * 10ms}, relay, Instant{0ms}, true);
  EXPECT_THAT(table.list_delivering_relays(Instant{200ms}, kPrimary), ElementsAre(kPrimary, 9, 8));
}

TEST(LinkQualityTest, LongPathIsNotCongestedButAQueueOrLossIs) {
  LinkQuality quality;
  quality.record_measurement(Instant{}, 250ms, 0.02);
  EXPECT_FALSE(quality.is_congested());
  EXPECT_FALSE(quality.exceeds_max_cost());
  quality.record_measurement(Instant{}, 250ms, 0.2);
  EXPECT_TRUE(quality.is_congested());
  EXPECT_TRUE(quality.exceeds_max_cost());
  quality.record_measurement(Instant{}, 350ms, 0);
  EXPECT_TRUE(quality.is_congested());
}

TEST(LinkQualityTest, LinkThatWasDialledThroughAQueueDoesNotDisproveIt) {
  LinkQuality primary;
  primary.record_measurement(Instant{}, 100ms, 0);
  primary.record_measurement(Instant{}, 300ms, 0);
  LinkQuality standby;
  standby.record_measurement(Instant{}, 290ms, 0);
  EXPECT_FALSE(standby.avoids_queue_of(primary));
  standby.record_measurement(Instant{}, 110ms, 0);
  EXPECT_TRUE(standby.avoids_queue_of(primary));
}

TEST(LinkQualityTest, DelayThatLastsTwentySecondsIsALongerPath) {
  LinkQuality quality;
  quality.record_measurement(Instant{}, 10ms, 0);
  for (Instant time{1s}; time <= Instant{20s}; time += 1s) {
    quality.record_measurement(time, 90ms, 0);
    EXPECT_EQ(quality.has_queue(), time < Instant{20s});
  }
}

TEST(LinkQualityTest, DistantLinkDisprovesAQueueByAnUndelayedHeartbeatAfterItsStart) {
  LinkQuality primary;
  primary.record_measurement(Instant{}, 70ms, 0);
  primary.record_measurement(Instant{2s}, 150ms, 0);
  LinkQuality standby;
  standby.record_measurement(Instant{}, 120ms, 0);
  standby.record_heartbeat(Instant{1500ms}, Instant{1620ms});
  EXPECT_FALSE(standby.avoids_queue_of(primary));
  standby.record_heartbeat(Instant{2s}, Instant{2200ms});
  EXPECT_FALSE(standby.avoids_queue_of(primary));
  standby.record_heartbeat(Instant{3s}, Instant{3125ms});
  EXPECT_TRUE(standby.avoids_queue_of(primary));
}

TEST(AudioWindowTest, TracksMissingPacketsAcrossTheWrapOfSequenceNumbers) {
  AudioWindow window{.newest_sequence = 65'534};
  EXPECT_TRUE(window.advance_to(1));
  EXPECT_FALSE(window.advance_to(0));
  window.mark_received(0);
  EXPECT_FALSE(window.is_missing(65'534));
  EXPECT_TRUE(window.is_missing(65'535));
  EXPECT_FALSE(window.is_missing(0));
  EXPECT_TRUE(window.is_missing(1));
  EXPECT_TRUE(window.is_missing(2));
  EXPECT_TRUE(window.advance_to(1000));
  EXPECT_EQ(window.missing_mask, UINT32_MAX);
}

}  // namespace
}  // namespace wovenline
