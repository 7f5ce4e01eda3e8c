#include <gmock/gmock.h>

#include "mesh/memory_mesh.h"

namespace wovenline {
namespace {

const MeshKey kOldKey{1, {7}};
const MeshKey kNewKey{2, {8}};

// The first caller's primary is relay 1, and its standby is relay 3.
class GrantDeliveryTest : public testing::Test {
 protected:
  void set_keys(const MeshKeys& keys) {
    for (const RelayId relay : {1, 2, 3}) mesh.get_relay(relay).set_keys(keys);
  }

  void admit_video(RelayId relay) {
    mesh.get_relay(relay).apply_control_update({.rate_updates = {{5, 1, {{{64, 300}, {64}}}}}});
  }

  std::vector<CallerDetails> describe_call(RelayId relay) {
    std::vector<CallerDetails> callers;
    mesh.get_relay(relay).describe_call(5, [&](std::vector<CallerDetails> details) { callers = std::move(details); });
    mesh.run_for(1ms);
    return callers;
  }

  void expect_attachment_without_old_key() {
    mesh.run_for(5s);
    set_keys({{kNewKey}});
    mesh.block_address(first.address, 12s);
    mesh.run_for(5s);
    EXPECT_EQ(mesh.measure_delivery(first, second, 1s)[0], 1);
  }

  MemoryMesh mesh{{{.self = {.region = "a"}}, {}, {.self = {.region = "a"}}}};
  MemoryMesh::Caller& first = mesh.add_caller(mesh.issue_ticket(5, 0, {1, 3}, {2}, 24h, {64}));
  MemoryMesh::Caller& second = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1, 3}, 24h, {64}));
};

// These outages outlast a control message, but not the session.
class GrantOutageTest : public GrantDeliveryTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Milliseconds, GrantOutageTest, testing::Range(1050, 1500, 100));

TEST_P(GrantOutageTest, RateUpdateReachesTheCaller) {
  mesh.run_for(3s);
  admit_video(1);
  mesh.block_address(first.address, GetParam() * 1ms);
  mesh.run_for(4s);
  EXPECT_EQ(first.client->get_send_target().active_layer_mask, 0b11);
}

TEST_P(GrantOutageTest, ResealedGrantReachesTheCaller) {
  mesh.run_for(2950ms);
  set_keys({{kNewKey, kOldKey}});
  mesh.block_address(first.address, GetParam() * 1ms);
  expect_attachment_without_old_key();
}

TEST_F(GrantDeliveryTest, RateUpdateFromAStandbyWithTheOldKeyIsSealedAgain) {
  set_keys({{kOldKey, kNewKey}});
  mesh.get_relay(1).set_keys({{kNewKey, kOldKey}});
  mesh.run_for(3s);
  admit_video(3);
  expect_attachment_without_old_key();
}

TEST_F(GrantDeliveryTest, StandbyThatIsBeingDialledGetsTheRateUpdate) {
  mesh.block_address(mesh.get_address(3), 200ms);
  admit_video(1);
  mesh.block_address(mesh.get_address(3), 200ms);
  mesh.run_for(2s);
  EXPECT_EQ(describe_call(3).at(0).rates_kbit_s, (LayerRates{64, 300}));
}

TEST_F(GrantDeliveryTest, DialUnderWayUsesTheResealedGrant) {
  mesh.block_address(mesh.get_address(3), 100ms);
  set_keys({{kNewKey}});
  admit_video(1);
  mesh.block_address(mesh.get_address(3), 100ms);
  mesh.run_for(700ms);
  EXPECT_EQ(describe_call(3).size(), 1);
}

}  // namespace
}  // namespace wovenline
