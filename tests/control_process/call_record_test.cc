// The files in which a real control node records ended calls.
#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <csignal>
#include <thread>

#include "common/input_error.h"
#include "control_support/control_cluster.h"
#include "net/clocks.h"
#include "net/file_descriptor.h"
#include "runtime/control/live_session_file.h"
#include "runtime/http/http_server.h"
#include "runtime/operator/call_record_files.h"
#include "runtime/operator/call_view.h"
#include "runtime/support/files.h"
#include "support/proving_handler.h"

namespace wovenline {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

size_t count_records(ControlCluster& cluster, const std::string& call_name) {
  return json::parse(cluster.send_until_decided("GET", "/v1/call-records?call_id=" + call_name).body)["records"].size();
}

CallId admit_call(ControlCluster& cluster, const std::string& call_name) {
  const json call = json::parse(cluster.send_until_decided("PUT", "/v1/calls/" + call_name, make_call_body()).body);
  return decode_ticket(call["participants"][0]["ticket"].get<std::string>()).call_id;
}

// Repeats the record until the node has it, as a relay does.
void close_session(ControlCluster& cluster, const std::string& call_name, ParticipantIndex participant) {
  const CallQuality record{
      .call_id = admit_call(cluster, call_name), .participant = participant, .record_id = 1U + participant};
  cluster.wait_until("the session is reported", [&] {
    cluster.modify_mesh([&](SyntheticMesh& mesh) { mesh.get_report(1).ended_calls = {record}; });
    const json call = json::parse(cluster.send_until_decided("GET", "/v1/calls/" + call_name + "/quality").body);
    return !call["participants"][participant]["quality"].is_null();
  });
  cluster.modify_mesh([](SyntheticMesh& mesh) { mesh.get_report(1).ended_calls.clear(); });
}

json delete_and_fetch_record(ControlCluster& cluster, const std::string& call_name) {
  cluster.send_until_decided("DELETE", "/v1/calls/" + call_name);
  cluster.wait_until(
      "the record of " + call_name, [&] { return count_records(cluster, call_name) == 1; }, 30s);
  return json::parse(cluster.send_until_decided("GET", "/v1/call-records?call_id=" + call_name).body)["records"][0];
}

TEST(CallRecordTest, NodeWhoseClockDiffersFromThoseOfTheRelaysUsesTheirTime) {
  ControlCluster cluster({.node_count = 1});
  cluster.bootstrap_nodes();
  cluster.modify_mesh([](SyntheticMesh& mesh) {
    for (const RelayId relay : {1, 2, 3, 4}) mesh.get_report(relay).ticket_time = MeshTime{1'500'000'000s};
  });
  for (const ParticipantIndex participant : {0, 1}) close_session(cluster, "one", participant);
  EXPECT_EQ(delete_and_fetch_record(cluster, "one")["end_time"].get<std::string>().substr(0, 10), "2017-07-14");
}

TEST(CallRecordTest, RecordsContinueInAFileThatWasReplaced) {
  ControlCluster cluster({.node_count = 1});
  cluster.bootstrap_nodes();
  const fs::path path = cluster.get_data_directory(0) / "call-records/calls.jsonl";
  for (const std::string call_name : {"before", "after"}) {
    for (const ParticipantIndex participant : {0, 1}) close_session(cluster, call_name, participant);
    EXPECT_EQ(delete_and_fetch_record(cluster, call_name)["call_id"], call_name);
    write_file_atomically(path, read_file(path));
  }
}

// One participant leaves before the restart, and the other after it.
json record_call_across_restart(int signal_number) {
  ControlCluster cluster({.node_count = 1});
  cluster.bootstrap_nodes();
  close_session(cluster, "long", 0);
  if (signal_number == SIGKILL) {
    cluster.wait_until("the session is saved", [&] {
      return !LiveSessionFile(cluster.get_data_directory(0) / "call-records/live-sessions").load_sessions().empty();
    });
  }
  cluster.get_process(0).send_signal(signal_number);
  EXPECT_EQ(cluster.get_process(0).wait_for_exit(60s).value() == 0, signal_number == SIGTERM);
  cluster.start_node(0);
  cluster.wait_until_ready();
  close_session(cluster, "long", 1);
  return delete_and_fetch_record(cluster, "long");
}

TEST(CallRecordTest, SessionsOfALiveCallOutlastARestart) {
  const json record = record_call_across_restart(SIGTERM);
  for (const json& participant : record["participants"]) EXPECT_EQ(participant["sessions"].size(), 1);
}

TEST(CallRecordTest, SessionsOfALiveCallOutlastACrash) {
  const json record = record_call_across_restart(SIGKILL);
  for (const json& participant : record["participants"]) EXPECT_EQ(participant["sessions"].size(), 1);
}

TEST(CallRecordTest, LiveSessionFileThatIsCutShortKeepsItsWholeEntries) {
  const TemporaryDirectory directory;
  const fs::path path = directory.get_path() / "live-sessions";
  LiveSessionFile file(path);
  file.replace_sessions({{.relay = 1}});
  file.append_sessions({{.relay = 2}, {.relay = 3}});
  EXPECT_FALSE(file.needs_replacement());
  EXPECT_EQ(file.load_sessions().size(), 3);
  fs::resize_file(path, fs::file_size(path) - 1);
  EXPECT_TRUE(file.needs_replacement());
  EXPECT_EQ(file.load_sessions().size(), 2);
}

// The bytes were written by release 0.2.1.
TEST(CallRecordTest, LiveSessionFileOfThePositionalFormatOpensWholeAndAcceptsNewEntries) {
  const TemporaryDirectory directory;
  const fs::path path = directory.get_path() / "live-sessions";
  write_file_atomically(path, absl::HexStringToBytes(
                                  "018923679a9e6406000102887766554433221101f0a204ac020201889b04c8010100e0030304050190bf"
                                  "05fa010000000002000000060202010207000301020900070001020202e807c41308effdb6f50d4d0000"
                                  "0000000000dac8799d2188692b018c23679a9e6406000200000000000000000000000000000000000000"
                                  "0000000000000000000000000000000000000000000000000000006a0a6ef4457e5add"));
  LiveSessionFile file(path);
  file.append_sessions(file.load_sessions());
  const std::vector<ReportedSession> sessions = file.load_sessions();
  ASSERT_EQ(sessions.size(), 4);
  const CallQuality expected_quality{
      .call_id = 0x1122334455667788,
      .participant = 1,
      .counts = {.expected_packets = {70000, 300, 2, 1},
                 .on_time_packets = {69000, 200, 1, 0},
                 .longest_audio_gap_ms = 480,
                 .bad_window_count = 3,
                 .video_freeze_count = 4,
                 .failover_count = 5},
      .session = {.end = SessionEnd::kMoved,
                  .duration_ms = 90000,
                  .age_ms = 250,
                  .downlink_bytes = uint64_t{1} << 33,
                  .policed_packets = 6,
                  .routes = {{513, 7}, {513, 9, 7}},
                  .degradations = {{StatusReason::kSendLoss, SheddingSite::kRoute, Layer::kVideo1, 1000, 2500}},
                  .omitted_degradation_count = 8},
      .instance_id = 0xdeadbeef,
      .record_id = 77};
  for (const size_t index : {0, 2}) {
    EXPECT_EQ(sessions[index].relay, 513);
    EXPECT_EQ(sessions[index].quality, expected_quality);
    EXPECT_EQ(sessions[index + 1].relay, 2);
  }
}

TEST(CallRecordTest, LiveSessionFileIsReplacedOnceItHasGrown) {
  const TemporaryDirectory directory;
  LiveSessionFile file(directory.get_path() / "live-sessions");
  file.replace_sessions({});
  file.append_sessions(std::vector<ReportedSession>(50'000));
  EXPECT_TRUE(file.needs_replacement());
}

TEST(CallRecordTest, LiveSessionFileKeepsOnlyACheckpointWhoseSessionsAreWhole) {
  const TemporaryDirectory directory;
  const fs::path path = directory.get_path() / "live-sessions";
  LiveSessionFile file(path);
  const Instant now = read_monotonic_clock();
  file.replace_sessions({}, HistoryCheckpoint{now, 1, now - 1h, {{.relay = 7, .gaps = {{{kDistantPast, now}}}}}});
  file.append_sessions({{.relay = 2}}, HistoryCheckpoint{now, 2});
  fs::resize_file(path, fs::file_size(path) - 1);
  std::optional<HistoryCheckpoint> checkpoint;
  EXPECT_EQ(file.load_sessions(&checkpoint).size(), 1);
  EXPECT_EQ(checkpoint.value().applied_sequence, 1);
  EXPECT_EQ(checkpoint->min_admission_time, checkpoint->time - 1h);
  EXPECT_EQ(checkpoint->relays.at(0).gaps.at(0).span.start_time, kDistantPast);
}

TEST(CallRecordTest, SearchSkipsALongRunOfZeros) {
  const TemporaryDirectory directory;
  const fs::path path = directory.get_path() / "calls.jsonl";
  write_file_atomically(path, R"({"call_id": "one", "internal_id": "1", "end_time": ""})" +
                                  ("\n" + std::string(3 << 20, '\0')) +
                                  "\n"
                                  R"({"call_id": "one", "internal_id": "2", "end_time": ""})");
  EXPECT_EQ(find_call_records(path, "one", [] {}).size(), 2);
}

TEST(CallRecordTest, SearchSurvivesADeeplyNestedField) {
  const TemporaryDirectory directory;
  const fs::path path = directory.get_path() / "calls.jsonl";
  write_file_atomically(path, R"({"call_id": "one", "internal_id": "1", "end_time": "", "extra": )" +
                                  std::string(400'000, '[') + std::string(400'000, ']') + "}");
  EXPECT_LT(find_call_records(path, "one", [] {}).at(0).dump().size(), 1000);
}

TEST(CallRecordTest, OrderlyStopWritesTheRecordsThatStillWait) {
  ControlCluster cluster({.node_count = 1});
  cluster.bootstrap_nodes();
  admit_call(cluster, "unanswered");
  cluster.send_until_decided("DELETE", "/v1/calls/unanswered");
  ASSERT_EQ(cluster.get_process(0).stop_process(60s), 0);
  EXPECT_EQ(find_call_records(cluster.get_data_directory(0) / "call-records", "unanswered", [] {}).size(), 1);
}

TEST(CallRecordTest, RecordThatWaitsAtACrashIsWrittenAfterTheRestart) {
  ControlCluster cluster({.node_count = 1});
  cluster.bootstrap_nodes();
  close_session(cluster, "one", 0);
  cluster.wait_until("a checkpoint is saved", [&] {
    std::optional<HistoryCheckpoint> checkpoint;
    const LiveSessionFile file(cluster.get_data_directory(0) / "call-records/live-sessions");
    return !file.load_sessions(&checkpoint).empty() && checkpoint && checkpoint->complete_sequence > 0;
  });
  cluster.send_until_decided("DELETE", "/v1/calls/one");
  cluster.kill_node(0);
  cluster.start_node(0);
  cluster.wait_until_ready();
  ASSERT_EQ(cluster.get_process(0).stop_process(60s), 0);
  const json records = find_call_records(cluster.get_data_directory(0) / "call-records", "one", [] {});
  EXPECT_EQ(records.at(0)["participants"][0]["sessions"].size(), 1);
}

TEST(CallRecordTest, LookupWaitsForASlowSearch) {
  const HttpServer node({.address = {*IpAddress::parse_text("127.0.0.1"), 0}},
                        add_server_proof("", [](const HttpRequest& request, const HttpResponder& respond) {
                          if (request.get_path() != "/v1/call-records") return respond({.status = 404});
                          std::this_thread::sleep_for(5500ms);
                          respond({.body = R"({"records": [{"internal_id": "1", "end_time": ""}]})"});
                        }));
  ControlClient client({{"http://" + node.get_local_address().to_string()}});
  EXPECT_EQ(fetch_call_view(client, "one").at("records").size(), 1);
}

TEST(CallRecordTest, LookupWithoutALeaderDoesNotClaimThatTheCallHasEnded) {
  const HttpServer node({.address = {*IpAddress::parse_text("127.0.0.1"), 0}},
                        add_server_proof("", [](const HttpRequest& request, const HttpResponder& respond) {
                          if (request.get_path() != "/v1/call-records") return respond({.status = 503});
                          respond({.body = R"({"records": [{"internal_id": "1", "end_time": ""}]})"});
                        }));
  ControlClient client({{"http://" + node.get_local_address().to_string()}});
  EXPECT_EQ(fetch_call_view(client, "one")["problems"].size(), 1);
}

TEST(CallRecordTest, LookupSkipsANodeThatRefusesTheToken) {
  const HttpServerConfig config{.address = {*IpAddress::parse_text("127.0.0.1"), 0}};
  const HttpServer stale_node(
      config, add_server_proof("", [](const HttpRequest&, const HttpResponder& respond) { respond({.status = 401}); }));
  const HttpServer node(config, add_server_proof("", [](const HttpRequest& request, const HttpResponder& respond) {
                          if (request.get_path() == "/v1/calls/live/diagnostics")
                            return respond({.body = R"({"callers": [{"primary": true}, {"primary": true}]})"});
                          if (request.get_path() != "/v1/call-records") return respond({.status = 503});
                          respond({.body = R"({"records": [{"internal_id": "1", "end_time": ""}]})"});
                        }));
  const std::string stale_url = "http://" + stale_node.get_local_address().to_string();
  ControlClient client({{stale_url, "http://" + node.get_local_address().to_string()}});
  EXPECT_EQ(fetch_call_view(client, "live")["callers"].size(), 2);
  EXPECT_EQ(fetch_call_view(client, "undecided")["problems"].size(), 1);
  ControlClient refused_client({{stale_url, stale_url}});
  EXPECT_THROW(fetch_call_view(refused_client, "live"), InputError);
}

// A FIFO that is never closed stands for a file that takes very long to search.
FileDescriptor add_endless_file(ControlCluster& cluster) {
  const fs::path path = cluster.get_data_directory(0) / "call-records/endless.jsonl";
  fs::create_directories(path.parent_path());
  EXPECT_EQ(mkfifo(path.c_str(), 0600), 0);
  return FileDescriptor(open(path.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
}

TEST(CallRecordTest, LookupOutlastsTheTimeoutOfOtherRequestsAndIgnoresAPausedNode) {
  ControlCluster cluster({.node_count = 1});
  cluster.bootstrap_nodes();
  const HttpServer paused_node({.address = {*IpAddress::parse_text("127.0.0.1"), 0}, .handler_timeout = 1h},
                               [](const HttpRequest&, const HttpResponder&) {});
  const std::jthread writer([fifo = add_endless_file(cluster)]() mutable {
    const FileDescriptor open_fifo = std::move(fifo);
    for (Duration elapsed{}; elapsed < HttpServerConfig().handler_timeout + 3s; elapsed += 1s) {
      std::this_thread::sleep_for(1s);
      EXPECT_EQ(write(open_fifo.get(), "\n", 1), 1);
    }
    const std::string line = R"({"call_id": "one", "internal_id": "1", "end_time": ""})";
    EXPECT_GT(write(open_fifo.get(), line.data(), line.size()), 0);
  });
  ControlClient client({{cluster.get_url(0), "http://" + paused_node.get_local_address().to_string()},
                        read_trimmed_file(cluster.get_directory() / "api.token")});
  EXPECT_EQ(fetch_call_view(client, "one").at("records").size(), 1);
}

TEST(CallRecordTest, SearchThatReadsNothingTimesOut) {
  ControlCluster cluster({.node_count = 1});
  cluster.bootstrap_nodes();
  const FileDescriptor fifo = add_endless_file(cluster);
  EXPECT_TRUE(cluster.send_request(0, "GET", "/v1/call-records?call_id=one", "", 60s).has_status(503));
}

TEST(CallRecordTest, StopCancelsASearch) {
  ControlCluster cluster({.node_count = 1});
  cluster.bootstrap_nodes();
  const FileDescriptor fifo = add_endless_file(cluster);
  EXPECT_FALSE(cluster.send_request(0, "GET", "/v1/call-records?call_id=one", "", 500ms).response);
  cluster.get_process(0).send_signal(SIGTERM);
  cluster.wait_until(
      "the node exits",
      [&] {
        EXPECT_EQ(write(fifo.get(), "\n", 1), 1);
        return cluster.get_process(0).wait_for_exit(100ms).has_value();
      },
      20s);
}

TEST(CallRecordTest, LeaderHandsOverAtAStopAlthoughItsRecordFilesHang) {
  ControlCluster cluster;
  cluster.bootstrap_nodes();
  const size_t leader = cluster.wait_for_leader();
  // Opening a FIFO for writing blocks while it has no reader.
  const fs::path path = cluster.get_data_directory(leader) / "call-records/calls.jsonl";
  fs::create_directories(path.parent_path());
  ASSERT_EQ(mkfifo(path.c_str(), 0600), 0);
  for (const ParticipantIndex participant : {0, 1}) close_session(cluster, "one", participant);
  cluster.send_until_decided("DELETE", "/v1/calls/one");
  cluster.wait_until("a follower writes the record", [&] {
    return fs::exists(cluster.get_data_directory((leader + 1) % 3) / "call-records/calls.jsonl");
  });
  cluster.get_process(leader).send_signal(SIGTERM);
  EXPECT_LT(cluster.send_until_decided("PUT", "/v1/calls/two", make_call_body()).status, 300);
  cluster.wait_until("another node leads", [&] { return cluster.wait_for_leader() != leader; });
  EXPECT_EQ(cluster.get_process(leader).wait_for_exit(60s), 1);
  cluster.kill_node(leader);
}

TEST(CallRecordTest, NodeStartsWhileItsRecordFilesHangAndLoadsTheSessionsLater) {
  ControlCluster cluster({.node_count = 1});
  cluster.bootstrap_nodes();
  close_session(cluster, "long", 0);
  ASSERT_EQ(cluster.get_process(0).stop_process(60s), 0);
  // Opening a FIFO for reading blocks while it has no writer.
  const fs::path path = cluster.get_data_directory(0) / "call-records/live-sessions";
  const std::string contents = read_file(path);
  fs::remove(path);
  ASSERT_EQ(mkfifo(path.c_str(), 0600), 0);
  cluster.start_node(0);
  cluster.wait_until_ready();
  close_session(cluster, "long", 1);
  {
    const FileDescriptor fifo(open(path.c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC));
    fs::remove(path);
    ASSERT_EQ(write(fifo.get(), contents.data(), contents.size()), std::ssize(contents));
  }
  const json record = delete_and_fetch_record(cluster, "long");
  for (const json& participant : record["participants"]) EXPECT_EQ(participant["sessions"].size(), 1);
}

TEST(CallRecordTest, RotationDropsOnlyTheOldestRecordsAndStaysWithinTheLimit) {
  constexpr int kCallCount = 3000;
  constexpr int kThreadCount = 30;
  ControlCluster cluster({.node_count = 1, .settings = "max_call_records_mib = 1\n"});
  cluster.bootstrap_nodes();
  const auto make_call_name = [](int index) { return std::string(100, 'c') + std::to_string(index); };
  const auto admit_and_delete_call = [&](int index) {
    const std::string target = "/v1/calls/" + make_call_name(index);
    ASSERT_EQ(cluster.send_until_decided("PUT", target, make_call_body()).status, 201);
    ASSERT_EQ(cluster.send_until_decided("DELETE", target).status, 204);
  };
  {
    std::vector<std::jthread> threads(kThreadCount);
    for (int first_index = 0; first_index < kThreadCount; ++first_index) {
      threads[first_index] = std::jthread([&, first_index] {
        for (int index = first_index; index < kCallCount; index += kThreadCount) admit_and_delete_call(index);
      });
    }
  }
  admit_and_delete_call(kCallCount);
  cluster.wait_until("the last record", [&] { return count_records(cluster, make_call_name(kCallCount)) == 1; });

  const fs::path directory = cluster.get_data_directory(0) / "call-records";
  uintmax_t total_size = 0;
  for (const fs::directory_entry& file : fs::directory_iterator(directory)) total_size += file.file_size();
  EXPECT_LE(total_size, 1 << 20);
  EXPECT_GT(total_size, 800 << 10);
  EXPECT_EQ(count_records(cluster, make_call_name(0)), 0);
  const std::string oldest_file = read_file(directory / "calls.7.jsonl", 1 << 20);
  EXPECT_EQ(count_records(cluster, json::parse(oldest_file.substr(0, oldest_file.find('\n')))["call_id"]), 1);
}

}  // namespace
}  // namespace wovenline
