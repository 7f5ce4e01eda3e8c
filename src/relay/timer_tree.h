#pragma once

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include "common/prefetch.h"
#include "common/units.h"

namespace wovenline {

// One timeout per slot, in a tree of minima. Unlike a heap it holds no stale entry, so postponing a timeout, which
// nearly every datagram does, causes no later work.
class TimerTree {
 public:
  Instant get_next_timeout() const { return groups_[0].nodes[1]; }

  void set_timeout(size_t slot_index, Instant timeout) {
    while (slot_index >= slot_count_) add_level();
    for (size_t index = slot_count_ + slot_index; index > 0; index /= kFanOut) {
      auto& siblings = groups_[index / kFanOut].nodes;
      if (std::exchange(siblings[index % kFanOut], timeout) == timeout) return;
      timeout = std::ranges::min(siblings);
    }
  }

  void prefetch_slot(size_t slot_index) const {
    if (slot_index >= slot_count_) return;
    for (size_t index = slot_count_ + slot_index; index > 0; index /= kFanOut)
      prefetch_bytes(&groups_[index / kFanOut], 1);
  }

  // Clears the earliest timeout, and returns its slot.
  size_t pop_earliest_slot() {
    size_t index = 1;
    while (index < slot_count_) {
      const auto& children = groups_[index].nodes;
      index = kFanOut * index + (std::ranges::min_element(children) - children.begin());
    }
    set_timeout(index - slot_count_, kNever);
    return index - slot_count_;
  }

 private:
  // The children of a node fill one cache line.
  static constexpr size_t kFanOut = 8;
  struct alignas(kFanOut * sizeof(Instant)) Group {
    Group() { nodes.fill(kNever); }
    std::array<Instant, kFanOut> nodes;
  };

  // The tree becomes the first child of a new root.
  void add_level() {
    std::vector<Group> groups(2 * slot_count_);
    groups[0].nodes[1] = groups[1].nodes[0] = get_next_timeout();
    for (size_t width = 1; width < slot_count_; width *= kFanOut)
      std::copy_n(&groups_[width], width, &groups[kFanOut * width]);
    groups_ = std::move(groups);
    slot_count_ *= kFanOut;
  }

  // Node 1 is the root, group n holds the children of node n, and the slots are the nodes from slot_count_ on.
  std::vector<Group> groups_{1};
  size_t slot_count_ = 1;
};

}  // namespace wovenline
