// Carries datagrams between the emulators of several machines. A tunnel is one TCP connection in one direction, so
// the real network adds delay, which counts as the emulator's lateness, but no loss or reordering.
#pragma once

#include <functional>

#include "lab/emulator/port_table.h"

namespace wovenline {

// The next part of a datagram's path. The source's machine has applied the source's access link.
enum class TransitStage : uint8_t { kMeshLink, kDelivery };

// Precedes each payload. It is sent as bytes, since all machines run the same version of the program.
struct TunnelHeader {
  Peer source;
  Peer destination;
  // Its times are on the cluster clock.
  Transit transit{0us, 0};
  uint16_t payload_size = 0;
  TransitStage stage = TransitStage::kMeshLink;
};

// For one thread. Once the connection fails, the other machine counts as lost and its datagrams are discarded.
class TunnelWriter {
 public:
  // Blocks until connected. Throws std::system_error.
  TunnelWriter(const MachineLayout& machines, MachineIndex destination);

  // The datagram waits for others until flush_time.
  void append_datagram(const TunnelHeader& header, Bytes payload, Instant flush_time);
  // Returns whether data is still waiting.
  bool flush_datagrams(Instant now);
  // The datagrams discarded because the tunnel to a live machine was too slow.
  uint64_t get_overflow_count() const { return socket_.is_open() ? overflow_count_ : 0; }

 private:
  FileDescriptor socket_;
  ByteVector buffer_;
  size_t sent_size_ = 0;
  Instant flush_time_ = kNever;
  uint64_t overflow_count_ = 0;
};

// For one thread.
class TunnelReader : public PollTarget {
 public:
  using Handler = std::function<void(const TunnelHeader&, Bytes payload)>;

  explicit TunnelReader(FileDescriptor socket);

  // Reads once and passes on each complete datagram. It closes the connection at its end or at a malformed header.
  void read_datagrams(const Handler& handler);

 private:
  FileDescriptor socket_;
  ByteVector buffer_;
  size_t size_ = 0;
};

// Accepts the tunnels of the listed machines and assigns them to the workers in turn.
class TunnelListener : public PollTarget {
 public:
  // pollers outlives the listener, which registers with the first.
  TunnelListener(const MachineLayout& machines, std::vector<Poller>& pollers);

  void accept_tunnel();

 private:
  const MachineLayout& machines_;
  std::vector<Poller>& pollers_;
  FileDescriptor socket_;
  std::vector<std::unique_ptr<TunnelReader>> readers_;
};

}  // namespace wovenline
