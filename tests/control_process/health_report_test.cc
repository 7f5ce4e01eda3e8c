// What /readyz, the metrics and the list of problems say while redundancy is gone.
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <csignal>

#include "control_process/supervision_fixture.h"

namespace wovenline {
namespace {

using testing::HasSubstr;

class HealthReportTest : public SupervisionTest {
 protected:
  // Makes node list other_node at an address on which nothing listens.
  void replace_listed_address(size_t node, size_t other_node,
                              const std::vector<int>& ports = {kLabControlApiPort, kLabEtcdPeerPort}) {
    const std::filesystem::path path = get_node_file(node, ".toml");
    const std::string host = HttpUrl::parse_text(cluster_->get_url(other_node)).value().host;
    std::string config = read_file(path);
    for (const int port : ports)
      absl::StrReplaceAll({{fmt::format("{}:{}", host, port), fmt::format("{}:{}", host, port + 100)}}, &config);
    write_file_atomically(path, config);
    cluster_->get_process(node).send_signal(SIGHUP);
  }

  // Runs `wovenline status` with a configuration that lists only node.
  void wait_for_status_text(size_t node, const std::string& text) {
    const std::filesystem::path config_file = cluster_->get_directory() / "operator.toml";
    const std::filesystem::path log_file = cluster_->get_directory() / "status.log";
    write_file_atomically(config_file,
                          fmt::format("control_urls = ['{}']\napi_token_file = 'api.token'", cluster_->get_url(node)));
    cluster_->wait_until("status prints: " + text, [&] {
      std::filesystem::remove(log_file);
      ChildProcess({.arguments = {WOVENLINE_BINARY, "status", "--config", config_file}, .log_file = log_file})
          .wait_for_exit(60s);
      return read_file(log_file).find(text) != std::string::npos;
    });
  }
};

TEST_F(HealthReportTest, StatusNamesNodesThatItsConfigurationOmitsAndAMemberWithoutALeader) {
  create_cluster();
  wait_for_status_text(0, "No problems.");
  cluster_->kill_node(2);
  wait_for_status_text(0, "Control node control-2 is unreachable");
  cluster_->kill_node(1);
  wait_for_status_text(0, "Control node control-0 is serving: ");
}

TEST_F(HealthReportTest, FollowerThatCannotReachTheLeadersApiIsNotReady) {
  create_cluster({.election_timeout = 2s});
  const size_t follower = (cluster_->wait_for_leader() + 1) % 3;
  // Just after the election, the other node can still hold a status of the follower that has the same problem.
  wait_for_status_text((follower + 1) % 3, "No problems.");
  const std::filesystem::path path = get_node_file(follower, ".toml");
  write_file_atomically(
      path, absl::StrReplaceAll(read_file(path), {{fmt::format(":{}", kLabControlApiPort),
                                                   fmt::format(":{}", ControlCluster::kUnusedClientPort)}}));
  cluster_->get_process(follower).send_signal(SIGHUP);
  wait_for_status_text((follower + 1) % 3, "cannot reach the leader");
  EXPECT_TRUE(cluster_->send_request(follower, "GET", "/readyz").has_status(503));
  const HttpResult metrics =
      cluster_->get_client().fetch_response(cluster_->get_admin_url(follower), {.target = "/metrics"}, 10s);
  EXPECT_THAT(metrics.response.value().body, HasSubstr("\nwovenline_control_has_problem 1"));
}

TEST_F(HealthReportTest, UnlistedLeaderHandsOverAndItsVoteIsReportedUntilItIsRemoved) {
  create_cluster();
  admit_call("first");
  const size_t leader = cluster_->wait_for_leader();
  const size_t follower = (leader + 1) % 3;
  const std::string old_name = cluster_->get_name(leader);
  cluster_->rename_node(leader);
  for (size_t node : {follower, (leader + 2) % 3}) cluster_->get_process(node).send_signal(SIGHUP);
  EXPECT_NE(cluster_->wait_for_leader(), leader);
  cluster_->kill_node(leader);
  cluster_->start_node(leader);
  wait_for_status_text(follower, "4 voting members but 3 nodes");
  EXPECT_EQ(cluster_->run_command({"replace-member", "--dead", old_name}, follower).exit_status, 0);
  wait_for_status_text(follower, "No problems.");
  expect_all_calls_present();
}

TEST_F(HealthReportTest, LeaderThatIsListedAtAnotherAddressHandsOver) {
  create_cluster();
  const size_t leader = cluster_->wait_for_leader();
  for (size_t offset : {1, 2}) replace_listed_address((leader + offset) % 3, leader);
  cluster_->wait_until("another node leads", [&] { return cluster_->wait_for_leader() != leader; });
}

TEST_F(HealthReportTest, LeaderWhoseApiNoOtherNodeReachesHandsOver) {
  create_cluster({.election_timeout = 2s});
  const size_t leader = cluster_->wait_for_leader();
  for (size_t offset : {1, 2}) replace_listed_address((leader + offset) % 3, leader, {kLabControlApiPort});
  cluster_->wait_until("another node leads", [&] { return cluster_->wait_for_leader() != leader; });
  cluster_->wait_until("a former follower admits", [&] {
    const HttpResult result = cluster_->send_request((leader + 1) % 3, "PUT", "/v1/calls/first", make_call_body());
    return result.has_status(200) || result.has_status(201);
  });
}

TEST_F(HealthReportTest, LeaderWithoutApiContactInEitherDirectionHandsOver) {
  create_cluster({.election_timeout = 2s});
  const size_t leader = cluster_->wait_for_leader();
  for (size_t offset : {1, 2}) {
    replace_listed_address((leader + offset) % 3, leader, {kLabControlApiPort});
    replace_listed_address(leader, (leader + offset) % 3, {kLabControlApiPort});
  }
  cluster_->wait_until(
      "another node leads", [&] { return cluster_->wait_for_leader() != leader; }, 15s);
  cluster_->wait_until("a former follower answers",
                       [&] { return cluster_->send_request((leader + 1) % 3, "GET", "/v1/calls").has_status(200); });
}

TEST_F(HealthReportTest, CutBetweenFollowersIsReported) {
  create_cluster({.election_timeout = 2s});
  const size_t leader = cluster_->wait_for_leader();
  replace_listed_address((leader + 1) % 3, (leader + 2) % 3);
  wait_for_status_text(leader, "cannot reach " + cluster_->get_name((leader + 2) % 3));
}

TEST_F(HealthReportTest, CutOfOnlyEtcdsPeerPortBetweenFollowersIsReported) {
  create_cluster({.use_tls = true, .election_timeout = 2s});
  const size_t leader = cluster_->wait_for_leader();
  const size_t follower = (leader + 1) % 3;
  replace_listed_address(follower, (leader + 2) % 3, {kLabEtcdPeerPort});
  const auto names_peer_port = [&](size_t node) {
    return cluster_->fetch_status(node)["problem"].dump().find(
               "etcd_peer_url of " + cluster_->get_name((leader + 2) % 3)) != std::string::npos;
  };
  cluster_->wait_until(
      "the follower reports the cut", [&] { return names_peer_port(follower); }, 30s);
  cluster_->wait_until("the leader has no problem",
                       [&] { return cluster_->fetch_status(leader).value("problem", nlohmann::json("")).is_null(); });
}

TEST_F(HealthReportTest, SplitMeshIsReported) {
  create_cluster({.node_count = 1});
  wait_for_status_text(0, "No problems.");
  cluster_->modify_mesh([](SyntheticMesh& mesh) {
    const auto cut_trunk = [](LinkMeasurement& link) { link.usable = false; };
    mesh.modify_trunks("a", "b", cut_trunk);
    mesh.modify_trunks("b", "a", cut_trunk);
  });
  wait_for_status_text(0, "no trunk connects b-0, b-1 with 2 other relays");
}

}  // namespace
}  // namespace wovenline
