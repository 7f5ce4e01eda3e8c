#include "lab/scenario/scenario_parser.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "common/input_error.h"
#include "lab/scenario/rtt_matrix.h"

namespace wovenline {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

const std::filesystem::path kScenarioDirectory = std::filesystem::path(WOVENLINE_SOURCE_DIR) / "scenarios";

// Four lines.
const std::string kBase = R"(duration_s = 10
regions = [{ name = "a", relays = 2 }, { name = "b" }, { name = "c" }]
links = [{ between = ["a", "b"], delay_ms = 30, reverse_delay_ms = 12.5 }]
calls = [{ name = "main", count = 50, from = "a", to = "*", video_kbit_s = [300, 500.5] }]
)";

TEST(ScenarioParser, LoadsEveryBundledScenario) {
  size_t file_count = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(kScenarioDirectory)) {
    if (entry.path().extension() != ".toml") continue;
    EXPECT_FALSE(load_scenario(entry.path()).relays.empty()) << entry.path();
    ++file_count;
  }
  EXPECT_GE(file_count, 23);
}

TEST(ScenarioParser, AppliesDefaults) {
  const Scenario scenario = parse_scenario(kBase, "base.toml");
  EXPECT_EQ(scenario.name, "base");
  EXPECT_EQ(scenario.warmup, 5s);
  EXPECT_EQ(scenario.seed, 1);
  EXPECT_EQ(scenario.control_node_count, 3);
  EXPECT_EQ(scenario.relays[1].name, "a-1");
  EXPECT_EQ(scenario.links[0].forward, LinkConditions{.delay = 30ms});
  EXPECT_EQ(scenario.links[0].reverse, LinkConditions{.delay = 12500us});
  EXPECT_EQ(scenario.groups[0].downlink.delay, 10ms);
  EXPECT_THAT(scenario.groups[0].media.video_kbit_s, ElementsAre(300, 500.5));
  EXPECT_EQ(parse_scenario(kBase, "base.toml", 7).seed, 7);
}

TEST(ScenarioParser, ReadsByteOrderMarkAndCrlfLikeACleanFile) {
  const Scenario scenario = parse_scenario("\xEF\xBB\xBF" + absl::StrReplaceAll(kBase, {{"\n", "\r\n"}}), "base.toml");
  EXPECT_EQ(scenario.duration, 10s);
  EXPECT_EQ(scenario.groups[0].count, 50);
}

TEST(ScenarioParser, LinksOverrideSingleKeysOfTheMatrixAndTheDefaults) {
  const Scenario scenario = parse_scenario(R"(duration_s = 1
mesh = { rtt_matrix = "../region_rtt.csv", region_count = 3, relays_per_region = 2 }
link_defaults = { jitter_ms = 2 }
links = [{ between = ["Brazil South", "Australia East"], loss_percent = 5, reverse_capacity_mbit_s = 8 }])",
                                           kScenarioDirectory / "inline.toml");
  EXPECT_EQ(scenario.relays.size(), 6);
  EXPECT_EQ(scenario.links.size(), 3);
  const LinkConditions expected{
      .delay = 149ms, .jitter = 2ms, .loss_fraction = 0.05, .capacity = DataRate::from_mbit_s(8)};
  EXPECT_EQ(scenario.find_link(0, 2)->forward, expected);
  EXPECT_FALSE(scenario.find_link(0, 2)->reverse.capacity);
}

TEST(ScenarioParser, WildcardTargetSelectsAllRelays) {
  const Scenario scenario =
      parse_scenario(kBase + R"(events = [{ at_s = 1, action = "pause", target = "*" }])", "base.toml");
  EXPECT_THAT(scenario.list_relays(scenario.events.at(0).target), ElementsAre(0, 1, 2, 3));
}

TEST(ScenarioParser, ReadsQuotedAndDottedBoundKeysAlike) {
  const Scenario scenario = parse_scenario(
      kBase + "[expect]\naudio.max_gap_ms = { max = 9 }\n[target]\n\"audio.max_gap_ms\" = { max = 9 }", "base.toml");
  EXPECT_EQ(scenario.expectations.at(0).field, scenario.targets.at(0).field);
  EXPECT_EQ(scenario.expectations.at(0).maximum, 9);
}

TEST(ScenarioParser, ReadsTuning) {
  const Scenario scenario = parse_scenario(kBase + "tuning = { always_best_path = true }", "base.toml");
  EXPECT_TRUE(scenario.path_selection.always_best_path);
  EXPECT_EQ(scenario.tuning_text, "always_best_path = true\n");
}

TEST(ScenarioParser, NamesFileLineAndKeyOfBadInput) {
  const auto make_event = [](const std::string& keys) { return "events = [{ at_s = 1, " + keys + " }]"; };
  const std::vector<std::pair<std::string, std::string>> cases{
      {"warm_up_s = 1", "'warm_up_s': unknown key"},
      {"warmup_s = -1", "'warmup_s': must be from 0"},
      {"warmup_s = nan", "'warmup_s': must be from 0"},
      {"seed = \"1\"", "'seed': must be an integer"},
      {"mesh = { control_regions = [\"x\"] }", "'mesh.control_regions': unknown region 'x'"},
      {"mesh = { region_count = 2 }", "'mesh.region_count': needs rtt_matrix"},
      {"mesh = { rtt_matrix = \"absent.csv\" }", "'mesh.rtt_matrix': "},
      {"link_defaults = { loss_percent = 101 }", "'link_defaults.loss_percent': must be from 0 to 100"},
      {"windows = [{ name = \"w\", from_s = 2, until_s = 1 }]", "'windows.until_s': must be greater than from_s"},
      {"expect = { \"audio.gap\" = { max = 1 } }", "'expect.audio.gap': unknown report field"},
      {"expect = { \"windows.w.audio.offered\" = { max = 1 } }", "'expect.windows.w.audio.offered': unknown window"},
      {"expect = { \"audio.offered\" = { most = 1 } }", "'expect.audio.offered.most': unknown key"},
      {"expect = { \"audio.offered\" = {} }", "'expect.audio.offered': needs min or max"},
      {make_event("action = \"stall\", target = \"*\", percent = 0, stall_ms = 9"), "'events.percent': must be from"},
      {make_event("action = \"limit_cpu\", target = \"*\", load_percent = 0"), "'events.load_percent': must be from"},
      {make_event("action = \"reboot\""), "'events.action': must be one of set_link"},
      {make_event("action = \"kill\", target = \"a-2\""), "'events.target': unknown region, relay or control node"},
      {make_event("action = \"kill\", target = \"a\", loss_percent = 1"), "'events.loss_percent': unknown key"},
      {make_event("action = \"drain\", target = \"control-0\""), "'events.target': must be a relay or a region"},
      {make_event("action = \"cut_link\", between = [\"a\", \"b-0\"]"), "'events.between': 'a' and 'b-0' must be two"},
      {make_event("action = \"set_link\", between = [\"a\", \"c\"], mtu = 99"), "'events.between': there is no link"},
      {make_event("action = \"brownout\", region = \"a\""), "'events.action': brownout needs at least one"},
      {make_event("action = \"partition\", sides = [[\"a\"], [\"a\"]]"), "'events.sides': lists 'a' twice"},
      {make_event("action = \"rebind\", group = \"other\""), "'events.group': unknown call group 'other'"},
  };
  for (const auto& bad_case : cases) {
    EXPECT_THAT([&] { parse_scenario(kBase + bad_case.first, "bad.toml"); },
                ThrowsMessage<InputError>(HasSubstr("bad.toml:5: key " + bad_case.second)));
  }
}

TEST(ScenarioParser, RejectsAmbiguousRegionNames) {
  for (const std::string name : {"a", "a-0", "same", "*", "control", "control-leader", ""}) {
    const std::string text = "duration_s = 1\nregions = [{ name = \"a\" }, { name = \"" + name + "\" }]";
    EXPECT_THAT([&] { parse_scenario(text, "bad.toml"); }, ThrowsMessage<InputError>(HasSubstr("'regions.name'")));
  }
}

TEST(EventFile, HoldsOnlyEvents) {
  const Scenario scenario = parse_scenario(kBase, "base.toml");
  const std::string text = "events = [{ at_s = 99, action = \"step_clock\", target = \"b-0\", offset_ms = -80 }]\n";
  const std::vector<Event> events = parse_event_file(text, "-", scenario);
  EXPECT_EQ(events.at(0).clock_offset, -80ms);
  EXPECT_THAT(scenario.list_relays(events.at(0).target), ElementsAre(2));
  EXPECT_THROW(parse_event_file(text + "duration_s = 1", "-", scenario), InputError);
}

TEST(ScenarioParser, RejectsConditionsThatWouldHaveNoEffect) {
  const std::string group =
      "duration_s = 1\nregions = [{ name = 'a' }]\n[[calls]]\nname = 'main'\ncount = 1\nfrom = 'a'\nto = 'a'\n";
  const std::string event = "[[events]]\nat_s = 0\n";
  const std::vector<std::pair<std::string, std::string>> cases{
      {"access = { capacity_mbit_s = 1, queue_bytes = 9000 }", "needs a trace"},
      {"access = { outages_per_minute = 1 }", "needs trace_model"},
      {"access = { trace_model = 'lte', trace = 'a.up' }", "excludes trace_model"},
      {"access = { trace_model = '5g' }", "must be one of lte, umts"},
      {"second_access = { trace = 'missing.up' }", "missing.up"},
      {"[link_defaults]\ntrace_model = 'lte'", "applies only to access"},
      {event + "action = 'rebind'\ngroup = 'main'\nnetwork = 2", "has no second_access"},
      {event + "action = 'rebind'\ngroup = 'main'\nregion = 'a'", "excludes group"},
      {event + "action = 'stall'\ntarget = 'a'\npercent = 5\nstall_ms = 5\nworker = 1", "events.worker"}};
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { parse_scenario(group + test_case.first, "bad.toml"); },
                ThrowsMessage<InputError>(HasSubstr(test_case.second)));
  }
}

TEST(EventSteps, UndoComesBeforeAStartAtTheSameTime) {
  const std::vector<EventStep> steps = list_event_steps({{.start_time = 2s}, {.start_time = 1s, .end_time = 2s}});
  ASSERT_EQ(steps.size(), 3);
  EXPECT_TRUE(steps[1].is_undo);
  EXPECT_EQ(steps[2].event_index, 0);
}

TEST(CallerSelection, SelectsTheExactCountForEveryGroupSize) {
  for (uint32_t caller_count = 2; caller_count < 300; caller_count += 2) {
    const CallerSelection selection{0, caller_count, caller_count / 3, caller_count * 7919ULL};
    uint32_t selected_count = 0;
    for (uint32_t caller = 0; caller < caller_count; ++caller) selected_count += selection.contains_caller(caller);
    EXPECT_EQ(selected_count, selection.selected_count);
  }
}

TEST(RttMatrix, ReadsASpreadsheetExportWithReorderedColumns) {
  const RttMatrix matrix =
      parse_rtt_matrix("\xEF\xBB\xBFregion,\"b, 2\",a\r\n\r\na, 30 ,0\r\n\"b, 2\",0,41.5\r\n,,\r\n", "rtt.csv");
  EXPECT_THAT(matrix.region_names, ElementsAre("a", "b, 2"));
  EXPECT_THAT(matrix.round_trip_times, ElementsAre(ElementsAre(0ms, 30ms), ElementsAre(41500us, 0ms)));
}

TEST(RttMatrix, AcceptsSemicolonsTabsAndTrailingSeparators) {
  for (const std::string text : {"region;a\na;7.5", "region\ta\na\t7.5", "region,a,\na,7.5,"}) {
    EXPECT_THAT(parse_rtt_matrix(text, "rtt.csv").round_trip_times, ElementsAre(ElementsAre(7500us)));
  }
  EXPECT_THROW(parse_rtt_matrix("region;a\na;7,5", "rtt.csv"), InputError);
}

TEST(RttMatrix, NamesTheLineOfABadRow) {
  for (const std::string row : {"b,1", "b,1,x", "b,-1,0", "c,1,0", "a,0,1"}) {
    EXPECT_THAT([&] { parse_rtt_matrix("region,a,b\na,0,1\n" + row, "rtt.csv"); },
                ThrowsMessage<InputError>(HasSubstr("rtt.csv:3: ")));
  }
}

TEST(ScenarioParser, RejectsCallersThatCannotReachAnyRelay) {
  for (const std::string region : {"island", "*"}) {
    const std::string text = R"(duration_s = 1
regions = [{ name = "a" }, { name = "island", relays = 0 }]
calls = [{ name = "main", count = 1, from = "a", to = ")" +
                             region + "\" }]";
    EXPECT_THAT([&] { parse_scenario(text, "bad.toml"); },
                ThrowsMessage<InputError>(HasSubstr("bad.toml:3: key 'calls.to': region 'island' has no relay")));
  }
}

}  // namespace
}  // namespace wovenline
