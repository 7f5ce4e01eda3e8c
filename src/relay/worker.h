// One forwarding thread's share of a relay. It owns the parts, gives each the others that it calls, and runs them.
#pragma once

#include "relay/caller_table.h"
#include "relay/connection_table.h"
#include "relay/coordinator.h"
#include "relay/forwarder.h"
#include "relay/relay_message_handler.h"
#include "relay/trunk_table.h"
#include "relay/worker_context.h"

namespace wovenline {

struct Worker : WorkerContext {
  Worker(SharedState& shared_state, size_t worker_index, Instant start_time, MeshTime wall_time);

  void receive_datagram(Instant time, const NetworkPath& source, MutableBytes datagram, Duration socket_delay);
  Instant poll(Instant time, DatagramSink& sink);

  void set_topology(std::shared_ptr<const Topology> new_topology);
  void set_clock(const std::optional<MeshClockReading>& reading, Instant reading_time);
  void begin_drain();

  ConnectionTable connections{*this};
  CallerTable callers{*this, {connections, callers, forwarder, relay_messages}};
  TrunkTable trunks{*this, {connections, trunks, callers, forwarder}};
  Forwarder forwarder{*this, callers, trunks, relay_messages};
  RelayMessageHandler relay_messages{*this, callers, forwarder};
  // Only on worker 0.
  std::unique_ptr<Coordinator> coordinator;

 private:
  void advance_time(Instant time);
  void dispatch_datagram(const NetworkPath& source, MutableBytes datagram, Duration socket_delay);
  void run_batch(MailBatch& batch);
  void run_own_tasks();
  void flush_outboxes();
  void publish_status();

  Instant clock_expiry_time_ = kNever;
  Instant status_timeout_ = kDistantPast;
  MailBatch inbox_;
};

}  // namespace wovenline
