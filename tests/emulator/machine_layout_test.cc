#include "lab/addressing/machine_layout.h"

#include <gtest/gtest.h>

#include <set>

#include "lab/scenario/scenario_parser.h"

namespace wovenline {
namespace {

std::vector<std::string> list_addresses(size_t machine_count) {
  std::vector<std::string> addresses;
  for (size_t index = 1; index <= machine_count; ++index) addresses.push_back("192.0.2." + std::to_string(index));
  return addresses;
}

TEST(MachineLayoutTest, RelaysOfOneMachineHaveTrunksToFewOtherMachines) {
  const Scenario scenario = load_scenario(WOVENLINE_SOURCE_DIR "/scenarios/world_320.toml");
  for (const size_t machine_count : {41, 64, 81}) {
    const MachineLayout layout(scenario, list_addresses(machine_count), 0);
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
  const MachineLayout layout(scenario, list_addresses(48), 0);
  for (RelayIndex relay = 0; relay < scenario.relays.size(); ++relay) {
    EXPECT_EQ(layout.get_node_machine(relay) < 8, scenario.relays[relay].region == 0) << scenario.relays[relay].name;
  }
}

TEST(MachineLayoutTest, NamedRegionsRunOnlyOnTheMachinesThatNameThem) {
  const Scenario scenario = parse_scenario(R"(duration_s = 1
      regions = [{ name = "a", relays = 3 }, { name = "b", relays = 1 }, { name = "c", relays = 2 }])",
                                           "test.toml");
  const MachineLayout layout(scenario, {"192.0.2.1", "192.0.2.2/relays=a", "192.0.2.3/relays=a+relays=c"}, 0);
  std::vector<MachineIndex> machines;
  for (RelayIndex relay = 0; relay < scenario.relays.size(); ++relay)
    machines.push_back(layout.get_node_machine(relay));
  EXPECT_EQ(machines, (std::vector<MachineIndex>{1, 2, 1, 0, 2, 2}));
}

}  // namespace
}  // namespace wovenline
