#include <gtest/gtest.h>

#include "control_support/control_cluster.h"

namespace wovenline {
namespace {

TEST(LostRelayTest, DrainedRelayWithClosedPortsHoldsNoAbandonedCall) {
  const BlockReservation relay_addresses;
  ControlCluster cluster({.node_count = 1, .admission_settings = "idle_timeout_s = 10"});
  cluster.modify_mesh([&](SyntheticMesh& mesh) {
    mesh.get_report(2).contact.addresses[0].ip = relay_addresses.get_plan().get_listen_ip(0);
  });
  cluster.bootstrap_nodes();
  cluster.wait_until("all relays report", [&] { return cluster.fetch_status(0)["ready_relay_count"] == 4; });
  ASSERT_EQ(cluster.send_until_decided("PUT", "/v1/calls/one", make_call_body()).status / 100, 2);
  cluster.modify_mesh([](SyntheticMesh& mesh) { mesh.get_report(2).draining = true; });
  cluster.wait_until("the drain is reported", [&] {
    const auto mesh = nlohmann::json::parse(cluster.send_until_decided("GET", "/v1/mesh").body);
    return mesh.at("relays").at(1).at("state") == "draining";
  });
  cluster.modify_mesh([](SyntheticMesh& mesh) { mesh.set_running(2, false); });
  EXPECT_NO_THROW(cluster.wait_until("the call is released",
                                     [&] { return cluster.send_until_decided("GET", "/v1/calls/one").status == 404; }));
}

}  // namespace
}  // namespace wovenline
