// The load generator against a scripted control node, and a relay address at which nothing answers.
#include "lab/load/load_generator.h"

#include <gmock/gmock.h>

#include <map>

#include "lab/report/report.h"
#include "lab/scenario/scenario_parser.h"
#include "net/udp_socket.h"
#include "runtime/http/http_server.h"
#include "support/proving_handler.h"
#include "wire/ticket.h"

namespace wovenline {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

const SocketAddress kLoopback{IpAddress::from_ipv4(0x7f000001)};

class LoadGeneratorTest : public testing::Test {
 protected:
  // Three calls from 0 to 2.6 s, whose flows count from about 1 s to 1.1 s.
  Scenario scenario = parse_scenario(R"(duration_s = 2.6
warmup_s = 0
regions = [{name = "a", relays = 1}]
calls = [{name = "main", count = 3, from = "a", to = "a", video_kbit_s = [300]}])",
                                     "load.toml");
  CallPlan plan = make_call_plan(scenario, 1);
  // The statuses with which successive requests for a call are answered; after those, 200.
  std::map<std::string, std::vector<int>> scripted_statuses;
  std::map<std::string, std::vector<std::string>> received_methods;
  LoadConfig config{.api_token = "token"};

  Json run_plan() {
    const UdpSocket silent_relay({.address = kLoopback});
    const std::string ticket = encode_ticket({.rates_kbit_s = {64, 300},
                                              .sealed_grant = ByteVector(80),
                                              .region = "a",
                                              .relays = {{1, "a-0", "a", {silent_relay.get_local_address()}}}});
    const std::string body = Json{{"participants", {{{"ticket", ticket}}, {{"ticket", ticket}}}}}.dump();
    const HttpServer server(
        {.address = kLoopback},
        add_server_proof("token", [&](const HttpRequest& request, const HttpResponder& respond) {
          EXPECT_EQ(get_header(request.headers, "Authorization"), "Bearer token");
          const std::string call_id = request.target.substr(request.target.rfind('/') + 1);
          const std::vector<int>& statuses = scripted_statuses[call_id];
          const size_t request_index = received_methods[call_id].size();
          received_methods[call_id].push_back(request.method);
          respond({.status = request_index < statuses.size() ? statuses[request_index] : 200, .body = body});
        }));
    config.control_urls = {"http://" + server.get_local_address().to_string()};
    config.start_time = std::chrono::steady_clock::now();
    const std::atomic<bool> stop_requested = false;
    LoadProgress progress;
    return build_report(scenario, plan, {.mode = "run", .record = run_load(plan, config, stop_requested, progress)});
  }
};

TEST_F(LoadGeneratorTest, RetriesOnlyRequestsWithoutADecisionAndDetectsALostAdmission) {
  scripted_statuses = {{"lab-0", {503, 503, 201}}, {"lab-1", {429}}, {"lab-2", {201, 503, 404}}};
  const Json report = run_plan();
  EXPECT_THAT(received_methods["lab-0"], ElementsAre("PUT", "PUT", "PUT", "GET"));
  EXPECT_THAT(received_methods["lab-1"], ElementsAre("PUT"));
  EXPECT_THAT(received_methods["lab-2"], ElementsAre("PUT", "GET", "GET"));
  EXPECT_EQ(report["calls"]["admitted"], 2);
  EXPECT_EQ(report["calls"]["refused"], 1);
  EXPECT_GE(report["calls"]["admission_p99_ms"], 100);
  EXPECT_EQ(report["violations"]["lost_admission"], 1);
  EXPECT_EQ(report["passed"], false);
}

TEST_F(LoadGeneratorTest, CountsPacketsThatTheSdkCouldNotSend) {
  scenario.duration = 4s;
  plan = make_call_plan(scenario, 1);
  const Json report = run_plan();
  EXPECT_GT(report["audio"]["offered"], 0);
  EXPECT_EQ(report["video0"]["on_time_percent"], 0);
  EXPECT_EQ(report["calls"]["degraded"], 3);
}

TEST_F(LoadGeneratorTest, DeletesACallThatEndsEarlyAndPlaysOnlyItsShare) {
  plan.calls[1].end_time = 200ms;
  scripted_statuses = {{"lab-1", {201, 200, 503, 204}}};
  config.share_index = 1;
  config.share_count = 2;
  EXPECT_EQ(run_plan()["calls"]["requested"], 1);
  EXPECT_THAT(received_methods["lab-1"], ElementsAre("PUT", "GET", "DELETE", "DELETE"));
}

TEST_F(LoadGeneratorTest, StopsWithTheCauseWhenARequestIsRejected) {
  scripted_statuses = {{"lab-2", {401}}};
  EXPECT_THAT([&] { run_plan(); }, ThrowsMessage<std::runtime_error>(HasSubstr("PUT of call lab-2 got status 401")));
}

}  // namespace
}  // namespace wovenline
