// Control nodes that are cut from relays or from each other, or have just started.
#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>
#include <future>

#include "control_support/control_cluster.h"
#include "net/clocks.h"
#include "support/tcp_client.h"

namespace wovenline {
namespace {

using nlohmann::json;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

class ConnectivityTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.bootstrap_nodes();
    const json call = json::parse(cluster_.send_until_decided("PUT", "/v1/calls/first", make_call_body()).body);
    call_id_ = decode_ticket(call["participants"][0]["ticket"].get<std::string>()).call_id;
    leader_ = cluster_.wait_for_leader();
    follower_ = (leader_ + 1) % 3;
  }

  // An empty object if the node does not answer.
  json fetch_mesh(size_t node) {
    const HttpResult result = cluster_.send_request(node, "GET", "/v1/mesh");
    return result.has_status(200) ? json::parse(result.response->body) : json::object();
  }

  static std::vector<std::string> list_relay_states(json mesh) {
    std::vector<std::string> states;
    for (const json& relay : mesh["relays"]) states.push_back(relay.at("state"));
    return states;
  }

  std::string fetch_metrics(size_t node) {
    const HttpResult result =
        cluster_.get_client().fetch_response(cluster_.get_admin_url(node), {.target = "/metrics"}, 10s);
    EXPECT_TRUE(result.has_status(200));
    return result.response.value_or(HttpResponse()).body;
  }

  const std::set<RelayId> all_relays_{1, 2, 3, 4};
  ControlCluster cluster_{{.use_emulator = true}};
  CallId call_id_ = 0;
  size_t leader_ = 0;
  size_t follower_ = 0;
};

// No node hears both regions, so no choice of leader would do.
TEST_F(ConnectivityTest, LeaderCutFromTheRelaysAdmitsAndRevokesThroughTheOtherNodes) {
  cluster_.disconnect_relays(leader_, all_relays_);
  cluster_.disconnect_relays(follower_, {1, 2});
  cluster_.disconnect_relays((leader_ + 2) % 3, {3, 4});
  // Until the last direct reports have expired.
  std::this_thread::sleep_for(3s);
  cluster_.wait_until(
      "every node has every report",
      [&] {
        return std::ranges::all_of(std::array{0, 1, 2},
                                   [&](size_t node) { return cluster_.fetch_status(node)["ready_relay_count"] == 4; });
      },
      20s);
  EXPECT_LT(cluster_.send_until_decided("PUT", "/v1/calls/second", make_call_body()).status, 300);
  EXPECT_EQ(cluster_.send_until_decided("DELETE", "/v1/calls/first").status, 204);
  cluster_.modify_mesh([&](SyntheticMesh& mesh) { mesh.get_report(1).active_calls = {{call_id_}}; });
  cluster_.wait_until("the relays are told",
                      [&] { return std::ranges::count(cluster_.get_received_updates().revoked_calls, call_id_) > 0; });
  EXPECT_THAT(fetch_mesh(leader_)["problems"].dump(),
              HasSubstr(cluster_.get_name(leader_) + " receives the reports of 4 relays only through other nodes"));
}

TEST_F(ConnectivityTest, NodeThatIsCutOffReportsRelaysAndCallsAsUnknown) {
  cluster_.disconnect_relays(follower_, all_relays_);
  cluster_.partition_nodes({follower_}, 600s);
  json mesh;
  cluster_.wait_until("nothing is known", [&] {
    mesh = fetch_mesh(follower_);
    EXPECT_THAT(list_relay_states(mesh), Each(Not("down")));
    return HasFailure() ||
           (mesh["call_count"].is_null() && std::ranges::count(list_relay_states(mesh), "unknown") == 4);
  });
  EXPECT_EQ(mesh["is_complete"], false);
  EXPECT_EQ(mesh["relays"][0]["primary_callers"], nullptr);
  EXPECT_EQ(mesh["control_nodes"][leader_]["state"], "unreachable");
  EXPECT_THAT(mesh["problems"].dump(), HasSubstr("has no current report of 4 of 4 relays"));
  const std::string metrics = fetch_metrics(follower_);
  for (const std::string name : {"calls", "ready_relays", "silent_relays", "capacity_callers", "degraded_callers"})
    EXPECT_THAT(metrics, Not(HasSubstr("wovenline_control_" + name + " ")));
  const json status = cluster_.fetch_status(follower_);
  for (const char* key : {"call_count", "ready_relay_count", "silent_relay_count", "usable_link_count"})
    EXPECT_EQ(status.at(key), nullptr) << key;
}

TEST_F(ConnectivityTest, RequestThatAFollowerHasGivenUpIsNotExecutedAfterItsPartition) {
  // Leaves the follower with an open connection to the leader.
  ASSERT_TRUE(cluster_.send_request(follower_, "GET", "/v1/calls/first").has_status(200));
  cluster_.partition_nodes({follower_}, 5s);
  ASSERT_TRUE(cluster_.send_request(follower_, "PUT", "/v1/calls/late", make_call_body()).has_status(503));
  cluster_.wait_until("the follower forwards requests again",
                      [&] { return cluster_.send_request(follower_, "GET", "/v1/calls/first").has_status(200); });
  for (int count = 0; count < 30; ++count, std::this_thread::sleep_for(100ms))
    ASSERT_EQ(cluster_.send_until_decided("GET", "/v1/calls/late").status, 404);
}

TEST_F(ConnectivityTest, ChangeThatWaitedForAPausedNodeIsRefused) {
  // Leaves an open connection, on which the next request needs no proof of the server.
  ASSERT_TRUE(cluster_.send_request(follower_, "GET", "/v1/calls/first").has_status(200));
  cluster_.get_process(follower_).send_signal(SIGSTOP);
  // Its threads run until each has taken the signal, and could still forward the request.
  ASSERT_GT(waitpid(cluster_.get_process(follower_).get_pid(), nullptr, WUNTRACED), 0);
  auto result = std::async(std::launch::async,
                           [&] { return cluster_.send_request(follower_, "DELETE", "/v1/calls/first", "", 60s); });
  std::this_thread::sleep_for(6s);
  cluster_.get_process(follower_).send_signal(SIGCONT);
  EXPECT_TRUE(result.get().has_status(503));
  EXPECT_EQ(cluster_.send_until_decided("GET", "/v1/calls/first").status, 200);
}

TEST_F(ConnectivityTest, ChangeWhoseClientGaveUpDuringAShortPauseIsNotExecuted) {
  const std::string url = cluster_.get_url(follower_);
  cluster_.get_process(follower_).send_signal(SIGSTOP);
  std::this_thread::sleep_for(100ms);
  connect_and_send(SocketAddress::parse_text(url.substr(url.find("//") + 2)).value(),
                   std::string("DELETE /v1/calls/first HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer ") +
                       ControlCluster::kApiToken + "\r\n\r\n");
  std::this_thread::sleep_for(500ms);
  cluster_.get_process(follower_).send_signal(SIGCONT);
  std::this_thread::sleep_for(2s);
  EXPECT_EQ(cluster_.send_until_decided("GET", "/v1/calls/first").status, 200);
}

TEST_F(ConnectivityTest, NodeThatRestartsWithoutAQuorumListsAllRegionsOrNone) {
  for (size_t node = 0; node < 3; ++node) cluster_.kill_node(node);
  cluster_.start_node(0);
  HttpResult result;
  cluster_.wait_until("a list",
                      [&] { return (result = cluster_.send_request(0, "GET", "/v1/regions")).has_status(200); });
  EXPECT_EQ(json::parse(result.response->body)["regions"], json({"a", "b"}));
}

TEST_F(ConnectivityTest, RestartedNodeNeverReportsZeroCallsAndThenFindsADeadRelay) {
  cluster_.kill_node(follower_);
  cluster_.modify_mesh([](SyntheticMesh& mesh) { mesh.set_running(2, false); });
  cluster_.start_node(follower_);
  json mesh;
  cluster_.wait_until("the view is complete", [&] {
    mesh = fetch_mesh(follower_);
    EXPECT_NE(mesh["call_count"], 0);
    EXPECT_NE(cluster_.fetch_status(follower_)["call_count"], 0);
    return HasFailure() || mesh["is_complete"] == true;
  });
  EXPECT_THAT(list_relay_states(mesh), ElementsAre("ready", "down", "ready", "ready"));
  EXPECT_EQ(mesh["call_count"], 1);
  EXPECT_THAT(mesh["problems"].dump(), HasSubstr("Relay a-1 is down."));
}

}  // namespace
}  // namespace wovenline
