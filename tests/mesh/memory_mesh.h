// Relays and callers on virtual time, joined by a network with a constant delay. Tests issue the tickets themselves.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "client/client.h"
#include "relay/relay.h"

namespace wovenline {

class MemoryMesh {
 public:
  struct Datagram {
    Instant arrival_time;
    SocketAddress source;
    SocketAddress destination;
    ByteVector bytes;
    // The streams of TLS have no handshake, loss or congestion control here.
    Transport transport = Transport::kUdp;
    // The receiver's NetworkPath::port_index, which only a filter sets.
    uint8_t port_index = 0;
  };

  struct Caller {
    SocketAddress address;
    std::unique_ptr<Client> client;
    // The payload size of the packet that each layer offers every 20 ms; 0 offers none.
    std::array<size_t, kLayerCount> payload_sizes{120};
    std::array<uint32_t, kLayerCount> offered_counts{};
    // How often each packet was delivered, by its index.
    std::array<std::map<uint32_t, int>, kLayerCount> deliveries;
    std::vector<ClientEvent> events;
    bool is_closing = false;
    // The steps in which a datagram arrived or the timeout expired. The caller is polled in the others too.
    int wake_up_count = 0;
    Instant wake_time = kDistantPast;
  };

  static constexpr Duration kDelay = 5ms;
  // A caller's network N has the port of its address, plus N times this.
  static constexpr uint16_t kNetworkPortStep = 10'000;
  static constexpr LayerRates kDefaultRates{64, 300, 500, 800};

  // Each entry configures one relay; its identity, seeds and keys are filled in. Relay i has the ID i + 1.
  // An IPv6 address in an entry becomes that relay's second address.
  explicit MemoryMesh(std::vector<RelayConfig> configs);

  Ticket issue_ticket(CallId call_id, ParticipantIndex participant, const AttachmentList& relays,
                      const AttachmentList& peer_relays, Duration lifetime = 24h,
                      const LayerRates& rates = kDefaultRates) const;
  Caller& add_caller(const Ticket& ticket, const ClientConfig& config = {});
  // A call between relay 1 and relay 2.
  std::pair<Caller&, Caller&> add_call(CallId call_id, const LayerRates& rates = kDefaultRates);
  SendResult send_frame(Caller& caller, Layer layer, size_t packet_count, size_t payload_size);
  void run_for(Duration duration);
  // Runs for duration and returns the share of sender's packets in that time that receiver got.
  std::array<double, kLayerCount> measure_delivery(const Caller& sender, const Caller& receiver, Duration duration);
  void inject_datagram(const SocketAddress& source, const SocketAddress& destination, Bytes bytes,
                       Transport transport = Transport::kUdp);
  // Runs for duration, and drops all datagrams from and to address. It resets filter.
  void block_address(const SocketAddress& address, Duration duration);
  // The caller runs until its close is finished.
  void begin_close(Caller& caller);
  // The caller's process ends at once.
  void close_caller(Caller& caller);
  // The relay does not run for duration, and then reads the datagrams of that time.
  void pause_relay(RelayId id, Duration duration) { resume_times_[get_address(id)] = now_ + duration; }
  void restart_relay(RelayId id, const SocketAddress& address);
  // A stalled worker is not polled, and the datagrams that are steered to it wait until it resumes.
  void set_worker_stalled(RelayId id, size_t worker_index, bool is_stalled);

  // For a filter: queues datagram for up to 50 ms at a bottleneck that is busy until idle_time, or returns false.
  bool pass_bottleneck(Datagram& datagram, Duration time_per_byte, Instant& idle_time) const {
    if (idle_time > now_ + 50ms) return false;
    idle_time = std::max(idle_time, now_) + std::ssize(datagram.bytes) * time_per_byte;
    datagram.arrival_time = idle_time + kDelay;
    return true;
  }

  // For a filter: the NetworkPath::port_index of the datagram. It does not change the source address.
  uint8_t get_port_index() const { return port_index_; }

  Instant get_time() const { return now_; }
  Relay& get_relay(RelayId id) { return *relays_[id - 1]; }
  const SocketAddress& get_address(RelayId id) const { return configs_[id - 1].self.addresses.front(); }
  uint64_t get_counter(RelayId id, RelayCounter counter) {
    return get_relay(id).get_status().counters[static_cast<size_t>(counter)];
  }

  // Of all relays.
  Duration wall_clock_offset{};
  // Sees each datagram when it is sent, may change its arrival_time, and drops it by returning false.
  std::function<bool(Datagram&)> filter = [](const Datagram&) { return true; };

 private:
  class Sink;

  MeshTime get_wall_time() const { return MeshTime{now_.time_since_epoch() + 500'000h + wall_clock_offset}; }
  void deliver_datagram(Datagram& datagram);
  void run_caller(Caller& caller);

  Instant now_{1000s};
  uint8_t port_index_ = 0;
  SeededEntropy entropy_{1};
  Random random_{2};
  MeshKeys keys_{{{1, {7}}}};
  std::vector<RelayConfig> configs_;
  std::vector<std::unique_ptr<Relay>> relays_;
  std::map<SocketAddress, Instant> resume_times_;
  std::deque<Caller> callers_;
  std::deque<Datagram> network_;
  std::set<std::pair<RelayId, size_t>> stalled_workers_;
  std::vector<Datagram> stalled_datagrams_;
};

}  // namespace wovenline
