// A run without a mesh: a script decides what happens to each packet.
#pragma once

#include <functional>

#include "lab/checker/test_caller.h"
#include "lab/report/report.h"
#include "lab/scenario/scenario_parser.h"

namespace wovenline {

// By default a packet is delivered once, intact, after 60 ms, over relays a-0 and b-0.
struct ScriptedPacket {
  CallerIndex sender_index = 0;
  Duration send_time{};
  Layer layer = Layer::kAudio;
  ByteVector payload;
  CallerIndex receiver_index = 0;
  Duration latency = 60ms;
  std::vector<RelayId> route{1, 5};
  int copy_count = 1;
  bool discarded = false;

  bool is_audio_of_first_flow(Duration start_time, Duration end_time) const {
    return sender_index == 0 && layer == Layer::kAudio && start_time <= send_time && send_time < end_time;
  }
};

// Two calls, so four flows. Each counts from 0 to 20.5 s, which is four windows and 1,025 audio packets.
inline const std::string kScriptedScenario = R"(duration_s = 22
regions = [{name = "a", relays = 4}, {name = "b", relays = 4}, {name = "c", relays = 1}]
links = [{between = ["a", "b"], delay_ms = 30}, {between = ["a", "c"], delay_ms = 17}, {between = ["c", "b"], delay_ms = 17}]
[[calls]]
name = "first"
count = 1
from = "a"
to = "b"
video_kbit_s = [300, 500]
[[calls]]
name = "second"
count = 1
from = "a"
to = "b"
video_kbit_s = []
)";

class ScriptedRun {
 public:
  explicit ScriptedRun(const std::string& extra_text = "")
      : scenario(parse_scenario(kScriptedScenario + extra_text, "scripted.toml")),
        plan(make_call_plan(scenario, scenario.seed)),
        results{.mode = "simulate", .record = RunRecord(plan)} {
    for (CallerIndex index = 0; index < plan.get_caller_count(); ++index) {
      const Duration request_time = plan.get_call(index).request_time;
      results.record.calls[get_call_index(index)] = {AdmissionOutcome::kAdmitted, AdmissionCheck::kFound, request_time,
                                                     request_time + 20ms};
      callers.emplace_back(plan, index, request_time + 20ms, &results.record.callers[index]);
    }
  }

  // Sends all media through script, and returns the report.
  Json play_media(const std::function<void(ScriptedPacket&)>& script = [](ScriptedPacket&) {}) {
    for (CallerIndex index = 0; index < callers.size(); ++index) {
      while (const std::optional<Duration> time = callers[index].get_next_frame_time()) {
        callers[index].send_next_frame(*time, [&](Layer layer, Bytes payload) {
          ScriptedPacket packet{index, *time, layer, {payload.begin(), payload.end()}, get_peer_index(index)};
          script(packet);
          deliver_packet(packet);
        });
      }
    }
    return build_report(scenario, plan, results);
  }

  void set_degraded(CallerIndex index, Duration start_time, Duration end_time) {
    callers[index].record_status(start_time, CallStatus::kDegraded, StatusReason::kReceiveLoss);
    callers[index].record_status(end_time, CallStatus::kConnected, StatusReason::kNone);
  }

  Scenario scenario;
  CallPlan plan;
  RunResults results;
  std::vector<TestCaller> callers;

 private:
  void deliver_packet(const ScriptedPacket& packet) {
    TestCaller& receiver = callers[packet.receiver_index];
    const Duration time = packet.send_time + packet.latency;
    if (packet.discarded) return receiver.record_discard(time, packet.layer, packet.payload);
    for (int copy = 0; copy < packet.copy_count; ++copy) {
      receiver.record_delivery(time, packet.layer, packet.payload, packet.route);
    }
  }
};

// A script that loses the first flow's audio from start_time to end_time.
inline auto make_audio_outage(Duration start_time, Duration end_time) {
  return [=](ScriptedPacket& packet) {
    if (packet.is_audio_of_first_flow(start_time, end_time)) packet.copy_count = 0;
  };
}

}  // namespace wovenline
