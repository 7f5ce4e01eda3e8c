// Relays with faults that the linker puts in, to show that the checker sees packets that break promise 2.
#include <gtest/gtest.h>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/simulation.h"
#include "wire/trunk_header_compression.h"

namespace wovenline {
namespace {

// The callers' relays have the IDs 1 and 2, and the hub has 3.
constexpr std::string_view kScenario = R"(duration_s = 3
warmup_s = 2
regions = [{ name = "a" }, { name = "b" }, { name = "hub" }, { name = "far", relays = 4 }]
links = [{ between = ["a", "hub"], delay_ms = 5 }, { between = ["hub", "b"], delay_ms = 5 },
         { between = ["hub", "far"], delay_ms = 20 }, { between = ["far", "b"], delay_ms = 20 }]
calls = [{ name = "main", count = 1, from = "a", to = "b", video_kbit_s = [100] }]
)";

struct RelayFaults {
  // The ingress sends video along this route instead of {1, 3, 2}.
  Route route;
  bool skips_route_check = false;
} faults;

Json simulate_with_faults(const RelayFaults& new_faults) {
  faults = new_faults;
  return Simulation(parse_scenario(kScenario, "faulty.toml"), 1).finish_run();
}

TEST(RouteViolation, PacketsThatCrossARelayTwiceAreCounted) {
  const Json report = simulate_with_faults({{1, 3, 4, 3, 2}, true});
  EXPECT_GT(report["violations"]["loop"], 50);
  EXPECT_EQ(report["violations"]["over_six_relays"], 0);
  EXPECT_EQ(report["exit_status"], 1);
}

TEST(RouteViolation, PacketsThatCrossSevenRelaysAreCounted) {
  const Json report = simulate_with_faults({{1, 3, 4, 5, 6, 7, 2}, true});
  EXPECT_GT(report["violations"]["over_six_relays"], 50);
  EXPECT_EQ(report["violations"]["loop"], 0);
  EXPECT_EQ(report["exit_status"], 1);
}

TEST(RouteViolation, SixRelaysAreAllowed) {
  const Json report = simulate_with_faults({{1, 3, 4, 5, 6, 2}, false});
  EXPECT_EQ(report["video0"]["on_time_percent"], 100);
  EXPECT_EQ(report["exit_status"], 0);
}

TEST(RouteViolation, RelaysThatCheckRoutesDropSuchPackets) {
  for (const Route& route : {Route{1, 3, 4, 3, 2}, Route{1, 3, 4, 5, 6, 7, 2}}) {
    const Json report = simulate_with_faults({route, false});
    EXPECT_LT(report["video0"]["on_time_percent"], 60);
    EXPECT_EQ(report["exit_status"], 0);
  }
}

}  // namespace

TrunkHeaderEncoder::Output call_real_encode(TrunkHeaderEncoder*, Instant, const PacketHeader&,
                                            PacketHeaderBuffer&) __asm__("__real_" ENCODE_SYMBOL);
TrunkHeaderEncoder::Output intercept_encode(TrunkHeaderEncoder*, Instant, const PacketHeader&,
                                            PacketHeaderBuffer&) __asm__("__wrap_" ENCODE_SYMBOL);
bool call_real_validation(const Route&) __asm__("__real_" VALIDATE_SYMBOL);
bool intercept_validation(const Route&) __asm__("__wrap_" VALIDATE_SYMBOL);

TrunkHeaderEncoder::Output intercept_encode(TrunkHeaderEncoder* encoder, Instant now, const PacketHeader& header,
                                            PacketHeaderBuffer& buffer) {
  PacketHeader faulty_header = header;
  if (is_video(header.stream) && header.route == Route{1, 3, 2}) faulty_header.route = faults.route;
  return call_real_encode(encoder, now, faulty_header, buffer);
}

bool intercept_validation(const Route& route) { return faults.skips_route_check || call_real_validation(route); }

}  // namespace wovenline
