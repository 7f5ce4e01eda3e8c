// The operator's views show nothing that is old or of another call, and keep what is down.
#include <future>

#include "admission_fixture.h"
#include "runtime/control/call_inspector.h"
#include "runtime/control/mesh_json.h"
#include "runtime/control/mesh_view_queue.h"
#include "runtime/control/trunk_history.h"
#include "runtime/http/http_server.h"
#include "runtime/operator/mesh_problems.h"
#include "runtime/operator/mesh_views.h"
#include "runtime/operator/text_table.h"
#include "support/proving_handler.h"

namespace wovenline {
namespace {

using nlohmann::json;
using testing::HasSubstr;

class MeshViewTest : public AdmissionFixture {
 protected:
  void SetUp() override {
    add_two_regions();
    start_leader();
  }

  json describe_view() {
    MeshSnapshot snapshot = take_mesh_snapshot(*service_, now_);
    history_.record_snapshot(snapshot);
    history_.extend_snapshot(snapshot);
    return describe_mesh(snapshot, {true, true}, true);
  }

  std::vector<std::string> list_problems_of_view() {
    json view = describe_view();
    view["control_nodes"] = {{{"name", "one"}, {"state", "serving"}, {"problem", nullptr}, {"is_leader", true}}};
    return list_mesh_problems(view);
  }

  // Both callers are attached, and the first sends from relay 2 to relay 4.
  json describe_diagnostics(const json& first_caller_fields, const CallRequest& request = make_put("one")) {
    const CallRecord record = execute_request(request).record;
    json first{{"participant", 0},       {"primary", true},           {"degraded", false},   {"uplink_layer_count", 4},
               {"route_layer_count", 4}, {"downlink_layer_count", 4}, {"policed_packets", 0}};
    json second = first;
    second.update({{"participant", 1}, {"relay", "b-1"}});
    first["route"] = {2, 4};
    first.update(first_caller_fields);
    return describe_call_diagnostics(take_mesh_snapshot(*service_, now_), record, {}, {first, second}, now_);
  }

  TrunkHistory history_;
};

TEST_F(MeshViewTest, DiagnosticsHaveOnlyTheRoutesAndLayersOfTheCall) {
  mesh_.get_report(1).routes = {{{1, 3}, 5}};
  mesh_.modify_trunks("a", "b", [](LinkMeasurement& link) {
    link.loss_fraction = 0.15;
    link.priority_limit = make_priority(Layer::kVideo2, 0);
  });
  run_for(1s);
  const json call = describe_diagnostics(json::object());
  ASSERT_EQ(call["findings"].size(), 1);
  EXPECT_THAT(call["findings"].dump(), HasSubstr("The trunk from a-1 to b-1 loses 15"));
}

TEST_F(MeshViewTest, SilentCallerAndLossyDownlinkAreFindings) {
  EXPECT_THAT(describe_diagnostics({{"silence_ms", 4000}})["findings"].dump(), HasSubstr("p1 has been silent"));
  EXPECT_THAT(describe_diagnostics({{"downlink_loss_percent", 13}})["findings"].dump(), HasSubstr("p1 loses 13"));
}

TEST_F(MeshViewTest, OnlyCurrentPolicingIsAFinding) {
  EXPECT_EQ(describe_diagnostics({{"policed_packets", 9}, {"exceeds_ticket", false}})["findings"].size(), 0);
  EXPECT_THAT(describe_diagnostics({{"exceeds_ticket", true}})["findings"].dump(), HasSubstr("p1 sends more than"));
}

TEST_F(MeshViewTest, LinksOfADeadRegionStayAsDown) {
  mesh_.get_report(1).linked_regions = {"b"};
  mesh_.get_report(1).former_neighbours = {{3, 30ms}};
  for (const RelayId relay : {1, 2}) mesh_.get_report(relay).links.resize(1);
  for (const RelayId relay : {3, 4}) mesh_.set_running(relay, false);
  run_for(3s);
  const json view = describe_view();
  ASSERT_EQ(view["region_links"].size(), 2);
  for (const json& link : view["region_links"]) EXPECT_TRUE(link["was_usable"] && !link["usable"]);
  EXPECT_EQ(std::ranges::count_if(view["links"], [](const json& link) { return link["to"] == "b-0"; }), 1);
}

TEST_F(MeshViewTest, FiguresOfARelayWithoutACurrentReportAreUnknown) {
  silent_relays_ = {1};
  run_for(3s);
  EXPECT_EQ(describe_view()["relays"][0]["degraded_callers"], nullptr);
}

TEST_F(MeshViewTest, FormerTrunkBetweenConnectedRelaysIsDownOnlyWhileItIsDialled) {
  const auto count_trunks = [&] { return describe_view()["links"].size(); };
  ASSERT_EQ(count_trunks(), 12);
  for (const auto& [from, to] : {std::pair<RelayId, RelayId>(1, 3), {3, 1}}) {
    std::erase_if(mesh_.get_report(from).links,
                  [neighbour = to](const auto& link) { return link.neighbour == neighbour; });
    mesh_.get_report(from).former_neighbours = {{to, 30ms}};
  }
  run_for(3s);
  EXPECT_EQ(count_trunks(), 10);
  mesh_.get_report(1).dialled_neighbours = {3};
  run_for(1s);
  EXPECT_EQ(count_trunks(), 12);
}

TEST_F(MeshViewTest, CutLinkAndItsTrunksStayAsDownAfterItsRelaysRestart) {
  ASSERT_EQ(describe_view()["region_links"].at(0)["was_usable"], true);
  for (const RelayId relay : {1, 2, 3, 4}) {
    mesh_.get_report(relay).links.resize(1);
    ++mesh_.get_report(relay).incarnation;
  }
  history_ = TrunkHistory::from_json(json::parse(history_.to_json().dump()));
  mesh_.get_report(1).dialled_neighbours = {3};
  run_for(3s);
  const json link = describe_view()["region_links"].at(0);
  ASSERT_EQ(link["usable"], false);
  EXPECT_EQ(link["was_usable"], true);
  const json trunks = describe_view()["links"];
  EXPECT_EQ(std::ranges::count_if(trunks, [](const json& trunk) { return trunk["usable"] == false; }), 2);
}

TEST_F(MeshViewTest, DialledTrunkThatNeverWorkedIsNoCut) {
  for (const RelayId relay : {1, 2, 3, 4}) mesh_.get_report(relay).links.resize(1);
  mesh_.get_report(1).dialled_neighbours = {3};
  run_for(3s);
  const json view = describe_view();
  EXPECT_EQ(view["region_links"].at(0)["was_usable"], false);
  EXPECT_EQ(view["links"].size(), 4);
}

TEST_F(MeshViewTest, HistoryForgetsRemovedRelaysAndRegions) {
  MeshSnapshot snapshot = take_mesh_snapshot(*service_, now_);
  EXPECT_TRUE(history_.record_snapshot(snapshot));
  EXPECT_FALSE(history_.remove_absent_members(snapshot));
  snapshot.relays.erase(3);
  EXPECT_TRUE(history_.remove_absent_members(snapshot));
  EXPECT_FALSE(history_.record_snapshot(snapshot));
  EXPECT_EQ(history_.to_json()["trunks"].size(), 6);
  EXPECT_THAT(history_.to_json()["region_links"].dump(), HasSubstr(R"(["a","b"])"));
  snapshot.relays.erase(4);
  EXPECT_TRUE(history_.remove_absent_members(snapshot));
  EXPECT_EQ(history_.to_json()["region_links"].dump(), R"([["a","a"]])");
}

TEST_F(MeshViewTest, LossOfALinkWithoutAudioIsShownWithItsWindow) {
  mesh_.modify_trunks("a", "b", [](LinkMeasurement& link) {
    link.loss_fraction = 0.15;
    link.displayed_loss_fraction = 0.04;
  });
  run_for(1s);
  for (const char* key : {"region_links", "links"}) {
    std::ostringstream output;
    print_link_table(output, describe_view()[key]);
    EXPECT_THAT(output.str(), testing::AllOf(HasSubstr(" 4.0 (10 s mean)"), testing::Not(HasSubstr(" 15.0")))) << key;
  }
}

TEST_F(MeshViewTest, CallerMayBeAttachedToARelayWithoutACurrentReport) {
  EXPECT_THAT(describe_diagnostics({{"primary", false}})["findings"].dump(),
              HasSubstr("1 of the 2 callers are attached"));
  silent_relays_ = {2};
  run_for(3s);
  const json findings = describe_diagnostics({{"primary", false}})["findings"];
  ASSERT_EQ(findings.size(), 1);
  EXPECT_THAT(findings.dump(), HasSubstr("is unknown, because there is no current report of a-1"));
}

TEST_F(MeshViewTest, LinksAndRoutesNameARelayWithoutACurrentReport) {
  silent_relays_ = {2};
  run_for(3s);
  const HttpServer node(
      {.address = {*IpAddress::parse_text("127.0.0.1"), 0}},
      add_server_proof("", [body = describe_view().dump()](const HttpRequest&, const HttpResponder& respond) {
        respond({.body = body});
      }));
  ControlClient client({{"http://" + node.get_local_address().to_string()}});
  EXPECT_THAT(fetch_links_view(client, {})["problems"].dump(), HasSubstr("a-1"));
  EXPECT_THAT(fetch_routes_view(client, {})["problems"].dump(), HasSubstr("a-1"));
}

TEST_F(MeshViewTest, FaultyClockIsAProblemAndAnImpreciseOneOnlyBesideDegradedCallers) {
  const auto list_problems = [&](ClockCondition condition, uint32_t degraded_caller_count) {
    mesh_.get_report(1).clock_condition = condition;
    mesh_.get_report(1).degraded_caller_count = degraded_caller_count;
    run_for(1s);
    json view = describe_view();
    view["control_nodes"] = json::array();
    return json(list_mesh_problems(view)).dump();
  };
  EXPECT_THAT(list_problems(ClockCondition::kContradicted, 0), HasSubstr("Relay a-0 has a wall clock that"));
  EXPECT_THAT(list_problems(ClockCondition::kWrongRate, 0), HasSubstr("Relay a-0 has a monotonic clock that"));
  EXPECT_THAT(list_problems(ClockCondition::kImprecise, 1), HasSubstr("Relay a-0 has no precise clock"));
  EXPECT_THAT(list_problems(ClockCondition::kImprecise, 0), testing::Not(HasSubstr("clock")));
  EXPECT_THAT(list_problems(ClockCondition::kUnconfirmed, 1), HasSubstr("Relay a-0 has a clock that its trunks"));
  EXPECT_THAT(list_problems(ClockCondition::kUnconfirmed, 0), testing::Not(HasSubstr("clock")));
}

TEST_F(MeshViewTest, SilentCallersAreAProblem) {
  mesh_.get_report(1).silent_caller_count = 2;
  run_for(1s);
  json view = describe_view();
  view["control_nodes"] = json::array();
  EXPECT_THAT(list_mesh_problems(view), testing::Contains(HasSubstr("Relay a-0 has 2 silent callers")));
}

TEST_F(MeshViewTest, CallersAreUnknownUntilEveryRelayHasAnswered) {
  const CallRecord record = execute_request(make_put("one")).record;
  CallInspector inspector;
  const auto list_findings = [&] {
    const MeshSnapshot snapshot = take_mesh_snapshot(*service_, now_);
    const InspectionResult result = inspector.inspect_call(now_, record.call_id);
    return describe_call_diagnostics(snapshot, record, {}, result.callers, now_,
                                     count_other_reporting_relays(snapshot, result.answering_relays))["findings"]
        .dump();
  };
  for (const RelayId relay : {1, 2, 3, 4}) {
    EXPECT_THAT(list_findings(), HasSubstr("2 of the 2 callers is unknown"));
    inspector.exchange_with_relay(now_, {.contact = {relay}, .call_descriptions = {{record.call_id, "[]"}}});
    // Further calls do not displace a running inspection.
    for (CallId call_id = 1; call_id <= kMaxInspectedCallCount; ++call_id) inspector.inspect_call(now_, call_id);
  }
  EXPECT_THAT(list_findings(), HasSubstr("0 of the 2 callers are attached"));
}

TEST_F(MeshViewTest, ProblemsNameALossyLinkAndPutCausesFirst) {
  mesh_.get_report(1).degraded_caller_count = 3;
  mesh_.set_running(4, false);
  mesh_.modify_trunks("a", "b", [](LinkMeasurement& link) { link.loss_fraction = 0.3; });
  mesh_.modify_trunks("b", "a", [](LinkMeasurement& link) { link.loss_fraction = 0.05; });
  run_for(3s);
  json view = describe_view();
  view["control_nodes"] = {{{"name", "c"}, {"state", "serving"}, {"problem", nullptr}, {"is_leader", true}}};
  EXPECT_THAT(list_mesh_problems(view),
              testing::ElementsAre("Relay b-1 is down.", HasSubstr("The link from a to b loses 30"),
                                   "Relay a-0 has 3 degraded callers."));
}

class MeshProblemTest : public MeshViewTest {
 protected:
  std::vector<std::string> list_problems() {
    run_for(3s);
    json view = describe_view();
    view["control_nodes"] = {{{"name", "c"}, {"state", "serving"}, {"problem", nullptr}, {"is_leader", true}}};
    return list_mesh_problems(view);
  }
};

TEST_F(MeshProblemTest, CutLinkWithADetourIsAProblemUnlessItIsDrained) {
  mesh_.add_region("c", 1);
  for (const char* region : {"a", "b"}) mesh_.link_regions(region, "c", 30ms);
  mesh_.get_report(1).linked_regions = {"b"};
  ASSERT_THAT(list_problems(), testing::IsEmpty());
  for (const auto& [from, to] : {std::pair("a", "b"), {"b", "a"}})
    mesh_.modify_trunks(from, to, [](LinkMeasurement& link) { link.usable = false; });
  EXPECT_THAT(list_problems(), testing::ElementsAre("The link between a and b is down."));
  service_->change_policy({{{PolicyScope::kLink, "a", "b"}, true}}, [](const auto&) {});
  EXPECT_THAT(list_problems(), testing::IsEmpty());
  EXPECT_EQ(describe_view()["policy_rules"][0]["link"], json({"a", "b"}));
}

TEST_F(MeshProblemTest, LossyLinkThatCallsHaveLeftIsAProblemUntilItsLossEnds) {
  for (const double loss_fraction : {0.15, 0.0}) {
    mesh_.modify_trunks("a", "b", [&](LinkMeasurement& link) {
      link.loss_fraction = 0.15;
      link.displayed_loss_fraction = loss_fraction;
    });
    EXPECT_THAT(list_problems(), testing::SizeIs(loss_fraction > 0));
  }
}

TEST_F(MeshProblemTest, SheddingLinkIsAProblem) {
  mesh_.modify_trunks("a", "b", [](LinkMeasurement& link) { link.priority_limit = make_priority(Layer::kVideo0, 0); });
  EXPECT_THAT(list_problems(), testing::ElementsAre("The link from a to b is full, and sheds video0."));
}

TEST_F(MeshProblemTest, RegionThatItsCpuLimitsShowsThatCapacityAndIsAProblemWhenFull) {
  for (RelayId relay = 1; relay <= 4; ++relay) mesh_.get_report(relay).cpu_capacity = 100'000;
  ASSERT_THAT(list_problems(), testing::IsEmpty());
  const size_t call_count = offer_calls(1000).size();
  ASSERT_LT(call_count, 1000);
  EXPECT_THAT(list_problems(), testing::ElementsAre(HasSubstr("Region a is full"), HasSubstr("Region b is full")));
  EXPECT_EQ(describe_view()["relays"][0]["capacity_callers"], call_count / 2);
}

TEST_F(MeshProblemTest, ExpiringCertificateOfTurnIsAProblem) {
  mesh_.get_report(1).inventory = {.key_ids = {1}, .turn_certificate_expiry_s = std::time(nullptr) + 100'000UL};
  EXPECT_THAT(list_problems(), testing::ElementsAre("The certificate for TURN over TLS of a-0 expires within 2 days."));
  mesh_.get_report(1).inventory.turn_certificate_expiry_s += 20 * 86'400UL;
  EXPECT_THAT(list_problems(), testing::IsEmpty());
}

TEST_F(MeshViewTest, LossOfALinkWhoseTrunksHaveTooFewSamplesIsUnknown) {
  mesh_.modify_trunks("a", "b", [](LinkMeasurement& link) { link.is_loss_unknown = true; });
  mesh_.get_report(3).links.back().is_loss_unknown = true;
  run_for(1s);
  const json links = describe_view()["region_links"];
  EXPECT_EQ(links[0]["is_loss_known"], false);
  EXPECT_EQ(links[1]["is_loss_known"], true);
}

// K756
TEST_F(MeshViewTest, LinkThatWasDownIsAProblemUntilItsLossIsKnown) {
  const auto list_problems = [&](bool is_usable, bool is_loss_unknown) {
    mesh_.modify_trunks("a", "b", [&](LinkMeasurement& link) {
      link.usable = is_usable;
      link.is_loss_unknown = is_loss_unknown;
    });
    for (const RelayId relay : {1, 2})
      mesh_.get_report(relay).former_neighbours =
          is_usable ? std::vector<FormerNeighbour>() : std::vector<FormerNeighbour>{{3}, {4}};
    run_for(2s);
    return list_problems_of_view();
  };
  EXPECT_THAT(list_problems(true, true), testing::IsEmpty());
  list_problems(false, false);
  EXPECT_THAT(list_problems(true, true), testing::ElementsAre(HasSubstr("from a to b has just been down")));
  EXPECT_THAT(list_problems(true, false), testing::IsEmpty());
}

// K690
TEST_F(MeshViewTest, RestartedRelayGetsItsEarlierSuspectsOnceItHasTrunks) {
  LoadReport& report = mesh_.get_report(1);
  const auto take_suspects = [&] { return service_->receive_load_report(now_, report).value().suspect_groups; };
  report.suspect_groups = {{3}};
  run_for(10s);
  EXPECT_THAT(take_suspects(), testing::IsEmpty());
  report.suspect_groups = {};
  for (int count = 0; count < 2; ++count) {
    ++report.incarnation;
    EXPECT_THAT(take_suspects(), testing::IsEmpty());
    run_for(4s);
  }
  now_ += 2s;
  EXPECT_THAT(take_suspects(), testing::ElementsAre(Route{3}));
  EXPECT_THAT(take_suspects(), testing::IsEmpty());
}

// K1167
TEST_F(MeshViewTest, ReservedLinkAndFullLedgerAreProblemsWhileTheyRefuseCalls) {
  config_.links = {{.regions = {"a", "b"}, .capacity = DataRate::from_kbit_s(1000)}};
  config_.max_calls = 9;
  start_leader();
  ASSERT_EQ(offer_calls(7).size(), 7);
  run_for(1s);
  EXPECT_THAT(list_problems_of_view(), testing::IsEmpty());
  EXPECT_EQ(describe_view()["region_links"][0]["capacity_kbit_s"], 1000);
  ASSERT_EQ(offer_calls(2).size(), 1);
  ASSERT_EQ(offer_calls(2, "a", "a").size(), 1);
  run_for(1s);
  EXPECT_THAT(list_problems_of_view(),
              testing::ElementsAre(HasSubstr("max_calls"), HasSubstr("from a to b is reserved"),
                                   HasSubstr("from b to a is reserved")));
  execute_request({CallMethod::kDelete, "call-0"});
  run_for(1s);
  EXPECT_THAT(list_problems_of_view(), testing::IsEmpty());
}

// K1168
TEST_F(MeshViewTest, DiagnosticsHaveNoFiguresForTheLinkOfATurnClient) {
  const json figures{{"access_round_trip_ms", 20}, {"downlink_loss_percent", 0}};
  EXPECT_EQ(describe_diagnostics(figures)["callers"][0]["access_round_trip_ms"], 20);
  CallRequest request = make_put("turn");
  request.participants[0].turn_audio_types.emplace();
  const json call = describe_diagnostics(figures, request);
  for (const auto& figure : figures.items()) EXPECT_EQ(call["callers"][0].at(figure.key()), nullptr);
  EXPECT_THAT(call["findings"], testing::IsEmpty());
}

// K756
TEST_F(MeshViewTest, CallerWithoutARouteShowsOnlyOneThatEndsAtItsPeersPrimary) {
  const auto get_route = [&](const json& route) {
    return describe_diagnostics({{"reason", "no_route"}, {"route", route}})["callers"][0]["route"];
  };
  EXPECT_EQ(get_route({2, 4}), json({"a-1", "b-1"}));
  EXPECT_EQ(get_route({2, 1}), json::array());
  EXPECT_EQ(get_route(json::array({2})), json::array());
}

TEST(MeshViewQueueTest, WaitingRequestsShareOneViewAndTheExcessIsRefusedAtOnce) {
  std::promise<void> release;
  std::promise<void> completion;
  std::map<int, size_t> response_counts;
  int view_count = 0;
  WorkerPool workers(1);
  MeshViewQueue queue(workers, [&] { return json(++view_count); });
  workers.post_task([&] { release.get_future().wait(); });
  for (size_t index = 0; index < MeshViewQueue::kMaxWaitingCount + 3; ++index)
    queue.add_request([&](const HttpResponse& response) { ++response_counts[response.status]; });
  EXPECT_THAT(response_counts, testing::ElementsAre(testing::Pair(503, 3)));
  workers.post_task([&] { completion.set_value(); });
  release.set_value();
  completion.get_future().wait();
  workers.stop_threads();
  EXPECT_EQ(response_counts[200], MeshViewQueue::kMaxWaitingCount);
  EXPECT_EQ(view_count, 1);
}

TEST(TextTableTest, CellKeepsQuotesAndEscapesControlCharacters) {
  EXPECT_EQ(format_cell("the relay's \"key\" \\' \x1b"), "the relay's \"key\" \\\\' \\x1b");
}

}  // namespace
}  // namespace wovenline
