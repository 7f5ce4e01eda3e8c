#include "lab/simulator/engine/datagram_pool.h"

namespace wovenline {
namespace {

size_t get_size_class(size_t size) {
  return std::lower_bound(kDatagramSizeClasses.begin(), kDatagramSizeClasses.end(), size) -
         kDatagramSizeClasses.begin();
}

void move_batch(std::vector<SimulatedDatagram*>& source, std::vector<SimulatedDatagram*>& destination) {
  destination.insert(destination.end(), source.end() - DatagramPool::kBatchSize, source.end());
  source.resize(source.size() - DatagramPool::kBatchSize);
}

}  // namespace

void DatagramPool::take_blocks(size_t size_class, std::vector<SimulatedDatagram*>& blocks) {
  const std::lock_guard lock(mutex_);
  if (!free_blocks_[size_class].empty()) return move_batch(free_blocks_[size_class], blocks);
  const size_t block_size = sizeof(SimulatedDatagram) + kDatagramSizeClasses[size_class];
  ByteVector& slab = slabs_.emplace_back(block_size * kBatchSize);
  for (size_t index = 0; index < kBatchSize; ++index)
    blocks.push_back(new (&slab[index * block_size]) SimulatedDatagram);
}

void DatagramPool::return_blocks(size_t size_class, std::vector<SimulatedDatagram*>& blocks) {
  const std::lock_guard lock(mutex_);
  move_batch(blocks, free_blocks_[size_class]);
}

SimulatedDatagram* DatagramCache::allocate_datagram(Bytes bytes) {
  const size_t size_class = get_size_class(bytes.size());
  std::vector<SimulatedDatagram*>& blocks = free_blocks_[size_class];
  if (blocks.empty()) pool_->take_blocks(size_class, blocks);
  SimulatedDatagram* datagram = blocks.back();
  blocks.pop_back();
  datagram->size = bytes.size();
  std::copy(bytes.begin(), bytes.end(), datagram->get_bytes().begin());
  return datagram;
}

void DatagramCache::release_datagram(SimulatedDatagram* datagram) {
  const size_t size_class = get_size_class(datagram->size);
  std::vector<SimulatedDatagram*>& blocks = free_blocks_[size_class];
  blocks.push_back(datagram);
  if (blocks.size() >= 4 * DatagramPool::kBatchSize) pool_->return_blocks(size_class, blocks);
}

}  // namespace wovenline
