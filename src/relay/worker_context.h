#pragma once

#include "clock/mesh_clock.h"
#include "relay/cpu_budget.h"
#include "relay/expiring_table.h"
#include "relay/hello_limiter.h"
#include "relay/shared_state.h"
#include "relay/trunk_congestion.h"
#include "routing/path_selector.h"
#include "wire/packet.h"

namespace wovenline {

class Coordinator;

// What the parts of one worker have in common: the time, copies of the relay's state, counters and outgoing mail. It
// refers to none of the parts.
struct WorkerContext {
  WorkerContext(SharedState& shared_state, size_t worker_index, Instant start_time);

  // Mail is delivered in order, at the end of the current or next poll. A worker may post to itself.
  void post_task(size_t worker_index, WorkerTask task) { outboxes[worker_index].tasks.push_back(std::move(task)); }
  void post_to_all(const WorkerTask& task) {
    for (MailBatch& outbox : outboxes) outbox.tasks.push_back(task);
  }
  void post_to_coordinator(std::function<void(Coordinator&)> task);
  void hand_off_datagram(size_t worker_index, const NetworkPath& source, Bytes datagram) {
    outboxes[worker_index].append_record(&source, {}, datagram);
  }
  void hand_off_packet(size_t worker_index, const Packet& packet);

  // Rate-limited, so it may be called for every unroutable packet.
  void request_path(RelayId destination);
  // Tells every worker's trunk_congestion. bottleneck_rate is set if the trunk sheds.
  void announce_congestion(RelayId neighbour, std::optional<DataRate> bottleneck_rate);
  bool is_draining() const { return drain_start_time != kNever; }

  // Rounds a periodic timeout to this relay's 100 ms grid, so that an idle relay wakes rarely.
  Instant align_timeout(Instant timeout) const;
  void increment_counter(RelayCounter counter) { ++counters[static_cast<size_t>(counter)]; }

  SharedState& shared;
  const size_t index;
  Instant now;
  // How long the last datagram of this pass waited in the socket, if that is long enough to matter.
  Duration socket_backlog{};
  Random random;
  MeshKeys keys;
  // When keys last changed.
  Instant keys_time;
  TrunkCongestion trunk_congestion;
  // nullopt until the relay has mesh time, and while the last reading is too old to be a proof.
  std::optional<MeshClockReading> clock;
  std::shared_ptr<const Topology> topology;
  CpuBudget cpu;
  HelloLimiter hello_limiter;
  PathSelector paths;
  // See RelayStatus.
  SentBytes access_bytes{};
  std::map<std::string, SentBytes> trunk_bytes;
  Instant drain_start_time = kNever;
  RelayCounters counters{};
  std::vector<MailBatch> outboxes;

 private:
  const Instant grid_origin_;
  ExpiringTable<RelayId, bool> path_requests_;
};

}  // namespace wovenline
