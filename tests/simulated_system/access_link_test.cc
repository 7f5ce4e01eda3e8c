// Whole calls on slow, lossy and shared access links; see docs/access-links.md.
#include <gtest/gtest.h>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/simulation.h"

namespace wovenline {
namespace {

// call holds the keys of a group of calls from region a. The far region b and the near region c are linked to it.
Scenario make_scenario(const std::string& call, const std::string& events = "", int duration_s = 12,
                       const std::string& further_keys = "") {
  return parse_scenario("duration_s = " + std::to_string(duration_s) + R"(
regions = [{ name = "a", relays = 2 }, { name = "b", relays = 2 }, { name = "c", relays = 2 }]
links = [{ between = ["a", "b"], delay_ms = 20 }, { between = ["a", "c"], delay_ms = 7 },
         { between = ["b", "c"], delay_ms = 22 }]
calls = [{ name = "main", from = "a", )" +
                            call + " }]\nevents = [" + events + "]\n" + further_keys,
                        "test.toml");
}

class AccessLinkTest : public testing::Test {
 protected:
  void simulate_scenario(const Scenario& scenario) { report_ = Simulation(scenario, 1).finish_run().flatten(); }
  double get_field(const std::string& pointer) const { return report_.at(pointer); }

 private:
  nlohmann::json report_;
};

TEST_F(AccessLinkTest, ThinLossyLinkDeliversMoreThanPlainUdp) {
  simulate_scenario(make_scenario(R"(to = "b", count = 6, video_kbit_s = [], access = { delay_ms = 40, )"
                                  "jitter_ms = 20, loss_percent = 5, capacity_mbit_s = 0.15, queue_ms = 200 }"));
  // Without repair, two such links deliver 90.25%.
  EXPECT_GE(get_field("/audio/on_time_percent"), 95);
}

TEST_F(AccessLinkTest, NarrowLinkKeepsItsCopiesWhenOneRetransmissionFits) {
  simulate_scenario(make_scenario(R"(to = "b", count = 6, video_kbit_s = [], access = { delay_ms = 46, )"
                                  "jitter_ms = 9, loss_percent = 10, capacity_mbit_s = 0.28, queue_ms = 200 }"));
  EXPECT_GE(get_field("/audio/on_time_percent"), 99.3);
}

TEST_F(AccessLinkTest, VideoSurvivesRandomLossThatBeginsWithALongerPath) {
  simulate_scenario(
      make_scenario(R"(to = "b", count = 4, video_kbit_s = [600])",
                    R"({ at_s = 3, action = "set_access", group = "main", loss_percent = 15, delay_ms = 30 })"));
  EXPECT_GE(get_field("/video0/on_time_percent"), 90);
}

// The path leaves so little time that an unpaced frame has left before its first acknowledgement.
TEST_F(AccessLinkTest, LinkKeepsTheCapacityThatItsKeyFramesExceed) {
  simulate_scenario(make_scenario(R"(to = "b", count = 4, video_kbit_s = [1000], key_frame_multiple = 90, )"
                                  "access = { delay_ms = 65, capacity_mbit_s = 3, queue_ms = 600 }"));
  EXPECT_EQ(get_field("/audio/bad_window_percent"), 0);
}

TEST_F(AccessLinkTest, AudioKeepsACopyWhenKnownRandomLossRises) {
  simulate_scenario(
      make_scenario(R"(to = "c", count = 24, video_kbit_s = [], access = { delay_ms = 20, loss_percent = 10 })",
                    R"({ at_s = 5, until_s = 8, action = "set_access", group = "main", loss_percent = 45 })"));
  EXPECT_GE(get_field("/audio/on_time_percent"), 98);
}

TEST_F(AccessLinkTest, AudioDegradesInProportionBelowItsRate) {
  simulate_scenario(make_scenario(
      R"(to = "b", count = 6, video_kbit_s = [], access = { delay_ms = 20, capacity_mbit_s = 0.065, queue_ms = 200 })"));
  // The link has 80% of the rate that the call needs.
  EXPECT_GE(get_field("/audio/on_time_percent"), 65);
}

TEST_F(AccessLinkTest, AudioRecoversAfterACapacityBelowItsRate) {
  const Scenario scenario = make_scenario(
      R"(to = "b", count = 6, video_kbit_s = [300], access = { delay_ms = 16, jitter_ms = 5 })",
      R"({ at_s = 1, until_s = 5, action = "set_access", group = "main", capacity_mbit_s = 0.04, queue_ms = 200 })", 16,
      R"(windows = [{ name = "after", from_s = 10, until_s = 16 }])");
  simulate_scenario(scenario);
  EXPECT_GE(get_field("/windows/after/audio/on_time_percent"), 99.5);
}

// The hop is long enough for the mesh to send each audio packet twice.
TEST_F(AccessLinkTest, DownlinkRepairsADuplicateThatArrivesFirst) {
  simulate_scenario(parse_scenario(R"(duration_s = 12
regions = [{ name = "a", relays = 3 }, { name = "b", relays = 3 }]
links = [{ between = ["a", "b"], delay_ms = 59, jitter_ms = 2 }]
calls = [{ name = "main", from = "a", to = "b", count = 6, video_kbit_s = [], access = { delay_ms = 50, loss_percent = 9 } }]
)",
                                   "test.toml"));
  EXPECT_GE(get_field("/audio/on_time_percent"), 99.5);
}

TEST_F(AccessLinkTest, LocalCallersLeaveRemoteRelaysWhoseLinksAllBecomeSlow) {
  simulate_scenario(make_scenario(R"(to = "a", count = 3, video_kbit_s = [], access = { delay_ms = 30 })", R"(
{ at_s = 1, until_s = 2.7, action = "kill", target = "a" },
{ at_s = 2, action = "set_link", between = ["a", "b"], delay_ms = 3, reverse_delay_ms = 405, jitter_ms = 90 },
{ at_s = 2, action = "set_link", between = ["a", "c"], delay_ms = 3, reverse_delay_ms = 405, jitter_ms = 90 })",
                                  14, R"(windows = [{ name = "after", from_s = 8, until_s = 14 }])"));
  EXPECT_GE(get_field("/windows/after/audio/on_time_percent"), 99.5);
}

TEST_F(AccessLinkTest, AudioDoesNotWaitForAFullDatagramOnASlowLink) {
  simulate_scenario(make_scenario(
      R"(to = "b", count = 2, video_kbit_s = [300, 500], access = { delay_ms = 10, capacity_mbit_s = 5 })", "", 7));
  // A full datagram takes 2.4 ms on each of the two links.
  EXPECT_LE(get_field("/audio/excess_latency_p50_ms"), 2);
}

TEST_F(AccessLinkTest, AudioResumesWithinASecondOfAFallBehindALongQueue) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    simulate_scenario(make_scenario(
        R"(to = "b", count = 6, video_kbit_s = [300, 500, 800], access = { delay_ms = 30, jitter_ms = 10 })",
        R"({ at_s = 1, action = "set_access", group = "main", capacity_mbit_s = 0.18, queue_ms = 500 })", 7,
        "seed = " + std::to_string(seed)));
    EXPECT_LE(get_field("/audio/max_gap_ms"), 1000) << "seed " << seed;
  }
}

// K1061. The queue drops most of what is in flight, so the audio that follows it is in time.
TEST_F(AccessLinkTest, FallBehindAQueueBelowTheDeadlineDropsNoTimelyAudio) {
  constexpr int kSeedCount = 4;
  double percent_sum = 0;
  for (int seed = 1; seed <= kSeedCount; ++seed) {
    simulate_scenario(make_scenario(
        R"(to = "b", count = 3, video_kbit_s = [400, 900, 2000], access = { delay_ms = 10, capacity_mbit_s = 10 })",
        R"({ at_s = 1, action = "set_access", group = "main", capacity_mbit_s = 0.3, queue_ms = 300 })", 6,
        "seed = " + std::to_string(seed)));
    percent_sum += get_field("/audio/on_time_percent");
  }
  EXPECT_GE(percent_sum / kSeedCount, 98.5);
}

TEST_F(AccessLinkTest, VideoSharesALongQueueWithTcp) {
  simulate_scenario(make_scenario(
      R"(to = "b", count = 1, video_kbit_s = [300, 300], access = { delay_ms = 10, capacity_mbit_s = 3, queue_ms = 200 })",
      R"({ at_s = 0, action = "set_access", group = "main", percent = 50, competing_flows = 1 })", 40));
  EXPECT_GE(get_field("/audio/min_flow_on_time_percent"), 98);
  EXPECT_GE(get_field("/video1/complete_frame_percent"), 70);
  EXPECT_GE(get_field("/wire/competing_share_percent"), 100);
}

TEST_F(AccessLinkTest, CallersOnNarrowLinksOutlastTheLossOfTheirRegion) {
  simulate_scenario(make_scenario(R"(to = "a", count = 8, video_kbit_s = [], access = { delay_ms = 32, )"
                                  "jitter_ms = 18, loss_percent = 3, capacity_mbit_s = 0.21, queue_ms = 350 }",
                                  R"({ at_s = 3, action = "kill", target = "a" })"));
  EXPECT_GE(get_field("/audio/on_time_percent"), 98.5);
  EXPECT_LE(get_field("/audio/max_gap_ms"), 600);
}

TEST_F(AccessLinkTest, PolicedCallersSendNoCopies) {
  simulate_scenario(make_scenario(R"(to = "b", count = 6, video_kbit_s = [], rate_multiplier = 5)"));
  EXPECT_EQ(get_field("/routing/moves_per_flow"), 0);
  // Searches and copies through standbys would double this.
  EXPECT_LE(get_field("/wire/bytes_per_payload_byte"), 2.6);
}

TEST_F(AccessLinkTest, CallersAboveTheirRateProbeOnlyForWhatTheySend) {
  simulate_scenario(make_scenario(R"(to = "a", count = 3, video_kbit_s = [300], rate_multiplier = 1.1, )"
                                  "access = { delay_ms = 10, loss_percent = 5 }"));
  EXPECT_LE(get_field("/wire/access_bytes_per_payload_byte"), 3);
}

TEST_F(AccessLinkTest, CallerReturnsToItsRestartedRelay) {
  const Scenario scenario = make_scenario(R"(to = "b", count = 1, video_kbit_s = [])",
                                          R"({ at_s = 1, until_s = 3, action = "kill", target = "a" })", 30);
  Simulation simulation(scenario, 1);
  const auto get_statistics = [&](Duration time) {
    simulation.run_until(time);
    return simulation.get_caller(0).get_client()->get_statistics();
  };
  const RelayId assigned_relay = get_statistics(0s).primary_relay;
  EXPECT_NE(get_statistics(2s).primary_relay, assigned_relay);
  EXPECT_EQ(get_statistics(28s).primary_relay, assigned_relay);
}

}  // namespace
}  // namespace wovenline
