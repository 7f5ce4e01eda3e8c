#include "lab/simulator/engine/engine.h"

#include <bit>

#include "common/prefetch.h"
#include "lab/simulator/engine/addressing.h"
#include "lab/simulator/engine/capped_links.h"

namespace wovenline {
namespace {

// With fewer events in a step, at about 1 microsecond each, waking other threads costs more than it saves.
constexpr size_t kMinParallelEventCount = 100;
// Crossing a capped link costs about a tenth of an event.
constexpr size_t kLinkCrossingsPerEvent = 10;

// A datagram with its sort key, so that sorting does not touch the datagrams.
struct PostedDatagram {
  Duration send_time;
  // The source's index, then its sequence number.
  uint64_t order;
  SimulatedDatagram* datagram;
};

bool is_sent_earlier(const PostedDatagram& first, const PostedDatagram& second) {
  return first.send_time != second.send_time ? first.send_time < second.send_time : first.order < second.order;
}

void prefetch_datagram(const SimulatedDatagram* datagram) {
  for (size_t offset = 0; datagram != nullptr && offset < sizeof *datagram + kDatagramSizeClasses[0];
       offset += kCacheLineSize) {
    __builtin_prefetch(reinterpret_cast<const uint8_t*>(datagram) + offset);
  }
}

// A datagram's arrival, or with a null datagram a timer.
struct DueEvent {
  EngineNodeId node;
  Duration time;
  SimulatedDatagram* datagram;
};

}  // namespace

struct alignas(kCacheLineSize) Engine::ThreadState {
  NetworkShard network;
  DatagramCache datagram_cache;
  // Indexed by mailbox.
  std::vector<std::vector<PostedDatagram>> outboxes;
  std::vector<PostedDatagram> collected;
  std::vector<DueEvent> due_events;
  std::array<uint8_t, kMaxDatagramSize> send_buffer{};
  std::array<uint8_t, kMaxDatagramSize> receive_buffer{};
  size_t event_count = 0;
  size_t capped_datagram_count = 0;
  uint64_t sent_count = 0;
};

struct alignas(kCacheLineSize) SimulatedNode::Partition {
  Duration now{};
  Duration next_event_time = kEndOfTime;
  Random random{0};
  // The thread that runs the partition at present.
  Engine::ThreadState* thread = nullptr;
  EventQueue<SimulatedDatagram*> datagrams;
  EventQueue<SimulatedNode*> timers;
  EventQueue<std::function<void()>> actions;

  Duration find_next_event_time() const {
    return std::min({datagrams.get_next_time(), timers.get_next_time(), actions.get_next_time()});
  }
};

struct alignas(kCacheLineSize) Engine::CappedLink {
  Random random;
  // What leading partitions sent after the end of the step, in order.
  std::vector<PostedDatagram> held;
};

// The datagrams themselves are in the outboxes of the threads.
struct Engine::Mailbox {
  // One bit per thread that has posted.
  std::atomic<uint64_t> thread_mask{0};
};

MutableBytes SimulatedNode::begin_datagram() { return partition_->thread->send_buffer; }

void SimulatedNode::commit_datagram(const NetworkPath& path, size_t size) {
  engine_->send_datagram(*this, path, begin_datagram().first(size), size + path.remote.ip.get_header_size());
}

void SimulatedNode::send_tcp_segment(const NetworkPath& path, Bytes segment, size_t ip_size) {
  engine_->send_datagram(*this, path, segment, ip_size);
}

void SimulatedNode::set_address_generation(uint8_t network_index, uint32_t generation) {
  generations_[network_index] = generation == 0 ? 0 : 1 + (generation - 1) % (kGenerationCount - 1);
}

AccessLink& SimulatedNode::get_access_link(uint8_t network_index) {
  std::unique_ptr<AccessLink>& link = access_links_[network_index];
  if (!link) {
    link = std::make_unique<AccessLink>(endpoint_);
    link->caller.network_index = network_index;
  }
  return *link;
}

Duration SimulatedNode::get_time() const { return partition_->now; }

// A timer that moves later keeps its queue entry, and is queued again when that expires.
void SimulatedNode::set_engine_timer(Duration time) {
  timer_time_ = std::max(time, partition_->now);
  if (timer_time_ >= queued_timer_time_) return;
  queued_timer_time_ = timer_time_;
  partition_->timers.push_item(timer_time_, this);
}

Engine::Engine(NetworkModel& model, EngineLayout layout, Duration start_time, size_t thread_count)
    : scenario_(model.get_timeline().get_scenario()),
      has_host_limits_(std::ranges::count(scenario_.events, EventAction::kLimitPackets, &Event::action) > 0),
      layout_(std::move(layout)),
      nodes_(layout_.nodes.size()),
      partitions_(layout_.partition_count),
      capped_link_indexes_(index_capped_links(scenario_)),
      mailboxes_(get_link_mailbox(count_capped_links(capped_link_indexes_))),
      time_(start_time),
      leading_time_(start_time),
      task_pool_(thread_count, layout_.partition_count + count_capped_links(capped_link_indexes_),
                 [this](size_t task_index, size_t thread_index) { run_task(task_index, thread_index); }) {
  Random seeds(combine_hashes(scenario_.seed, kSimulatedNetwork));
  for (Partition& partition : partitions_) partition.random = Random(seeds());
  for (size_t count = count_capped_links(capped_link_indexes_); count > 0; --count) {
    capped_links_.push_back({Random(seeds())});
  }
  for (size_t index = 0; index < thread_count; ++index) {
    threads_.push_back({NetworkShard(model), DatagramCache(datagram_pool_)});
    threads_.back().outboxes.resize(mailboxes_.size());
  }
}

Engine::~Engine() = default;

void Engine::attach_node(EngineNodeId index, SimulatedNode& node) {
  nodes_[index] = &node;
  node.engine_ = this;
  node.partition_ = &partitions_[layout_.nodes[index].partition_index];
  node.id_ = index;
  node.endpoint_ = layout_.nodes[index].endpoint;
}

void Engine::schedule_action(EngineNodeId index, Duration time, std::function<void()> action) {
  Partition& partition = *nodes_[index]->partition_;
  partition.actions.push_item(std::max(time, is_leading(layout_.nodes[index].partition_index) ? leading_time_ : time_),
                              std::move(action));
  partition.next_event_time = partition.find_next_event_time();
}

Duration Engine::get_next_event_time() const {
  Duration time = kEndOfTime;
  for (uint32_t index = 0; index < partitions_.size(); ++index) {
    if (mailboxes_[is_leading(index) ? get_filled_mailbox(index) : get_read_mailbox(index)].thread_mask != 0)
      return time_;
    time = std::min(time, partitions_[index].next_event_time);
  }
  const auto holds_datagrams = [](const CappedLink& link) { return !link.held.empty(); };
  return time_ < leading_time_ && std::any_of(capped_links_.begin(), capped_links_.end(), holds_datagrams) ? time_
                                                                                                           : time;
}

Duration Engine::find_leading_end_time(Duration start_time, Duration end_time) const {
  return end_time <= leading_time_ ? leading_time_ : std::max(start_time + layout_.caller_lookahead, end_time);
}

void Engine::run_step(Duration end_time, Duration leading_end_time) {
  step_end_time_ = end_time;
  const bool runs_leading_partitions = end_time > leading_time_;
  leading_end_time_ = runs_leading_partitions ? std::max(leading_end_time, end_time) : leading_time_;
  leading_step_ += runs_leading_partitions;
  for (uint32_t index = 0; index < partitions_.size() && (runs_leading_partitions || !is_leading(index)); ++index) {
    const bool has_mail = mailboxes_[get_read_mailbox(index)].thread_mask != 0;
    if (has_mail || partitions_[index].next_event_time < (is_leading(index) ? leading_end_time_ : end_time))
      task_indexes_.push_back(index);
  }
  // The last step's count says nothing about the work of the leading partitions.
  if (!task_indexes_.empty() && is_leading(task_indexes_.back())) last_step_event_count_ = kMinParallelEventCount;
  run_tasks(last_step_event_count_);

  last_step_event_count_ = 0;
  size_t capped_datagram_count = 0;
  for (ThreadState& thread : threads_) {
    last_step_event_count_ += std::exchange(thread.event_count, 0);
    capped_datagram_count += std::exchange(thread.capped_datagram_count, 0);
  }
  const bool has_link_work = capped_datagram_count > 0 || time_ < leading_time_;
  for (uint32_t index = 0; has_link_work && index < capped_links_.size(); ++index) {
    if (mailboxes_[get_link_mailbox(index)].thread_mask != 0 || !capped_links_[index].held.empty())
      task_indexes_.push_back(layout_.partition_count + index);
  }
  run_tasks(capped_datagram_count / kLinkCrossingsPerEvent);
  time_ = end_time;
  leading_time_ = leading_end_time_;
  ++step_;
}

void Engine::run_tasks(size_t work_estimate) {
  if (work_estimate >= kMinParallelEventCount) {
    task_pool_.run_round(task_indexes_);
  } else {
    for (const uint32_t task_index : task_indexes_) run_task(task_index, 0);
  }
  task_indexes_.clear();
}

void Engine::run_task(size_t task_index, size_t thread_index) {
  if (task_index < layout_.partition_count) {
    run_partition(task_index, threads_[thread_index]);
  } else {
    run_capped_link(task_index - layout_.partition_count, threads_[thread_index]);
  }
}

void Engine::run_partition(uint32_t partition_index, ThreadState& thread) {
  Partition& partition = partitions_[partition_index];
  partition.thread = &thread;
  partition.now = is_leading(partition_index) ? leading_time_ : time_;
  collect_datagrams(get_read_mailbox(partition_index), thread);
  for (const PostedDatagram& posted : thread.collected) {
    const SimulatedNode* node = nodes_[posted.datagram->destination.node];
    __builtin_prefetch(&node->endpoint_);
    __builtin_prefetch(&node->orders_);
  }
  for (const PostedDatagram& posted : thread.collected) accept_datagram(posted.datagram, partition);
  is_leading(partition_index) ? run_in_node_order(partition) : run_in_time_order(partition);
}

void Engine::run_in_node_order(Partition& partition) {
  for (;;) {
    const Duration action_time = partition.actions.get_next_time();
    run_due_nodes(partition, std::min(action_time, leading_end_time_));
    if (action_time >= leading_end_time_) break;
    partition.now = action_time;
    partition.actions.pop_item()();
  }
  partition.next_event_time = partition.find_next_event_time();
}

// Callers do not send to each other, so each runs all its events before end_time at once.
void Engine::run_due_nodes(Partition& partition, Duration end_time) {
  std::vector<DueEvent>& events = partition.thread->due_events;
  events.clear();
  for (Duration time; (time = partition.datagrams.get_next_time()) < end_time;) {
    SimulatedDatagram* datagram = partition.datagrams.pop_item();
    events.push_back({datagram->destination.node, time, datagram});
  }
  for (Duration time; (time = partition.timers.get_next_time()) < end_time;) {
    SimulatedNode& node = *partition.timers.pop_item();
    if (node.queued_timer_time_ != time) continue;
    node.queued_timer_time_ = kEndOfTime;
    events.push_back({node.id_, time, nullptr});
  }
  std::stable_sort(events.begin(), events.end(),
                   [](const DueEvent& first, const DueEvent& second) { return first.node < second.node; });
  partition.thread->event_count += events.size();
  for (auto event = events.begin(); event != events.end();) {
    SimulatedNode& node = *nodes_[event->node];
    const auto run_timers = [&](Duration limit) {
      while (node.timer_time_ < limit) {
        partition.now = std::exchange(node.timer_time_, kEndOfTime);
        node.handle_timer();
      }
    };
    // This keeps set_engine_timer from queueing the timers that expire right here.
    const Duration queued_time = std::exchange(node.queued_timer_time_, Duration::min());
    for (; event != events.end() && event->node == node.id_; ++event) {
      if (event->datagram == nullptr) continue;
      run_timers(event->time);
      partition.now = event->time;
      if (event + 1 != events.end()) prefetch_datagram(event[1].datagram);
      deliver_datagram(event->datagram, partition);
    }
    run_timers(end_time);
    node.queued_timer_time_ = queued_time;
    node.set_engine_timer(node.timer_time_);
  }
}

void Engine::run_in_time_order(Partition& partition) {
  ThreadState& thread = *partition.thread;
  while ((partition.next_event_time = partition.find_next_event_time()) < step_end_time_) {
    partition.now = partition.next_event_time;
    ++thread.event_count;
    if (partition.actions.get_next_time() == partition.now) {
      partition.actions.pop_item()();
    } else if (partition.datagrams.get_next_time() == partition.now) {
      SimulatedDatagram* datagram = partition.datagrams.pop_item();
      if (SimulatedDatagram* const* next = partition.datagrams.peek_item()) prefetch_datagram(*next);
      deliver_datagram(datagram, partition);
    } else if (SimulatedNode& node = *partition.timers.pop_item(); node.queued_timer_time_ == partition.now) {
      node.queued_timer_time_ = kEndOfTime;
      const Duration timer_time = std::exchange(node.timer_time_, kEndOfTime);
      timer_time <= partition.now ? node.handle_timer() : node.set_engine_timer(timer_time);
    }
  }
}

void Engine::run_capped_link(uint32_t link_index, ThreadState& thread) {
  collect_datagrams(get_link_mailbox(link_index), thread);
  std::vector<PostedDatagram>& held = capped_links_[link_index].held;
  const auto first_new = held.insert(held.end(), thread.collected.begin(), thread.collected.end());
  std::inplace_merge(held.begin(), first_new, held.end(), is_sent_earlier);
  const auto first_later = std::partition_point(
      held.begin(), held.end(), [&](const PostedDatagram& posted) { return posted.send_time < step_end_time_; });
  for (const PostedDatagram& posted : std::span(held.begin(), first_later)) {
    SimulatedDatagram* datagram = posted.datagram;
    const NodePlacement& destination = layout_.nodes[datagram->destination.node];
    thread.network.cross_mesh_link(datagram->transit, layout_.nodes[datagram->source.node].endpoint,
                                   destination.endpoint, capped_links_[link_index].random);
    post_datagram(datagram, get_filled_mailbox(destination.partition_index), thread);
  }
  held.erase(held.begin(), first_later);
}

void Engine::send_datagram(SimulatedNode& source, const NetworkPath& path, Bytes bytes, size_t ip_size) {
  const NodeAddress destination_address = to_node_address(path.remote);
  if (destination_address.node >= nodes_.size()) return;
  Partition& partition = *source.partition_;
  ThreadState& thread = *partition.thread;
  const Endpoint& sender = source.endpoint_;
  const NodePlacement& receiver = layout_.nodes[destination_address.node];
  ++thread.sent_count;

  SimulatedDatagram* datagram = thread.datagram_cache.allocate_datagram(bytes);
  datagram->transit = Transit(partition.now, ip_size);
  datagram->transit.is_tcp = path.transport != Transport::kUdp;
  datagram->source = {source.id_, source.generations_.at(path.network_id), path.network_id,
                      source.ports_.get_port(path)};
  datagram->destination = destination_address;
  datagram->sequence = source.sent_count_++;
  if (sender.is_caller() || receiver.endpoint.is_caller() || datagram->source.port + destination_address.port > 0) {
    datagram->transit.flow_hash =
        hash_five_tuple(std::bit_cast<uint64_t>(datagram->source), std::bit_cast<uint64_t>(destination_address));
  }
  if (has_host_limits_) thread.network.cross_host(datagram->transit, sender, partition.now);
  if (sender.is_caller()) {
    thread.network.cross_access_link(datagram->transit, source.get_access_link(path.network_id),
                                     LinkDirection::kForward, partition.random);
  }
  const int link_index = capped_link_indexes_[sender.region * scenario_.regions.size() + receiver.endpoint.region];
  if (link_index >= 0) {
    ++thread.capped_datagram_count;
    return post_datagram(datagram, get_link_mailbox(link_index), thread);
  }
  thread.network.cross_mesh_link(datagram->transit, sender, receiver.endpoint, partition.random);
  if (&partitions_[receiver.partition_index] == &partition) return accept_datagram(datagram, partition);
  post_datagram(datagram, get_filled_mailbox(receiver.partition_index), thread);
}

void Engine::post_datagram(SimulatedDatagram* datagram, uint32_t mailbox_index, ThreadState& thread) {
  if (datagram->transit.copy_count == 0) return thread.datagram_cache.release_datagram(datagram);
  std::vector<PostedDatagram>& outbox = thread.outboxes[mailbox_index];
  if (outbox.empty()) mailboxes_[mailbox_index].thread_mask |= uint64_t{1} << (&thread - threads_.data());
  const uint64_t order = uint64_t{datagram->source.node} << (64 - kNodeIndexBits) | datagram->sequence;
  outbox.push_back({datagram->transit.send_time, order, datagram});
}

void Engine::collect_datagrams(uint32_t mailbox_index, ThreadState& thread) {
  thread.collected.clear();
  for (uint64_t mask = mailboxes_[mailbox_index].thread_mask.exchange(0); mask != 0; mask &= mask - 1) {
    std::vector<PostedDatagram>& outbox = threads_[std::countr_zero(mask)].outboxes[mailbox_index];
    for (const PostedDatagram& posted : outbox) __builtin_prefetch(posted.datagram, 1);
    thread.collected.insert(thread.collected.end(), outbox.begin(), outbox.end());
    outbox.clear();
  }
  std::sort(thread.collected.begin(), thread.collected.end(),
            [](const auto& first, const auto& second) { return is_sent_earlier(first, second); });
}

// The receiver's partition owns its downlink and the order of what reaches it.
void Engine::accept_datagram(SimulatedDatagram* datagram, Partition& partition) {
  SimulatedNode& node = *nodes_[datagram->destination.node];
  Transit& transit = datagram->transit;
  if (node.endpoint_.is_caller()) {
    partition.thread->network.cross_access_link(transit, node.get_access_link(datagram->destination.network_index),
                                                LinkDirection::kReverse, partition.random);
  }
  if (transit.copy_count == 0 || (transit.is_tcp && transit.corrupted))
    return partition.thread->datagram_cache.release_datagram(datagram);
  const uint8_t network_index = std::max(datagram->source.network_index, datagram->destination.network_index);
  NetworkShard::finish_transit(transit, node.orders_[datagram->source.node * kLabNetworkCount + network_index]);
  if (transit.corrupted) flip_random_bit(datagram->get_bytes(), partition.random);
  partition.datagrams.push_item(std::max(transit.arrival_time, partition.now), datagram);
}

void Engine::deliver_datagram(SimulatedDatagram* datagram, Partition& partition) {
  SimulatedNode& node = *nodes_[datagram->destination.node];
  const NodeAddress& destination = datagram->destination;
  if (has_host_limits_) partition.thread->network.cross_host(datagram->transit, node.endpoint_, partition.now);
  std::optional<NetworkPath> source = node.ports_.find_path(destination.port, to_socket_address(datagram->source));
  if (source && datagram->transit.copy_count > 0 &&
      destination.generation == node.generations_[destination.network_index]) {
    if (datagram->transit.is_tcp) source->transport = Transport::kTls;
    const MutableBytes bytes = datagram->get_bytes();
    // A receiver decrypts in place, so each further copy needs its own bytes.
    for (uint8_t copy_index = 1; copy_index < datagram->transit.copy_count; ++copy_index) {
      std::copy(bytes.begin(), bytes.end(), partition.thread->receive_buffer.begin());
      node.receive_datagram(*source, {partition.thread->receive_buffer.data(), bytes.size()});
    }
    node.receive_datagram(*source, bytes);
  }
  partition.thread->datagram_cache.release_datagram(datagram);
}

WireCounters Engine::collect_wire_counters() const {
  WireCounters counters(scenario_);
  for (const ThreadState& thread : threads_) counters.merge_counters(thread.network.get_counters());
  return counters;
}

uint64_t Engine::count_sent_datagrams() const {
  uint64_t count = 0;
  for (const ThreadState& thread : threads_) count += thread.sent_count;
  return count;
}

}  // namespace wovenline
