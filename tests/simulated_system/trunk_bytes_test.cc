// The bytes of audio on a long trunk with a protection route, and the faults that this route must still hide.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/simulation.h"

namespace wovenline {
namespace {

// The only relay of region x, which is every caller's standby.
constexpr RelayIndex kStandbyIndex = 2;

struct Outcome {
  Json report;
  uint64_t offer_count = 0;
  uint64_t request_count = 0;
  // From the start of the calls, until the other two are counted.
  uint64_t initial_request_count = 0;
};

Outcome simulate_long_trunk(int call_count, std::string_view settings, int duration_s = 8) {
  Simulation simulation(parse_scenario(fmt::format(R"(duration_s = {}
regions = [{{ name = "a" }}, {{ name = "b" }}, {{ name = "x" }}]
links = [{{ between = ["a", "b"], delay_ms = 110 }}, {{ between = ["a", "x"], delay_ms = 62 }},
         {{ between = ["x", "b"], delay_ms = 62 }}]
calls = [{{ name = "main", count = {}, from = "a", to = "b", video_kbit_s = [], access = {{ delay_ms = 20 }} }}]
windows = [{{ name = "late", from_s = 4, until_s = 6 }}]
{})",
                                                   duration_s, call_count, settings),
                                       "test.toml"),
                        1);
  // Until a receiver has attached, its egress requests every duplicate.
  simulation.run_until(3s);
  const RelayCounters initial_counters = simulation.get_relay(kStandbyIndex).get_relay()->get_status().counters;
  simulation.run_until(7s);
  RelayCounters counters = simulation.get_relay(kStandbyIndex).get_relay()->get_status().counters;
  std::ranges::transform(counters, initial_counters, counters.begin(), std::minus());
  Outcome outcome{simulation.finish_run(), counters[static_cast<size_t>(RelayCounter::kOfferedDuplicates)],
                  counters[static_cast<size_t>(RelayCounter::kRequestedDuplicates)],
                  initial_counters[static_cast<size_t>(RelayCounter::kRequestedDuplicates)]};
  EXPECT_EQ(outcome.report["exit_status"], 0) << outcome.report["violations"];
  return outcome;
}

double get_wire_cost(const Outcome& outcome) {
  return outcome.report["windows"]["late"]["wire"]["total_bytes_per_payload_byte"];
}

TEST(TrunkBytes, HealthyPathSendsOnlyOffersOnTheLastHopOfItsProtection) {
  // Senders stop 1.5 s before the run ends. The 120 flows send 24,000 audio packets in the 4 s that are counted.
  const Outcome outcome = simulate_long_trunk(60, "", /*duration_s=*/9);
  EXPECT_GT(outcome.offer_count, 23'000);
  EXPECT_EQ(outcome.request_count, 0);
  // 300 ms of each flow, for the attachment of its receiver.
  EXPECT_LE(outcome.initial_request_count, 120 * 15);
  EXPECT_LT(get_wire_cost(outcome), 3.1);
}

TEST(TrunkBytes, TuningTurnsOffersOff) {
  EXPECT_EQ(simulate_long_trunk(2, "tuning = { offer_duplicates = false }").offer_count, 0);
}

TEST(TrunkBytes, RequestedDuplicatesHideACutWithAnyWorkerCount) {
  for (const int worker_count : {1, 3}) {
    const Outcome outcome = simulate_long_trunk(10, fmt::format(R"(mesh = {{ relay_workers = {} }}
events = [{{ at_s = 4, action = "cut_link", between = ["a", "b"] }}])",
                                                                worker_count));
    EXPECT_GT(outcome.request_count, 0) << worker_count;
    EXPECT_EQ(outcome.report["audio"]["on_time_percent"], 100) << worker_count;
  }
}

TEST(TrunkBytes, BusyTrunkRepairsLightLossOfAudioWithSmallParity) {
  const Outcome outcome = simulate_long_trunk(150, R"(tuning = { protect_long_paths = false }
events = [{ at_s = 0, action = "brownout", region = "a", loss_percent = 1 }])");
  EXPECT_GT(outcome.report["windows"]["late"]["audio"]["on_time_percent"], 99.9);
  // Headers take 1.4, and a copy would add 1.2.
  EXPECT_LT(outcome.report["windows"]["late"]["wire"]["bytes_per_payload_byte"], 1.8);
}

TEST(TrunkBytes, RelayThatIsShortOfCpuAndItsCallersRelyOnRetransmission) {
  Simulation simulation(parse_scenario(R"(duration_s = 16
regions = [{ name = "a" }, { name = "b" }]
links = [{ between = ["a", "b"], delay_ms = 30, loss_percent = 1 }]
calls = [{ name = "main", count = 20, from = "a", to = "b", video_kbit_s = [], access = { delay_ms = 20, loss_percent = 1 } }]
events = [{ at_s = 3, action = "limit_cpu", target = "*", load_percent = 110 }]
windows = [{ name = "before", from_s = 2, until_s = 3 }, { name = "busy", from_s = 6, until_s = 14 }]
[expect]
"windows.before.wire.access_bytes_per_payload_byte" = { min = 2.3 }
"windows.busy.wire.access_bytes_per_payload_byte" = { max = 2 }
"windows.busy.wire.bytes_per_payload_byte" = { max = 1.7 }
"audio.on_time_percent" = { min = 99.9 })",
                                       "test.toml"),
                        1);
  const Json report = simulation.finish_run();
  EXPECT_EQ(report["exit_status"], 0) << report["violations"] << report["expect"];
}

}  // namespace
}  // namespace wovenline
