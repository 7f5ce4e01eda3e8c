#include "net/udp_socket.h"
#include "runtime/http/http_client.h"
#include "runtime/http/http_server.h"
#include "support/private_network.h"
#include "support/wait_until.h"

namespace wovenline {
namespace {

// An HTTP server, and a name server that never answers.
class NamedServer {
 public:
  NamedServer(const std::string& lookup_order, int lookup_timeout_s) {
    replace_system_file(directory_, "hosts",
                        "127.0.0.1 live.test\n::1 dual.test\n127.0.0.1 dual.test\n::1 closed.test\n");
    replace_system_file(directory_, "host.conf", "multi on\n");
    replace_system_file(directory_, "nsswitch.conf", "hosts: " + lookup_order + "\n");
    replace_system_file(directory_, "resolv.conf",
                        "nameserver 127.0.0.1\noptions attempts:1 timeout:" + std::to_string(lookup_timeout_s) + "\n");
  }

  HttpResult fetch_page(const std::string& host, Duration timeout) {
    return client_.fetch_response("http://" + host, {.headers = {{"Connection", "close"}}}, timeout);
  }

 private:
  TemporaryDirectory directory_;
  UdpSocket name_server_{{.address = {IpAddress::from_ipv4(0x7f000001), 53}}};
  HttpServer server_{{.address = {IpAddress::from_ipv4(0x7f000001), 80}},
                     [](const HttpRequest&, const HttpResponder& respond) { respond({}); }};
  HttpClient client_;
};

TEST(HttpHostName, StalledLookupDoesNotDelayAnotherHost) {
  run_in_private_network([] {
    NamedServer server("files dns", 30);
    EXPECT_EQ(server.fetch_page("dead.test", 100ms).error, "timeout");
    EXPECT_TRUE(server.fetch_page("live.test", 10s).has_status(200));
  });
}

TEST(HttpHostName, LookupThatOutlastsItsRequestServesLaterOnes) {
  run_in_private_network([] {
    NamedServer server("dns files", 2);
    EXPECT_EQ(server.fetch_page("live.test", 1s).error, "timeout");
    EXPECT_TRUE(wait_until([&] { return server.fetch_page("live.test", 1s).has_status(200); }));
  });
}

TEST(HttpHostName, SilentAddressDoesNotHideTheNext) {
  run_in_private_network([] {
    NamedServer server("files", 1);
    EXPECT_EQ(server.fetch_page("closed.test", 10s).error, "Connection refused");
    EXPECT_NE(server.fetch_page("unknown.test", 10s).error, "timeout");
    run_shell_script(
        "nft 'add table ip6 test; add chain ip6 test input { type filter hook input priority 0; policy drop; }'");
    EXPECT_TRUE(server.fetch_page("dual.test", 10s).has_status(200));
  });
}

}  // namespace
}  // namespace wovenline
