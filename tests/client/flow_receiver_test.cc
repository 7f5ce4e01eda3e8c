#include "client/flow_receiver.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "support/expected_failure.h"

namespace wovenline {
namespace {

constexpr Duration kStartTime{500'000h};

// The sender's clock equals the receiver's, and the proof costs 10 ms.
class FlowReceiverTest : public testing::Test {
 protected:
  FlowReceiverTest() { set_time(1s); }

  void set_time(Duration elapsed) { context.now = Instant{elapsed}; }

  void receive_packet(FlowReceiver& target, Duration send_time, uint16_t sequence, uint32_t epoch = 1) {
    PacketHeader header{.epoch = epoch, .sequence = sequence, .send_time_ms = static_cast<uint32_t>(send_time / 1ms)};
    header.translation.emplace().add_link(-10ms, {}, {});
    header.route = route;
    ByteVector body(1 + kSealTagSize);
    FlowCipher({}, 0, 1).seal_payload(header, send_time, ByteVector{42}, body);
    target.receive_packet({header, body});
  }

  bool is_delivered(Duration send_time, uint16_t sequence, uint32_t epoch = 1) {
    receive_packet(receiver, send_time, sequence, epoch);
    return receiver.pop_packet().has_value();
  }

  // Each packet takes delay, and must be delivered.
  void receive_audio(Duration start_time, Duration end_time, Duration delay) {
    for (Duration time = start_time; time <= end_time; time += 20ms) {
      set_time(time);
      ASSERT_TRUE(is_delivered(time - delay, next_sequence++));
    }
  }

  Route route;
  uint16_t next_sequence = 0;
  SeededEntropy entropy{1};
  Duration true_time = 1s;
  Duration discard_observer_duration{};
  CallContext context{
      .config = {.observe_discarded_packet = [this](Layer, Bytes) { true_time += discard_observer_duration; }},
      .entropy = entropy,
      .random = Random(1)};
  FlowReceiver receiver{context};
};

TEST_F(FlowReceiverTest, DeadlineIsCheckedAgainstTheLatestPossibleTime) {
  EXPECT_TRUE(is_delivered(615ms, 1));
  EXPECT_FALSE(is_delivered(605ms, 2));
  EXPECT_FALSE(is_delivered(1020ms, 3));
}

TEST_F(FlowReceiverTest, DeadlineIsCheckedAtTheHandoff) {
  receive_packet(receiver, 990ms, 1);
  set_time(1400ms);
  EXPECT_FALSE(receiver.pop_packet());
}

TEST_F(FlowReceiverTest, PacketsWaitForTheFirstExchangeAfterASuspensionAndAreAgedByItsError) {
  set_time(5s);
  context.clock.record_inactivity(Instant{1s}, context.now);
  EXPECT_FALSE(is_delivered(4700ms, 1));
  EXPECT_FALSE(is_delivered(4900ms, 2));
  context.clock.awaits_exchange = false;
  context.clock.record_move(context.now, {0ms, 200ms});
  EXPECT_EQ(receiver.pop_packet().value().sequence, 3);
  EXPECT_FALSE(receiver.pop_packet());
}

TEST_F(FlowReceiverTest, PacketThatShowsAStandstillRevokesThoseThatWaitedWithIt) {
  set_time(5s);
  for (uint16_t index = 0; index < 10; ++index) receive_packet(receiver, 4900ms + index * 20ms, index);
  EXPECT_FALSE(receiver.pop_packet());
}

// Packets take 280 ms, and the clock stands still for 240 ms, which contradicts no translation.
TEST_F(FlowReceiverTest, PacketsThatWaitedThroughAShortStandstillAreAgedByIt) {
  uint16_t sequence = 0;
  for (Duration time = 1s; time <= 2s; time += 20ms) {
    set_time(time);
    ASSERT_TRUE(is_delivered(time - 280ms, sequence++));
  }
  for (Duration send_time = 1740ms; send_time <= 1960ms; send_time += 20ms)
    receive_packet(receiver, send_time, sequence++);
  int delivered_count = 0;
  while (receiver.pop_packet()) ++delivered_count;
  // Those of 280 to 380 ms.
  EXPECT_EQ(delivered_count, 6);
  EXPECT_EQ(context.clock.suspicion_time, context.now);
}

TEST_F(FlowReceiverTest, StandstillIsExpectedToStayHiddenAfterAFasterRoute) {
  uint16_t sequence = 0;
  ASSERT_TRUE(is_delivered(980ms, sequence++));
  for (Duration time = 2s; time <= 3s; time += 20ms) {
    set_time(time);
    ASSERT_TRUE(is_delivered(time - 280ms, sequence++));
  }
  // The clock stands still for 240 ms, so six of these are late.
  for (Duration send_time = 2740ms; send_time <= 2960ms; send_time += 20ms)
    receive_packet(receiver, send_time, sequence++);
  int delivered_count = 0;
  while (receiver.pop_packet()) ++delivered_count;
  EXPECT_GE(delivered_count, 6);
  report_expected_failure(delivered_count > 6, "K1004: packets that waited through a standstill are delivered late");
}

TEST_F(FlowReceiverTest, FasterEarlierRouteHidesNoStandstill) {
  receive_audio(1s, 2s, 20ms);
  route = {1, 2};
  receive_audio(2280ms, 3s, 280ms);
  // The clock stands still for 240 ms, so six of these are late.
  for (Duration send_time = 2740ms; send_time <= 2960ms; send_time += 20ms)
    receive_packet(receiver, send_time, next_sequence++);
  int delivered_count = 0;
  while (receiver.pop_packet()) ++delivered_count;
  EXPECT_EQ(delivered_count, 6);
  report_expected_failure(delivered_count < 12, "K1123: a delay that falls at once gives these arrivals, all in time");
}

TEST_F(FlowReceiverTest, QueueThatDrainsOnANewRouteHoldsBackNoAudio) {
  receive_audio(1s, 2s, 20ms);
  route = {1, 2};
  for (Duration time = 2s, delay = 700ms; delay >= 100ms; time += 15ms, delay -= 5ms) {
    set_time(time + 700ms);
    EXPECT_EQ(is_delivered(time + 700ms - delay, next_sequence++), delay <= 385ms) << to_milliseconds(delay);
  }
  EXPECT_EQ(context.clock.suspicion_time, kDistantPast);
}

TEST_F(FlowReceiverTest, PacketsThatWaitedForAPausedRelayDoNotHoldBackLaterOnesOfTheirRoute) {
  receive_audio(1s, 3s, 20ms);
  route = {1, 2};
  EXPECT_FALSE(is_delivered(1800ms, next_sequence++));
  receive_audio(3700ms, 5s, 40ms);
}

TEST_F(FlowReceiverTest, ShorterRouteCountsAsAStandstillOnlyUntilTheNextExchange) {
  set_time(1s);
  EXPECT_FALSE(is_delivered(550ms, 1));
  set_time(2s);
  EXPECT_FALSE(is_delivered(1900ms, 2));
  context.clock.checked_time = context.now;
  set_time(2040ms);
  EXPECT_TRUE(is_delivered(1940ms, 3));
}

TEST_F(FlowReceiverTest, DiscardObserverDoesNotRunBetweenTheClockReadingAndAHandoff) {
  discard_observer_duration = 50ms;
  receive_packet(receiver, 590ms, 1);
  receive_packet(receiver, 620ms, 2);
  EXPECT_TRUE(receiver.pop_packet());
  EXPECT_EQ(true_time, 1s);
  EXPECT_FALSE(receiver.pop_packet());
  EXPECT_FALSE(receiver.pop_packet());
  EXPECT_EQ(true_time, 1050ms);
}

TEST_F(FlowReceiverTest, RestartedReceiverRefusesWhatItsPredecessorCouldHaveDelivered) {
  ASSERT_TRUE(is_delivered(990ms, 1));
  FlowReceiver restarted(context);
  set_time(1100ms);
  receive_packet(restarted, 990ms, 1);
  EXPECT_FALSE(restarted.pop_packet());
  receive_packet(restarted, 1050ms, 2);
  EXPECT_TRUE(restarted.pop_packet());
}

TEST_F(FlowReceiverTest, ReplayIsRefusedHoweverOftenTheSenderRestarts) {
  for (uint32_t epoch = 1; epoch <= 8; ++epoch) {
    set_time(1s + epoch * 30ms);
    EXPECT_TRUE(is_delivered(1s + epoch * 30ms, 7, epoch));
    for (uint32_t earlier = 1; earlier <= epoch; ++earlier) EXPECT_FALSE(is_delivered(1s + earlier * 30ms, 7, earlier));
  }
}

TEST_F(FlowReceiverTest, OnlyTheSameEpochContinuesTheSequenceNumbers) {
  ASSERT_TRUE(is_delivered(990ms, 7, 1));
  ASSERT_TRUE(is_delivered(991ms, 107, 5000));
  EXPECT_EQ(receiver.get_monitor().get_counts(context.now).expected_packets[0], 2);
  ASSERT_TRUE(is_delivered(992ms, 110, 5000));
  EXPECT_EQ(receiver.get_monitor().get_counts(context.now).expected_packets[0], 5);
}

TEST_F(FlowReceiverTest, PacketsOfAnotherInstanceAreNotComparedWithTheCurrentSequenceNumbers) {
  for (uint16_t sequence = 0; sequence < 100; ++sequence) {
    const Duration time = 1s + sequence * 20ms;
    set_time(time);
    if (sequence == 50) receive_packet(receiver, time - 30ms, 1000, 5000);
    receive_packet(receiver, time - 10ms, sequence);
    while (receiver.pop_packet()) continue;
  }
  const ReceptionCounts counts = receiver.get_monitor().get_counts(context.now);
  EXPECT_NEAR(counts.expected_packets[0], counts.on_time_packets[0], 1);
}

TEST_F(FlowReceiverTest, LossIsCountedAfterAnEarlierEpochArrivesOutOfOrder) {
  EXPECT_TRUE(is_delivered(990ms, 2, 2));
  EXPECT_TRUE(is_delivered(970ms, 1, 1));
  for (uint16_t sequence = 4; sequence < 200; sequence += 2) {
    set_time(1s + sequence * 20ms);
    EXPECT_TRUE(is_delivered(950ms + sequence * 20ms, sequence, 2));
  }
  EXPECT_TRUE(receiver.get_monitor().is_audio_degraded(context.now));
}

TEST(ReceptionMonitorTest, OneSlowFirstArrivalIsNoSlowPath) {
  ReceptionMonitor monitor(Instant{});
  monitor.select_instance(Instant{5s}, 1, Instant{});
  monitor.record_packet(Instant{5s}, Instant{4610ms}, Layer::kAudio, 1);
  EXPECT_FALSE(monitor.is_path_too_slow(Instant{5s}));
}

TEST(ReceptionMonitorTest, GapExpiresForAReceiverThatRequestsNoKeyFrames) {
  ReceptionMonitor monitor(Instant{});
  monitor.select_instance(Instant{}, 1, Instant{});
  for (uint16_t sequence = 1; sequence < 250; sequence += sequence == 50 ? 2 : 1) {
    const Instant now{sequence * 20ms};
    monitor.record_packet(now, now, Layer::kVideo0, sequence);
    monitor.record_delivery(now, {Layer::kVideo0, sequence, now, 1, {.starts_key_frame = sequence == 1}});
  }
  EXPECT_EQ(monitor.get_counts(Instant{5s}).video_freeze_ms, 0);
}

TEST(DuplicateFilterTest, AgreesWithASetAcrossWrapsReorderingAndOutages) {
  Random random(1);
  DuplicateFilter filter;
  std::set<int64_t> seen;
  int64_t newest_index = 65'000;
  for (int step = 0; step < 300'000; ++step) {
    newest_index += random.draw_chance(0.0001) ? random.draw_below(100'000) : random.draw_below(2);
    const int64_t index = newest_index - static_cast<int64_t>(random.draw_below(400));
    ASSERT_EQ(filter.accept_packet(index, kStartTime + index * 1ms), seen.insert(index).second) << index;
  }
}

// The peer starts at the same time.
ReceptionMonitor make_connected_monitor(Instant start_time) {
  ReceptionMonitor monitor(start_time);
  monitor.select_instance(start_time, 0, start_time);
  return monitor;
}

void deliver_packet(ReceptionMonitor& monitor, Instant now, Layer layer, uint16_t sequence) {
  monitor.record_delivery(now, {layer, sequence, now});
}

TEST(ReceptionMonitorTest, FiveLossesInFiveSecondsDegradeAndFourDoNot) {
  for (int loss_count : {4, 5}) {
    ReceptionMonitor monitor = make_connected_monitor(Instant{-1s});
    bool was_degraded = false;
    for (int index = 0; index < 1000; ++index) {
      const Instant now{index * 20ms};
      const auto sequence = static_cast<uint16_t>(65'400 + index);
      if (index % 45 != 10 || index / 45 >= loss_count) {
        monitor.record_packet(now, now, Layer::kAudio, sequence);
        deliver_packet(monitor, now, Layer::kAudio, sequence);
      }
      was_degraded = monitor.is_audio_degraded(now) || was_degraded;
    }
    EXPECT_EQ(was_degraded, loss_count == 5);
    EXPECT_FALSE(monitor.is_audio_degraded(Instant{20s}));
  }
}

struct AudioTrace {
  // The send time of each packet, and whether it was lost.
  std::map<Duration, bool> packets;
  std::set<Duration> degraded_times;
};

// Plays 60 s of audio and reports. With uses_dtx, talk spurts and pauses last 2 s on average.
AudioTrace play_lossy_audio(Random& random, Duration frame_duration, bool uses_dtx, double loss_fraction) {
  ReceptionMonitor monitor = make_connected_monitor(Instant{-1s});
  AudioTrace trace;
  uint16_t sequence = 65'000;
  bool is_talking = true;
  for (Duration time = 0s; time < 60s; time += 10ms) {
    const Instant now{time + 50ms};
    if (time % 250ms == 0s) monitor.record_packet(time == 0s ? Instant{} : now, Instant{time}, Layer::kAudio, sequence);
    if (uses_dtx && random.draw_chance(0.005)) is_talking = !is_talking;
    if (is_talking && time % frame_duration == 0s) {
      ++sequence;
      trace.packets[time] = random.draw_chance(loss_fraction);
      if (!trace.packets[time]) {
        monitor.record_packet(now, Instant{time}, Layer::kAudio, sequence);
        deliver_packet(monitor, now, Layer::kAudio, sequence);
      }
    }
    if (time % 50ms == 0s && monitor.is_audio_degraded(now)) trace.degraded_times.insert(now.time_since_epoch());
  }
  return trace;
}

double compute_loss_fraction(const AudioTrace& trace, Duration start, Duration end) {
  const auto first = trace.packets.lower_bound(start);
  const auto last = trace.packets.lower_bound(end);
  return std::count_if(first, last, [](const auto& packet) { return packet.second; }) /
         std::max<double>(std::distance(first, last), 1);
}

TEST(ReceptionMonitorTest, EveryWindowUnder98PercentIsReportedAtAnyFrameDurationAndWithDtx) {
  Random random(1);
  int bad_window_count = 0;
  for (int run_index = 0; run_index < 100; ++run_index) {
    const Duration frame_duration = std::array{10ms, 20ms, 40ms, 60ms, 120ms}[run_index % 5];
    const AudioTrace trace = play_lossy_audio(random, frame_duration, run_index % 2 == 0, 0.012);
    for (Duration start = 0s; start < 54s; start += 130ms) {
      if (compute_loss_fraction(trace, start, start + 5s) <= 0.02) continue;
      ++bad_window_count;
      ASSERT_NE(trace.degraded_times.lower_bound(start), trace.degraded_times.upper_bound(start + 6s))
          << "run " << run_index << ", window at " << to_seconds(start) << " s";
    }
  }
  EXPECT_GT(bad_window_count, 1000);
}

TEST(ReceptionMonitorTest, ShortFramesAreNotDegradedByLossUnderOnePercent) {
  Random random(1);
  EXPECT_TRUE(play_lossy_audio(random, 10ms, false, 0.005).degraded_times.empty());
}

TEST(ReceptionMonitorTest, LossIsNoticedAfterAnOutageThatWrapsTheSequenceNumber) {
  for (const int outage_packet_count : {40'000, 70'000}) {
    ReceptionMonitor monitor = make_connected_monitor(Instant{-1s});
    const int end_index = outage_packet_count + 1000;
    for (int index = 0; index <= end_index; index += index == 300 ? outage_packet_count : 1) {
      if (index > 300 && index % 10 == 1) continue;
      if (index % 12 == 0)
        monitor.record_report(Instant{index * 20ms}, Instant{index * 20ms},
                              {.sent_counts = {static_cast<uint32_t>(index)}});
      monitor.record_packet(Instant{index * 20ms}, Instant{index * 20ms}, Layer::kAudio, index);
      deliver_packet(monitor, Instant{index * 20ms}, Layer::kAudio, index);
    }
    EXPECT_TRUE(monitor.is_audio_degraded(Instant{end_index * 20ms}));
    EXPECT_EQ(monitor.get_counts(Instant{end_index * 20ms}).expected_packets[0], end_index + 1);
  }
}

TEST(ReceptionMonitorTest, LostLastVideoPacketIsAFreezeOnlyIfTheCallGoesOn) {
  for (const Duration end_time : {2100ms, 3000ms}) {
    ReceptionMonitor monitor = make_connected_monitor(Instant{});
    for (uint16_t sequence = 0; sequence < 250; ++sequence) {
      const Instant now{sequence * 20ms};
      if (sequence < 100) deliver_packet(monitor, now, Layer::kVideo0, sequence);
      monitor.record_report(now, now,
                            {.rates_kbit_s = {64, 300}, .sent_counts = {0, std::min<uint32_t>(sequence, 100)}});
      monitor.set_call_ended(now, now >= Instant{end_time});
    }
    EXPECT_EQ(monitor.get_counts(Instant{5s}).video_freeze_count, end_time > 2500ms ? 1 : 0);
  }
}

TEST(ReceptionMonitorTest, CountsLossesOnlyWithinTheSequenceNumbersOfOneInstance) {
  for (const uint16_t next_sequence : {125, 9000, 50}) {
    ReceptionMonitor monitor = make_connected_monitor(Instant{-1s});
    monitor.record_packet(Instant{}, Instant{}, Layer::kAudio, 100);
    monitor.select_instance(Instant{500ms}, next_sequence - 125, Instant{-1s});
    monitor.record_packet(Instant{500ms}, Instant{500ms}, Layer::kAudio, next_sequence);
    EXPECT_EQ(monitor.is_audio_degraded(Instant{1s}), next_sequence == 125) << next_sequence;
  }
}

TEST(ReceptionMonitorTest, LossesInTheFirstSecondOfARestartedPeerDoNotDegrade) {
  for (const Duration outage_end : {800ms, 1200ms}) {
    ReceptionMonitor monitor(Instant{-10s});
    monitor.select_instance(Instant{}, 0, Instant{});
    bool was_degraded = false;
    for (uint16_t sequence = 0; sequence < 200; ++sequence) {
      const Instant now{sequence * 20ms};
      if (sequence == 0 || now >= Instant{outage_end}) {
        monitor.record_packet(now, now, Layer::kAudio, sequence);
        deliver_packet(monitor, now, Layer::kAudio, sequence);
      }
      was_degraded = monitor.is_audio_degraded(now) || was_degraded;
    }
    EXPECT_EQ(was_degraded, outage_end > 1s);
  }
}

// Delivers the audio that a peer with peer_start sends from first_time to 4 s, except at lost_times. Returns whether
// the monitor was ever degraded.
bool play_audio(ReceptionMonitor& monitor, Duration peer_start, Duration first_time,
                const std::set<Duration>& lost_times = {}) {
  bool was_degraded = false;
  monitor.select_instance(Instant{first_time}, 0, Instant{peer_start});
  monitor.record_report(Instant{first_time}, Instant{first_time},
                        {.sent_counts = {static_cast<uint32_t>((first_time - peer_start) / 20ms)}});
  for (Duration time = first_time; time < 4s; time += 20ms) {
    const auto sequence = static_cast<uint16_t>((time - peer_start) / 20ms);
    if (!lost_times.contains(time)) {
      monitor.record_packet(Instant{time}, Instant{time}, Layer::kAudio, sequence);
      deliver_packet(monitor, Instant{time}, Layer::kAudio, sequence);
    }
    was_degraded = monitor.is_audio_degraded(Instant{time}) || was_degraded;
  }
  return was_degraded;
}

TEST(ReceptionMonitorTest, AudioBetweenTheSetUpAndTheFirstContactCountsAsLost) {
  for (const Duration first_time : {1000ms, 1060ms}) {
    ReceptionMonitor monitor(Instant{});
    EXPECT_EQ(play_audio(monitor, 0s, first_time, {2s, 3s}), first_time > 1s);
  }
}

TEST(ReceptionMonitorTest, PeerThatStartsSlightlyLaterSharesTheSetUpTime) {
  ReceptionMonitor monitor(Instant{});
  EXPECT_TRUE(play_audio(monitor, 400ms, 600ms, {1100ms, 1120ms, 1140ms, 1160ms, 1180ms, 1200ms}));
}

TEST(ReceptionMonitorTest, StatisticsCountThePacketsBeforeALateFirstContact) {
  ReceptionMonitor monitor(Instant{});
  EXPECT_TRUE(play_audio(monitor, 0s, 2s));
  EXPECT_EQ(monitor.get_counts(Instant{4s}).on_time_packets[0], 100);
  EXPECT_NEAR(monitor.get_counts(Instant{4s}).expected_packets[0], 150, 2);
}

TEST(ReceptionMonitorTest, PeerThatJoinsLateHasLostNothing) {
  ReceptionMonitor monitor(Instant{});
  EXPECT_FALSE(play_audio(monitor, 1800ms, 2s));
  EXPECT_EQ(monitor.get_counts(Instant{4s}).expected_packets[0], 100);
}

TEST_F(FlowReceiverTest, PacketsBeforeTheFirstSequenceNumberDoNotHideLaterLoss) {
  for (const uint16_t sequence : {5, 1, 2, 3, 4, 6, 10}) ASSERT_TRUE(is_delivered(900ms + sequence * 1ms, sequence));
  ClientStatistics statistics;
  receiver.fill_statistics(statistics);
  EXPECT_EQ(statistics.expected_packets[0], 10);
}

TEST(ReceptionMonitorTest, BacklogThatIsDroppedAfterAReportIsAGap) {
  ReceptionMonitor monitor = make_connected_monitor(Instant{});
  for (int index = 0; index <= 250; index += index == 100 ? 150 : 1) {
    const Instant now{index * 20ms};
    if (index == 250) monitor.record_packet(now - 1ms, now - 1ms, Layer::kAudio, 100);
    monitor.record_packet(now, now, Layer::kAudio, index);
    deliver_packet(monitor, now, Layer::kAudio, index);
  }
  EXPECT_NEAR(monitor.get_counts(Instant{5s}).longest_audio_gap_ms, 3000, 20);
}

}  // namespace
}  // namespace wovenline
