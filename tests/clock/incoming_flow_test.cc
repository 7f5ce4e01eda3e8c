#include "flow/incoming_flow.h"

#include <gtest/gtest.h>

#include "flow/outgoing_flow.h"

namespace wovenline {
namespace {

// The sender's clock equals the local one. Returns the proven age.
std::optional<Duration> prove_age(FlowClock& clock, Duration now, Duration true_age, std::optional<Duration> cost,
                                  const Route& route = {1}) {
  PacketHeader header{.route = route};
  const Duration sender_time = stamp_packet(Instant{}, Instant{now - true_age}, header);
  if (cost) header.translation.emplace().add_link(-*cost, {}, {});
  const std::optional<Instant> send_time = clock.prove_send_time(Instant{now}, header, sender_time);
  if (!send_time) return std::nullopt;
  return std::chrono::floor<std::chrono::milliseconds>(Instant{now} - *send_time);
}

TEST(FlowClockTest, BestBoundServesOtherRoutesAndUnmeasuredLinksLessDrift) {
  FlowClock clock;
  EXPECT_EQ(prove_age(clock, 1s, 100ms, std::nullopt), std::nullopt);
  EXPECT_EQ(prove_age(clock, 2s, 100ms, 40ms), 140ms);
  EXPECT_EQ(prove_age(clock, 3s, 200ms, 300ms, {2}), 240ms);
  EXPECT_EQ(prove_age(clock, 102s, 200ms, std::nullopt), 260ms);
}

TEST(FlowClockTest, RouteCanWithdrawOnlyARecentBound) {
  FlowClock clock;
  EXPECT_EQ(prove_age(clock, 1s, 100ms, -60ms), 40ms);
  EXPECT_EQ(prove_age(clock, 1200ms, 100ms, 40ms), 140ms);
  EXPECT_EQ(prove_age(clock, 6s, 100ms, 300ms), 140ms);
}

TEST(FlowClockTest, ImprovementsDoNotPostponeTheConfirmationOfAnEarlierBound) {
  FlowClock clock;
  for (Duration now = 1s; now < 6s; now += 100ms) prove_age(clock, now, 100ms, 60ms - now / 1s * 3ms);
  EXPECT_LE(prove_age(clock, 6s, 100ms, 300ms), 158ms);
}

// As from a sender of release 0.3.0, which does not announce a jump of its clock.
TEST(FlowClockTest, StaleTranslationsDoNotLowerTheAgeThatLimitsTheRetainedBound) {
  FlowClock clock;
  for (Duration now = 1s; now < 10s; now += 20ms) prove_age(clock, now, 275ms, 40ms);
  for (Duration now = 12s; now < 12500ms; now += 20ms) prove_age(clock, now, 125ms, 40ms);
  for (Duration now = 12500ms; now < 20s; now += 20ms) prove_age(clock, now, 125ms, 190ms);
  EXPECT_GE(prove_age(clock, 20s, 325ms, 190ms), 514ms);
}

TEST(FlowClockTest, BoundDoesNotServeAPacketWithAnEarlierStamp) {
  FlowClock clock;
  EXPECT_EQ(prove_age(clock, 1s, 100ms, 40ms), 140ms);
  EXPECT_EQ(prove_age(clock, 1s, 120ms, std::nullopt), std::nullopt);
}

TEST(FlowClockTest, TranslationThatTheArrivalContradictsProvesNothing) {
  FlowClock clock;
  EXPECT_EQ(prove_age(clock, 1s, 100ms, -101ms), std::nullopt);
}

TEST(FlowClockTest, PacketThatWaitedForHoursIsNotTakenForANewOne) {
  for (int bit_index = 14; bit_index < 28; ++bit_index) {
    FlowClock clock;
    const Duration age = (1 << bit_index) * 1ms + 50ms;
    EXPECT_GE(prove_age(clock, 100h, age, 0ms).value_or(age), age);
  }
}

std::optional<Duration> open_sealed_packet(IncomingFlow& flow, Duration sender_time, Bytes extension = {}) {
  const FlowCipher cipher({}, 1, 0);
  PacketHeader header{.has_extension = !extension.empty()};
  stamp_packet(Instant{}, Instant{sender_time}, header);
  SealedBodyBuffer buffer;
  const Bytes sealed_body = seal_packet(cipher, header, sender_time, ByteVector{42}, buffer);
  ByteVector body(extension.begin(), extension.end());
  body.insert(body.end(), sealed_body.begin(), sealed_body.end());
  ByteVector payload;
  return flow.open_packet(cipher, {header, body}, payload);
}

TEST(IncomingFlowTest, SenderTimeContinuesAcrossTheWrapOfItsField) {
  constexpr Duration kWrapTime = (int64_t{1} << 32) * 1ms;
  IncomingFlow flow;
  for (const Duration time : {3 * kWrapTime - 20ms, 3 * kWrapTime + 20ms, 3 * kWrapTime - 10ms})
    EXPECT_EQ(open_sealed_packet(flow, time), time);
  EXPECT_EQ(open_sealed_packet(flow, 2 * kWrapTime + 40ms), std::nullopt);
}

TEST(IncomingFlowTest, ExtensionOfALaterReleaseIsSkipped) {
  IncomingFlow flow;
  EXPECT_EQ(open_sealed_packet(flow, 1s, ByteVector{2, 8, 1}), 1s);
  EXPECT_EQ(open_sealed_packet(flow, 1s, ByteVector{200, 8, 1}), std::nullopt);
}

}  // namespace
}  // namespace wovenline
