#include "link/pooled_buffer.h"

namespace wovenline {
namespace {

// It holds any symbol and a usual message. Larger buffers are not pooled.
constexpr size_t kBlockSize = 1600;
#ifdef __SANITIZE_ADDRESS__
// A cached block would hide a use after free.
constexpr size_t kMaxCachedBytes = 0;
#else
// 40 ms of a 1.6 Gbit/s trunk, so that the symbols of blocks that end together do not reach the allocator.
constexpr size_t kMaxCachedBytes = 8 << 20;
#endif

// Objects that outlive their thread's pool may still return buffers.
constinit thread_local bool is_pool_destroyed = false;

thread_local struct Pool {
  ~Pool() { is_pool_destroyed = true; }
  std::vector<std::unique_ptr<uint8_t[]>> free_blocks;
} pool;

uint8_t* allocate_block(size_t size) {
  if (size > kBlockSize || is_pool_destroyed || pool.free_blocks.empty())
    return new uint8_t[std::max(size, kBlockSize)];
  uint8_t* block = pool.free_blocks.back().release();
  pool.free_blocks.pop_back();
  return block;
}

}  // namespace

PooledBuffer::PooledBuffer(size_t size) : bytes_(allocate_block(size), {size}) {}

void PooledBuffer::Deleter::operator()(uint8_t* block) const {
  std::unique_ptr<uint8_t[]> owner(block);
  if (size <= kBlockSize && !is_pool_destroyed && (pool.free_blocks.size() + 1) * kBlockSize <= kMaxCachedBytes) {
    pool.free_blocks.push_back(std::move(owner));
  }
}

}  // namespace wovenline
