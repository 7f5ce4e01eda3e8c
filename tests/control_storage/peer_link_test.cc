// Links between etcd members that are slow or drop large packets. Each test has a network namespace of its own.
#include <fmt/format.h>
#include <sched.h>

#include "control_process/supervision_fixture.h"

namespace wovenline {
namespace {

class PeerLinkTest : public SupervisionTest {
 protected:
  void SetUp() override {
    // unshare moves only this thread, and an earlier test leaves the thread that starts child processes behind.
    if (std::distance(std::filesystem::directory_iterator("/proc/self/task"), {}) > 1)
      GTEST_SKIP() << "needs a process of its own, as under ctest";
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "a network namespace needs CAP_SYS_ADMIN";
    if (!run_shell("ip link set lo up mtu 1500 && nft add table ip test && tc qdisc add dev lo root handle 1: htb"))
      GTEST_SKIP() << "needs ip, nft and tc";
  }

  static bool run_shell(const std::string& command) {
    return ChildProcess({.arguments = {"sh", "-c", command}}).wait_for_exit(60s) == 0;
  }

  void put_large_value(size_t node, size_t size, Duration timeout) const {
    create_etcd_client(node)->call_method("KV/Put", {"test", std::string(size, 'x')}, timeout);
  }

  std::string get_host(size_t node) const { return HttpUrl::parse_text(cluster_->get_url(node)).value().host; }
};

TEST_F(PeerLinkTest, RaftLeaderWhoseEntriesAreDroppedForcesAnElection) {
  create_cluster({.election_timeout = 1s});
  const size_t leader = cluster_->wait_for_leader();
  ASSERT_TRUE(
      run_shell(fmt::format("nft 'add chain ip test input {{ type filter hook input priority 0; }};"
                            "add rule ip test input ip saddr {} tcp sport {} meta length > 1400 drop'",
                            get_host(leader), kLabEtcdPeerPort)));
  EXPECT_THROW(put_large_value(leader, 3000, 500ms), ClusterError);
  cluster_->wait_until("another node leads", [&] { return cluster_->wait_for_leader() != leader; });
  admit_call("first");
}

TEST_F(PeerLinkTest, FirewallThatDropsTheProbeOfThePeerPortRestartsNothing) {
  ASSERT_TRUE(
      run_shell(fmt::format("nft 'add chain ip test input {{ type filter hook input priority 0; }};"
                            "add rule ip test input tcp dport {} counter drop'",
                            kLabEtcdPeerPort)));
  create_cluster({.node_count = 1});
  cluster_->wait_until("ten probes are dropped",
                       [] { return run_shell("nft list ruleset | grep -q 'packets [0-9][0-9]'"); });
  EXPECT_THAT(cluster_->read_logs(), testing::Not(testing::HasSubstr("replacing the member")));
}

TEST_F(PeerLinkTest, WildcardPeerPortIsProbedAtItsAdvertisedAddressIfLoopbackIsDropped) {
  cluster_.emplace(ControlClusterOptions{.node_count = 1, .settings = "allow_plaintext = true"});
  cluster_->kill_node(0);
  insert_setting(0, fmt::format("'{}:{}'", get_host(0), kLabEtcdPeerPort),
                 fmt::format("'0.0.0.0:{}' # ", kLabEtcdPeerPort));
  ASSERT_TRUE(
      run_shell(fmt::format("nft 'add chain ip test input {{ type filter hook input priority 0; }};"
                            "add rule ip test input ip daddr 127.0.0.1 tcp dport {0} drop;"
                            "add rule ip test input tcp dport {0} counter'",
                            kLabEtcdPeerPort)));
  cluster_->start_node(0);
  cluster_->bootstrap_nodes();
  cluster_->wait_until("probes reach the port", [] { return run_shell("nft list ruleset | grep -q 'packets [1-9]'"); });
}

TEST_F(PeerLinkTest, JoinThatMakesProgressOutlastsItsTimeout) {
  create_cluster({.election_timeout = 1s});
  cluster_->kill_node(2);
  admit_call("first");
  put_large_value(1, 4 << 20, 60s);
  force_raft_snapshot();
  // The database then takes about 20 s, and the timeout is 17 s.
  ASSERT_TRUE(
      run_shell(fmt::format("tc class add dev lo parent 1: classid 1:1 htb rate 2mbit && "
                            "tc filter add dev lo parent 1: u32 match ip dst {} match ip dport {} 0xffff flowid 1:1",
                            get_host(2), kLabEtcdPeerPort)));
  cluster_->start_node(2);
  cluster_->wait_until_ready(120s);
  wait_until_each_node_has_all_calls();
}

// etcd 3.4 passes this by itself, and 3.5 through StaleConnectionMonitor.
TEST_F(PeerLinkTest, AdmissionResumesAfterAFirewallDropsTheEstablishedConnections) {
  create_cluster({.use_tls = true});
  ASSERT_TRUE(
      run_shell(fmt::format("nft 'add chain ip test input {{ type filter hook input priority 0; }}' && "
                            "ports=$(ss -Htn state established dport = {0} | awk '{{ sub(/.*:/, \"\", $3); print $3 "
                            "}}' | sort -u | paste -sd,) && "
                            "nft \"add rule ip test input tcp sport {{ $ports }} tcp dport {0} drop;"
                            "add rule ip test input tcp dport {{ $ports }} tcp sport {0} drop\"",
                            kLabEtcdPeerPort)));
  EXPECT_FALSE(cluster_->send_request(0, "PUT", "/v1/calls/first", make_call_body(), 1s).has_status(201));
  admit_call("second");
  expect_all_calls_present();
}

}  // namespace
}  // namespace wovenline
