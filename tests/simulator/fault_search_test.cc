#include "lab/simulator/search/fault_search.h"

#include <gmock/gmock.h>

#include <set>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/search/path_oracle.h"
#include "lab/simulator/search/proof_oracle.h"
#include "lab/simulator/search/scenario_generator.h"
#include "lab/simulator/simulation.h"
#include "support/expected_failure.h"
#include "support/temporary_directory.h"

namespace wovenline {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;
using testing::Pair;

Scenario make_triangle(const std::string& events) {
  return parse_scenario(R"(duration_s = 20
regions = [{ name = "a" }, { name = "b" }, { name = "c" }]
links = [{ between = ["a", "b"], delay_ms = 30 }, { between = ["a", "c"], delay_ms = 40 }, { between = ["c", "b"], delay_ms = 40 }]
calls = [{ name = "main", count = 1, from = "a", to = "b", video_kbit_s = [100, 100] }]
events = [)" + events + "]",
                        "test.toml");
}

std::vector<std::pair<Duration, Duration>> list_spans(const std::string& events) {
  const Scenario scenario = make_triangle(events);
  const CallPlan plan = make_call_plan(scenario, 1);
  std::vector<std::pair<Duration, Duration>> spans;
  for (const TimeSpan& span : PathOracle(scenario, plan).list_spans_with_path(0, {0.15, 350ms})) {
    spans.emplace_back(span.start, span.end);
  }
  return spans;
}

const std::string kCutDirectLink = R"({ at_s = 2, action = "cut_link", between = ["b", "a"], one_way = true }, )";

// Region b reboots from 1 to 2 s, behind a link of 300 ms from a and 150 ms back.
Duration compute_age_after_reboot(int call_start_s, const std::string& events, bool trusts_rebooted_kernels = true) {
  const Scenario scenario = parse_scenario(R"(duration_s = 20
regions = [{ name = "a", relays = 1 }, { name = "b", relays = 1 }]
links = [{ between = ["a", "b"], delay_ms = 300, reverse_delay_ms = 150 }]
calls = [{ name = "main", count = 1, from = "a", to = "b", start_s = )" +
                                               std::to_string(call_start_s) + R"( }]
events = [{ at_s = 1, until_s = 2, action = "kill", target = "b", disk = "empty" }, )" +
                                               events + "]",
                                           "test.toml");
  return compute_min_provable_age(scenario, make_call_plan(scenario, 1), 0, 10s, trusts_rebooted_kernels);
}

TEST(ProofOracle, UsesKernelsThenHoldoverThenTheRoundTrip) {
  const std::string loss_of_ntp =
      R"({ at_s = 1.5, action = "step_clock", target = "b", offset_ms = 5, kernel_status = "unsynchronized" })";
  // The delay of 320 ms, two access links and two error bounds.
  EXPECT_EQ(compute_age_after_reboot(5, ""), 344ms);
  EXPECT_EQ(compute_age_after_reboot(0, loss_of_ntp), 344ms);
  EXPECT_EQ(compute_age_after_reboot(5, loss_of_ntp), 490ms);
  EXPECT_EQ(compute_age_after_reboot(5, "", /*trusts_rebooted_kernels=*/false), 490ms);
}

TEST(PathOracle, FindsADetourAndARelayOfAnotherRegion) {
  EXPECT_THAT(list_spans(kCutDirectLink), ElementsAre(Pair(0s, 2s), Pair(2s, 20s)));
  EXPECT_THAT(list_spans(R"({ at_s = 2, action = "kill", target = "a" })"), ElementsAre(Pair(0s, 2s), Pair(2s, 20s)));
}

TEST(PathOracle, CountsAReturningPathOnlyAfterTheSettlingTime) {
  EXPECT_THAT(list_spans(kCutDirectLink + R"({ at_s = 1, until_s = 4, action = "black_hole", target = "c-0" })"),
              ElementsAre(Pair(0s, 1s), Pair(1s, 2s), Pair(9s, 20s)));
}

TEST(PathOracle, RejectsPathsThatAreTooSlowLossyOrNarrow) {
  const std::string brownout = kCutDirectLink + R"({ at_s = 2, action = "brownout", region = "c", )";
  for (const char* condition : {"delay_ms = 170", "loss_percent = 16", "capacity_mbit_s = 0.1"}) {
    EXPECT_THAT(list_spans(brownout + condition + " }"), ElementsAre(Pair(0s, 2s)));
  }
}

TEST(ScenarioGenerator, WritesValidScenariosWithEveryAction) {
  std::set<EventAction> actions;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    for (const Event& event :
         parse_scenario(
             generate_scenario(seed, seed % 2 == 1 ? ClockFaultKind::kReported : ClockFaultKind::kNone, seed % 3 == 1),
             "seed.toml")
             .events)
      actions.insert(event.action);
  }
  for (uint64_t seed = 0; seed < 50; ++seed) {
    const std::string text = generate_scenario(seed, ClockFaultKind::kNone, false, true);
    for (const Event& event : parse_scenario(text, "seed.toml").events) actions.insert(event.action);
  }
  EXPECT_EQ(actions.size(), kEventActionNames.size());
}

TEST(PromiseChecks, FindEachBreachThatIsWrittenIntoAHealthyRecord) {
  Simulation simulation(make_triangle(""), 1);
  Json report = simulation.finish_run();
  const auto check_without = [&](Layer layer, size_t packet_count) {
    RunRecord record = simulation.get_record();
    std::fill_n(record.callers[0].arrivals[to_index(layer)].begin() + 400, packet_count, Arrival{});
    return find_broken_promises(simulation.get_scenario(), simulation.get_plan(), record, report);
  };
  const auto has_kind = [](const std::string& kind) { return Field(&BrokenPromise::kind, kind); };
  EXPECT_THAT(check_without(Layer::kAudio, 0), IsEmpty());
  EXPECT_THAT(check_without(Layer::kAudio, 12), ElementsAre(has_kind("audio_share")));
  EXPECT_THAT(check_without(Layer::kAudio, 51), testing::Contains(has_kind("audio_gap")));
  EXPECT_THAT(check_without(Layer::kVideo0, 150), ElementsAre(has_kind("layer_order")));
  report["violations"]["late"] = 1;
  EXPECT_THAT(check_without(Layer::kAudio, 0), ElementsAre(has_kind("late")));
}

// Removes the audio that the second caller sent in span from the record of a run with events.
std::vector<BrokenPromise> check_without_audio(const std::string& events, const TimeSpan& span,
                                               ExcuseCounts* excuses = nullptr) {
  Simulation simulation(make_triangle(events), 1);
  const Json report = simulation.finish_run();
  RunRecord record = simulation.get_record();
  std::vector<Arrival>& arrivals = record.callers[0].arrivals[0];
  for (size_t index = 0; index < arrivals.size(); ++index) {
    if (span.contains_time(Duration{record.callers[1].offered_frames[0].at(index).time_us})) arrivals[index] = {};
  }
  return find_broken_promises(simulation.get_scenario(), simulation.get_plan(), record, report, excuses);
}

TEST(PromiseChecks, UnrelatedEventsHideNeitherAGapNorTheLossBetweenThem) {
  const std::string event = R"({ at_s = 8, until_s = 12, action = "kill", target = "control-follower" })";
  EXPECT_THAT(check_without_audio(event, {7200ms, 8800ms}),
              testing::Contains(Field(&BrokenPromise::kind, "audio_gap")));
  EXPECT_THAT(check_without_audio(event, {10s, 10140ms}), ElementsAre(Field(&BrokenPromise::kind, "audio_share")));
  EXPECT_THAT(check_without_audio(event, {10s, 10080ms}), IsEmpty());
}

TEST(PromiseChecks, ExcuseAGapUnderAPacketLimitOnlyIfTheAudioExceedsIt) {
  const auto check_with_limit = [](const std::string& packet_rate) {
    return check_without_audio(
        R"({ at_s = 2, action = "limit_packets", target = "*", packets_per_second = )" + packet_rate + " }", {9s, 11s});
  };
  EXPECT_THAT(check_with_limit("1000"), testing::Contains(Field(&BrokenPromise::kind, "audio_gap")));
  EXPECT_THAT(check_with_limit("200"), IsEmpty());
}

TEST(PromiseChecks, ExcuseAGapOnATraceOnlyNearItsOutages) {
  const std::string event = R"({ at_s = 0, action = "set_access", group = "main", trace_model = "wifi")";
  EXPECT_THAT(check_without_audio(event + " }", {}), IsEmpty());
  EXPECT_THAT(check_without_audio(event + " }", {1s, 19s}),
              testing::Contains(Field(&BrokenPromise::kind, "audio_gap")));
  ExcuseCounts excuses;
  EXPECT_THAT(check_without_audio(event + ", outages_per_minute = 3 }", {}, &excuses), IsEmpty());
  EXPECT_GT(excuses.pathless_gap_count, 0);
}

// An event that gives both callers an uplink of 2.4 Mbit/s, which stalls for stall_ms in every period_ms.
std::string make_stalling_trace_event(const TemporaryDirectory& directory, int stall_ms, int period_ms) {
  std::string trace;
  for (int time_ms = stall_ms; time_ms <= period_ms; time_ms += 5) trace += std::to_string(time_ms) + "\n";
  return R"({ at_s = 0, action = "set_access", group = "main", trace = ")" +
         directory.write_file("stalls.trace", trace).string() + "\" }";
}

// K1222.
TEST(PromiseChecks, JudgeTheTimeBetweenShortStallsOfATrace) {
  const TemporaryDirectory directory;
  const std::string event = make_stalling_trace_event(directory, 150, 4000);
  EXPECT_THAT(check_without_audio(event, {}), IsEmpty());
  EXPECT_THAT(check_without_audio(event, {6s, 14s}), testing::Contains(Field(&BrokenPromise::kind, "audio_gap")));
}

TEST(PromiseChecks, ExcuseTheSettlingTimeAfterALongOutageOfATrace) {
  const TemporaryDirectory directory;
  EXPECT_THAT(check_without_audio(make_stalling_trace_event(directory, 1200, 6000), {6s, 14s}), IsEmpty());
}

// K1222.
TEST(PromiseChecks, AreExpectedToExcuseATraceThatStallsEverySecond) {
  const TemporaryDirectory directory;
  report_expected_failure(check_without_audio(make_stalling_trace_event(directory, 150, 1000), {6s, 14s}).empty(),
                          "a gap of 8 s is excused on a trace that stalls for 150 ms in every second");
}

TEST(PromiseChecks, CountTheGapsAndWindowsThatTheyExcuse) {
  ExcuseCounts excuses;
  const std::string outage = R"({ at_s = 7, until_s = 9, action = "set_access", group = "main", loss_percent = 100 })";
  EXPECT_THAT(check_without_audio(outage, {}, &excuses), IsEmpty());
  EXPECT_EQ(excuses.pathless_gap_count, 2);
  EXPECT_EQ(excuses.unprovable_gap_count, 0);
  EXPECT_GE(excuses.bad_window_count, 2);
}

// Under the sanitizers, these seeds also take the protocol code through crashes, restarts and damaged datagrams.
class RandomFaults : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomFaults, BreakNoPromise) {
  for (const BrokenPromise& breach : check_scenario(parse_scenario(generate_scenario(GetParam()), "seed.toml"))) {
    ADD_FAILURE() << breach.kind << ": " << breach.details;
  }
}

// A relay that resumes finds that its paths, sessions and samples have all expired, here after a cut that it has just
// seen.
TEST_P(RandomFaults, LongPauseAfterACutCausesNoViolation) {
  const std::string text = generate_scenario(GetParam()) + R"(
[[events]]
at_s = 5
action = "cut_link"
between = ["a", "b"]

[[events]]
at_s = 5.1
until_s = 11.1
action = "pause"
target = ")" + (GetParam() % 2 == 0 ? "a" : "*") +
                           "\"\n";
  const Json report = Simulation(parse_scenario(text, "seed.toml"), 1).finish_run();
  EXPECT_EQ(report.at("passed"), true) << report.at("violations");
}

INSTANTIATE_TEST_SUITE_P(FirstSeeds, RandomFaults, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace wovenline
