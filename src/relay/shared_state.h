// What the threads of a relay share.
#pragma once

#include <atomic>
#include <deque>

#include "clock/relay_clocks.h"
#include "common/random.h"
#include "relay/call_directory.h"
#include "relay/lane_layout.h"
#include "relay/lane_path_store.h"
#include "relay/location_store.h"
#include "relay/mailbox.h"
#include "relay/published.h"
#include "relay/relay_config.h"
#include "relay/status_board.h"
#include "relay/thread_messages.h"
#include "routing/ingress_rates.h"
#include "routing/search_cache.h"

namespace wovenline {

struct SharedState {
  struct alignas(64) WorkerInput {
    // The result of the worker's last poll.
    std::atomic<Instant> next_poll_time = kNever;
    Mailbox<WorkerMessage> mailbox;
    HandoffQueue handoffs;
  };

  SharedState(const RelayConfig& relay_config, RelayClocks& relay_clocks, EntropySource& entropy_source,
              std::function<void(size_t)> wake, Instant start_time)
      : config(relay_config),
        lanes(config),
        clocks(relay_clocks),
        entropy(entropy_source),
        wake_thread(std::move(wake)),
        workers(config.worker_count),
        board(config.worker_count),
        ingress_rates(config.worker_count),
        loads(config.worker_count),
        calls(loads, start_time),
        locations(config.worker_count) {}

  size_t get_steered_worker(uint8_t steering_byte) const { return steering_byte % config.worker_count; }
  void wake_coordinator() const { wake_thread(config.worker_count); }
  void wake_workers() const {
    for (size_t index = 0; index < config.worker_count; ++index) wake_thread(index);
  }

  const RelayConfig config;
  const LaneLayout lanes;
  RelayClocks& clocks;
  EntropySource& entropy;
  const std::function<void(size_t)> wake_thread;
  std::deque<WorkerInput> workers;
  Mailbox<CoordinatorMessage> coordinator_mailbox;

  // From the driver.
  Published<MeshKeys> keys{config.keys};
  Published<HostClockSnapshot> host_clock;
  Published<std::vector<RelayContact>> members;
  std::atomic<bool> is_draining = false;
  Published<TrafficPolicy> policy;
  std::atomic<bool> is_drained_by_policy = false;
  std::atomic<bool> black_hole = false;
  // The relay has several neighbours, and no usable trunk.
  std::atomic<bool> is_isolated = false;

  // From the coordinator.
  Published<NeighbourViews> neighbours;
  Published<std::shared_ptr<const Topology>> topology;

  StatusBoard board;
  IngressRates ingress_rates;
  SearchCache searches;
  LanePathStore lane_paths;
  WorkerLoads loads;
  CallDirectory calls;
  LocationStore locations;
};

}  // namespace wovenline
