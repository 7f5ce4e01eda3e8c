// Region a is cut from every region but g, in meshes that are too large to try each path in turn.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/simulation.h"

namespace wovenline {
namespace {

// Each letter of names is a region. Those of the calls are a and b, and both are remaining_delay_ms from g.
double measure_gap_ms(std::string_view names, int relay_count, int remaining_delay_ms, const std::string& events,
                      int delay_ms = 20) {
  std::string regions;
  std::string links;
  std::string cut_regions;
  for (const char name : names) {
    regions += fmt::format("{{ name = '{}', relays = {} }},", name, relay_count);
    if (name != 'a' && name != 'g') cut_regions += fmt::format("'{}',", name);
    for (char other = 'a'; other < name; ++other) {
      links += fmt::format("{{ between = ['{}', '{}'], delay_ms = {} }},", other, name,
                           name == 'g' && other <= 'b' ? remaining_delay_ms : delay_ms);
    }
  }
  const std::string text = fmt::format(R"(duration_s = 6
regions = [{}]
links = [{}]
calls = [{{ name = "main", count = 16, from = "a", to = "b" }}]
events = [{{ at_s = 2, action = "partition", sides = [["a"], [{}]] }}, {}]
)",
                                       regions, links, cut_regions, events);
  return Simulation(parse_scenario(text, "test.toml"), 1).finish_run()["audio"]["max_gap_ms"];
}

TEST(WideCutTest, AudioResumesWithinASecondOverTheRemainingTrunks) {
  EXPECT_LT(measure_gap_ms("abcdefghijklmnopqrstuvwxyz", 2, 50, ""), 1000);
}

TEST(WideCutTest, AudioResumesWithinASecondOverATrunkOnDemand) {
  std::string events;
  for (int first = 0; first < 4; ++first) {
    for (int second = 0; second < 4; ++second) {
      if (first != 1 || second != 3)
        events += fmt::format("{{ at_s = 2, action = 'cut_link', between = ['a-{}', 'g-{}'] }},", first, second);
    }
  }
  EXPECT_LT(measure_gap_ms("abcdefghi", 4, 20, events), 1000);
  EXPECT_LT(measure_gap_ms("abcdefghi", 4, 60, events, 60), 1000);
}

}  // namespace
}  // namespace wovenline
