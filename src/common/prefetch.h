// Cache prefetching. A relay's per-caller state does not fit in a core's cache, and loading it in one go overlaps the
// misses that would otherwise stall one after another. See journal/forwarding.md.
#pragma once

#include <cstddef>

namespace wovenline {

inline constexpr size_t kCacheLineSize = 64;

inline void prefetch_bytes(const void* address, size_t size) {
  for (size_t offset = 0; offset < size; offset += kCacheLineSize) {
    __builtin_prefetch(static_cast<const char*>(address) + offset);
    // GCC would otherwise delete a loop, or the call of a function, that does nothing but prefetch.
    asm volatile("");
  }
}

// It uses loads, because the CPU drops prefetch instructions that come in a long burst.
template <typename Object>
void prefetch_object(const Object& object) {
  const auto* bytes = reinterpret_cast<const volatile char*>(&object);
  for (size_t offset = 0; offset < sizeof object; offset += kCacheLineSize) static_cast<void>(bytes[offset]);
}

}  // namespace wovenline
