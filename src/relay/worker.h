// One forwarding thread's share of a relay. Its parts reach each other through this struct, and other workers only
// through their mailboxes.
#pragma once

#include "relay/caller_table.h"
#include "relay/connection_table.h"
#include "relay/coordinator.h"
#include "relay/cpu_budget.h"
#include "relay/forwarder.h"
#include "relay/hello_limiter.h"
#include "relay/relay_message_handler.h"
#include "relay/shared_state.h"
#include "relay/trunk_table.h"

namespace wovenline {

struct Worker {
  Worker(SharedState& shared_state, size_t worker_index, Instant start_time, MeshTime wall_time);

  void receive_datagram(Instant time, const NetworkPath& source, MutableBytes datagram, Duration socket_delay);
  Instant poll(Instant time, DatagramSink& sink);

  // Mail is delivered in order, at the end of the current or next poll. A worker may post to itself.
  void post_task(size_t worker_index, WorkerTask task) { outboxes_[worker_index].tasks.push_back(std::move(task)); }
  void post_to_all(const WorkerTask& task);
  template <typename Task>
  void post_to_coordinator(Task task) {
    post_task(0, [task = std::move(task)](Worker& worker) { task(*worker.coordinator); });
  }
  void hand_off_datagram(size_t worker_index, const NetworkPath& source, Bytes datagram);
  void hand_off_packet(size_t worker_index, const Packet& packet);

  void set_topology(std::shared_ptr<const Topology> new_topology);
  void set_clock(const std::optional<MeshClockReading>& reading, Instant reading_time);
  // Rate-limited, so it may be called for every unroutable packet.
  void request_path(RelayId destination);
  void begin_drain();
  bool is_draining() const { return drain_start_time_ != kNever; }
  bool has_congested_trunk() const { return now - trunk_congestion_time < kCongestionMemory; }

  // Rounds a periodic timeout to this relay's 100 ms grid, so that an idle relay wakes rarely.
  Instant align_timeout(Instant timeout) const;
  void increment_counter(RelayCounter counter) { ++counters_[static_cast<size_t>(counter)]; }
  const RelayCounters& get_counters() const { return counters_; }

  SharedState& shared;
  const size_t index;
  Instant now;
  Random random;
  MeshKeys keys;
  // When keys last changed.
  Instant keys_time;
  // When a trunk of this worker last had a priority limit.
  Instant trunk_congestion_time = kDistantPast;
  // nullopt until the relay has mesh time, and while the last reading is too old to be a proof.
  std::optional<MeshClockReading> clock;
  std::shared_ptr<const Topology> topology;
  CpuBudget cpu;
  HelloLimiter hello_limiter;
  PathSelector paths;
  // See RelayStatus.
  SentBytes access_bytes{};
  std::map<std::string, SentBytes> trunk_bytes;
  ConnectionTable connections{*this};
  CallerTable callers{*this};
  TrunkTable trunks{*this};
  Forwarder forwarder{*this};
  RelayMessageHandler relay_messages{*this};
  // Only on worker 0.
  std::unique_ptr<Coordinator> coordinator;

 private:
  // Outlasts a redial, after which a trunk has forgotten its limit.
  static constexpr Duration kCongestionMemory = 5s;

  void advance_time(Instant time);
  void dispatch_datagram(const NetworkPath& source, MutableBytes datagram, Duration socket_delay);
  void append_record(size_t worker_index, const NetworkPath* source, Bytes header, Bytes body);
  void run_batch(MailBatch& batch);
  void run_own_tasks();
  void flush_outboxes();
  void publish_status();

  const Instant grid_origin_;
  Instant clock_expiry_time_ = kNever;
  Instant status_timeout_ = kDistantPast;
  Instant drain_start_time_ = kNever;
  ExpiringTable<RelayId, bool> path_requests_;
  RelayCounters counters_{};
  std::vector<MailBatch> outboxes_;
  MailBatch inbox_;
};

}  // namespace wovenline
