// Which IP family a trunk between two dual-stack relays uses.
#include <gtest/gtest.h>

#include "mesh/memory_mesh.h"
#include "support/expected_failure.h"

namespace wovenline {
namespace {

RelayConfig make_dual_stack_config(std::string_view ipv6_address) {
  RelayConfig config{.self = {.addresses = {*SocketAddress::parse_text(ipv6_address)}}};
  config.has_ipv6 = true;
  return config;
}

class TrunkAddressTest : public testing::Test {
 protected:
  explicit TrunkAddressTest(Duration access_delay = {}) : access_delay_(access_delay) {
    mesh_.filter = [this](MemoryMesh::Datagram& datagram) {
      const auto involves = [&](const SocketAddress& address) {
        return datagram.source == address || datagram.destination == address;
      };
      if (involves(sender_.address) || involves(receiver_.address)) datagram.arrival_time += access_delay_;
      // Neither caller can bypass the trunk.
      if (involves(sender_.address)) return involves(mesh_.get_address(1));
      if (involves(receiver_.address)) return involves(mesh_.get_address(2));
      for (const auto& [address, relay_id] : nearby_callers_) {
        if (involves(address)) return involves(mesh_.get_address(relay_id));
      }
      const bool is_ipv4 = datagram.destination.ip.is_ipv4();
      datagram.arrival_time += is_ipv4 ? ipv4_delay_ : ipv6_delay_;
      if (datagram.source == slow_source_) datagram.arrival_time += 365ms;
      ipv6_datagram_count_ += is_ipv4 ? 0 : 1;
      if (is_ipv4 && lossy_ipv4_source_ == datagram.source && random_.draw_fraction() < ipv4_loss_fraction_)
        return false;
      return is_ipv4 ? !is_ipv4_cut_ : !is_ipv6_narrow_ || mesh_.pass_bottleneck(datagram, 20us, idle_time_);
    };
    mesh_.run_for(3s);
  }

  void cut_ipv4(Duration duration) {
    is_ipv4_cut_ = true;
    mesh_.run_for(duration);
    is_ipv4_cut_ = false;
  }

  int count_ipv6_datagrams(Duration duration) {
    ipv6_datagram_count_ = 0;
    mesh_.run_for(duration);
    return ipv6_datagram_count_;
  }

  MemoryMesh mesh_{{make_dual_stack_config("[2001:db8::1]:7000"), make_dual_stack_config("[2001:db8::2]:7000")}};
  MemoryMesh::Caller& sender_ = mesh_.add_caller(mesh_.issue_ticket(5, 0, {1}, {2}));
  MemoryMesh::Caller& receiver_ = mesh_.add_caller(mesh_.issue_ticket(5, 1, {2}, {1}));
  // Callers without an access delay, and their relays.
  std::vector<std::pair<SocketAddress, RelayId>> nearby_callers_;
  Random random_{1};
  std::optional<SocketAddress> lossy_ipv4_source_;
  double ipv4_loss_fraction_ = 0.6;
  std::optional<SocketAddress> slow_source_;
  const Duration access_delay_;
  Duration ipv4_delay_{};
  Duration ipv6_delay_ = 2ms;
  bool is_ipv4_cut_ = false;
  bool is_ipv6_narrow_ = false;
  Instant idle_time_;
  int ipv6_datagram_count_ = 0;
};

// The call is nearly late on IPv6, so the trunk tries IPv4 when that answers.
class TrunkAddressDeadlineTest : public TrunkAddressTest {
 protected:
  TrunkAddressDeadlineTest() : TrunkAddressTest(60ms) { ipv6_delay_ = 100ms; }
};

TEST_F(TrunkAddressDeadlineTest, TrunkLeavesATooSlowFamilyAfterTheOutageOfTheOther) {
  is_ipv4_cut_ = true;
  mesh_.run_for(2s);
  ASSERT_GE(mesh_.measure_delivery(sender_, receiver_, 1s)[0], 0.98);
  is_ipv4_cut_ = false;
  EXPECT_GE(mesh_.measure_delivery(sender_, receiver_, 1s)[0], 0.98);
  ipv6_datagram_count_ = 0;
  mesh_.run_for(5s);
  EXPECT_LT(ipv6_datagram_count_, 20);
}

TEST_F(TrunkAddressTest, TrunkSwitchesPromptlyAndStaysOnAnEquallyFastFamily) {
  is_ipv4_cut_ = true;
  EXPECT_GE(mesh_.measure_delivery(sender_, receiver_, 1s)[0], 0.6);
  is_ipv4_cut_ = false;
  mesh_.run_for(2s);
  ipv6_datagram_count_ = 0;
  mesh_.run_for(1s);
  EXPECT_GE(ipv6_datagram_count_, 100);
}

TEST_F(TrunkAddressTest, TrunkStaysOnASlowerFamilyThatServesItsCalls) {
  ipv6_delay_ = 20ms;
  is_ipv4_cut_ = true;
  mesh_.run_for(2s);
  is_ipv4_cut_ = false;
  mesh_.run_for(2s);
  ipv6_datagram_count_ = 0;
  EXPECT_GE(mesh_.measure_delivery(sender_, receiver_, 1s)[0], 0.98);
  EXPECT_GE(ipv6_datagram_count_, 100);
}

TEST_F(TrunkAddressDeadlineTest, LongTrunkDoesNotRiskTheOtherFamilyForASmallGain) {
  ipv4_delay_ = 80ms;
  is_ipv4_cut_ = true;
  mesh_.run_for(2s);
  is_ipv4_cut_ = false;
  mesh_.run_for(2s);
  ipv6_datagram_count_ = 0;
  mesh_.run_for(1s);
  EXPECT_GE(ipv6_datagram_count_, 100);
}

TEST_F(TrunkAddressTest, LongTrunkWithTimelyAudioStaysDespiteALargeGain) {
  ipv4_delay_ = 70ms;
  ipv6_delay_ = 130ms;
  cut_ipv4(2s);
  mesh_.run_for(2s);
  EXPECT_GE(count_ipv6_datagrams(1s), 100);
}

class OneWayLossTest : public TrunkAddressDeadlineTest, public testing::WithParamInterface<RelayId> {};

TEST_P(OneWayLossTest, TrunkRevertsAMoveThatLosesAudioAndRetriesLater) {
  cut_ipv4(2s);
  lossy_ipv4_source_ = mesh_.get_address(GetParam());
  mesh_.run_for(4s);
  EXPECT_GE(mesh_.measure_delivery(sender_, receiver_, 20s)[0], 0.98);
  EXPECT_GE(mesh_.measure_delivery(receiver_, sender_, 20s)[0], 0.98);
  EXPECT_GE(count_ipv6_datagrams(1s), 100);
  lossy_ipv4_source_.reset();
  mesh_.run_for(25s);
  EXPECT_LT(count_ipv6_datagrams(1s), 20);
}

INSTANTIATE_TEST_SUITE_P(TrunkAddress, OneWayLossTest, testing::Values(1, 2));

TEST_F(TrunkAddressDeadlineTest, LaterLossBurstDoesNotRevertAMove) {
  cut_ipv4(2s);
  mesh_.run_for(16s);
  ipv4_loss_fraction_ = 0.45;
  lossy_ipv4_source_ = mesh_.get_address(1);
  mesh_.run_for(5s);
  lossy_ipv4_source_.reset();
  EXPECT_LT(count_ipv6_datagrams(1s), 20);
}

class OneWayDelayTest : public TrunkAddressTest, public testing::WithParamInterface<RelayId> {
 protected:
  OneWayDelayTest() : TrunkAddressTest(10ms) {}
};

TEST_P(OneWayDelayTest, TrunkLeavesAFamilyThatIsLateInOneDirection) {
  slow_source_ = SocketAddress::parse_text("[2001:db8::" + std::to_string(GetParam()) + "]:7000");
  cut_ipv4(3s);
  mesh_.run_for(1s);
  EXPECT_GE(mesh_.measure_delivery(sender_, receiver_, 1s)[0], 0.98);
  EXPECT_GE(mesh_.measure_delivery(receiver_, sender_, 1s)[0], 0.98);
  EXPECT_LT(count_ipv6_datagrams(1s), 20);
}

INSTANTIATE_TEST_SUITE_P(TrunkAddress, OneWayDelayTest, testing::Values(1, 2));

TEST_F(TrunkAddressDeadlineTest, TrunkReturnsToAFlappingFamilyWithBackoff) {
  int return_count = 0;
  for (int outage_index = 0; outage_index < 15; ++outage_index) {
    cut_ipv4(2s);
    mesh_.run_for(1500ms);
    return_count += count_ipv6_datagrams(500ms) < 20 ? 1 : 0;
  }
  EXPECT_GE(return_count, 1);
  EXPECT_LE(return_count, 4);
}

TEST_F(TrunkAddressDeadlineTest, MinorityOfLateCallsSkipsTheBackoff) {
  ipv6_delay_ = 170ms;
  for (const CallId call_id : {6U, 7U, 8U}) {
    const auto [first, second] = mesh_.add_call(call_id);
    nearby_callers_.insert(nearby_callers_.end(), {{first.address, 1}, {second.address, 2}});
  }
  mesh_.run_for(3s);
  for (int outage_index = 0; outage_index < 4; ++outage_index) {
    cut_ipv4(2s);
    mesh_.run_for(2s);
    EXPECT_LT(count_ipv6_datagrams(500ms), 20) << "outage_index " << outage_index;
  }
}

TEST_F(TrunkAddressTest, TrunkLeavesANarrowFamilyOfEqualDelay) {
  sender_.payload_sizes[1] = 700;
  is_ipv4_cut_ = is_ipv6_narrow_ = true;
  mesh_.run_for(2s);
  is_ipv4_cut_ = false;
  mesh_.run_for(15s);
  const auto shares = mesh_.measure_delivery(sender_, receiver_, 5s);
  EXPECT_GE(shares[0], 0.98);
  report_expected_failure(shares[1] < 0.9, "a trunk stays on a narrow IP family whose delay is no longer");
}

}  // namespace
}  // namespace wovenline
