// Prints the costs that docs/routing.md quotes. Run with --gtest_also_run_disabled_tests.
#include <gtest/gtest.h>

#include <cmath>

#include "routing/path_finder.h"
#include "routing/path_selector.h"
#include "routing/router_mesh.h"
#include "routing/topology_builder.h"

namespace wovenline {
namespace {

// 40 regions at random points of a square of 120 ms, with links up to 30% longer than the straight line.
TopologyBuilder build_world(size_t relays_per_region) {
  const auto contacts = make_contacts(std::vector<size_t>(40, relays_per_region));
  TopologyBuilder builder(contacts);
  const auto get_position = [](size_t region, int axis) {
    return static_cast<double>(combine_hashes(region, axis) % 120);
  };
  for (const RelayContact& contact : contacts) {
    for (RelayId neighbour : plan_neighbours(contacts, contact.id)) {
      const size_t from = (contact.id - 1) / relays_per_region;
      const size_t to = (neighbour - 1) / relays_per_region;
      const double distance =
          std::hypot(get_position(from, 0) - get_position(to, 0), get_position(from, 1) - get_position(to, 1));
      const double stretch = 1 + static_cast<double>(combine_hashes(from, to) % 30) / 100;
      builder.add_link(contact.id, neighbour, from_milliseconds(distance * stretch));
    }
  }
  return builder;
}

template <typename Action>
double measure_nanoseconds(size_t count, Action action) {
  const auto start = std::chrono::steady_clock::now();
  for (size_t index = 0; index < count; ++index) action(index);
  return static_cast<double>((std::chrono::steady_clock::now() - start).count()) / static_cast<double>(count);
}

TEST(PathSpeedTest, DISABLED_SelectionAndSearch) {
  for (size_t relays_per_region : {8, 25}) {
    const size_t relay_count = 40 * relays_per_region;
    const auto topology = build_world(relays_per_region).build_topology(1);
    const double graph_ns = measure_nanoseconds(1, [&](size_t) { topology->get_region_graph(); });
    PathFinder finder;
    finder.set_topology(topology);
    const double search_ns =
        measure_nanoseconds(relay_count - 1, [&](size_t index) { ASSERT_TRUE(finder.find_route({1}, index + 2, {})); });
    PathSelector selector({}, 1, 1);
    selector.set_topology(topology);
    Instant now;
    const auto select_path = [&](RelayId egress, uint64_t flow_hash) {
      ASSERT_NE(selector.select_path(now, egress, flow_hash, make_priority(Layer::kAudio, 0), 150), nullptr);
    };
    const double first_ns = measure_nanoseconds(relay_count - 1, [&](size_t index) {
      now += 100ms;
      select_path(index + 2, 0);
    });
    // 10,000 flows to 46 egresses, in random order.
    const double select_ns = measure_nanoseconds(50'000'000, [&](size_t index) {
      const uint64_t flow_hash = mix_bits(mix_bits(index) % 10'000);
      select_path(2 + (flow_hash >> 32) % 46, flow_hash);
    });
    std::cout << relay_count << " relays: region graph " << graph_ns / 1000 << " us, search " << search_ns / 1000
              << " us, first packet to an egress " << first_ns / 1000 << " us, later packets " << select_ns << " ns\n";
  }
}

}  // namespace
}  // namespace wovenline
