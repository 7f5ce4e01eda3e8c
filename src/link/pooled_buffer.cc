#include "link/pooled_buffer.h"

namespace wovenline {
namespace {

// Block sizes are multiples of this. Usual messages and symbols share one size, and so reuse the same few blocks.
constexpr size_t kBlockGranularity = 1536;
#ifdef __SANITIZE_ADDRESS__
// A cached block would hide a use after free.
constexpr size_t kMaxCachedBytes = 0;
#else
// 40 ms of a 1.6 Gbit/s trunk, so that the symbols of blocks that end together do not reach the allocator.
constexpr size_t kMaxCachedBytes = 8 << 20;
#endif

// The lists are kept apart from the blocks, because a block that is returned has long left the cache.
struct Pool {
  ~Pool();

  std::array<std::vector<uint8_t*>, PooledBuffer::kMaxSize / kBlockGranularity + 1> free_blocks;
  size_t cached_bytes = 0;
};

// Null before the thread's first allocation and after its exit, when other objects may still return buffers.
constinit thread_local Pool* pool = nullptr;

Pool::~Pool() {
  pool = nullptr;
  for (const std::vector<uint8_t*>& blocks : free_blocks) {
    for (uint8_t* block : blocks) ::operator delete(block);
  }
}

size_t get_size_class(size_t size) { return (size + kBlockGranularity - 1) / kBlockGranularity; }

}  // namespace

PooledBuffer::PooledBuffer(size_t size) : size_(size) {
  const size_t size_class = get_size_class(size);
  const size_t block_size = size_class * kBlockGranularity;
  if (pool == nullptr || pool->free_blocks[size_class].empty()) {
    thread_local Pool thread_pool;
    [[maybe_unused]] thread_local const Pool* const is_registered = pool = &thread_pool;
    data_ = static_cast<uint8_t*>(::operator new(block_size));
    return;
  }
  std::vector<uint8_t*>& blocks = pool->free_blocks[size_class];
  data_ = blocks.back();
  blocks.pop_back();
  pool->cached_bytes -= block_size;
}

void PooledBuffer::return_to_pool() {
  const size_t size_class = get_size_class(std::exchange(size_, 0));
  uint8_t* block = std::exchange(data_, nullptr);
  if (pool == nullptr || pool->cached_bytes >= kMaxCachedBytes) return ::operator delete(block);
  pool->free_blocks[size_class].push_back(block);
  pool->cached_bytes += size_class * kBlockGranularity;
}

}  // namespace wovenline
