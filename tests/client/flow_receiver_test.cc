#include "client/flow_receiver.h"

#include <gtest/gtest.h>

#include <set>

namespace wovenline {
namespace {

constexpr MeshTime kStartTime{500'000h};

// The receiver's clock bound is 10 ms wide on each side.
class FlowReceiverTest : public testing::Test {
 protected:
  FlowReceiverTest() { set_time(1s); }

  void set_time(Duration elapsed) {
    context.now = Instant{elapsed};
    context.clock.add_sample({kUnnamedTimeScale,
                              context.now - 20ms,
                              {kStartTime + elapsed - 10ms, kStartTime + elapsed - 10ms},
                              context.now});
  }

  void receive_packet(FlowReceiver& target, Duration send_time, uint16_t sequence, uint32_t epoch = 1) {
    const PacketHeader header{.epoch = epoch,
                              .sequence = sequence,
                              .send_time_ms = static_cast<uint16_t>(to_whole_milliseconds(kStartTime + send_time))};
    ByteVector body(1 + kSealTagSize);
    FlowCipher({}, 0, 1).seal_payload(header, kStartTime + send_time, ByteVector{42}, body);
    target.receive_packet({header, body});
  }

  bool is_delivered(Duration send_time, uint16_t sequence, uint32_t epoch = 1) {
    receive_packet(receiver, send_time, sequence, epoch);
    return receiver.pop_packet().has_value();
  }

  SeededEntropy entropy{1};
  CallContext context{.entropy = entropy, .random = Random(1)};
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

TEST(ReceptionMonitorTest, FiveLossesInFiveSecondsDegradeAndFourDoNot) {
  for (int loss_count : {4, 5}) {
    ReceptionMonitor monitor(Instant{-1s});
    bool was_degraded = false;
    for (int index = 0; index < 1000; ++index) {
      const Instant now{index * 20ms};
      const auto sequence = static_cast<uint16_t>(65'400 + index);
      if (index % 45 != 10 || index / 45 >= loss_count) {
        monitor.record_sent(now, now, Layer::kAudio, sequence);
        monitor.record_delivered(now, Layer::kAudio, sequence);
      }
      was_degraded = monitor.is_audio_degraded(now) || was_degraded;
    }
    EXPECT_EQ(was_degraded, loss_count == 5);
    EXPECT_FALSE(monitor.is_audio_degraded(Instant{20s}));
  }
}

TEST(ReceptionMonitorTest, CountsLossesAcrossAnEpochOnlyIfTheSequenceContinues) {
  for (const uint16_t next_sequence : {125, 9000, 50}) {
    ReceptionMonitor monitor(Instant{-1s});
    monitor.record_sent(Instant{}, Instant{}, Layer::kAudio, 100);
    monitor.start_epoch();
    monitor.record_sent(Instant{500ms}, Instant{500ms}, Layer::kAudio, next_sequence);
    EXPECT_EQ(monitor.is_audio_degraded(Instant{1s}), next_sequence == 125) << next_sequence;
  }
}

TEST(ReceptionMonitorTest, LossesInTheFirstSecondOfARestartedPeerDoNotDegrade) {
  for (const Duration outage_end : {800ms, 1200ms}) {
    ReceptionMonitor monitor(Instant{-10s});
    monitor.record_peer_uptime(Instant{10ms}, 1);
    bool was_degraded = false;
    for (uint16_t sequence = 0; sequence < 200; ++sequence) {
      const Instant now{sequence * 20ms};
      if (sequence == 0 || now >= Instant{outage_end}) {
        monitor.record_sent(now, now, Layer::kAudio, sequence);
        monitor.record_delivered(now, Layer::kAudio, sequence);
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
  monitor.record_peer_uptime(Instant{first_time},
                             std::min<int64_t>((first_time - peer_start) / kUptimeUnit, UINT8_MAX));
  for (Duration time = first_time; time < 4s; time += 20ms) {
    const auto sequence = static_cast<uint16_t>(time / 20ms);
    if (!lost_times.contains(time)) {
      monitor.record_sent(Instant{time}, Instant{time}, Layer::kAudio, sequence);
      monitor.record_delivered(Instant{time}, Layer::kAudio, sequence);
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
  EXPECT_EQ(monitor.get_counts().on_time_packets[0], 100);
  EXPECT_NEAR(monitor.get_counts().expected_packets[0], 150, 2);
}

TEST(ReceptionMonitorTest, PeerThatJoinsLateHasLostNothing) {
  ReceptionMonitor monitor(Instant{});
  EXPECT_FALSE(play_audio(monitor, 1800ms, 2s));
  EXPECT_EQ(monitor.get_counts().expected_packets[0], 100);
}

}  // namespace
}  // namespace wovenline
