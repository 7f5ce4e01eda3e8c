#pragma once

#include <memory>

#include "common/bytes.h"

namespace wovenline {

// Uninitialized bytes from a per-thread free list. All links of a thread share the list, so an idle link holds no
// buffer and a busy one reuses memory that is still in the cache. Any thread may destroy a buffer.
class PooledBuffer {
 public:
  PooledBuffer() = default;
  explicit PooledBuffer(size_t size);

  void reset() { bytes_.reset(); }
  bool empty() const { return bytes_ == nullptr; }
  uint8_t* data() const { return bytes_.get(); }
  size_t size() const { return empty() ? 0 : bytes_.get_deleter().size; }
  MutableBytes get_bytes() const { return {data(), size()}; }

 private:
  struct Deleter {
    void operator()(uint8_t* block) const;
    size_t size;
  };

  std::unique_ptr<uint8_t, Deleter> bytes_;
};

}  // namespace wovenline
