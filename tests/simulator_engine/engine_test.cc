#include "lab/simulator/engine/engine.h"

#include <gmock/gmock.h>

#include <numeric>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/engine/addressing.h"

namespace wovenline {
namespace {

using testing::ElementsAre;

constexpr EngineNodeId kRelayCount = 6;
constexpr EngineNodeId kNodeCount = 40;

// Records what it receives. With a non-zero interval, it sends to random nodes, with contents that depend on all of it.
class TestNode final : public SimulatedNode {
 public:
  using SimulatedNode::ports_;
  using SimulatedNode::set_engine_timer;

  void send_to(NodeAddress destination) {
    ByteVector bytes(100 + digest % 1300, static_cast<uint8_t>(digest));
    send_datagram({to_socket_address(destination)}, bytes);
  }

  uint64_t digest = 0;
  Duration send_interval{};
  bool sends_to_callers = true;
  std::vector<Duration> arrival_times;
  std::vector<NetworkPath> sources;
  std::vector<Duration> timer_times;

 private:
  void receive_datagram(const NetworkPath& source, MutableBytes datagram) override {
    arrival_times.push_back(get_time());
    sources.push_back(source);
    const uint64_t byte_sum = std::accumulate(datagram.begin(), datagram.end(), uint64_t{0});
    digest = combine_hashes(combine_hashes(digest, byte_sum), source.remote.ip.to_ipv4() + get_time().count());
  }

  void handle_timer() override {
    timer_times.push_back(get_time());
    if (send_interval == 0us) return;
    digest = combine_hashes(digest, 1);
    send_to({static_cast<EngineNodeId>(digest % kRelayCount)});
    if (sends_to_callers) send_to({static_cast<EngineNodeId>(digest % kNodeCount)});
    set_engine_timer(get_time() + send_interval);
  }
};

// Three regions of two relays, each region a partition, and callers in four more partitions.
class TestMesh {
 public:
  TestMesh(const std::string& conditions, size_t thread_count, bool has_leading_callers = false)
      : scenario_(parse_scenario(R"(duration_s = 1
regions = [{ name = "a", relays = 2 }, { name = "b", relays = 2 }, { name = "c", relays = 2 }]
links = [{ between = ["a", "b"], delay_ms = 30 }, { between = ["a", "c"], delay_ms = 2 }]
[[calls]]
name = "main"
count = 20
from = "a"
to = "b"
[calls.access]
)" + conditions + "\n[link_defaults]\n" +
                                     conditions,
                                 "test.toml")),
        engine(model_, make_layout(has_leading_callers), 0us, thread_count) {
    for (EngineNodeId index = 0; index < kNodeCount; ++index) engine.attach_node(index, nodes[index]);
  }

  void run_until(Duration end_time) {
    while (engine.get_time() < end_time) {
      const Duration start_time = engine.get_next_event_time();
      const Duration step_end_time = std::min(start_time + engine.get_lookahead(), end_time);
      engine.run_step(step_end_time, std::min(engine.find_leading_end_time(start_time, step_end_time), end_time));
    }
  }

 private:
  EngineLayout make_layout(bool has_leading_callers) const {
    EngineLayout layout{.partition_count = 7, .lookahead = 2ms};
    if (has_leading_callers) {
      layout.first_leading_partition = 3;
      layout.caller_lookahead = kDefaultAccessDelay;
    }
    for (EngineNodeId index = 0; index < kNodeCount; ++index) {
      layout.nodes.push_back(index < kRelayCount
                                 ? NodePlacement{Endpoint::for_relay(scenario_, index), index / 2}
                                 : NodePlacement{Endpoint::for_caller(index % 2, 0, index), 3 + index % 4});
    }
    return layout;
  }

  Scenario scenario_;
  NetworkModel model_{scenario_, scenario_.events};

 public:
  std::array<TestNode, kNodeCount> nodes;
  Engine engine;
};

TEST(Engine, DeliversAfterTheExactLinkDelay) {
  TestMesh mesh("", 1);
  mesh.engine.schedule_action(0, 1234us, [&] {
    for (const EngineNodeId destination : {1, 2, 4, 6, 7}) mesh.nodes[0].send_to({destination});
  });
  mesh.run_until(1s);
  EXPECT_THAT(mesh.nodes[1].arrival_times, ElementsAre(1484us));
  EXPECT_THAT(mesh.nodes[2].arrival_times, ElementsAre(31234us));
  EXPECT_THAT(mesh.nodes[4].arrival_times, ElementsAre(3234us));
  EXPECT_THAT(mesh.nodes[6].arrival_times, ElementsAre(11234us));
  EXPECT_THAT(mesh.nodes[7].arrival_times, ElementsAre(41234us));
}

TEST(Engine, DropsWhatIsSentToAnOldAddress) {
  TestMesh mesh("", 1);
  mesh.engine.schedule_action(6, 5ms, [&] { mesh.nodes[6].set_address_generation(0, 1); });
  mesh.engine.schedule_action(0, 0ms, [&] { mesh.nodes[0].send_to({6, 0}); });
  mesh.engine.schedule_action(0, 1ms, [&] { mesh.nodes[0].send_to({6, 1}); });
  mesh.run_until(1s);
  EXPECT_THAT(mesh.nodes[6].arrival_times, ElementsAre(11ms));
}

TEST(Engine, ReplyReturnsToItsNetworkAndPortUnlessThatIsClosed) {
  TestMesh mesh("", 1);
  const SocketAddress relay = to_socket_address({0});
  const std::array<NetworkPath, 3> paths{
      {{.remote = relay}, {.remote = relay, .port_index = 1}, {.remote = relay, .network_id = 1}}};
  mesh.engine.schedule_action(6, 0ms, [&] {
    for (const NetworkPath& path : paths) mesh.nodes[6].send_datagram(path, to_bytes("request"));
    mesh.nodes[6].ports_.close_port(0, 0);
  });
  mesh.engine.schedule_action(0, 20ms, [&] {
    for (const NetworkPath& source : mesh.nodes[0].sources) mesh.nodes[0].send_datagram(source, to_bytes("reply"));
  });
  mesh.run_until(1s);
  EXPECT_THAT(mesh.nodes[6].sources, ElementsAre(paths[1], paths[2]));
  EXPECT_EQ(mesh.nodes[0].sources.at(0).remote.ip, mesh.nodes[0].sources.at(1).remote.ip);
  EXPECT_NE(mesh.nodes[0].sources.at(0).remote.ip, mesh.nodes[0].sources.at(2).remote.ip);
  const WireSummary wire = mesh.engine.collect_wire_counters().get_total_summary();
  EXPECT_EQ(3 * wire.second_access_bytes, wire.access_bytes);
}

TEST(Engine, OnlyTheLastTimerOfANodeExpires) {
  TestMesh mesh("", 1);
  mesh.engine.schedule_action(0, 0ms, [&] {
    for (const Duration time : {30ms, 10ms, 20ms}) mesh.nodes[0].set_engine_timer(time);
    for (const Duration time : {Duration{10ms}, kEndOfTime}) mesh.nodes[1].set_engine_timer(time);
  });
  mesh.run_until(1s);
  EXPECT_THAT(mesh.nodes[0].timer_times, ElementsAre(20ms));
  EXPECT_THAT(mesh.nodes[1].timer_times, ElementsAre());
}

TEST(Engine, ResultIsTheSameForAnyThreadCount) {
  const auto compute_digests = [](size_t thread_count) {
    TestMesh mesh("jitter_ms = 3\nloss_percent = 5\nduplicate_percent = 2\ncorrupt_percent = 2\ncapacity_mbit_s = 40",
                  thread_count);
    for (EngineNodeId index = 0; index < kNodeCount; ++index) {
      mesh.nodes[index].digest = index;
      mesh.nodes[index].send_interval = 250us;
      mesh.engine.schedule_action(index, 0us, [&mesh, index] { mesh.nodes[index].set_engine_timer(0us); });
    }
    mesh.run_until(300ms);
    EXPECT_GT(mesh.engine.collect_wire_counters().get_total_summary().max_queue_drop_percent, 10);
    std::vector<uint64_t> digests;
    for (const TestNode& node : mesh.nodes) digests.push_back(node.digest);
    return digests;
  };
  const std::vector<uint64_t> expected_digests = compute_digests(1);
  EXPECT_EQ(compute_digests(2), expected_digests);
  EXPECT_EQ(compute_digests(7), expected_digests);
}

TEST(TaskPool, RunsEachTaskOncePerRoundAndRethrows) {
  std::vector<int> run_counts(9);
  TaskPool pool(4, run_counts.size(), [&](size_t task_index, size_t) {
    if (task_index == 8) throw std::runtime_error("task 8");
    ++run_counts[task_index];
  });
  for (int round = 0; round < 2000; ++round) pool.run_round(std::vector<uint32_t>{0, 1, 2, 5, 7});
  EXPECT_THAT(run_counts, ElementsAre(2000, 2000, 2000, 0, 0, 2000, 0, 2000, 0));
  EXPECT_THROW(pool.run_round(std::vector<uint32_t>{0, 8}), std::runtime_error);
}

// The caps are full, so any change in the order at a link would change which datagrams pass.
TEST(Engine, CallersThatRunAheadSeeTheSameDatagramsAtTheSameTimes) {
  const auto compute_digests = [](size_t thread_count, bool has_leading_callers) {
    TestMesh mesh("capacity_mbit_s = 20", thread_count, has_leading_callers);
    for (EngineNodeId index = 0; index < kNodeCount; ++index) {
      mesh.nodes[index].digest = index;
      mesh.nodes[index].send_interval = 700us + index * 13us;
      mesh.nodes[index].sends_to_callers = index < kRelayCount;
      mesh.engine.schedule_action(index, index * 1100us, [&mesh, index] { mesh.nodes[index].set_engine_timer(0us); });
    }
    mesh.run_until(300ms);
    EXPECT_GT(mesh.nodes[kNodeCount - 1].arrival_times.size(), 5);
    std::vector<uint64_t> digests;
    digests.reserve(kNodeCount);
    for (const TestNode& node : mesh.nodes) digests.push_back(node.digest);
    return digests;
  };
  const std::vector<uint64_t> expected_digests = compute_digests(1, false);
  EXPECT_EQ(compute_digests(1, true), expected_digests);
  EXPECT_EQ(compute_digests(4, true), expected_digests);
}

}  // namespace
}  // namespace wovenline
