#include <gtest/gtest.h>

#include <csignal>

#include "control_support/control_cluster.h"

namespace wovenline {
namespace {

TEST(ReportForwardingTest, NodeThatKnowsNoLeaderReturnsTheLeadersRevocations) {
  ControlCluster cluster({.election_timeout = 1s});
  cluster.bootstrap_nodes();
  const size_t leader = cluster.wait_for_leader();
  const size_t forwarder = (leader + 1) % 3;
  const pid_t etcd_pid = cluster.fetch_status(forwarder).at("etcd_pid");
  ASSERT_GT(etcd_pid, 0);
  ASSERT_EQ(kill(etcd_pid, SIGSTOP), 0);
  for (const size_t node : {leader, (leader + 2) % 3}) cluster.disconnect_relays(node, {1, 2, 3, 4});
  cluster.wait_until("the node knows no leader", [&] { return cluster.fetch_status(forwarder)["leader"].is_null(); });
  // One unknown call in each slice.
  cluster.modify_mesh([](SyntheticMesh& mesh) {
    for (CallId call_id = 1; call_id <= kCallSliceCount; ++call_id)
      mesh.get_report(1).active_calls.push_back({call_id});
  });
  EXPECT_NO_THROW(cluster.wait_until(
      "a revocation", [&] { return !cluster.get_received_updates().revoked_calls.empty(); }, 20s));
  kill(etcd_pid, SIGCONT);
}

}  // namespace
}  // namespace wovenline
