#pragma once

#include "clock/standstill_detector.h"
#include "relay/cpu_budget.h"
#include "relay/expiring_table.h"
#include "relay/hello_limiter.h"
#include "relay/thread_context.h"
#include "relay/trunk_congestion.h"
#include "routing/path_selector.h"
#include "wire/packet.h"

namespace wovenline {

// What the parts of one worker have in common, such as its copies of the relay's state. It refers to none of the parts.
struct WorkerContext : ThreadContext {
  WorkerContext(SharedState& shared_state, size_t worker_index, Instant start_time);

  void post_to_coordinator(CoordinatorMessage message) { coordinator_outbox_.push_back(std::move(message)); }
  void hand_off_datagram(size_t worker_index, const NetworkPath& source, Bytes datagram) {
    handoff_batches_[worker_index].append_record(&source, {}, datagram);
  }
  void hand_off_packet(size_t worker_index, const Packet& packet);

  // Rate-limited, so it may be called for every unroutable packet.
  void request_path(RelayId destination);
  // Tells every worker's trunk_congestion. bottleneck_rate is set if the trunk sheds.
  void announce_congestion(RelayId neighbour, std::optional<DataRate> bottleneck_rate);
  bool is_draining() const { return drain_start_time != kNever; }
  // A relay that only the policy drains still accepts callers, who may have no other.
  bool should_move_callers() const { return is_draining() || is_drained_by_policy; }

  const size_t index;
  // How long the last datagram of this pass waited in the socket, if that is long enough to matter.
  Duration socket_backlog{};
  MeshKeys keys;
  // When keys last changed.
  Instant keys_time;
  TrunkCongestion trunk_congestion;
  // nullopt until RelayClocks::is_ready holds.
  std::optional<HostClockSnapshot> clock;
  StandstillDetector standstill;
  std::shared_ptr<const Topology> topology;
  CpuBudget cpu;
  HelloLimiter hello_limiter;
  PathSelector paths;
  // See RelayStatus.
  SentBytes access_bytes{};
  std::map<std::string, SentBytes> trunk_bytes;
  Instant drain_start_time = kNever;
  bool is_drained_by_policy = false;

 protected:
  // Posts everything that is for other threads.
  void flush_outboxes();

 private:
  std::vector<CoordinatorMessage> coordinator_outbox_;
  std::vector<HandoffBatch> handoff_batches_;
  ExpiringTable<RelayId, bool> path_requests_;
};

}  // namespace wovenline
