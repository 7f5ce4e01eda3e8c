#include "lab/network/network_model.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "lab/network/rebind_schedule.h"
#include "lab/scenario/scenario_parser.h"

namespace wovenline {
namespace {

constexpr RelayIndex kA0 = 0;
constexpr RelayIndex kA1 = 1;
constexpr RelayIndex kB0 = 2;
constexpr RelayIndex kB1 = 3;
constexpr RelayIndex kC0 = 4;
constexpr RelayIndex kD0 = 5;

// a - b is 30 ms with link_keys, a - c - b is 20 + 25 ms, and d has no link.
class TestNetwork {
 public:
  explicit TestNetwork(const std::string& link_keys, const std::string& more_lines = "")
      : scenario(parse_scenario(R"(duration_s = 100
regions = [{ name = "a", relays = 2 }, { name = "b", relays = 2 }, { name = "c" }, { name = "d" }]
calls = [{ name = "main", count = 50, from = "a", to = "b", access = { delay_ms = 20, reverse_delay_ms = 5 } }]
links = [{ between = ["a", "c"], delay_ms = 20 }, { between = ["c", "b"], delay_ms = 25 },
         { between = ["a", "b"], delay_ms = 30)" +
                                    (link_keys.empty() ? "" : ", " + link_keys) + " }]\n" + more_lines,
                                "test.toml")) {}

  Endpoint get_relay(RelayIndex relay) const { return Endpoint::for_relay(scenario, relay); }

  Transit send_datagram(Duration now, RelayIndex source = kA0, RelayIndex destination = kB0, size_t size = 1000) {
    return shard.transmit_datagram(now, get_relay(source), get_relay(destination), size, orders_[{source, destination}],
                                   random);
  }

  // Returns nullopt if the datagram is lost.
  std::optional<Duration> measure_delay(Duration now, const Terminal& source, const Terminal& destination) {
    ChannelOrder order;
    const Transit transit = shard.transmit_datagram(now, source, destination, 100, order, random);
    return transit.copy_count == 0 ? std::nullopt : std::optional(transit.arrival_time - now);
  }
  std::optional<Duration> measure_delay(Duration now, RelayIndex source, RelayIndex destination) {
    return measure_delay(now, get_relay(source), get_relay(destination));
  }

  Scenario scenario;
  NetworkModel model{scenario, scenario.events};
  NetworkShard shard{model};
  Random random{1};

 private:
  std::map<std::pair<RelayIndex, RelayIndex>, ChannelOrder> orders_;
};

TEST(NetworkModel, AddsTheDelaysOfAllSegments) {
  TestNetwork network("reverse_delay_ms = 40");
  AccessLink caller(Endpoint::for_caller(0, 0, 0));
  AccessLink unlisted_caller(Endpoint::for_caller(0, kNoGroup, 0));
  EXPECT_EQ(network.measure_delay(0s, kA0, kB0), 30ms);
  EXPECT_EQ(network.measure_delay(0s, kB0, kA0), 40ms);
  EXPECT_EQ(network.measure_delay(0s, kA0, kA1), 250us);
  EXPECT_EQ(network.measure_delay(0s, kA0, kD0), std::nullopt);
  EXPECT_EQ(network.measure_delay(0s, caller, network.get_relay(kA0)), 20ms);
  EXPECT_EQ(network.measure_delay(0s, caller, network.get_relay(kB0)), 50ms);
  EXPECT_EQ(network.measure_delay(0s, network.get_relay(kB0), caller), 45ms);
  EXPECT_EQ(network.measure_delay(0s, unlisted_caller, network.get_relay(kA1)), 10ms);
}

TEST(NetworkModel, ReleasesBatchesPeriodicallyInOneDirection) {
  TestNetwork network("reverse_batch_ms = 100");
  std::map<Duration, int> batch_sizes;
  for (Duration now = -1s; now < 1s; now += 10ms) ++batch_sizes[network.send_datagram(now, kB0, kA0).arrival_time];
  ASSERT_EQ(batch_sizes.size(), 21);
  EXPECT_EQ(batch_sizes.rbegin()->first - batch_sizes.begin()->first, 2s);
  EXPECT_EQ(std::next(batch_sizes.begin())->second, 10);
  EXPECT_EQ(network.measure_delay(0s, kA0, kB0), 30ms);
}

TEST(NetworkModel, ReordersByTheConfiguredDelay) {
  TestNetwork network("reorder_percent = 50, reorder_ms = 45");
  std::map<Duration, int> delay_counts;
  for (Duration now{}; now < 1s; now += 1ms) ++delay_counts[network.send_datagram(now).arrival_time - now];
  EXPECT_NEAR(delay_counts[75ms], 500, 50);
  EXPECT_EQ(delay_counts[30ms] + delay_counts[75ms], 1000);
}

TEST(NetworkModel, LossSparesPacketsUpToTheThreshold) {
  TestNetwork network("loss_percent = 100, loss_above_bytes = 528");
  EXPECT_EQ(network.send_datagram(0s, kA0, kB0, 528).copy_count, 1);
  EXPECT_EQ(network.send_datagram(0s, kA0, kB0, 529).copy_count, 0);
}

TEST(NetworkModel, LossyEcmpMemberTakesTheListeningPortsAndItsShareOfOtherFiveTuples) {
  TestNetwork network("ecmp_loss_percent = 100, ecmp_members = 5");
  const auto is_lost = [&](RelayIndex source, RelayIndex destination, uint32_t flow_hash) {
    Transit transit(0s, 100);
    transit.flow_hash = flow_hash;
    ChannelOrder order;
    return network.shard
               .transmit_datagram(transit, network.get_relay(source), network.get_relay(destination), order,
                                  network.random)
               .copy_count == 0;
  };
  EXPECT_TRUE(is_lost(kA0, kB0, 0));
  int lossy_count = 0;
  for (uint64_t port = 1; port <= 1000; ++port) {
    const bool is_lossy = is_lost(kA0, kB0, hash_five_tuple(port, 0));
    EXPECT_EQ(is_lost(kB0, kA0, hash_five_tuple(0, port)), is_lossy);
    lossy_count += is_lossy ? 1 : 0;
  }
  EXPECT_NEAR(lossy_count, 200, 40);
}

// Offers 1,000 packets/s of 100 bytes for 10 s, and returns how many arrive.
int count_delivered_packets(const std::string& access_keys, bool is_tcp) {
  TestNetwork network("", R"(events = [{ at_s = 0, action = "set_access", group = "main", )" + access_keys + " }]");
  AccessLink caller(Endpoint::for_caller(0, 0, 0));
  ChannelOrder order;
  int delivered_count = 0;
  for (Duration now{}; now < 10s; now += 1ms) {
    Transit transit(now, 100);
    transit.is_tcp = is_tcp;
    delivered_count +=
        network.shard.transmit_datagram(transit, caller, network.get_relay(kA0), order, network.random).copy_count;
  }
  return delivered_count;
}

TEST(NetworkModel, UdpPolicersSpareTcp) {
  EXPECT_NEAR(count_delivered_packets("udp_capacity_mbit_s = 0.056", false), 700, 1);
  EXPECT_EQ(count_delivered_packets("udp_capacity_mbit_s = 0", false), 0);
  EXPECT_NEAR(count_delivered_packets("udp_packets_per_second = 250, packet_window_ms = 100", false), 2500, 25);
  EXPECT_EQ(count_delivered_packets("udp_capacity_mbit_s = 0, udp_packets_per_second = 1", true), 10'000);
}

TEST(NetworkModel, HostPacketLimitCountsBothDirectionsOfOneRelay) {
  TestNetwork network(
      "", R"(events = [{ at_s = 0, until_s = 2, action = "limit_packets", target = "a-0", packets_per_second = 2 }])");
  EXPECT_TRUE(network.measure_delay(0s, kA0, kB0));
  EXPECT_TRUE(network.measure_delay(1ms, kC0, kA0));
  EXPECT_FALSE(network.measure_delay(2ms, kA0, kA1));
  EXPECT_FALSE(network.measure_delay(3ms, kB0, kA0));
  EXPECT_TRUE(network.measure_delay(4ms, kA1, kB0));
  EXPECT_TRUE(network.measure_delay(1s, kA0, kB0));
}

TEST(NetworkModel, SetAccessSelectsTheRegionAndNetworkOfUnlistedCallers) {
  TestNetwork network("",
                      R"(events = [{ at_s = 0, action = "set_access", region = "b", network = 2, delay_ms = 70 }])");
  AccessLink first_network(Endpoint::for_caller(1, kNoGroup, 1));
  AccessLink second_network(Endpoint::for_caller(1, kNoGroup, 1, 1));
  AccessLink other_region(Endpoint::for_caller(0, kNoGroup, 0, 1));
  EXPECT_EQ(network.measure_delay(0s, first_network, network.get_relay(kB0)), 10ms);
  EXPECT_EQ(network.measure_delay(0s, second_network, network.get_relay(kB0)), 70ms);
  EXPECT_EQ(network.measure_delay(0s, other_region, network.get_relay(kA0)), 10ms);
  EXPECT_EQ(network.shard.get_counters().get_total_summary().access_bytes, 300);
  EXPECT_EQ(network.shard.get_counters().get_total_summary().second_access_bytes, 200);
}

TEST(NetworkModel, InjectedTraceIsTheSameAtAnyTimeOfInjection) {
  const auto list_delays = [](Duration injection_time) {
    TestNetwork network("");
    const char* text = R"(events = [{ at_s = 0, action = "set_access", region = "a", trace_model = "weak" }])";
    network.model.get_timeline().add_events(parse_event_file(text, "-", network.scenario), injection_time);
    AccessLink caller(Endpoint::for_caller(0, kNoGroup, 0));
    std::vector<Duration> delays;
    for (Duration time{}; time < 2s; time += 20ms)
      delays.push_back(network.measure_delay(injection_time + time, caller, network.get_relay(kA0)).value());
    return delays;
  };
  EXPECT_EQ(list_delays(1s), list_delays(7'654'321us));
  EXPECT_GT(std::ranges::max(list_delays(1s)), 20ms);
}

TEST(NetworkModel, JitterIsUniformAndKeepsOrder) {
  TestNetwork network("jitter_ms = 10");
  Duration delay_sum{};
  for (Duration now{}; now < 100s; now += 10ms) delay_sum += network.send_datagram(now).arrival_time - now;
  EXPECT_NEAR(to_milliseconds(delay_sum) / 10'000, 35, 0.1);
  Duration last_arrival_time{};
  for (Duration now = 100s; now < 101s; now += 100us) {
    const Duration arrival_time = network.send_datagram(now).arrival_time;
    ASSERT_GE(arrival_time, last_arrival_time);
    ASSERT_LE(arrival_time, now + 40ms);
    last_arrival_time = arrival_time;
  }
}

TEST(NetworkModel, RandomConditionsMatchTheirPercentages) {
  TestNetwork network("loss_percent = 15, reorder_percent = 5, duplicate_percent = 2, corrupt_percent = 1");
  double delivered_count = 0;
  double reordered_count = 0;
  double duplicated_count = 0;
  double corrupted_count = 0;
  for (Duration now{}; now < 100s; now += 1ms) {
    const Transit transit = network.send_datagram(now);
    delivered_count += transit.copy_count > 0;
    reordered_count += transit.arrival_time == now + 40ms;
    duplicated_count += transit.copy_count == 2;
    corrupted_count += transit.corrupted;
  }
  EXPECT_NEAR(delivered_count / 100'000, 0.85, 0.004);
  EXPECT_NEAR(reordered_count / delivered_count, 0.05, 0.003);
  EXPECT_NEAR(duplicated_count / delivered_count, 0.02, 0.002);
  EXPECT_NEAR(corrupted_count / delivered_count, 0.01, 0.002);
}

TEST(NetworkModel, OutagesHaveTheSetLengthAndShareAndAreCommonToAllPairs) {
  TestNetwork network("loss_percent = 15, burst_ms = 10");
  Duration outage_time{};
  int outage_count = 0;
  bool was_lost = false;
  for (Duration now{}; now < 100s; now += 500us) {
    const bool is_lost = network.send_datagram(now).copy_count == 0;
    ASSERT_EQ(network.send_datagram(now, kA1, kB1).copy_count == 0, is_lost);
    outage_time += is_lost ? 500us : 0us;
    outage_count += is_lost && !was_lost;
    was_lost = is_lost;
  }
  EXPECT_NEAR(to_seconds(outage_time), 15, 1.5);
  EXPECT_NEAR(to_milliseconds(outage_time) / outage_count, 10, 0.8);
}

TEST(NetworkModel, RelayPairsAndRemoteCallersShareOneCap) {
  TestNetwork network("capacity_mbit_s = 8, queue_ms = 100");
  AccessLink caller(Endpoint::for_caller(0, 0, 0));
  ChannelOrder order;
  int delivered_count = 0;
  Duration longest_delay{};
  for (Duration now{}; now < 10s; now += 1ms) {
    const Transit transit = network.send_datagram(now);
    longest_delay = std::max(longest_delay, transit.arrival_time - now);
    delivered_count += transit.copy_count + network.send_datagram(now, kA1, kB1).copy_count;
    delivered_count +=
        network.shard.transmit_datagram(now, caller, network.get_relay(kB0), 1000, order, network.random).copy_count;
  }
  EXPECT_NEAR(delivered_count, 10'100, 2);
  EXPECT_EQ(longest_delay, 130ms);
  EXPECT_NEAR(network.shard.get_counters().get_total_summary().max_queue_drop_percent.value_or(0), 66.7, 0.1);
  EXPECT_EQ(network.measure_delay(10s, kB0, kA0), 30100us);
}

TEST(NetworkModel, PacketQueueDropsSmallDatagramsLikeLargeOnes) {
  TestNetwork network("capacity_mbit_s = 8, queue_ms = 1", R"(events = [
  { at_s = 1, action = "set_link", between = ["a", "b"], queue_packets = 10 },
  { at_s = 2, action = "set_link", between = ["a", "b"], queue_ms = 20 }])");
  for (int index = 0; index < 10; ++index) ASSERT_EQ(network.send_datagram(1s).copy_count, 1);
  EXPECT_EQ(network.measure_delay(1s, kA0, kB0), std::nullopt);
  EXPECT_EQ(network.measure_delay(1001ms, kA0, kB0), 39100us);
  int delivered_count = 0;
  for (int index = 0; index < 30; ++index) delivered_count += network.send_datagram(2s).copy_count;
  EXPECT_EQ(delivered_count, 20);
}

TEST(NetworkModel, BacklogLeavesAtTheNewRateAfterItsCapRises) {
  for (const std::string link : {"capacity_mbit_s = 80", "queue_ms = 50"}) {
    TestNetwork network(link, R"(events = [
    { at_s = 1, until_s = 2, action = "set_link", between = ["a", "b"], capacity_mbit_s = 0.8, queue_ms = 2000 },
    { at_s = 1.95, action = "set_link", between = ["a", "b"], mtu = 1400 }])");
    for (int index = 0; index < 109; ++index) ASSERT_EQ(network.send_datagram(1900ms).copy_count, 1);
    // Ten datagrams leave before the rise, and the others take 100 us each under the link's own cap.
    const Duration datagram_time = link.starts_with("capacity") ? 100us : 0us;
    EXPECT_EQ(network.send_datagram(1900ms).arrival_time, 2030ms + 100 * datagram_time);
    EXPECT_EQ(network.send_datagram(2s).arrival_time, 2030ms + 101 * datagram_time);
  }
}

TEST(NetworkModel, VaryingCapacityIsUniformAndKeepsTheQueueSizeInBytes) {
  TestNetwork network("capacity_mbit_s = 8, queue_ms = 50, capacity_variation_percent = 60");
  std::deque<Duration> departure_times;
  size_t max_queued_count = 0;
  double delivered_count = 0;
  Duration longest_delay{};
  for (Duration now{}; now < 100s; now += 500us) {
    const Transit transit = network.send_datagram(now);
    if (transit.copy_count == 0) continue;
    ++delivered_count;
    longest_delay = std::max(longest_delay, transit.arrival_time - 30ms - now);
    departure_times.push_back(transit.arrival_time - 30ms);
    while (departure_times.front() <= now) departure_times.pop_front();
    max_queued_count = std::max(max_queued_count, departure_times.size());
  }
  EXPECT_NEAR(delivered_count / 100'000, 0.7, 0.025);
  EXPECT_NEAR(max_queued_count, 50, 1);
  EXPECT_NEAR(to_milliseconds(longest_delay), 50 / 0.4, 3);
}

// Sends datagram_size bytes every millisecond for 100 s, and returns the competing flows' share of their fair share.
double measure_competing_share(TestNetwork& network, size_t datagram_size, Duration* mean_delay = nullptr) {
  Duration delay_sum{};
  int delivered_count = 0;
  for (Duration now{}; now < 100s; now += 1ms) {
    const Transit transit = network.send_datagram(now, kA0, kB0, datagram_size);
    delivered_count += transit.copy_count;
    delay_sum += (transit.arrival_time - now) * transit.copy_count;
  }
  if (mean_delay != nullptr) *mean_delay = delay_sum / delivered_count;
  WireCounters counters(network.scenario);
  counters.merge_json(network.shard.get_counters().to_json());
  const CompetingBytes bytes = counters.get_total_summary().competing_bytes;
  return static_cast<double>(bytes.delivered) / static_cast<double>(bytes.fair_share);
}

TEST(NetworkModel, CompetingFlowsTakeTheSpareCapacityAndFillTheQueue) {
  TestNetwork network("capacity_mbit_s = 8, queue_ms = 100, competing_flows = 3");
  Duration mean_delay{};
  EXPECT_NEAR(measure_competing_share(network, 100, &mean_delay), 0.9 / 0.75, 0.01);
  EXPECT_GT(mean_delay, 30ms + 70ms);
}

TEST(NetworkModel, CompetingFlowYieldsToAnUnresponsiveSender) {
  TestNetwork network("capacity_mbit_s = 8, queue_ms = 100, competing_flows = 1");
  EXPECT_NEAR(measure_competing_share(network, 900), 0.1 / 0.5, 0.03);
}

// In CUBIC's Reno-friendly region the mean window is 1.22 / sqrt(loss) packets.
TEST(NetworkModel, CompetingFlowFollowsTheResponseFunctionUnderRandomLoss) {
  TestNetwork network("capacity_mbit_s = 100, loss_percent = 1, competing_flows = 1");
  const double expected_mbit_s = 12.2 * 1500 * 8 / 0.08 / 1e6;
  EXPECT_NEAR(measure_competing_share(network, 100) * 50, expected_mbit_s, 0.2 * expected_mbit_s);
}

TEST(NetworkModel, PolicerPassesItsBucketWithoutDelay) {
  TestNetwork network("capacity_mbit_s = 8, queue_ms = 0");
  for (int index = 0; index < 5; ++index) EXPECT_EQ(network.send_datagram(0s).arrival_time, 30ms);
  EXPECT_EQ(network.send_datagram(0s).copy_count, 0);
  EXPECT_EQ(network.send_datagram(1ms).copy_count, 1);
}

TEST(NetworkModel, DropsPacketsAboveTheMtu) {
  TestNetwork network("mtu = 1124");
  EXPECT_EQ(network.send_datagram(0s, kA0, kB0, 1124).copy_count, 1);
  EXPECT_EQ(network.send_datagram(0s, kA0, kB0, 1125).copy_count, 0);
}

TEST(NetworkTimeline, UndoingAnEventKeepsOverlappingOnes) {
  TestNetwork network("", R"(events = [
  { at_s = 1, until_s = 3, action = "set_link", between = ["a", "b"], delay_ms = 50 },
  { at_s = 2, until_s = 6, action = "set_link", between = ["b", "a"], one_way = true, delay_ms = 70 },
  { at_s = 4, until_s = 5, action = "brownout", region = "b", delay_ms = 90 }])");
  const std::vector<std::array<Duration, 2>> expected_delays{{30ms, 30ms}, {50ms, 50ms}, {50ms, 70ms}, {30ms, 70ms},
                                                             {90ms, 90ms}, {30ms, 70ms}, {30ms, 30ms}};
  for (size_t second = 0; second < expected_delays.size(); ++second) {
    EXPECT_EQ(network.measure_delay(second * 1s, kA0, kB0), expected_delays[second][0]) << second;
    EXPECT_EQ(network.measure_delay(second * 1s, kB0, kA0), expected_delays[second][1]) << second;
  }
  EXPECT_EQ(network.measure_delay(4s, kC0, kB1), 90ms);
  EXPECT_EQ(network.measure_delay(4s, kC0, kA1), 20ms);
}

TEST(NetworkTimeline, RelayEventsAffectOnlyThatPair) {
  TestNetwork network("", R"(events = [
  { at_s = 0, action = "cut_link", between = ["a-0", "b-0"], one_way = true },
  { at_s = 0, action = "set_link", between = ["a-0", "a-1"], delay_ms = 7, capacity_mbit_s = 0.8 },
  { at_s = 1, action = "set_link", between = ["a", "b"], delay_ms = 60 }])");
  EXPECT_EQ(network.measure_delay(0s, kA0, kB0), std::nullopt);
  EXPECT_EQ(network.measure_delay(0s, kA0, kB1), 30ms);
  EXPECT_EQ(network.measure_delay(0s, kA1, kA0), 8ms);
  EXPECT_EQ(network.measure_delay(1s, kB0, kA0), 60ms);
  EXPECT_EQ(network.measure_delay(1s, kA0, kB0), std::nullopt);
}

TEST(NetworkTimeline, SetAccessChangesTheStatedShareOfCallers) {
  TestNetwork network("",
                      R"(events = [{ at_s = 1, action = "set_access", group = "main", percent = 30, delay_ms = 3 }])");
  int changed_count = 0;
  for (uint32_t index = 0; index < 100; ++index) {
    AccessLink caller(Endpoint::for_caller(0, 0, index));
    EXPECT_EQ(network.measure_delay(0s, caller, network.get_relay(kA0)), 20ms);
    changed_count += network.measure_delay(1s, network.get_relay(kA0), caller) == 3ms;
  }
  EXPECT_EQ(changed_count, 30);
}

TEST(NetworkTimeline, PartitionIncludesCallersAndControlNodesOfARegion) {
  TestNetwork network("", R"(mesh = { control_regions = ["a", "b", "c"] }
events = [{ at_s = 1, action = "partition", sides = [["a"], ["b"]] }])");
  AccessLink caller(Endpoint::for_caller(0, 0, 0));
  const auto get_control = [&](uint32_t index) { return Endpoint::for_control(network.scenario, index); };
  EXPECT_EQ(network.shard.get_state(0s).get_stream_delay(get_control(0), get_control(1)), 30ms);
  EXPECT_EQ(network.shard.get_state(1s).get_stream_delay(get_control(0), get_control(1)), std::nullopt);
  EXPECT_EQ(network.shard.get_state(1s).get_stream_delay(get_control(2), network.get_relay(kB0)), 25ms);
  EXPECT_EQ(network.shard.get_state(1s).get_stream_delay(Endpoint{}, get_control(0)), 1ms);
  EXPECT_EQ(network.measure_delay(1s, caller, network.get_relay(kB0)), std::nullopt);
  EXPECT_EQ(network.measure_delay(1s, caller, network.get_relay(kC0)), 40ms);
}

TEST(NetworkTimeline, PartitionOfTheLeaderKeepsItsFirstBinding) {
  TestNetwork network("", R"(events = [{ at_s = 1, action = "partition", sides = [["control-leader"], ["a"]] }])");
  network.model.get_timeline().bind_control_leader(1s, 2);
  network.model.get_timeline().bind_control_leader(2s, 0);
  const NetworkState& state = network.shard.get_state(3s);
  EXPECT_FALSE(state.is_reachable(Endpoint::for_control(network.scenario, 2), network.get_relay(kA0)));
  EXPECT_TRUE(state.is_reachable(Endpoint::for_control(network.scenario, 0), network.get_relay(kA0)));
}

TEST(NetworkTimeline, InjectedEventsCountFromTheirOffset) {
  TestNetwork network("");
  EXPECT_EQ(network.measure_delay(500s, kA0, kB0), 30ms);
  const std::string text = R"(events = [{ at_s = 0, until_s = 1, action = "cut_link", between = ["a", "b"] }])";
  network.model.get_timeline().add_events(parse_event_file(text, "-", network.scenario), 500s);
  EXPECT_EQ(network.measure_delay(500s, kA0, kB0), std::nullopt);
  EXPECT_EQ(network.measure_delay(501s, kA0, kB0), 30ms);
}

TEST(NetworkState, ShortestDelayAvoidsCutLinks) {
  TestNetwork network("", R"(events = [
  { at_s = 1, action = "cut_link", between = ["a-0", "b-0"] },
  { at_s = 2, action = "cut_link", between = ["a", "b"] },
  { at_s = 3, action = "partition", sides = [["c-0"], ["b"]] }])");
  const auto get_delay = [&](Duration time) {
    return network.shard.get_state(time).get_shortest_delay(Endpoint::for_caller(0, 0, 0),
                                                            Endpoint::for_caller(1, 0, 1));
  };
  EXPECT_EQ(get_delay(1s), 55ms);
  EXPECT_EQ(get_delay(2s), 70ms);
  EXPECT_EQ(get_delay(3s), std::nullopt);
}

TEST(WireCounters, CountMeasuredTimeAndWindowsAndMergeThroughJson) {
  TestNetwork network("", R"(windows = [{ name = "late", from_s = 5, until_s = 6 }])");
  AccessLink caller(Endpoint::for_caller(0, 0, 0));
  network.send_datagram(-1s, kC0, kB0);
  network.send_datagram(1s, kA0, kB0);
  network.send_datagram(1s, kB0, kA0);
  network.send_datagram(5s, kA0, kA1, 500);
  network.measure_delay(5s, caller, network.get_relay(kB0));
  WireCounters counters = network.shard.get_counters();
  counters.merge_json(counters.to_json());
  const WireSummary total = counters.get_total_summary();
  EXPECT_EQ(total.relay_bytes, 5000);
  EXPECT_EQ(total.access_bytes, 200);
  EXPECT_EQ(total.relay_pair_count, 2);
  EXPECT_EQ(total.max_relay_kbit_s, 16);
  EXPECT_EQ(counters.get_window_summary(0).relay_bytes, 1000);
  EXPECT_EQ(counters.get_window_summary(0).relay_pair_count, 1);
  EXPECT_TRUE(counters.has_carried(kC0, kB0));
  EXPECT_FALSE(counters.has_carried(kB0, kC0));
}

TEST(RebindSchedule, UndoingARebindRestoresTheEarlierAddress) {
  const TestNetwork network("", R"(events = [{ at_s = 2, until_s = 3, action = "rebind", group = "main" },
                                             { at_s = 1, until_s = 4, action = "rebind", group = "main" }])");
  RebindSchedule schedule;
  schedule.add_events(network.scenario.events, 0s);
  std::vector<uint32_t> generations;
  for (Duration time = 0s; time <= 4s; time += 1s)
    generations.push_back(schedule.get_generation(Endpoint::for_caller(0, 0, 7), time));
  EXPECT_EQ(generations, (std::vector<uint32_t>{0, 2, 1, 2, 0}));
}

}  // namespace
}  // namespace wovenline
