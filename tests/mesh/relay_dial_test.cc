// How a caller reaches relays that refuse it, move, or can be reached only over TLS.
#include <gtest/gtest.h>

#include <unordered_set>

#include "common/token_bucket.h"
#include "mesh/memory_mesh.h"
#include "support/expected_failure.h"

namespace wovenline {
namespace {

// The caller's ticket names relays 1 to 3, of which 1 and 2 are in its region. Relay 4 is the peer's.
class RelayDialTest : public testing::Test {
 protected:
  RelayDialTest() {
    mesh_.filter = [this](MemoryMesh::Datagram& datagram) {
      const bool is_uplink = caller_ != nullptr && datagram.source == caller_->address;
      if (!is_uplink && (caller_ == nullptr || datagram.destination != caller_->address)) return true;
      datagram.arrival_time += access_delay_;
      if (datagram.transport == Transport::kUdp) return passes_udp_(is_uplink ? datagram.destination : datagram.source);
      datagram.arrival_time += draw_tls_delay_();
      first_tls_time_ = std::min(first_tls_time_, mesh_.get_time());
      return datagram.destination != address_without_tls_;
    };
  }

  void start_call(Duration ticket_lifetime = 24h, const std::string& region = "a") {
    Ticket ticket = mesh_.issue_ticket(5, 0, {1, 2, 3}, {4}, ticket_lifetime);
    ticket.region = region;
    caller_ = &mesh_.add_caller(ticket, {.has_tls = true, .read_tcp_round_trip_time = [this](const SocketAddress&) {
                                           return tcp_round_trip_time_;
                                         }});
  }

  void block_udp() {
    passes_udp_ = [](const SocketAddress&) { return false; };
  }

  // Both directions share the bucket.
  void throttle_udp(double datagrams_per_second, double burst_count) {
    passes_udp_ = [=, this, bucket = TokenBucket()](const SocketAddress&) mutable {
      return bucket.take_tokens_with_depth(mesh_.get_time(), 1, datagrams_per_second, burst_count);
    };
  }

  double measure_received_audio(Duration duration) { return mesh_.measure_delivery(peer_, *caller_, duration)[0]; }
  ClientStatistics get_statistics() const { return caller_->client->get_statistics(); }

  MemoryMesh mesh_{
      {{.self = {.region = "a"}}, {.self = {.region = "a"}}, {.self = {.region = "b"}}, {.self = {.region = "a"}}}};
  MemoryMesh::Caller& peer_ = mesh_.add_caller(mesh_.issue_ticket(5, 1, {4}, {1, 2, 3}));
  MemoryMesh::Caller* caller_ = nullptr;
  // Gets the relay's address.
  std::function<bool(const SocketAddress&)> passes_udp_ = [](const SocketAddress&) { return true; };
  std::function<Duration()> draw_tls_delay_ = [] { return 0ms; };
  SocketAddress address_without_tls_;
  Duration access_delay_{};
  Duration tcp_round_trip_time_{};
  Instant first_tls_time_ = kNever;
};

TEST_F(RelayDialTest, CallerReturnsToItsRelayAtANewAddress) {
  start_call();
  mesh_.run_for(15s);
  mesh_.restart_relay(1, {mesh_.get_address(1).ip, 7001});
  mesh_.run_for(1s);
  ASSERT_NE(get_statistics().primary_relay, 1);
  mesh_.run_for(14s);
  EXPECT_EQ(get_statistics().primary_relay, 1);
}

TEST_F(RelayDialTest, TlsCallerReturnsToARestartedRelay) {
  block_udp();
  start_call();
  mesh_.run_for(5s);
  mesh_.get_relay(1).begin_drain();
  mesh_.run_for(5s);
  mesh_.restart_relay(1, mesh_.get_address(1));
  mesh_.run_for(15s);
  EXPECT_EQ(get_statistics().primary_relay, 1);
}

TEST_F(RelayDialTest, TlsCallerHasItsOutsideStandbySoonAfterAFallback) {
  start_call();
  mesh_.run_for(15ms);
  block_udp();
  mesh_.run_for(6s);
  // The peer is the other caller.
  EXPECT_EQ(mesh_.get_relay(3).get_status().standby_caller_count, 2U);
}

TEST_F(RelayDialTest, StandbyThatRefusesTheTicketDoesNotChangeTheStatus) {
  // The only reachable standby gets just the caller's first hello, after the grant in it has expired.
  mesh_.filter = [this, has_passed = false](MemoryMesh::Datagram& datagram) mutable {
    if (datagram.source != caller_->address || datagram.destination == mesh_.get_address(1)) return true;
    datagram.arrival_time += 600ms;
    return datagram.destination == mesh_.get_address(2) && !std::exchange(has_passed, true);
  };
  start_call(300ms);
  for (int index = 0; index < 12; ++index) {
    mesh_.run_for(500ms);
    ASSERT_EQ(caller_->client->get_status(), CallStatus::kConnected);
  }
  EXPECT_EQ(mesh_.get_counter(2, RelayCounter::kRejectedHandshakes), 1U);
}

TEST_F(RelayDialTest, TlsCallerLeavesARelayThatRefusesItAtOnce) {
  mesh_.get_relay(1).begin_drain();
  block_udp();
  start_call();
  mesh_.run_for(700ms);
  EXPECT_EQ(get_statistics().primary_relay, 2);
}

TEST_F(RelayDialTest, DrainLosesNoAudioWhenOnlyTlsReachesTheOtherRelays) {
  passes_udp_ = [this](const SocketAddress& relay) { return relay == mesh_.get_address(1); };
  start_call();
  mesh_.run_for(10s);
  mesh_.get_relay(1).begin_drain();
  EXPECT_EQ(measure_received_audio(6s), 1);
  EXPECT_TRUE(get_statistics().uses_tls);
}

TEST_F(RelayDialTest, CrashTakesUnderASecondWhenOnlyTlsReachesTheOtherRelays) {
  passes_udp_ = [this](const SocketAddress& relay) { return relay == mesh_.get_address(1); };
  start_call();
  mesh_.run_for(10s);
  block_udp();
  mesh_.restart_relay(1, {mesh_.get_address(1).ip, 7001});
  mesh_.run_for(700ms);
  EXPECT_EQ(measure_received_audio(2s), 1);
}

// K82. The caller's first port reaches only relay 1. The parameter is the time from then to its crash, in ms.
class StaleNatEntryTest : public RelayDialTest, public testing::WithParamInterface<int> {};

TEST_P(StaleNatEntryTest, CrashTakesUnderASecondWithoutTls) {
  Ticket ticket = mesh_.issue_ticket(5, 0, {1, 2, 3}, {4});
  ticket.region = "a";
  caller_ = &mesh_.add_caller(ticket);
  mesh_.run_for(5s);
  bool has_crashed = false;
  mesh_.filter = [&](MemoryMesh::Datagram& datagram) {
    if (datagram.source == mesh_.get_address(1) || datagram.destination == mesh_.get_address(1)) return !has_crashed;
    return datagram.source != caller_->address || mesh_.get_port_index() != 0;
  };
  mesh_.run_for(GetParam() * 1ms);
  has_crashed = true;
  mesh_.run_for(30ms);
  const size_t delivery_count = caller_->deliveries[0].size();
  mesh_.run_for(900ms);
  EXPECT_GT(caller_->deliveries[0].size(), delivery_count);
  EXPECT_EQ(measure_received_audio(1s), 1);
}

INSTANTIATE_TEST_SUITE_P(RelayDial, StaleNatEntryTest, testing::Range(100, 12'000, 1700));

TEST_F(RelayDialTest, FallbackTriesAStandbyWhenTlsDoesNotReachThePrimary) {
  address_without_tls_ = mesh_.get_address(1);
  start_call();
  mesh_.run_for(5s);
  block_udp();
  mesh_.run_for(800ms);
  EXPECT_EQ(measure_received_audio(2s), 1);
}

TEST_F(RelayDialTest, FallbackOnALongLinkLeavesFourRoundTripsOfASecondForTls) {
  constexpr Duration kRoundTripTime = 200ms;
  access_delay_ = kRoundTripTime / 2 - MemoryMesh::kDelay;
  start_call();
  mesh_.run_for(5s);
  ASSERT_EQ(first_tls_time_, kNever);
  block_udp();
  mesh_.run_for(1s - 4 * kRoundTripTime);
  EXPECT_NE(first_tls_time_, kNever);
}

TEST_F(RelayDialTest, FallbackAtARemoteRelayIsExpectedToStartLate) {
  constexpr Duration kRoundTripTime = 180ms;
  access_delay_ = kRoundTripTime / 2 - MemoryMesh::kDelay;
  start_call(24h, "without relays");
  mesh_.run_for(15s);
  ASSERT_EQ(first_tls_time_, kNever);
  block_udp();
  mesh_.run_for(1s - 4 * kRoundTripTime);
  report_expected_failure(first_tls_time_ == kNever,
                          "K986: the fallback leaves TLS under four round trips of a second");
  mesh_.run_for(500ms);
  EXPECT_NE(first_tls_time_, kNever);
}

TEST_F(RelayDialTest, FallbackOnAVeryLongLinkTakesUnderASecond) {
  constexpr Duration kRoundTripTime = 300ms;
  access_delay_ = kRoundTripTime / 2 - MemoryMesh::kDelay;
  // The handshakes of TCP and TLS.
  draw_tls_delay_ = [&] {
    return std::max(2 * kRoundTripTime - (mesh_.get_time() - std::min(first_tls_time_, mesh_.get_time())), 0us);
  };
  start_call();
  mesh_.run_for(5s);
  ASSERT_EQ(measure_received_audio(1s), 1);
  block_udp();
  mesh_.run_for(kRoundTripTime / 2 + 1ms);
  const size_t delivery_count = caller_->deliveries[0].size();
  mesh_.run_for(1s);
  EXPECT_GT(caller_->deliveries[0].size(), delivery_count);
  mesh_.run_for(1s);
  EXPECT_EQ(measure_received_audio(1s), 1);
}

TEST_F(RelayDialTest, SlowFirstContactOfMutedCallersIsNoLoss) {
  passes_udp_ = [this, end_time = mesh_.get_time() + 1300ms](const SocketAddress&) {
    return mesh_.get_time() > end_time;
  };
  draw_tls_delay_ = [] { return 1300ms; };
  start_call();
  caller_->payload_sizes = peer_.payload_sizes = {};
  for (int step = 0; step < 400; ++step) {
    mesh_.run_for(10ms);
    ASSERT_NE(caller_->client->get_status_reason(), StatusReason::kReceiveLoss) << step;
  }
  EXPECT_EQ(caller_->client->get_status(), CallStatus::kConnected);
  EXPECT_EQ(peer_.client->get_status(), CallStatus::kConnected);
}

class TlsSearchTest : public RelayDialTest {
 protected:
  // The caller loses the relays of its ticket, and reaches the peer's with round_trip_time.
  Duration measure_search_gap(Duration round_trip_time) {
    block_udp();
    start_call();
    mesh_.run_for(10s);
    Instant connect_time = kNever;
    mesh_.filter = [&](MemoryMesh::Datagram& datagram) {
      if (datagram.source != caller_->address && datagram.destination != caller_->address) return true;
      if (datagram.transport == Transport::kUdp ||
          (datagram.source != mesh_.get_address(4) && datagram.destination != mesh_.get_address(4)))
        return false;
      // The handshakes of TCP and TLS.
      connect_time = std::min(connect_time, mesh_.get_time() + 2 * round_trip_time);
      datagram.arrival_time = std::max(connect_time, mesh_.get_time()) + round_trip_time / 2;
      return true;
    };
    const Instant cut_time = mesh_.get_time();
    mesh_.run_for(30ms);
    const auto count_deliveries = [&] { return std::array{caller_->deliveries[0].size(), peer_.deliveries[0].size()}; };
    for (const auto counts = count_deliveries();
         count_deliveries()[0] == counts[0] || count_deliveries()[1] == counts[1];) {
      if (mesh_.get_time() - cut_time > 3s) throw std::runtime_error("audio did not resume");
      mesh_.run_for(10ms);
    }
    return mesh_.get_time() - cut_time;
  }

  // The caller's streams stall once in each period, and its relays then lose the peer's.
  double measure_audio_after_partition(Duration stall_duration, Duration period) {
    block_udp();
    start_call();
    mesh_.run_for(10s);
    draw_tls_delay_ = [=, this] {
      return std::max<Duration>(stall_duration - mesh_.get_time().time_since_epoch() % period, 0ms);
    };
    share_before_partition_ = measure_received_audio(2s - kDeliveryDeadline);
    mesh_.filter = [&, filter = mesh_.filter](MemoryMesh::Datagram& datagram) {
      const auto has_endpoint = [&](const SocketAddress& address) {
        return datagram.source == address || datagram.destination == address;
      };
      return has_endpoint(caller_->address) ? filter(datagram)
                                            : has_endpoint(mesh_.get_address(4)) == has_endpoint(peer_.address);
    };
    mesh_.run_for(2s);
    return measure_received_audio(2s);
  }

  double share_before_partition_ = 0;
};

TEST_F(TlsSearchTest, TakesUnderASecondToANearRegion) { EXPECT_LT(measure_search_gap(70ms), 1s); }

TEST_F(TlsSearchTest, IsNotPreventedByRepeatedStallsOfAWideLink) {
  EXPECT_GT(measure_audio_after_partition(180ms, 400ms), 0.9);
}

// At 10% loss, TCP's timeouts back off to such stalls. Most audio is still on time before the partition.
TEST_F(TlsSearchTest, IsNotPreventedByLongStallsOfALossyLink) {
  const double share = measure_audio_after_partition(500ms, 500ms);
  ASSERT_GT(share_before_partition_, 0.5);
  EXPECT_GE(share, 0.5);
}

TEST_F(TlsSearchTest, EndsWhileTcpDeliversTheBacklogOfAnOutage) {
  block_udp();
  start_call();
  mesh_.run_for(10s);
  const Instant outage_end_time = mesh_.get_time() + 600ms;
  draw_tls_delay_ = [&] { return std::max<Duration>(outage_end_time - mesh_.get_time(), 420ms); };
  mesh_.run_for(1500ms);
  int search_datagram_count = 0;
  mesh_.filter = [&, filter = mesh_.filter](MemoryMesh::Datagram& datagram) {
    search_datagram_count += datagram.source == caller_->address && datagram.destination == mesh_.get_address(4);
    return filter(datagram);
  };
  mesh_.run_for(3s);
  EXPECT_EQ(search_datagram_count, 0);
  draw_tls_delay_ = [] { return 0ms; };
  mesh_.run_for(1s);
  EXPECT_EQ(measure_received_audio(2s), 1);
}
TEST_F(TlsSearchTest, TakesUnderASecondAtAModerateDistance) { EXPECT_LT(measure_search_gap(120ms), 1s); }

TEST_F(TlsSearchTest, TakesUnderASecondToADistantRegion) {
  report_expected_failure(measure_search_gap(160ms) > 1s, "a search over TLS takes five round trips of 160 ms");
}

TEST_F(RelayDialTest, TlsCallerReturnsOnlyToUdpThatCarriesTheRateOfAudio) {
  block_udp();
  start_call();
  mesh_.run_for(3s);
  throttle_udp(20, 10);
  EXPECT_EQ(measure_received_audio(20s), 1);
  EXPECT_TRUE(get_statistics().uses_tls);
  throttle_udp(1000, 1000);
  EXPECT_EQ(measure_received_audio(20s), 1);
  EXPECT_FALSE(get_statistics().uses_tls);
}

TEST_F(RelayDialTest, CallerReturnsToTlsWhenUdpIsThrottledAfterALongBurst) {
  block_udp();
  start_call();
  mesh_.run_for(3s);
  throttle_udp(20, 300);
  mesh_.run_for(12s);
  EXPECT_EQ(measure_received_audio(50s), 1);
  EXPECT_TRUE(get_statistics().uses_tls);
}

// K1081. The downlink queues UDP for up to 400 ms at 80 kbit/s, just below the audio's rate.
TEST_F(RelayDialTest, CallIsExpectedToStayBehindAUdpShaperJustBelowItsAudio) {
  access_delay_ = 15ms;
  start_call();
  caller_->payload_sizes = peer_.payload_sizes = {160};
  mesh_.run_for(5s);
  mesh_.filter = [this, filter = mesh_.filter, idle_time = kDistantPast](MemoryMesh::Datagram& datagram) mutable {
    if (datagram.destination == caller_->address && datagram.transport == Transport::kUdp) {
      if (idle_time > mesh_.get_time() + 400ms) return false;
      idle_time = std::max(idle_time, mesh_.get_time()) + (std::ssize(datagram.bytes) + 28) * 100us;
      datagram.arrival_time = idle_time + MemoryMesh::kDelay;
    }
    return filter(datagram);
  };
  mesh_.run_for(10s);
  const double share = measure_received_audio(20s);
  EXPECT_GE(share, 0.7);
  report_expected_failure(share < 0.98, "the call stays on UDP, with an audio share of " + std::to_string(share));
}

// K1083
TEST_F(RelayDialTest, ReplayOmitsAudioThatWasReportedAsDropped) {
  start_call();
  mesh_.run_for(5s);
  caller_->payload_sizes = {};
  std::vector<uint32_t> dropped_indexes;
  const auto send_audio = [&] {
    if (mesh_.send_frame(*caller_, Layer::kAudio, 1, 160) == SendResult::kDropped)
      dropped_indexes.push_back(caller_->offered_counts[0] - 1);
    mesh_.run_for(20ms);
  };
  Instant idle_time = kDistantPast;
  bool has_crashed = false;
  mesh_.filter = [&](MemoryMesh::Datagram& datagram) {
    if (has_crashed) return datagram.destination != mesh_.get_address(1) && datagram.source != mesh_.get_address(1);
    return datagram.source != caller_->address || mesh_.pass_bottleneck(datagram, 200us, idle_time);
  };
  // The link refuses the audio beyond its capacity. The crash then starts a replay.
  for (int step = 0; step < 500 && dropped_indexes.size() < 5; ++step) send_audio();
  ASSERT_EQ(dropped_indexes.size(), 5U);
  has_crashed = true;
  for (int step = 0; step < 50; ++step) send_audio();
  for (const uint32_t index : dropped_indexes) EXPECT_FALSE(peer_.deliveries[0].contains(index)) << index;
}

// The parameters are the throttle's burst, and the jitter of TLS.
class ThrottledUdpTest : public RelayDialTest, public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(ThrottledUdpTest, CallLeavesWorkingTlsAtMostOnce) {
  const auto [burst_count, jitter_ms] = GetParam();
  draw_tls_delay_ = [jitter = jitter_ms * 1ms, random = Random(1)]() mutable {
    return random.draw_duration(0ms, jitter);
  };
  access_delay_ = 20ms;
  block_udp();
  start_call();
  mesh_.run_for(3s);
  throttle_udp(20, burst_count);
  EXPECT_GE(measure_received_audio(20s), 0.95);
  EXPECT_EQ(measure_received_audio(80s), 1);
  EXPECT_TRUE(get_statistics().uses_tls);
}

INSTANTIATE_TEST_SUITE_P(RelayDial, ThrottledUdpTest,
                         testing::Combine(testing::Values(100, 600), testing::Values(0, 50)));

TEST_F(RelayDialTest, CallThatTlsDegradesRetriesThrottledUdp) {
  block_udp();
  start_call();
  mesh_.run_for(3s);
  throttle_udp(20, 600);
  mesh_.run_for(100s);
  ASSERT_TRUE(get_statistics().uses_tls);
  passes_udp_ = [](const SocketAddress&) { return true; };
  draw_tls_delay_ = [random = Random(1)]() mutable { return random.draw_duration(200ms, 500ms); };
  mesh_.run_for(10s);
  EXPECT_FALSE(get_statistics().uses_tls);
  EXPECT_EQ(measure_received_audio(5s), 1);
}

TEST_F(RelayDialTest, FirstMoveToThrottledUdpKeeps98PercentOfAudio) {
  access_delay_ = 20ms;
  block_udp();
  start_call();
  mesh_.run_for(3s);
  ASSERT_EQ(measure_received_audio(1s), 1);
  throttle_udp(20, 200);
  EXPECT_GE(measure_received_audio(5s), 0.98);
}

TEST_F(RelayDialTest, HeavyLossThatDelaysTlsTooIsNoThrottle) {
  block_udp();
  start_call();
  mesh_.run_for(3s);
  throttle_udp(1000, 1000);
  mesh_.run_for(5s);
  mesh_.filter = [this, index = 0](MemoryMesh::Datagram& datagram) mutable {
    if (datagram.transport == Transport::kTls) datagram.arrival_time += 200ms;
    return datagram.transport == Transport::kTls || datagram.source != caller_->address || ++index % 2 == 0;
  };
  // Repair hides that loss, so the peer's silence degrades the call.
  peer_.client.reset();
  for (int index = 0; index < 60; ++index) {
    mesh_.run_for(100ms);
    ASSERT_FALSE(get_statistics().uses_tls);
  }
}

TEST_F(RelayDialTest, DelayInsideAStreamDoesNotCountAsTheRoundTripOfAnAsymmetryBound) {
  constexpr Duration kStreamDelay = 150ms;
  Ticket ticket = mesh_.issue_ticket(5, 0, {1, 2, 3}, {4});
  ticket.region = "a";
  ticket.max_access_asymmetry = 0ms;
  caller_ = &mesh_.add_caller(ticket, {.has_tls = true, .read_tcp_round_trip_time = [](const SocketAddress&) {
                                         return 2 * MemoryMesh::kDelay;
                                       }});
  mesh_.filter = [&](MemoryMesh::Datagram& datagram) {
    if (datagram.destination == caller_->address) datagram.arrival_time += kStreamDelay;
    return datagram.source != caller_->address || datagram.transport == Transport::kTls;
  };
  mesh_.run_for(5s);
  ASSERT_TRUE(get_statistics().uses_tls);
  EXPECT_GE(get_statistics().clock_uncertainty, kStreamDelay);
}

TEST_F(RelayDialTest, ShortQueueAtTheJoinDoesNotCountAsTheRoundTripOfAnAsymmetryBound) {
  constexpr Duration kQueueDelay = 250ms;
  Ticket ticket = mesh_.issue_ticket(5, 0, {1}, {4});
  ticket.max_access_asymmetry = 0ms;
  ticket.region = "a";
  caller_ = &mesh_.add_caller(ticket);
  mesh_.filter = [&](MemoryMesh::Datagram& datagram) {
    if (datagram.source == caller_->address) datagram.arrival_time += kQueueDelay;
    return true;
  };
  mesh_.run_for(1500ms);
  EXPECT_GE(get_statistics().clock_uncertainty, kQueueDelay);
}

TEST_F(RelayDialTest, FallbackReachesTheOutsideStandbyWithinASecond) {
  start_call();
  mesh_.run_for(5s);
  ASSERT_EQ(measure_received_audio(1s), 1);
  mesh_.filter = [this](const MemoryMesh::Datagram& datagram) {
    if (datagram.source != caller_->address && datagram.destination != caller_->address) return true;
    return datagram.transport == Transport::kTls &&
           (datagram.source != caller_->address || datagram.destination == mesh_.get_address(3));
  };
  mesh_.run_for(800ms);
  EXPECT_EQ(measure_received_audio(2s), 1);
}

TEST_F(RelayDialTest, StallOfRelaysWhoseKernelsAnswerCausesTwoTlsDials) {
  tcp_round_trip_time_ = 2 * MemoryMesh::kDelay;
  start_call();
  mesh_.run_for(5s);
  std::unordered_set<SocketAddress> dialled_relays;
  mesh_.filter = [&](const MemoryMesh::Datagram& datagram) {
    if (datagram.transport == Transport::kTls) dialled_relays.insert(datagram.destination);
    return false;
  };
  mesh_.run_for(1500ms);
  EXPECT_EQ(dialled_relays.size(), 2U);
}

TEST_F(RelayDialTest, StallOfTheAccessLinkMovesNoCallAndCostsNoLaterAudio) {
  caller_ = &mesh_.add_caller(mesh_.issue_ticket(5, 0, {1, 2, 3}, {4}));
  mesh_.run_for(10s);
  mesh_.filter = [this, end_time = mesh_.get_time() + 2500ms](MemoryMesh::Datagram& datagram) {
    if (datagram.source == caller_->address || datagram.destination == caller_->address)
      datagram.arrival_time = std::max(datagram.arrival_time, end_time);
    return true;
  };
  mesh_.run_for(2600ms);
  EXPECT_EQ(mesh_.measure_delivery(*caller_, peer_, 5s)[0], 1);
  EXPECT_EQ(get_statistics().failover_count, 0U);
}

TEST_F(RelayDialTest, ShortOutageOfTheAccessLinkBesideAnUnreachableStandbyMovesNoCall) {
  const auto is_reachable = [this](const SocketAddress& relay) { return relay != mesh_.get_address(2); };
  passes_udp_ = is_reachable;
  caller_ = &mesh_.add_caller(mesh_.issue_ticket(5, 0, {1, 2, 3}, {4}));
  mesh_.run_for(10s);
  block_udp();
  mesh_.run_for(1500ms);
  passes_udp_ = is_reachable;
  EXPECT_EQ(mesh_.measure_delivery(*caller_, peer_, 5s)[0], 1);
  EXPECT_EQ(get_statistics().failover_count, 0U);
}

TEST_F(RelayDialTest, NewTlsCallDoesNotWaitForARelayThatTcpDoesNotReach) {
  address_without_tls_ = mesh_.get_address(1);
  block_udp();
  start_call();
  mesh_.run_for(700ms);
  EXPECT_EQ(get_statistics().primary_relay, 2);
}

class DualStackTest : public RelayDialTest {
 protected:
  // passes_udp_ applies to IPv4 only.
  void start_dual_stack_call(Duration ipv6_delay) {
    const IpAddress ipv6{{0x20, 0x01, 0x0d, 0xb8}};
    Ticket ticket = mesh_.issue_ticket(5, 0, {1, 2, 3}, {4});
    ticket.region = "a";
    // The port names the relay.
    for (RelayContact& relay : ticket.relays) relay.addresses.push_back({ipv6, relay.id});
    caller_ = &mesh_.add_caller(ticket);
    mesh_.filter = [=, this, caller_ipv6 = SocketAddress{ipv6, 9}](MemoryMesh::Datagram& datagram) {
      if (datagram.source == caller_->address && datagram.destination == mesh_.get_address(4)) return false;
      if (datagram.destination.ip != ipv6)
        return (datagram.source != caller_->address && datagram.destination != caller_->address) || passes_udp_({});
      const bool is_downlink = datagram.destination == caller_ipv6;
      datagram.source = is_downlink ? SocketAddress{ipv6, datagram.source.ip.bytes.back()} : caller_ipv6;
      datagram.destination = is_downlink ? caller_->address : mesh_.get_address(datagram.destination.port);
      datagram.arrival_time += ipv6_delay;
      return true;
    };
  }

  void interrupt_ipv4() {
    block_udp();
    mesh_.run_for(3s);
    throttle_udp(1000, 1000);
  }

  void expect_return_to_ipv4() {
    mesh_.run_for(3s);
    EXPECT_EQ(measure_received_audio(2s), 1);
    EXPECT_LT(get_statistics().access_round_trip_time, 50ms);
  }
};

TEST_F(DualStackTest, CallerLeavesASlowFamilyWhenTheOtherReturns) {
  start_dual_stack_call(220ms);
  mesh_.run_for(4s);
  for (int outage_index = 0; outage_index < 3; ++outage_index) {
    interrupt_ipv4();
    expect_return_to_ipv4();
  }
}

TEST_F(DualStackTest, CallerLeavesASlowFamilyOnWhichItStarted) {
  start_dual_stack_call(220ms);
  interrupt_ipv4();
  expect_return_to_ipv4();
}

TEST_F(DualStackTest, CallerDoesNotLeaveAFaultlessFamilyForOneThatHasFailed) {
  start_dual_stack_call(5ms);
  mesh_.run_for(4s);
  interrupt_ipv4();
  throttle_udp(20, 300);
  EXPECT_EQ(measure_received_audio(20s), 1);
}

TEST_F(DualStackTest, CallerLeavesAThrottledFamily) {
  start_dual_stack_call(25ms);
  mesh_.run_for(4s);
  throttle_udp(20, 10);
  mesh_.run_for(2s);
  EXPECT_EQ(measure_received_audio(20s), 1);
}

TEST_F(RelayDialTest, UdpToATooDistantRelayDoesNotPreventTlsToANearOne) {
  start_call();
  mesh_.filter = [this, block_time = mesh_.get_time() + 5s](MemoryMesh::Datagram& datagram) {
    const auto has_end = [&](const SocketAddress& address) {
      return datagram.source == address || datagram.destination == address;
    };
    if (has_end(mesh_.get_address(3))) datagram.arrival_time += 140ms;
    return has_end(mesh_.get_address(3)) || !has_end(caller_->address) || datagram.transport == Transport::kTls ||
           mesh_.get_time() < block_time;
  };
  mesh_.run_for(5800ms);
  EXPECT_EQ(measure_received_audio(5s), 1);
}

}  // namespace
}  // namespace wovenline
