#include <gmock/gmock.h>

#include "client/audio_gap_meter.h"
#include "mesh/memory_mesh.h"
#include "support/expected_failure.h"

namespace wovenline {
namespace {

class CallStatisticsTest : public testing::Test {
 protected:
  MemoryMesh::Caller& add_sender(const LayerRates& rates = MemoryMesh::kDefaultRates) {
    return mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1}, 24h, rates));
  }

  void cut_off_receivers_region() {
    mesh.filter = [this](const MemoryMesh::Datagram& datagram) {
      const std::array region{receiver.address, mesh.get_address(1)};
      return std::ranges::count(region, datagram.source) == std::ranges::count(region, datagram.destination);
    };
  }

  // Its datagrams wait in its socket.
  void suspend_receiver(Duration duration) {
    mesh.filter = [this, end_time = mesh.get_time() + duration](MemoryMesh::Datagram& datagram) {
      if (datagram.destination == receiver.address) datagram.arrival_time = std::max(datagram.arrival_time, end_time);
      return true;
    };
    std::unique_ptr<Client> client = std::move(receiver.client);
    mesh.run_for(duration);
    receiver.client = std::move(client);
  }

  ReceptionCounts close_receiver() {
    Relay& primary = mesh.get_relay(receiver.client->get_statistics().primary_relay);
    mesh.close_caller(receiver);
    mesh.run_for(100ms);
    return primary.build_load_report().ended_calls.back().counts;
  }

  MemoryMesh mesh{{{}, {}}};
  MemoryMesh::Caller& receiver = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}));
};

TEST_F(CallStatisticsTest, CallerIsDegradedAtItsRelayOnlyOnceThePeerHasJoined) {
  mesh.run_for(5s);
  EXPECT_EQ(mesh.get_relay(1).get_status().degraded_caller_count, 0);
  MemoryMesh::Caller& sender = add_sender();
  mesh.run_for(3s);
  sender.client.reset();
  mesh.run_for(2s);
  const RelayId primary = receiver.client->get_statistics().primary_relay;
  EXPECT_EQ(mesh.get_relay(primary).get_status().degraded_caller_count, 1);
}

TEST_F(CallStatisticsTest, CutBeforeThePeerJoinsIsNoLoss) {
  cut_off_receivers_region();
  mesh.run_for(12s);
  mesh.filter = [](const MemoryMesh::Datagram&) { return true; };
  mesh.run_for(15s);
  add_sender();
  mesh.run_for(10s);
  const ReceptionCounts counts = close_receiver();
  EXPECT_GT(counts.on_time_packets[0], 450);
  EXPECT_EQ(counts.expected_packets, counts.on_time_packets);
  EXPECT_EQ(counts.bad_window_count, 0);
  EXPECT_LT(counts.longest_audio_gap_ms, 100);
}

TEST_F(CallStatisticsTest, OutageAtTheStartOfThePeerIsCounted) {
  MemoryMesh::Caller& sender = add_sender();
  sender.payload_sizes = {120, 300};
  mesh.block_address(sender.address, 12s);
  mesh.run_for(10s);
  const ReceptionCounts counts = close_receiver();
  // The first second is not counted.
  for (const size_t layer : {0, 1}) EXPECT_NEAR(counts.expected_packets[layer], 1050, 25);
  EXPECT_NEAR(counts.longest_audio_gap_ms, 11'500, 600);
  EXPECT_EQ(counts.bad_window_count, 3);
  // K1180.
  EXPECT_EQ(counts.video_freeze_count, 1);
  EXPECT_NEAR(counts.video_freeze_ms, 11'500, 600);
  EXPECT_TRUE(counts.are_freezes_estimated);
}

// K1183.
TEST_F(CallStatisticsTest, OutageBeforeTheFirstAudioCountsBeforeTheFirstReport) {
  const MemoryMesh::Caller& sender = add_sender();
  mesh.block_address(receiver.address, 6s);
  while (receiver.deliveries[0].empty()) {
    ASSERT_LT(sender.offered_counts[0], 500);
    mesh.run_for(1ms);
  }
  const ClientStatistics statistics = receiver.client->get_statistics();
  // The first second is not counted.
  EXPECT_NEAR(statistics.expected_packets[0], sender.offered_counts[0] - 50, 30);
  EXPECT_GT(statistics.longest_audio_gap, 4500ms);
}

TEST_F(CallStatisticsTest, SuspensionOfThePeerIsNotTakenForAWrapOfItsSequenceNumbers) {
  MemoryMesh::Caller& sender = add_sender({64, 2000});
  const auto send_video = [&](Duration duration) {
    for (int64_t frame_index = 0; frame_index < duration / 20ms; ++frame_index) {
      mesh.send_frame(sender, Layer::kVideo0, 60, 20);
      mesh.run_for(20ms);
    }
  };
  send_video(6s);
  std::unique_ptr<Client> suspended_client = std::move(sender.client);
  mesh.run_for(15s);
  sender.client = std::move(suspended_client);
  send_video(3s);
  EXPECT_NEAR(receiver.client->get_statistics().expected_packets[1], sender.offered_counts[1], 200);
  // In this outage they do wrap.
  cut_off_receivers_region();
  send_video(25s);
  mesh.filter = [](const MemoryMesh::Datagram&) { return true; };
  send_video(10s);
  EXPECT_NEAR(receiver.client->get_statistics().expected_packets[1], sender.offered_counts[1], 200);
}

TEST_F(CallStatisticsTest, SlowVideoThatReportsOvertakeHasNoFreeze) {
  MemoryMesh::Caller& sender = add_sender();
  mesh.run_for(2s);
  mesh.filter = [](MemoryMesh::Datagram& datagram) {
    if (datagram.bytes.size() > 1000) datagram.arrival_time += 30ms;
    return true;
  };
  for (int frame_index = 0; frame_index < 30; ++frame_index) {
    mesh.send_frame(sender, Layer::kVideo0, 3, 1400);
    mesh.run_for(1010ms);
  }
  const ReceptionCounts counts = close_receiver();
  EXPECT_EQ(counts.on_time_packets[1], 90);
  EXPECT_EQ(counts.video_freeze_count, 0);
}

TEST_F(CallStatisticsTest, SlowVideoWhoseFirstFramePrecedesTheConnectionHasNoFreeze) {
  MemoryMesh::Caller& sender = add_sender({64, 1000});
  ASSERT_EQ(mesh.send_frame(sender, Layer::kVideo0, 60, 1200), SendResult::kDropped);
  for (int frame_index = 0; frame_index < 5; ++frame_index) {
    mesh.run_for(1010ms);
    mesh.send_frame(sender, Layer::kVideo0, 3, 1200);
  }
  mesh.run_for(1s);
  const ReceptionCounts counts = close_receiver();
  EXPECT_EQ(counts.on_time_packets[1], 15);
  EXPECT_EQ(counts.video_freeze_count, 0);
}

TEST_F(CallStatisticsTest, LossBeforeVideoIsDisabledIsAFreezeOnlyIfItLasted) {
  MemoryMesh::Caller& sender = add_sender({64, 1000});
  mesh.run_for(2s);
  sender.payload_sizes[1] = 1100;
  for (const Duration loss_duration : {60ms, 700ms}) {
    sender.client->set_layer_paused(Layer::kVideo0, false);
    mesh.run_for(5s);
    // As the ingress drops video between a PATCH and the sender's grant update, these expire before they are sent.
    sender.payload_sizes[1] = 0;
    const ByteVector payload(100);
    for (Duration elapsed{}; elapsed < loss_duration; elapsed += 20ms) {
      sender.client->send_frame(mesh.get_time(), Layer::kVideo0, std::array{Bytes(payload)}, kDeliveryDeadline);
      mesh.run_for(20ms);
    }
    sender.client->set_layer_paused(Layer::kVideo0, true);
    sender.payload_sizes[1] = 1100;
    mesh.run_for(3s);
  }
  EXPECT_EQ(close_receiver().video_freeze_count, 1);
}

TEST_F(CallStatisticsTest, PartitionIsNoRouteAlthoughAStandbyOfThePeerIsReachable) {
  mesh.add_caller(mesh.issue_ticket(5, 1, {2, 1}, {1}));
  mesh.run_for(5s);
  cut_off_receivers_region();
  mesh.run_for(10s);
  EXPECT_EQ(receiver.client->get_status_reason(), StatusReason::kNoRoute);
}

TEST_F(CallStatisticsTest, EveryWindowOfASuspensionIsBad) {
  add_sender();
  mesh.run_for(8s);
  suspend_receiver(130s);
  mesh.run_for(10s);
  EXPECT_EQ(close_receiver().bad_window_count, 27);
}

// K1186.
TEST_F(CallStatisticsTest, MoveOfThePeerDuringASuspensionCountsEachPacketOnce) {
  MemoryMesh::Caller& older = add_sender();
  mesh.run_for(5s);
  older.client.reset();
  const MemoryMesh::Caller& newer = add_sender();
  suspend_receiver(10s);
  mesh.run_for(5s);
  EXPECT_NEAR(close_receiver().expected_packets[0], older.offered_counts[0] + newer.offered_counts[0], 30);
}

TEST_F(CallStatisticsTest, BacklogAfterAStallIsNoSlowPath) {
  add_sender();
  mesh.run_for(5s);
  suspend_receiver(1600ms);
  mesh.run_for(2s);
  EXPECT_EQ(receiver.client->get_status_reason(), StatusReason::kReceiveLoss);
}

TEST_F(CallStatisticsTest, PeerOfAStalledCallerIsNotConnectedWhileItsLossIsRecent) {
  const MemoryMesh::Caller& sender = add_sender();
  mesh.run_for(5s);
  suspend_receiver(4s);
  for (int step = 0; step < 300; ++step) {
    mesh.run_for(10ms);
    ASSERT_NE(sender.client->get_status(), CallStatus::kConnected) << step;
  }
}

TEST_F(CallStatisticsTest, CallIsNotConnectedBetweenAnOutageAndItsDegradation) {
  const MemoryMesh::Caller& sender = add_sender();
  for (Duration outage = 650ms; outage < 850ms; outage += 13ms) {
    mesh.run_for(8s);
    const Instant end_time = mesh.get_time() + outage;
    mesh.filter = [this, end_time](const MemoryMesh::Datagram& datagram) {
      return mesh.get_time() >= end_time || datagram.destination != receiver.address;
    };
    bool was_unreachable = false;
    while (mesh.get_time() < end_time + 1s) {
      mesh.run_for(10ms);
      was_unreachable |= sender.client->get_status() == CallStatus::kUnreachable;
      ASSERT_FALSE(was_unreachable && sender.client->get_status() == CallStatus::kConnected) << to_seconds(outage);
    }
    EXPECT_EQ(sender.client->get_status(), CallStatus::kDegraded);
  }
}

TEST_F(CallStatisticsTest, OutageAtTheStartOfARejoinIsCounted) {
  MemoryMesh::Caller& sender = add_sender();
  mesh.run_for(3s);
  mesh.close_caller(sender);
  mesh.run_for(4s);
  mesh.block_address(add_sender().address, 8s);
  mesh.run_for(6s);
  const ReceptionCounts counts = close_receiver();
  // The first second is not counted.
  EXPECT_NEAR(counts.expected_packets[0], 800, 25);
  EXPECT_NEAR(counts.longest_audio_gap_ms, 7500, 600);
  EXPECT_EQ(counts.bad_window_count, 2);
}

TEST_F(CallStatisticsTest, CloseAndRejoinOfThePeerIsNoLoss) {
  for (Duration absence = 2s; absence < 6s; absence += 410ms) {
    MemoryMesh::Caller& sender = add_sender();
    sender.payload_sizes = {120, 300};
    mesh.run_for(3s);
    mesh.close_caller(sender);
    mesh.run_for(absence);
  }
  const ReceptionCounts counts = close_receiver();
  EXPECT_GT(counts.on_time_packets[1], 1400);
  EXPECT_EQ(counts.expected_packets, counts.on_time_packets);
  EXPECT_EQ(counts.bad_window_count, 0);
  EXPECT_EQ(counts.video_freeze_count, 0);
}

TEST_F(CallStatisticsTest, DeletionWhileOfflineEndsTheOutage) {
  const MemoryMesh::Caller& sender = add_sender();
  mesh.run_for(4s);
  mesh.block_address(receiver.address, 3s);
  const uint32_t sent_count = sender.offered_counts[0];
  for (const RelayId relay : {1, 2}) mesh.get_relay(relay).apply_control_update({.revoked_calls = {5}});
  mesh.block_address(receiver.address, 10s);
  // A repeated revocation does not move the end.
  for (const RelayId relay : {1, 2}) mesh.get_relay(relay).apply_control_update({.revoked_calls = {5}});
  mesh.run_for(5s);
  ASSERT_EQ(receiver.client->get_status_reason(), StatusReason::kCallEnded);
  const ClientStatistics statistics = receiver.client->get_statistics();
  EXPECT_NEAR(statistics.expected_packets[0], sent_count, 30);
  EXPECT_NEAR(to_seconds(statistics.longest_audio_gap), 3, 0.1);
}

TEST(RingingTest, LossOfTheFirstRelayOfTheAbsentPeerIsNoOutage) {
  MemoryMesh mesh({{}, {.self = {.region = "b"}}, {.self = {.region = "b"}}});
  const MemoryMesh::Caller& caller = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2, 3}));
  mesh.block_address(mesh.get_address(2), 12s);
  EXPECT_EQ(caller.client->get_status_reason(), StatusReason::kPeerSilent);
  EXPECT_EQ(caller.client->get_statistics().expected_packets[0], 0);
}

TEST(RingingTest, LossOfTheAbsentPeersRegionIsExpectedToCountAsAnOutage) {
  MemoryMesh mesh({{}, {.self = {.region = "b"}}, {.self = {.region = "c"}}});
  const MemoryMesh::Caller& caller = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2, 3}));
  mesh.block_address(mesh.get_address(2), 12s);
  report_expected_failure(caller.client->get_status_reason() == StatusReason::kNoRoute,
                          "a ringing call has no_route while the callee's home relays are down");
}

// The caller's side gets the same datagrams as in the test above, and here the outage is real.
TEST(RingingTest, PeerThatSendsInAnUnreachableRegionIsAnOutage) {
  MemoryMesh mesh({{}, {.self = {.region = "b"}}, {.self = {.region = "c"}}});
  const MemoryMesh::Caller& caller = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2, 3}));
  const MemoryMesh::Caller& callee = mesh.add_caller(mesh.issue_ticket(5, 1, {2, 3}, {1}));
  const auto is_cut_off = [&](const SocketAddress& address) {
    return address == mesh.get_address(2) || address == callee.address;
  };
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
    return is_cut_off(datagram.source) == is_cut_off(datagram.destination);
  };
  mesh.run_for(12s);
  EXPECT_EQ(caller.client->get_status_reason(), StatusReason::kNoRoute);
  const ClientStatistics statistics = caller.client->get_statistics();
  EXPECT_NEAR(statistics.expected_packets[0], callee.offered_counts[0], 100);
  EXPECT_EQ(statistics.estimated_packets[0], statistics.expected_packets[0]);
}

TEST(FailoverCountTest, ExcludesAFirstRelayThatWasNeverReached) {
  MemoryMesh mesh({{.self = {.region = "a"}}, {}, {.self = {.region = "a"}}});
  const MemoryMesh::Caller& caller = mesh.add_caller(mesh.issue_ticket(5, 0, {1, 3}, {2}));
  mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1, 3}));
  mesh.block_address(mesh.get_address(1), 3s);
  ASSERT_EQ(caller.client->get_statistics().primary_relay, 3);
  EXPECT_EQ(caller.client->get_statistics().failover_count, 0);
  mesh.run_for(5s);
  mesh.block_address(mesh.get_address(3), 2s);
  EXPECT_EQ(caller.client->get_statistics().failover_count, 1);
}

TEST(LateJoinStatusTest, PeerWhoseFirstPacketsAreOldDoesNotDegradeTheWaitingCaller) {
  for (Duration delay = 100ms; delay < 500ms; delay += 37ms) {
    MemoryMesh mesh({{}, {}});
    const MemoryMesh::Caller& waiting = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}));
    mesh.run_for(4s);
    const MemoryMesh::Caller& joining = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1}));
    // The first clock sample is slow, so the first send times are early.
    mesh.filter = [&, end_time = mesh.get_time() + delay](MemoryMesh::Datagram& datagram) {
      if (datagram.destination == joining.address && mesh.get_time() < end_time) datagram.arrival_time += delay / 2;
      return true;
    };
    for (int step = 0; step < 150; ++step) {
      mesh.run_for(20ms);
      ASSERT_NE(waiting.client->get_status(), CallStatus::kDegraded) << to_seconds(delay) << ", " << step;
    }
  }
}

TEST_F(CallStatisticsTest, PauseIsNoGapIfItsNextPacketIsOvertaken) {
  MemoryMesh::Caller& sender = add_sender();
  mesh.run_for(3s);
  for (int pause_index = 0; pause_index < 10; ++pause_index) {
    sender.payload_sizes[0] = 0;
    mesh.run_for(280ms);
    mesh.filter = [&, end_time = mesh.get_time() + 5ms](MemoryMesh::Datagram& datagram) {
      if (datagram.source == sender.address && mesh.get_time() < end_time) datagram.arrival_time += 12ms;
      return true;
    };
    for (int packet_index = 0; packet_index < 2; ++packet_index) {
      mesh.send_frame(sender, Layer::kAudio, 1, 120);
      mesh.run_for(6ms);
    }
    sender.payload_sizes[0] = 120;
    mesh.run_for(508ms);
  }
  EXPECT_LT(to_milliseconds(receiver.client->get_statistics().longest_audio_gap), 100);
}

TEST(SuspendedSenderTest, CausesNoBadWindowIfAllItsAudioArrives) {
  MemoryMesh mesh{{{}, {}}};
  const auto [sender, receiver] = mesh.add_call(5);
  mesh.run_for(6s);
  std::unique_ptr<Client> suspended_client = std::move(sender.client);
  mesh.run_for(8s);
  sender.client = std::move(suspended_client);
  mesh.send_frame(sender, Layer::kAudio, 1, 120);
  mesh.run_for(8s);
  mesh.close_caller(receiver);
  mesh.run_for(100ms);
  const ReceptionCounts counts = mesh.get_relay(2).build_load_report().ended_calls.back().counts;
  ASSERT_EQ(counts.expected_packets[0], counts.on_time_packets[0]);
  EXPECT_EQ(counts.bad_window_count, 0);
}

TEST(SuspendedSenderTest, LossJustBeforeTheSuspensionMakesAtMostTwoWindowsBad) {
  MemoryMesh mesh{{{}, {}}};
  const auto [sender, receiver] = mesh.add_call(5);
  // The time before the first packet is no pause.
  const auto payload_sizes = std::exchange(sender.payload_sizes, {});
  mesh.run_for(1500ms);
  sender.payload_sizes = payload_sizes;
  mesh.run_for(3500ms);
  mesh.block_address(sender.address, 600ms);
  std::unique_ptr<Client> suspended_client = std::move(sender.client);
  mesh.run_for(22s);
  sender.client = std::move(suspended_client);
  mesh.run_for(8s);
  mesh.close_caller(receiver);
  mesh.run_for(100ms);
  const ReceptionCounts counts = mesh.get_relay(2).build_load_report().ended_calls.back().counts;
  ASSERT_NEAR(counts.expected_packets[0] - counts.on_time_packets[0], 30, 10);
  EXPECT_GE(counts.bad_window_count, 1);
  EXPECT_LE(counts.bad_window_count, 2);
}

// K964.
class PausingSenderTest : public testing::Test {
 protected:
  void send_audio(Duration duration, Duration interval) {
    for (Duration elapsed{}; elapsed < duration; elapsed += interval) {
      mesh.send_frame(call.first, Layer::kAudio, 1, 120);
      mesh.run_for(interval);
    }
  }

  void set_offline(bool is_offline) {
    mesh.filter = [this, is_offline](const MemoryMesh::Datagram& datagram) {
      return !is_offline || (datagram.source != call.first.address && datagram.destination != call.first.address);
    };
  }

  uint32_t count_bad_windows() {
    set_offline(false);
    send_audio(12s, 20ms);
    mesh.close_caller(call.second);
    mesh.run_for(100ms);
    return mesh.get_relay(2).build_load_report().ended_calls.back().counts.bad_window_count;
  }

  void SetUp() override {
    call.first.payload_sizes = {};
    send_audio(3s, 20ms);
  }

  MemoryMesh mesh{{{}, {}}};
  std::pair<MemoryMesh::Caller&, MemoryMesh::Caller&> call = mesh.add_call(5);
};

TEST_F(PausingSenderTest, SuspensionInAnOutageMakesNoWindowBad) {
  send_audio(800ms, 400ms);
  send_audio(4s, 20ms);
  set_offline(true);
  send_audio(1s, 20ms);
  std::unique_ptr<Client> suspended_client = std::move(call.first.client);
  mesh.run_for(35s);
  call.first.client = std::move(suspended_client);
  EXPECT_THAT(count_bad_windows(), testing::AllOf(testing::Ge(1), testing::Le(2)));
}

TEST_F(PausingSenderTest, MutesInAnOutageMakeNoWindowBad) {
  send_audio(800ms, 400ms);
  send_audio(4s, 20ms);
  set_offline(true);
  // The windows start at 1 s, so these lose audio from 6, 26 and 46 s on.
  for (int index = 0; index < 2; ++index) {
    send_audio(1s, 20ms);
    mesh.run_for(19s);
  }
  send_audio(1s, 20ms);
  EXPECT_EQ(count_bad_windows(), 3);
}

TEST_F(PausingSenderTest, MuteInAnOutageThatEndsWithTheHangUpMakesNoWindowBad) {
  send_audio(800ms, 400ms);
  send_audio(4s, 20ms);
  set_offline(true);
  send_audio(1200ms, 20ms);
  mesh.run_for(30s);
  mesh.begin_close(call.first);
  set_offline(false);
  mesh.run_for(12s);
  ASSERT_EQ(call.second.client->get_status_reason(), StatusReason::kCallEnded);
  mesh.close_caller(call.second);
  mesh.run_for(100ms);
  EXPECT_THAT(mesh.get_relay(2).build_load_report().ended_calls.back().counts.bad_window_count,
              testing::AllOf(testing::Ge(1), testing::Le(2)));
}

TEST_F(PausingSenderTest, EachWindowOfAnOutageWithDtxIsBad) {
  send_audio(800ms, 400ms);
  mesh.run_for(6s);
  send_audio(3s, 20ms);
  set_offline(true);
  send_audio(30s, 400ms);
  EXPECT_EQ(count_bad_windows(), 7);
}

TEST_F(PausingSenderTest, EachWindowIsBadIfDtxFirstStartsInAnOutage) {
  send_audio(4s, 20ms);
  set_offline(true);
  send_audio(30s, 400ms);
  EXPECT_EQ(count_bad_windows(), 7);
}

// The windows start at 1 s. The one that ends at 11 s loses its last packets, which is revealed in the next.
TEST_F(PausingSenderTest, LossOfDtxPacketsAtTheEndOfAWindowIsExpectedToBeMissed) {
  mesh.run_for(3s);
  send_audio(3600ms, 400ms);
  set_offline(true);
  send_audio(1200ms, 400ms);
  mesh.run_for(400ms);
  const uint32_t bad_window_count = count_bad_windows();
  ASSERT_LT(call.second.deliveries[0].size() + 1, call.first.offered_counts[0]);
  EXPECT_LE(bad_window_count, 1);
  report_expected_failure(bad_window_count == 0, "K1194: a window with few packets can lose some without being bad");
}

TEST_F(PausingSenderTest, FirstPauseInALaterOutageMakesNoWindowOfASuspensionBad) {
  send_audio(4s, 20ms);
  set_offline(true);
  send_audio(1s, 20ms);
  std::unique_ptr<Client> suspended_client = std::move(call.first.client);
  mesh.run_for(35s);
  call.first.client = std::move(suspended_client);
  set_offline(false);
  send_audio(9s, 20ms);
  set_offline(true);
  send_audio(1200ms, 400ms);
  EXPECT_LE(count_bad_windows(), 3);
}

TEST(AudioGapMeterTest, OutageOfASenderOfBatchesCountsWhole) {
  for (const int batch_size : {2, 5, 10, 25}) {
    AudioGapMeter meter;
    const auto deliver_packet = [&](PacketIndex index) {
      const Instant time = Instant{} + index / batch_size * batch_size * 20ms;
      meter.record_delivery(time, time, index);
    };
    for (PacketIndex index = 0; index < 200; ++index) deliver_packet(index);
    deliver_packet(500);
    EXPECT_GE(meter.get_longest_gap(Instant{}, 0), 6s) << batch_size;
  }
}

// K1190. Only packets of DTX precede the outage, in which 40 frames of 60 ms are lost.
TEST(AudioGapMeterTest, OutageBeforeTheFirstSpeechIsMeasuredWithItsInterval) {
  AudioGapMeter meter;
  const auto deliver_packet = [&](PacketIndex index, Duration time) {
    meter.record_delivery(Instant{} + time, Instant{} + time, index);
  };
  for (const PacketIndex index : {0, 1, 2}) deliver_packet(index, index * 400ms);
  for (PacketIndex index = 0; index < 20; ++index) deliver_packet(42 + index, 7s + index * 60ms);
  EXPECT_EQ(meter.get_longest_gap(Instant{}, 0), 2400ms);
}

TEST(AudioGapMeterTest, OutageSoonAfterTheFirstLongFramesCountsWhole) {
  for (const Duration interval : {10ms, 40ms, 60ms, 120ms}) {
    AudioGapMeter meter;
    const auto deliver_packet = [&](PacketIndex index) {
      meter.record_delivery(Instant{} + index * interval, Instant{} + index * interval, index);
    };
    for (const PacketIndex index : {0, 1, 2}) deliver_packet(index);
    deliver_packet(2 + 6s / interval);
    EXPECT_EQ(meter.get_longest_gap(Instant{}, 0), 6s);
  }
}

}  // namespace
}  // namespace wovenline
