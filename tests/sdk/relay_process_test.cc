#include <fmt/format.h>
#include <gmock/gmock.h>

#include <csignal>

#include "common/input_error.h"
#include "net/send_batch.h"
#include "runtime/relay/clock_state_file.h"
#include "runtime/relay/relay_process_config.h"
#include "runtime/support/files.h"
#include "runtime/support/key_file.h"
#include "sdk/recording_caller.h"
#include "sdk/test_mesh.h"

namespace wovenline {
namespace {

using testing::HasSubstr;

bool wait_for_log_text(const TestRelay& relay, const std::string& text) {
  return wait_until([&] { return read_file(relay.log_file).find(text) != std::string::npos; });
}

void send_random_datagrams(const SocketAddress& target, int count) {
  UdpSocket socket({.address = make_address("127.0.0.1", 0), .use_gso = false});
  SendBatch batch;
  batch.select_socket(socket);
  SeededEntropy entropy(1);
  for (int index = 0; index < count; ++index) {
    ByteVector datagram(entropy.draw_integer() % kMaxDatagramSize);
    entropy.fill_bytes(datagram);
    batch.send_datagram({target}, datagram);
  }
  batch.flush_datagrams();
}

TEST(RelayConfig, NamesTheCauseOfEachMistake) {
  const TemporaryDirectory directory;
  SeededEntropy entropy(1);
  save_key_file(directory.get_path() / "keys", {{generate_mesh_key(1, entropy)}});
  const std::string listen = "listen = '127.0.0.1:7000'\n";
  const std::vector<std::pair<std::string, std::string>> cases{
      {listen + "worker = 2", "relay.toml:6: key 'worker': unknown key"},
      {listen + "workers = 0", "key 'workers': must be from 1 to 64"},
      {"listen = '0.0.0.0:7000'", "needs 'advertise'"},
      {"listen = ['127.0.0.1:7000', '127.0.0.2:7000']", "at most one IPv4"},
      {listen + "control_urls = ['http://control.example:7401']", "must use https"},
      {listen + "control_key_file = 'key.pem'", "needs control_certificate_file"},
      {listen + "members_file = 'absent.toml'", "absent.toml: No such file"},
      {listen + "[[seeds]]\nid = 1\nname = 'b'\nregion = 'b'\naddresses = '127.0.0.2:7000'", "already the ID of 'a'"}};
  for (const auto& [text, message] : cases) {
    const auto path =
        directory.write_file("relay.toml", "id = 1\nname = 'a'\nregion = 'a'\nkey_file = 'keys'\n" + text);
    EXPECT_THAT([&] { load_relay_config(path); }, testing::ThrowsMessage<InputError>(HasSubstr(message)));
  }
}

TEST(RelayProcess, SavesItsClockStateBesideTheConfigForThisBootOnly) {
  // With an offset file, the relay has a synchronized clock on any host.
  TestMesh mesh({{.extra_config = "wall_clock_offset_file = 'clock_offset'"}});
  const std::filesystem::path path = load_relay_config(mesh.get_relay(0).config_file).clock_state_file;
  ASSERT_TRUE(wait_until([&] { return !ClockStateFile(path).load_state().empty(); }));
  const nlohmann::json contents = nlohmann::json::parse(read_file(path));
  const auto is_loaded = [&](const std::string& text) {
    return !ClockStateFile(mesh.get_directory().write_file("copy.clock", text)).load_state().empty();
  };
  EXPECT_TRUE(is_loaded(contents.dump()));
  EXPECT_FALSE(is_loaded(contents.dump().substr(0, 40)));
  const nlohmann::json changes{{"monotonic_clock", "another boot"}, {"version", 2}, {"state", 7}};
  for (const auto& change : changes.items()) {
    nlohmann::json changed = contents;
    changed[change.key()] = change.value();
    EXPECT_FALSE(is_loaded(changed.dump())) << change.key();
  }
}

TEST(RelayProcess, ChecksAConfigWithoutBindingAndRefusesAPortInUse) {
  TestMesh mesh({{.extra_config = "workers = 2\ntls_fallback = false"}});
  const auto log_file = mesh.get_directory().get_path() / "second.log";
  const std::string config_file = mesh.get_relay(0).config_file;
  EXPECT_EQ(
      ChildProcess({{WOVENLINE_BINARY, "relay", "--config", config_file, "--check"}, log_file}).wait_for_exit(20s), 0);
  EXPECT_EQ(
      ChildProcess({{WOVENLINE_BINARY, "relay", "--config", config_file + ".absent"}, log_file}).wait_for_exit(20s), 2);
  EXPECT_EQ(ChildProcess({{WOVENLINE_BINARY, "relay", "--config", config_file}, log_file}).wait_for_exit(20s), 1);
  EXPECT_THAT(read_file(log_file), HasSubstr("cannot bind " + mesh.get_relay(0).contact.addresses[0].to_string()));
}

TEST(RelayProcess, StaysLiveAndCarriesCallsWhileNoControlNodeAnswers) {
  TestMesh mesh({{.extra_config = "control_urls = ['http://127.0.0.1:" + std::to_string(find_free_port()) + "']"}});
  ASSERT_TRUE(wait_for_log_text(mesh.get_relay(0), "load report failed"));
  const std::array<Ticket, 2> tickets = mesh.make_tickets({{{0}, {0}}});
  RecordingCaller first(tickets[0]);
  RecordingCaller second(tickets[1]);
  EXPECT_TRUE(first.exchange_audio(second));
  EXPECT_TRUE(mesh.fetch_admin_page(0, "/healthz").has_status(200));
  EXPECT_TRUE(
      HttpClient().fetch_response(mesh.get_relay(0).admin_url, {"POST", "/black_hole?enabled=1"}, 10s).has_status(405));
  EXPECT_TRUE(mesh.fetch_admin_page(0, "/other").has_status(404));
  EXPECT_TRUE(wait_until([&] {
    return mesh.fetch_admin_page(0, "/metrics").response->body.find("wovenline_relay_callers{role=\"primary\"} 2") !=
           std::string::npos;
  }));
  const HttpResult details = mesh.fetch_admin_page(0, fmt::format("/calls/{:016x}", tickets[0].call_id));
  EXPECT_EQ(nlohmann::json::parse(details.response.value().body)["callers"].size(), 2);
  EXPECT_TRUE(mesh.fetch_admin_page(0, "/calls/name").has_status(400));
}

TEST(RelayProcess, CallsAddNoMetricSeries) {
  TestMesh mesh({TestRelayOptions{}});
  const auto count_metric_lines = [&] {
    const std::string page = mesh.fetch_admin_page(0, "/metrics").response.value().body;
    return std::count(page.begin(), page.end(), '\n');
  };
  std::deque<RecordingCaller> callers;
  const auto add_call = [&] {
    const std::array<Ticket, 2> tickets = mesh.make_tickets({{{0}, {0}}});
    RecordingCaller& first = callers.emplace_back(tickets[0]);
    EXPECT_TRUE(first.exchange_audio(callers.emplace_back(tickets[1])));
    // The page shows a periodic snapshot of the workers.
    const std::string sample = fmt::format("wovenline_relay_callers{{role=\"primary\"}} {}\n", callers.size());
    EXPECT_TRUE(wait_until(
        [&] { return mesh.fetch_admin_page(0, "/metrics").response.value().body.find(sample) != std::string::npos; }));
  };
  add_call();
  const auto line_count = count_metric_lines();
  for (int index = 0; index < 4; ++index) add_call();
  EXPECT_EQ(count_metric_lines(), line_count);
}

TEST(RelayProcess, CountsMalformedDatagramsAndGoesOn) {
  TestMesh mesh({{.extra_config = "workers = 2"}});
  send_random_datagrams(mesh.get_relay(0).contact.addresses[0], 100);
  EXPECT_TRUE(wait_until([&] { return mesh.fetch_status(0)["counters"]["malformed_datagrams"] > 50; }));
  EXPECT_TRUE(mesh.fetch_admin_page(0, "/healthz").has_status(200));
}

TEST(RelayProcess, WarnsOfASmallBufferAndCountsItsOverflowAsLocal) {
  TestMesh mesh({{.extra_config = "socket_buffer_bytes = 8192"}});
  TestRelay& relay = mesh.get_relay(0);
  EXPECT_THAT(read_file(relay.log_file), HasSubstr("the receive buffer is small"));
  relay.process->send_signal(SIGSTOP);
  send_random_datagrams(relay.contact.addresses[0], 1000);
  relay.process->send_signal(SIGCONT);
  EXPECT_TRUE(wait_until([&] { return mesh.fetch_status(0)["workers"][0]["receive_drops"] > 0; }));
}

TEST(RelayProcess, LogsAStallOfAWorker) {
  TestMesh mesh({TestRelayOptions{}});
  TestRelay& relay = mesh.get_relay(0);
  relay.process->send_signal(SIGSTOP);
  std::this_thread::sleep_for(600ms);
  relay.process->send_signal(SIGCONT);
  EXPECT_TRUE(wait_for_log_text(relay, "a worker stalled"));
}

TEST(RelayProcess, ReloadsKeysOnSighupAndKeepsThemIfTheFileIsBad) {
  TestMesh mesh({TestRelayOptions{}});
  TestRelay& relay = mesh.get_relay(0);
  const std::array<Ticket, 2> retired_tickets = mesh.make_tickets({{{0}, {0}}});
  SeededEntropy entropy(1);
  mesh.replace_keys({{generate_mesh_key(2, entropy)}});
  relay.process->send_signal(SIGHUP);
  ASSERT_TRUE(wait_for_log_text(relay, "reloaded keys"));
  mesh.get_directory().write_file("mesh.keys", "version = 1");
  relay.process->send_signal(SIGHUP);
  ASSERT_TRUE(wait_for_log_text(relay, "cannot reload keys"));

  const std::array<Ticket, 2> tickets = mesh.make_tickets({{{0}, {0}}});
  RecordingCaller first(tickets[0]);
  RecordingCaller second(tickets[1]);
  EXPECT_TRUE(first.exchange_audio(second));
  RecordingCaller retired(retired_tickets[0]);
  EXPECT_TRUE(wait_until([&] { return retired.call.get_state().status == WOVENLINE_STATUS_UNREACHABLE; }));
}

TEST(RelayProcess, DrainMovesCallersAndExitsCleanly) {
  TestMesh mesh({{.extra_config = "drain_timeout_ms = 600000"}, {}});
  const std::array<Ticket, 2> tickets = mesh.make_tickets({{{0, 1}, {1}}});
  RecordingCaller first(tickets[0]);
  RecordingCaller second(tickets[1]);
  ASSERT_TRUE(first.exchange_audio(second));
  ChildProcess& process = *mesh.get_relay(0).process;
  process.send_signal(SIGTERM);
  ASSERT_TRUE(wait_until([&] { return first.exchange_audio(second) && !process.is_running(); }));
  EXPECT_EQ(process.wait_for_exit(0s), 0);
  EXPECT_TRUE(first.exchange_audio(second));
  EXPECT_EQ(first.call.get_statistics().primary_relay_id, 2);
}

TEST(RelayProcess, DrainEndsAtItsTimeoutIfCallersCannotMove) {
  TestMesh mesh({{.extra_config = "drain_timeout_ms = 300"}});
  const std::array<Ticket, 2> tickets = mesh.make_tickets({{{0}, {0}}});
  RecordingCaller first(tickets[0]);
  RecordingCaller second(tickets[1]);
  ASSERT_TRUE(first.exchange_audio(second));
  EXPECT_EQ(mesh.get_relay(0).process->stop_process(20s), 0);
}

}  // namespace
}  // namespace wovenline
