// The hub's neighbours. Each is a relay that emulates its links, and returns the packets of the light calls to the hub.
// So every light caller costs the hub one ingress and one egress over a trunk, as a caller of a two-relay call does.
#include <thread>

#include "delay_line.h"
#include "drivers.h"
#include "net/send_batch.h"
#include "relay/relay.h"
#include "relay/worker.h"
#include "runtime/support/signal_receiver.h"

namespace wovenline::rated_load {
namespace {

constexpr Duration kClockObservationInterval = 250ms;

// Stands for one caller, and sends what it receives back to the hub.
class MirrorLink final : public CallerLink {
 public:
  MirrorLink(Worker& worker, const Ticket& ticket, RelayId hub_id)
      : CallerLink(
            worker, worker.connections, worker.callers,
            {open_grant(ticket.sealed_grant, worker.keys).value(), GrantSeal(ticket.sealed_grant), 1, worker.now},
            {.local_id = worker.connections.allocate_id()}, {}, 0us),
        forwarder_(worker.forwarder),
        hub_id_(hub_id) {
    is_local_ = true;
  }

 private:
  void send_message(const DownlinkMessage& /*message*/) override {}

  bool intercept_packet(const Packet& packet) override {
    if (packet.header.stream == Stream::kAudio && !recent_audio_.record_packet(worker_.now, packet.header)) return true;
    Packet returned = packet;
    returned.header.alternates = {hub_id_};
    returned.header.is_duplicate = returned.header.has_duplicate = false;
    forwarder_.route_from_caller(returned, false, kNoRelay, kDeliveryDeadline);
    return true;
  }

  Forwarder& forwarder_;
  const RelayId hub_id_;
  RecentAudio recent_audio_;
};

class MirrorFront final : public Front {
 public:
  MirrorFront(Worker& worker, const LoadPlan& plan) : worker_(worker), plan_(plan) {}

 private:
  bool receive_datagram(const NetworkPath& /*source*/, Bytes /*datagram*/, Duration /*socket_delay*/) override {
    return false;
  }
  void receive_handoff(const NetworkPath& /*source*/, Bytes /*datagram*/) override {}

  Instant poll(DatagramSink& /*sink*/) override {
    if (std::exchange(has_attached_, true)) return kNever;
    for (const PlannedCall& call : plan_.light_calls) {
      if (call.relay_id != worker_.shared.config.self.id ||
          worker_.shared.calls.find_worker(call.call_id) != worker_.index)
        continue;
      for (const ParticipantIndex participant : {0, 1})
        worker_.connections.add_connection(
            std::make_unique<MirrorLink>(worker_, plan_.make_ticket(call, participant), plan_.hub.id));
    }
    return kNever;
  }

  Worker& worker_;
  const LoadPlan& plan_;
  bool has_attached_ = false;
};

RelayConfig make_relay_config(const LoadPlan& plan, const PlannedLeaf& leaf) {
  return {.self = leaf.contact,
          .seeds = {plan.hub},
          .keys = plan.keys,
          .worker_count = leaf.worker_count,
          .make_front = [&plan](Worker& worker) { return std::make_unique<MirrorFront>(worker, plan); }};
}

// Runs every thread_count-th worker of a leaf from first_index on. The first also runs the coordinator.
class LeafThread final : DatagramSink {
 public:
  LeafThread(const LoadPlan& plan, const PlannedLeaf& leaf, Relay& relay, size_t first_index)
      : plan_(plan), leaf_(leaf), relay_(relay), first_index_(first_index) {
    set_socket_option(socket_.get_fd(), SOL_SOCKET, SO_TIMESTAMP, 1);
    if (!socket_.attach_steering_program(kSteeringByteOffset, leaf.thread_count, kWireVersion))
      throw std::runtime_error("the kernel refused the steering program");
    send_batch_.select_socket(socket_);
  }

  void run_loop(const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      delay_line_.read_socket(socket_);
      const Instant now = read_monotonic_clock();
      delay_line_.drain_datagrams(now, [&](const NetworkPath& source, MutableBytes datagram, Instant due_time) {
        if (datagram.size() <= kSteeringByteOffset || random_.draw_chance(plan_.trunk_loss_fraction)) return;
        const size_t index = datagram[kSteeringByteOffset] % leaf_.worker_count;
        if (index % leaf_.thread_count == first_index_)
          relay_.receive_datagram(index, now, source, datagram, now - due_time);
      });
      for (size_t index = first_index_; index < leaf_.worker_count; index += leaf_.thread_count)
        relay_.poll(index, now, *this);
      send_batch_.flush_datagrams();
      if (first_index_ == 0) relay_.poll_coordinator(now);
      std::this_thread::sleep_for(now + kPassInterval - read_monotonic_clock());
    }
  }

 private:
  MutableBytes begin_datagram() override { return send_batch_.begin_datagram(); }
  void commit_datagram(const NetworkPath& path, size_t size) override {
    if (!random_.draw_chance(plan_.trunk_loss_fraction)) send_batch_.commit_datagram(path, size);
  }

  const LoadPlan& plan_;
  const PlannedLeaf& leaf_;
  Relay& relay_;
  const size_t first_index_;
  Random random_{combine_hashes(plan_.seed, leaf_.contact.id* kMaxWorkerCount + first_index_)};
  UdpSocket socket_{{.address = leaf_.contact.addresses[0], .reuse_port = true}};
  DelayLine delay_line_{plan_.trunk_round_trip};
  SendBatch send_batch_;
};

}  // namespace

void run_leaves(const LoadPlan& plan) {
  SignalReceiver signals{SIGTERM, SIGINT};
  SystemEntropy entropy;
  std::deque<Relay> relays;
  std::deque<LeafThread> leaf_threads;
  for (const PlannedLeaf& leaf : plan.leaves) {
    if (leaf.thread_count == 0) continue;
    Relay& relay = relays.emplace_back(make_relay_config(plan, leaf), read_monotonic_clock(), read_wall_clock(),
                                       entropy, [](size_t) {});
    for (size_t index = 0; index < leaf.thread_count; ++index) leaf_threads.emplace_back(plan, leaf, relay, index);
  }
  std::deque<std::jthread> threads;
  for (LeafThread& thread : leaf_threads) threads.emplace_back(std::bind_front(&LeafThread::run_loop, &thread));
  do {
    for (Relay& relay : relays) relay.observe_wall_clock(read_monotonic_clock(), read_wall_clock(), 2ms);
  } while (!signals.wait_for_signal(kClockObservationInterval));
}

}  // namespace wovenline::rated_load
