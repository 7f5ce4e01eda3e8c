// The checker fails a run for each kind of breach, and for nothing else.
#include <gtest/gtest.h>

#include "checker/scripted_run.h"

namespace wovenline {
namespace {

// An empty expected_name means that the run passes.
void expect_only_violation(const Json& report, const std::string& expected_name) {
  for (const auto& violation : report["violations"].items()) {
    EXPECT_EQ(violation.value(), violation.key() == expected_name ? 1 : 0) << violation.key();
  }
  EXPECT_TRUE(expected_name.empty() || report["violations"].contains(expected_name));
  EXPECT_EQ(report["exit_status"], expected_name.empty() ? 0 : 1);
}

Json play_with_one_changed_packet(const std::function<void(ScriptedPacket&)>& change) {
  return ScriptedRun().play_media([&](ScriptedPacket& packet) {
    if (packet.is_audio_of_first_flow(1s, 1020ms)) change(packet);
  });
}

TEST(ViolationTest, FaultlessRunPasses) { expect_only_violation(ScriptedRun().play_media(), ""); }

TEST(ViolationTest, DetectsDuplicate) {
  expect_only_violation(play_with_one_changed_packet([](auto& packet) { packet.copy_count = 2; }), "duplicate");
}

TEST(ViolationTest, DetectsFlippedBit) {
  expect_only_violation(play_with_one_changed_packet([](auto& packet) { packet.payload[99] ^= 4; }), "corrupted");
}

TEST(ViolationTest, DetectsTruncation) {
  expect_only_violation(play_with_one_changed_packet([](auto& packet) { packet.payload.pop_back(); }), "corrupted");
}

TEST(ViolationTest, DetectsWrongLayer) {
  expect_only_violation(play_with_one_changed_packet([](auto& packet) { packet.layer = Layer::kVideo0; }), "corrupted");
}

TEST(ViolationTest, DetectsPacketThatWasNeverSent) {
  const auto replace_payload = [](auto& packet) { fill_payload(1, {0, Layer::kAudio, 5000}, packet.payload); };
  expect_only_violation(play_with_one_changed_packet(replace_payload), "corrupted");
}

TEST(ViolationTest, DetectsPacketOfAnotherCall) {
  expect_only_violation(play_with_one_changed_packet([](auto& packet) { packet.receiver_index = 3; }), "cross_call");
}

TEST(ViolationTest, DetectsPacketReturnedToItsSender) {
  expect_only_violation(play_with_one_changed_packet([](auto& packet) { packet.receiver_index = 0; }), "cross_call");
}

TEST(ViolationTest, DetectsDeliveryOneMicrosecondAfterTheDeadline) {
  expect_only_violation(play_with_one_changed_packet([](auto& packet) { packet.latency = 400ms; }), "");
  const Json report = play_with_one_changed_packet([](auto& packet) { packet.latency = 400ms + 1us; });
  expect_only_violation(report, "late");
  EXPECT_EQ(report["audio"]["delivered"], report["audio"]["offered"]);
  EXPECT_LT(report["audio"]["on_time_percent"], 100);
}

TEST(ViolationTest, DetectsBreachDuringTheWarmUp) {
  const auto delay_packet = [](ScriptedPacket& packet) {
    if (packet.is_audio_of_first_flow(-3s, -2980ms)) packet.latency = 1s;
  };
  expect_only_violation(ScriptedRun().play_media(delay_packet), "late");
}

TEST(ViolationTest, DetectsLoop) {
  expect_only_violation(play_with_one_changed_packet([](auto& packet) { packet.route = {1, 2, 1, 5}; }), "loop");
}

TEST(ViolationTest, DetectsSevenRelays) {
  expect_only_violation(play_with_one_changed_packet([](auto& packet) { packet.route = {1, 2, 3, 4, 5, 6}; }), "");
  expect_only_violation(play_with_one_changed_packet([](auto& packet) { packet.route = {1, 2, 3, 4, 5, 6, 7}; }),
                        "over_six_relays");
}

TEST(ViolationTest, DetectsRouteThatTheNetworkDidNotCarry) {
  for (const std::vector<RelayId>& route : std::vector<std::vector<RelayId>>{{1, 6}, {1, 99}, {0}, {}}) {
    ScriptedRun run;
    WireCounters wire(run.scenario);
    wire.record_relay_datagram(1s, 0, 4, 100);
    run.results.wire = &wire;
    const auto change_route = [&](ScriptedPacket& packet) {
      if (packet.is_audio_of_first_flow(1s, 1020ms)) packet.route = route;
    };
    expect_only_violation(run.play_media(change_route), "unverified_route");
  }
}

TEST(ViolationTest, DetectsLostAdmission) {
  ScriptedRun run;
  run.results.record.calls[1].check = AdmissionCheck::kLost;
  expect_only_violation(run.play_media(), "lost_admission");
}

TEST(ViolationTest, StarvationStartsAtSixMissedPacketsInAWindow) {
  expect_only_violation(ScriptedRun().play_media(make_audio_outage(6s, 6100ms)), "");
  expect_only_violation(ScriptedRun().play_media(make_audio_outage(6s, 6120ms)), "silent_starvation");
}

TEST(ViolationTest, StarvationIsSilentUnlessTheReceiverIsToldInTime) {
  struct Case {
    CallerIndex notified_caller;
    Duration start_time;
    std::string expected_violation;
  };
  for (const Case& test_case : {Case{1, 6s, ""}, Case{1, 10900ms, ""}, Case{1, 11100ms, "silent_starvation"},
                                Case{1, 3900ms, "silent_starvation"}, Case{0, 6s, "silent_starvation"}}) {
    ScriptedRun run;
    run.set_degraded(test_case.notified_caller, test_case.start_time, test_case.start_time + 1s);
    expect_only_violation(run.play_media(make_audio_outage(6s, 7s)), test_case.expected_violation);
  }
}

TEST(ViolationTest, LateOrLossyToolMakesTheRunInvalid) {
  const auto get_exit_status = [](const ToolHealth& health) {
    ScriptedRun run;
    run.results.emulator_health = health;
    const Json report = run.play_media();
    std::swap(run.results.emulator_health, run.results.record.load_health);
    EXPECT_EQ(build_report(run.scenario, run.plan, run.results)["valid"], report["valid"]);
    return report["exit_status"].get<int>();
  };
  ToolHealth health;
  health.record_lateness(10ms, 99);
  health.record_lateness(50ms);
  EXPECT_EQ(get_exit_status(health), 0);
  health.record_lateness(10100us);
  EXPECT_EQ(get_exit_status(health), 3);
  EXPECT_EQ(get_exit_status({.packet_count = 100'000, .lost_packet_count = 10}), 0);
  EXPECT_EQ(get_exit_status({.packet_count = 100'000, .lost_packet_count = 11}), 3);
}

}  // namespace
}  // namespace wovenline
