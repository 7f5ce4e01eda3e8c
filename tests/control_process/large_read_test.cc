#include <gtest/gtest.h>

#include <csignal>

#include "control_support/control_cluster.h"

namespace wovenline {
namespace {

TEST(LargeReadTest, ListingsBeyondTheBudgetAreRefusedUntilOthersFinish) {
  constexpr int kRequestCount = 100;
  ControlCluster cluster({.node_count = 1, .election_timeout = 1s});
  cluster.bootstrap_nodes();
  std::atomic<int> reply_count = 0;
  std::atomic<int> refusal_count = 0;
  HttpClient client({.max_connections_per_origin = kRequestCount});
  const HttpRequest request{
      "GET", "/v1/calls?limit=1000", {{"Authorization", std::string("Bearer ") + ControlCluster::kApiToken}}};
  // A listing stays in progress until etcd has confirmed the leader.
  const pid_t etcd_pid = cluster.fetch_status(0).at("etcd_pid");
  ASSERT_GT(etcd_pid, 0);
  ASSERT_EQ(kill(etcd_pid, SIGSTOP), 0);
  for (int index = 0; index < kRequestCount; ++index) {
    client.send_request(cluster.get_url(0), request, 60s, [&](const HttpResult& result) {
      refusal_count += result.has_status(503) && result.response->body.find("too many listings") != std::string::npos;
      ++reply_count;
    });
  }
  cluster.wait_until("a reply", [&] { return reply_count > 0; });
  kill(etcd_pid, SIGCONT);
  cluster.wait_until("every reply", [&] { return reply_count == kRequestCount; });
  EXPECT_GT(refusal_count, 0);
  EXPECT_EQ(cluster.send_until_decided("GET", request.target).status, 200);
}

}  // namespace
}  // namespace wovenline
