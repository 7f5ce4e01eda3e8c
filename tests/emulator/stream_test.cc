#include <poll.h>

#include <thread>

#include "emulator/emulator_fixture.h"
#include "lab/network/tcp_endpoint.h"
#include "net/socket_calls.h"
#include "runtime/http/http_client.h"
#include "runtime/http/http_server.h"

namespace wovenline {
namespace {

class EmulatedStreams : public EmulatorFixture {
 protected:
  void start_server(LabNodeIndex node, uint16_t port) {
    server_.emplace(HttpServerConfig{.address = get_listen_address(node, port), .max_body_size = 32 << 20},
                    [this](HttpRequest request, const HttpResponder& respond) {
                      ++request_count_;
                      respond({.body = std::move(request.body)});
                    });
    url_ = "http://" + get_advertised_address(node, port).to_string();
  }

  HttpResult post_body(HttpClient& client, Duration timeout, const std::string& body = "x") {
    return client.fetch_response(url_, {.method = "POST", .body = body}, timeout);
  }

  std::atomic<int> request_count_ = 0;
  std::optional<HttpServer> server_;
  std::string url_;
};

TEST_F(EmulatedStreams, AHandshakeAndARequestTakeOneRoundTripEach) {
  start_emulator("delay_ms = 60, reverse_delay_ms = 20");
  start_server(kRelayB0, kLabRelayPort);
  HttpClient client({.bind_ip = get_addresses().get_region_caller_ip(0)});
  for (const Duration expected : {200ms, 100ms}) {
    const Instant start_time = read_monotonic_clock();
    ASSERT_TRUE(post_body(client, 10s).has_status(200));
    EXPECT_GE(read_monotonic_clock() - start_time, expected - 1ms);
  }
}

TEST_F(EmulatedStreams, ACallersConnectionMeetsTheCapAndLossOfItsLinkAndIsCounted) {
  start_emulator("delay_ms = 5");
  start_server(kRelayA0, kLabRelayPort);
  inject_event("at_s = 0\naction = 'set_access'\nregion = 'a'\ncapacity_mbit_s = 4\nloss_percent = 1");
  std::string body(250'000, '\0');
  SeededEntropy(1).fill_bytes({reinterpret_cast<uint8_t*>(body.data()), body.size()});
  HttpClient client({.bind_ip = get_addresses().get_region_caller_ip(0)});
  const Instant start_time = read_monotonic_clock();
  EXPECT_TRUE(post_body(client, 60s, body).response.value().body == body);
  EXPECT_GE(read_monotonic_clock() - start_time, 1s);
  EXPECT_GT(emulator_->stop_workers().wire.get_total_summary().access_bytes, 2 * body.size());
}

TEST_F(EmulatedStreams, ACallersResetDiscardsItsBacklogButNotItsSegmentsInFlight) {
  start_emulator("delay_ms = 5", "delay_ms = 20, reverse_delay_ms = 350, capacity_mbit_s = 0.1, queue_ms = 2000");
  const FileDescriptor listener = open_tcp_listener(get_listen_address(kRelayA0));
  FileDescriptor client(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const KernelAddress source = to_kernel_address({get_planned_caller_ip(0)}, AF_INET);
  const KernelAddress destination = to_kernel_address(get_advertised_address(kRelayA0), AF_INET);
  ASSERT_EQ(bind(client.get(), &source.generic, sizeof source), 0);
  ASSERT_EQ(connect(client.get(), &destination.generic, sizeof destination), 0);
  ByteVector bytes(12 * kTcpSegmentSize);
  ASSERT_EQ(send(client.get(), bytes.data(), bytes.size(), 0), std::ssize(bytes));
  pollfd listener_poll{listener.get(), POLLIN};
  ASSERT_EQ(poll(&listener_poll, 1, 10'000), 1);
  const FileDescriptor server(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
  ASSERT_EQ(recv(server.get(), bytes.data(), 1, MSG_PEEK), 1);

  const linger reset_on_close{.l_onoff = 1, .l_linger = 0};
  setsockopt(client.get(), SOL_SOCKET, SO_LINGER, &reset_on_close, sizeof reset_on_close);
  client = {};
  // The initial window.
  EXPECT_EQ(recv(server.get(), bytes.data(), bytes.size(), MSG_WAITALL), 10 * kTcpSegmentSize);
}

TEST_F(EmulatedStreams, MoreThanAWindowArrivesIntact) {
  start_emulator("delay_ms = 5");
  start_server(kRelayB0, kLabRelayPort);
  std::string body(20 << 20, '\0');
  SeededEntropy(1).fill_bytes({reinterpret_cast<uint8_t*>(body.data()), body.size()});
  HttpClient client({.bind_ip = get_addresses().get_listen_ip(kRelayA0)});
  EXPECT_TRUE(post_body(client, 60s, body).response.value().body == body);
}

TEST_F(EmulatedStreams, APartitionHoldsAnOpenConnectionUntilItHeals) {
  start_emulator("delay_ms = 5");
  start_server(kControl1, kLabControlApiPort);
  HttpClient client({.bind_ip = get_addresses().get_listen_ip(kControl0)});
  ASSERT_TRUE(post_body(client, 10s).has_status(200));
  const Instant start_time = read_monotonic_clock();
  inject_event("at_s = 0\nuntil_s = 0.5\naction = 'partition'\nsides = [['control-0'], ['control-1']]");
  EXPECT_TRUE(post_body(client, 10s).has_status(200));
  EXPECT_GE(read_monotonic_clock() - start_time, 500ms);
}

TEST_F(EmulatedStreams, AConnectionAbandonedDuringAPartitionNeverArrives) {
  start_emulator("delay_ms = 5");
  start_server(kControl1, kLabControlApiPort);
  inject_event("at_s = 0\nuntil_s = 1\naction = 'partition'\nsides = [['control-0'], ['control-1']]");
  HttpClient client({.bind_ip = get_addresses().get_listen_ip(kControl0)});
  EXPECT_FALSE(post_body(client, 100ms).response);
  std::this_thread::sleep_for(1200ms);
  EXPECT_EQ(request_count_, 0);
}

TEST_F(EmulatedStreams, AnUnboundClientBelongsToTheNodeWhoseProcessHoldsIt) {
  start_emulator("delay_ms = 5");
  start_server(kControl1, kLabEtcdPeerPort);
  inject_event("at_s = 0\naction = 'partition'\nsides = [['control-0'], ['control-1']]");
  HttpClient backend;
  EXPECT_TRUE(post_body(backend, 10s).has_status(200));
  emulator_->get_stream_proxy().set_node_process(kControl0, getpid());
  HttpClient member;
  EXPECT_FALSE(post_body(member, 500ms).response);
}

TEST_F(EmulatedStreams, ADeadServerGivesAnErrorAndNotATimeout) {
  start_emulator("delay_ms = 5");
  start_server(kControl1, kLabControlApiPort);
  server_.reset();
  HttpClient client;
  const Instant start_time = read_monotonic_clock();
  EXPECT_FALSE(post_body(client, 60s).response);
  EXPECT_LT(read_monotonic_clock() - start_time, 30s);
}

}  // namespace
}  // namespace wovenline
