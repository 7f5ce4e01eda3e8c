#include "link/pooled_buffer.h"

namespace wovenline {
namespace {

// Block sizes are multiples of this, which wastes at most 12% of a video packet.
constexpr size_t kBlockGranularity = 128;
#ifdef __SANITIZE_ADDRESS__
// A cached block would hide a use after free.
constexpr size_t kMaxCachedBytes = 0;
#else
// 40 ms of a 1.6 Gbit/s trunk, so that acknowledgements that arrive in a burst do not reach the allocator.
constexpr size_t kMaxCachedBytes = 8 << 20;
#endif

struct FreeBlock {
  FreeBlock* next;
};

// Trivially destructible, so that it stays usable while other thread-local and static objects are destroyed.
struct Pool {
  std::array<FreeBlock*, PooledBuffer::kMaxSize / kBlockGranularity + 1> free_lists{};
  size_t cached_bytes = 0;
  // Zero before the thread's first allocation and after its exit.
  size_t cache_limit = 0;
};

constinit thread_local Pool pool;

struct PoolLifetime {
  PoolLifetime() { pool.cache_limit = kMaxCachedBytes; }
  ~PoolLifetime() {
    for (FreeBlock*& head : pool.free_lists) {
      while (head != nullptr) ::operator delete(std::exchange(head, head->next));
    }
    pool = {};
  }
};

size_t get_size_class(size_t size) { return (size + kBlockGranularity - 1) / kBlockGranularity; }

}  // namespace

PooledBuffer::PooledBuffer(size_t size) : size_(size) {
  const size_t size_class = get_size_class(size);
  if (FreeBlock*& head = pool.free_lists[size_class]; head != nullptr) {
    data_ = reinterpret_cast<uint8_t*>(std::exchange(head, head->next));
    pool.cached_bytes -= size_class * kBlockGranularity;
    return;
  }
  thread_local const PoolLifetime lifetime;
  data_ = static_cast<uint8_t*>(::operator new(size_class* kBlockGranularity));
}

void PooledBuffer::return_to_pool() {
  const size_t size_class = get_size_class(std::exchange(size_, 0));
  void* block = std::exchange(data_, nullptr);
  if (pool.cached_bytes >= pool.cache_limit) {
    ::operator delete(block);
    return;
  }
  pool.free_lists[size_class] = new (block) FreeBlock{pool.free_lists[size_class]};
  pool.cached_bytes += size_class * kBlockGranularity;
}

}  // namespace wovenline
