#pragma once

#include <algorithm>
#include <vector>

#include "common/units.h"

namespace wovenline {

// One timeout per slot, in a tree of minima. Unlike a heap it holds no stale entry, so postponing a timeout, which
// nearly every datagram does, causes no later work.
class TimerTree {
 public:
  Instant get_next_timeout() const { return nodes_[1]; }

  void set_timeout(size_t slot_index, Instant timeout) {
    while (slot_index >= get_slot_count()) double_slot_count();
    for (size_t index = get_slot_count() + slot_index; index > 0 && nodes_[index] != timeout; index /= 2) {
      nodes_[index] = timeout;
      timeout = std::min(timeout, nodes_[index ^ 1]);
    }
  }

  // Clears the earliest timeout, and returns its slot.
  size_t pop_earliest_slot() {
    size_t index = 1;
    while (index < get_slot_count()) index = 2 * index + (nodes_[2 * index] == nodes_[index] ? 0 : 1);
    set_timeout(index - get_slot_count(), kNever);
    return index - get_slot_count();
  }

 private:
  size_t get_slot_count() const { return nodes_.size() / 2; }

  void double_slot_count() {
    const size_t slot_count = get_slot_count();
    nodes_.resize(4 * slot_count, kNever);
    std::copy_n(&nodes_[slot_count], slot_count, &nodes_[2 * slot_count]);
    for (size_t index = 2 * slot_count - 1; index > 0; --index)
      nodes_[index] = std::min(nodes_[2 * index], nodes_[2 * index + 1]);
  }

  // Node 1 is the root, and the second half are the slots. Node 0 is unused.
  std::vector<Instant> nodes_ = std::vector<Instant>(2, kNever);
};

}  // namespace wovenline
