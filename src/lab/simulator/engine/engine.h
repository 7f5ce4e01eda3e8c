// A conservative parallel discrete-event engine that carries datagrams between nodes (docs/simulator.md).
//
// Nodes are grouped into partitions. Time advances in steps no longer than the least delay between two partitions,
// so within a step the partitions are independent and run on any thread. What they send is ordered by send time, source
// and sequence before it touches shared state, so the result does not depend on the threads.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "lab/network/source_ports.h"
#include "lab/simulator/engine/datagram_pool.h"
#include "lab/simulator/engine/event_queue.h"
#include "lab/simulator/engine/task_pool.h"

namespace wovenline {

class Engine;

// A mailbox has one bit per thread.
inline constexpr size_t kMaxSimulationThreadCount = 64;

// A relay or a caller. It sends through its own DatagramSink, from within its handlers and actions only.
class SimulatedNode : public DatagramSink {
 public:
  MutableBytes begin_datagram() final;
  void commit_datagram(const NetworkPath& path, size_t size) override;

  // Each generation is another address. What is sent to any but the current one is lost.
  void set_address_generation(uint8_t network_index, uint32_t generation);

 protected:
  virtual void receive_datagram(const NetworkPath& source, MutableBytes datagram) = 0;
  virtual void handle_timer() = 0;

  Duration get_time() const;
  // Replaces the node's timer; kEndOfTime cancels it.
  void set_engine_timer(Duration time);
  // The receiver gets segment with Transport::kTls.
  void send_tcp_segment(const NetworkPath& path, Bytes segment, size_t ip_size);
  bool is_caller() const { return endpoint_.is_caller(); }

  SourcePorts ports_;

 private:
  friend class Engine;
  struct Partition;

  AccessLink& get_access_link(uint8_t network_index);

  Engine* engine_ = nullptr;
  Partition* partition_ = nullptr;
  EngineNodeId id_ = 0;
  std::array<uint16_t, kLabNetworkCount> generations_{};
  uint64_t sent_count_ = 0;
  Duration timer_time_ = kEndOfTime;
  // The earliest entry of this node in the partition's timer queue.
  Duration queued_timer_time_ = kEndOfTime;
  Endpoint endpoint_;
  // Created on first use.
  std::array<std::unique_ptr<AccessLink>, kLabNetworkCount> access_links_;
  // By the source's ID and the caller's network.
  absl::flat_hash_map<uint32_t, ChannelOrder> orders_;
};

// Where a node is in the network and in the engine.
struct NodePlacement {
  Endpoint endpoint;
  uint32_t partition_index = 0;
};

struct EngineLayout {
  // Indexed by EngineNodeId.
  std::vector<NodePlacement> nodes;
  uint32_t partition_count = 0;
  // A datagram between partitions takes at least this long, even if its link is shorter.
  Duration lookahead{};
  // Optional. The partitions from this index on hold only callers, and no datagram reaches a caller in less than
  // caller_lookahead. They run that far ahead in one step, caller by caller, so that each one's state is loaded once.
  uint32_t first_leading_partition = UINT32_MAX;
  Duration caller_lookahead{};
};

class Engine {
 public:
  // model outlives the engine. thread_count is from 1 to kMaxSimulationThreadCount.
  Engine(NetworkModel& model, EngineLayout layout, Duration start_time, size_t thread_count);
  ~Engine();

  // The methods below are for the thread that owns the engine, between steps.

  // Every node of the layout is attached before the first step, and outlives the last one.
  void attach_node(EngineNodeId index, SimulatedNode& node);
  // Runs action in the node's partition at time, or at the start of the next step if that is later.
  void schedule_action(EngineNodeId index, Duration time, std::function<void()> action);

  // Everything before this time has happened.
  Duration get_time() const { return time_; }
  // The earliest time at which a partition may have work.
  Duration get_next_event_time() const;
  Duration get_lookahead() const { return layout_.lookahead; }
  // How far the leading partitions will have run after the step from start_time to end_time; without them, end_time.
  Duration find_leading_end_time(Duration start_time, Duration end_time) const;
  // end_time is at most get_lookahead() after get_next_event_time(). leading_end_time is at most what
  // find_leading_end_time returns; if it is earlier than end_time, that applies.
  void run_step(Duration end_time, Duration leading_end_time = Duration::min());

  WireCounters collect_wire_counters() const;
  uint64_t count_sent_datagrams() const;

 private:
  friend class SimulatedNode;
  using Partition = SimulatedNode::Partition;
  struct ThreadState;
  struct CappedLink;
  struct Mailbox;

  void send_datagram(SimulatedNode& source, const NetworkPath& path, Bytes bytes, size_t ip_size);
  void run_partition(uint32_t partition_index, ThreadState& thread);
  void run_in_time_order(Partition& partition);
  void run_in_node_order(Partition& partition);
  void run_due_nodes(Partition& partition, Duration end_time);
  void run_capped_link(uint32_t link_index, ThreadState& thread);
  void post_datagram(SimulatedDatagram* datagram, uint32_t mailbox_index, ThreadState& thread);
  void collect_datagrams(uint32_t mailbox_index, ThreadState& thread);
  void accept_datagram(SimulatedDatagram* datagram, Partition& partition);
  void deliver_datagram(SimulatedDatagram* datagram, Partition& partition);
  void run_tasks(size_t work_estimate);
  bool is_leading(uint32_t partition_index) const { return partition_index >= layout_.first_leading_partition; }
  // A partition has two mailboxes: one is filled during a step while the other is read.
  uint32_t get_filled_mailbox(uint32_t partition_index) const {
    return 2 * partition_index + (is_leading(partition_index) ? leading_step_ : step_) % 2;
  }
  uint32_t get_read_mailbox(uint32_t partition_index) const { return get_filled_mailbox(partition_index) ^ 1; }
  uint32_t get_link_mailbox(uint32_t link_index) const { return 2 * layout_.partition_count + link_index; }
  void run_task(size_t task_index, size_t thread_index);

  const Scenario& scenario_;
  const bool has_host_limits_;
  EngineLayout layout_;
  std::vector<SimulatedNode*> nodes_;
  std::vector<Partition> partitions_;
  // The directions of links between regions that have a cap at any time.
  std::vector<CappedLink> capped_links_;
  // Per ordered region pair: its index in capped_links_, or -1.
  std::vector<int> capped_link_indexes_;
  std::vector<Mailbox> mailboxes_;
  DatagramPool datagram_pool_;
  std::vector<ThreadState> threads_;
  Duration time_;
  Duration step_end_time_{};
  uint64_t step_ = 1;
  // The leading partitions have run until leading_time_, in leading_step_ steps.
  Duration leading_time_;
  Duration leading_end_time_{};
  uint64_t leading_step_ = 0;
  size_t last_step_event_count_ = 0;
  std::vector<uint32_t> task_indexes_;
  TaskPool task_pool_;
};

}  // namespace wovenline
