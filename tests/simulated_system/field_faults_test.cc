// Faults that users of similar systems have reported, and that need the whole system on virtual time.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <malloc.h>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/simulation.h"

namespace wovenline {
namespace {

// Regions a and b are 30 ms apart, and 50 ms through c.
Scenario make_scenario(const std::string& text, int relay_count = 2) {
  return parse_scenario(fmt::format(R"(
regions = [{{ name = "a", relays = {0} }}, {{ name = "b", relays = {0} }}, {{ name = "c", relays = {0} }}]
links = [{{ between = ["a", "b"], delay_ms = 30 }}, {{ between = ["a", "c"], delay_ms = 25 }},
         {{ between = ["c", "b"], delay_ms = 25 }}]
{1})",
                                    relay_count, text),
                        "test.toml");
}

const std::string kCalls = R"(calls = [{ name = "main", count = 4, from = "a", to = "b", video_kbit_s = [300, 500] }]
)";

double get_field(const Json& report, const std::string& pointer) { return report.at(Json::json_pointer(pointer)); }

// An application that stops, mutes or pauses starves its own call, so those tests leave silent_starvation out.
void expect_valid_deliveries(const Json& report) {
  for (const char* kind : {"duplicate", "corrupted", "cross_call", "late", "over_six_relays", "loop"}) {
    EXPECT_EQ(report["violations"][kind], 0) << kind;
  }
}

void expect_uninterrupted_audio(const Json& report) {
  EXPECT_EQ(report["exit_status"], 0) << report["violations"];
  EXPECT_EQ(get_field(report, "/audio/on_time_percent"), 100) << report["worst_flows"];
}

void set_stopped_during(Simulation& simulation, CallerIndex caller, Duration start_time, Duration end_time) {
  simulation.schedule_caller_action(caller, start_time, [](SimulatedCaller& node) { node.set_stopped(true); });
  simulation.schedule_caller_action(caller, end_time, [](SimulatedCaller& node) { node.set_stopped(false); });
}

void set_keys_at(Simulation& simulation, RelayIndex relay, Duration time, const MeshKeys& keys) {
  simulation.schedule_relay_action(relay, time, [keys](SimulatedRelay& node) { node.get_relay()->set_keys(keys); });
}

TEST(FieldFaults, AudioResumesOnTimeAfterThreeMutedHoursWithDriftingClocks) {
  Simulation simulation(make_scenario(R"(duration_s = 10820
mesh = { relay_clock_drift_ppm = 50 }
calls = [{ name = "main", count = 1, from = "a", to = "b" }]
windows = [{ name = "resumed", from_s = 10805, until_s = 10820 }])",
                                      1),
                        1);
  for (const CallerIndex caller : {0, 1}) {
    simulation.schedule_caller_action(caller, 5s, [](SimulatedCaller& node) { node.set_muted(true); });
    simulation.schedule_caller_action(caller, 10805s, [](SimulatedCaller& node) { node.set_muted(false); });
  }
  const Json report = simulation.finish_run();
  expect_valid_deliveries(report);
  EXPECT_EQ(report["violations"]["lost_admission"], 0);
  EXPECT_EQ(get_field(report, "/windows/resumed/audio/on_time_percent"), 100);
}

TEST(FieldFaults, ClockStepsOfAnHourCauseNoGapAndNoLateDelivery) {
  expect_uninterrupted_audio(Simulation(make_scenario(kCalls + R"(duration_s = 40
events = [{ at_s = 2, until_s = 12, action = "step_clock", target = "a", offset_ms = 3600000 },
          { at_s = 8, until_s = 20, action = "step_clock", target = "b-0", offset_ms = -3600000 },
          { at_s = 22, action = "step_clock", target = "b", offset_ms = -3600000 }])"),
                                        1)
                                 .finish_run());
}

TEST(FieldFaults, RelayThatStartsWithAWrongClockDeliversNothingLate) {
  const Json report = Simulation(make_scenario(kCalls + R"(duration_s = 30
events = [{ at_s = 1, action = "step_clock", target = "b-0", offset_ms = -300 },
          { at_s = 2, until_s = 3, action = "kill", target = "b-0" },
          { at_s = 10, action = "kill", target = "b-1" },
          { at_s = 15, until_s = 20, action = "brownout", region = "a", delay_ms = 420 }]
windows = [{ name = "outvoted", from_s = 11, until_s = 14 }])"),
                                 1)
                          .finish_run();
  EXPECT_EQ(report["exit_status"], 0) << report["violations"];
  EXPECT_EQ(get_field(report, "/windows/outvoted/audio/on_time_percent"), 100);
}

TEST(FieldFaults, MediaContinuesWhenLargeDatagramsVanish) {
  for (const std::string event : {R"(action = "brownout", region = "a")", R"(action = "set_access", group = "main")"}) {
    const std::string text = fmt::format(R"({}duration_s = 20
events = [{{ at_s = 3, mtu = 1124, {} }}]
windows = [{{ name = "adapted", from_s = 8, until_s = 20 }}])",
                                         kCalls, event);
    const Json report = Simulation(make_scenario(text), 1).finish_run();
    EXPECT_EQ(report["exit_status"], 0) << event;
    EXPECT_GE(get_field(report, "/audio/min_flow_on_time_percent"), 98) << event;
    EXPECT_GE(get_field(report, "/windows/adapted/video1/on_time_percent"), 98) << event;
  }
}

class KeyRotation : public testing::TestWithParam<Duration> {};

// Every relay first accepts the new key, then uses it, then retires the old one. The parameter staggers the relays.
TEST_P(KeyRotation, CausesNoGap) {
  Simulation simulation(make_scenario(kCalls + "duration_s = 40"), 1);
  const MeshKey old_key = simulation.get_control().get_keys().get_active_key();
  const MeshKey new_key{.id = 2, .secret = {42}};
  Duration time = 2s;
  for (const MeshKeys& keys : {MeshKeys{{old_key, new_key}}, MeshKeys{{new_key, old_key}}, MeshKeys{{new_key}}}) {
    simulation.run_until(time);
    simulation.get_control().set_keys(keys);
    for (RelayIndex relay = 0; relay < 6; ++relay) set_keys_at(simulation, relay, time + relay * GetParam(), keys);
    time += 10s;
  }
  expect_uninterrupted_audio(simulation.finish_run());
}

INSTANTIATE_TEST_SUITE_P(AtOnceAndStaggered, KeyRotation, testing::Values(0s, 1s));

TEST(FieldFaults, TicketOfARetiredKeyIsRefused) {
  Simulation simulation(make_scenario(kCalls + "duration_s = 10"), 1);
  set_stopped_during(simulation, 0, -10s, 2s);
  for (RelayIndex relay = 0; relay < 6; ++relay) set_keys_at(simulation, relay, 1s, {{{.id = 2, .secret = {42}}}});
  simulation.run_until(8s);
  EXPECT_EQ(simulation.get_caller(0).get_client()->get_status(), CallStatus::kUnreachable);
  EXPECT_THAT(simulation.get_record().callers[1].arrivals[0], testing::IsEmpty());
}

// The heap also holds the lab's record of each call, so the test measures what the exit of all relays frees.
TEST(FieldFaults, RelayMemoryStaysFlatUnderChurn) {
  const auto measure_relay_memory = [](Duration time) {
    Simulation simulation(make_scenario(R"(duration_s = 1001
calls = [{ name = "churn", count = 20, from = "a", to = "b", mean_duration_s = 0.2 }])"),
                          1);
    simulation.run_until(time);
    const Event kill{.action = EventAction::kKill};
    for (RelayIndex relay = 0; relay < 6; ++relay) {
      simulation.schedule_relay_action(relay, time, [&](SimulatedRelay& node) { node.apply_event(kill, false); });
    }
    const auto get_heap_size = [] { return static_cast<double>(mallinfo2().uordblks + mallinfo2().hblkhd); };
    const double heap_size = get_heap_size();
    simulation.run_until(time + 1us);
    return heap_size - get_heap_size();
  };
  // 25,000 calls, then 100,000.
  const double early_size = measure_relay_memory(250s);
  EXPECT_GT(early_size, 0);
  EXPECT_LT(measure_relay_memory(1000s), 1.25 * early_size);
}

TEST(FieldFaults, PausedReceiverGetsNothingLateAndResumes) {
  Simulation simulation(
      make_scenario(kCalls + "duration_s = 40\nwindows = [{ name = \"resumed\", from_s = 31, until_s = 40 }]"), 1);
  const std::array<Duration, 4> pause_durations{300ms, 450ms, 3s, 25s};
  for (size_t call = 0; call < pause_durations.size(); ++call) {
    simulation.schedule_caller_action(2 * call, 30s - pause_durations[call], &SimulatedCaller::pause_process);
    simulation.schedule_caller_action(2 * call, 30s, &SimulatedCaller::resume_process);
  }
  const Json report = simulation.finish_run();
  expect_valid_deliveries(report);
  EXPECT_LT(get_field(report, "/audio/on_time_percent"), 95);
  EXPECT_EQ(get_field(report, "/windows/resumed/audio/on_time_percent"), 100);
}

TEST(FieldFaults, RestartedSenderAndReceiverCauseNoDuplicate) {
  Simulation simulation(make_scenario(kCalls + R"(duration_s = 20
link_defaults = { duplicate_percent = 20, reorder_percent = 20, loss_percent = 5 }
windows = [{ name = "restarted", from_s = 11, until_s = 20 }])"),
                        1);
  for (Duration time = 2s; time <= 10s; time += 500ms) set_stopped_during(simulation, 0, time, time);
  set_stopped_during(simulation, 2, 4s, 10s);
  set_stopped_during(simulation, 4, 10s, 10s);
  set_stopped_during(simulation, 5, 10s, 10s);
  const Json report = simulation.finish_run();
  expect_valid_deliveries(report);
  EXPECT_GE(get_field(report, "/windows/restarted/audio/min_flow_on_time_percent"), 99.5);
}

// Region b has more relays than a ticket names for a caller, and all of those die before the first caller joins.
TEST(FieldFaults, LateJoinerFindsAPeerThatHasMovedWithoutControlNodes) {
  Simulation simulation(make_scenario(R"(duration_s = 40
calls = [{ name = "main", count = 1, from = "a", to = "b" }]
events = [{ at_s = 0, until_s = 39, action = "kill", target = "control-0" },
          { at_s = 0, until_s = 39, action = "kill", target = "control-1" }]
windows = [{ name = "joined", from_s = 26, until_s = 40 }])",
                                      8),
                        1);
  set_stopped_during(simulation, 0, -10s, 25s);
  const Event kill{.action = EventAction::kKill};
  for (Duration time = 1s; time < 20s; time += 4s) {
    simulation.run_until(time);
    const RelayId primary = simulation.get_caller(1).get_client()->get_statistics().primary_relay;
    ASSERT_NE(primary, kNoRelay);
    simulation.schedule_relay_action(to_relay_index(primary), time,
                                     [&](SimulatedRelay& node) { node.apply_event(kill, false); });
  }
  const Json report = simulation.finish_run();
  expect_valid_deliveries(report);
  EXPECT_EQ(get_field(report, "/windows/joined/audio/on_time_percent"), 100);
}

TEST(FieldFaults, AudioLeavesARelayThatAcknowledgesButDoesNotForward) {
  const std::string cut = R"({ at_s = 0, action = "cut_link", between = ["a", "b"] })";
  for (const std::string target : {"a-0", "c-0", "c-1", "b-1"}) {
    const std::string text = fmt::format(R"({}duration_s = 15
events = [{}, {{ at_s = 6, action = "black_hole", target = "{}" }}])",
                                         kCalls, cut, target);
    const Json report = Simulation(make_scenario(text), 1).finish_run();
    EXPECT_EQ(report["exit_status"], 0) << target;
    EXPECT_LE(get_field(report, "/audio/max_gap_ms"), 1000) << target;
  }
}

TEST(FieldFaults, ResumedRelayDoesNotTakeItsPauseForARoundTrip) {
  Simulation simulation(make_scenario(kCalls + R"(duration_s = 10
events = [{ at_s = 1, until_s = 6, action = "pause", target = "a" }, { at_s = 3, action = "kill", target = "b" }])"),
                        1);
  simulation.run_until(8s);
  for (const LinkMeasurement& link : simulation.get_relay(0).get_relay()->get_status().links) {
    EXPECT_LT(link.round_trip_time, 100ms) << link.neighbour;
  }
}

// The only relay that a caller of b keeps outside its region is in c, which has no other link.
TEST(FieldFaults, CallerFindsAnotherRelayWhenItsStandbyIsCutOffFromThePeer) {
  const Scenario scenario = parse_scenario(kCalls + R"(duration_s = 12
regions = [{ name = "a", relays = 2 }, { name = "b", relays = 2 }, { name = "c", relays = 2 }]
links = [{ between = ["a", "b"], delay_ms = 30 }, { between = ["b", "c"], delay_ms = 10 }]
events = [{ at_s = 3, action = "kill", target = "b" }])",
                                           "test.toml");
  EXPECT_LE(get_field(Simulation(scenario, 1).finish_run(), "/audio/max_gap_ms"), 1000);
}

TEST(FieldFaults, CallRecoversAfterItsAccessLinksWereTooSlow) {
  const Json report = Simulation(make_scenario(kCalls + R"(duration_s = 20
events = [{ at_s = 2, until_s = 8, action = "set_access", group = "main", delay_ms = 320 }]
windows = [{ name = "recovered", from_s = 13, until_s = 20 }])"),
                                 1)
                          .finish_run();
  EXPECT_EQ(report["exit_status"], 0);
  EXPECT_EQ(get_field(report, "/windows/recovered/audio/on_time_percent"), 100);
}

TEST(FieldFaults, DrainMovesCallsWithoutLossAndEndsByItsTimeout) {
  Simulation simulation(make_scenario(kCalls + R"(duration_s = 20
events = [{ at_s = 2, action = "drain", target = "a-0" }, { at_s = 3, action = "drain", target = "b" }])"),
                        1);
  simulation.run_until(4s + RelayConfig{}.drain_timeout);
  for (const RelayIndex relay : {0, 2, 3}) EXPECT_EQ(simulation.get_relay(relay).get_relay(), nullptr);
  expect_uninterrupted_audio(simulation.finish_run());
}

}  // namespace
}  // namespace wovenline
