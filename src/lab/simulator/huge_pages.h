#pragma once

namespace wovenline {

// Restarts the process with its arguments and with transparent huge pages for malloc, which glibc offers only through
// the environment at start-up. Thousands of callers miss the TLB on nearly every event (journal/simulator-engine.md).
// Returns if GLIBC_TUNABLES is already set or the restart fails. Call it before any input is read.
void restart_with_huge_pages();

}  // namespace wovenline
