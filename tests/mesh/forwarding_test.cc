#include "relay/forwarding.h"

#include <gtest/gtest.h>

#include "routing/topology_builder.h"

namespace wovenline {
namespace {

constexpr RelayId kSelf = 1;
constexpr RelayId kEgress = 2;
constexpr RelayId kHomeStandby = 3;
constexpr RelayId kRemoteStandby = 4;

// A full mesh of four relays, of which the egress and the home standby share a region.
class ForwardingTest : public testing::Test {
 protected:
  static std::shared_ptr<const Topology> build_topology() {
    TopologyBuilder builder(
        {{.id = 1, .region = "a"}, {.id = 2, .region = "b"}, {.id = 3, .region = "b"}, {.id = 4, .region = "c"}});
    for (RelayId first = 1; first <= 4; ++first) {
      for (RelayId second = first + 1; second <= 4; ++second) builder.add_link(first, second, 20ms);
    }
    builder.add_link(kEgress, kHomeStandby, 0ms);
    return builder.build_topology(kSelf);
  }

  ForwardingTest() { paths_.set_topology(topology_); }

  std::shared_ptr<const Topology> topology_ = build_topology();
  PathSelector paths_{{}, kSelf, 1};
  ForwardingView view_{{}, *topology_, paths_};
  PacketHeader header_{.rank = 5, .route = {kSelf, kEgress}, .alternates = {kHomeStandby, kRemoteStandby}};
  PathChoice copied_path_{.route = {kSelf, kEgress}, .audio_copy_route = {kSelf, kRemoteStandby, kEgress}};
};

TEST_F(ForwardingTest, AudioForASilentEgressMovesToItsHomeStandbyWithAConditionalRemoteDuplicate) {
  const SendList sends = decide_at_failed_hop(header_, false, view_);
  ASSERT_EQ(sends.size(), 2);
  EXPECT_EQ(sends[0].header.route.back(), kHomeStandby);
  EXPECT_FALSE(sends[0].header.is_duplicate);
  EXPECT_EQ(sends[0].header.rank, header_.rank);
  EXPECT_EQ(sends[1].header.route.back(), kRemoteStandby);
  EXPECT_TRUE(sends[1].header.is_duplicate);
  EXPECT_GE(sends[1].header.rank, kFirstCopyRank);
  EXPECT_EQ(sends[1].condition.egress, kEgress);
}

TEST_F(ForwardingTest, AudioForALiveEgressIsDetouredWithoutADuplicate) {
  const SendList sends = decide_at_failed_hop(header_, true, view_);
  ASSERT_EQ(sends.size(), 1);
  EXPECT_EQ(sends[0].header.route, (Route{kSelf, kRemoteStandby, kEgress}));
}

TEST_F(ForwardingTest, ProtectionRouteCrossesTheRemoteStandbyAndEndsThereWhileTheEgressIsSuspect) {
  const PathChoice long_path{.route = header_.route, .failover_time = 1s};
  const auto get_duplicate_route = [&](const IngressState& state) {
    return decide_at_ingress(header_, long_path, state, view_).back().header.route;
  };
  EXPECT_EQ(get_duplicate_route({.time_left = 300ms}), (Route{kSelf, kRemoteStandby, kEgress}));
  EXPECT_EQ(get_duplicate_route({.time_left = 300ms, .suspicion = {kEgress}}), (Route{kSelf, kRemoteStandby}));
  EXPECT_TRUE(get_duplicate_route({.time_left = 100ms}).contains(kHomeStandby));
}

TEST_F(ForwardingTest, CopyForLossDoesNotDisplaceADisjointProtectionRoute) {
  const PathChoice lossy_path{
      .route = header_.route, .audio_copy_route = {kSelf, kHomeStandby, kEgress}, .failover_time = 1s};
  EXPECT_EQ(decide_at_ingress(header_, lossy_path, {.time_left = 300ms}, view_).back().header.route,
            (Route{kSelf, kRemoteStandby, kEgress}));
}

TEST_F(ForwardingTest, OnlyAnOriginalIsDuplicatedAndOnlyWithSpareResources) {
  for (const bool is_duplicate : {false, true}) {
    for (const bool allows_duplicates : {false, true}) {
      header_.is_duplicate = is_duplicate;
      view_.allows_duplicates = allows_duplicates;
      for (const SendList& sends :
           {decide_at_ingress(header_, copied_path_, {.time_left = 300ms}, view_),
            decide_at_ingress(header_, {.route = header_.route}, {.time_left = 300ms, .suspicion = {kEgress}}, view_),
            decide_at_ingress(header_, {.route = header_.route, .failover_time = 1s}, {.time_left = 300ms}, view_),
            decide_at_failed_hop(header_, false, view_), decide_at_overloaded_hop(header_, view_)}) {
        ASSERT_EQ(sends.size(), allows_duplicates && !is_duplicate ? 2 : 1);
        EXPECT_EQ(sends[0].header.is_duplicate, is_duplicate);
      }
    }
  }
}

TEST_F(ForwardingTest, OverloadedHopAddsNoThirdRoute) {
  const SendList sends = decide_at_ingress(header_, copied_path_, {.time_left = 300ms}, view_);
  EXPECT_EQ(decide_at_overloaded_hop(sends[0].header, view_).size(), 1);
}

TEST_F(ForwardingTest, PacketWithoutItsReceiverVisitsEachAlternateOnce) {
  header_.route = {kHomeStandby, kSelf};
  header_.hop_index = 1;
  const SendList sends = decide_without_receiver(header_, view_);
  ASSERT_EQ(sends.size(), 1);
  EXPECT_EQ(sends[0].header.route, (Route{kHomeStandby, kSelf, kRemoteStandby}));
  EXPECT_FALSE(sends[0].header.alternates.contains(kRemoteStandby));
}

}  // namespace
}  // namespace wovenline
