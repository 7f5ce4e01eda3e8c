// The fields of the report, against values worked out from their definitions.
#include <gmock/gmock.h>

#include <sstream>

#include "checker/scripted_run.h"
#include "common/input_error.h"
#include "lab/checker/record_codec.h"
#include "runtime/support/files.h"
#include "support/temporary_directory.h"

namespace wovenline {
namespace {

using testing::HasSubstr;
using testing::Not;

std::string format_window(const std::string& name, int start_seconds, int end_seconds) {
  return "[[windows]]\nname = '" + name + "'\nfrom_s = " + std::to_string(start_seconds) +
         "\nuntil_s = " + std::to_string(end_seconds) + "\n";
}

TEST(ReportTest, CountsOnlyMeasuredTimeAndLeavesUnmeasuredFieldsNull) {
  const Json report = ScriptedRun().play_media();
  EXPECT_EQ(report["audio"]["offered"], 4 * 1025);
  EXPECT_EQ(report["audio"]["on_time_percent"], 100);
  EXPECT_EQ(report["audio"]["max_gap_ms"], 20);
  EXPECT_EQ(report["audio"]["latency_p99_ms"], 60);
  EXPECT_EQ(report["calls"]["admission_p99_ms"], 20);
  EXPECT_NEAR(report["calls"]["first_audio_p99_ms"], 70, 10);
  EXPECT_EQ(report["video2"]["offered"], 0);
  EXPECT_TRUE(report["video2"]["on_time_percent"].is_null());
  EXPECT_TRUE(report["groups"]["second"]["video0"]["complete_frame_percent"].is_null());
  EXPECT_TRUE(report["cpu"]["calls_per_core"].is_null());
}

TEST(ReportTest, CallIsWholeOnlyIfBothFlowsAre) {
  const Json report = ScriptedRun(format_window("after", 10, 20) + format_window("short", 15, 18))
                          .play_media(make_audio_outage(6s, 7s));
  EXPECT_EQ(report["audio"]["whole_call_percent"], 50);
  EXPECT_EQ(report["windows"]["after"]["audio"]["whole_call_percent"], 100);
  EXPECT_TRUE(report["windows"]["short"]["audio"]["whole_call_percent"].is_null());
}

TEST(ReportTest, IncompleteKeyFrameLeavesItsPeriodUndecodableAndIsRequestedOnceASecond) {
  ScriptedRun run(
      "[[calls]]\nname = 'third'\ncount = 1\nfrom = 'a'\nto = 'b'\nvideo_kbit_s = [300]\nkey_frames_on_demand = "
      "true\n");
  int request_count = 0;
  const Json report = run.play_media([&](ScriptedPacket& packet) {
    request_count += run.callers[packet.receiver_index].pop_key_frame_request() == Layer::kVideo0;
    const bool starts_key_frame =
        verify_payload(run.plan.seed, packet.payload).value_or(PacketIdentity{}).starts_key_frame;
    if (packet.sender_index == 4 && starts_key_frame && packet.send_time >= 6s && packet.send_time < 9s)
      packet.copy_count = 0;
  });
  const Json& video = report["groups"]["third"]["video0"];
  EXPECT_NEAR(video["complete_frame_percent"], 100.0 * 1229 / 1230, 0.01);
  EXPECT_NEAR(video["decodable_frame_percent"], 100.0 * 1140 / 1230, 0.01);
  EXPECT_EQ(request_count, 3);
}

TEST(ReportTest, OutageShowsInItsGroupAndWindowOnly) {
  const Json report = ScriptedRun(format_window("during", 4, 14) + format_window("short", 15, 18))
                          .play_media(make_audio_outage(6s, 7s));
  EXPECT_EQ(report["audio"]["delivered"], 4 * 1025 - 50);
  EXPECT_EQ(report["audio"]["bad_window_percent"], 100.0 / 16);
  EXPECT_EQ(report["audio"]["max_gap_ms"], 1020);
  EXPECT_EQ(report["audio"]["min_flow_on_time_percent"], 100.0 * 975 / 1025);
  EXPECT_EQ(report["audio"]["p1_flow_on_time_percent"], 100.0 * 975 / 1025);
  EXPECT_EQ(report["groups"]["first"]["audio"]["bad_window_percent"], 100.0 / 8);
  EXPECT_EQ(report["groups"]["second"]["audio"]["bad_window_percent"], 0);
  EXPECT_EQ(report["windows"]["during"]["groups"]["first"]["audio"]["on_time_percent"], 95);
  EXPECT_EQ(report["windows"]["during"]["audio"]["bad_window_percent"], 100.0 / 8);
  EXPECT_EQ(report["windows"]["short"]["audio"]["on_time_percent"], 100);
  EXPECT_TRUE(report["windows"]["short"]["audio"]["min_flow_on_time_percent"].is_null());
  EXPECT_THAT(report["worst_flows"][0]["losses"][0].get<std::string>(), HasSubstr("50 missed"));
  EXPECT_EQ(report["worst_seconds"].dump(), R"([{"start_s":6,"bad_windows":1,"relays":{"a-0":1,"b-0":1}}])");
}

TEST(ReportTest, PlayoutFieldsCountLostAudioAndFrozenVideo) {
  const Json report = ScriptedRun().play_media([](ScriptedPacket& packet) {
    if (packet.sender_index == 0 && packet.send_time >= 6s && packet.send_time < 7s) packet.copy_count = 0;
  });
  EXPECT_EQ(report["audio"]["concealed_percent"], 100.0 * 50 / (4 * 1025));
  EXPECT_EQ(report["audio"]["playout_bad_window_percent"], 100.0 / 16);
  EXPECT_EQ(report["audio"]["mean_payload_bytes"], 120);
  const Json& video = report["video0"];
  EXPECT_NEAR(video["freezes_per_minute"], 60 / 41.0, 0.01);
  // The freeze is one frame longer than the run of undecodable frames.
  EXPECT_NEAR(video["frozen_percent"], 100 - video["decodable_frame_percent"].get<double>() + 100.0 / 1230, 0.01);
}

// K1220. The playout delay is 80 ms, so the player waits 100 ms for the first batch, and none for the second.
TEST(ReportTest, LateBatchesConcealOnlyTheTimeThatThePlayerWaits) {
  const Json report = ScriptedRun().play_media([](ScriptedPacket& packet) {
    for (const auto& [start_time, length] : {std::pair(6000ms, 140ms), std::pair(6140ms, 80ms)}) {
      if (packet.is_audio_of_first_flow(start_time, start_time + length))
        packet.latency += (start_time + length - packet.send_time - 1us) / 20ms * 20ms;
    }
  });
  EXPECT_EQ(report["audio"]["concealed_percent"], 100.0 * 7 / (4 * 1025));
  EXPECT_EQ(report["audio"]["concealed_time_percent"], 100.0 * 5 / (4 * 1025));
}

// K1220.
TEST(ReportTest, AudioDelayHidesLateFramesFromASynchronizedPlayer) {
  const Json report = ScriptedRun().play_media([](ScriptedPacket& packet) {
    if (packet.layer == Layer::kAudio || (packet.send_time >= 6s && packet.send_time < 6100ms)) packet.latency = 260ms;
  });
  EXPECT_GT(report["video0"]["frozen_percent"], 0);
  EXPECT_EQ(report["video0"]["synchronized_frozen_percent"], 0);
}

TEST(ReportTest, FinalPartialWindowIsDroppedButItsGapCounts) {
  const Json report = ScriptedRun().play_media(make_audio_outage(20s, 30s));
  EXPECT_EQ(report["audio"]["bad_window_percent"], 0);
  EXPECT_NEAR(report["audio"]["max_gap_ms"], 445, 25);
}

TEST(ReportTest, FlowCountsFromOneSecondAfterItsAdmission) {
  ScriptedRun run("start_s = 9.98\n");
  const Json report = run.play_media([](ScriptedPacket& packet) {
    if (packet.sender_index >= 2 && packet.send_time < 11s) packet.copy_count = 0;
  });
  const Json& group = report["groups"]["second"];
  EXPECT_EQ(group["audio"]["offered"], 2 * 475);
  EXPECT_EQ(group["audio"]["on_time_percent"], 100);
  EXPECT_NEAR(group["calls"]["first_audio_p99_ms"], 1070, 10);
}

TEST(ReportTest, RefusedAndUndecidedCallsOfferNothing) {
  ScriptedRun run;
  run.results.record.calls[0].outcome = AdmissionOutcome::kRefused;
  run.results.record.calls[1].outcome = AdmissionOutcome::kUndecided;
  const Json report = run.play_media();
  EXPECT_EQ(report["calls"]["requested"], 2);
  EXPECT_EQ(report["calls"]["refused"], 1);
  EXPECT_EQ(report["calls"]["undecided"], 1);
  EXPECT_EQ(report["audio"]["offered"], 0);
  EXPECT_TRUE(report["audio"]["max_gap_ms"].is_null());
}

TEST(ReportTest, ExcessLatencyFollowsTheShortestUncutPath) {
  const std::string cut = "[[events]]\nat_s = 10\naction = 'cut_link'\nbetween = ['a', 'b']\n";
  const Json report = ScriptedRun(cut + format_window("before", 0, 10) + format_window("after", 10, 20)).play_media();
  EXPECT_EQ(report["windows"]["before"]["audio"]["excess_latency_p99_ms"], 60 - (10 + 30 + 10));
  EXPECT_EQ(report["windows"]["after"]["audio"]["excess_latency_p99_ms"], 60 - (10 + 17 + 17 + 10));
}

TEST(ReportTest, DiscardsCountOnlyWithinTheDeadline) {
  const Json report = ScriptedRun().play_media([](ScriptedPacket& packet) {
    packet.discarded = packet.is_audio_of_first_flow(1s, 1080ms);
    if (packet.discarded) packet.latency = packet.send_time < 1020ms ? 390ms : 410ms;
  });
  EXPECT_EQ(report["audio"]["discarded_in_time_percent"], 100.0 / (4 * 1025));
}

TEST(ReportTest, FrameIsCompleteOnlyWithAllItsPackets) {
  const Json report = ScriptedRun().play_media([](ScriptedPacket& packet) {
    if (packet.sender_index == 0 && packet.layer == Layer::kVideo1 && packet.payload.size() == kMaxVideoPacketSize) {
      packet.copy_count = 0;
    }
  });
  EXPECT_EQ(report["video1"]["complete_frame_percent"], 50);
  EXPECT_GT(report["video1"]["on_time_percent"], 70);
  EXPECT_EQ(report["shedding"]["inversion_percent"], 0);
}

TEST(ReportTest, SheddingALowerLayerFirstIsAnInversion) {
  const Json report = ScriptedRun().play_media([](ScriptedPacket& packet) {
    if (packet.sender_index == 0 && packet.layer == Layer::kVideo0 && packet.send_time < 4s) packet.copy_count = 0;
  });
  EXPECT_EQ(report["shedding"]["inversion_percent"], 100.0 * 4 / 80);
}

TEST(ReportTest, MovesFollowTheRouteWithMostBytes) {
  const Json report = ScriptedRun(format_window("settled", 9, 20)).play_media([](ScriptedPacket& packet) {
    const bool has_moved = packet.send_time >= 3s && packet.send_time < 8s;
    // The audio of flow 1 is too small a part of its bytes to move it.
    if (has_moved && (packet.sender_index == 0 || (packet.sender_index == 1 && packet.layer == Layer::kAudio))) {
      packet.route = {1, 9, 5};
    }
  });
  EXPECT_EQ(report["routing"]["max_moves"], 2);
  EXPECT_EQ(report["routing"]["moves_per_flow"], 0.5);
  EXPECT_EQ(report["windows"]["settled"]["routing"]["max_moves"], 0);
}

TEST(ReportTest, DegradedStatusIsFalseWithoutANearbyBadWindow) {
  ScriptedRun run;
  run.set_degraded(0, 9s, 10s);
  run.set_degraded(2, -2s, -1s);
  const Json justified = run.play_media(make_audio_outage(1s, 1060ms));
  EXPECT_EQ(justified["calls"]["degraded"], 1);
  EXPECT_EQ(justified["calls"]["false_degraded"], 0);

  ScriptedRun later_run;
  later_run.set_degraded(0, 11s, 12s);
  EXPECT_EQ(later_run.play_media(make_audio_outage(1s, 1060ms))["calls"]["false_degraded"], 1);
}

TEST(ReportTest, LossAfterTheLastCompleteWindowJustifiesADegradedStatus) {
  ScriptedRun run;
  run.set_degraded(0, 20300ms, 21s);
  const Json report = run.play_media(make_audio_outage(20100ms, 20300ms));
  EXPECT_EQ(report["calls"]["degraded"], 1);
  EXPECT_EQ(report["calls"]["false_degraded"], 0);
}

TEST(ReportTest, WireBytesAreDividedByPayloadBytesAndHops) {
  ScriptedRun run;
  WireCounters wire(run.scenario);
  run.results.wire = &wire;
  run.results.resource_usage = {.cpu_seconds = 0.5};
  const Json report = run.play_media([&](ScriptedPacket& packet) {
    packet.route = {1, 9, 5};
    wire.record_relay_datagram(packet.send_time, 0, 8, packet.payload.size());
    wire.record_relay_datagram(packet.send_time, 8, 4, 2 * packet.payload.size());
    wire.record_access_datagram(packet.send_time, 5 * packet.payload.size());
  });
  EXPECT_EQ(report["wire"]["bytes_per_payload_byte"], 1.5);
  EXPECT_EQ(report["wire"]["access_bytes_per_payload_byte"], 2.5);
  EXPECT_EQ(report["cpu"]["calls_per_core"], 2 * 20.5 / 0.5);
}

TEST(ReportTest, OnlyExpectationsDecideTheExitStatus) {
  const auto get_exit_status = [](const std::string& bounds) {
    return ScriptedRun(bounds).play_media()["exit_status"];
  };
  EXPECT_EQ(get_exit_status("[expect]\n'audio.max_gap_ms' = {min = 20, max = 20}"), 0);
  EXPECT_EQ(get_exit_status("[expect]\n'audio.max_gap_ms' = {max = 19.9}"), 1);
  EXPECT_EQ(get_exit_status("[expect]\n'groups.first.calls.admitted' = {min = 2}"), 1);
  EXPECT_EQ(get_exit_status("[expect]\n'video2.on_time_percent' = {max = 100}"), 1);
  EXPECT_EQ(get_exit_status("[target]\n'audio.max_gap_ms' = {max = 19.9}"), 0);
  EXPECT_THROW(get_exit_status("[target]\n'audio.gap' = {max = 1}"), InputError);
}

void list_numeric_fields(const std::string& prefix, const Json& object, std::vector<std::string>& fields) {
  for (const auto& entry : object.items()) {
    if (entry.value().is_object()) list_numeric_fields(prefix + entry.key() + ".", entry.value(), fields);
    if (entry.value().is_number() || entry.value().is_null()) fields.push_back(prefix + entry.key());
  }
}

TEST(ReportTest, ScenarioMayBoundEveryMeasuredField) {
  const std::string window = format_window("early", 0, 10);
  Json report = ScriptedRun(window).play_media();
  for (const char* key : {"version", "seed", "duration_s", "exit_status", "timeline"}) report.erase(key);
  std::vector<std::string> fields;
  list_numeric_fields("", report, fields);
  std::string bounds = "[target]\n";
  for (const std::string& field : fields) bounds += "'" + field + "' = {min = 0}\n";
  EXPECT_EQ(ScriptedRun(window + bounds).play_media()["target"].size(), fields.size());
}

TEST(ReportTest, ResultIsIndependentOfTheThreadCount) {
  ScriptedRun run("[[calls]]\nname = 'many'\ncount = 150\nfrom = '*'\nto = '*'\nvideo_kbit_s = []\nstart_s = 13\n");
  Random random(1);
  const Json report =
      run.play_media([&](ScriptedPacket& packet) { packet.latency = random.draw_duration(50ms, 405ms); });
  EXPECT_EQ(report, build_report(run.scenario, run.plan, run.results, 1));
}

TEST(ReportTest, WritesFilesInWhichNamesStayText) {
  ScriptedRun run;
  run.scenario.name = "</script><img src=x>";
  const TemporaryDirectory directory;
  std::ostringstream summary;
  EXPECT_EQ(write_report(run.play_media(make_audio_outage(1s, 2s)), directory.get_path() / "out", summary), 1);
  EXPECT_THAT(summary.str(), HasSubstr("FAILED: violations.silent_starvation = 1"));
  EXPECT_EQ(Json::parse(read_file(directory.get_path() / "out/report.json"))["scenario"], run.scenario.name);
  EXPECT_THAT(read_file(directory.get_path() / "out/report.html"), Not(HasSubstr("<img")));
}

TEST(RecordCodecTest, SharesMergeIntoTheSameReport) {
  ScriptedRun run;
  run.set_degraded(1, 1s, 2s);
  const Json expected_report = run.play_media(make_audio_outage(1s, 2s));
  std::string bytes;
  RunResults merged{.mode = "simulate", .record = RunRecord(run.plan)};
  for (size_t other_call_index : {0, 1}) {
    RunRecord share = run.results.record;
    share.calls[other_call_index] = {};
    bytes = encode_run_record(share);
    merged.record.merge_record(decode_run_record(bytes));
  }
  EXPECT_EQ(build_report(run.scenario, run.plan, merged), expected_report);
  EXPECT_THROW(merged.record.merge_record(decode_run_record(bytes)), InputError);
  EXPECT_THROW(RunRecord().merge_record(decode_run_record(bytes)), InputError);

  bytes.pop_back();
  EXPECT_THROW(decode_run_record(bytes), InputError);
  bytes = "duration_s = 30";
  EXPECT_THROW(decode_run_record(bytes), InputError);
}

}  // namespace
}  // namespace wovenline
