// How the two relays of a TURN client share it, on virtual time.
#include "control/participant_quality.h"
#include "support/expected_failure.h"
#include "turn/ice_message.h"
#include "turn/media_helpers.h"
#include "turn/relayed_addresses.h"

namespace wovenline {
namespace {

using enum StunError;

// LIFETIME is renamed to GOOG-NETWORK-INFO, which has its size.
ByteVector make_check(const std::string& username, uint8_t transaction, uint32_t cost = 0) {
  ByteVector check = encode_stun({.transaction_id = {transaction}, .username = username, .lifetime_s = cost});
  check[kStunHeaderSize] = 0xc0;
  check[kStunHeaderSize + 1] = 0x57;
  return check;
}

// Its SSRC is constant.
ByteVector make_numbered_audio(uint16_t sequence) {
  ByteVector packet = make_rtp_packet(TurnMesh::kAudioType, 0);
  packet[2] = sequence >> 8;
  packet[3] = sequence & 0xff;
  packet[8] = 1;
  return packet;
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

  bool has_arrived(const TurnTestClient& receiver, const ByteVector& payload) {
    mesh_.run_for(40ms);
    return std::ranges::count(receiver.deliveries, payload, &TurnTestClient::Delivery::payload) > 0;
  }

  bool is_check_answered(const TurnTestClient& client, const SocketAddress& peer_address,
                         const std::string& username = "peer:own") {
    const ByteVector check = make_check(username, ++transaction_);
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

  void cut_off_relay(RelayId relay) {
    mesh_.link_filter = [address = mesh_.get_address(relay)](const auto& datagram) {
      return datagram.source != address && datagram.destination != address;
    };
  }

  // The peer's candidate of the relay at relay_index, over TCP or TLS.
  SocketAddress get_stream_address(int relay_index, bool uses_tls, int index = 0) const {
    const int offset = 256 + 128 * relay_index + (uses_tls ? 64 : 0) + 2 * index;
    return {peer_.relayed_address.ip, static_cast<uint16_t>(peer_.relayed_address.port + offset)};
  }

  // Returns the address from which client gets the peer's next audio, or nullopt if it gets none.
  std::optional<SocketAddress> find_media_source(TurnTestClient& client) {
    client.deliveries.clear();
    send_media(mesh_, {&peer_}, 60ms);
    return client.deliveries.empty() ? std::nullopt : std::optional(client.deliveries.back().peer);
  }

  // The client gathers a further allocation from the same IP address.
  TurnTestClient& add_allocation(RelayId relay, const TurnTestClient& predecessor, const TurnCredential& credential) {
    TurnTestClient& client = mesh_.add_client(relay, credential);
    client.address = {predecessor.address.ip, ++client_port_};
    EXPECT_EQ(client.allocate_address(), kNone);
    return client;
  }

  std::vector<CallQuality> take_sessions(RelayId relay) {
    std::vector<CallQuality> records = mesh_.get_relay(relay).build_load_report().ended_calls;
    std::erase_if(records, [](const CallQuality& record) { return !record.has_session(); });
    return records;
  }

  bool has_reported_degradation(RelayId relay) {
    return std::ranges::any_of(mesh_.get_relay(relay).build_load_report().status_changes,
                               [](const auto& change) { return change.reason != StatusReason::kNone; });
  }

  uint16_t client_port_ = 6000;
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

// A controlled agent selects a pair on which it receives data. libwebrtc takes STUN without a fingerprint for that.
TEST_F(TurnFailoverTest, TakeoverSendsDataOnTheOfferedPairIfThePeerIsMuted) {
  mesh_.pause_relay(1, 1h);
  mesh_.run_for(800ms);
  expect_takeover();
  const auto is_filler = [&, offered_address = standby_.deliveries.at(0).peer](const auto& delivery) {
    return delivery.peer == offered_address && delivery.payload.size() == kStunHeaderSize &&
           decode_stun(delivery.payload).value().message_class == StunClass::kIndication;
  };
  mesh_.run_for(100ms);
  EXPECT_TRUE(std::ranges::any_of(standby_.deliveries, is_filler));
  send_media(mesh_, {&standby_}, 100ms);
  standby_.deliveries.clear();
  send_media(mesh_, {&standby_}, 1s);
  EXPECT_TRUE(std::ranges::none_of(standby_.deliveries, is_filler));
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

// A peer that fails over too would take that cost for its offered pair, and prune it.
TEST_F(TurnFailoverTest, TakeoverPassesACheckOfADearerNetworkOnlyIfTheFormerOneIsSilent) {
  TurnTestClient& cellular = mesh_.add_client(3, credential_);
  ASSERT_EQ(cellular.allocate_address(), kNone);
  cellular.bind_channel(peer_.relayed_address);
  mesh_.pause_relay(1, 1h);
  send_media(mesh_, {&peer_}, 400ms);
  for (const uint8_t transaction : {8, 9}) {
    const ByteVector check = make_check("peer:own", transaction, 900);
    cellular.send_indication(cellular.deliveries.at(0).peer, check);
    EXPECT_EQ(has_arrived(peer_, check), transaction == 9);
    send_media(mesh_, {&peer_}, 400ms);
  }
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

TEST_F(TurnFailoverTest, PrimaryYieldsToASuccessorThatIsDrainedToo) {
  const auto drain_relays = [&](const PolicyTarget& target) {
    for (RelayId relay = 1; relay <= 4; ++relay)
      mesh_.get_relay(relay).apply_control_update({.policy = TrafficPolicy{{{target, true}}}});
  };
  drain_relays({PolicyScope::kRelay, "relay-1"});
  send_media(mesh_, {&primary_, &peer_}, 1s);
  expect_takeover();
  drain_relays({PolicyScope::kRegion, "a"});
  send_media(mesh_, {&standby_, &peer_}, 15s);
  EXPECT_EQ(take_sessions(1).at(0).session.end, SessionEnd::kMoved);
}

TEST_F(TurnFailoverTest, StandbyServesAClientThatIsCutOffFromItsPrimary) {
  send_media(mesh_, {&peer_}, 4s);
  is_check_answered(standby_, peer_.relayed_address);
  send_media(mesh_, {&peer_}, 1s);
  EXPECT_TRUE(is_check_answered(standby_, peer_.relayed_address));
}

// The client answers probes at both relays.
class TurnAccessCutTest : public TurnFailoverTest {
 protected:
  void SetUp() override {
    primary_.rejects_invalid_checks = standby_.rejects_invalid_checks = true;
    TurnFailoverTest::SetUp();
    primary_.send_channel_data(encode_stun(decode_stun(peer_check_).value().make_response()));
    send_media(mesh_, {&primary_, &peer_}, 100ms);
  }
};

TEST_F(TurnAccessCutTest, StandbyTakesOverAClientThatItsHealthyPrimaryCannotReach) {
  mesh_.link_filter = [&](const auto& datagram) {
    return datagram.source != primary_.address && datagram.destination != primary_.address;
  };
  send_media(mesh_, {&primary_, &peer_}, 560ms);
  expect_takeover();
  send_media(mesh_, {&standby_, &peer_}, 4s);
  ASSERT_EQ(standby_.refresh_allocation(0), kNone);
  const CallQuality first = take_sessions(1).at(0);
  EXPECT_EQ(first.session.end, SessionEnd::kMoved);
  EXPECT_THAT(first.counts.longest_audio_gap_ms, testing::AllOf(testing::Ge(350), testing::Le(600)));
  EXPECT_NEAR(first.counts.on_time_packets[0], count_packets({&primary_}), 1);
}

TEST_F(TurnAccessCutTest, StandbyTakesOverIfOnlyTheDirectionToTheClientIsCut) {
  mesh_.link_filter = [&](const auto& datagram) { return datagram.destination != primary_.address; };
  peer_.send_channel_data(peer_check_);
  send_media(mesh_, {&primary_, &peer_}, 1s);
  EXPECT_FALSE(standby_.deliveries.empty());
  send_media(mesh_, {&primary_, &peer_}, 300ms);
  expect_takeover();
  send_media(mesh_, {&standby_, &peer_}, 4s);
  EXPECT_GE(count_packets({&standby_}), 200);
}

TEST_F(TurnAccessCutTest, FeedbackOnTheStandbysDeliveriesDoesNotHideTheGapOfAOneWayCut) {
  mesh_.link_filter = [&](const auto& datagram) { return datagram.destination != primary_.address; };
  send_media(mesh_, {&primary_, &peer_}, 800ms);
  primary_.send_channel_data(ByteVector{0x8f, 205, 0, 1, 0, 0, 0, 0});
  expect_takeover();
  send_media(mesh_, {&standby_, &peer_}, 4s);
  EXPECT_GE(take_sessions(1).at(0).counts.longest_audio_gap_ms, 500);
}

TEST_F(TurnAccessCutTest, CutOfAListenerIsFoundByItsMissingFeedback) {
  for (int step = 0; step < 12; ++step) {
    send_media(mesh_, {&peer_}, 240ms);
    primary_.send_channel_data(ByteVector{0x8f, 205, 0, 1, 0, 0, 0, 0});
  }
  mesh_.link_filter = [&](const auto& datagram) {
    return datagram.source != primary_.address && datagram.destination != primary_.address;
  };
  send_media(mesh_, {&peer_}, 800ms);
  EXPECT_GT(count_packets({&standby_}), 0);
  expect_takeover();
  send_media(mesh_, {&standby_, &peer_}, 4s);
  const ReceptionCounts counts = take_sessions(1).at(0).counts;
  EXPECT_THAT(counts.longest_audio_gap_ms, testing::AllOf(testing::Ge(600), testing::Le(800)));
  EXPECT_LE(counts.bad_window_count, 1);
  report_expected_failure(counts.bad_window_count == 0, "K1141: the record of a cut lacks its bad window");
}

TEST_F(TurnAccessCutTest, CutOfOnlyTheUplinkIsExpectedToCountAsAGap) {
  mesh_.link_filter = [&](const auto& datagram) { return datagram.source != primary_.address; };
  send_media(mesh_, {&primary_, &peer_}, 560ms);
  expect_takeover();
  send_media(mesh_, {&standby_, &peer_}, 4s);
  EXPECT_EQ(count_packets({&primary_, &standby_}), 383);
  const ReceptionCounts counts = take_sessions(1).at(0).counts;
  EXPECT_LE(counts.longest_audio_gap_ms, 700);
  report_expected_failure(counts.longest_audio_gap_ms > 200, "K1141: a cut of the uplink is recorded as a gap");
}

TEST_F(TurnAccessCutTest, NeitherLossNorAnOutageOfItsOwnLinkMovesAListener) {
  Random random(1);
  uint64_t loss_percent = 0;
  mesh_.link_filter = [&](const auto& datagram) {
    const auto is_client = [&](const auto& address) {
      return address == primary_.address || address == standby_.address;
    };
    return (!is_client(datagram.source) && !is_client(datagram.destination)) || random() % 100 >= loss_percent;
  };
  send_media(mesh_, {&peer_}, 3s);
  for (Duration outage = 400ms; outage < 2500ms; outage += 130ms) {
    loss_percent = 100;
    send_media(mesh_, {&peer_}, outage);
    loss_percent = 0;
    primary_.send_channel_data(make_check("peer:own", ++transaction_));
    send_media(mesh_, {&peer_}, 1s);
  }
  loss_percent = 20;
  for (int step = 0; step < 240; ++step) {
    primary_.send_channel_data(make_check("peer:own", ++transaction_));
    send_media(mesh_, {&peer_}, 500ms);
  }
  EXPECT_FALSE(has_arrived(standby_, peer_check_));
}

TEST_F(TurnAccessCutTest, CutDuringAHoldIsNoAudioGap) {
  for (int step = 0; step < 5; ++step) {
    primary_.send_channel_data(make_check("peer:own", ++transaction_));
    mesh_.run_for(500ms);
  }
  mesh_.link_filter = [&](const auto& datagram) {
    return datagram.source != primary_.address && datagram.destination != primary_.address;
  };
  peer_.send_channel_data(peer_check_);
  mesh_.run_for(1500ms);
  expect_takeover();
  mesh_.run_for(3s);
  EXPECT_LT(take_sessions(1).at(0).counts.longest_audio_gap_ms, 200);
}

TEST_F(TurnAccessCutTest, CutTowardsTheClientIsFoundWithoutACheckOfThePeer) {
  mesh_.link_filter = [&](const auto& datagram) { return datagram.destination != primary_.address; };
  send_media(mesh_, {&primary_, &peer_}, 800ms);
  EXPECT_GT(count_packets({&standby_}), 0);
  expect_takeover();
}

TEST_F(TurnAccessCutTest, PeersRecordHasTheAudioThatReachedNoRelay) {
  uint16_t sequence = 65'500;
  const auto send_audio = [&](const TurnTestClient& client, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 20ms) {
      client.send_channel_data(make_numbered_audio(++sequence));
      send_media(mesh_, {&peer_}, 20ms);
    }
  };
  send_audio(primary_, 1s);
  mesh_.link_filter = [&](const auto& datagram) {
    return datagram.source != primary_.address && datagram.destination != primary_.address;
  };
  send_audio(primary_, 800ms);
  ASSERT_TRUE(has_arrived(standby_, peer_check_));
  send_audio(standby_, 6s);
  ASSERT_EQ(peer_.refresh_allocation(0), kNone);
  const ReceptionCounts counts = take_sessions(2).at(0).counts;
  EXPECT_EQ(counts.expected_packets[0] - counts.on_time_packets[0], 40);
  EXPECT_NEAR(counts.longest_audio_gap_ms, 860, 20);
  EXPECT_EQ(counts.bad_window_count, 1);
}

TEST_F(TurnFailoverTest, EachWindowOfALongGapOfRtpSequenceNumbersIsBad) {
  for (uint16_t sequence = 0; sequence < 1200; ++sequence) {
    // From 7 to 19 s after the call's first audio.
    if (sequence < 200 || sequence >= 800) primary_.send_channel_data(make_numbered_audio(sequence));
    if (sequence % 100 == 0) primary_.send_channel_data(make_check("peer:own", ++transaction_));
    send_media(mesh_, {&peer_}, 20ms);
  }
  ASSERT_EQ(peer_.refresh_allocation(0), kNone);
  EXPECT_EQ(take_sessions(2).at(0).counts.bad_window_count, 3);
}

TEST_F(TurnFailoverTest, NeitherReorderingNorAPauseNorAJumpOfRtpSequenceNumbersIsALoss) {
  const auto send_audio = [&](std::initializer_list<uint16_t> sequences) {
    for (const uint16_t sequence : sequences) {
      primary_.send_channel_data(make_numbered_audio(sequence));
      send_media(mesh_, {&peer_}, 20ms);
    }
  };
  send_audio({7, 20, 3, 30});
  for (uint16_t sequence = 100; sequence < 120; ++sequence) send_audio({sequence});
  send_audio({122, 120, 121, 121, 123});
  send_media(mesh_, {&peer_}, 2s);
  send_audio({124, 125, 9000, 9001, 500, 501});
  ASSERT_EQ(peer_.refresh_allocation(0), kNone);
  const ReceptionCounts counts = take_sessions(2).at(0).counts;
  EXPECT_EQ(counts.expected_packets, counts.on_time_packets);
  EXPECT_LT(counts.longest_audio_gap_ms, 100);
}

TEST_F(TurnAccessCutTest, ClientThatSendsFeedbackGetsNoProbes) {
  primary_.rejects_invalid_checks = false;
  primary_.deliveries.clear();
  for (int step = 0; step < 20; ++step) {
    primary_.send_channel_data(ByteVector{0x8f, 205, 0, 1, 0, 0, 0, 0});
    send_media(mesh_, {&primary_, &peer_}, 240ms);
  }
  EXPECT_EQ(primary_.deliveries.size(), count_packets({&primary_}));
}

TEST_F(TurnAccessCutTest, NeitherLossNorAnOutageOfTheClientsOwnDownlinkMovesIt) {
  Random random(1);
  bool is_down = false;
  uint64_t loss_percent = 0;
  mesh_.link_filter = [&](const auto& datagram) {
    const auto is_client = [&](const auto& address) {
      return address == primary_.address || address == standby_.address;
    };
    if (!is_client(datagram.source) && !is_client(datagram.destination)) return true;
    return !(is_down && is_client(datagram.destination)) && random() % 100 >= loss_percent;
  };
  for (Duration outage = 400ms; outage < 2500ms; outage += 130ms) {
    is_down = true;
    send_media(mesh_, {&primary_, &peer_}, outage);
    is_down = false;
    send_media(mesh_, {&primary_, &peer_}, 1s);
  }
  loss_percent = 20;
  send_media(mesh_, {&primary_, &peer_}, 2min);
  EXPECT_FALSE(has_arrived(standby_, peer_check_));
}

TEST_F(TurnAccessCutTest, DrainedStandbyKeepsTheClientUntilThePrimaryReachesItAgain) {
  mesh_.link_filter = [&](const auto& datagram) {
    return datagram.source != primary_.address && datagram.destination != primary_.address;
  };
  send_media(mesh_, {&primary_, &peer_}, 560ms);
  expect_takeover();
  send_media(mesh_, {&standby_, &peer_}, 3s);
  for (RelayId relay = 1; relay <= 4; ++relay)
    mesh_.get_relay(relay).apply_control_update({.policy = TrafficPolicy{{{{PolicyScope::kRelay, "relay-3"}, true}}}});
  const size_t packet_count = count_packets({&standby_});
  send_media(mesh_, {&standby_, &peer_}, 10s);
  EXPECT_EQ(count_packets({&standby_}), packet_count + 500);
  primary_.deliveries.clear();
  mesh_.link_filter = [](const auto&) { return true; };
  send_media(mesh_, {&standby_, &peer_}, 500ms);
  EXPECT_TRUE(has_arrived(primary_, peer_check_));
}

TEST_F(TurnAccessCutTest, NeitherAHoldNorAnOutageOfTheClientsOwnLinkMovesIt) {
  for (const Duration outage : {380ms, 450ms, 520ms, 1s + 0ms, 2s + 30ms}) {
    mesh_.link_filter = [&](const auto& datagram) {
      return std::ranges::none_of(std::array{primary_.address, standby_.address}, [&](const SocketAddress& address) {
        return datagram.source == address || datagram.destination == address;
      });
    };
    send_media(mesh_, {&primary_, &peer_}, outage);
    mesh_.link_filter = [](const auto&) { return true; };
    send_media(mesh_, {&primary_, &peer_}, 1s);
  }
  peer_.deliveries.clear();
  send_media(mesh_, {&peer_}, 3s);
  EXPECT_FALSE(has_arrived(standby_, peer_check_));
  EXPECT_TRUE(peer_.deliveries.empty());
}

TEST_F(TurnFailoverTest, IceRestartToAnotherPairOfRelaysIsRecordedAsAMoveAndDegradesNobody) {
  const TurnCredential credential = TurnMesh::make_credential(mesh_.issue_ticket(5, 0, {4, 2}, {2}), true, 1);
  TurnTestClient& successor = add_allocation(4, primary_, credential);
  ASSERT_EQ(successor.bind_channel(peer_.relayed_address), kNone);
  send_media(mesh_, {&primary_, &peer_}, 2s);
  successor.send_channel_data(make_check("peer2:own2", 3));
  send_media(mesh_, {&primary_, &peer_}, 100ms);
  send_media(mesh_, {&successor, &peer_}, 13s);
  EXPECT_EQ(count_packets({&primary_, &successor}), 905);
  const LoadReport report = mesh_.get_relay(1).build_load_report();
  EXPECT_TRUE(report.status_changes.empty());
  const CallQuality& record = report.ended_calls.at(0);
  EXPECT_EQ(record.session.end, SessionEnd::kMoved);
  EXPECT_EQ(record.counts.expected_packets, record.counts.on_time_packets);
  // Neither old relay can take the call again.
  for (TurnTestClient* client : {&primary_, &standby_}) EXPECT_EQ(client->refresh_allocation(), kAllocationMismatch);
  mesh_.pause_relay(1, 1h);
  send_media(mesh_, {&successor, &peer_}, 2s);
  EXPECT_FALSE(has_arrived(standby_, peer_check_));
  for (const RelayId relay : {2, 4}) EXPECT_FALSE(has_reported_degradation(relay)) << relay;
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

TEST_F(TurnFailoverTest, OnlyThePairWithThePeersLowestCandidateIsAnswered) {
  for (const auto& [relay_index, uses_tls] : {std::pair(1, false), {1, true}, {0, true}, {0, false}})
    ASSERT_EQ(primary_.create_permission(get_stream_address(relay_index, uses_tls)), kNone);
  EXPECT_FALSE(is_check_answered(primary_, get_stream_address(0, false)));
  EXPECT_TRUE(is_check_answered(primary_, get_stream_address(1, true)));
}

// libwebrtc prunes the offered pair unless it outranks the selected one, which it then leaves only after 2.5 s.
TEST_F(TurnFailoverTest, OfferIsExpectedNotToOutrankThePairOfAPeerWithOnlyUdp) {
  const RelayedAddresses addresses(5);
  const SocketAddress selected_address = find_media_source(primary_).value();
  // The offered pair has the priority of the client's own candidate over UDP.
  report_expected_failure(addresses.get_rank(1, selected_address) >= CandidateRank::kOther,
                          "K745: Chromium needs 3 s to fail over if its peer has no candidate over TCP or TLS");
  mesh_.pause_relay(1, 1h);
  send_media(mesh_, {&peer_}, 2500ms);
  expect_takeover();
  EXPECT_GE(count_packets({&standby_}), 100);
}

TEST_F(TurnFailoverTest, ClientReturnsToThePairOfLowPriorityAfterATakeover) {
  const SocketAddress low_address = get_stream_address(1, false);
  ASSERT_EQ(standby_.create_permission(low_address), kNone);
  mesh_.pause_relay(1, 1h);
  send_media(mesh_, {&peer_}, 400ms);
  expect_takeover();
  const SocketAddress offered_address = standby_.deliveries.at(0).peer;
  send_media(mesh_, {&standby_, &peer_}, 1s);
  const ByteVector check = make_check("own:peer", 3);
  peer_.send_channel_data(check);
  ASSERT_TRUE(has_arrived(standby_, check));
  ASSERT_EQ(standby_.deliveries.back().peer, low_address);
  EXPECT_EQ(find_media_source(standby_), offered_address);

  standby_.send_indication(low_address, encode_stun(decode_stun(check).value().make_response()));
  EXPECT_EQ(find_media_source(standby_), low_address);
  EXPECT_FALSE(is_check_answered(standby_, offered_address));
  EXPECT_TRUE(is_check_answered(standby_, low_address));
}

TEST_F(TurnFailoverTest, IceRestartOfBothAgentsSilencesTheOldPair) {
  ASSERT_TRUE(is_check_answered(primary_, peer_.relayed_address));
  TurnTestClient& successor = add_allocation(1, primary_, credential_);
  ASSERT_EQ(successor.create_permission(peer_.relayed_address), kNone);
  EXPECT_TRUE(is_check_answered(primary_, peer_.relayed_address));

  const SocketAddress new_address = get_stream_address(0, false, 1);
  ASSERT_EQ(successor.create_permission(new_address), kNone);
  EXPECT_EQ(find_media_source(successor), new_address);
  EXPECT_FALSE(is_check_answered(primary_, peer_.relayed_address));
  peer_.send_channel_data(make_check("own2:peer2", 3));
  EXPECT_TRUE(is_check_answered(successor, new_address, "peer2:own2"));
  peer_.send_channel_data(make_check("own2:peer2", 4));
  send_media(mesh_, {&primary_, &peer_}, 10s);
  EXPECT_EQ(find_media_source(successor), new_address);
}

TEST_F(TurnFailoverTest, OldPairIsAnsweredWhileThePeerLacksTheAnswerToItsRestart) {
  ASSERT_TRUE(is_check_answered(primary_, peer_.relayed_address));
  TurnTestClient& successor = add_allocation(1, primary_, credential_);
  ASSERT_EQ(successor.bind_channel(peer_.relayed_address), kNone);
  const ByteVector check = make_check("peer2:own2", 3);
  successor.send_channel_data(check);
  mesh_.run_for(20ms);
  peer_.send_channel_data(encode_stun(decode_stun(check).value().make_response()));
  send_media(mesh_, {&primary_, &peer_}, 4200ms);
  for (uint8_t transaction = 100; transaction < 104; ++transaction) {
    peer_.send_channel_data(make_check("own:peer", transaction));
    EXPECT_TRUE(has_arrived(primary_, make_check("own:peer", transaction)));
    send_media(mesh_, {&primary_, &peer_}, 1s);
  }
  peer_.send_channel_data(make_check("own2:peer2", 4));
  send_media(mesh_, {&primary_, &peer_}, 5s);
  EXPECT_FALSE(is_check_answered(primary_, peer_.relayed_address));
  EXPECT_TRUE(find_media_source(successor));
}

TEST_F(TurnFailoverTest, ClientsCheckShowsAnIceRestartOfAPeerWithItsFormerPorts) {
  ASSERT_TRUE(is_check_answered(primary_, peer_.relayed_address));
  TurnTestClient& successor = add_allocation(1, primary_, credential_);
  ASSERT_EQ(successor.bind_channel(peer_.relayed_address), kNone);
  successor.send_channel_data(make_check("peer:own2", 3));
  EXPECT_TRUE(is_check_answered(primary_, peer_.relayed_address));
  successor.send_channel_data(make_check("peer2:own2", 4));
  EXPECT_FALSE(is_check_answered(primary_, peer_.relayed_address));
  EXPECT_TRUE(find_media_source(successor));
}

TEST_F(TurnFailoverTest, PeersCheckShowsAnIceRestartAndOneThatFailsIsUndone) {
  ASSERT_TRUE(is_check_answered(primary_, peer_.relayed_address));
  TurnTestClient& successor = add_allocation(1, primary_, credential_);
  ASSERT_EQ(successor.create_permission(peer_.relayed_address), kNone);
  const ByteVector check = make_check("own2:peer2", 3);
  peer_.send_channel_data(check);
  EXPECT_TRUE(has_arrived(successor, check));
  EXPECT_FALSE(find_media_source(primary_));
  send_media(mesh_, {&primary_, &peer_}, 8s);
  EXPECT_TRUE(find_media_source(primary_));
  EXPECT_TRUE(is_check_answered(primary_, peer_.relayed_address));
}

TEST_F(TurnFailoverTest, StandbyKeepsOnlyTheNewestAllocationAliveAndTakesOverOnIt) {
  TurnTestClient& successor = add_allocation(3, standby_, credential_);
  ASSERT_EQ(successor.create_permission(peer_.relayed_address), kNone);
  send_media(mesh_, {&primary_, &peer_}, 10s);
  EXPECT_TRUE(standby_.deliveries.empty());
  EXPECT_EQ(successor.deliveries.size(), 1);
  ASSERT_EQ(standby_.refresh_allocation(0), kNone);
  send_media(mesh_, {&primary_, &peer_}, 2s);
  mesh_.pause_relay(1, 1h);
  send_media(mesh_, {&peer_}, 400ms);
  EXPECT_TRUE(has_arrived(successor, peer_check_));
}

// A NAT gives each socket of the client another IP address.
class TurnNatPoolTest : public TurnFailoverTest {
 protected:
  TurnTestClient& add_pooled_allocation(RelayId relay) {
    TurnTestClient& client = mesh_.add_client(relay, credential_);
    EXPECT_EQ(client.allocate_address(), kNone);
    EXPECT_EQ(client.bind_channel(peer_.relayed_address), kNone);
    return client;
  }
};

TEST_F(TurnNatPoolTest, ClientsCheckShowsAnIceRestart) {
  ASSERT_TRUE(is_check_answered(primary_, peer_.relayed_address));
  TurnTestClient& successor = add_pooled_allocation(1);
  successor.send_channel_data(make_check("peer2:own2", 4));
  EXPECT_FALSE(is_check_answered(primary_, peer_.relayed_address));
  EXPECT_TRUE(find_media_source(successor));
}

TEST_F(TurnNatPoolTest, PeersCheckShowsAnIceRestart) {
  ASSERT_TRUE(is_check_answered(primary_, peer_.relayed_address));
  TurnTestClient& successor = add_pooled_allocation(1);
  const ByteVector check = make_check("own2:peer2", 3);
  peer_.send_channel_data(check);
  EXPECT_TRUE(has_arrived(successor, check));
}

TEST_F(TurnNatPoolTest, FurtherNetworkIsNoIceRestart) {
  ASSERT_TRUE(is_check_answered(primary_, peer_.relayed_address));
  TurnTestClient& cellular = add_pooled_allocation(1);
  ASSERT_EQ(cellular.create_permission(get_stream_address(0, false, 1)), kNone);
  cellular.send_channel_data(make_check("peer:own", 4, 900));
  EXPECT_TRUE(is_check_answered(primary_, peer_.relayed_address));
  EXPECT_FALSE(find_media_source(cellular));
}

TEST_F(TurnNatPoolTest, StandbyKeepsOnlyTheAllocationOfTheRestartAlive) {
  TurnTestClient& successor = add_pooled_allocation(3);
  successor.send_channel_data(make_check("peer2:own2", 4));
  send_media(mesh_, {&primary_, &peer_}, 10s);
  EXPECT_TRUE(standby_.deliveries.empty());
  EXPECT_EQ(successor.deliveries.size(), 1);
}

TEST_F(TurnFailoverTest, LaterCredentialReplacesTheSibling) {
  const TurnCredential credential = TurnMesh::make_credential(mesh_.issue_ticket(5, 0, {1, 4}, {2}));
  add_allocation(1, primary_, credential);
  TurnTestClient& new_standby = add_allocation(4, standby_, credential);
  ASSERT_EQ(new_standby.bind_channel(peer_.relayed_address), kNone);
  for (int round = 0; round < 3; ++round) {
    EXPECT_FALSE(is_check_answered(new_standby, peer_.relayed_address));
    send_media(mesh_, {&primary_, &peer_}, 1s);
  }
}

TEST_F(TurnFailoverTest, ReplacedStandbyDoesNotTakeOver) {
  add_allocation(1, primary_, TurnMesh::make_credential(mesh_.issue_ticket(5, 0, {1, 4}, {2})));
  send_media(mesh_, {&primary_, &peer_}, 7s);
  mesh_.pause_relay(1, 1h);
  send_media(mesh_, {&peer_}, 1s);
  EXPECT_FALSE(has_arrived(standby_, peer_check_));
}

TEST_F(TurnFailoverTest, RestartedPrimaryLeavesTheClientWithItsStandbyAndRecordsNoSession) {
  mesh_.get_relay(1).begin_drain();
  send_media(mesh_, {&primary_, &peer_}, 200ms);
  expect_takeover();
  send_media(mesh_, {&standby_, &peer_}, 3s);
  mesh_.restart_relay(1, mesh_.get_address(1));
  send_media(mesh_, {&standby_, &peer_}, 5s);
  TurnTestClient& successor = add_allocation(1, primary_, credential_);
  ASSERT_EQ(successor.bind_channel(peer_.relayed_address), kNone);
  EXPECT_FALSE(is_check_answered(successor, peer_.relayed_address));
  send_media(mesh_, {&standby_, &peer_}, 3s);
  EXPECT_TRUE(take_sessions(1).empty());
}

TEST_F(TurnFailoverTest, DrainIsRecordedAsAMoveAndDegradesNobody) {
  mesh_.get_relay(1).begin_drain();
  send_media(mesh_, {&primary_, &peer_}, 200ms);
  expect_takeover();
  send_media(mesh_, {&standby_, &peer_}, 4s);
  for (const RelayId relay : {2, 3}) EXPECT_FALSE(has_reported_degradation(relay)) << relay;
  ASSERT_EQ(standby_.refresh_allocation(0), kNone);
  mesh_.run_for(100ms);
  const CallQuality first = take_sessions(1).at(0);
  const CallQuality second = take_sessions(3).at(0);
  EXPECT_EQ(first.session.end, SessionEnd::kMoved);
  ParticipantQuality quality;
  EXPECT_FALSE(quality.add_record(first));
  EXPECT_TRUE(quality.add_record(second));
  EXPECT_EQ(quality.count_sessions(), 2);
  const ReceptionCounts total = quality.get_total().value();
  EXPECT_TRUE(total.is_final);
  EXPECT_EQ(total.failover_count, 1);
  EXPECT_EQ(total.expected_packets, total.on_time_packets);
  EXPECT_LT(total.longest_audio_gap_ms, 200);
}

TEST_F(TurnFailoverTest, RecordHasTheIpBytesToTheClient) {
  size_t byte_count = 0;
  for (const auto& delivery : primary_.deliveries) byte_count += 28 + kChannelHeaderSize + delivery.payload.size();
  ASSERT_EQ(primary_.refresh_allocation(0), kNone);
  EXPECT_NEAR(take_sessions(1).at(0).session.downlink_bytes, byte_count, 2 * 132);
}

TEST_F(TurnFailoverTest, DrainIsNoVideoFreeze) {
  send_media(mesh_, {&primary_, &peer_}, 2s, 200);
  mesh_.get_relay(1).begin_drain();
  send_media(mesh_, {&primary_, &peer_}, 200ms, 200);
  expect_takeover();
  // The client changes its pair late.
  send_media(mesh_, {&primary_, &peer_}, 1s, 200);
  send_media(mesh_, {&standby_, &peer_}, 4s, 200);
  for (TurnTestClient* client : {&standby_, &peer_}) ASSERT_EQ(client->refresh_allocation(0), kNone);
  for (const RelayId relay : {1, 2, 3}) EXPECT_EQ(take_sessions(relay).at(0).counts.video_freeze_ms, 0) << relay;
}

TEST_F(TurnFailoverTest, ChecksOfAClientThatHasMovedDoNotProlongADrain) {
  mesh_.get_relay(1).begin_drain();
  send_media(mesh_, {&primary_, &peer_}, 200ms);
  expect_takeover();
  for (int round = 0; round < 8; ++round) {
    primary_.send_channel_data(make_check("peer:own", 9));
    send_media(mesh_, {&standby_, &peer_}, 500ms);
  }
  EXPECT_TRUE(mesh_.get_relay(1).is_drained());
}

TEST_F(TurnFailoverTest, NoticesOfTheStandbyDoNotProlongADrain) {
  mesh_.get_relay(1).begin_drain();
  send_media(mesh_, {&primary_, &peer_}, 200ms);
  expect_takeover();
  send_media(mesh_, {&standby_, &peer_}, 4s);
  for (int step = 0; step < 20; ++step) {
    send_media(mesh_, {&standby_, &peer_}, 100ms);
    ASSERT_TRUE(mesh_.get_relay(1).is_drained());
  }
}

TEST_F(TurnFailoverTest, PausedPrimaryReportsOnlyTheOutageBeforeTheTakeover) {
  mesh_.pause_relay(1, 5s);
  send_media(mesh_, {&peer_}, 400ms);
  expect_takeover();
  send_media(mesh_, {&standby_, &peer_}, 4540ms);
  primary_.send_channel_data(make_check("peer:own", 9));
  send_media(mesh_, {&standby_, &peer_}, 10s);
  const LoadReport report = mesh_.get_relay(1).build_load_report();
  EXPECT_TRUE(report.status_changes.empty());
  const CallQuality& record = report.ended_calls.at(0);
  EXPECT_EQ(record.session.end, SessionEnd::kMoved);
  EXPECT_THAT(record.counts.longest_audio_gap_ms, testing::AllOf(testing::Ge(100), testing::Le(400)));
  EXPECT_THAT(record.counts.expected_packets[0] - record.counts.on_time_packets[0],
              testing::AllOf(testing::Ge(5), testing::Le(20)));
  EXPECT_EQ(record.counts.bad_window_count, 0);
}

TEST_F(TurnFailoverTest, IsolatedStandbyDoesNotTakeOver) {
  cut_off_relay(3);
  send_media(mesh_, {&primary_, &peer_}, 6s);
  mesh_.link_filter = [](const auto&) { return true; };
  send_media(mesh_, {&primary_, &peer_}, 10s);
  const LoadReport report = mesh_.get_relay(3).build_load_report();
  EXPECT_TRUE(report.status_changes.empty());
  EXPECT_TRUE(report.ended_calls.empty());
  EXPECT_FALSE(has_arrived(standby_, peer_check_));
}

TEST_F(TurnFailoverTest, PrimaryThatReturnsFromANetworkOutageReportsOnlyTheOutageBeforeTheTakeover) {
  cut_off_relay(1);
  send_media(mesh_, {&peer_}, 400ms);
  expect_takeover();
  send_media(mesh_, {&standby_, &peer_}, 15s);
  mesh_.link_filter = [](const auto&) { return true; };
  send_media(mesh_, {&standby_, &peer_}, 10s);
  const LoadReport report = mesh_.get_relay(1).build_load_report();
  EXPECT_TRUE(report.status_changes.empty());
  const CallQuality& record = report.ended_calls.at(0);
  EXPECT_EQ(record.session.end, SessionEnd::kMoved);
  EXPECT_LE(record.counts.longest_audio_gap_ms, 400);
  EXPECT_LE(record.counts.expected_packets[0] - record.counts.on_time_packets[0], 20);
  EXPECT_EQ(record.counts.bad_window_count, 0);
}

TEST_F(TurnFailoverTest, PrimaryThatReturnsFromANetworkOutageRecordsTheMoveOfAClientOnHold) {
  for (int round = 0; round < 2; ++round) {
    primary_.send_channel_data(make_check("peer:own", ++transaction_));
    send_media(mesh_, {&peer_}, 2s);
  }
  cut_off_relay(1);
  send_media(mesh_, {&peer_}, 400ms);
  expect_takeover();
  send_media(mesh_, {&standby_, &peer_}, 15s);
  mesh_.link_filter = [](const auto&) { return true; };
  send_media(mesh_, {&standby_, &peer_}, 10s);
  const LoadReport report = mesh_.get_relay(1).build_load_report();
  EXPECT_TRUE(report.status_changes.empty());
  EXPECT_EQ(report.ended_calls.at(0).session.end, SessionEnd::kMoved);
}

TEST_F(TurnFailoverTest, ClientThatVanishesAfterItsStandbyFailsIsReported) {
  mesh_.pause_relay(3, 1h);
  send_media(mesh_, {&primary_, &peer_}, 6s);
  send_media(mesh_, {&peer_}, 7s);
  EXPECT_EQ(mesh_.get_relay(1).build_load_report().status_changes.at(0).reason, StatusReason::kNoRelay);
}

TEST_F(TurnFailoverTest, ClientThatVanishesBeforeItsStandbyFailsIsReported) {
  send_media(mesh_, {&peer_}, 3s);
  mesh_.pause_relay(3, 1h);
  send_media(mesh_, {&peer_}, 4s);
  EXPECT_EQ(mesh_.get_relay(1).build_load_report().status_changes.at(0).reason, StatusReason::kNoRelay);
}

TEST_F(TurnFailoverTest, StandbyReportsTheClientOnlyOnceItAnswersTheTakeover) {
  mesh_.pause_relay(1, 1h);
  for (size_t index = 0; index < kCallSliceCount; ++index) {
    send_media(mesh_, {&peer_}, 100ms);
    const LoadReport report = mesh_.get_relay(3).build_load_report();
    EXPECT_TRUE(report.status_changes.empty() && report.active_calls.empty()) << index;
  }
  expect_takeover();
  const LoadReport report = mesh_.get_relay(3).build_load_report();
  EXPECT_EQ(report.status_changes.size(), 1);
  EXPECT_FALSE(report.active_calls.empty());
}

TEST_F(TurnFailoverTest, UnansweredTakeoverKeepsThePeerDegradedAndDeliversNothing) {
  mesh_.link_filter = [&](const auto& datagram) { return datagram.destination != standby_.address; };
  mesh_.pause_relay(1, 1h);
  send_media(mesh_, {&peer_}, 1s);
  for (int step = 0; step < 50; ++step) {
    ASSERT_EQ(mesh_.get_relay(2).get_status().degraded_caller_count, 1) << step;
    send_media(mesh_, {&peer_}, 100ms);
  }
  const ReceptionCounts counts = take_sessions(3).at(0).counts;
  EXPECT_EQ(counts.on_time_packets[0], 0);
  EXPECT_GE(counts.longest_audio_gap_ms, 2900);
}

TEST_F(TurnFailoverTest, OnlyTheServingRelayListsTheClient) {
  const auto count_listings = [&](RelayId relay) {
    return std::ranges::count_if(mesh_.get_relay(relay).build_load_report().active_calls,
                                 [](const ActiveCall& call) { return call.turn_instance_id != 0; });
  };
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(count_listings(1), 1);
    EXPECT_EQ(count_listings(3), 0);
    send_media(mesh_, {&primary_, &peer_}, kTurnCallerListInterval);
  }
}

// Both participants have libwebrtc, and allocations at relays 1 and 2. The parameter shifts the second one's timers.
class TurnSharedRelayTest : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    for (const ParticipantIndex index : {0, 1}) {
      const TurnCredential credential = TurnMesh::make_credential(mesh_.issue_ticket(6, index, {1, 2}, {1, 2}));
      for (const RelayId relay : {1, 2}) {
        clients_[index].push_back(&mesh_.add_client(relay, credential));
        ASSERT_EQ(clients_[index].back()->allocate_address(), kNone);
      }
      mesh_.run_for(GetParam() * 1ms);
    }
    for (const ParticipantIndex index : {0, 1}) {
      for (TurnTestClient* client : clients_[index]) client->bind_channel(clients_[index ^ 1][0]->relayed_address);
    }
    for (int round = 0; round < 2; ++round) {
      clients_[0][0]->send_channel_data(make_check("second:first", 1));
      clients_[1][0]->send_channel_data(make_check("first:second", 2));
      send_media(mesh_, {clients_[0][0], clients_[1][0]}, 1500ms);
    }
  }

  // Each client answers the offer. For duration, each sends at the relay of its index.
  void run_call(size_t first_index, size_t second_index, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 20ms) {
      for (const auto& clients : clients_) {
        if (!clients[1]->deliveries.empty() && answered_.insert(clients[1]).second)
          clients[1]->send_channel_data(encode_stun({.message_class = StunClass::kSuccess}));
      }
      send_media(mesh_, {clients_[0][first_index], clients_[1][second_index]}, 20ms);
    }
  }

  void cut_trunk() {
    mesh_.link_filter = [&](const auto& datagram) {
      return std::minmax(datagram.source, datagram.destination) !=
             std::minmax(mesh_.get_address(1), mesh_.get_address(2));
    };
  }

  // The media stays at relay 1, and the first client checks its pair at relay 2 once in check_interval.
  void check_standby(Duration check_interval, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += check_interval) {
      clients_[0][1]->send_channel_data(make_check("second:first", 1));
      run_call(0, 0, check_interval);
    }
  }

  TurnMesh mesh_{"aa"};
  // By participant and relay.
  std::array<std::vector<TurnTestClient*>, 2> clients_;
  std::set<const TurnTestClient*> answered_;
};

TEST_P(TurnSharedRelayTest, DrainMovesBothClientsWithoutLossOrDegradation) {
  mesh_.get_relay(1).begin_drain();
  run_call(0, 0, 200ms);
  // The controlling agent moves first, and the controlled one follows only media on the offered pair.
  run_call(1, 0, 400ms);
  const size_t packet_count = count_packets({clients_[1][1]});
  run_call(1, 0, 200ms);
  EXPECT_EQ(count_packets({clients_[1][1]}), packet_count + 10);
  run_call(1, 1, 4s);
  for (const auto& clients : clients_) {
    EXPECT_EQ(count_packets({clients[0], clients[1]}), 390);
    clients[1]->refresh_allocation(0);
  }
  for (const RelayId relay : {1, 2}) {
    const LoadReport report = mesh_.get_relay(relay).build_load_report();
    for (const CallerStatusChange& change : report.status_changes) EXPECT_EQ(change.reason, StatusReason::kNone);
    // A packet that the old instance delivers can count as missed at the new one.
    for (const CallQuality& record : report.ended_calls)
      EXPECT_LE(record.counts.expected_packets[0] - record.counts.on_time_packets[0], 1) << relay;
  }
}

TEST_P(TurnSharedRelayTest, DrainSilencesAnOldPairWhileNeitherClientFollowsTheOffer) {
  mesh_.get_relay(1).begin_drain();
  run_call(0, 0, 1s);
  const size_t packet_count = count_packets({clients_[0][1]}) + count_packets({clients_[1][1]});
  run_call(0, 0, 1s);
  EXPECT_GE(count_packets({clients_[0][1]}) + count_packets({clients_[1][1]}), packet_count + 50);
}

TEST_P(TurnSharedRelayTest, ClientsFindEachOtherAfterARestartWithoutAPause) {
  mesh_.restart_relay(1, mesh_.get_address(1));
  run_call(0, 0, 700ms);
  EXPECT_EQ(answered_.size(), 2);
  run_call(1, 1, 1s);
  for (const auto& clients : clients_) EXPECT_GE(count_packets({clients[1]}), 48);
}

// libwebrtc may repeat a lost check only after those of all other pairs.
TEST_P(TurnSharedRelayTest, FirstChecksAfterACrashReachThePeer) {
  mesh_.pause_relay(1, 1h);
  for (int step = 0; step < 50 && answered_.size() < 2; ++step) run_call(0, 0, 20ms);
  mesh_.run_for(40ms);
  const std::array checks{make_check("second:first", 5), make_check("first:second", 6)};
  for (const size_t index : {0, 1})
    clients_[index][1]->send_indication(clients_[index][1]->deliveries.at(0).peer, checks[index]);
  mesh_.run_for(40ms);
  for (const size_t index : {0, 1}) {
    EXPECT_EQ(std::ranges::count(clients_[index ^ 1][1]->deliveries, checks[index], &TurnTestClient::Delivery::payload),
              1);
  }
}

// Each new instance takes the other for a muted caller. TurnCallerMonitor writes the event.
TEST_P(TurnSharedRelayTest, CrashIsExpectedToLeaveItsGapOutOfTheRecords) {
  mesh_.pause_relay(1, 1h);
  run_call(0, 0, 700ms);
  run_call(1, 1, 3s);
  for (const auto& clients : clients_) {
    EXPECT_GE(count_packets({clients[1]}), 148);
    clients[1]->refresh_allocation(0);
  }
  const std::vector<CallQuality> records = mesh_.get_relay(2).build_load_report().ended_calls;
  ASSERT_EQ(std::ranges::count_if(records, &CallQuality::has_session), 2);
  report_expected_failure(
      std::ranges::all_of(records, [](const auto& record) { return record.counts.longest_audio_gap_ms < 500; }),
      "K1048: the incomplete records of two TURN clients that lose one relay lack their gap");
}

// The second client does not follow an offer, so the media stays at relay 1.
TEST_P(TurnSharedRelayTest, PartitionDegradesNoClientWhosePeerDoesNotFollow) {
  clients_[1][1]->report_stream_end();
  cut_trunk();
  run_call(0, 0, 1s);
  check_standby(480ms, 7200ms);
  mesh_.link_filter = [](const auto&) { return true; };
  check_standby(480ms, 9600ms);
  for (const auto& clients : clients_) {
    EXPECT_EQ(count_packets({clients[0]}), 1040);
    for (TurnTestClient* client : clients) client->refresh_allocation(0);
  }
  for (const RelayId relay : {1, 2}) {
    const LoadReport report = mesh_.get_relay(relay).build_load_report();
    EXPECT_TRUE(report.status_changes.empty()) << relay;
    EXPECT_FALSE(report.ended_calls.empty()) << relay;
    for (const CallQuality& record : report.ended_calls) {
      EXPECT_EQ(record.counts.expected_packets, record.counts.on_time_packets) << relay;
      EXPECT_LT(record.counts.longest_audio_gap_ms, 100) << relay;
    }
  }
}

// libwebrtc checks all pairs frequently once its selected one is silent. Relay 1 may still report to the control nodes.
TEST_P(TurnSharedRelayTest, FrequentChecksShowTheOutageOfAClientWhosePeerDoesNotFollow) {
  clients_[1][1]->report_stream_end();
  mesh_.pause_relay(1, 1h);
  run_call(0, 0, 1s);
  check_standby(480ms, 1920ms);
  check_standby(100ms, 1s);
  EXPECT_THAT(mesh_.get_relay(2).build_load_report().status_changes,
              testing::ElementsAre(testing::Field(&CallerStatusChange::reason, StatusReason::kPeerSilent)));
}

// Both instances of the first client count the pause.
TEST_P(TurnSharedRelayTest, PauseIsExpectedToCountTwiceIfOnlyOneClientFollows) {
  clients_[1][1]->report_stream_end();
  mesh_.pause_relay(1, 8s);
  run_call(0, 0, 3s);
  check_standby(100ms, 6s);
  run_call(1, 0, 10s);
  int64_t missed_count = 0;
  for (const auto& clients : clients_) {
    for (TurnTestClient* client : clients) client->refresh_allocation(0);
  }
  for (const RelayId relay : {1, 2}) {
    for (const CallQuality& record : mesh_.get_relay(relay).build_load_report().ended_calls) {
      if (record.participant == 0 && record.has_session())
        missed_count += record.counts.expected_packets[0] - record.counts.on_time_packets[0];
    }
  }
  // The pause has 400 packets.
  EXPECT_LE(missed_count, 2 * 400);
  report_expected_failure(missed_count > 400, "K1145: two relays count the same outage of a TURN client");
}

// The control nodes report the clients that a failed relay was the last to list.
TEST_P(TurnSharedRelayTest, OnlyTheRelayThatGetsTheDataListsAClientDuringAPartition) {
  const auto count_listings = [&](RelayId relay) {
    return std::ranges::count_if(mesh_.get_relay(relay).build_load_report().active_calls,
                                 [](const ActiveCall& call) { return call.turn_instance_id != 0; });
  };
  cut_trunk();
  run_call(0, 0, 600ms);
  run_call(1, 1, 2s);
  for (const auto& clients : clients_) clients[1]->send_channel_data(ByteVector{0x80, 201, 0, 1, 0, 0, 0, 0});
  run_call(0, 0, 1200ms);
  count_listings(2);
  check_standby(480ms, 4800ms);
  EXPECT_GT(count_listings(1), 0);
  EXPECT_EQ(count_listings(2), 0);
  mesh_.pause_relay(1, 1h);
  run_call(1, 1, 200ms);
  EXPECT_EQ(count_listings(2), 2);
}

// Relay 2 gets the same packets as without the crash, until libwebrtc finds its pair silent after 2.5 s.
TEST_P(TurnSharedRelayTest, CrashAfterAReturnDuringAPartitionIsExpectedToStartNoTakeover) {
  cut_trunk();
  run_call(0, 0, 600ms);
  run_call(1, 1, 5s);
  check_standby(480ms, 2400ms);
  mesh_.pause_relay(1, 1h);
  for (const auto& clients : clients_) clients[1]->deliveries.clear();
  check_standby(480ms, 2400ms);
  const auto is_offer = [](const auto& delivery) { return delivery.payload == make_check("first:second", 2); };
  report_expected_failure(std::ranges::none_of(clients_[0][1]->deliveries, is_offer),
                          "K1056: the crash of a relay that is cut off from the standby costs Chromium about 3.7 s");
  run_call(1, 1, 1s);
  for (const auto& clients : clients_) EXPECT_GE(count_packets({clients[1]}), 48);
}

// Relay 2 misses the first notice of the instance with which relay 1 reclaims the client.
TEST_P(TurnSharedRelayTest, AudioOfTheOlderInstanceIsNoGapBeforeAReclaim) {
  uint16_t sequence = 0;
  const auto send_audio = [&](size_t relay_index, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 20ms, ++sequence) {
      for (const auto& clients : clients_) clients[relay_index]->send_channel_data(make_numbered_audio(sequence));
      if (sequence % 25 == 0) clients_[0][relay_index ^ 1]->send_channel_data(make_check("second:first", 1));
      mesh_.run_for(20ms);
    }
  };
  send_audio(0, 1s);
  cut_trunk();
  send_audio(0, 600ms);
  send_audio(1, 2s);
  send_audio(0, 3s);
  Instant reclaim_time = kNever;
  mesh_.link_filter = [&](const auto& datagram) {
    if (datagram.source != mesh_.get_address(1) || datagram.destination != mesh_.get_address(2)) return true;
    if (reclaim_time == kNever && !mesh_.get_relay(1).build_load_report().ended_calls.empty())
      reclaim_time = mesh_.get_time();
    return reclaim_time == kNever || mesh_.get_time() - reclaim_time > 600ms;
  };
  send_audio(0, 10s);
  const std::vector<CallQuality> records = mesh_.get_relay(2).build_load_report().ended_calls;
  EXPECT_GE(records.size(), 2);
  for (const CallQuality& record : records) EXPECT_LE(record.counts.longest_audio_gap_ms, 500);
}

TEST_P(TurnSharedRelayTest, RecordsHaveTheAudioBetweenAPausedRelayAndItsStandby) {
  uint16_t sequence = 0;
  const auto send_audio = [&](std::optional<size_t> relay_index, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 20ms, ++sequence) {
      for (const auto& clients : clients_) {
        if (relay_index) clients[*relay_index]->send_channel_data(make_numbered_audio(sequence));
      }
      mesh_.run_for(20ms);
    }
  };
  send_audio(0, 1s);
  mesh_.pause_relay(1, 3s);
  send_audio(std::nullopt, 900ms);
  send_audio(1, 8s);
  const LoadReport report = mesh_.get_relay(1).build_load_report();
  ASSERT_EQ(report.ended_calls.size(), 2);
  for (const CallQuality& record : report.ended_calls) {
    EXPECT_NEAR(record.counts.longest_audio_gap_ms, 920, 40);
    EXPECT_NEAR(record.counts.expected_packets[0] - record.counts.on_time_packets[0], 45, 1);
  }
}

// A fresh payload ends the doubt of the resumed relay, which then reports the outage.
TEST_F(TurnFailoverTest, SuccessorRepeatsItsStatusAfterALaterOneOfTheFormerRelay) {
  mesh_.pause_relay(1, 5s);
  send_media(mesh_, {&peer_}, 400ms);
  expect_takeover();
  send_media(mesh_, {&standby_, &peer_}, 4500ms);
  mesh_.get_relay(3).build_load_report();
  primary_.send_channel_data(make_rtp_packet(TurnMesh::kAudioType, 1));
  send_media(mesh_, {&standby_, &peer_}, 5s);
  ASSERT_TRUE(has_reported_degradation(1));
  EXPECT_THAT(mesh_.get_relay(3).build_load_report().status_changes,
              testing::ElementsAre(testing::Field(&CallerStatusChange::reason, StatusReason::kNone)));
}

// Like a relay of 0.3.0, the former one ends without asking for that.
TEST_F(TurnFailoverTest, SuccessorRepeatsItsStatusOnceTheNoticesOfTheFormerRelayHaveStopped) {
  mesh_.get_relay(1).begin_drain();
  send_media(mesh_, {&primary_, &peer_}, 200ms);
  expect_takeover();
  send_media(mesh_, {&standby_, &peer_}, 500ms);
  mesh_.pause_relay(1, 1h);
  mesh_.get_relay(3).build_load_report();
  send_media(mesh_, {&standby_, &peer_}, 15s);
  EXPECT_THAT(mesh_.get_relay(3).build_load_report().status_changes,
              testing::ElementsAre(testing::Field(&CallerStatusChange::reason, StatusReason::kNone)));
}

// Both relays serve during the cut, and libwebrtc can return to the old pair, which is still answered.
TEST_P(TurnSharedRelayTest, ClientThatReturnsDuringAPartitionOfItsRelaysStaysThereWithoutLoss) {
  uint16_t sequence = 0;
  const auto send_audio = [&](size_t first_index, size_t second_index, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 20ms, ++sequence) {
      clients_[0][first_index]->send_channel_data(make_numbered_audio(sequence));
      clients_[1][second_index]->send_channel_data(make_numbered_audio(sequence));
      // The pair that is not selected gets checks.
      if (sequence % 25 == 0) clients_[0][first_index ^ 1]->send_channel_data(make_check("second:first", 1));
      mesh_.run_for(20ms);
    }
  };
  send_audio(0, 0, 1s);
  cut_trunk();
  send_audio(0, 0, 600ms);
  send_audio(1, 1, 5s);
  send_audio(0, GetParam() < 50 ? 0 : 1, 3s);
  mesh_.link_filter = [](const auto&) { return true; };
  send_audio(0, GetParam() < 50 ? 0 : 1, 15s);
  for (const auto& clients : clients_) {
    size_t packet_count = 0;
    for (TurnTestClient* client : clients) {
      packet_count += std::ranges::count_if(client->deliveries, [](const auto& delivery) {
        return is_rtp(delivery.payload) && read_rtp_number(delivery.payload) == 0;
      });
    }
    EXPECT_THAT(packet_count, testing::AllOf(testing::Ge(sequence - 5), testing::Le(sequence)));
  }
  for (const auto& clients : clients_) {
    for (TurnTestClient* client : clients) client->refresh_allocation(0);
  }
  size_t record_count = 0;
  for (const RelayId relay : {1, 2}) {
    for (const CallQuality& record : mesh_.get_relay(relay).build_load_report().ended_calls) {
      ++record_count;
      EXPECT_LE(record.counts.expected_packets[0] - record.counts.on_time_packets[0], 25) << relay;
      EXPECT_LE(record.counts.longest_audio_gap_ms, 500) << relay;
    }
  }
  EXPECT_GE(record_count, 2);
}

TEST_P(TurnSharedRelayTest, PausedRelayReportsOnlyTheOutageBeforeTheTakeover) {
  mesh_.pause_relay(1, 3s);
  for (int step = 0; step < 35; ++step) {
    for (const auto& clients : clients_) clients[0]->queue_channel_data(make_rtp_packet(TurnMesh::kAudioType, 1));
    mesh_.run_for(20ms);
  }
  run_call(1, 1, 12s);
  const LoadReport report = mesh_.get_relay(1).build_load_report();
  EXPECT_TRUE(report.status_changes.empty());
  ASSERT_EQ(report.ended_calls.size(), 2);
  for (const CallQuality& record : report.ended_calls) {
    EXPECT_LE(record.counts.longest_audio_gap_ms, 800);
    EXPECT_LE(record.counts.expected_packets[0] - record.counts.on_time_packets[0], 40);
  }
}

TEST_P(TurnSharedRelayTest, RelayThatCannotReachItsClientsLeavesTheirStatusToTheStandby) {
  for (const auto& clients : clients_) {
    for (TurnTestClient* client : clients) client->rejects_invalid_checks = true;
    clients[0]->send_channel_data(encode_stun({.message_class = StunClass::kSuccess}));
  }
  run_call(0, 0, 1s);
  mesh_.link_filter = [&](const auto& datagram) {
    return std::ranges::none_of(clients_, [&](const auto& clients) {
      return datagram.source == clients[0]->address || datagram.destination == clients[0]->address;
    });
  };
  std::array<StatusReason, 2> newest_reasons{};
  for (int step = 0; step < 400; ++step) {
    const size_t relay_index = step < 40 ? 0 : 1;
    run_call(relay_index, relay_index, 20ms);
    for (const RelayId relay : {2, 1}) {
      for (const CallerStatusChange& change : mesh_.get_relay(relay).build_load_report().status_changes)
        newest_reasons[change.participant] = change.reason;
    }
  }
  EXPECT_THAT(newest_reasons, testing::Each(StatusReason::kNone));
}

TEST_P(TurnSharedRelayTest, ClientWhosePeerDoesNotFollowIsDegraded) {
  for (const RelayId relay : {1, 2}) ASSERT_EQ(mesh_.get_relay(relay).get_status().degraded_caller_count, 0);
  clients_[1][1]->report_stream_end();
  mesh_.pause_relay(1, 1h);
  run_call(1, 0, 3s);
  EXPECT_EQ(mesh_.get_relay(2).get_status().degraded_caller_count, 1);
}

INSTANTIATE_TEST_SUITE_P(OffsetsMs, TurnSharedRelayTest, testing::Values(0, 20, 50, 80));

// Both participants leave relays 1 and 2 for 3 and 4. Each sends on its old pair for as long as that receives.
TEST(TurnDrainedRegionTest, IceRestartOfBothParticipantsMovesTheirMediaToTheNewPairs) {
  TurnMesh mesh("aabb");
  const auto connect_clients = [&](const AttachmentList& relays, RelayId serving_relay, const std::string& username) {
    std::array<TurnTestClient*, 2> clients{};
    for (const ParticipantIndex index : {0, 1}) {
      clients[index] = &mesh.add_client(
          relays.front(), TurnMesh::make_credential(mesh.issue_ticket(6, index, relays, relays), true, serving_relay));
      EXPECT_EQ(clients[index]->allocate_address(), kNone);
    }
    for (const size_t index : {0, 1}) clients[index]->bind_channel(clients[index ^ 1]->relayed_address);
    for (int round = 0; round < 2; ++round) {
      clients[0]->send_channel_data(make_check(username, 1));
      clients[1]->send_channel_data(make_check(swap_fragments(username), 2));
      mesh.run_for(20ms);
    }
    return clients;
  };
  const auto old_clients = connect_clients({1, 2}, kNoRelay, "second:first");
  for (RelayId relay = 1; relay <= 4; ++relay)
    mesh.get_relay(relay).apply_control_update({.policy = TrafficPolicy{{{{PolicyScope::kRegion, "a"}, true}}}});
  send_media(mesh, {old_clients[0], old_clients[1]}, 3s);
  const auto new_clients = connect_clients({3, 4}, 1, "second2:first2");
  for (int round = 0; round < 6; ++round) {
    send_media(mesh, {old_clients[0], old_clients[1]}, 500ms);
    new_clients[0]->send_channel_data(make_check("second2:first2", 1));
    new_clients[1]->send_channel_data(make_check("first2:second2", 2));
  }
  for (const size_t index : {0, 1}) EXPECT_GE(count_packets({new_clients[index]}), 130);
  send_media(mesh, {new_clients[0], new_clients[1]}, 4s);
  for (const size_t index : {0, 1}) EXPECT_EQ(count_packets({old_clients[index], new_clients[index]}), 500);
  for (const RelayId relay : {1, 3}) {
    const LoadReport report = mesh.get_relay(relay).build_load_report();
    EXPECT_FALSE(report.ended_calls.empty()) << relay;
    for (const CallerStatusChange& change : report.status_changes) EXPECT_EQ(change.reason, StatusReason::kNone);
    for (const CallQuality& record : report.ended_calls) {
      EXPECT_NE(record.session.end, SessionEnd::kLost);
      EXPECT_EQ(record.counts.expected_packets, record.counts.on_time_packets);
    }
  }
}

// A participant without libwebrtc has allocations at relays 1 and 3.
class TurnUnsteeredClientTest : public testing::Test {
 protected:
  void SetUp() override {
    for (TurnTestClient* client : {&primary_, &standby_, &peer_}) ASSERT_EQ(client->allocate_address(), kNone);
    for (TurnTestClient* client : {&primary_, &standby_}) client->bind_channel(peer_.relayed_address);
    peer_.bind_channel(primary_.relayed_address);
    primary_.send_channel_data(encode_stun({.username = "peer:own"}));
    peer_.send_channel_data(encode_stun({.username = "own:peer"}));
    send_media(mesh_, {&primary_, &peer_}, 3s);
  }

  // The client checks a pair of its standby. Returns whether that relay then has a degraded caller.
  bool is_degraded_after_check(const std::string& username) {
    standby_.send_channel_data(encode_stun({.username = username}));
    send_media(mesh_, {&peer_}, 4s);
    return mesh_.get_relay(3).get_status().degraded_caller_count > 0;
  }

  TurnMesh mesh_{"abab"};
  const TurnCredential credential_ = TurnMesh::make_credential(mesh_.issue_ticket(5, 0, {1, 3}, {2}));
  TurnTestClient& primary_ = mesh_.add_client(1, credential_);
  TurnTestClient& standby_ = mesh_.add_client(3, credential_);
  TurnTestClient& peer_ = mesh_.add_client(2, TurnMesh::make_credential(mesh_.issue_ticket(5, 1, {2}, {1, 3})));
};

TEST_F(TurnUnsteeredClientTest, StandbyKeepsForwardingDuringAStall) {
  mesh_.pause_relay(1, 1s);
  send_media(mesh_, {&primary_, &peer_}, 4s);
  EXPECT_GE(count_packets({&primary_}), 300);
  EXPECT_TRUE(standby_.deliveries.empty());
  EXPECT_TRUE(mesh_.get_relay(3).build_load_report().ended_calls.empty());
}

TEST_F(TurnUnsteeredClientTest, OnlyAnIceRestartOrDataEndsTheDegradationAfterACrash) {
  mesh_.pause_relay(1, 1h);
  send_media(mesh_, {&peer_}, 1s);
  EXPECT_TRUE(is_degraded_after_check("peer:own"));
  EXPECT_TRUE(is_degraded_after_check("peer:own"));
  EXPECT_FALSE(is_degraded_after_check("peer2:own2"));
}

TEST_F(TurnUnsteeredClientTest, OnlyAnIceRestartMovesItFromADrainingRelay) {
  mesh_.get_relay(1).begin_drain();
  for (const auto& [username, expected_count] : {std::pair("peer:own", 0), std::pair("peer2:own2", 1)}) {
    send_media(mesh_, {&primary_, &peer_}, 500ms);
    standby_.send_channel_data(encode_stun({.username = username}));
    send_media(mesh_, {&primary_, &peer_}, 500ms);
    EXPECT_EQ(mesh_.get_relay(3).get_status().primary_caller_count, expected_count);
  }
}

TEST_F(TurnUnsteeredClientTest, ReconnectionIsNotReportedAsHealthyWhileThePeerCountsItsOutage) {
  mesh_.pause_relay(1, 2s);
  send_media(mesh_, {&peer_}, 2s);
  mesh_.restart_relay(1, mesh_.get_address(1));
  send_media(mesh_, {&peer_}, 1s);
  TurnTestClient& successor = mesh_.add_client(1, credential_);
  ASSERT_EQ(successor.allocate_address(), kNone);
  ASSERT_EQ(successor.bind_channel(peer_.relayed_address), kNone);
  successor.send_channel_data(encode_stun({.username = "peer2:own2"}));
  send_media(mesh_, {&successor, &peer_}, 2s);
  const LoadReport report = mesh_.get_relay(1).build_load_report();
  ASSERT_FALSE(report.status_changes.empty());
  for (const CallerStatusChange& change : report.status_changes) EXPECT_NE(change.reason, StatusReason::kNone);
  for (const ActiveCall& call : report.active_calls) {
    EXPECT_TRUE(call.turn_instance_id == 0 || call.reason != StatusReason::kNone);
    EXPECT_FALSE(call.is_opening);
  }
}

// A later credential has another standby, and lists the serving relay, at which the client does not allocate again.
TEST_F(TurnUnsteeredClientTest, NewConnectionAtARelayThatTheOldCredentialLacksIsAMove) {
  send_media(mesh_, {&peer_}, 400ms);
  TurnTestClient& successor = mesh_.add_client(4, TurnMesh::make_credential(mesh_.issue_ticket(5, 0, {4, 1}, {2})));
  ASSERT_EQ(successor.allocate_address(), kNone);
  ASSERT_EQ(successor.bind_channel(peer_.relayed_address), kNone);
  successor.send_channel_data(encode_stun({.username = "peer2:own2"}));
  send_media(mesh_, {&successor, &peer_}, 25s);
  const LoadReport report = mesh_.get_relay(1).build_load_report();
  EXPECT_TRUE(report.status_changes.empty());
  EXPECT_EQ(report.ended_calls.at(0).session.end, SessionEnd::kMoved);
  EXPECT_LT(report.ended_calls.at(0).counts.longest_audio_gap_ms, 200);
}

TEST_F(TurnUnsteeredClientTest, NewerConnectionGetsAllMediaUntilItFallsSilent) {
  TurnTestClient& successor = mesh_.add_client(1, credential_);
  ASSERT_EQ(successor.allocate_address(), kNone);
  ASSERT_EQ(successor.bind_channel(peer_.relayed_address), kNone);
  successor.send_channel_data(encode_stun({.username = "peer2:own2"}));
  send_media(mesh_, {&successor, &primary_}, 100ms);
  send_media(mesh_, {&successor, &primary_, &peer_}, 2s);
  EXPECT_EQ(count_packets({&successor}), 100);
  send_media(mesh_, {&primary_, &peer_}, 7s);
  primary_.deliveries.clear();
  send_media(mesh_, {&primary_, &peer_}, 1s);
  EXPECT_EQ(count_packets({&primary_}), 50);
}

TEST_F(TurnUnsteeredClientTest, NeedsAnIceRestartAfterACrash) {
  mesh_.pause_relay(1, 1h);
  send_media(mesh_, {&peer_}, 1s);
  report_expected_failure(count_packets({&standby_}) == 0, "a TURN client without libwebrtc does not fail over");
  standby_.send_channel_data(encode_stun({.username = "peer2:own2"}));
  send_media(mesh_, {&peer_}, 1s);
  EXPECT_GE(count_packets({&standby_}), 40);
}

// A participant with libwebrtc has allocations at relays 1 and 3. Its peer is an SDK, whose ticket lists them too. The
// parameter is the peer's primary.
class TurnSdkPeerTest : public testing::TestWithParam<RelayId> {
 protected:
  void SetUp() override {
    peer_.payload_sizes = {};
    const SocketAddress peer_address = SocketAddress::parse_text("192.0.2.99:5004").value();
    for (TurnTestClient* client : {&primary_, &standby_}) {
      ASSERT_EQ(client->allocate_address(), kNone);
      ASSERT_EQ(client->bind_channel(peer_address), kNone);
      client->send_channel_data(make_check("peer:own", client->relay));
    }
    send_media(mesh_, {&primary_}, 1s);
    peer_.client->send_packet(mesh_.get_time(), Layer::kAudio, peer_check_);
    send_media(mesh_, {&primary_}, 3s);
  }

  void send_audio(const TurnTestClient& client, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 20ms) {
      const Instant now = mesh_.get_time();
      peer_.client->send_packet(now, Layer::kAudio, make_rtp_packet(TurnMesh::kAudioType, get_number(now)));
      send_media(mesh_, {&client}, 20ms);
    }
  }

  bool has_got_offer() const {
    return std::ranges::count(standby_.deliveries, peer_check_, &TurnTestClient::Delivery::payload) > 0;
  }

  TurnMesh mesh_{"abab"};
  const AttachmentList peer_relays_ = GetParam() == 1 ? AttachmentList{1, 3, 2} : AttachmentList{2, 1, 3};
  MemoryMesh::Caller& peer_ = mesh_.add_caller(mesh_.issue_ticket(5, 1, peer_relays_, {1, 3}));
  const TurnCredential credential_ = TurnMesh::make_credential(mesh_.issue_ticket(5, 0, {1, 3}, peer_relays_), false);
  TurnTestClient& primary_ = mesh_.add_client(1, credential_);
  TurnTestClient& standby_ = mesh_.add_client(3, credential_);
  const ByteVector peer_check_ = make_check("own:peer", 2);
};

TEST_P(TurnSdkPeerTest, StandbyThatLosesItsTrunksDoesNotTakeOver) {
  mesh_.link_filter = [&](const auto& datagram) {
    return std::ranges::none_of(AttachmentList{1, 2, 4}, [&](RelayId relay) {
      return std::minmax(datagram.source, datagram.destination) ==
             std::minmax(mesh_.get_address(3), mesh_.get_address(relay));
    });
  };
  send_media(mesh_, {&primary_}, 6s);
  EXPECT_FALSE(has_got_offer());
}

TEST_P(TurnSdkPeerTest, StandbyTakesOverFromACrashedPrimary) {
  mesh_.pause_relay(1, 1h);
  mesh_.run_for(500ms);
  EXPECT_TRUE(has_got_offer());
}

TEST_P(TurnSdkPeerTest, DrainLosesNoAudioOfThePeer) {
  send_audio(primary_, 2s);
  for (RelayId relay = 1; relay <= 4; ++relay)
    mesh_.get_relay(relay).apply_control_update({.policy = TrafficPolicy{{{{PolicyScope::kRelay, "relay-1"}, true}}}});
  send_audio(primary_, 200ms);
  ASSERT_TRUE(has_got_offer());
  send_audio(standby_, 6s);
  mesh_.run_for(100ms);
  EXPECT_EQ(count_packets({&primary_, &standby_}), 410);
}

// An SDK that shares the relay moves to the standby too, and addresses the former egress from there.
TEST_P(TurnSdkPeerTest, StopLosesNoAudioOfThePeer) {
  send_audio(primary_, 2s);
  mesh_.get_relay(1).begin_drain();
  send_audio(primary_, 200ms);
  ASSERT_TRUE(has_got_offer());
  send_audio(standby_, 6s);
  mesh_.run_for(100ms);
  EXPECT_EQ(count_packets({&primary_, &standby_}), 410);
}

// The client checks no pair of the restart, because none outranks the one that receives.
TEST_P(TurnSdkPeerTest, PeersCheckMovesTheClientToTheRelayOfItsIceRestart) {
  send_audio(primary_, 2s);
  for (RelayId relay = 1; relay <= 4; ++relay)
    mesh_.get_relay(relay).apply_control_update({.policy = TrafficPolicy{{{{PolicyScope::kRegion, "a"}, true}}}});
  TurnTestClient& successor =
      mesh_.add_client(4, TurnMesh::make_credential(mesh_.issue_ticket(5, 0, {4, 2}, peer_relays_), false, 1));
  send_audio(primary_, 1s);
  ASSERT_EQ(successor.allocate_address(), kNone);
  ASSERT_EQ(successor.bind_channel(primary_.channel_peer), kNone);
  send_audio(primary_, 1s);
  EXPECT_TRUE(successor.deliveries.empty());
  const ByteVector check = make_check("own2:peer2", 3);
  peer_.client->send_packet(mesh_.get_time(), Layer::kAudio, check);
  send_audio(primary_, 200ms);
  ASSERT_FALSE(successor.deliveries.empty());
  EXPECT_EQ(successor.deliveries[0].payload, check);
  EXPECT_NE(successor.deliveries[0].peer, primary_.channel_peer);
  send_audio(successor, 4s);
  mesh_.run_for(100ms);
  EXPECT_EQ(count_packets({&primary_, &successor}), 410);
}

TEST_P(TurnSdkPeerTest, QualityHasTheAudioThatReachedNoRelay) {
  for (uint16_t sequence = 0; sequence < 100; ++sequence) {
    if (sequence < 40 || sequence >= 60) primary_.send_channel_data(make_numbered_audio(sequence));
    mesh_.run_for(20ms);
  }
  const ClientStatistics statistics = peer_.client->get_statistics();
  EXPECT_EQ(statistics.expected_packets[0] - statistics.delivered_packets[0], 20);
  EXPECT_NEAR(statistics.longest_audio_gap / 1ms, 420, 10);
  report_expected_failure(peer_.client->get_status() == CallStatus::kConnected,
                          "K960: no status shows what a TURN client has lost before its relay");
}

TEST_P(TurnSdkPeerTest, DrainIsNoLossInTheQualityOfThePeer) {
  const ClientStatistics before = peer_.client->get_statistics();
  for (uint16_t sequence = 0; sequence < 400; ++sequence) {
    if (sequence == 50) mesh_.get_relay(1).begin_drain();
    (sequence < 70 ? primary_ : standby_).send_channel_data(make_numbered_audio(sequence));
    mesh_.run_for(20ms);
  }
  mesh_.run_for(100ms);
  const ClientStatistics statistics = peer_.client->get_statistics();
  EXPECT_EQ(statistics.expected_packets[0] - before.expected_packets[0], 400);
  EXPECT_EQ(statistics.delivered_packets[0] - before.delivered_packets[0], 400);
  EXPECT_LT(statistics.longest_audio_gap, 200ms);
}

INSTANTIATE_TEST_SUITE_P(PeerPrimaries, TurnSdkPeerTest, testing::Values(1, 2));

// The first client is 100 ms from its relay, and has answered checks of the second.
class TurnDistantClientTest : public testing::Test {
 protected:
  void SetUp() override {
    mesh_.link_filter = [&](auto& datagram) {
      if (datagram.destination == distant_.address) datagram.arrival_time += kAccessDelay - MemoryMesh::kDelay;
      return true;
    };
    for (uint8_t transaction = 1; transaction <= 3; ++transaction) answer_check(transaction, kAccessDelay);
  }

  void answer_check(uint8_t transaction, Duration uplink_delay) {
    const StunMessage check{.transaction_id = {transaction}, .username = "own:peer"};
    near_.send_channel_data(encode_stun(check));
    mesh_.run_for(2 * MemoryMesh::kDelay + kAccessDelay + uplink_delay - MemoryMesh::kDelay);
    distant_.send_channel_data(encode_stun(check.make_response()));
    mesh_.run_for(1s);
  }

  static constexpr Duration kAccessDelay = 100ms;

  TurnMesh mesh_{"ab"};
  const std::pair<TurnTestClient&, TurnTestClient&> clients_ = mesh_.add_turn_call(5);
  TurnTestClient& distant_ = clients_.first;
  TurnTestClient& near_ = clients_.second;
};

TEST_F(TurnDistantClientTest, NoPacketIsLateAndTheRecordsCountTheDiscardedOnes) {
  mesh_.pause_relay(1, 350ms);
  send_media(mesh_, {&near_}, 1s);
  mesh_.pause_relay(2, 350ms);
  for (int step = 0; step < 50; ++step) {
    // As if it had crossed the client's link.
    const Instant send_time = mesh_.get_time() + MemoryMesh::kDelay - kAccessDelay;
    distant_.send_channel_data(make_rtp_packet(TurnMesh::kAudioType, get_number(send_time)));
    mesh_.run_for(20ms);
  }
  for (TurnTestClient* client : {&distant_, &near_}) EXPECT_GE(count_packets({client}), 45);
  mesh_.link_filter = [](const auto&) { return true; };
  ASSERT_EQ(distant_.refresh_allocation(0), kNone);
  const ReceptionCounts counts = mesh_.get_relay(1).build_load_report().ended_calls.at(0).counts;
  EXPECT_EQ(counts.on_time_packets[0], distant_.deliveries.size());
}

TEST_F(TurnDistantClientTest, QueueOnItsUplinkDiscardsNoPacketOfItsDownlink) {
  for (uint8_t transaction = 4; transaction <= 9; ++transaction) answer_check(transaction, 800ms);
  send_media(mesh_, {&near_}, 1s);
  EXPECT_EQ(count_packets({&distant_}), 50);
}

TEST_F(TurnDistantClientTest, QueueFromTheFirstCheckOnDiscardsNoPacketOfItsDownlink) {
  TurnTestClient& successor = mesh_.add_client(1, distant_.credential);
  ASSERT_EQ(successor.allocate_address(), kNone);
  ASSERT_EQ(successor.bind_channel(near_.relayed_address), kNone);
  for (uint8_t transaction = 4; transaction <= 8; ++transaction) {
    const StunMessage check{.transaction_id = {transaction}, .username = "own:peer"};
    near_.send_channel_data(encode_stun(check));
    mesh_.run_for(900ms);
    successor.send_channel_data(encode_stun(check.make_response()));
    mesh_.run_for(200ms);
  }
  send_media(mesh_, {&near_}, 1s);
  EXPECT_GE(count_packets({&successor}), 49);
}

class TurnVoiceCallTest : public testing::Test {
 protected:
  void SetUp() override {
    for (TurnTestClient* client : {&first_, &second_}) ASSERT_EQ(client->allocate_address(), kNone);
    first_.bind_channel(second_.relayed_address);
    second_.bind_channel(first_.relayed_address);
    send_media(mesh_, {&first_, &second_}, 1s);
  }

  // For 20 s, first_ sends each kind of payload once in its interval.
  void send_payloads(Duration audio_interval, Duration feedback_interval, Duration record_interval) {
    for (Duration elapsed{}; elapsed < 20s; elapsed += 10ms) {
      if (elapsed % audio_interval == 0s)
        first_.send_channel_data(make_rtp_packet(TurnMesh::kAudioType, get_number(mesh_.get_time())));
      if (elapsed % feedback_interval == 0s) first_.send_channel_data(feedback_);
      if (elapsed % record_interval == 0s) first_.send_channel_data(dtls_record_);
      mesh_.run_for(10ms);
    }
    mesh_.run_for(100ms);
  }

  size_t count_payloads(const ByteVector& payload) const {
    return std::ranges::count(second_.deliveries, payload, &TurnTestClient::Delivery::payload);
  }

  TurnMesh mesh_{"ab"};
  TurnTestClient& first_ =
      mesh_.add_client(1, TurnMesh::make_credential(mesh_.issue_ticket(5, 0, {1}, {2}, 24h, {128})));
  TurnTestClient& second_ =
      mesh_.add_client(2, TurnMesh::make_credential(mesh_.issue_ticket(5, 1, {2}, {1}, 24h, {128})));
  const ByteVector feedback_{0x8f, 205, 0, 1, 0, 0, 0, 0};
  const ByteVector dtls_record_ = ByteVector(80, 23);
};

TEST_F(TurnVoiceCallTest, BurstOfChecksDisplacesNoRtcp) {
  for (uint8_t index = 0; index < 45; ++index) first_.send_channel_data(encode_stun({.transaction_id = {index}}));
  for (int step = 0; step < 20; ++step) {
    first_.send_channel_data(feedback_);
    send_media(mesh_, {&first_}, 60ms);
  }
  EXPECT_EQ(std::ranges::count(second_.deliveries, feedback_, &TurnTestClient::Delivery::payload), 20);
  EXPECT_EQ(count_packets({&second_}), 110);
}

TEST_F(TurnVoiceCallTest, RtcpDisplacesNoLightDataChannelBesideAHundredAudioPackets) {
  send_payloads(10ms, 50ms, 200ms);
  EXPECT_EQ(count_payloads(dtls_record_), 100);
  EXPECT_GE(count_payloads(feedback_), 100);
  EXPECT_EQ(count_packets({&second_}), 2050);
}

// The client's link loses three packets of audio.
TEST_F(TurnVoiceCallTest, PaddingDisplacesNoAudioAndIsNoLoss) {
  uint16_t sequence = 0;
  const auto make_packet = [&](uint32_t frame_index) {
    ByteVector packet = make_numbered_audio(++sequence);
    ByteWriter(MutableBytes(packet).subspan(4)).write<uint32_t>(__builtin_bswap32(960 * frame_index));
    return packet;
  };
  second_.deliveries.clear();
  for (uint32_t frame_index = 0; frame_index < 1000; ++frame_index) {
    const ByteVector audio = make_packet(frame_index);
    if (frame_index % 300 != 299) first_.send_channel_data(audio);
    mesh_.run_for(20ms);
    for (int index = 0; index < (frame_index < 20 ? 0 : 3); ++index) {
      ByteVector padding = make_packet(frame_index);
      padding[0] |= 0x20;
      first_.send_channel_data(padding);
    }
  }
  mesh_.run_for(100ms);
  EXPECT_EQ(std::ranges::count_if(second_.deliveries, [](const auto& entry) { return entry.payload[0] == 0x80; }), 997);
  ASSERT_EQ(second_.refresh_allocation(0), kNone);
  const ReceptionCounts counts = mesh_.get_relay(2).build_load_report().ended_calls.at(0).counts;
  EXPECT_EQ(counts.expected_packets[0] - counts.on_time_packets[0], 3);
  EXPECT_EQ(counts.expected_packets[1], 0);
}

TEST_F(TurnVoiceCallTest, SparsePaddingPassesBesideAHundredAudioPackets) {
  send_payloads(10ms, 50ms, 20s);
  ByteVector padding = make_numbered_audio(2);
  padding[0] |= 0x20;
  for (int step = 0; step < 1000; ++step) {
    first_.send_channel_data(make_numbered_audio(1));
    if (step % 5 == 0) first_.send_channel_data(feedback_);
    if (step % 200 == 100) first_.send_channel_data(padding);
    mesh_.run_for(10ms);
  }
  EXPECT_EQ(count_payloads(padding), 5);
}

TEST_F(TurnVoiceCallTest, BusyDataChannelDisplacesNoRtcp) {
  send_payloads(20ms, 50ms, 10ms);
  EXPECT_EQ(count_payloads(feedback_), 400);
  EXPECT_EQ(count_packets({&second_}), 1050);
}

// A client has allocated at both relays, and has sent nothing to its peer, an SDK.
class TurnRingingTest : public testing::Test {
 protected:
  void SetUp() override {
    mesh_.run_for(1s);
    for (TurnTestClient* client : {&standby_, &primary_}) ASSERT_EQ(client->allocate_address(), kNone);
  }

  void release_allocation(TurnTestClient& client) {
    ASSERT_EQ(client.refresh_allocation(0), kNone);
    mesh_.run_for(2s);
  }

  TurnMesh mesh_{"abab"};
  MemoryMesh::Caller& peer_ = mesh_.add_caller(mesh_.issue_ticket(5, 1, {2}, {1, 3}));
  const TurnCredential credential_ = TurnMesh::make_credential(mesh_.issue_ticket(5, 0, {1, 3}, {2}), false);
  TurnTestClient& primary_ = mesh_.add_client(1, credential_);
  TurnTestClient& standby_ = mesh_.add_client(3, credential_);
};

TEST_F(TurnRingingTest, OnlyTheReleaseAtBothRelaysIsAHangUp) {
  release_allocation(primary_);
  EXPECT_NE(peer_.client->get_status_reason(), StatusReason::kCallEnded);
  EXPECT_TRUE(mesh_.get_relay(1).build_load_report().ended_calls.empty());
  EXPECT_EQ(mesh_.get_relay(3).get_status().primary_caller_count, 1);
  release_allocation(standby_);
  EXPECT_EQ(peer_.client->get_status_reason(), StatusReason::kCallEnded);
}

TEST_F(TurnRingingTest, NeitherParticipantHasAFalseStatus) {
  for (int step = 0; step < 140; ++step) {
    mesh_.run_for(100ms);
    ASSERT_NE(peer_.client->get_status(), CallStatus::kConnected);
  }
  ASSERT_EQ(primary_.bind_channel(SocketAddress::parse_text("192.0.2.99:5004").value()), kNone);
  send_media(mesh_, {&primary_}, 3s);
  EXPECT_EQ(peer_.client->get_status(), CallStatus::kConnected);
  for (const RelayId relay : {1, 2, 3})
    EXPECT_TRUE(mesh_.get_relay(relay).build_load_report().status_changes.empty()) << relay;
}

TEST_F(TurnRingingTest, DrainLeavesTheClientToItsStandby) {
  peer_.payload_sizes = {};
  mesh_.run_for(6s);
  mesh_.get_relay(1).begin_drain();
  mesh_.run_for(4s);
  EXPECT_EQ(mesh_.get_relay(1).build_load_report().ended_calls.at(0).session.end, SessionEnd::kMoved);
  ASSERT_EQ(standby_.bind_channel(SocketAddress::parse_text("192.0.2.99:5004").value()), kNone);
  send_media(mesh_, {&standby_}, 3s);
  EXPECT_EQ(peer_.client->get_status(), CallStatus::kConnected);
}

TEST_F(TurnRingingTest, ClientDoesNotProlongADrain) {
  peer_.client.reset();
  mesh_.get_relay(1).begin_drain();
  mesh_.run_for(4s);
  EXPECT_TRUE(mesh_.get_relay(1).is_drained());
}

TEST_F(TurnRingingTest, SimultaneousReleasesAreAHangUp) {
  ASSERT_EQ(standby_.refresh_allocation(0), kNone);
  release_allocation(primary_);
  EXPECT_EQ(peer_.client->get_status_reason(), StatusReason::kCallEnded);
}

}  // namespace
}  // namespace wovenline
