#pragma once

namespace wovenline {

// Asks for transparent huge pages under the calling thread's heap, which spares a busy worker most TLB misses
// (journal/forwarding.md). Call it before the thread's first allocation. It is a hint, so it cannot fail.
void request_huge_pages_for_thread_heap();

}  // namespace wovenline
