// Bounds the memory of large reads, from the copy of the state until the response is built.
#pragma once

#include <atomic>
#include <memory>

namespace wovenline {

// Thread-safe. The unit is one listed call, which takes about 1 KB.
class ReadBudget {
 public:
  // Its units return when its last copy is destroyed, which may be after the budget is.
  using Reservation = std::shared_ptr<void>;
  // A snapshot of 320 relays.
  static constexpr size_t kMeshViewUnits = 1000;

  // Returns null if the units are not available.
  Reservation reserve_units(size_t unit_count) {
    const bool is_available = (*used_units_ += unit_count) <= kMaxUnits;
    Reservation reservation(used_units_.get(), [used = used_units_, unit_count](void*) { *used -= unit_count; });
    return is_available ? reservation : nullptr;
  }

 private:
  static constexpr size_t kMaxUnits = 64'000;

  std::shared_ptr<std::atomic<size_t>> used_units_ = std::make_shared<std::atomic<size_t>>();
};

}  // namespace wovenline
