// Calls whose access links lose datagrams.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/simulation.h"

namespace wovenline {
namespace {

constexpr int kSeedCount = 8;

// Of audio calls. The default path has no time for a retransmission.
double measure_mean_on_time_percent(std::string_view conditions, std::string_view access = "delay_ms = 40",
                                    int trunk_delay_ms = 60, bool has_tls = false) {
  double sum = 0;
  for (int seed = 1; seed <= kSeedCount; ++seed) {
    const std::string text = fmt::format(R"(seed = {}
duration_s = 10
regions = [{{ name = "a", relays = 2 }}, {{ name = "b", relays = 2 }}]
links = [{{ between = ["a", "b"], delay_ms = {} }}]
calls = [{{ from = "a", to = "b", name = "main", count = 6, video_kbit_s = [], tls = {}, access = {{ {} }} }}]
events = [{{ at_s = 2, action = "set_access", group = "main", {} }}]
)",
                                         seed, trunk_delay_ms, has_tls, access, conditions);
    sum += Simulation(parse_scenario(text, "test.toml"), 1).finish_run()["audio"]["on_time_percent"].get<double>();
  }
  return sum / kSeedCount;
}

TEST(LossyAccessLink, OnsetOfRandomLossDoesNotLimitTheCopiesOfAudio) {
  EXPECT_GE(measure_mean_on_time_percent("loss_percent = 15, jitter_ms = 15"), 99.7);
}

TEST(LossyAccessLink, RiseOfKnownRandomLossLeavesRateForRepair) {
  EXPECT_GE(measure_mean_on_time_percent("until_s = 5, loss_percent = 45", "delay_ms = 20, loss_percent = 12", 10),
            97.5);
}

// K106. Neither link holds a copy of each packet beside its other repair. The means include the fall, which costs most.
TEST(LossyAccessLink, ParityRepairsAudioOnALinkWithoutRoomForCopies) {
  constexpr std::string_view kThinLink = "capacity_mbit_s = 0.135, queue_ms = 100, loss_percent = 5, jitter_ms = 15";
  EXPECT_GE(measure_mean_on_time_percent(kThinLink, "delay_ms = 40", /*trunk_delay_ms=*/10), 98);
  EXPECT_GE(measure_mean_on_time_percent("capacity_mbit_s = 0.17, queue_ms = 100, loss_percent = 5, jitter_ms = 15"),
            98.3);
}

// K912. Frames of 10 ms have twice the usual headers, and nearly all loss is the overflow of the short queue.
TEST(LossyAccessLink, ParityDoesNotOverflowANarrowLink) {
  const Scenario scenario = parse_scenario(R"(duration_s = 15
regions = [{ name = "a" }, { name = "b" }]
links = [{ between = ["a", "b"], delay_ms = 100 }]
[[calls]]
name = "main"
count = 6
from = "a"
to = "b"
audio_frame_ms = 10
access = { delay_ms = 50, capacity_mbit_s = 0.212, capacity_variation_percent = 40, queue_packets = 5, loss_percent = 1 }
)",
                                           "test.toml");
  EXPECT_GE(Simulation(scenario, 1).finish_run()["audio"]["on_time_percent"].get<double>(), 85);
}

// K912. Audio fills the link, so a capacity without a margin would leave the queue standing beyond the deadline.
TEST(LossyAccessLink, LongQueueOfAFullLinkDrains) {
  const Scenario scenario = parse_scenario(R"(duration_s = 25
regions = [{ name = "a", relays = 2 }, { name = "b", relays = 2 }]
links = [{ between = ["a", "b"], delay_ms = 15 }]
[[calls]]
name = "main"
count = 4
from = "a"
to = "b"
audio_frame_ms = 10
access = { delay_ms = 10, capacity_mbit_s = 0.11, queue_ms = 1000, loss_percent = 5, burst_ms = 20 }
)",
                                           "test.toml");
  EXPECT_GE(Simulation(scenario, 1).finish_run()["audio"]["on_time_percent"].get<double>(), 82);
}

// K1060. The link holds the audio only in batches, and the path leaves no time for a queue of 100 ms.
TEST(LossyAccessLink, LinkJustBelowTheAudioRateKeepsNoQueueThatMakesAudioLate) {
  EXPECT_GE(measure_mean_on_time_percent("capacity_mbit_s = 0.076, queue_ms = 1000, jitter_ms = 10", "delay_ms = 40",
                                         /*trunk_delay_ms=*/40),
            55);
}

// K1060. The longer path resembles a queue of the link's own, which no dropped audio can drain.
TEST(LossyAccessLink, LongerPathOfANarrowLinkCostsNoLastingLoss) {
  double sum = 0;
  for (int seed = 1; seed <= kSeedCount; ++seed) {
    const std::string text = fmt::format("seed = {}\n{}", seed, R"(duration_s = 30
regions = [{ name = "a", relays = 2 }, { name = "b", relays = 2 }]
links = [{ between = ["a", "b"], delay_ms = 40 }]
calls = [{ from = "a", to = "b", name = "main", count = 4, access = { delay_ms = 20, capacity_mbit_s = 0.1, queue_ms = 300 } }]
events = [{ at_s = 3, action = "set_access", group = "main", delay_ms = 70 }]
)");
    sum += Simulation(parse_scenario(text, "test.toml"), 1).finish_run()["audio"]["on_time_percent"].get<double>();
  }
  EXPECT_GE(sum / kSeedCount, 96);
}

// K913. TCP hides the loss, so a path over TLS would look better until its duplicates overflowed the link.
TEST(LossyAccessLink, NarrowLinkGetsNoTrialOfTls) {
  EXPECT_GE(measure_mean_on_time_percent("capacity_mbit_s = 0.17, queue_ms = 100, loss_percent = 12, jitter_ms = 15",
                                         "delay_ms = 40", /*trunk_delay_ms=*/60, /*has_tls=*/true),
            91.5);
}

// K1062. The link holds the audio in batches, but not with copies or with a backlog that TCP retransmits.
TEST(LossyAccessLink, QueueOfAudioDoesNotCollapseANarrowLinkOverTls) {
  double sum = 0;
  for (int seed = 1; seed <= kSeedCount; ++seed) {
    const std::string text = fmt::format("seed = {}\n{}", seed, R"(duration_s = 14
regions = [{ name = "a", relays = 2 }, { name = "b", relays = 2 }]
links = [{ between = ["a", "b"], delay_ms = 20 }]
calls = [{ from = "a", to = "b", name = "main", count = 4, tls = true, access = { delay_ms = 30, udp_capacity_mbit_s = 0 } }]
events = [{ at_s = 1, action = "set_access", group = "main", capacity_mbit_s = 0.1, queue_ms = 200 }]
)");
    sum += Simulation(parse_scenario(text, "test.toml"), 1).finish_run()["audio"]["on_time_percent"].get<double>();
  }
  EXPECT_GE(sum / kSeedCount, 80);
}

TEST(LossyAccessLink, CopiesOfAudioDoNotOverloadAPolicer) {
  EXPECT_GE(measure_mean_on_time_percent("capacity_mbit_s = 0.11, queue_ms = 0, loss_percent = 1, jitter_ms = 5"), 90);
}

// Of one layer of 300 kbit/s, from 10 s on.
double measure_video_on_time_percent(int seed, std::string_view access, int trunk_loss_percent = 0,
                                     std::string_view events = "") {
  const std::string text = fmt::format(R"(seed = {0}
duration_s = 25
regions = [{{ name = "a" }}, {{ name = "b" }}]
links = [{{ between = ["a", "b"], delay_ms = 20, loss_percent = {2} }}]
events = [{3}]
calls = [{{ name = "main", count = 6, from = "a", to = "b", video_kbit_s = [300], access = {{ {1} }} }}]
windows = [{{ name = "settled", from_s = 10, until_s = 25 }}]
)",
                                       seed, access, trunk_loss_percent, events);
  return Simulation(parse_scenario(text, "test.toml"), 1)
      .finish_run()["windows"]["settled"]["video0"]["on_time_percent"];
}

// K591.
TEST(LossyAccessLink, RandomLossDoesNotLimitVideo) {
  for (int seed = 1; seed <= 3; ++seed)
    EXPECT_GE(measure_video_on_time_percent(seed, "loss_percent = 10"), 98) << "seed " << seed;
}

// K591.
TEST(LossyAccessLink, RandomLossOnEveryHopDoesNotLimitVideo) {
  for (int seed = 1; seed <= 3; ++seed)
    EXPECT_GE(measure_video_on_time_percent(seed, "loss_percent = 12", /*trunk_loss_percent=*/12), 98)
        << "seed " << seed;
}

// K910. Pulses and key frames fill the queue, but the loss continues while it is empty.
TEST(LossyAccessLink, RandomLossOnACappedLinkDoesNotLimitVideo) {
  constexpr std::string_view kLoss = R"({ at_s = 3, action = "set_access", group = "main", loss_percent = 10 })";
  double sum = 0;
  for (int seed = 1; seed <= 3; ++seed)
    sum += measure_video_on_time_percent(seed, "delay_ms = 30, capacity_mbit_s = 0.8, queue_ms = 200", 0, kLoss);
  EXPECT_GE(sum / 3, 94);
}

// K866. Such outages resemble both a policer and a limit on packets.
TEST(LossyAccessLink, BurstsOfLossDoNotLimitVideo) {
  for (int seed = 1; seed <= 3; ++seed) {
    EXPECT_GE(measure_video_on_time_percent(seed, "delay_ms = 15, loss_percent = 15, burst_ms = 40"), 95)
        << "seed " << seed;
  }
}

// K593. The layer fits each of these links, but a frame that is sent at once overflows them.
TEST(LossyAccessLink, VideoPassesAPolicerOrAQueueShorterThanAFrame) {
  for (const char* access :
       {"capacity_mbit_s = 1.5, queue_ms = 0", "capacity_mbit_s = 0.8, queue_ms = 0, delay_ms = 15",
        "capacity_mbit_s = 2, queue_ms = 5, delay_ms = 15"})
    EXPECT_GE(measure_video_on_time_percent(1, access), 98) << access;
}

// K592. Such outages resemble a limit on packets, but do not return with the rate.
TEST(LossyAccessLink, VideoReturnsSoonAfterRegularOutages) {
  std::string events;
  for (int index = 0; index < 4; ++index) {
    const double start_s = 3 + 0.5 * index;
    events +=
        fmt::format(R"({{ at_s = {}, until_s = {}, action = "set_access", group = "main", loss_percent = 100 }},)",
                    start_s, start_s + 0.15);
  }
  EXPECT_GE(measure_video_on_time_percent(1, "delay_ms = 15", /*trunk_loss_percent=*/0, events), 90);
}

// K864. The longer path resembles a queue that stays full.
TEST(LossyAccessLink, LongerLossyPathAfterADipDoesNotStopVideo) {
  constexpr std::string_view kEvents = R"(
{ at_s = 1, until_s = 3, action = "set_access", group = "main", capacity_mbit_s = 0.2, queue_ms = 20 },
{ at_s = 6, action = "set_access", group = "main", delay_ms = 55, loss_percent = 15 })";
  for (int seed = 1; seed <= 3; ++seed)
    EXPECT_GE(measure_video_on_time_percent(seed, "delay_ms = 15, capacity_mbit_s = 5", 0, kEvents), 40) << seed;
}

// K834. The queue of the downloads resembles that of calls whose repair overloads their link.
TEST(LossyAccessLink, RiseOfKnownRandomLossBesideDownloadsIsRepaired) {
  EXPECT_GE(measure_mean_on_time_percent(
                R"(competing_flows = 3 }, { at_s = 4, action = "set_access", group = "main", loss_percent = 15)",
                "delay_ms = 20, capacity_mbit_s = 1, queue_ms = 80, loss_percent = 3", 40),
            98);
}

}  // namespace
}  // namespace wovenline
