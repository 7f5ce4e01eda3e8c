// One node hangs, is duplicated or is partly unreachable, and the others must go on.
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/fsuid.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>

#include "control_process/supervision_fixture.h"
#include "net/socket_calls.h"
#include "runtime/control/supervisor/etcd_disk.h"
#include "runtime/control/supervisor/peer_client.h"
#include "runtime/http/http_server.h"
#include "runtime/operator/certificates.h"
#include "support/expected_failure.h"
#include "wire/load_report_codec.h"

namespace wovenline {
namespace {

namespace fs = std::filesystem;

constexpr uid_t kUnprivilegedUserId = 65534;

class NodeFaultTest : public SupervisionTest {
 protected:
  std::string get_port_url(size_t node, uint16_t port) const {
    return absl::StrReplaceAll(cluster_->get_url(node),
                               {{fmt::format(":{}", kLabControlApiPort), fmt::format(":{}", port)}});
  }

  SocketAddress get_port_address(size_t node, uint16_t port) const {
    return {IpAddress::parse_text(HttpUrl::parse_text(cluster_->get_url(node)).value().host).value(), port};
  }

  FileDescriptor connect_to_peer_port(size_t node) const {
    FileDescriptor connection(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const KernelAddress address = to_kernel_address(get_port_address(node, kLabEtcdPeerPort), AF_INET);
    check_system_call(connect(connection.get(), &address.generic, address.get_size()), "connect");
    return connection;
  }

  // Returns all that node 0 sends until it closes the connection.
  std::string exchange_with_peer_port(const std::string& request) const {
    const FileDescriptor connection = connect_to_peer_port(0);
    send(connection.get(), request.data(), request.size(), MSG_NOSIGNAL);
    std::string response(1 << 16, '\0');
    response.resize(std::max<ssize_t>(recv(connection.get(), response.data(), response.size(), MSG_WAITALL), 0));
    return response;
  }

  // The accept loop of etcd's TLS listener ends when it is out of files.
  void stop_peer_ports(std::initializer_list<size_t> nodes = {0, 1, 2}) {
    for (size_t node : nodes) {
      const pid_t pid = cluster_->fetch_status(node)["etcd_pid"];
      rlimit limit{};
      ASSERT_EQ(prlimit(pid, RLIMIT_NOFILE, nullptr, &limit), 0);
      const rlimit exhausted_limit{0, limit.rlim_max};
      ASSERT_EQ(prlimit(pid, RLIMIT_NOFILE, &exhausted_limit, nullptr), 0);
      cluster_->get_client().fetch_response(get_port_url(node, kLabEtcdPeerPort), {}, 300ms);
      prlimit(pid, RLIMIT_NOFILE, &limit, nullptr);
    }
  }
};

TEST_F(NodeFaultTest, RaftLeaderTakesTheLedgerBackAfterItsProcessWasPaused) {
  create_cluster();
  const size_t paused = cluster_->wait_for_leader();
  cluster_->get_process(paused).send_signal(SIGSTOP);
  admit_call("first");
  cluster_->get_process(paused).send_signal(SIGCONT);
  wait_until_each_node_has_all_calls();
  cluster_->wait_until("the ledger's leader leads Raft", [&] {
    const EtcdStatus status = create_etcd_client(cluster_->wait_for_leader())->fetch_status();
    return status.leader_id == status.member_id;
  });
  expect_all_calls_present();
}

TEST_F(NodeFaultTest, NodeRejoinsWhileTheProcessOfTheRaftLeaderIsPaused) {
  create_cluster({.use_tls = true, .election_timeout = 2s});
  const size_t paused = cluster_->wait_for_leader();
  const size_t restarted = (paused + 1) % 3;
  admit_call("before");
  cluster_->get_process(paused).send_signal(SIGSTOP);
  cluster_->kill_node(restarted);
  cluster_->start_node(restarted);
  cluster_->wait_until("the restarted node serves",
                       [&] { return cluster_->fetch_status(restarted)["state"] == "serving"; });
  admit_call("during");
  cluster_->get_process(paused).send_signal(SIGCONT);
  cluster_->wait_until_ready();
  for (const std::string name : {"before", "during"})
    EXPECT_EQ(cluster_->send_until_decided("GET", "/v1/calls/" + name).status, 200);
}

TEST_F(NodeFaultTest, LeaderWithAHungDiskStaysDeposedAndUnready) {
  create_cluster();
  const size_t hung = cluster_->wait_for_leader();
  ChildProcess tracer({.arguments = {"strace", "-f", "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=600s",
                                     "-p", cluster_->fetch_status(hung)["etcd_pid"].dump()},
                       .log_file = get_node_file(hung, ".strace")});
  if (tracer.wait_for_exit(1s)) GTEST_SKIP() << read_file(get_node_file(hung, ".strace"));
  admit_call("first");
  cluster_->wait_until("the node steps down and reports a problem", [&] {
    nlohmann::json status = cluster_->fetch_status(hung);
    return status["is_leader"] == false && status["problem"].is_string();
  });
  for (int count = 0; count < 20; ++count, std::this_thread::sleep_for(100ms)) {
    EXPECT_FALSE(cluster_->fetch_status(hung).value("is_leader", false));
    EXPECT_FALSE(cluster_->send_request(hung, "GET", "/readyz").has_status(200));
  }
}

TEST_F(NodeFaultTest, JoinNeedsNoReplyOfAnotherFollower) {
  create_cluster({.node_count = 5});
  cluster_->signal_node(0, SIGSTOP);
  admit_call("first");
  cluster_->kill_node(4);
  cluster_->start_node(4);
  cluster_->wait_until("the node has the call", [&] { return cluster_->fetch_status(4)["call_count"] == 1; });
}

TEST_F(NodeFaultTest, NodeWhoseJoinTimedOutLetsAnotherJoinFirst) {
  create_cluster({.node_count = 5});
  kill_nodes({3, 4});
  replace_etcd_start(4, "exec sleep 600");
  const auto wait_for_state = [&](size_t node, const std::string& state) {
    cluster_->wait_until("the node is " + state, [&] { return cluster_->fetch_status(node)["state"] == state; });
  };
  cluster_->start_node(4);
  wait_for_state(4, "joining");
  cluster_->start_node(3);
  wait_for_problem(4, "its join did not complete");
  wait_for_state(3, "serving");
}

TEST_F(NodeFaultTest, FullRestartLeavesOutAStarterThatHangs) {
  create_cluster();
  cluster_->kill_node(2);
  admit_call("first");
  kill_nodes({0, 1});
  const auto read_last_index = [&](size_t node) {
    return read_disk_state(cluster_->get_data_directory(node) / "etcd").value().last_index;
  };
  const size_t hung = read_last_index(0) <= read_last_index(1) ? 0 : 1;
  replace_etcd_start(hung, "exec sleep 600");
  start_nodes({0, 1, 2});
  expect_all_calls_present();
}

// A known issue. The restart cannot leave that node out, because no other disk has the acknowledged call.
TEST_F(NodeFaultTest, FullRestartIsExpectedToWaitIfTheOnlyNewestLogHangs) {
  create_cluster();
  cluster_->kill_node(2);
  cluster_->save_disk(1);
  admit_call("first");
  kill_nodes({1, 0});
  cluster_->restore_saved_disk(1);
  replace_etcd_start(0, "exec sleep 600");
  start_nodes({0, 1, 2});
  const auto is_serving = [&] { return !cluster_->fetch_status(2)["call_count"].is_null(); };
  cluster_->wait_until("the cluster serves, or two rounds have failed", [&] {
    const std::string log = read_file(get_node_file(0, ".log"));
    return is_serving() || std::vector<std::string>(absl::StrSplit(log, "newest_node")).size() > 3;
  });
  report_expected_failure(!is_serving(), "a full restart waits for the only node with the newest log, which hangs");
  if (is_serving()) expect_all_calls_present();
}

// Like a read-only disk, a directory at the socket's path fails the start before etcd runs.
TEST_F(NodeFaultTest, FullRestartLeavesOutTheLongestLogIfItsDirectoryCannotBePrepared) {
  create_cluster();
  admit_call("first");
  const size_t leader = cluster_->wait_for_leader();
  kill_nodes({(leader + 1) % 3, (leader + 2) % 3});
  wait_for_problem(leader, "a restart needs every node");
  cluster_->kill_node(leader);
  const fs::path directory = cluster_->get_data_directory(leader) / "etcd";
  const RaftDiskState disk = read_disk_state(directory).value();
  ASSERT_GT(disk.last_index, disk.commit_index);
  fs::remove(directory / "client:0");
  fs::create_directories(directory / "client:0/entry");
  start_nodes({0, 1, 2});
  expect_all_calls_present();
}

TEST_F(NodeFaultTest, NodeThatCannotReachItsOwnUrlBootstrapsAndRestartsTheCluster) {
  cluster_.emplace();
  cluster_->kill_node(0);
  const fs::path path = get_node_file(0, ".toml");
  write_file_atomically(
      path, absl::StrReplaceAll(read_file(path),
                                {{cluster_->get_url(0), get_port_url(0, ControlCluster::kUnusedClientPort)}}));
  cluster_->start_node(0);
  cluster_->bootstrap_nodes();
  admit_call("first");
  kill_nodes({0, 1, 2});
  start_nodes({0, 1, 2});
  expect_all_calls_present();
}

TEST_F(NodeFaultTest, CopyOfARunningNodeDoesNotEvictItsMember) {
  create_cluster();
  const size_t follower = (cluster_->wait_for_leader() + 1) % 3;
  const std::string host = HttpUrl::parse_text(cluster_->get_url(follower)).value().host;
  const std::string config = absl::StrReplaceAll(read_file(get_node_file(follower, ".toml")),
                                                 {{".disk'", ".copy'"},
                                                  {"admin_listen", "# admin_listen"},
                                                  {fmt::format("'{}:{}'", host, kLabControlApiPort),
                                                   fmt::format("'{}:{}'", host, ControlCluster::kUnusedClientPort)}});
  write_file_atomically(get_node_file(follower, "-copy.toml"), config);
  const ChildProcess copy(
      {.arguments = {WOVENLINE_BINARY, "control", "--config", get_node_file(follower, "-copy.toml")},
       .log_file = get_node_file(follower, ".log")});
  wait_for_log_text(follower, "another process runs node");
  EXPECT_THAT(cluster_->read_logs(), testing::Not(testing::HasSubstr("removing etcd member")));
}

TEST_F(NodeFaultTest, MembersWhosePeerPortsRanOutOfFilesAreRestarted) {
  create_cluster({.use_tls = true});
  admit_call("first");
  stop_peer_ports();
  cluster_->kill_node(0);
  cluster_->start_node(0);
  expect_working_cluster();
}

TEST_F(NodeFaultTest, NodeJoinsAfterAllPeerPortsRanOutOfFilesWhileAnotherIsDown) {
  create_cluster({.node_count = 5, .use_tls = true});
  kill_nodes({3, 4});
  admit_call("first");
  stop_peer_ports();
  cluster_->start_node(3);
  wait_until_each_node_has_all_calls();
  admit_call("second");
  expect_all_calls_present();
  cluster_->start_node(4);
  expect_working_cluster();
}

TEST_F(NodeFaultTest, QuorumReturnsIfMembersWithStuckPeerPortsLoseTheirConnectionsWhileANodeIsDown) {
  create_cluster({.use_tls = true});
  cluster_->kill_node(2);
  admit_call("first");
  stop_peer_ports({0, 1});
  // etcd closes a connection after 5 s without data.
  cluster_->signal_node(1, SIGSTOP);
  std::this_thread::sleep_for(8s);
  cluster_->signal_node(1, SIGCONT);
  admit_call("second");
  expect_all_calls_present();
  cluster_->start_node(2);
  expect_working_cluster();
}

TEST_F(NodeFaultTest, EtcdServesClientsOnlyInsideItsPrivateDirectory) {
  create_cluster({.node_count = 1, .use_tls = true});
  const HttpResult result =
      cluster_->get_client().fetch_response(get_port_url(0, ControlCluster::kUnusedClientPort), {}, 10s);
  EXPECT_THAT(result.error, testing::HasSubstr("refused"));
  const pid_t etcd_pid = cluster_->fetch_status(0)["etcd_pid"];
  ASSERT_GT(etcd_pid, 0);
  const fs::path directory = cluster_->get_data_directory(0) / "etcd";
  EXPECT_TRUE(fs::is_socket(directory / "client:0"));
  EXPECT_EQ(fs::status(directory).permissions(), fs::perms::owner_all);
  cluster_->get_process(0).send_signal(SIGSTOP);
  kill(etcd_pid, SIGKILL);
  EXPECT_EQ(cluster_->get_process(0).stop_process(60s), 0);
  EXPECT_FALSE(fs::exists(directory / "client:0"));
}

// The request is a gRPC frame with a RangeRequest for the leader's claim.
TEST_F(NodeFaultTest, PeerPortWithoutTlsDoesNotServeTheLedger) {
  create_cluster({.node_count = 1});
  const std::string command = R"(printf '\0\0\0\0\25\12\23wovenline/v1/leader' | curl -sS --noproxy '*' )"
                              "--http2-prior-knowledge -H 'content-type: application/grpc' --data-binary @- " +
                              get_port_url(0, kLabEtcdPeerPort) + "/etcdserverpb.KV/Range";
  ChildProcess({.arguments = {"sh", "-c", command}, .log_file = get_node_file(0, ".reply")}).wait_for_exit(60s);
  EXPECT_THAT(read_file(get_node_file(0, ".reply")), testing::Not(testing::HasSubstr("raft_term")));
}

TEST_F(NodeFaultTest, PeerPortWithoutTlsNeedsTheClusterIdAndDoesNotRevealIt) {
  create_cluster();
  const EtcdStatus status = create_etcd_client(0)->fetch_status();
  const auto fetch_response = [&](const std::string& target, uint64_t cluster_id) {
    return exchange_with_peer_port(
        fmt::format("GET {} HTTP/1.0\r\nX-Etcd-Cluster-ID: {:x}\r\n\r\n", target, cluster_id));
  };
  const auto has_cluster_id = testing::HasSubstr(fmt::format("{:x}", status.cluster_id));
  EXPECT_THAT(fetch_response("/members", status.cluster_id), has_cluster_id);
  for (const char* target :
       {"/members", "/members/promote/1", "/raft", "/raft/snapshot", "/raft/stream/message/1", "/version/../members"})
    EXPECT_THAT(fetch_response(target, status.cluster_id + 1), testing::StartsWith("HTTP/1.1 401")) << target;
  for (const char* target : {"/version", "/raft/probing"}) {
    EXPECT_THAT(
        exchange_with_peer_port(fmt::format("GET {} HTTP/1.1\r\nHost: a\r\n\r\nGET /members HTTP/1.0\r\n\r\n", target)),
        testing::AllOf(testing::HasSubstr("200 OK"), testing::Not(has_cluster_id)));
  }
  std::string command_line;
  std::getline(std::ifstream("/proc/" + cluster_->fetch_status(0)["etcd_pid"].dump() + "/cmdline"), command_line);
  EXPECT_THAT(command_line,
              testing::AllOf(testing::HasSubstr("--name"), testing::Not(testing::HasSubstr("cluster-token"))));
  EXPECT_THAT(read_file(get_node_file(0, ".log")),
              testing::Not(testing::HasSubstr(fmt::format("{:x}", status.member_id))));
}

TEST_F(NodeFaultTest, EachBootstrapWithoutTlsDrawsAnotherClusterId) {
  create_cluster({.node_count = 1});
  const uint64_t first_id = create_etcd_client(0)->fetch_status().cluster_id;
  cluster_->kill_node(0);
  cluster_->erase_disk(0);
  cluster_->start_node(0);
  cluster_->bootstrap_nodes();
  EXPECT_NE(create_etcd_client(0)->fetch_status().cluster_id, first_id);
  EXPECT_THAT(cluster_->read_logs(), testing::Not(testing::HasSubstr("CLUSTER_TOKEN")));
}

TEST_F(NodeFaultTest, IdleConnectionsToPeerPortsWithoutTlsDoNotBlockAJoin) {
  create_cluster();
  cluster_->kill_node(2);
  admit_call("first");
  std::vector<FileDescriptor> connections(600);
  for (size_t index = 0; index < connections.size(); ++index) connections[index] = connect_to_peer_port(index % 2);
  cluster_->start_node(2);
  expect_working_cluster();
}

TEST_F(NodeFaultTest, ListenerOnThePortsOfAStoppedNodeGetsNoTokenWithoutTls) {
  create_cluster();
  cluster_->kill_node(2);
  for (const uint16_t port : {kLabControlApiPort, kLabEtcdPeerPort}) {
    std::atomic<int> request_count = 0;
    std::atomic<bool> has_credential = false;
    // It answers a challenge with the proofs of a running node.
    const auto handle_request = [&](const HttpRequest& request, const HttpResponder& respond) {
      // A relay's token permits only messages that are sealed with the mesh key.
      if (request.target == kLoadReportPath) return respond({.status = 503});
      if (!get_header(request.headers, "Authorization").empty()) has_credential = true;
      // Unlike a node, etcd names its user agent.
      if (get_header(request.headers, "User-Agent").empty()) ++request_count;
      cluster_->get_client().send_request(
          get_port_url(0, port), {.target = request.target}, 1s,
          [respond](const HttpResult& result) { respond({.body = result.response.value_or(HttpResponse()).body}); });
    };
    const HttpServer listener({.address = get_port_address(2, port)}, handle_request);
    cluster_->wait_until("the nodes send requests", [&] { return request_count >= 6; });
    EXPECT_FALSE(has_credential) << port;
    EXPECT_THAT(exchange_with_peer_port("GET /members HTTP/1.0\r\n\r\n"), testing::StartsWith("HTTP/1.1 401"));
  }
}

TEST_F(NodeFaultTest, ClusterIdGivesAnotherUserNoAccessWithoutTls) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can open a socket as another user";
  create_cluster();
  const std::string request = fmt::format("GET /members HTTP/1.0\r\nX-Etcd-Cluster-ID: {:x}\r\n\r\n",
                                          create_etcd_client(0)->fetch_status().cluster_id);
  EXPECT_THAT(exchange_with_peer_port(request), testing::HasSubstr("200 OK"));
  // The owner of a socket is the file system user of the thread that opens it.
  setfsuid(kUnprivilegedUserId);
  for (int attempt = 0; attempt < 5; ++attempt, std::this_thread::sleep_for(50ms))
    EXPECT_THAT(exchange_with_peer_port(request), testing::StartsWith("HTTP/1.1 401"));
  setfsuid(0);
}

TEST_F(NodeFaultTest, LeaderWithAnotherApiTokenHandsOver) {
  create_cluster();
  admit_call("first");
  const size_t leader = cluster_->wait_for_leader();
  write_file_atomically(cluster_->get_directory() / "other.token", "token-of-only-this-node\n", {.is_private = true});
  insert_setting(leader, "api_token_file", "api_token_file = 'other.token' # ");
  cluster_->get_process(leader).send_signal(SIGHUP);
  wait_for_log_text(leader, "configuration reloaded");
  const size_t follower = (leader + 1) % cluster_->get_node_count();
  cluster_->wait_until("another node answers",
                       [&] { return cluster_->send_request(follower, "GET", "/v1/calls/first").has_status(200); });
}

TEST_F(NodeFaultTest, NodeOfAnotherUserJoinsWithoutTls) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can start a process as another user";
  create_cluster();
  admit_call("first");
  cluster_->kill_node(2);
  const TemporaryDirectory directory;
  insert_setting(2, "data_directory", "data_directory = 'data' # ");
  for (const fs::path& path : {fs::path(WOVENLINE_BINARY), get_node_file(2, ".toml"),
                               cluster_->get_directory() / "mesh.keys", cluster_->get_directory() / "api.token"}) {
    fs::copy(path, directory.get_path());
    ASSERT_EQ(chown((directory.get_path() / path.filename()).c_str(), kUnprivilegedUserId, 0), 0);
  }
  ASSERT_EQ(chown(directory.get_path().c_str(), kUnprivilegedUserId, 0), 0);
  ChildProcess node({.arguments = {"setpriv", fmt::format("--reuid={}", kUnprivilegedUserId), "--pdeathsig=keep",
                                   directory.get_path() / "wovenline", "control", "--config",
                                   directory.get_path() / "control-2.toml"},
                     .log_file = get_node_file(2, ".log")});
  cluster_->wait_until("the node serves", [&] { return cluster_->send_request(2, "GET", "/readyz").has_status(200); });
  cluster_->kill_node(0);
  admit_call("second");
  expect_all_calls_present();
  node.stop_process(60s);
}

TEST_F(NodeFaultTest, PeerPortAcceptsACertificateOnlyFromAnAddressThatItNames) {
  create_cluster({.use_tls = true});
  admit_call("first");
  const fs::path certificate_file = cluster_->get_directory() / "node.pem";
  const auto fetch_members = [&](const std::string& source_ip) {
    HttpClient client({.tls = {.certificate_file = certificate_file,
                               .key_file = cluster_->get_directory() / "node.key",
                               .ca_file = certificate_file},
                       .bind_ip = IpAddress::parse_text(source_ip).value()});
    return client.fetch_response(get_port_url(0, kLabEtcdPeerPort), {.target = "/members"}, 10s);
  };
  EXPECT_TRUE(fetch_members("127.0.0.1").has_status(200));
  ASSERT_FALSE(is_certificate_for_host(certificate_file, "127.0.0.2"));
  EXPECT_FALSE(fetch_members("127.0.0.2").response);
  // This client has no certificate.
  EXPECT_FALSE(
      cluster_->get_client().fetch_response(get_port_url(0, kLabEtcdPeerPort), {.target = "/members"}, 10s).response);
}

}  // namespace
}  // namespace wovenline
