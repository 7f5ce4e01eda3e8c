// Video calls on links whose delay or loss is no sign of a capacity in bytes, and on generated radio links.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/simulation.h"
#include "support/temporary_directory.h"

namespace wovenline {
namespace {

class AccessLinkKindTest : public testing::Test {
 protected:
  // conditions apply to all callers' links, and the report starts 8 s later.
  void simulate_calls(const std::string& conditions, const std::string& video_kbit_s = "[300, 500, 800]") {
    const std::string text = fmt::format(R"(duration_s = 30
regions = [{{ name = "a", relays = 2 }}, {{ name = "b", relays = 2 }}]
links = [{{ between = ["a", "b"], delay_ms = 20 }}]
calls = [{{ name = "main", count = 3, from = "a", to = "b", video_kbit_s = {}, follows_target = true, key_frames_on_demand = true }}]
events = [{{ at_s = 0, action = "set_access", group = "main", {} }}]
windows = [{{ name = "settled", from_s = 8, until_s = 28 }}]
)",
                                         video_kbit_s, conditions);
    report_ = Simulation(parse_scenario(text, "test.toml"), 1).finish_run()["windows"]["settled"].flatten();
  }
  double get_field(const std::string& pointer) const { return report_.at(pointer); }
  void expect_all_layers() const {
    EXPECT_GE(get_field("/audio/min_flow_on_time_percent"), 98);
    EXPECT_GE(get_field("/video2/decodable_kbit_s"), 0.8 * 800);
  }

 private:
  nlohmann::json report_;
};

// Each flow loses the 2.3 s that expire in its sender's outage, and nothing in its receiver's.
TEST_F(AccessLinkKindTest, DownlinkCarriesAudioDuringAnUplinkOutage) {
  const TemporaryDirectory directory;
  const std::string uplink_path = directory.get_path() / "uplink";
  const std::string downlink_path = directory.get_path() / "downlink";
  std::string uplink_trace;
  for (int time_ms = 2600; time_ms <= 20'000; time_ms += 2) uplink_trace += fmt::format("{}\n", time_ms);
  std::ofstream(uplink_path) << uplink_trace;
  std::ofstream(downlink_path) << "2\n";
  simulate_calls(fmt::format("delay_ms = 20, trace = '{}', reverse_trace = '{}'", uplink_path, downlink_path), "[]");
  EXPECT_GE(get_field("/audio/min_flow_on_time_percent"), 87);
}

// K265.
TEST_F(AccessLinkKindTest, LimitOnPacketsShedsVideoBeforeAudio) {
  simulate_calls("udp_packets_per_second = 190");
  EXPECT_GE(get_field("/audio/on_time_percent"), 98);
  EXPECT_GE(get_field("/video0/on_time_percent"), 90);
}

// K266.
TEST_F(AccessLinkKindTest, BatchingIsNoQueue) {
  simulate_calls("reverse_batch_ms = 102.4");
  expect_all_layers();
}

// K267.
TEST_F(AccessLinkKindTest, ReorderingIsNoLoss) {
  simulate_calls("reorder_percent = 50, reorder_ms = 40");
  expect_all_layers();
}

// K268.
TEST_F(AccessLinkKindTest, LossOfLargeDatagramsIsNoCapacity) {
  simulate_calls("loss_percent = 25, loss_above_bytes = 528");
  expect_all_layers();
}

TEST_F(AccessLinkKindTest, VideoUsesAWeakRadioLinkAndRarelyFreezes) {
  simulate_calls(R"(delay_ms = 25, trace_model = "weak")", "[1000]");
  EXPECT_GE(get_field("/audio/on_time_percent"), 99);
  EXPECT_GE(get_field("/video0/decodable_kbit_s"), 125);
  EXPECT_LE(get_field("/video0/frozen_percent"), 10);
}

TEST_F(AccessLinkKindTest, AudioThatFollowsItsTargetFitsALinkBelowItsRate) {
  simulate_calls("capacity_mbit_s = 0.065, queue_ms = 200", "[]");
  EXPECT_GE(get_field("/audio/on_time_percent"), 98);
  EXPECT_LT(get_field("/audio/mean_payload_bytes"), 90);
}

}  // namespace
}  // namespace wovenline
