// Calls of TURN clients on virtual time.
#include <gmock/gmock.h>

#include "flow/bundle_classifier.h"
#include "turn/stream_output_queue.h"
#include "turn/support/turn_mesh.h"
#include "turn/video_shaper.h"
#include "wire/access_messages.h"
#include "wire/policer.h"

namespace wovenline {
namespace {

using enum StunError;

// Each packet's number is its send time in milliseconds.
uint32_t get_number(Instant time) { return time.time_since_epoch() / 1ms; }

// Sends 50 audio packets a second, and twice as many video packets of video_size.
void send_media(TurnMesh& mesh, std::initializer_list<const TurnTestClient*> senders, Duration duration,
                size_t video_size = 0) {
  for (int step = 0; step < duration / 10ms; ++step) {
    for (const TurnTestClient* sender : senders) {
      if (step % 2 == 0) sender->send_channel_data(make_rtp_packet(TurnMesh::kAudioType, get_number(mesh.get_time())));
      if (video_size > 0)
        sender->send_channel_data(make_rtp_packet(TurnMesh::kVideoType, get_number(mesh.get_time()), video_size));
    }
    mesh.run_for(10ms);
  }
}

// Counts the packets of payload_type that the clients of one participant have got, and checks promise 1 on them.
size_t count_packets(std::initializer_list<const TurnTestClient*> receivers,
                     uint8_t payload_type = TurnMesh::kAudioType) {
  std::set<uint32_t> numbers;
  for (const TurnTestClient* receiver : receivers) {
    for (const auto& [time, peer, payload] : receiver->deliveries) {
      if (!is_rtp_or_rtcp(payload) || get_payload_type(payload) != payload_type) continue;
      const uint32_t number = read_rtp_number(payload);
      EXPECT_TRUE(numbers.insert(number).second) << "duplicate of " << number;
      EXPECT_EQ(payload, make_rtp_packet(payload_type, number, payload.size()));
      EXPECT_LE(get_number(time) - number, 400);
    }
  }
  return numbers.size();
}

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

INSTANTIATE_TEST_SUITE_P(Outages, TurnLateHangUpTest, testing::Values(8, 20));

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

// A participant with libwebrtc has allocations at relays 1 and 3. Its peer is at relay 2.
class TurnFailoverTest : public testing::Test {
 protected:
  void SetUp() override {
    for (TurnTestClient* client : {&primary_, &standby_, &peer_}) ASSERT_EQ(client->allocate_address(), kNone);
    for (TurnTestClient* client : {&primary_, &standby_}) {
      client->bind_channel(peer_.relayed_address);
      client->send_channel_data(make_check("peer:own", client->relay));
    }
    peer_.bind_channel(primary_.relayed_address);
    peer_.send_channel_data(peer_check_);
    send_media(mesh_, {&primary_, &peer_}, 3s);
  }

  // LIFETIME is renamed to GOOG-NETWORK-INFO, which has its size.
  static ByteVector make_check(const std::string& username, uint8_t transaction, uint32_t cost = 0) {
    ByteVector check = encode_stun({.transaction_id = {transaction}, .username = username, .lifetime_s = cost});
    check[kStunHeaderSize] = 0xc0;
    check[kStunHeaderSize + 1] = 0x57;
    return check;
  }

  bool has_arrived(const TurnTestClient& receiver, const ByteVector& payload) {
    mesh_.run_for(40ms);
    return std::ranges::count(receiver.deliveries, payload, &TurnTestClient::Delivery::payload) > 0;
  }

  bool is_check_answered(const TurnTestClient& client, const SocketAddress& peer_address) {
    const ByteVector check = make_check("peer:own", ++transaction_);
    const ByteVector response = encode_stun(decode_stun(check).value().make_response());
    client.send_indication(peer_address, check);
    if (!has_arrived(peer_, check)) return false;
    peer_.send_channel_data(response);
    return has_arrived(client, response);
  }

  void expect_takeover() {
    ASSERT_FALSE(standby_.deliveries.empty());
    const TurnTestClient::Delivery offer = standby_.deliveries[0];
    EXPECT_EQ(offer.payload, peer_check_);
    EXPECT_NE(offer.peer, peer_.relayed_address);
    EXPECT_TRUE(is_check_answered(standby_, offer.peer));
  }

  TurnMesh mesh_{"abab"};
  const TurnCredential credential_ = TurnMesh::make_credential(mesh_.issue_ticket(5, 0, {1, 3}, {2}));
  TurnTestClient& primary_ = mesh_.add_client(1, credential_);
  TurnTestClient& standby_ = mesh_.add_client(3, credential_);
  TurnTestClient& peer_ = mesh_.add_client(2, TurnMesh::make_credential(mesh_.issue_ticket(5, 1, {2}, {1, 3})));
  const ByteVector peer_check_ = make_check("own:peer", 2);
  uint8_t transaction_ = 10;
};

TEST_F(TurnFailoverTest, StandbyOnlyKeepsItsPairAliveWhileThePrimaryServes) {
  EXPECT_TRUE(is_check_answered(primary_, peer_.relayed_address));
  EXPECT_FALSE(is_check_answered(standby_, peer_.relayed_address));
  send_media(mesh_, {&primary_, &peer_}, 10s);
  ASSERT_EQ(standby_.deliveries.size(), 1);
  EXPECT_EQ(decode_stun(standby_.deliveries[0].payload).value().message_class, StunClass::kIndication);
}

TEST_F(TurnFailoverTest, OnlyThePairWithThePeersStreamCandidateIsAnswered) {
  const SocketAddress stream_address{peer_.relayed_address.ip, static_cast<uint16_t>(peer_.relayed_address.port + 256)};
  ASSERT_EQ(primary_.create_permission(stream_address), kNone);
  EXPECT_FALSE(is_check_answered(primary_, peer_.relayed_address));
  EXPECT_TRUE(is_check_answered(primary_, stream_address));
}

TEST_F(TurnFailoverTest, CutTrunkMovesNoClient) {
  mesh_.link_filter = [&](const auto& datagram) {
    return std::minmax(datagram.source, datagram.destination) !=
           std::minmax(mesh_.get_address(1), mesh_.get_address(2));
  };
  send_media(mesh_, {&primary_, &peer_}, 3s);
  EXPECT_GE(count_packets({&primary_}), 298);
  EXPECT_TRUE(standby_.deliveries.empty());
}

TEST_F(TurnFailoverTest, StandbyTakesOverFromACrashedPrimary) {
  mesh_.pause_relay(1, 1h);
  send_media(mesh_, {&peer_}, 400ms);
  expect_takeover();
  send_media(mesh_, {&standby_, &peer_}, 1s);
  EXPECT_GE(count_packets({&primary_, &standby_}), 150 + 55);
  EXPECT_EQ(mesh_.get_relay(3).get_status().primary_caller_count, 1);
}

TEST_F(TurnFailoverTest, StandbyTakesOverAClientThatHasSentItNoCheck) {
  ASSERT_EQ(standby_.refresh_allocation(0), kNone);
  ASSERT_EQ(standby_.allocate_address(), kNone);
  standby_.bind_channel(peer_.relayed_address);
  send_media(mesh_, {&primary_, &peer_}, 2s);
  mesh_.pause_relay(1, 1h);
  send_media(mesh_, {&peer_}, 400ms);
  expect_takeover();
}

TEST_F(TurnFailoverTest, TakeoverEndsOnTheCheapestNetwork) {
  TurnTestClient& cellular = mesh_.add_client(3, credential_);
  ASSERT_EQ(cellular.allocate_address(), kNone);
  cellular.bind_channel(peer_.relayed_address);
  mesh_.pause_relay(1, 1h);
  send_media(mesh_, {&peer_}, 400ms);
  cellular.send_indication(cellular.deliveries.at(0).peer, make_check("peer:own", 9, 900));
  expect_takeover();
}

TEST_F(TurnFailoverTest, CheckThatFirstMeetsTheFailureStartsATakeoverToo) {
  mesh_.pause_relay(1, 1h);
  for (int step = 0; step < 500; ++step) {
    standby_.send_channel_data(make_check("peer:own", 9));
    mesh_.run_for(1ms);
  }
  ASSERT_FALSE(standby_.deliveries.empty());
  EXPECT_EQ(standby_.deliveries[0].payload, peer_check_);
}

TEST_F(TurnFailoverTest, StalledPrimaryDeliversNothingThatItsStandbyHas) {
  mesh_.pause_relay(1, 340ms);
  send_media(mesh_, {&primary_, &peer_}, 2s);
  EXPECT_GE(count_packets({&primary_, &standby_}), 150 + 80);
}

TEST_F(TurnFailoverTest, DrainHandsTheClientOverWithoutLossAndThenEnds) {
  mesh_.get_relay(1).begin_drain();
  send_media(mesh_, {&primary_, &peer_}, 200ms);
  expect_takeover();
  send_media(mesh_, {&standby_, &peer_}, 4s);
  EXPECT_EQ(count_packets({&primary_, &standby_}), 360);
  EXPECT_EQ(count_packets({&peer_}), 360);
  EXPECT_TRUE(mesh_.get_relay(1).is_drained());
}

TEST_F(TurnFailoverTest, PolicyMovesTheClientOnlyToARelayThatItDoesNotDrain) {
  const auto drain_relays = [&](const PolicyTarget& target) {
    for (RelayId relay = 1; relay <= 4; ++relay)
      mesh_.get_relay(relay).apply_control_update({.policy = TrafficPolicy{{{target, true}}}});
    send_media(mesh_, {&primary_, &peer_}, 2s);
  };
  drain_relays({PolicyScope::kRegion, "a"});
  EXPECT_TRUE(standby_.deliveries.empty());
  drain_relays({PolicyScope::kRelay, "relay-1"});
  expect_takeover();
}

TEST_F(TurnFailoverTest, StandbyServesAClientThatIsCutOffFromItsPrimary) {
  send_media(mesh_, {&peer_}, 4s);
  is_check_answered(standby_, peer_.relayed_address);
  send_media(mesh_, {&peer_}, 1s);
  EXPECT_TRUE(is_check_answered(standby_, peer_.relayed_address));
}

TEST_F(TurnFailoverTest, SilentClientIsReportedAndThenRecordedAsLost) {
  send_media(mesh_, {&peer_}, 7s);
  EXPECT_EQ(mesh_.get_relay(1).build_load_report().status_changes.at(0).reason, StatusReason::kNoRelay);
  send_media(mesh_, {&peer_}, 30s);
  const std::vector<CallQuality> records = mesh_.get_relay(1).build_load_report().ended_calls;
  ASSERT_EQ(records.size(), 1);
  EXPECT_EQ(records[0].session.end, SessionEnd::kLost);
  EXPECT_TRUE(is_check_answered(primary_, peer_.relayed_address));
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
