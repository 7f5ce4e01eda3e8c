#pragma once

#include <thread>

#include "net/clocks.h"

namespace wovenline {

// Polls condition, and returns false if it does not hold within timeout. The default allows for a loaded CI machine.
template <typename Condition>
[[nodiscard]] bool wait_until(Condition condition, Duration timeout = 20s) {
  const Instant deadline = read_monotonic_clock() + timeout;
  while (!condition()) {
    if (read_monotonic_clock() > deadline) return false;
    std::this_thread::sleep_for(5ms);
  }
  return true;
}

}  // namespace wovenline
