// Carries datagrams between the emulators of several machines. A tunnel is one TCP connection, so the real network
// adds delay, which counts as the emulator's lateness, but no loss or reordering. All workers of both machines share
// it, because the real network's cost is per packet (journal/several-machines.md).
#pragma once

#include "lab/addressing/record_stream.h"
#include "lab/emulator/tunnel_header.h"

namespace wovenline {

struct Tunnel : PollTarget {
  Tunnel(MachineIndex machine, FileDescriptor socket)
      : PollTarget{Kind::kTunnel}, machine(machine), stream(std::move(socket)) {}

  MachineIndex machine;
  RecordStream stream;
};

// What one machine has sent through its tunnels.
struct TunnelCounters {
  uint64_t write_count = 0;
  uint64_t written_size = 0;
  // Of the tunnel with the most.
  uint64_t max_write_count = 0;
};

class TunnelSet {
 public:
  // Listens if there are several machines. machines outlives the set.
  explicit TunnelSet(const MachineLayout& machines);

  // Blocks until every other machine has called it too, and assigns the tunnels to the pollers in turn.
  // Throws std::system_error.
  void connect_tunnels(std::span<Poller> pollers);

  // The methods below are thread-safe. machine is not the local one.
  RecordStream& get_stream(MachineIndex machine) { return tunnels_[machine]->stream; }
  // Until when a datagram that is due after remaining_delay waits to share a TCP segment with others.
  Instant choose_flush_time(MachineIndex machine, Instant now, Duration remaining_delay) const;
  // Returns whether data is still waiting.
  bool flush_tunnels(Instant now);
  uint64_t get_overflow_count() const;
  TunnelCounters get_counters() const;

 private:
  const MachineLayout& machines_;
  FileDescriptor listener_;
  // By machine; null for the local one.
  std::vector<std::unique_ptr<Tunnel>> tunnels_;
};

}  // namespace wovenline
