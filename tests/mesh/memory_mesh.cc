#include "mesh/memory_mesh.h"

#include "wire/datagram_header.h"
#include "wire/turn_framing.h"

namespace wovenline {

class MemoryMesh::Sink final : public DatagramSink {
 public:
  Sink(MemoryMesh& mesh, const SocketAddress& source) : mesh_(mesh), source_(source) {}

  MutableBytes begin_datagram() override { return buffer_; }
  void commit_datagram(const NetworkPath& path, size_t size) override {
    SocketAddress source = source_;
    source.port += path.network_id * kNetworkPortStep;
    mesh_.port_index_ = path.port_index;
    for (const RelayConfig& config : mesh_.configs_) {
      if (!path.remote.ip.is_ipv4() && config.self.addresses.front() == source_) source = config.self.addresses.back();
    }
    if (size > 0)
      mesh_.inject_datagram(source, path.remote, Bytes(buffer_).first(size), std::min(path.transport, Transport::kTls));
  }

 private:
  MemoryMesh& mesh_;
  SocketAddress source_;
  std::array<uint8_t, kMaxTurnMessageSize> buffer_;
};

MemoryMesh::MemoryMesh(std::vector<RelayConfig> configs) : configs_(std::move(configs)) {
  std::vector<RelayContact> contacts;
  for (size_t index = 0; index < configs_.size(); ++index) {
    const auto id = static_cast<RelayId>(index + 1);
    const std::string& region = configs_[index].self.region;
    contacts.push_back({id,
                        "relay-" + std::to_string(id),
                        region.empty() ? "region-" + std::to_string(id) : region,
                        {{IpAddress::from_ipv4(0xc0000200 + id), 7000}}});
    for (const SocketAddress& address : configs_[index].self.addresses) contacts.back().addresses.push_back(address);
  }
  for (size_t index = 0; index < configs_.size(); ++index) {
    RelayConfig& config = configs_[index];
    config.self = contacts[index];
    config.seeds = contacts;
    config.keys = keys_;
    relays_.push_back(std::make_unique<Relay>(config, now_, get_wall_time(), entropy_, [](size_t) {}));
  }
  run_for(3s);
}

Ticket MemoryMesh::issue_ticket(CallId call_id, ParticipantIndex participant, const AttachmentList& relays,
                                const AttachmentList& peer_relays, Duration lifetime, const LayerRates& rates) const {
  const Grant grant{call_id, participant, 0, rates, get_wall_time() + lifetime, {1, participant}};
  Ticket ticket{.call_id = call_id,
                .participant = participant,
                .rates_kbit_s = rates,
                .sealed_grant = seal_grant(grant, keys_.get_active_key()),
                .proof_key = grant.proof_key,
                .end_to_end_key = {2},
                .peer_relays = peer_relays};
  for (RelayId id : relays) ticket.relays.push_back(configs_[id - 1].self);
  return ticket;
}

MemoryMesh::Caller& MemoryMesh::add_caller(const Ticket& ticket, const ClientConfig& config) {
  const SocketAddress address{IpAddress::from_ipv4(0xc6336401), static_cast<uint16_t>(callers_.size() + 1)};
  return callers_.emplace_back(Caller{address, std::make_unique<Client>(config, ticket, now_, entropy_)});
}

std::pair<MemoryMesh::Caller&, MemoryMesh::Caller&> MemoryMesh::add_call(CallId call_id, const LayerRates& rates) {
  return {add_caller(issue_ticket(call_id, 0, {1}, {2}, 24h, rates)),
          add_caller(issue_ticket(call_id, 1, {2}, {1}, 24h, rates))};
}

void MemoryMesh::block_address(const SocketAddress& address, Duration duration) {
  filter = [&](const Datagram& datagram) { return datagram.source != address && datagram.destination != address; };
  run_for(duration);
  filter = [](const Datagram&) { return true; };
}

void MemoryMesh::begin_close(Caller& caller) {
  Sink sink(*this, caller.address);
  caller.client->close_call(now_, sink);
  caller.is_closing = true;
}

void MemoryMesh::close_caller(Caller& caller) {
  begin_close(caller);
  caller.client.reset();
}

void MemoryMesh::restart_relay(RelayId id, const SocketAddress& address) {
  RelayConfig& config = configs_[id - 1];
  config.self.addresses = {address};
  relays_[id - 1] = std::make_unique<Relay>(config, now_, get_wall_time(), entropy_, [](size_t) {});
}

void MemoryMesh::set_worker_stalled(RelayId id, size_t worker_index, bool is_stalled) {
  if (is_stalled) {
    stalled_workers_.emplace(id, worker_index);
    return;
  }
  stalled_workers_.erase({id, worker_index});
  for (Datagram& datagram : std::exchange(stalled_datagrams_, {})) deliver_datagram(datagram);
}

void MemoryMesh::inject_datagram(const SocketAddress& source, const SocketAddress& destination, Bytes bytes,
                                 Transport transport) {
  Datagram datagram{now_ + kDelay, source, destination, ByteVector(bytes.begin(), bytes.end()), transport};
  if (!filter(datagram)) return;
  datagram.arrival_time = std::max(datagram.arrival_time, resume_times_[destination]);
  const auto position = std::partition_point(network_.begin(), network_.end(), [&](const Datagram& other) {
    return other.arrival_time <= datagram.arrival_time;
  });
  network_.insert(position, std::move(datagram));
}

void MemoryMesh::run_for(Duration duration) {
  for (const Instant end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
    for (; !network_.empty() && network_.front().arrival_time <= now_; network_.pop_front()) {
      deliver_datagram(network_.front());
    }
    for (size_t index = 0; index < relays_.size(); ++index) {
      if (now_ < resume_times_[configs_[index].self.addresses.front()]) continue;
      if (now_.time_since_epoch() % 250ms == 0s) relays_[index]->observe_wall_clock(now_, get_wall_time(), 2ms);
      relays_[index]->poll_coordinator(now_);
      Sink sink(*this, configs_[index].self.addresses.front());
      for (size_t worker = 0; worker < configs_[index].worker_count; ++worker) {
        if (!stalled_workers_.contains({index + 1, worker})) relays_[index]->poll(worker, now_, sink);
      }
    }
    for (Caller& caller : callers_) {
      if (caller.client) run_caller(caller);
    }
  }
}

// Unless a worker is stalled, a datagram goes to a random worker, as on a kernel that does not steer.
void MemoryMesh::deliver_datagram(Datagram& datagram) {
  const NetworkPath source{
      .remote = datagram.source, .transport = datagram.transport, .port_index = datagram.port_index};
  for (size_t index = 0; index < relays_.size(); ++index) {
    if (!configs_[index].self.addresses.contains(datagram.destination)) continue;
    const size_t steering_byte = datagram.bytes.size() > kSteeringByteOffset ? datagram.bytes[kSteeringByteOffset] : 0;
    size_t worker = steering_byte % configs_[index].worker_count;
    if (stalled_workers_.contains({index + 1, worker})) return stalled_datagrams_.push_back(datagram);
    if (stalled_workers_.empty()) worker = random_.draw_below(configs_[index].worker_count);
    relays_[index]->receive_datagram(worker, now_, source, datagram.bytes);
  }
  for (Caller& caller : callers_) {
    if (caller.client && caller.address.ip == datagram.destination.ip &&
        (datagram.destination.port - caller.address.port) % kNetworkPortStep == 0) {
      caller.client->receive_datagram(now_, source, datagram.bytes);
      caller.wake_time = now_;
    }
  }
}

SendResult MemoryMesh::send_frame(Caller& caller, Layer layer, size_t packet_count, size_t payload_size) {
  std::vector<ByteVector> payloads(packet_count, ByteVector(payload_size));
  for (ByteVector& payload : payloads) ByteWriter(payload).write<uint32_t>(caller.offered_counts[to_index(layer)]++);
  return caller.client->send_frame(now_, layer, std::vector<Bytes>(payloads.begin(), payloads.end()));
}

void MemoryMesh::run_caller(Caller& caller) {
  Sink sink(*this, caller.address);
  if (caller.is_closing) {
    if (caller.client->poll_close(now_, sink) == kNever) caller.client.reset();
    return;
  }
  for (Layer layer : kAllLayers) {
    const size_t size = caller.payload_sizes[to_index(layer)];
    if (size == 0 || now_.time_since_epoch() % 20ms != 0s) continue;
    send_frame(caller, layer, 1, size);
  }
  while (const std::optional<ReceivedPacket> packet = caller.client->pop_packet(now_)) {
    ++caller.deliveries[to_index(packet->layer)][ByteReader(packet->payload).read<uint32_t>()];
  }
  caller.wake_up_count += now_ >= caller.wake_time ? 1 : 0;
  caller.wake_time = caller.client->poll(now_, sink);
  while (const std::optional<ClientEvent> event = caller.client->pop_event()) caller.events.push_back(*event);
}

std::array<double, kLayerCount> MemoryMesh::measure_delivery(const Caller& sender, const Caller& receiver,
                                                             Duration duration) {
  const auto first_indexes = sender.offered_counts;
  run_for(duration);
  const auto end_indexes = sender.offered_counts;
  run_for(kDeliveryDeadline);
  std::array<double, kLayerCount> shares{};
  for (size_t layer = 0; layer < kLayerCount; ++layer) {
    int delivery_count = 0;
    for (const auto& [index, count] : receiver.deliveries[layer]) {
      if (index >= first_indexes[layer] && index < end_indexes[layer]) delivery_count += count;
    }
    shares[layer] = delivery_count / std::max<double>(end_indexes[layer] - first_indexes[layer], 1);
  }
  return shares;
}

}  // namespace wovenline
