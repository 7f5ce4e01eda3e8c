#include <gmock/gmock.h>
#include <netinet/tcp.h>
#include <openssl/pem.h>
#include <poll.h>

#include <atomic>
#include <future>

#include "common/input_error.h"
#include "runtime/http/http_client.h"
#include "runtime/http/http_server.h"
#include "runtime/support/child_process.h"
#include "support/tcp_client.h"
#include "support/temporary_directory.h"
#include "support/wait_until.h"

namespace wovenline {
namespace {

using testing::HasSubstr;

const SocketAddress kLoopback{IpAddress::from_ipv4(INADDR_LOOPBACK)};

void echo_request(const HttpRequest& request, const HttpResponder& respond) {
  if (request.target == "/bad") throw InputError("bad field");
  if (request.target != "/silent") respond({.body = request.body, .headers = {{"X-Target", request.target}}});
}

std::string get_url(const HttpServer& server, const std::string& scheme = "http") {
  return scheme + "://" + server.get_local_address().to_string();
}

// Sends text on a fresh connection and returns everything up to the server's close.
std::string exchange_text(const HttpServer& server, const std::string& text) {
  return receive_until_close(connect_and_send(server.get_local_address(), text));
}

TEST(Http, AnswersManyConcurrentRequestsOverFewConnections) {
  const HttpServer server({.address = kLoopback, .thread_count = 3, .max_connection_count = 4}, echo_request);
  std::atomic<int> correct_count = 0;
  HttpClient client({.max_connections_per_origin = 4});
  for (int index = 0; index < 2000; ++index) {
    const std::string body = std::to_string(index);
    client.send_request(get_url(server), {"PUT", "/" + body, {}, body}, 20s, [&, body](const HttpResult& result) {
      correct_count += result.has_status(200) && result.response->body == body &&
                       get_header(result.response->headers, "x-target") == "/" + body;
    });
  }
  EXPECT_TRUE(wait_until([&] { return correct_count == 2000; }));
}

TEST(Http, ReportsLimitsAndBadInputAsJsonErrors) {
  const HttpServer server({.address = kLoopback, .max_body_size = 100}, echo_request);
  HttpClient client;
  EXPECT_TRUE(client.fetch_response(get_url(server), {"PUT", "/", {}, std::string(100, 'a')}, 20s).has_status(200));
  EXPECT_TRUE(client.fetch_response(get_url(server), {"PUT", "/", {}, std::string(101, 'a')}, 20s).has_status(413));
  EXPECT_TRUE(client.fetch_response(get_url(server), {"PUT", "/", {}, std::string(8 << 20, 'a')}, 20s).has_status(413));
  EXPECT_THAT(client.fetch_response(get_url(server), {"GET", "/bad"}, 20s).response->body, HasSubstr("bad field"));
  EXPECT_THAT(exchange_text(server, "GET / HTTP/1.1\r\nA: " + std::string(20'000, 'a') + "\r\n\r\n"),
              HasSubstr(" 431 "));
  EXPECT_THAT(exchange_text(server, "\x01 nonsense\r\n\r\n"), HasSubstr(R"("code":"bad_request")"));
  EXPECT_THAT(
      exchange_text(server, "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nff\r\n" + std::string(255, 'a')),
      HasSubstr(" 413 "));
}

TEST(Http, LimitsTheWholeHeaderHoweverItIsSplit) {
  const HttpServer server({.address = kLoopback}, echo_request);
  // After a read that ends one byte into the next field, Beast consumes the complete fields.
  const FileDescriptor connection = connect_and_send(server.get_local_address(), "GET / HTTP/1.1\r\nA");
  set_socket_option(connection.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  const std::string segment = ": " + std::string(1000, 'a') + "\r\nA";
  for (int index = 0; index < 17 && !wait_until_readable(connection.get(), 20ms); ++index)
    ASSERT_GT(send(connection.get(), segment.data(), segment.size(), MSG_NOSIGNAL), 0);
  EXPECT_THAT(receive_until_close(connection), HasSubstr(" 431 "));
}

TEST(Http, LimitsTheCountOfHeaderFields) {
  const HttpServer server({.address = kLoopback}, echo_request);
  std::string header = "GET / HTTP/1.1\r\nConnection: close\r\n";
  for (int index = 1; index < 256; ++index) header += "A:\r\n";
  EXPECT_THAT(exchange_text(server, header + "\r\n"), HasSubstr(" 200 "));
  EXPECT_THAT(exchange_text(server, header + "A:\r\n\r\n"), HasSubstr(" 431 "));
}

HeaderDecision require_token(const HttpRequest& request) {
  if (request.target == "/public") return {};
  if (get_header(request.headers, "Token").empty()) return {make_error_response(401, "unauthorized", "")};
  return {.is_authenticated = true};
}

TEST(Http, ReadsNoBodyWithoutACredentialAndBoundsTheOthersInTotal) {
  const HttpServer server({.address = kLoopback, .max_total_body_size = 100'000, .check_header = require_token},
                          echo_request);
  EXPECT_THAT(exchange_text(server, "PUT / HTTP/1.1\r\nContent-Length: 60000\r\n\r\n"), HasSubstr(" 401 "));
  for (const std::string framing : {"Content-Length: 1", "Transfer-Encoding: chunked"})
    EXPECT_THAT(exchange_text(server, "PUT /public HTTP/1.1\r\n" + framing + "\r\n\r\n"), HasSubstr(" 413 "));
  EXPECT_THAT(exchange_text(server, "PUT / HTTP/1.1\r\nToken: t\r\nTransfer-Encoding: chunked\r\n\r\n1;" +
                                        std::string(100'000, 'a')),
              HasSubstr(" 400 "));

  HttpClient client;
  const auto send_body = [&](size_t size) {
    return client.fetch_response(get_url(server), {"PUT", "/", {{"Token", "t"}}, std::string(size, 'a')}, 20s);
  };
  {
    const FileDescriptor unfinished =
        connect_and_send(server.get_local_address(),
                         "PUT / HTTP/1.1\r\nToken: t\r\nExpect: 100-continue\r\nContent-Length: 60000\r\n\r\n");
    ASSERT_TRUE(wait_until_readable(unfinished.get(), 20s));
    EXPECT_TRUE(send_body(60'000).has_status(503));
    EXPECT_TRUE(send_body(40'000).has_status(200));
  }
  EXPECT_TRUE(wait_until([&] { return send_body(60'000).has_status(200); }));
}

TEST(Http, BoundsTheResponsesThatClientsDoNotRead) {
  // Above what the kernel's buffers of one connection take.
  constexpr size_t kBodySize = 48 << 20;
  const HttpServer server(
      {.address = kLoopback, .max_total_body_size = kBodySize * 3 / 2},
      [](const HttpRequest&, const HttpResponder& respond) { respond({.body = std::string(kBodySize, 'a')}); });
  HttpClient client;
  {
    const FileDescriptor unread = connect_and_send(server.get_local_address(), "GET / HTTP/1.1\r\n\r\n");
    ASSERT_TRUE(wait_until_readable(unread.get(), 20s));
    EXPECT_TRUE(client.fetch_response(get_url(server), {}, 20s).has_status(503));
  }
  EXPECT_TRUE(wait_until([&] { return client.fetch_response(get_url(server), {}, 20s).has_status(200); }));
}

TEST(Http, InactiveConnectionsEvictEachOtherAndLockOutNoClient) {
  const HttpServer server({.address = kLoopback, .max_connection_count = 16, .check_header = require_token},
                          echo_request);
  const std::string request = "GET / HTTP/1.1\r\nToken: t\r\n";
  for (const std::string& text : {std::string(), std::string("GET / HT"), request + "\r\n"}) {
    std::vector<FileDescriptor> connections(100);
    for (FileDescriptor& connection : connections) connection = connect_and_send(server.get_local_address(), text);
    EXPECT_THAT(exchange_text(server, request + "Connection: close\r\n\r\n"), HasSubstr(" 200 ")) << text;
  }
}

TEST(Http, StrangersHaveTheirOwnLimitAndBusyConnectionsAreKept) {
  const HttpServer server(
      {.address = kLoopback, .max_connection_count = 3, .max_unauthenticated_count = 1, .check_header = require_token},
      echo_request);
  const SocketAddress address = server.get_local_address();
  const FileDescriptor first = connect_and_send(address, "GET /public HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(wait_until_readable(first.get(), 20s));
  std::array<char, 4096> response{};
  ASSERT_GT(recv(first.get(), response.data(), response.size(), 0), 0);
  const FileDescriptor second = connect_and_send(address, "GET");
  EXPECT_EQ(receive_until_close(first), "");

  EXPECT_TRUE(server.accepts_connections());
  std::vector<FileDescriptor> busy;
  EXPECT_TRUE(wait_until([&] {
    busy.push_back(connect_and_send(address, "GET /silent HTTP/1.1\r\nToken: t\r\n\r\n"));
    return !server.accepts_connections();
  }));
}

TEST(Http, HandlesPipeliningExpectAndHead) {
  const HttpServer server({.address = kLoopback}, echo_request);
  const std::string reply = exchange_text(server,
                                          "PUT /1 HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 3\r\n\r\nabc"
                                          "HEAD /2 HTTP/1.1\r\nConnection: close\r\nContent-Length: 3\r\n\r\nxyz");
  EXPECT_THAT(reply, testing::ContainsRegex("100 Continue.*X-Target: /1.*abc.*X-Target: /2"));
  EXPECT_THAT(reply, testing::Not(HasSubstr("xyz")));
}

TEST(Http, TimesOutOnBothSides) {
  const HttpServer server({.address = kLoopback, .io_timeout = 500ms, .handler_timeout = 2s}, echo_request);
  HttpClient client({.max_connections_per_origin = 1});
  EXPECT_EQ(exchange_text(server, "GET / HT"), "");
  EXPECT_EQ(client.fetch_response(get_url(server), {"GET", "/silent"}, 50ms).error, "timeout");

  std::promise<HttpResult> first_result;
  client.send_request(get_url(server), {"GET", "/silent"}, 20s,
                      [&](HttpResult result) { first_result.set_value(std::move(result)); });
  const HttpResult waiting_result = client.fetch_response(get_url(server), {}, 50ms);
  EXPECT_EQ(waiting_result.error, "timeout");
  EXPECT_FALSE(waiting_result.may_have_been_sent);
  EXPECT_TRUE(first_result.get_future().get().has_status(503));
}

TEST(Http, ClientSurvivesAServerRestartAndResponderSurvivesTheServer) {
  HttpResponder kept_responder;
  std::optional<HttpServer> server(std::in_place, HttpServerConfig{.address = kLoopback},
                                   [&](const HttpRequest&, const HttpResponder& respond) {
                                     kept_responder = respond;
                                     respond({});
                                   });
  const SocketAddress address = server->get_local_address();
  const std::string url = get_url(*server);
  HttpClient client;
  EXPECT_TRUE(client.fetch_response(url, {}, 20s).has_status(200));
  server.reset();
  kept_responder({});
  server.emplace(HttpServerConfig{.address = address}, echo_request);
  EXPECT_TRUE(client.fetch_response(url, {}, 20s).has_status(200));
}

TEST(Http, ClientRefusesAnOversizedResponse) {
  const HttpServer server({.address = kLoopback}, echo_request);
  EXPECT_THAT(
      HttpClient({.max_body_size = 10}).fetch_response(get_url(server), {"PUT", "/", {}, "12345678901"}, 20s).error,
      HasSubstr("body limit"));
}

TlsFiles create_certificate(const TemporaryDirectory& directory, const std::string& name, const std::string& ip) {
  const std::string base = directory.get_path() / name;
  ChildProcess openssl({{"openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=" + name, "-addext",
                         "subjectAltName=IP:" + ip, "-keyout", base + ".key", "-out", base + ".pem"},
                        base + ".log"});
  EXPECT_EQ(openssl.wait_for_exit(20s), 0);
  return {base + ".pem", base + ".key"};
}

TEST(Http, ClientResetsTheConnectionOfARequestThatTimesOut) {
  const FileDescriptor listener = open_tcp_listener(kLoopback);
  const std::string url = "http://" + get_bound_address(listener.get()).to_string();
  ASSERT_EQ(HttpClient(HttpClientConfig()).fetch_response(url, {}, 1s).error, "timeout");
  const FileDescriptor connection(accept(listener.get(), nullptr, nullptr));
  pollfd request{connection.get()};
  ASSERT_EQ(poll(&request, 1, 5000), 1);
  EXPECT_NE(request.revents & POLLERR, 0);
}

TEST(Http, TlsRefusesAKeyOfAnotherTypeThanTheCertificate) {
  const TemporaryDirectory directory;
  const TlsFiles files = create_certificate(directory, "server", "127.0.0.1");
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED448"),
                                                                EVP_PKEY_free);
  {
    const std::unique_ptr<BIO, decltype(&BIO_free)> file(BIO_new_file(files.key_file.c_str(), "w"), BIO_free);
    ASSERT_EQ(PEM_write_bio_PrivateKey(file.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr), 1);
  }
  EXPECT_THROW(HttpServer({.address = kLoopback, .tls = files}, echo_request), InputError);
}

TEST(Http, TlsVerifiesAuthorityAddressAndClientCertificate) {
  const TemporaryDirectory directory;
  const TlsFiles matching = create_certificate(directory, "matching", "127.0.0.1");
  const TlsFiles other = create_certificate(directory, "other", "127.0.0.9");
  const auto can_connect = [](const TlsFiles& server_files, const TlsFiles& client_files) {
    const HttpServer server({.address = kLoopback, .tls = server_files}, echo_request);
    return HttpClient({.tls = client_files}).fetch_response(get_url(server, "https"), {}, 20s).has_status(200);
  };
  EXPECT_TRUE(can_connect(matching, {.ca_file = matching.certificate_file}));
  EXPECT_FALSE(can_connect(matching, {.ca_file = other.certificate_file}));
  EXPECT_FALSE(can_connect(other, {.ca_file = other.certificate_file}));
  const TlsFiles mutual{matching.certificate_file, matching.key_file, other.certificate_file};
  EXPECT_FALSE(can_connect(mutual, {.ca_file = matching.certificate_file}));
  EXPECT_TRUE(can_connect(mutual, {other.certificate_file, other.key_file, matching.certificate_file}));
  EXPECT_THROW(can_connect({matching.certificate_file, other.key_file}, {}), InputError);
}

TEST(HttpUrl, ParsesHostsPortsAndEscapes) {
  const HttpUrl url = HttpUrl::parse_text("https://[::1]/base/").value();
  EXPECT_EQ(std::tie(url.uses_tls, url.host, url.port, url.path), std::tuple(true, "::1", 443, "/base"));
  for (const char* text :
       {"", "ftp://a", "http://", "http://a:0", "http://a:65536", "http://::1", "http://u@a", "http://a b"}) {
    EXPECT_FALSE(HttpUrl::parse_text(text)) << text;
  }
  const HttpRequest request{.target = "/p?a=1&b=x+" + encode_percent_escapes("&/%") + "&c=%4"};
  EXPECT_EQ(request.find_query_parameter("b"), "x &/%");
  EXPECT_EQ(request.find_query_parameter("c"), std::nullopt);
}

}  // namespace
}  // namespace wovenline
