// Makes a fixed limit visible to the operator. Define a counter beside the limit's constant, and call record_overflow
// wherever the limit drops or refuses something. Relays and control nodes then log an error, export the metric
// wovenline_limit_overflows_total, and add a line to `wovenline status`. docs/limits.md lists the names.
#pragma once

#include <atomic>
#include <cstdint>
#include <string_view>
#include <vector>

namespace wovenline {

// The count is per process, so protocol logic never reads it: all nodes of a simulation share it. Thread-safe.
class LimitCounter {
 public:
  // Only for a constant at namespace scope. name is the metric's label. effect is a clause that says what an overflow
  // does, such as "new relays get no callers".
  LimitCounter(const char* name, const char* effect) noexcept;
  LimitCounter(const LimitCounter&) = delete;

  void record_overflow(uint64_t count = 1) const { overflow_count_.fetch_add(count, std::memory_order_relaxed); }
  // Returns whether size is below max_size, and records an overflow if it is not.
  [[nodiscard]] bool check_capacity(size_t size, size_t max_size) const {
    if (size >= max_size) record_overflow();
    return size < max_size;
  }

  std::string_view get_name() const { return name_; }
  std::string_view get_effect() const { return effect_; }
  uint64_t get_overflow_count() const { return overflow_count_.load(std::memory_order_relaxed); }

  // Every counter of the program, sorted by name.
  static std::vector<const LimitCounter*> list_counters();

 private:
  const char* name_;
  const char* effect_;
  const LimitCounter* next_;
  mutable std::atomic<uint64_t> overflow_count_ = 0;
};

}  // namespace wovenline
