#pragma once

#include <utility>

#include "common/bytes.h"

namespace wovenline {

// Uninitialized bytes from a per-thread free list. All links of a thread share the list, so an idle link holds no
// buffer and a busy one reuses memory that is still in the cache. Any thread may destroy a buffer.
class PooledBuffer {
 public:
  static constexpr size_t kMaxSize = 4608;

  PooledBuffer() = default;
  // size is 1 to kMaxSize.
  explicit PooledBuffer(size_t size);
  PooledBuffer(PooledBuffer&& other) noexcept { *this = std::move(other); }
  PooledBuffer& operator=(PooledBuffer&& other) noexcept {
    reset();
    data_ = std::exchange(other.data_, nullptr);
    size_ = std::exchange(other.size_, 0);
    return *this;
  }
  ~PooledBuffer() { reset(); }

  void reset() {
    if (data_ != nullptr) return_to_pool();
  }

  bool empty() const { return data_ == nullptr; }
  uint8_t* data() const { return data_; }
  size_t size() const { return size_; }
  MutableBytes get_bytes() const { return {data_, size_}; }

 private:
  void return_to_pool();

  uint8_t* data_ = nullptr;
  size_t size_ = 0;
};

}  // namespace wovenline
