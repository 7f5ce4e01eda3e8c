// The memory of datagrams in flight.
#pragma once

#include <memory>
#include <mutex>

#include "common/datagram.h"
#include "lab/network/network_model.h"

namespace wovenline {

// Relays come first, with their RelayIndex; callers follow.
using EngineNodeId = uint32_t;

// A node's address. Each rebind gives the node another generation.
struct NodeAddress {
  EngineNodeId node = 0;
  uint16_t generation = 0;
  uint8_t network_index = 0;
  // From SourcePorts.
  uint8_t port = 0;
};

// The header of a pool block. The payload follows it.
struct SimulatedDatagram {
  Transit transit{Duration{}, 0};
  NodeAddress source;
  NodeAddress destination;
  // Counts the datagrams of the source.
  uint64_t sequence = 0;
  uint16_t size = 0;

  MutableBytes get_bytes() { return {reinterpret_cast<uint8_t*>(this + 1), size}; }
};

// Audio and acknowledgements are most datagrams, and fit the first class.
inline constexpr std::array<size_t, 3> kDatagramSizeClasses{208, 720, kMaxDatagramSize};

// Owns all blocks until its destruction. Thread-safe.
class DatagramPool {
 public:
  // Both move kBatchSize blocks.
  void take_blocks(size_t size_class, std::vector<SimulatedDatagram*>& blocks);
  void return_blocks(size_t size_class, std::vector<SimulatedDatagram*>& blocks);

  // Makes the lock rare, and keeps a small simulation under 1 MiB.
  static constexpr size_t kBatchSize = 256;

 private:
  std::mutex mutex_;
  std::vector<ByteVector> slabs_;
  std::array<std::vector<SimulatedDatagram*>, kDatagramSizeClasses.size()> free_blocks_;
};

// One thread's free lists. Any thread's cache may release a datagram.
class DatagramCache {
 public:
  explicit DatagramCache(DatagramPool& pool) : pool_(&pool) {}

  SimulatedDatagram* allocate_datagram(Bytes bytes);
  void release_datagram(SimulatedDatagram* datagram);

 private:
  DatagramPool* pool_;
  std::array<std::vector<SimulatedDatagram*>, kDatagramSizeClasses.size()> free_blocks_;
};

}  // namespace wovenline
