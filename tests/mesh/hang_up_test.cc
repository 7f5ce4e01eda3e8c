#include <gmock/gmock.h>

#include "mesh/memory_mesh.h"
#include "relay/location_store.h"
#include "support/expected_failure.h"

namespace wovenline {
namespace {

class HangUpTest : public testing::Test {
 protected:
  HangUpTest() { mesh.run_for(3s); }

  void expect_call_ended() {
    mesh.run_for(1500ms);
    EXPECT_EQ(peer.client->get_status_reason(), StatusReason::kCallEnded);
    const std::vector<CallQuality> records = mesh.get_relay(1).build_load_report().ended_calls;
    EXPECT_TRUE(std::ranges::any_of(records, [](const CallQuality& record) {
      return record.participant == 0 && record.session.end == SessionEnd::kClosed;
    }));
  }

  MemoryMesh mesh{{{}, {}}};
  MemoryMesh::Caller& caller = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}));
  MemoryMesh::Caller& peer = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1}));
};

TEST_F(HangUpTest, SurvivesTwoLostDatagramsIfTheProcessEndsAtOnce) {
  int datagram_count = 0;
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
    return datagram.source != caller.address || (datagram.destination == mesh.get_address(1) && ++datagram_count > 2);
  };
  mesh.close_caller(caller);
  expect_call_ended();
}

TEST_F(HangUpTest, SurvivesAnOutageOfTheCaller) {
  mesh.filter = [](const MemoryMesh::Datagram&) { return false; };
  mesh.begin_close(caller);
  mesh.block_address(caller.address, 1200ms);
  expect_call_ended();
}

TEST_F(HangUpTest, SurvivesAnOutageThatBeganLongBeforeTheClose) {
  mesh.block_address(caller.address, 20s);
  mesh.filter = [](const MemoryMesh::Datagram&) { return false; };
  mesh.begin_close(caller);
  mesh.block_address(caller.address, 3s);
  mesh.run_for(2s);
  expect_call_ended();
}

TEST_F(HangUpTest, SurvivesAnOutageOfThePeer) {
  mesh.begin_close(caller);
  mesh.block_address(peer.address, 3s);
  expect_call_ended();
}

TEST_F(HangUpTest, ReachesAnOfflinePeerAfterTheWallClocksHaveSteppedBack) {
  mesh.block_address(peer.address, 2s);
  mesh.wall_clock_offset = -1h;
  mesh.block_address(peer.address, 3s);
  mesh.begin_close(caller);
  mesh.block_address(peer.address, 2s);
  mesh.run_for(5s);
  EXPECT_EQ(peer.client->get_status_reason(), StatusReason::kCallEnded);
}

TEST_F(HangUpTest, ReachesAPeerThatWasOfflineForAMinute) {
  mesh.begin_close(caller);
  mesh.block_address(peer.address, 60s);
  mesh.run_for(5s);
  EXPECT_EQ(peer.client->get_status_reason(), StatusReason::kCallEnded);
}

TEST(SkewedJoinTest, IsNotDegradedForLossInTheLaterCallersFirstSecond) {
  MemoryMesh mesh{{{}, {}}};
  mesh.run_for(3s);
  const MemoryMesh::Caller& first = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}));
  mesh.run_for(450ms);
  const MemoryMesh::Caller& second = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1}));
  mesh.filter = [&, connect_time = mesh.get_time() + 850ms](MemoryMesh::Datagram& datagram) {
    if (datagram.source == second.address) datagram.arrival_time = std::max(datagram.arrival_time, connect_time);
    return true;
  };
  mesh.run_for(1s);
  ASSERT_FALSE(first.deliveries[0].empty());
  ASSERT_EQ(mesh.measure_delivery(second, first, 1s)[0], 1);
  EXPECT_EQ(first.client->get_status(), CallStatus::kConnected);
  EXPECT_EQ(second.client->get_status(), CallStatus::kConnected);
}

class LateHangUpTest : public HangUpTest, public testing::WithParamInterface<bool> {};

TEST_P(LateHangUpTest, CountsNoLossAfterTheClose) {
  caller.payload_sizes[1] = 300;
  mesh.run_for(4s);
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) { return !GetParam() || datagram.source != caller.address; };
  mesh.begin_close(caller);
  mesh.block_address(GetParam() ? caller.address : peer.address, GetParam() ? 7s : 10s);
  mesh.run_for(5s);
  ASSERT_EQ(peer.client->get_status_reason(), StatusReason::kCallEnded);
  Relay& primary = mesh.get_relay(peer.client->get_statistics().primary_relay);
  mesh.close_caller(peer);
  mesh.run_for(100ms);
  const ReceptionCounts counts = primary.build_load_report().ended_calls.back().counts;
  for (const size_t index : {0, 1}) {
    EXPECT_LE(counts.expected_packets[index], caller.offered_counts[index]);
    EXPECT_GE(counts.expected_packets[index], caller.offered_counts[index] - 60);
  }
  EXPECT_LT(counts.longest_audio_gap_ms, 500);
  EXPECT_EQ(counts.bad_window_count, 0);
  EXPECT_EQ(counts.video_freeze_count, 0);
}

INSTANTIATE_TEST_SUITE_P(OfflinePeerAndCaller, LateHangUpTest, testing::Bool());

TEST_F(HangUpTest, LateArrivalKeepsTheLossBeforeTheClose) {
  mesh.block_address(peer.address, 4s);
  mesh.begin_close(caller);
  mesh.block_address(peer.address, 10s);
  mesh.run_for(5s);
  const ClientStatistics statistics = peer.client->get_statistics();
  EXPECT_NEAR(statistics.expected_packets[0] - statistics.delivered_packets[0], 200, 25);
  EXPECT_NEAR(to_seconds(statistics.longest_audio_gap), 4, 0.1);
}

TEST_F(HangUpTest, ReachesAPeerThatWasRestarting) {
  peer.client.reset();
  mesh.begin_close(caller);
  mesh.run_for(2s);
  const MemoryMesh::Caller& restarted = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1}));
  mesh.run_for(2s);
  EXPECT_EQ(restarted.client->get_status_reason(), StatusReason::kCallEnded);
  mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}));
  mesh.run_for(3s);
  EXPECT_EQ(restarted.client->get_status(), CallStatus::kConnected);
  const ClientStatistics statistics = restarted.client->get_statistics();
  EXPECT_EQ(statistics.expected_packets[0], statistics.delivered_packets[0]);
}

TEST_F(HangUpTest, ReachesAPeerThatHasNotHeardTheClosingInstance) {
  mesh.begin_close(caller);
  MemoryMesh::Caller& reopened = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}));
  mesh.block_address(peer.address, 2s);
  mesh.begin_close(reopened);
  mesh.block_address(peer.address, 2s);
  mesh.run_for(5s);
  EXPECT_EQ(peer.client->get_status_reason(), StatusReason::kCallEnded);
}

TEST_F(HangUpTest, DoesNotEndACallThatIsOpenedAgainDuringAPartition) {
  mesh.begin_close(caller);
  mesh.begin_close(peer);
  mesh.run_for(500ms);
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
    const auto is_relay = [&](const SocketAddress& address) {
      return address == mesh.get_address(1) || address == mesh.get_address(2);
    };
    return !is_relay(datagram.source) || !is_relay(datagram.destination);
  };
  mesh.run_for(3s);
  const auto [first, second] = mesh.add_call(5);
  for (int step = 0; step < 200; ++step) {
    mesh.run_for(10ms);
    ASSERT_NE(first.client->get_status_reason(), StatusReason::kCallEnded) << step;
  }
  EXPECT_GT(mesh.measure_delivery(first, second, 2s)[0], 0.98);
}

TEST_F(HangUpTest, SlowRejoinDegradesTheCallOfAMutedPeer) {
  peer.payload_sizes = {};
  mesh.begin_close(caller);
  mesh.run_for(1s);
  const MemoryMesh::Caller& reopened = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}));
  mesh.block_address(reopened.address, 6s);
  for (int step = 0; step < 300 && peer.client->get_status() == CallStatus::kUnreachable; ++step) mesh.run_for(10ms);
  mesh.run_for(1s);
  EXPECT_EQ(peer.client->get_status_reason(), StatusReason::kReceiveLoss);
}

TEST_F(HangUpTest, IsWithdrawnWhenTheCallerOpensTheCallAgain) {
  mesh.begin_close(caller);
  const MemoryMesh::Caller& reopened = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}));
  mesh.run_for(3s);
  ASSERT_NE(peer.client->get_status(), CallStatus::kUnreachable);
  peer.client.reset();
  const MemoryMesh::Caller& restarted = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1}));
  mesh.block_address(reopened.address, 2s);
  EXPECT_NE(restarted.client->get_status_reason(), StatusReason::kCallEnded);
}

TEST_F(HangUpTest, IsExpectedToBeHiddenFromARestartedPeerAfterTheRegionFails) {
  mesh.begin_close(caller);
  mesh.run_for(1s);
  peer.client.reset();
  mesh.block_address(mesh.get_address(1), 2s);
  const MemoryMesh::Caller& restarted = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1}));
  mesh.block_address(mesh.get_address(1), 3s);
  ASSERT_EQ(restarted.client->get_status(), CallStatus::kUnreachable);
  report_expected_failure(restarted.client->get_status_reason() != StatusReason::kCallEnded,
                          "a restarted peer gets no call_ended if the closing caller's region has failed");
}

// The restarted peer's side gets the same datagrams as in the test above, so it must not report call_ended in either.
TEST_F(HangUpTest, DoesNotEndACallThatIsOpenedAgainInAnUnreachableRegion) {
  mesh.begin_close(caller);
  mesh.run_for(1s);
  peer.client.reset();
  mesh.block_address(mesh.get_address(1), 2s);
  const MemoryMesh::Caller& reopened = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}));
  const MemoryMesh::Caller& restarted = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1}));
  const auto is_cut_off = [&](const SocketAddress& address) {
    return address == mesh.get_address(1) || address == reopened.address;
  };
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
    return is_cut_off(datagram.source) == is_cut_off(datagram.destination);
  };
  for (int step = 0; step < 2000; ++step) {
    mesh.run_for(10ms);
    ASSERT_NE(restarted.client->get_status_reason(), StatusReason::kCallEnded) << step;
  }
  EXPECT_EQ(restarted.client->get_status_reason(), StatusReason::kNoRoute);
  mesh.filter = [](const MemoryMesh::Datagram&) { return true; };
  mesh.run_for(8s);
  EXPECT_EQ(mesh.measure_delivery(reopened, restarted, 1s)[0], 1);
}

TEST_F(HangUpTest, ReachesARestartedPeerWhenTheFailedRegionReturns) {
  mesh.begin_close(caller);
  mesh.run_for(1s);
  peer.client.reset();
  mesh.block_address(mesh.get_address(1), 2s);
  const MemoryMesh::Caller& restarted = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1}));
  mesh.block_address(mesh.get_address(1), 20s);
  mesh.run_for(8s);
  EXPECT_EQ(restarted.client->get_status_reason(), StatusReason::kCallEnded);
  const ClientStatistics statistics = restarted.client->get_statistics();
  EXPECT_EQ(statistics.expected_packets[0], 0);
  EXPECT_EQ(statistics.longest_audio_gap, 0s);
}

// As when TCP retransmits the close of an exited process after an outage.
TEST_F(HangUpTest, DoesNotEndAReopenedCallIfItArrivesLateButFirst) {
  const Instant outage_end_time = mesh.get_time() + 1s;
  mesh.filter = [&](MemoryMesh::Datagram& datagram) {
    if (datagram.source == caller.address) datagram.arrival_time = std::max(datagram.arrival_time, outage_end_time);
    return true;
  };
  mesh.close_caller(caller);
  const MemoryMesh::Caller& reopened = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}));
  mesh.block_address(reopened.address, 2s);
  EXPECT_EQ(peer.client->get_status_reason(), StatusReason::kPeerSilent);
  mesh.run_for(3s);
  EXPECT_EQ(mesh.measure_delivery(reopened, peer, 1s)[0], 1);
}

TEST_F(HangUpTest, SurvivesAnOutageThatEndsTheSession) {
  mesh.filter = [](const MemoryMesh::Datagram&) { return false; };
  mesh.begin_close(caller);
  mesh.block_address(caller.address, 12s);
  mesh.run_for(10s);
  EXPECT_EQ(peer.client->get_status_reason(), StatusReason::kCallEnded);
}

TEST_F(HangUpTest, IsRevokedByARejoinThatTheOfflinePeerHasMissed) {
  mesh.begin_close(caller);
  mesh.block_address(peer.address, 5s);
  MemoryMesh::Caller& rejoined = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}));
  mesh.block_address(peer.address, 5s);
  rejoined.client.reset();
  mesh.block_address(peer.address, 20s);
  mesh.run_for(5s);
  EXPECT_EQ(peer.client->get_status_reason(), StatusReason::kPeerSilent);
}

TEST_F(HangUpTest, IsNotRevokedByTheDelayedHangUpOfAnEarlierInstance) {
  const SocketAddress offline_address = caller.address;
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
    return datagram.source != offline_address && datagram.destination != offline_address;
  };
  mesh.run_for(2s);
  mesh.begin_close(caller);
  MemoryMesh::Caller& rejoined = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}));
  mesh.run_for(2s);
  mesh.begin_close(rejoined);
  mesh.run_for(1s);
  mesh.filter = [](const MemoryMesh::Datagram&) { return true; };
  mesh.run_for(15s);
  EXPECT_EQ(peer.client->get_status_reason(), StatusReason::kCallEnded);
}

TEST_F(HangUpTest, IsFinishedAfterOneRoundTrip) {
  mesh.begin_close(caller);
  mesh.run_for(50ms);
  EXPECT_EQ(caller.client, nullptr);
}

TEST_F(HangUpTest, DoesNotEndTheCallAfterTheCallerHasRejoined) {
  mesh.begin_close(caller);
  const MemoryMesh::Caller& rejoined = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}));
  mesh.run_for(2s);
  mesh.block_address(rejoined.address, 3s);
  EXPECT_EQ(peer.client->get_status_reason(), StatusReason::kPeerSilent);
}

// The parameter is the time from the block of the caller's UDP to its close, in milliseconds.
class HangUpWithoutUdpTest : public testing::TestWithParam<int> {
 protected:
  HangUpWithoutUdpTest() {
    mesh.run_for(3s);
    mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
      return datagram.transport != Transport::kUdp ||
             (datagram.source != caller.address && datagram.destination != caller.address);
    };
    mesh.run_for(GetParam() * 1ms);
    mesh.begin_close(caller);
  }

  MemoryMesh mesh{{{.self = {.region = "a"}}, {}, {.self = {.region = "a"}}}};
  MemoryMesh::Caller& caller = mesh.add_caller(mesh.issue_ticket(5, 0, {1, 3}, {2}), {.has_tls = true});
  const MemoryMesh::Caller& peer = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1, 3}));
};

TEST_P(HangUpWithoutUdpTest, ReachesThePeerAndIsRecordedOnce) {
  mesh.run_for(1500ms);
  EXPECT_EQ(peer.client->get_status_reason(), StatusReason::kCallEnded);
  EXPECT_EQ(caller.client, nullptr);
  mesh.run_for(15s);
  EXPECT_EQ(peer.client->get_status_reason(), StatusReason::kCallEnded);
  const std::vector<CallQuality> records = mesh.get_relay(1).build_load_report().ended_calls;
  ASSERT_EQ(records.size(), 1);
  EXPECT_EQ(records[0].session.end, SessionEnd::kClosed);
}

TEST_P(HangUpWithoutUdpTest, DoesNotDisturbAnInstanceThatHasOpenedTheCallAgain) {
  const MemoryMesh::Caller& rejoined = mesh.add_caller(mesh.issue_ticket(5, 0, {1, 3}, {2}));
  mesh.run_for(300ms);
  const uint64_t peer_delivered_count = peer.client->get_statistics().delivered_packets[0];
  const uint64_t rejoined_delivered_count = rejoined.client->get_statistics().delivered_packets[0];
  for (int step_index = 0; step_index < 300; ++step_index) {
    mesh.run_for(10ms);
    ASSERT_NE(peer.client->get_status_reason(), StatusReason::kCallEnded);
  }
  EXPECT_GE(peer.client->get_statistics().delivered_packets[0] - peer_delivered_count, 149);
  EXPECT_GE(rejoined.client->get_statistics().delivered_packets[0] - rejoined_delivered_count, 149);
  EXPECT_EQ(rejoined.client->get_statistics().failover_count, 0);
  EXPECT_EQ(caller.client, nullptr);
}

TEST_P(HangUpWithoutUdpTest, ReachesThePeerWithoutAStandby) {
  MemoryMesh::Caller& sole_caller = mesh.add_caller(mesh.issue_ticket(6, 0, {2}, {1}), {.has_tls = true});
  const MemoryMesh::Caller& sole_peer = mesh.add_caller(mesh.issue_ticket(6, 1, {1}, {2}));
  bool is_udp_blocked = false;
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
    if (datagram.source != sole_caller.address && datagram.destination != sole_caller.address) return true;
    return (datagram.source == mesh.get_address(2) || datagram.destination == mesh.get_address(2)) &&
           (!is_udp_blocked || datagram.transport != Transport::kUdp);
  };
  mesh.run_for(3s);
  is_udp_blocked = true;
  mesh.run_for(GetParam() * 1ms);
  mesh.begin_close(sole_caller);
  mesh.run_for(1500ms);
  EXPECT_EQ(sole_peer.client->get_status_reason(), StatusReason::kCallEnded);
}

INSTANTIATE_TEST_SUITE_P(CloseDelays, HangUpWithoutUdpTest, testing::Values(0, 50, 200, 350, 400, 450, 3000));

class HangUpAtStandbyTest : public testing::Test {
 protected:
  HangUpAtStandbyTest() { mesh.run_for(3s); }

  void close_after_crash_of_primary() {
    mesh.filter = [&](const MemoryMesh::Datagram& datagram) { return datagram.destination != mesh.get_address(1); };
    mesh.begin_close(caller);
    mesh.block_address(mesh.get_address(1), 2s);
  }

  MemoryMesh mesh{{{.self = {.region = "a"}}, {}, {.self = {.region = "a"}}}};
  MemoryMesh::Caller& caller = mesh.add_caller(mesh.issue_ticket(5, 0, {1, 3}, {2}));
  MemoryMesh::Caller& peer = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1, 3}));
};

TEST_F(HangUpAtStandbyTest, ReachesThePeerIfThePrimaryHasJustCrashed) {
  close_after_crash_of_primary();
  EXPECT_EQ(peer.client->get_status_reason(), StatusReason::kCallEnded);
}

TEST_F(HangUpAtStandbyTest, RecordsTheFinalCountsIfThePrimaryHasJustCrashed) {
  const uint64_t delivered_count = caller.client->get_statistics().delivered_packets[0];
  close_after_crash_of_primary();
  const std::vector<CallQuality> records = mesh.get_relay(3).build_load_report().ended_calls;
  ASSERT_EQ(records.size(), 1);
  EXPECT_EQ(records[0].session.end, SessionEnd::kClosed);
  EXPECT_EQ(records[0].counts.on_time_packets[0], delivered_count);
  EXPECT_EQ(records[0].counts.failover_count, 0);
  EXPECT_FALSE(records[0].has_session());
}

TEST_F(HangUpAtStandbyTest, RecordsNoRouteThatWasFirstUsedAfterThePeersClose) {
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) { return datagram.destination != mesh.get_address(1); };
  mesh.begin_close(peer);
  mesh.block_address(mesh.get_address(1), 2s);
  ASSERT_EQ(caller.client->get_statistics().primary_relay, 3);
  mesh.close_caller(caller);
  mesh.block_address(mesh.get_address(1), 100ms);
  const std::vector<CallQuality> records = mesh.get_relay(3).build_load_report().ended_calls;
  const auto record = std::ranges::find_if(records, &CallQuality::has_session);
  ASSERT_NE(record, records.end());
  EXPECT_TRUE(record->session.routes.empty());
}

TEST_F(HangUpAtStandbyTest, RecordsNoSessionIfThePrimaryConfirms) {
  mesh.begin_close(caller);
  mesh.run_for(3s);
  const std::vector<CallQuality> records = mesh.get_relay(3).build_load_report().ended_calls;
  ASSERT_EQ(records.size(), 1);
  EXPECT_FALSE(records[0].has_session());
  EXPECT_EQ(records[0].counts, mesh.get_relay(1).build_load_report().ended_calls.at(0).counts);
}

// The caller closes the call in an outage that outlasts its sessions.
class HangUpAfterLongOutageTest : public testing::Test {
 protected:
  HangUpAfterLongOutageTest() {
    mesh.run_for(8s);
    mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
      const bool is_callers = datagram.source == caller.address || datagram.destination == caller.address;
      if (is_callers && (is_offline || (is_udp_blocked && datagram.transport == Transport::kUdp))) return false;
      return !is_primary_down ||
             (datagram.source != mesh.get_address(1) && datagram.destination != mesh.get_address(1));
    };
    delivered_count = caller.client->get_statistics().delivered_packets[0];
    mesh.begin_close(caller);
  }

  void end_outage(Duration recovery_time) {
    is_offline = false;
    mesh.run_for(recovery_time);
    EXPECT_EQ(caller.client, nullptr);
  }

  MemoryMesh mesh{{{.self = {.region = "a"}}, {}, {.self = {.region = "a"}}}};
  MemoryMesh::Caller& caller = mesh.add_caller(mesh.issue_ticket(5, 0, {1, 3}, {2}), {.has_tls = true});
  MemoryMesh::Caller& peer = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1, 3}));
  bool is_offline = true;
  bool is_udp_blocked = false;
  bool is_primary_down = false;
  uint64_t delivered_count = 0;
};

TEST_F(HangUpAfterLongOutageTest, EndsTheCallAndWithdrawsTheEstimatedLoss) {
  mesh.run_for(3min);
  end_outage(40s);
  EXPECT_EQ(peer.client->get_status_reason(), StatusReason::kCallEnded);
  const ClientStatistics statistics = peer.client->get_statistics();
  EXPECT_NEAR(statistics.expected_packets[0], caller.offered_counts[0], 10);
  EXPECT_EQ(statistics.estimated_packets[0], 0);
  EXPECT_LT(statistics.longest_audio_gap, 500ms);
}

TEST_F(HangUpAfterLongOutageTest, RecordsTheFinalCountsAndNoFurtherSession) {
  mesh.run_for(20s);
  end_outage(10s);
  std::vector<CallQuality> records;
  for (const RelayId relay : {1, 3})
    std::ranges::copy(mesh.get_relay(relay).build_load_report().ended_calls, std::back_inserter(records));
  EXPECT_EQ(std::ranges::count_if(records, &CallQuality::has_session), 1);
  const auto final_record = std::ranges::find(records, true, [](const auto& entry) { return entry.counts.is_final; });
  ASSERT_NE(final_record, records.end());
  EXPECT_EQ(final_record->counts.on_time_packets[0], delivered_count);
  EXPECT_EQ(final_record->counts.failover_count, 0);
}

TEST_F(HangUpAfterLongOutageTest, UsesTlsAndAnotherRelay) {
  is_primary_down = is_udp_blocked = true;
  mesh.run_for(15s);
  end_outage(25s);
  EXPECT_EQ(peer.client->get_status_reason(), StatusReason::kCallEnded);
}

TEST_F(HangUpAfterLongOutageTest, DoesNotEndTheCallOfASuccessorThatIsOffline) {
  mesh.run_for(12s);
  MemoryMesh::Caller& successor = mesh.add_caller(mesh.issue_ticket(5, 0, {1, 3}, {2}));
  mesh.run_for(3s);
  successor.client.reset();
  mesh.run_for(15s);
  is_offline = false;
  for (int step = 0; step < 1500; ++step) {
    mesh.run_for(10ms);
    ASSERT_EQ(peer.client->get_status_reason(), StatusReason::kPeerSilent) << step;
  }
  EXPECT_EQ(caller.client, nullptr);
}

TEST_F(HangUpAfterLongOutageTest, DoesNotDisturbARunningSuccessor) {
  mesh.run_for(12s);
  const MemoryMesh::Caller& successor = mesh.add_caller(mesh.issue_ticket(5, 0, {1, 3}, {2}));
  mesh.run_for(8s);
  is_offline = false;
  EXPECT_EQ(mesh.measure_delivery(peer, successor, 10s)[0], 1);
  EXPECT_EQ(peer.client->get_status(), CallStatus::kConnected);
  EXPECT_EQ(successor.client->get_status(), CallStatus::kConnected);
  EXPECT_EQ(caller.client, nullptr);
}

TEST_F(HangUpAfterLongOutageTest, StopsIfTheCallIsDeleted) {
  for (const RelayId relay : {1, 2, 3}) mesh.get_relay(relay).apply_control_update({.revoked_calls = {5}});
  mesh.run_for(15s);
  end_outage(10s);
}

TEST_F(HangUpAfterLongOutageTest, BacksOffAndStopsAtItsTimeout) {
  // Only the closing caller runs, with a sink that counts its datagrams.
  class CountingSink final : public DatagramSink {
   public:
    MutableBytes begin_datagram() override { return buffer; }
    void commit_datagram(const NetworkPath& /*path*/, size_t /*size*/) override { ++datagram_count; }

    std::array<uint8_t, kMaxDatagramSize> buffer{};
    int datagram_count = 0;
  } sink;
  Instant now = mesh.get_time();
  for (Instant timeout = now; timeout != kNever; timeout = caller.client->poll_close(now, sink)) {
    now = std::max(timeout, now + 1ms);
    ASSERT_LE(now - mesh.get_time(), 61min);
  }
  EXPECT_GE(now - mesh.get_time(), 59min);
  EXPECT_LT(sink.datagram_count, 2 * (1h / 1s));
}

// The peer fetches a stored hang-up just before the caller's next instance reaches it. The parameter tells whether the
// peer has restarted, or returns from an outage.
class StoredHangUpTest : public HangUpTest, public testing::WithParamInterface<bool> {};

TEST_P(StoredHangUpTest, NeitherEndsAReopenedCallNorAbandonsMessages) {
  mesh.begin_close(caller);
  mesh.block_address(peer.address, 3s);
  if (GetParam()) peer.client.reset();
  const MemoryMesh::Caller& observer = GetParam() ? mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1})) : peer;
  observer.client->send_message(mesh.get_time(), ByteVector(10));
  const MemoryMesh::Caller& reopened = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}), {.accepts_messages = true});
  mesh.filter = [&, start_time = mesh.get_time() + 750ms](MemoryMesh::Datagram& datagram) {
    if (datagram.source == reopened.address) datagram.arrival_time = std::max(datagram.arrival_time, start_time);
    return true;
  };
  for (int step = 0; step < 300; ++step) {
    mesh.run_for(10ms);
    ASSERT_NE(observer.client->get_status_reason(), StatusReason::kCallEnded) << step;
  }
  // A peer that has heard the closed instance has addressed the message to that one.
  EXPECT_EQ(reopened.client->pop_message().has_value(), GetParam());
}

INSTANTIATE_TEST_SUITE_P(OfflineAndRestartedPeer, StoredHangUpTest, testing::Bool());

TEST_F(HangUpTest, IsSentByAnInstanceThatNoRelayHasAnswered) {
  caller.client.reset();
  mesh.run_for(1s);
  MemoryMesh::Caller& restarted = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}));
  mesh.begin_close(restarted);
  // The predecessor's session must time out first.
  mesh.run_for(15s);
  EXPECT_EQ(peer.client->get_status_reason(), StatusReason::kCallEnded);
  EXPECT_EQ(restarted.client, nullptr);
}

TEST_F(HangUpTest, EndsTheRingingIfTheCalleeDeclinesOffline) {
  const MemoryMesh::Caller& ringing = mesh.add_caller(mesh.issue_ticket(6, 0, {1}, {2}));
  MemoryMesh::Caller& callee = mesh.add_caller(mesh.issue_ticket(6, 1, {2}, {1}));
  mesh.block_address(callee.address, 1s);
  mesh.filter = [](const MemoryMesh::Datagram&) { return false; };
  mesh.begin_close(callee);
  mesh.block_address(callee.address, 15s);
  mesh.run_for(12s);
  EXPECT_EQ(ringing.client->get_status_reason(), StatusReason::kCallEnded);
}

TEST_F(HangUpTest, OfAnInstanceThatNoRelayHasAnsweredDoesNotDisturbARunningOne) {
  MemoryMesh::Caller& other_device = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}));
  mesh.begin_close(other_device);
  for (int step = 0; step < 300; ++step) {
    mesh.run_for(10ms);
    ASSERT_EQ(peer.client->get_status(), CallStatus::kConnected) << step;
    ASSERT_EQ(caller.client->get_status(), CallStatus::kConnected) << step;
  }
  EXPECT_EQ(other_device.client, nullptr);
}

TEST_F(HangUpTest, OfAnInstanceThatNoRelayHasAnsweredDoesNotEndTheCallOfOneInAnOutage) {
  const Instant outage_end_time = mesh.get_time() + 7s;
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
    return mesh.get_time() >= outage_end_time ||
           (datagram.source != caller.address && datagram.destination != caller.address);
  };
  mesh.run_for(300ms);
  MemoryMesh::Caller& other_device = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}));
  mesh.begin_close(other_device);
  for (int step = 0; step < 2000; ++step) {
    mesh.run_for(10ms);
    ASSERT_NE(peer.client->get_status_reason(), StatusReason::kCallEnded) << step;
  }
  EXPECT_EQ(other_device.client, nullptr);
  EXPECT_EQ(peer.client->get_status(), CallStatus::kConnected);
}

TEST_F(HangUpTest, IsExpectedToBeReportedIfAnotherProcessHasJustOpenedTheCall) {
  const MemoryMesh::Caller& successor = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}));
  mesh.begin_close(caller);
  mesh.filter = [&](MemoryMesh::Datagram& datagram) {
    if (datagram.source == successor.address) datagram.arrival_time += 80ms;
    return true;
  };
  Duration ended_time{};
  for (int step = 0; step < 300; ++step) {
    mesh.run_for(10ms);
    if (peer.client->get_status_reason() == StatusReason::kCallEnded) ended_time += 10ms;
  }
  EXPECT_LT(ended_time, 500ms);
  report_expected_failure(ended_time > 0ms,
                          "K730: a close just after another process has opened the call gives call_ended");
}

// K730. Both instances have an access link with the parameter's further one-way delay, in milliseconds.
class HangUpBesideSuccessorTest : public HangUpTest, public testing::WithParamInterface<int> {
 protected:
  HangUpBesideSuccessorTest() {
    mesh.filter = [this](MemoryMesh::Datagram& datagram) {
      const auto is_delayed = [this](const SocketAddress& address) {
        return address != peer.address && address != mesh.get_address(1) && address != mesh.get_address(2);
      };
      if (is_delayed(datagram.source) || is_delayed(datagram.destination)) datagram.arrival_time += GetParam() * 1ms;
      return true;
    };
    mesh.close_caller(caller);
    current = &mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}));
    mesh.run_for(4s);
  }

  MemoryMesh::Caller* current = nullptr;
};

TEST_P(HangUpBesideSuccessorTest, IsNotReportedIfAnotherProcessHasJustOpenedTheCall) {
  for (int lead_time_ms = 0; lead_time_ms <= 2 * GetParam(); lead_time_ms += 1 + GetParam() / 2) {
    MemoryMesh::Caller& successor = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}));
    mesh.run_for(lead_time_ms * 1ms);
    mesh.begin_close(*std::exchange(current, &successor));
    for (int step = 0; step < 3000; ++step) {
      mesh.run_for(1ms);
      ASSERT_NE(peer.client->get_status_reason(), StatusReason::kCallEnded) << lead_time_ms;
    }
  }
}

TEST_P(HangUpBesideSuccessorTest, IsNotReportedInAMutedCallWithAnAsymmetryBound) {
  peer.payload_sizes = {};
  Ticket ticket = mesh.issue_ticket(5, 0, {1}, {2});
  ticket.max_access_asymmetry = 2ms;
  for (int phase_ms = 0; phase_ms < 30; phase_ms += 3) {
    MemoryMesh::Caller& successor = mesh.add_caller(ticket);
    successor.payload_sizes = {};
    mesh.begin_close(*std::exchange(current, &successor));
    for (int step = 0; step < 3000 + phase_ms; ++step) {
      mesh.run_for(1ms);
      ASSERT_NE(peer.client->get_status_reason(), StatusReason::kCallEnded) << phase_ms;
    }
  }
}

// The wait for a successor must not look like a fault, which would give each call an event at its end.
TEST_P(HangUpBesideSuccessorTest, FollowsConnectedDirectlyWithoutOne) {
  ASSERT_EQ(peer.client->get_status(), CallStatus::kConnected);
  mesh.begin_close(*current);
  for (int step = 0; peer.client->get_status() == CallStatus::kConnected; ++step) {
    ASSERT_LT(step, 80);
    mesh.run_for(10ms);
  }
  EXPECT_EQ(peer.client->get_status_reason(), StatusReason::kCallEnded);
}

INSTANTIATE_TEST_SUITE_P(AccessDelays, HangUpBesideSuccessorTest, testing::Values(0, 10, 35, 80));

TEST_F(HangUpTest, IsExpectedToBeLostIfTheProcessExitsOffline) {
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) { return datagram.source != caller.address; };
  mesh.close_caller(caller);
  mesh.run_for(20s);
  ASSERT_EQ(peer.client->get_status(), CallStatus::kUnreachable);
  report_expected_failure(peer.client->get_status_reason() == StatusReason::kPeerSilent,
                          "K691: the peer of a process that closes and exits offline keeps peer_silent");
}

// K1029. The callee reaches only relay 4, which is outside its home region.
class DeclineTest : public testing::Test {
 protected:
  DeclineTest() { mesh.run_for(2s); }

  // Returns the time from the close to the other caller's call_ended.
  Duration measure_hang_up(MemoryMesh::Caller& callee, bool has_udp = true) {
    mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
      return datagram.source != callee.address ||
             (datagram.destination == mesh.get_address(4) && (has_udp || datagram.transport != Transport::kUdp));
    };
    mesh.begin_close(callee);
    Duration delay{};
    for (; ringing.client->get_status_reason() != StatusReason::kCallEnded && delay < 60s; delay += 100ms)
      mesh.run_for(100ms);
    return delay;
  }

  MemoryMesh mesh{{{.self = {.region = "a"}}, {}, {.self = {.region = "a"}}, {}}};
  const MemoryMesh::Caller& ringing = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1, 3, 4}));
};

// The ringing caller asks for a stored hang-up only every 4 s.
TEST_F(DeclineTest, ReachesAnotherRegionIfTheHomeRegionIsUnreachable) {
  const Duration delay = measure_hang_up(mesh.add_caller(mesh.issue_ticket(5, 0, {1, 3, 4}, {2})));
  EXPECT_LT(delay, 6s);
  report_expected_failure(delay > 3s, "K1029: a decline through another region takes over 3 s");
}

TEST_F(DeclineTest, HangUpJustAfterTheLossOfAllAttachedRelaysReachesAnotherRegion) {
  MemoryMesh::Caller& callee = mesh.add_caller(mesh.issue_ticket(5, 0, {1, 3, 2}, {2}));
  mesh.run_for(5s);
  EXPECT_LT(measure_hang_up(callee), 4s);
}

TEST_F(DeclineTest, IsExpectedToBeSlowOverTlsIfTheHomeRegionIsUnreachable) {
  MemoryMesh::Caller& callee = mesh.add_caller(mesh.issue_ticket(5, 0, {1, 3, 4}, {2}), {.has_tls = true});
  const Duration delay = measure_hang_up(callee, /*has_udp=*/false);
  EXPECT_LT(delay, 16s);
  report_expected_failure(delay > 3s, "K1029: over TLS, a hang-up dials one relay at a time, for 4 s each");
}

// The relays outside the home region answer the search first.
TEST(HangUpSearchTest, PrimaryRecordsTheCloseAfterAShortOutage) {
  for (Duration outage = 600ms; outage < 4500ms; outage += 130ms) {
    MemoryMesh mesh{std::vector<RelayConfig>(6)};
    MemoryMesh::Caller& caller = mesh.add_caller(mesh.issue_ticket(5, 0, {1, 3}, {2}));
    const MemoryMesh::Caller& peer = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1, 3}));
    mesh.run_for(4s);
    mesh.filter = [&](const MemoryMesh::Datagram& datagram) { return datagram.source != caller.address; };
    mesh.begin_close(caller);
    mesh.block_address(caller.address, outage);
    mesh.run_for(15s);
    EXPECT_EQ(peer.client->get_status_reason(), StatusReason::kCallEnded);
    std::vector<std::pair<RelayId, SessionEnd>> sessions;
    for (RelayId relay = 1; relay <= 6; ++relay) {
      for (const CallQuality& record : mesh.get_relay(relay).build_load_report().ended_calls) {
        if (record.participant == 0 && record.has_session()) sessions.emplace_back(relay, record.session.end);
      }
    }
    EXPECT_THAT(sessions, testing::ElementsAre(std::pair(1, SessionEnd::kClosed))) << outage / 1ms;
  }
}

// K1192. The failover has dialled further paths by the time of the close.
TEST(HangUpSearchTest, ReachesThePeerIfTheCloseIsInAShortOutage) {
  for (Duration close_delay = 200ms; close_delay < 1600ms; close_delay += 170ms) {
    for (Duration end_delay = 300ms; end_delay < 2s; end_delay += 190ms) {
      MemoryMesh mesh{{{.self = {.region = "a"}}, {}, {.self = {.region = "a"}}, {}, {}, {}}};
      MemoryMesh::Caller& caller = mesh.add_caller(mesh.issue_ticket(5, 0, {1, 3, 4}, {2}), {.has_tls = true});
      const MemoryMesh::Caller& peer = mesh.add_caller(mesh.issue_ticket(5, 1, {2, 5}, {1, 3}));
      mesh.run_for(3s);
      mesh.block_address(caller.address, close_delay);
      mesh.filter = [&](const MemoryMesh::Datagram& datagram) { return datagram.source != caller.address; };
      mesh.begin_close(caller);
      mesh.block_address(caller.address, end_delay);
      mesh.run_for(7s);
      EXPECT_EQ(peer.client->get_status_reason(), StatusReason::kCallEnded) << close_delay / 1ms;
    }
  }
}

// K1192. The search has taken all paths, so a dial on the added network would have to evict one.
TEST(HangUpSearchTest, ReachesThePeerIfANetworkIsAddedJustBeforeTheCloseInAnOutage) {
  std::vector<RelayConfig> configs(12);
  for (size_t index = 0; index < configs.size(); ++index) configs[index].self.region = std::to_string(index);
  for (Duration close_delay = 600ms; close_delay < 2s; close_delay += 400ms) {
    MemoryMesh mesh(configs);
    MemoryMesh::Caller& caller = mesh.add_caller(mesh.issue_ticket(5, 0, {1, 3, 4}, {2}), {.has_tls = true});
    const MemoryMesh::Caller& peer = mesh.add_caller(mesh.issue_ticket(5, 1, {2, 5}, {1, 3}));
    for (NetworkId id = 1; id < 5; ++id) caller.client->set_network(id, {});
    mesh.run_for(3s);
    bool is_offline = true;
    mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
      return !is_offline || datagram.source.ip != caller.address.ip || datagram.source == peer.address;
    };
    mesh.run_for(close_delay);
    caller.client->set_network(5, {});
    mesh.begin_close(caller);
    mesh.run_for(1500ms);
    is_offline = false;
    mesh.run_for(7s);
    EXPECT_EQ(peer.client->get_status_reason(), StatusReason::kCallEnded) << close_delay / 1ms;
  }
}

// K1185. An instance has closed the call offline, and its successor has then lost its network too.
class OfflineSuccessorTest : public HangUpTest {
 protected:
  // Returns the status reason of a peer that restarts when the successor has been offline for outage.
  StatusReason restart_peer_after(Duration outage) {
    std::set<SocketAddress> offline_addresses{caller.address};
    mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
      return !offline_addresses.contains(datagram.source) && !offline_addresses.contains(datagram.destination);
    };
    mesh.begin_close(caller);
    mesh.run_for(12s);
    const MemoryMesh::Caller& successor = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}));
    mesh.run_for(3s);
    offline_addresses.insert(successor.address);
    peer.client.reset();
    mesh.run_for(outage);
    const MemoryMesh::Caller& restarted = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1}));
    offline_addresses.erase(caller.address);
    mesh.run_for(50s);
    EXPECT_EQ(caller.client, nullptr);
    return restarted.client->get_status_reason();
  }
};

TEST_F(OfflineSuccessorTest, LateHangUpDoesNotEndTheCallOfARestartedPeer) {
  EXPECT_EQ(restart_peer_after(1min), StatusReason::kPeerSilent);
}

TEST_F(OfflineSuccessorTest, LateHangUpIsExpectedToEndItAfterThreeMinutes) {
  report_expected_failure(restart_peer_after(200s) == StatusReason::kCallEnded,
                          "K1185: a late hang-up ends the call of a successor that has been offline for 3 minutes");
}

// K730. The two instances are on a network without UDP.
TEST_F(HangUpTest, IsNotReportedOverTlsIfAnotherProcessHasJustOpenedTheCall) {
  const std::set udp_addresses{peer.address, mesh.get_address(1), mesh.get_address(2)};
  mesh.close_caller(caller);
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
    return datagram.transport != Transport::kUdp ||
           (udp_addresses.contains(datagram.source) && udp_addresses.contains(datagram.destination));
  };
  MemoryMesh::Caller& older = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}), {.has_tls = true});
  mesh.run_for(4s);
  mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}), {.has_tls = true});
  mesh.begin_close(older);
  for (int step = 0; step < 3000; ++step) {
    mesh.run_for(1ms);
    ASSERT_NE(peer.client->get_status_reason(), StatusReason::kCallEnded) << step;
  }
}

TEST(RecordedRouteTest, BrieflyUsedRouteIsExpectedToBeMissing) {
  int missing_count = 0;
  for (Duration duration = 400ms; duration <= 2s; duration += 200ms) {
    MemoryMesh mesh{std::vector<RelayConfig>(3)};
    mesh.run_for(3s);
    const auto [caller, peer] = mesh.add_call(5);
    mesh.run_for(3s);
    const uint32_t first_index = caller.offered_counts[0];
    mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
      return std::set{datagram.source, datagram.destination} != std::set{mesh.get_address(1), mesh.get_address(2)};
    };
    mesh.run_for(duration);
    ASSERT_GT(peer.deliveries[0].rbegin()->first, first_index);
    mesh.close_caller(caller);
    mesh.run_for(100ms);
    const bool is_listed = mesh.get_relay(1).build_load_report().ended_calls.at(0).session.routes.contains({1, 3, 2});
    EXPECT_TRUE(is_listed || duration < 1s) << duration / 1ms;
    missing_count += is_listed ? 0 : 1;
  }
  report_expected_failure(missing_count > 0, "K845: a record lacks a route that delivered audio for under a second");
}

TEST(RecordedRouteTest, OmitsARouteToAnEgressThatReceivesNothing) {
  MemoryMesh mesh{std::vector<RelayConfig>(4)};
  mesh.run_for(3s);
  MemoryMesh::Caller& caller = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2, 4}));
  const MemoryMesh::Caller& peer = mesh.add_caller(mesh.issue_ticket(5, 1, {2, 4}, {1}));
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
    return datagram.destination != mesh.get_address(2) || datagram.source == peer.address;
  };
  mesh.run_for(5s);
  mesh.close_caller(caller);
  mesh.run_for(100ms);
  const std::vector<CallQuality> records = mesh.get_relay(1).build_load_report().ended_calls;
  const auto record = std::ranges::find(records, 0, &CallQuality::participant);
  ASSERT_NE(record, records.end());
  const auto false_count =
      std::ranges::count_if(record->session.routes, [](const Route& route) { return route.back() == 2; });
  EXPECT_LT(false_count, std::ssize(record->session.routes));
  EXPECT_EQ(false_count, 0);
}

// K845. The ingress learns of the failure late, and the relay before the failed one takes a detour meanwhile.
TEST(RecordedRouteTest, OmitsARouteThroughAFailedTransitRelay) {
  for (const Duration start_delay : {0ms, 150ms, 300ms}) {
    MemoryMesh mesh{std::vector<RelayConfig>(4)};
    bool has_failed = false;
    mesh.filter = [&](MemoryMesh::Datagram& datagram) {
      const auto has_end = [&](RelayId id) {
        return datagram.source == mesh.get_address(id) || datagram.destination == mesh.get_address(id);
      };
      if (has_end(1) && has_end(3)) datagram.arrival_time += 70ms;
      if (has_end(4)) datagram.arrival_time += has_end(1) ? 90ms : has_end(2) ? 10ms : 0ms;
      return !(has_end(1) && has_end(2)) && !(has_failed && has_end(3));
    };
    mesh.run_for(8s);
    has_failed = true;
    mesh.run_for(start_delay);
    const auto [caller, peer] = mesh.add_call(5);
    mesh.run_for(5s);
    mesh.close_caller(caller);
    mesh.run_for(100ms);
    EXPECT_THAT(mesh.get_relay(1).build_load_report().ended_calls.at(0).session.routes,
                testing::ElementsAre(Route{1, 4, 2}));
  }
}

TEST(LocationStoreTest, WithdrawalOfAHangUpOutlastsTheSuccessorsLocation) {
  LocationStore store(1);
  const Instant start_time{1000s};
  store.exchange_locations(start_time, 5, 0, {.uptime_ms = 9000, .hang_up = HangUp{}, .instance_id = 1});
  store.exchange_locations(start_time + 1s, 5, 0, {.uptime_ms = 500, .relays = {1}, .instance_id = 2});
  EXPECT_FALSE(store.find_closed_instance(5, 0));
  const std::optional<CallerLocation> location = store.exchange_locations(start_time + 2min, 5, 1, {.instance_id = 3});
  ASSERT_TRUE(location);
  EXPECT_EQ(location->instance_id, 2);
  EXPECT_FALSE(location->hang_up);
  EXPECT_TRUE(location->relays.empty());
}

}  // namespace
}  // namespace wovenline
