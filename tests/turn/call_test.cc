// Calls of TURN clients on virtual time.
#include <gmock/gmock.h>

#include "flow/bundle_classifier.h"
#include "turn/media_helpers.h"
#include "turn/stream_output_queue.h"
#include "turn/support/turn_mesh.h"
#include "turn/video_shaper.h"
#include "wire/access_messages.h"
#include "wire/policer.h"

namespace wovenline {
namespace {

using enum StunError;

TEST(TurnCall, FirstIndicationArrivesFromThePeersAddressInBothFamiliesOnAnyWorker) {
  TurnMesh mesh("ab", 4);
  for (CallId call_id = 1; call_id <= 8; ++call_id) {
    TurnTestClient& first = mesh.add_client(1, TurnMesh::make_credential(mesh.issue_ticket(call_id, 0, {1}, {2})));
    TurnTestClient& second = mesh.add_client(2, TurnMesh::make_credential(mesh.issue_ticket(call_id, 1, {2}, {1})));
    const uint8_t family = call_id % 2 == 0 ? kStunIpv4Family : kStunIpv6Family;
    ASSERT_EQ(first.allocate_address(family), kNone);
    ASSERT_EQ(second.allocate_address(family), kNone);
    EXPECT_EQ(first.relayed_address.ip.is_ipv4(), family == kStunIpv4Family);
    ASSERT_EQ(first.create_permission({second.relayed_address.ip, 0}), kNone);
    ASSERT_EQ(second.create_permission({first.relayed_address.ip, 0}), kNone);
    const ByteVector payload{'a', 'n', 'y'};
    first.send_indication(second.relayed_address, payload);
    mesh.run_for(100ms);
    ASSERT_EQ(second.deliveries.size(), 1);
    EXPECT_EQ(second.deliveries[0].peer, first.relayed_address);
    EXPECT_EQ(second.deliveries[0].payload, payload);
  }
}

TEST(TurnCall, LossOfTheTrunkIsRepaired) {
  TurnMesh mesh("ab", 2);
  auto [first, second] = mesh.add_turn_call(5);
  Random random(1);
  mesh.link_filter = [&](const auto& datagram) {
    return datagram.source.port != datagram.destination.port || !random.draw_chance(0.15);
  };
  send_media(mesh, {&first, &second}, 10s, 1000);
  mesh.run_for(400ms);
  EXPECT_EQ(count_packets({&second}), 500);
  EXPECT_GE(count_packets({&first}, TurnMesh::kVideoType), 995);
}

TEST(TurnCall, PacketsThatAStalledEgressReadsLateAreDropped) {
  TurnMesh mesh("ab");
  auto [first, second] = mesh.add_turn_call(5);
  send_media(mesh, {&first}, 1s);
  mesh.pause_relay(2, 600ms);
  send_media(mesh, {&first}, 2s);
  EXPECT_THAT(count_packets({&second}), testing::AllOf(testing::Ge(115), testing::Le(139)));
}

TEST(TurnCall, PacketsThatExpireDuringAPollAreDropped) {
  for (const auto& [stall_duration, expected_count] : {std::pair(100ms, 50), std::pair(400ms, 0)}) {
    TurnMesh mesh("ab");
    auto [first, second] = mesh.add_turn_call(5);
    mesh.get_server(2).read_clock = [&mesh, duration = stall_duration] { return mesh.get_time() + duration; };
    send_media(mesh, {&first}, 1s);
    EXPECT_EQ(count_packets({&second}), expected_count);
  }
}

TEST(TurnCall, MessagesThatExpireBehindAWriteToAStreamAreDropped) {
  StreamOutputQueue queue;
  queue.push_message(to_bytes("a"), kNever);
  queue.push_message(to_bytes("bb"), Instant{1s});
  queue.push_message(to_bytes("ccc"), Instant{2s});
  ByteVector output{'x'};
  EXPECT_EQ(queue.take_messages(Instant{2s}, output), 1);
  EXPECT_EQ(to_text(output), "accc");
  EXPECT_TRUE(queue.is_empty());
}

TEST(TurnCall, PayloadsThatTheDriverDropsAreNotOnTimeInTheRecord) {
  TurnMesh mesh("ab");
  auto [first, second] = mesh.add_turn_call(5);
  send_media(mesh, {&first, &second}, 1s, 200);
  std::vector<ByteVector> dropped_messages;
  mesh.link_filter = [&, address = second.address](const auto& datagram) {
    if (datagram.destination == address) dropped_messages.push_back(datagram.bytes);
    return datagram.destination != address;
  };
  send_media(mesh, {&first, &second}, 200ms, 200);
  mesh.link_filter = [](const auto&) { return true; };
  ASSERT_EQ(dropped_messages.size(), 30);
  for (const ByteVector& message : dropped_messages)
    mesh.get_server(2).record_dropped_message({second.address}, message);
  mesh.run_for(100ms);
  ASSERT_EQ(second.refresh_allocation(0), StunError::kNone);
  const ReceptionCounts counts = mesh.get_relay(2).build_load_report().ended_calls.at(0).counts;
  EXPECT_EQ(counts.on_time_packets[0], count_packets({&second}));
  EXPECT_EQ(counts.on_time_packets[1], count_packets({&second}, TurnMesh::kVideoType));
}

TEST(TurnCall, LargestPayloadArrivesOnAChannelAndInADataIndication) {
  TurnMesh mesh("ab");
  auto [first, second] = mesh.add_turn_call(5);
  const ByteVector payload = make_rtp_packet(TurnMesh::kVideoType, 1, kMaxPayloadSize);
  first.send_channel_data(payload);
  mesh.run_for(200ms);
  ASSERT_EQ(second.refresh_allocation(0), StunError::kNone);
  EXPECT_THAT(second.deliveries, testing::ElementsAre(testing::Field(&TurnTestClient::Delivery::payload, payload)));

  auto [sender, receiver] = mesh.add_turn_call(6);
  TurnTestClient& listener = mesh.add_client(2, receiver.credential);
  ASSERT_EQ(listener.allocate_address(), StunError::kNone);
  ASSERT_EQ(listener.create_permission(sender.relayed_address), StunError::kNone);
  sender.send_channel_data(payload);
  mesh.run_for(200ms);
  EXPECT_THAT(listener.deliveries, testing::ElementsAre(testing::Field(&TurnTestClient::Delivery::payload, payload)));
}

TEST(TurnCall, PayloadThatCannotBeSentIsNotOnTimeInTheRecord) {
  TurnMesh mesh("ab");
  auto [first, second] = mesh.add_turn_call(5);
  first.send_channel_data(make_rtp_packet(TurnMesh::kVideoType, 1));
  mesh.run_for(200ms);
  // It has no permission.
  TurnTestClient& other = mesh.add_client(2, second.credential);
  ASSERT_EQ(other.allocate_address(), StunError::kNone);
  ASSERT_EQ(second.refresh_allocation(0), StunError::kNone);
  first.send_channel_data(make_rtp_packet(TurnMesh::kVideoType, 2));
  mesh.run_for(200ms);
  ASSERT_EQ(other.refresh_allocation(0), StunError::kNone);
  const ReceptionCounts counts = mesh.get_relay(2).build_load_report().ended_calls.at(0).counts;
  EXPECT_EQ(counts.expected_packets[1], 2);
  EXPECT_EQ(counts.on_time_packets[1], second.deliveries.size());
}

TEST(TurnCall, ListenerWithoutIceReceivesOnItsOtherAllocationWhenOneEnds) {
  TurnMesh mesh("ab");
  auto [first, second] = mesh.add_turn_call(5);
  TurnTestClient& newest = mesh.add_client(2, second.credential);
  ASSERT_EQ(newest.allocate_address(), StunError::kNone);
  ASSERT_EQ(newest.bind_channel(first.relayed_address), StunError::kNone);
  send_media(mesh, {&first}, 1s);
  ASSERT_EQ(count_packets({&second}), 0);
  newest.report_stream_end();
  send_media(mesh, {&first}, 1s);
  EXPECT_GE(count_packets({&second}), 49);
}

TEST(TurnCall, ClientsWithoutIceThatStopTheirRtcpAreLostAndCanReturn) {
  TurnMesh mesh("ab");
  auto [first, second] = mesh.add_turn_call(5);
  for (int round = 0; round < 5; ++round) {
    for (const TurnTestClient* client : {&first, &second})
      client->send_channel_data(ByteVector{0x80, 201, 0, 1, 0, 0, 0, 0});
    mesh.run_for(6s);
    ASSERT_EQ(mesh.get_relay(1).get_status().primary_caller_count, 1);
  }
  mesh.run_for(12s);
  for (const RelayId relay : {1, 2}) {
    EXPECT_EQ(mesh.get_relay(relay).get_status().primary_caller_count, 0);
    EXPECT_EQ(mesh.get_relay(relay).build_load_report().ended_calls.at(0).session.end, SessionEnd::kLost);
  }
  send_media(mesh, {&first, &second}, 1s);
  EXPECT_GE(count_packets({&second}), 48);
}

TEST(TurnCall, VideoIsPolicedToTheRatesOfTheLastUpdate) {
  TurnMesh mesh("ab");
  auto [first, second] = mesh.add_turn_call(5);
  mesh.get_relay(1).apply_control_update({.rate_updates = {{5, 1, {LayerRates{64, 160}, TurnMesh::kTurnRates}}}});
  send_media(mesh, {&first}, 10s, 1000);
  // 1.25 times the rate, and its burst.
  EXPECT_NEAR(count_packets({&second}, TurnMesh::kVideoType), 250 + 46, 5);
  EXPECT_EQ(count_packets({&second}), 500);
}

TEST(TurnCall, NarrowTrunkCarriesAllAudioAndAsMuchVideoAsFits) {
  TurnMesh mesh("ab");
  auto [first, second] = mesh.add_turn_call(5);
  send_media(mesh, {&first, &second}, 5s, 1000);
  Instant idle_time;
  // 570 kbit/s, for 800 of video.
  mesh.link_filter = [&](auto& datagram) {
    return datagram.source != mesh.get_address(1) || datagram.destination != mesh.get_address(2) ||
           mesh.pass_bottleneck(datagram, 14us, idle_time);
  };
  send_media(mesh, {&first, &second}, 3s, 1000);
  second.deliveries.clear();
  send_media(mesh, {&first, &second}, 10s, 1000);
  EXPECT_GE(count_packets({&second}), 495);
  EXPECT_GE(count_packets({&second}, TurnMesh::kVideoType), 300);
}

TEST(TurnCall, OutageIsReportedAsDegradedAndTheReleaseCompletesTheRecord) {
  TurnMesh mesh("ab");
  auto [first, second] = mesh.add_turn_call(5);
  send_media(mesh, {&first, &second}, 3s);
  EXPECT_TRUE(mesh.get_relay(2).build_load_report().status_changes.empty());
  mesh.link_filter = [](const auto& datagram) { return datagram.source.port != datagram.destination.port; };
  send_media(mesh, {&first, &second}, 1200ms);
  const LoadReport report = mesh.get_relay(2).build_load_report();
  ASSERT_EQ(report.status_changes.size(), 1);
  EXPECT_EQ(report.status_changes[0].participant, 1);
  mesh.link_filter = [](const auto&) { return true; };
  send_media(mesh, {&first, &second}, 8800ms);
  for (const RelayId relay : {1, 2})
    EXPECT_EQ(mesh.get_relay(relay).build_load_report().status_changes.at(2 - relay).reason, StatusReason::kNone);

  EXPECT_EQ(second.refresh_allocation(0), kNone);
  send_media(mesh, {&first}, 2s);
  EXPECT_TRUE(mesh.get_relay(1).build_load_report().status_changes.empty());
  const CallQuality record = mesh.get_relay(2).build_load_report().ended_calls.at(0);
  EXPECT_EQ(record.session.end, SessionEnd::kClosed);
  EXPECT_TRUE(record.counts.is_final);
  EXPECT_EQ(record.counts.expected_packets[0], 650);
  EXPECT_EQ(record.counts.on_time_packets[0], count_packets({&second}));
}

TEST(TurnCall, AnyAddressStandsForAnSdkParticipant) {
  TurnMesh mesh("ab");
  MemoryMesh::Caller& caller = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1}));
  TurnTestClient& client = mesh.add_client(1, TurnMesh::make_credential(mesh.issue_ticket(5, 0, {1}, {2}), false));
  ASSERT_EQ(client.allocate_address(), kNone);
  ASSERT_EQ(client.bind_channel(SocketAddress::parse_text("192.0.2.99:5004").value()), kNone);
  // The client echoes each packet.
  for (int step = 0; step < 500; ++step) {
    for (const auto& delivery : std::exchange(client.deliveries, {})) client.send_channel_data(delivery.payload);
    mesh.run_for(10ms);
  }
  // Some payloads look like RTP of video.
  EXPECT_GE(caller.deliveries[0].size() + caller.deliveries[1].size(), 245);
  EXPECT_EQ(caller.client->get_status(), CallStatus::kConnected);
  client.refresh_allocation(0);
  mesh.run_for(200ms);
  EXPECT_EQ(caller.client->get_status_reason(), StatusReason::kCallEnded);
}

TEST(TurnCall, VideoThatAnSdkHasDeclinedIsNotSent) {
  TurnMesh mesh("ab");
  MemoryMesh::Caller& caller = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1}));
  TurnTestClient& client = mesh.add_client(1, TurnMesh::make_credential(mesh.issue_ticket(5, 0, {1}, {2}), false));
  ASSERT_EQ(client.allocate_address(), kNone);
  ASSERT_EQ(client.bind_channel(SocketAddress::parse_text("192.0.2.99:5004").value()), kNone);
  const auto count_video = [&] {
    send_media(mesh, {&client}, 1s, 200);
    return caller.client->get_statistics().expected_packets[to_index(Layer::kVideo0)];
  };
  EXPECT_GT(count_video(), 0);
  caller.client->set_layer_subscribed(Layer::kVideo0, false);
  const uint64_t packet_count = count_video();
  EXPECT_EQ(count_video(), packet_count);
}

// The parameter is the length of the SDK's outage in seconds.
using TurnLateHangUpTest = testing::TestWithParam<int>;

TEST_P(TurnLateHangUpTest, CountsNoLossAfterTheCloseOfAnOfflineSdk) {
  TurnMesh mesh("ab");
  MemoryMesh::Caller& caller = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1}));
  TurnTestClient& client = mesh.add_client(1, TurnMesh::make_credential(mesh.issue_ticket(5, 0, {1}, {2}), false));
  ASSERT_EQ(client.allocate_address(), kNone);
  ASSERT_EQ(client.bind_channel(SocketAddress::parse_text("192.0.2.99:5004").value()), kNone);
  send_media(mesh, {&client}, 4s);
  const Instant outage_end_time = mesh.get_time() + GetParam() * 1s;
  mesh.filter = [&, previous_filter = mesh.filter](MemoryMesh::Datagram& datagram) {
    const bool is_callers = datagram.source == caller.address || datagram.destination == caller.address;
    return !(is_callers && mesh.get_time() < outage_end_time) && previous_filter(datagram);
  };
  mesh.begin_close(caller);
  send_media(mesh, {&client}, GetParam() * 1s + 8s);
  client.refresh_allocation(0);
  mesh.run_for(1s);
  const std::vector<CallQuality> records = mesh.get_relay(1).build_load_report().ended_calls;
  const auto record = std::ranges::find_if(records, [](const CallQuality& entry) { return entry.participant == 0; });
  ASSERT_NE(record, records.end());
  EXPECT_NEAR(record->counts.expected_packets[0], caller.offered_counts[0], 60);
  EXPECT_LT(record->counts.longest_audio_gap_ms, 500);
  EXPECT_EQ(record->counts.bad_window_count, 0);
}

TEST_P(TurnLateHangUpTest, OfAnInstanceThatWasNeverHeardEndsTheDegradation) {
  TurnMesh mesh("ab");
  const Ticket ticket = mesh.issue_ticket(5, 1, {2}, {1});
  MemoryMesh::Caller& first = mesh.add_caller(ticket);
  TurnTestClient& client = mesh.add_client(1, TurnMesh::make_credential(mesh.issue_ticket(5, 0, {1}, {2}), false));
  ASSERT_EQ(client.allocate_address(), kNone);
  ASSERT_EQ(client.bind_channel(SocketAddress::parse_text("192.0.2.99:5004").value()), kNone);
  send_media(mesh, {&client}, 4s);
  first.client.reset();
  MemoryMesh::Caller& second = mesh.add_caller(ticket);
  mesh.link_filter = [&](const auto& datagram) {
    return datagram.destination != mesh.get_address(1) || datagram.source == client.address;
  };
  send_media(mesh, {&client}, 2s);
  mesh.link_filter = [&](const auto& datagram) { return datagram.source.ip != second.address.ip; };
  mesh.begin_close(second);
  send_media(mesh, {&client}, GetParam() * 1s);
  ASSERT_EQ(mesh.get_relay(1).get_status().degraded_caller_count, 1);
  mesh.link_filter = [](const auto&) { return true; };
  send_media(mesh, {&client}, 20s);
  EXPECT_EQ(mesh.get_relay(1).get_status().degraded_caller_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Outages, TurnLateHangUpTest, testing::Values(8, 20));

TEST(TurnCall, MessagesOfAnSdkAreRefused) {
  TurnMesh mesh("ab");
  const MemoryMesh::Caller& caller = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1}));
  TurnTestClient& client = mesh.add_client(1, TurnMesh::make_credential(mesh.issue_ticket(5, 0, {1}, {2}), false));
  ASSERT_EQ(client.allocate_address(), kNone);
  ASSERT_EQ(client.bind_channel(SocketAddress::parse_text("192.0.2.99:5004").value()), kNone);
  for (const size_t size : {1, 2000}) caller.client->send_message(mesh.get_time(), ByteVector(size));
  send_media(mesh, {&client}, 4s);
  for (const DataMessageId id : {1, 2})
    EXPECT_EQ(caller.client->pop_message_result(), (MessageResult{id, MessageOutcome::kNotDelivered}));
}

// A client with two allocations, whose streams end, calls an SDK.
class TurnStreamEndTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(unused_.allocate_address(), kNone);
    connect_client();
  }

  void connect_client() {
    ASSERT_EQ(client_.allocate_address(), kNone);
    ASSERT_EQ(client_.bind_channel(SocketAddress::parse_text("192.0.2.99:5004").value()), kNone);
    send_media(mesh_, {&client_}, 2s);
  }

  void end_stream() {
    client_.report_stream_end();
    mesh_.run_for(3s);
  }

  TurnMesh mesh_{"ab"};
  const MemoryMesh::Caller& peer_ = mesh_.add_caller(mesh_.issue_ticket(5, 1, {2}, {1}));
  const TurnCredential credential_ = TurnMesh::make_credential(mesh_.issue_ticket(5, 0, {1}, {2}), false);
  TurnTestClient& client_ = mesh_.add_client(1, credential_);
  TurnTestClient& unused_ = mesh_.add_client(1, credential_);
};

TEST_F(TurnStreamEndTest, IsNoHangUpAndTheClientCanReturn) {
  ASSERT_EQ(unused_.refresh_allocation(0), kNone);
  send_media(mesh_, {&client_}, 100ms);
  end_stream();
  EXPECT_EQ(peer_.client->get_status_reason(), StatusReason::kPeerSilent);
  for (const CallQuality& record : mesh_.get_relay(1).build_load_report().ended_calls)
    EXPECT_EQ(record.session.end, SessionEnd::kLost);
  client_.deliveries.clear();
  connect_client();
  EXPECT_NE(peer_.client->get_status(), CallStatus::kUnreachable);
  EXPECT_GE(client_.deliveries.size(), 90);
}

TEST_F(TurnStreamEndTest, IsNoHangUpLongAfterAReleaseWithOnlyADataChannel) {
  ASSERT_EQ(unused_.refresh_allocation(0), kNone);
  mesh_.run_for(2s);
  client_.send_channel_data(ByteVector(50, 23));
  mesh_.run_for(100ms);
  end_stream();
  EXPECT_EQ(peer_.client->get_status_reason(), StatusReason::kPeerSilent);
}

TEST_F(TurnStreamEndTest, CompletesAHangUpThatAReleaseHasBegun) {
  ASSERT_EQ(unused_.refresh_allocation(0), kNone);
  end_stream();
  EXPECT_EQ(peer_.client->get_status_reason(), StatusReason::kCallEnded);
}

// A client without ICE keeps its UDP allocation, and its peer's stream ends without a release. The parameter is whether
// the client has sent media before that.
class TurnAbandonedCallTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    if (GetParam()) send_media(mesh_, {&client_, &peer_}, 2s);
    send_media(mesh_, {&peer_}, 500ms);
    peer_.report_stream_end();
    mesh_.run_for(3s);
    ASSERT_EQ(mesh_.get_relay(1).get_status().degraded_caller_count, 1);
  }

  void reconnect_peer() {
    ASSERT_EQ(peer_.allocate_address(), kNone);
    ASSERT_EQ(peer_.bind_channel(client_.relayed_address), kNone);
    client_.deliveries.clear();
    peer_.deliveries.clear();
  }

  TurnMesh mesh_{"ab"};
  const std::pair<TurnTestClient&, TurnTestClient&> call_ = mesh_.add_turn_call(5);
  TurnTestClient& client_ = call_.first;
  TurnTestClient& peer_ = call_.second;
};

TEST_P(TurnAbandonedCallTest, SilentClientIsRecordedAsLostAndNoLongerCounted) {
  mesh_.run_for(kSessionTimeout);
  const RelayStatus status = mesh_.get_relay(1).get_status();
  EXPECT_EQ(status.degraded_caller_count, 0);
  EXPECT_EQ(status.primary_caller_count, 0);
  EXPECT_EQ(mesh_.get_relay(1).build_load_report().ended_calls.at(0).session.end, SessionEnd::kLost);
}

TEST_P(TurnAbandonedCallTest, ClientThatStillSendsStaysDegraded) {
  send_media(mesh_, {&client_}, 2 * kSessionTimeout);
  EXPECT_EQ(mesh_.get_relay(1).get_status().degraded_caller_count, 1);
}

TEST_P(TurnAbandonedCallTest, SilentClientReceivesAgainWhenThePeerReturns) {
  mesh_.run_for(2 * kSessionTimeout);
  reconnect_peer();
  send_media(mesh_, {&peer_}, 2 * kSessionTimeout);
  EXPECT_GE(count_packets({&client_}), 995);
  const RelayStatus status = mesh_.get_relay(1).get_status();
  EXPECT_EQ(status.degraded_caller_count, 0);
  EXPECT_EQ(status.primary_caller_count, 1);
  send_media(mesh_, {&client_, &peer_}, 2s);
  EXPECT_GE(count_packets({&peer_}), 98);
}

INSTANTIATE_TEST_SUITE_P(HasSentMedia, TurnAbandonedCallTest, testing::Bool());

// Both clients use ICE without consent checks, and have only a data channel.
class TurnIdleClientTest : public testing::Test {
 protected:
  void SetUp() override {
    first_.send_channel_data(encode_stun({.username = "second:first"}));
    second_.send_channel_data(encode_stun({.username = "first:second"}));
    mesh_.run_for(100ms);
    for (const TurnTestClient* client : {&first_, &second_}) client->send_channel_data(record_);
  }

  std::vector<CallerStatusChange> take_status_changes() {
    return mesh_.get_relay(1).build_load_report().status_changes;
  }

  TurnMesh mesh_{"ab"};
  const std::pair<TurnTestClient&, TurnTestClient&> call_ = mesh_.add_turn_call(5);
  TurnTestClient& first_ = call_.first;
  TurnTestClient& second_ = call_.second;
  // Application data of DTLS.
  const ByteVector record_ = ByteVector(50, 23);
};

TEST_F(TurnIdleClientTest, ReceivesBetweenItsKeepalivesAndIsNotDegraded) {
  for (int round = 0; round < 3; ++round) {
    mesh_.run_for(24s);
    first_.deliveries.clear();
    second_.send_channel_data(record_);
    mesh_.run_for(1s);
    EXPECT_EQ(first_.deliveries.size(), 1);
    first_.send_channel_data(encode_stun({.message_class = StunClass::kIndication}));
  }
  EXPECT_TRUE(take_status_changes().empty());
}

TEST_F(TurnIdleClientTest, ReceivesOnTheAllocationOfANewConnectionAfterItsCrash) {
  // A handshake moves at once, and other data once the former allocation has been silent.
  for (const auto& [content_type, delay] : {std::pair(22, 0ms), std::pair(23, 1200ms)}) {
    TurnTestClient& successor = mesh_.add_client(1, first_.credential);
    ASSERT_EQ(successor.allocate_address(), kNone);
    ASSERT_EQ(successor.bind_channel(second_.relayed_address), kNone);
    successor.send_channel_data(encode_stun({.username = "second:first" + std::to_string(content_type)}));
    mesh_.run_for(delay);
    second_.send_channel_data(ByteVector(50, content_type));
    mesh_.run_for(100ms);
    EXPECT_EQ(successor.deliveries.size(), 1) << content_type;
  }
}

TEST_F(TurnIdleClientTest, SessionIsRecordedBeforeTheDrainTimesOut) {
  mesh_.get_relay(1).begin_drain();
  while (!mesh_.get_relay(1).is_drained()) send_media(mesh_, {&first_, &second_}, 20ms);
  EXPECT_EQ(mesh_.get_relay(1).build_load_report().ended_calls.at(0).session.end, SessionEnd::kLost);
}

TEST_F(TurnIdleClientTest, IsReportedAfterAMissingKeepaliveAndLostAfterTwo) {
  mesh_.run_for(32s);
  EXPECT_EQ(take_status_changes().at(0).reason, StatusReason::kNoRelay);
  mesh_.run_for(30s);
  EXPECT_EQ(mesh_.get_relay(1).build_load_report().ended_calls.at(0).session.end, SessionEnd::kLost);
}

TEST_F(TurnIdleClientTest, IsReportedSoonerIfItHasSentMedia) {
  send_media(mesh_, {&first_}, 1s);
  mesh_.run_for(7s);
  EXPECT_EQ(take_status_changes().at(0).reason, StatusReason::kNoRelay);
}

TEST_F(TurnIdleClientTest, IsReportedSoonerIfItHasSentConsentChecks) {
  mesh_.run_for(5s);
  first_.send_channel_data(encode_stun({.username = "second:first"}));
  mesh_.run_for(7s);
  EXPECT_EQ(take_status_changes().at(0).reason, StatusReason::kNoRelay);
}

TEST(VideoShaper, QueuesAKeyFrameButNotALastingExcess) {
  VideoShaper shaper;
  shaper.set_limits(DataRate::from_kbit_s(2000), kNoPriorityLimit, DataRate::from_kbit_s(800), 270ms);
  Instant now{1s};
  size_t dropped_count = 0;
  // Offers packet_count packets of 10 ms each in every interval of one second, and returns the longest delay.
  const auto offer_packets = [&](int packet_count, Duration interval) {
    Duration longest_delay{};
    for (Duration elapsed{}; elapsed < 1s; elapsed += 1ms, now += 1ms) {
      for (int index = 0; elapsed % interval == 0us && index < packet_count; ++index)
        dropped_count += shaper.push_packet(now, ByteVector(1000));
      dropped_count += shaper.drop_expired(now);
      while (const auto packet = shaper.pop_packet(now)) {
        shaper.record_sent_packet(now, packet->payload.size());
        longest_delay = std::max(longest_delay, now - packet->arrival_time);
      }
    }
    return longest_delay;
  };
  EXPECT_GT(offer_packets(25, 1s), 150ms);
  EXPECT_EQ(dropped_count, 0);
  offer_packets(1, 4ms);
  EXPECT_LE(offer_packets(1, 4ms), 15ms);
}

TEST(BundleClassifier, BusyDataChannelLeavesAudioItsAdmittedRate) {
  PayloadTypeSet audio_types;
  audio_types.add_type(TurnMesh::kAudioType);
  BundleClassifier classifier(audio_types);
  Policer policer;
  const auto is_carried_as_audio = [&](Instant now, const ByteVector& datagram) {
    const ByteVector body(datagram.size() + kSealTagSize);
    return classifier.select_layer(now, datagram, 64) == Layer::kAudio && policer.admit_packet(now, {{}, body}, {64});
  };
  for (Instant now{1s}; now < Instant{10s}; now += 20ms) {
    is_carried_as_audio(now, ByteVector(1200, 23));
    ASSERT_TRUE(is_carried_as_audio(now, make_rtp_packet(TurnMesh::kAudioType, 0)));
  }
}

}  // namespace
}  // namespace wovenline
