// A call must tell a queue of its own datagrams on an access link from that of other traffic, and drain it.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/simulation.h"

namespace wovenline {
namespace {

nlohmann::json simulate_audio(uint64_t seed, std::string_view text) {
  return Simulation(parse_scenario(fmt::format("seed = {}\n{}", seed, text), "test.toml"), 1).finish_run().at("audio");
}

// The capacity in Mbit/s, the queue in milliseconds, and the lowest share of audio on time.
using NarrowAccessLinkTest = testing::TestWithParam<std::tuple<double, int, double>>;

// The audio takes 0.084 Mbit/s.
TEST_P(NarrowAccessLinkTest, AudioIsOnTimeAgainAfterTheFall) {
  const auto& [capacity_mbit_s, queue_ms, min_percent] = GetParam();
  const nlohmann::json audio = simulate_audio(1, fmt::format(R"(duration_s = 20
regions = [{{ name = "a", relays = 2 }}, {{ name = "b", relays = 2 }}]
links = [{{ between = ["a", "b"], delay_ms = 20 }}]
calls = [{{ name = "main", count = 4, from = "a", to = "b", access = {{ delay_ms = 20 }} }}]
events = [{{ at_s = 3, action = "set_access", group = "main", capacity_mbit_s = {}, queue_ms = {} }}]
)",
                                                             capacity_mbit_s, queue_ms));
  EXPECT_GE(audio.at("on_time_percent").get<double>(), min_percent);
}

INSTANTIATE_TEST_SUITE_P(Links, NarrowAccessLinkTest,
                         testing::Values(std::tuple(0.08, 250, 80), std::tuple(0.08, 100, 85),
                                         std::tuple(0.06, 200, 50)));

// The capacity of a fall at 3 s in Mbit/s, its end in seconds, and the conditions after it.
using AccessDipTest = testing::TestWithParam<std::tuple<double, int, std::string>>;

TEST_P(AccessDipTest, AudioReturnsWithTheCapacity) {
  const auto& [capacity_mbit_s, end_s, conditions] = GetParam();
  const int recovery_s = end_s + end_s / 2;
  const std::string text = fmt::format(R"(duration_s = 22
regions = [{{ name = "a", relays = 2 }}, {{ name = "b", relays = 2 }}]
links = [{{ between = ["a", "b"], delay_ms = 10 }}]
calls = [{{ name = "main", count = 4, from = "a", to = "b", access = {{ delay_ms = 20, jitter_ms = 3 }} }}]
windows = [{{ name = "after", from_s = {3}, until_s = {4} }}]
events = [
  {{ at_s = 3, until_s = {1}, action = "set_access", group = "main", capacity_mbit_s = {0}, queue_ms = 100 }},
  {{ at_s = {1}, action = "set_access", group = "main", {2} }},
]
)",
                                       capacity_mbit_s, end_s, conditions, recovery_s, recovery_s + 5);
  const nlohmann::json after = Simulation(parse_scenario(text, "test.toml"), 1).finish_run()["windows"]["after"];
  EXPECT_GE(after.at("audio").at("min_flow_on_time_percent").get<double>(), 98);
}

constexpr const char* kDownload = "capacity_mbit_s = 2, queue_ms = 40, competing_flows = 1";

INSTANTIATE_TEST_SUITE_P(Links, AccessDipTest,
                         testing::Values(std::tuple(0.06, 5, "delay_ms = 60"), std::tuple(0.06, 5, kDownload),
                                         std::tuple(0.07, 9, kDownload)));

// The replay of the failover leaves a queue that the new primary has not sent itself.
TEST(OwnAccessQueueTest, QueueDoesNotGrowAfterAFailover) {
  for (const uint64_t seed : {515004, 515005, 515007}) {
    const nlohmann::json audio = simulate_audio(seed, R"(duration_s = 23
regions = [{ name = "r0", relays = 2 }, { name = "r1", relays = 3 }, { name = "hub", relays = 2 }]
links = [
  { between = ["r0", "r1"], delay_ms = 38.72, jitter_ms = 2 },
  { between = ["r0", "hub"], delay_ms = 17.236, jitter_ms = 2 },
  { between = ["hub", "r1"], delay_ms = 43.72, jitter_ms = 2, capacity_mbit_s = 6.242, queue_ms = 526.009 },
]
events = [{ at_s = 6, until_s = 22.6, action = "pause", target = "r1-1" }]

[[calls]]
name = "main"
count = 19
from = "r0"
to = "r1"
video_kbit_s = [300, 500]
access = { delay_ms = 29.751, jitter_ms = 9.735, loss_percent = 2.893, capacity_mbit_s = 1.243, queue_ms = 251.302 }
)");
    EXPECT_LE(audio.at("max_gap_ms").get<double>(), 1000) << "seed " << seed;
  }
}

}  // namespace
}  // namespace wovenline
