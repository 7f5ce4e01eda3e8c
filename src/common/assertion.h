// Assertions state this program's own invariants. Input from outside must never make one fail: it is dropped and
// counted.
#pragma once

#include <atomic>

// Throws std::logic_error if condition is false. condition is evaluated only after enable_assertions.
#define WOVENLINE_ASSERT(condition, invariant)                                                                        \
  (::wovenline::are_assertions_enabled() && !(condition) ? ::wovenline::fail_assertion(invariant, __FILE__, __LINE__) \
                                                         : void())

namespace wovenline {

// A flag instead of a build option, because one program contains both the relay and the simulator.
inline std::atomic<bool> assertions_enabled = false;

// The simulator, the test programs and the fuzzer call this. Relays, control nodes and the SDK do not.
inline void enable_assertions() { assertions_enabled.store(true, std::memory_order_relaxed); }
inline bool are_assertions_enabled() { return assertions_enabled.load(std::memory_order_relaxed); }

[[noreturn, gnu::cold]] void fail_assertion(const char* invariant, const char* file, int line);

}  // namespace wovenline
