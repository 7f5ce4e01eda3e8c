#include <gtest/gtest.h>

#include <numeric>

#include "mesh/memory_mesh.h"
#include "relay/call_directory.h"
#include "relay/worker_balancer.h"
#include "wire/caller_cost.h"
#include "wire/datagram_header.h"

namespace wovenline {
namespace {

Grant make_grant(CallId call_id, const LayerRates& rates = MemoryMesh::kDefaultRates) {
  Grant grant;
  grant.call_id = call_id;
  grant.rates_kbit_s = rates;
  return grant;
}

TEST(CallDirectoryTest, CallKeepsItsWorkerWhileTheLeaseIsRenewed) {
  WorkerLoads loads(4);
  CallDirectory calls(loads, Instant{0s});
  EXPECT_EQ(calls.place_call(Instant{0s}, make_grant(2)), 2);
  loads.get_entry(2).estimated_load = 0.9;
  for (Instant now{0s}; now < Instant{600s}; now += 5s) calls.renew_lease(now, 2, 2);
  EXPECT_EQ(calls.place_call(Instant{620s}, make_grant(2)), 2);
  EXPECT_EQ(calls.place_call(Instant{700s}, make_grant(2)), 0);
  calls.renew_lease(Instant{720s}, 2, 2);
  EXPECT_EQ(calls.find_worker(2), 0);
}

// Each worker has a load that no cost explains, and each call takes between half and twice its estimate.
TEST(CallDirectoryTest, UnevenCallsLeaveTheBusiestWorkerNearTheMean) {
  constexpr size_t kWorkerCount = 16;
  Random random(1);
  WorkerLoads loads(kWorkerCount);
  CallDirectory calls(loads, Instant{0s});
  WorkerBalancer balancer(loads, Instant{0s});
  std::array<double, kWorkerCount> true_loads{};
  for (double& load : true_loads) load = static_cast<double>(random.draw_below(200)) / 1000;
  const auto get_mean_load = [&] { return std::accumulate(true_loads.begin(), true_loads.end(), 0.0) / kWorkerCount; };
  for (Instant now{200ms}; get_mean_load() < 0.5; now += 200ms) {
    for (int count = 0; count < 30; ++count) {
      const LayerRates rates = random.draw_below(2) == 0 ? LayerRates{64} : MemoryMesh::kDefaultRates;
      const size_t index = calls.place_call(now, make_grant(random(), rates));
      const uint32_t cost = estimate_caller_cost(rates, rates);
      loads.get_entry(index).caller_cost += cost;
      true_loads[index] += cost * kLoadPerCost * static_cast<double>(50 + random.draw_below(150)) / 100;
    }
    for (size_t index = 0; index < kWorkerCount; ++index) {
      loads.get_entry(index).busy_seconds += true_loads[index] * 0.2;
      loads.get_entry(index).measured_seconds += 0.2;
    }
    balancer.update_estimates(now, {});
  }
  EXPECT_LE(std::ranges::max(true_loads) / get_mean_load(), 1.05);
}

// Two relays without a detour, on which each caller reaches only its own relay.
class PlacementTest : public testing::Test {
 protected:
  static constexpr size_t kWorkerCount = 4;

  void start_mesh(size_t second_worker_count = kWorkerCount) {
    mesh = std::make_unique<MemoryMesh>(
        std::vector<RelayConfig>{{.worker_count = kWorkerCount}, {.worker_count = second_worker_count}});
    relay_by_caller_.clear();
    mesh->filter = [this](const MemoryMesh::Datagram& datagram) {
      // Only media is this large.
      if (datagram.bytes.size() > 1000) workers[datagram.source] = datagram.bytes[kSteeringByteOffset];
      const auto caller = relay_by_caller_.find(datagram.source);
      return caller == relay_by_caller_.end() || datagram.destination == mesh->get_address(caller->second);
    };
  }

  std::pair<MemoryMesh::Caller&, MemoryMesh::Caller&> add_call(CallId call_id) {
    const auto call = mesh->add_call(call_id);
    relay_by_caller_.insert({{call.first.address, 1}, {call.second.address, 2}});
    call.first.payload_sizes = call.second.payload_sizes = {120, 700, 1100};
    return call;
  }

  void record_load(RelayId id, size_t worker_index, Duration cpu_time) {
    mesh->get_relay(id).record_load(worker_index,
                                    {.interval = 50ms, .cpu_time = cpu_time, .load = to_seconds(cpu_time) / 0.05});
  }

  std::unique_ptr<MemoryMesh> mesh;
  // The worker to which each address has last sent media.
  std::map<SocketAddress, size_t> workers;

 private:
  std::map<SocketAddress, RelayId> relay_by_caller_;
};

TEST_F(PlacementTest, CallAvoidsABusyWorkerAndSurvivesItsStall) {
  start_mesh();
  for (int count = 0; count < 60; ++count) {
    record_load(1, 3, 25ms);
    mesh->run_for(50ms);
  }
  const auto [first, second] = add_call(3);
  mesh->run_for(3s);
  EXPECT_NE(workers.at(first.address), 3);
  EXPECT_EQ(workers.at(second.address), 3);
  mesh->set_worker_stalled(1, 3, true);
  mesh->run_for(500ms);
  EXPECT_EQ(mesh->measure_delivery(first, second, 2s)[0], 1);
  EXPECT_EQ(mesh->measure_delivery(second, first, 2s)[0], 1);
  mesh->get_relay(1).apply_control_update({.revoked_calls = {3}});
  mesh->run_for(500ms);
  EXPECT_EQ(mesh->measure_delivery(first, second, 1s)[0], 0);
}

TEST_F(PlacementTest, TrunkAndCallStartBesideAStalledWorker) {
  for (const size_t second_worker_count : {size_t{1}, kWorkerCount}) {
    for (size_t stalled_index = 0; stalled_index < kWorkerCount; ++stalled_index) {
      SCOPED_TRACE(testing::Message() << stalled_index << " stalled, " << second_worker_count << " workers");
      start_mesh(second_worker_count);
      mesh->run_for(2ms);
      mesh->set_worker_stalled(1, stalled_index, true);
      mesh->run_for(2s);
      const auto [first, second] = add_call(kWorkerCount + stalled_index);
      mesh->run_for(2s);
      EXPECT_EQ(mesh->measure_delivery(first, second, 1s)[0], 1);
      EXPECT_EQ(mesh->measure_delivery(second, first, 1s)[0], 1);
    }
  }
}

// The lane is the whole imbalance, and takes two to six times the load that its cost suggests.
TEST(WorkerBalancerTest, LaneSettlesUnderAConstantLoad) {
  for (const double lane_load : {0.04, 0.12}) {
    constexpr size_t kWorkerCount = 4;
    Random random(1);
    WorkerLoads loads(kWorkerCount);
    WorkerBalancer balancer(loads, Instant{0s});
    LaneLoad lane{.key = {2, 0}, .cost = 20'000};
    Instant move_time{0s};
    int move_count = 0;
    for (Instant now{200ms}; now < Instant{5min}; now += 200ms) {
      for (size_t index = 0; index < kWorkerCount; ++index) {
        const double load = 0.3 + (index == lane.worker_index ? lane_load : 0);
        loads.get_entry(index).caller_cost = 300'000;
        loads.get_entry(index).busy_seconds += 0.2 * load * static_cast<double>(97 + random.draw_below(7)) / 100;
        loads.get_entry(index).measured_seconds += 0.2;
      }
      lane.is_movable = now - move_time >= 5s;
      balancer.update_estimates(now, {&lane, 1});
      const std::optional<WorkerBalancer::LaneMove> move = balancer.choose_move({&lane, 1});
      if (!move) continue;
      lane.worker_index = move->worker_index;
      move_time = now;
      ++move_count;
    }
    EXPECT_GE(move_count, 1) << lane_load;
    EXPECT_LE(move_count, 2) << lane_load;
  }
}

}  // namespace
}  // namespace wovenline
