#include "runtime/relay/huge_pages.h"

#include <malloc.h>
#include <sys/mman.h>

#include <cstdint>
#include <memory>

namespace wovenline {

// glibc gives each thread a heap of up to 64 MiB, but maps it only M_TOP_PAD bytes ahead, which by default is too
// little for a huge page. Pages that are never touched cost nothing.
void request_huge_pages_for_thread_heap() {
  constexpr size_t kHeapSize = 60 << 20;
  constexpr uintptr_t kHugePageSize = 2 << 20;
  mallopt(M_TOP_PAD, kHeapSize);
  const auto first_allocation = std::make_unique<char>();
  // The first 2 MiB keep small pages, so an idle worker stays small.
  const uintptr_t begin = (reinterpret_cast<uintptr_t>(first_allocation.get()) / kHugePageSize + 1) * kHugePageSize;
  madvise(reinterpret_cast<void*>(begin), kHeapSize - kHugePageSize, MADV_HUGEPAGE);
}

}  // namespace wovenline
