// The control API on real nodes. Every exchange is checked against docs/openapi.json.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>
#include <regex>
#include <valijson/adapters/nlohmann_json_adapter.hpp>
#include <valijson/schema_parser.hpp>
#include <valijson/validator.hpp>

#include "control_support/control_cluster.h"
#include "runtime/support/files.h"
#include "runtime/support/key_file.h"
#include "support/tcp_client.h"
#include "wire/load_report_codec.h"
#include "wire/region_probe.h"

namespace wovenline {
namespace {

using nlohmann::json;
using testing::HasSubstr;

class OpenApiChecker {
 public:
  OpenApiChecker() {
    for (const auto& path : document_["paths"].items()) {
      for (const auto& method : path.value().items()) {
        if (method.key() == "parameters") continue;
        for (const auto& status : method.value()["responses"].items())
          unseen_.insert(fmt::format("{} {} {}", method.key(), path.key(), status.key()));
      }
    }
  }

  void check_exchange(const HttpRequest& request, const HttpResponse& response) {
    std::string method = request.method;
    std::transform(method.begin(), method.end(), method.begin(), ::tolower);
    const std::string path = find_path_template(std::string(request.get_path()));
    const std::string label = fmt::format("{} {} {}", method, path, response.status);
    const json& operation = document_.at("paths").at(path).at(method);
    ASSERT_TRUE(operation["responses"].contains(std::to_string(response.status)))
        << label << " is not documented: " << response.body;
    unseen_.erase(label);
    json documented = operation["responses"][std::to_string(response.status)];
    if (documented.contains("$ref"))
      documented = document_.at(json::json_pointer(documented["$ref"].get<std::string>().substr(1)));
    const json headers = documented.value("headers", json::object());
    for (const auto& header : headers.items()) EXPECT_NE(get_header(response.headers, header.key()), "") << label;
    if (documented.contains("content")) {
      EXPECT_TRUE(matches_schema(documented["content"].at(response.content_type), json::parse(response.body)))
          << label << ": " << response.body;
    } else {
      EXPECT_EQ(response.body, "") << label;
    }
    if (response.status < 300 && operation.contains("requestBody")) {
      EXPECT_TRUE(matches_schema(operation["requestBody"]["content"]["application/json"], json::parse(request.body)))
          << label;
    }
  }

  bool matches_schema(const json& media_type, const json& value) const {
    json root{{"allOf", {media_type.at("schema")}}, {"components", document_["components"]}};
    valijson::Schema schema;
    valijson::SchemaParser().populateSchema(valijson::adapters::NlohmannJsonAdapter(root), schema);
    return valijson::Validator().validate(schema, valijson::adapters::NlohmannJsonAdapter(value), nullptr);
  }

  const std::set<std::string>& get_unseen_responses() const { return unseen_; }

 private:
  std::string find_path_template(const std::string& path) const {
    for (const auto& candidate : document_["paths"].items()) {
      if (std::regex_match(path, std::regex(std::regex_replace(candidate.key(), std::regex(R"(\{\w+\})"), "[^/]*"))))
        return candidate.key();
    }
    return path;
  }

  const json document_ = json::parse(read_file(WOVENLINE_SOURCE_DIR "/docs/openapi.json"));
  std::set<std::string> unseen_;
};

class ApiTest : public testing::Test {
 protected:
  static SyntheticMesh make_mesh() {
    SyntheticMesh mesh;
    mesh.add_region("a", 2);
    mesh.add_region("b", 2);
    mesh.add_region("small", 1, 2);
    mesh.link_regions("a", "b", 30ms);
    return mesh;
  }

  void SetUp() override {
    cluster_.bootstrap_nodes();
    node_ = (cluster_.wait_for_leader() + 1) % 3;
  }

  // Goes through a follower. An unexpected 503 is retried, because a loaded machine may hold an election.
  json expect_status(int status, const std::string& method, const std::string& target, const std::string& body = "",
                     const std::string& token = ControlCluster::kApiToken) {
    const HttpRequest request{method, target, {{"Authorization", "Bearer " + token}}, body};
    HttpResult result;
    cluster_.wait_until(fmt::format("{} {} is answered", method, target), [&] {
      result = cluster_.get_client().fetch_response(cluster_.get_url(node_), request, 10s);
      return result.response && result.has_status(503) == (status == 503);
    });
    EXPECT_EQ(result.response->status, status)
        << method << " " << target << " " << body.substr(0, 200) << ": " << result.response->body;
    checker_.check_exchange(request, *result.response);
    return json::parse(result.response->body, nullptr, false);
  }

  void expect_invalid_put(const std::string& body, const std::string& cause) {
    EXPECT_THAT(expect_status(400, "PUT", "/v1/calls/bad", body)["error"]["message"].get<std::string>(),
                HasSubstr(cause));
  }

  // An open FIFO among the files blocks each search, as a stalled disk would.
  void expect_refusal_while_searches_wait() {
    const std::filesystem::path path = cluster_.get_data_directory(node_) / "call-records/blocked.jsonl";
    ASSERT_EQ(mkfifo(path.c_str(), 0600), 0);
    const std::fstream writer(path);
    cluster_.wait_until("the queue of searches is full", [&] {
      return cluster_.send_request(node_, "GET", "/v1/call-records?call_id=one", "", 200ms).has_status(503);
    });
    expect_status(503, "GET", "/v1/call-records?call_id=one");
    std::filesystem::remove(path);
  }

  // Each of the concurrent requests has other rates than those near it, so that each counts as a change.
  void expect_limit_of_rate_changes() {
    const auto make_patch = [](int index) {
      return fmt::format(R"({{"participants": [{{"id": "p1", "video_kbit_s": [{}]}}]}})", 1 + index % 50'000);
    };
    expect_status(201, "PUT", "/v1/calls/changing", make_call_body());
    std::atomic<int> reply_count = 0;
    std::atomic<bool> has_conflict = false;
    HttpClient client({.max_connections_per_origin = 256});
    for (int request_count = 0; !has_conflict && request_count < 2 * UINT16_MAX;) {
      const std::string url = cluster_.get_url(cluster_.wait_for_leader());
      for (int index = 0; index < 8192; ++index) {
        const HttpHeaders headers{{"Authorization", std::string("Bearer ") + ControlCluster::kApiToken}};
        client.send_request(url, {"PATCH", "/v1/calls/changing", headers, make_patch(request_count++)}, 50s,
                            [&](const HttpResult& result) {
                              if (result.has_status(409)) has_conflict = true;
                              ++reply_count;
                            });
      }
      cluster_.wait_until("every PATCH is answered", [&] { return reply_count == request_count; });
    }
    expect_status(409, "PATCH", "/v1/calls/changing", R"({"participants": [{"id": "p1", "audio_kbit_s": 32}]})");
    expect_status(204, "DELETE", "/v1/calls/changing");
  }

  static Ticket get_ticket(const json& call, size_t index) {
    return decode_ticket(call["participants"][index]["ticket"].get<std::string>());
  }

  ControlCluster cluster_{
      {.settings = "links = [{ between = ['a', 'b'], capacity_mbit_s = 1.2 }]", .mesh = make_mesh()}};
  size_t node_ = 0;
  OpenApiChecker checker_;
};

TEST_F(ApiTest, ServerGivesExactlyTheResponsesOfTheOpenApiFile) {
  const std::string patch = R"({"participants": [{"id": "p2", "video_kbit_s": [250]}]})";
  const json call = expect_status(201, "PUT", "/v1/calls/one", make_call_body());
  EXPECT_EQ(expect_status(200, "PUT", "/v1/calls/one", make_call_body()), call);
  EXPECT_EQ(expect_status(200, "GET", "/v1/calls/one"), call);
  expect_status(409, "PUT", "/v1/calls/one", make_call_body("b", "a"));
  EXPECT_EQ(get_ticket(expect_status(200, "PATCH", "/v1/calls/one", patch), 1).rates_kbit_s,
            (LayerRates{64, 250, 0, 0}));
  expect_status(429, "PATCH", "/v1/calls/one", R"({"participants": [{"id": "p1", "audio_kbit_s": 1200}]})");
  expect_status(201, "PUT", "/v1/calls/fits", make_call_body("small", "small"));
  EXPECT_EQ(expect_status(429, "PUT", "/v1/calls/refused", make_call_body("small", "small"))["error"]["code"],
            "relay_capacity");

  const CallId call_id = get_ticket(call, 0).call_id;
  cluster_.modify_mesh([&](SyntheticMesh& mesh) {
    LoadReport& report = mesh.get_report(get_ticket(call, 0).relays[0].id);
    report.routes = {{{report.contact.id, get_ticket(call, 1).relays[0].id}, 1}};
    report.ended_calls = {{call_id, 1, {{200}, {199}, {}, 80, 2}}};
  });
  cluster_.wait_until("the report arrives",
                      [&] { return !expect_status(200, "GET", "/v1/calls/one/diagnostics")["routes"].empty(); });
  expect_status(204, "DELETE", "/v1/calls/one");
  const json quality = expect_status(200, "GET", "/v1/calls/one/quality");
  EXPECT_TRUE(quality["participants"][0]["quality"].is_null());
  EXPECT_EQ(quality["participants"][1]["quality"]["layers"]["audio"]["on_time_percent"], 99.5);
  cluster_.wait_until("the relays are told", [&] {
    const ControlUpdate updates = cluster_.get_received_updates();
    return std::count(updates.revoked_calls.begin(), updates.revoked_calls.end(), call_id) >= 2 &&
           !updates.rate_updates.empty();
  });
  cluster_.modify_mesh([&](SyntheticMesh& mesh) {
    mesh.get_report(get_ticket(call, 1).relays[0].id).ended_calls = {{call_id, 0}};
  });
  json records;
  cluster_.wait_until("the call's record is written", [&] {
    records = expect_status(200, "GET", "/v1/call-records?call_id=one")["records"];
    return !records.empty();
  });
  EXPECT_EQ(records[0]["participants"][1]["quality"], quality["participants"][1]["quality"]);
  expect_status(400, "GET", "/v1/call-records");
  expect_refusal_while_searches_wait();
  expect_limit_of_rate_changes();

  EXPECT_EQ(expect_status(200, "GET", "/v1/calls")["calls"].size(), 1);
  expect_status(400, "GET", "/v1/calls?limit=0");
  EXPECT_EQ(expect_status(200, "GET", "/v1/mesh")["relays"].size(), 5);
  const json regions = expect_status(200, "GET", "/v1/regions");
  EXPECT_EQ(regions["regions"], json({"a", "b", "small"}));
  EXPECT_EQ(decode_probe_list(regions["probe_list"].get<std::string>()).regions.size(), 3);
  EXPECT_FALSE(expect_status(200, "GET", "/v1/mesh?details=false").contains("links"));
  for (const char* path : {"/v1/status", "/healthz", "/readyz"}) expect_status(200, "GET", path);
  const std::string policy = R"({"rules": [{"region": "b", "drain": false, "transit": false}]})";
  EXPECT_EQ(expect_status(200, "PATCH", "/v1/policy", policy), json::parse(policy));
  EXPECT_EQ(expect_status(200, "GET", "/v1/policy")["rules"], json::parse(policy)["rules"]);
  expect_status(400, "PATCH", "/v1/policy", R"({"rules": [{"relay": "absent", "drain": true}]})");
  expect_status(413, "PATCH", "/v1/policy", std::string(20'000, ' '));
  const std::string cursor = expect_status(200, "GET", "/v1/events")["next_cursor"];
  const CallId live_call_id = get_ticket(expect_status(200, "GET", "/v1/calls/fits"), 0).call_id;
  cluster_.modify_mesh([&](SyntheticMesh& mesh) { mesh.get_report(1).status_changes = {{live_call_id}}; });
  cluster_.wait_until("the event is written",
                      [&] { return !expect_status(200, "GET", "/v1/events?cursor=" + cursor)["events"].empty(); });
  expect_status(400, "GET", "/v1/events?cursor=0");
  expect_status(409, "DELETE", "/v1/relays/1");
  expect_status(204, "DELETE", "/v1/relays/99");
  expect_status(400, "DELETE", "/v1/relays/first");
  for (const char* method : {"PUT", "PATCH"}) expect_status(413, method, "/v1/calls/one", std::string(20'000, ' '));
  for (const char* path : {"/v1/status", "/v1/mesh", "/v1/regions", "/v1/call-records"})
    expect_status(401, "GET", path, "", "wrong");

  const std::vector<std::array<std::string, 3>> call_requests{
      {"PUT", "", make_call_body()}, {"PATCH", "", patch},       {"GET", "", ""}, {"DELETE", "", ""},
      {"GET", "/quality", ""},       {"GET", "/diagnostics", ""}};
  for (const auto& [method, suffix, body] : call_requests) {
    expect_status(400, method, "/v1/calls/%ff" + suffix, body);
    expect_status(401, method, "/v1/calls/one" + suffix, body, "wrong");
    if (method == "GET" || method == "PATCH") expect_status(404, method, "/v1/calls/absent" + suffix, body);
  }
  for (size_t offset : {1, 2}) cluster_.kill_node((node_ + offset) % 3);
  for (const auto& [method, suffix, body] : call_requests) expect_status(503, method, "/v1/calls/one" + suffix, body);
  cluster_.wait_until("the event log stalls",
                      [&] { return cluster_.send_request(node_, "GET", "/v1/events").has_status(503); });
  expect_status(503, "PATCH", "/v1/policy", policy);
  expect_status(401, "PATCH", "/v1/policy", policy, "wrong");
  for (const auto& [method, path] : {std::pair("GET", "/v1/calls"), std::pair("GET", "/v1/events"),
                                     std::pair("GET", "/v1/policy"), std::pair("DELETE", "/v1/relays/99")}) {
    expect_status(503, method, path);
    expect_status(401, method, path, "", "wrong");
  }
  expect_status(503, "GET", "/readyz");
  expect_status(200, "GET", "/healthz");
  cluster_.kill_node(node_);
  cluster_.disconnect_relays(node_, {1, 2, 3, 4, 5});
  cluster_.start_node(node_);
  cluster_.wait_until("the node listens", [&] { return !cluster_.fetch_status(node_).empty(); });
  expect_status(503, "GET", "/v1/regions");
  EXPECT_THAT(checker_.get_unseen_responses(), testing::IsEmpty());
  EXPECT_FALSE(checker_.matches_schema({{"schema", {{"$ref", "#/components/schemas/Call"}}}}, {{"call_id", "one"}}));
}

TEST_F(ApiTest, TurnParticipantGetsIceServersInPlaceOfATicket) {
  const auto make_body = [](std::string_view fields) {
    return fmt::format(R"({{"participants": [{{"id": "p1", "region": "a", "video_kbit_s": [300, 500], {}}},
                                            {{"id": "p2", "region": "b", "audio_kbit_s": 64}}]}})",
                       fields);
  };
  const std::string body = make_body(R"("transport": "turn", "audio_payload_types": [96])");
  const json call = expect_status(201, "PUT", "/v1/calls/one", body);
  const json& servers = call["participants"][0].at("ice_servers");
  ASSERT_EQ(servers.size(), 2);
  EXPECT_THAT(servers[0]["urls"][0].get<std::string>(), testing::MatchesRegex("turn:[0-9.]+:[0-9]+.transport=udp"));
  EXPECT_TRUE(call["participants"][1].contains("ticket"));
  EXPECT_EQ(expect_status(200, "GET", "/v1/calls/one"), call);
  EXPECT_EQ(expect_status(200, "GET", "/v1/calls")["calls"][0]["participants"][0]["video_kbit_s"], json({800}));
  expect_status(200, "PATCH", "/v1/calls/one", body);
  expect_status(200, "PATCH", "/v1/calls/one", make_body(R"("transport": "turn")"));
  expect_status(400, "PATCH", "/v1/calls/one", R"({"participants": [{"id": "p2", "transport": "turn"}]})");
  expect_status(400, "PATCH", "/v1/calls/one", make_body(R"("transport": "turn", "audio_payload_types": [97])"));
  expect_status(400, "PATCH", "/v1/calls/one", make_body(R"("transport": "sdk")"));
  expect_status(400, "PATCH", "/v1/calls/one", R"({"participants": [{"id": "p1", "video_kbit_s": [40000, 40000]}]})");
  expect_status(409, "PUT", "/v1/calls/one", make_body(R"("transport": "turn")"));
  expect_invalid_put(make_body(R"("transport": "udp")"), "participants[0].transport");
  expect_invalid_put(make_body(R"("audio_payload_types": [96])"), "needs");
  for (const std::string types : {"[]", "[72]", "[128]", "[-1]", "[1.5]", "111"})
    expect_invalid_put(make_body(R"("transport": "turn", "audio_payload_types": )" + types), "audio_payload_types");
}

TEST_F(ApiTest, CallRecordsResumeAfterAFailedWrite) {
  const auto end_call = [&](const std::string& name) {
    const CallId call_id = get_ticket(expect_status(201, "PUT", "/v1/calls/" + name, make_call_body()), 0).call_id;
    cluster_.modify_mesh([&](SyntheticMesh& mesh) { mesh.get_report(1).ended_calls = {{call_id, 0}, {call_id, 1}}; });
    expect_status(204, "DELETE", "/v1/calls/" + name);
  };
  const std::filesystem::path directory = cluster_.get_data_directory(node_) / "call-records";
  write_file_atomically(directory, "not a directory");
  end_call("delayed");
  const auto has_problem = [&] {
    return expect_status(200, "GET", "/v1/mesh")["problems"].dump().find("cannot write its call records") !=
           std::string::npos;
  };
  cluster_.wait_until("the failure is a problem", has_problem);
  EXPECT_THAT(cluster_.get_client()
                  .fetch_response(cluster_.get_admin_url(node_), {.target = "/metrics"}, 10s)
                  .response.value()
                  .body,
              testing::HasSubstr("\nwovenline_control_has_call_record_problem 1"));
  std::filesystem::remove(directory);
  end_call("%22kept%22");
  for (const std::string name : {"delayed", "%22kept%22"}) {
    cluster_.wait_until("the record is written", [&] {
      return !expect_status(200, "GET", "/v1/call-records?call_id=" + name)["records"].empty();
    });
  }
  cluster_.wait_until("the problem has ended", std::not_fn(has_problem));
}

TEST_F(ApiTest, InvalidRequestsNameTheirCause) {
  const auto make_body = [](const std::string& second) {
    return R"({"participants": [{"id": "p1", "region": "a"}, )" + second + "]}";
  };
  expect_invalid_put("", "not valid JSON");
  expect_invalid_put("[]", "the body must be an object");
  expect_invalid_put(std::string(10'000, '['), "nested deeper");
  expect_invalid_put(R"({"participants": [{"id": "p1", "region": "a"}]})", "participants must be an array of 2");
  expect_invalid_put(make_body(R"({"id": "p1", "region": "b"})"), "participants[1].id must differ");
  expect_invalid_put(make_body(R"({"id": 2, "region": "b"})"), "participants[1].id must be a string");
  expect_invalid_put(make_body(R"({"id": "p2", "region": "mars"})"), "participants[1].region \"mars\"");
  expect_invalid_put(make_body(R"({"id": "p2", "region": "b", "video": []})"), "unknown field \"video\"");
  expect_invalid_put(make_body(R"({"id": "p2", "region": "b", "video_kbit_s": [1, 2, 3, 4]})"),
                     "participants[1].video_kbit_s");
  expect_invalid_put(make_body(R"({"id": "p2", "region": "b", "video_kbit_s": [1, -2]})"), "video_kbit_s[1]");
  expect_invalid_put(make_body(R"({"id": "p2", "region": "b", "audio_kbit_s": 1e30})"),
                     "audio_kbit_s must be from 1 to 1200");
  expect_invalid_put(make_body(R"({"id": "p2", "region": "b", "audio_kbit_s": 1e999})"), "too large");
  expect_status(400, "PUT", "/v1/calls/" + std::string(129, 'x'), make_call_body());
  expect_status(400, "PUT", "/v1/calls/", make_call_body());
  expect_status(400, "PUT", "/v1/calls/next%C2%85line", make_call_body());
  expect_invalid_put(make_call_body() + '\0' + "text", "not valid JSON");
  for (const std::string parameter : {"limit", "cursor"}) expect_status(400, "GET", "/v1/calls?" + parameter + "=%zz");
  expect_status(404, "GET", "/v1/calls/bad");
  EXPECT_TRUE(cluster_.send_request(node_, "POST", "/v1/calls/bad").has_status(405));
  EXPECT_TRUE(cluster_.send_request(node_, "GET", "/v1/other").has_status(404));

  const std::string name = "caf\xc3\xa9/<b> \"1\"";
  EXPECT_EQ(expect_status(201, "PUT", "/v1/calls/" + encode_percent_escapes(name),
                          "\xef\xbb\xbf" + make_call_body() + "\r\n")["call_id"],
            name);
}

TEST_F(ApiTest, BackendTokenOpensNoInternalPathAndForeignReportsAreRejected) {
  for (const char* path : {"/internal/v1/forward", "/internal/v1/supervisor/stop"})
    EXPECT_TRUE(cluster_.send_request(node_, "POST", path, "{}").has_status(401)) << path;
  const ByteVector report = seal_load_report({.contact = {77, "stranger", "a"}, .ready = true}, {{{.id = 1}}});
  EXPECT_TRUE(
      cluster_.send_request(node_, "POST", std::string(kLoadReportPath), std::string(to_text(report))).has_status(401));
  const std::string relay_token =
      derive_load_report_token(load_key_file(cluster_.get_directory() / "mesh.keys").get_active_key());
  const HttpRequest request{
      "POST", std::string(kLoadReportPath), {{"Authorization", "Bearer " + relay_token}}, std::string(to_text(report))};
  EXPECT_TRUE(cluster_.get_client().fetch_response(cluster_.get_url(node_), request, 10s).has_status(401));
  const HttpResult metrics =
      cluster_.get_client().fetch_response(cluster_.get_admin_url(node_), {.target = "/metrics"}, 10s);
  ASSERT_TRUE(metrics.has_status(200));
  EXPECT_THAT(metrics.response->body, HasSubstr("wovenline_control_load_reports_total{result=\"rejected\"} 2"));
  EXPECT_THAT(cluster_.read_logs(), testing::Not(HasSubstr(ControlCluster::kApiToken)));
}

TEST_F(ApiTest, RequestWithoutATokenIsRefusedBeforeItsBodyOnEveryPath) {
  const SocketAddress address{*IpAddress::parse_text(HttpUrl::parse_text(cluster_.get_url(node_))->host),
                              kLabControlApiPort};
  for (const std::string path : {"/v1/calls/one", "/internal/v1/load-report", "/internal/v1/forward", "/healthz"}) {
    const FileDescriptor connection =
        connect_and_send(address, "POST " + path + " HTTP/1.1\r\nContent-Length: 2000000\r\n\r\n");
    ASSERT_THAT(receive_until_close(connection), HasSubstr(path == "/healthz" ? " 413 " : " 401 ")) << path;
  }
}

TEST_F(ApiTest, PagesListEveryCallOnceAndTokensRotateOnReload) {
  std::multiset<std::string> expected_names;
  for (int index = 0; index < 25; ++index) {
    expect_status(201, "PUT", "/v1/calls/" + *expected_names.insert(fmt::format("call-{}", index)),
                  make_call_body("a", "a"));
  }
  std::multiset<std::string> listed_names;
  for (json cursor = ""; !cursor.is_null();) {
    const json page = expect_status(200, "GET", "/v1/calls?limit=7&cursor=" + cursor.get<std::string>());
    for (const json& call : page["calls"]) listed_names.insert(call["call_id"].get<std::string>());
    cursor = page["next_cursor"];
  }
  EXPECT_EQ(listed_names, expected_names);

  const std::string new_token = "the-second-token-of-the-backend";
  expect_status(401, "GET", "/v1/calls/call-0", "", new_token);
  write_file_atomically(cluster_.get_directory() / "api.token",
                        fmt::format("{}\r\n{}\r\n", ControlCluster::kApiToken, new_token), {.is_private = true});
  cluster_.get_process(node_).send_signal(SIGHUP);
  cluster_.wait_until("the node has reloaded",
                      [&] { return cluster_.read_logs().find("configuration reloaded") != std::string::npos; });
  expect_status(200, "GET", "/v1/calls/call-0", "", new_token);
}

}  // namespace
}  // namespace wovenline
