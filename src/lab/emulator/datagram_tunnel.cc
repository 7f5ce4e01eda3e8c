#include "lab/emulator/datagram_tunnel.h"

namespace wovenline {
namespace {

// Longer holds would make bursts of hundreds of kilobytes.
constexpr Duration kMaxHoldTime = 16ms;
// Datagrams within a region have no delay to spend, and would each take a segment. This wait counts as lateness.
constexpr Duration kMinWriteInterval = 3ms;
// With more machines, most writes are to tunnels that have less than kSparseBatchSize waiting.
constexpr size_t kMaxDenseMachineCount = 32;
constexpr size_t kSparseBatchSize = 4096;

}  // namespace

TunnelSet::TunnelSet(const MachineLayout& machines) : machines_(machines), tunnels_(machines.get_machine_count()) {
  if (!machines.is_distributed()) return;
  listener_ = open_stream_listener(machines.get_address(machines.get_local_index(), MachinePort::kDatagramTunnel));
}

// Each machine dials those with a lower index. The kernel completes a connection before it is accepted.
void TunnelSet::connect_tunnels(std::span<Poller> pollers) {
  const MachineIndex local_machine = machines_.get_local_index();
  size_t tunnel_count = 0;
  const auto add_tunnel = [&](MachineIndex machine, FileDescriptor socket) {
    Tunnel& tunnel = *(tunnels_[machine] = std::make_unique<Tunnel>(machine, std::move(socket)));
    pollers[tunnel_count++ % pollers.size()].add_fd(tunnel.stream.get_fd(), tunnel.to_token());
  };
  const auto get_address = [&](MachineIndex machine) {
    return machines_.get_address(machine, MachinePort::kDatagramTunnel);
  };
  for (MachineIndex machine = 0; machine < local_machine; ++machine) {
    add_tunnel(machine, connect_stream(get_address(local_machine).ip, get_address(machine)));
  }
  while (tunnel_count + 1 < tunnels_.size()) {
    auto [socket, ip] = accept_stream(listener_);
    const std::optional<MachineIndex> machine = machines_.find_machine(ip);
    if (machine && *machine > local_machine && !tunnels_[*machine]) add_tunnel(*machine, std::move(socket));
  }
  listener_ = {};
}

// Half of the delay is left for the real network. A sparse tunnel leaves none, and so its first datagram is late.
Instant TunnelSet::choose_flush_time(MachineIndex machine, Instant now, Duration remaining_delay) const {
  const RecordStream& stream = tunnels_[machine]->stream;
  const bool is_sparse = tunnels_.size() > kMaxDenseMachineCount && stream.get_pending_size() < kSparseBatchSize;
  const Duration hold_time = std::min(is_sparse ? remaining_delay : remaining_delay / 2, kMaxHoldTime);
  return std::max(now + hold_time, stream.get_last_write_time() + kMinWriteInterval);
}

bool TunnelSet::flush_tunnels(Instant now) {
  bool has_backlog = false;
  for (const auto& tunnel : tunnels_) has_backlog |= tunnel && tunnel->stream.flush_records(now);
  return has_backlog;
}

TunnelCounters TunnelSet::get_counters() const {
  TunnelCounters counters;
  for (const auto& tunnel : tunnels_) {
    if (!tunnel) continue;
    counters.write_count += tunnel->stream.get_write_count();
    counters.written_size += tunnel->stream.get_written_size();
    counters.max_write_count = std::max(counters.max_write_count, tunnel->stream.get_write_count());
  }
  return counters;
}

uint64_t TunnelSet::get_overflow_count() const {
  uint64_t count = 0;
  for (const auto& tunnel : tunnels_) count += tunnel ? tunnel->stream.get_overflow_count() : 0;
  return count;
}

}  // namespace wovenline
