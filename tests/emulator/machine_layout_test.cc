#include "lab/addressing/machine_layout.h"

#include <gtest/gtest.h>

#include <set>

#include "lab/addressing/relay_placement.h"
#include "lab/scenario/scenario_parser.h"

namespace wovenline {
namespace {

TEST(MachineLayoutTest, RelaysOfOneMachineHaveTrunksToFewOtherMachines) {
  const Scenario scenario = load_scenario(WOVENLINE_SOURCE_DIR "/scenarios/world_320.toml");
  for (const size_t machine_count : {41, 64, 81}) {
    std::vector<std::string> descriptions;
    for (size_t index = 1; index <= machine_count; ++index) descriptions.push_back("192.0.2." + std::to_string(index));
    const MachineLayout layout(scenario, descriptions, 0);
    std::vector<std::set<MachineIndex>> peers(machine_count);
    for (RelayIndex first = 0; first < 320; ++first) {
      for (RelayIndex second = 0; second < 320; ++second) {
        if (first / 8 != second / 8 && first % 8 != second % 8) continue;
        peers[layout.get_node_machine(first)].insert(layout.get_node_machine(second));
      }
    }
    size_t peer_count = 0;
    for (const std::set<MachineIndex>& machines : peers) {
      EXPECT_FALSE(machines.empty());
      peer_count += machines.size();
    }
    EXPECT_LT(peer_count / machine_count, 24) << machine_count;
  }
}

TEST(MachineLayoutTest, BusiestRegionHasMachinesOfItsOwn) {
  const Scenario scenario = load_scenario(WOVENLINE_SOURCE_DIR "/scenarios/world_320.toml");
  const std::vector<size_t> machines = place_relays(scenario, 40);
  for (RelayIndex relay = 0; relay < scenario.relays.size(); ++relay) {
    EXPECT_EQ(machines[relay] < 8, scenario.relays[relay].region == 0) << scenario.relays[relay].name;
  }
}

}  // namespace
}  // namespace wovenline
