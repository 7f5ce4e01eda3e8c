// Without [tls], commands and relays send their tokens only to a server that has proved that it holds them.
#include "runtime/http/server_proof.h"

#include <fmt/format.h>

#include "control_process/supervision_fixture.h"
#include "runtime/http/http_server.h"
#include "support/expected_failure.h"

namespace wovenline {
namespace {

class ServerProofTest : public SupervisionTest {
 protected:
  // Listens on the port of the stopped node 2, and passes each request to node 0.
  void start_listener() {
    // The synthetic relays of the fixture send their token without a challenge.
    cluster_->disconnect_relays(2, {1, 2, 3, 4});
    cluster_->kill_node(2);
    listener_.emplace(
        HttpServerConfig{.address = *SocketAddress::parse_text(fmt::format("{}:{}", get_host(), kLabControlApiPort))},
        [this](const HttpRequest& request, const HttpResponder& respond) {
          token_count_ += !get_header(request.headers, "Authorization").empty();
          ++request_count_;
          client_.send_request(cluster_->get_url(0), {.target = request.target}, 10s,
                               [respond](const HttpResult& result) {
                                 respond({.body = result.response.value_or(HttpResponse()).body});
                               });
        });
  }

  std::string get_host() const { return HttpUrl::parse_text(cluster_->get_url(2)).value().host; }

  // Runs `wovenline command` against the listener, and returns whether that has received a token.
  bool is_token_sent(const std::string& command, const std::string& settings) {
    request_count_ = token_count_ = 0;
    const std::filesystem::path config_file = cluster_->get_directory() / (command + ".toml");
    write_file_atomically(config_file, fmt::format("control_urls = ['{}']\n{}", cluster_->get_url(2), settings));
    ChildProcess process({.arguments = {WOVENLINE_BINARY, command, "--config", config_file},
                          .log_file = cluster_->get_directory() / (command + ".log")});
    if (command == "status") process.wait_for_exit(60s);
    cluster_->wait_until(command + " sends requests", [&] { return request_count_ >= (command == "status" ? 1 : 3); });
    return token_count_ > 0;
  }

  bool is_api_token_sent() { return is_token_sent("status", "api_token_file = 'api.token'"); }
  // As `curl` does, this checks no proof.
  bool is_token_of_plain_client_sent() {
    token_count_ = 0;
    const HttpHeaders headers{{"Authorization", std::string("Bearer ") + ControlCluster::kApiToken}};
    EXPECT_TRUE(client_.fetch_response(cluster_->get_url(2), {"GET", "/v1/status", headers}, 60s).response);
    return token_count_ > 0;
  }
  bool is_relay_token_sent() {
    return is_token_sent("relay", fmt::format("id = 99\nname = 'a-99'\nregion = 'a'\nkey_file = 'mesh.keys'\n"
                                              "listen = ['{}:{}']\nworkers = 1",
                                              get_host(), kLabRelayPort));
  }

 private:
  std::atomic<int> request_count_ = 0;
  std::atomic<int> token_count_ = 0;
  HttpClient client_;
  std::optional<HttpServer> listener_;
};

TEST_F(ServerProofTest, ListenerThatForwardsTheChallengeGetsNoToken) {
  create_cluster();
  start_listener();
  EXPECT_FALSE(is_api_token_sent());
  EXPECT_FALSE(is_relay_token_sent());
}

TEST_F(ServerProofTest, ListenerIsExpectedToGetTheTokenOfAClientThatChecksNoProof) {
  create_cluster();
  start_listener();
  report_expected_failure(is_token_of_plain_client_sent(), "K30: without TLS, a stopped node's port can get the token");
}

TEST_F(ServerProofTest, DashboardCredentialOnlyReadsAndOnlyFromOneProcess) {
  create_cluster();
  const auto challenge =
      nlohmann::json::parse(cluster_->send_request(2, "GET", "/dashboard/challenge").response.value().body);
  const std::string credential =
      compute_token_hmac(ControlCluster::kApiToken,
                         fmt::format("wovenline dashboard credential\ncontrol-2\n{}", challenge.value("nonce", "")));
  const auto has_status = [&](size_t node, const std::string& method, int status) {
    return cluster_->get_client()
        .fetch_response(cluster_->get_url(node), {method, "/v1/status", {{"Authorization", "Bearer " + credential}}},
                        10s)
        .has_status(status);
  };
  EXPECT_TRUE(has_status(2, "GET", 200));
  EXPECT_TRUE(has_status(2, "DELETE", 401));
  EXPECT_TRUE(has_status(0, "GET", 401));
  cluster_->kill_node(2);
  cluster_->start_node(2);
  cluster_->wait_until("the new process refuses the credential", [&] { return has_status(2, "GET", 401); });
}

TEST_F(ServerProofTest, ProxyInAliasUrlsGetsTheTokens) {
  create_cluster();
  cluster_->kill_node(0);
  const std::filesystem::path path = get_node_file(0, ".toml");
  write_file_atomically(path, fmt::format("alias_urls = ['{}/']\n{}", cluster_->get_url(2), read_file(path)));
  cluster_->start_node(0);
  cluster_->wait_until_ready();
  start_listener();
  EXPECT_TRUE(is_api_token_sent());
  EXPECT_TRUE(is_relay_token_sent());
}

}  // namespace
}  // namespace wovenline
