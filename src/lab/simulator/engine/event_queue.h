#pragma once

#include <algorithm>
#include <vector>

#include "common/units.h"

namespace wovenline {

// A time that no simulation reaches.
inline constexpr Duration kEndOfTime = kNever.time_since_epoch();

// Items by time, and by order of insertion at equal times.
template <typename Item>
class EventQueue {
 public:
  void push_item(Duration time, Item item) {
    heap_.push_back({time, next_sequence_++, std::move(item)});
    std::push_heap(heap_.begin(), heap_.end(), IsLater());
  }

  Duration get_next_time() const { return heap_.empty() ? kEndOfTime : heap_.front().time; }

  // Null if the queue is empty.
  const Item* peek_item() const { return heap_.empty() ? nullptr : &heap_.front().item; }

  Item pop_item() {
    std::pop_heap(heap_.begin(), heap_.end(), IsLater());
    Item item = std::move(heap_.back().item);
    heap_.pop_back();
    return item;
  }

 private:
  struct Entry {
    Duration time;
    uint64_t sequence;
    Item item;
  };

  struct IsLater {
    bool operator()(const Entry& first, const Entry& second) const {
      return first.time != second.time ? first.time > second.time : first.sequence > second.sequence;
    }
  };

  std::vector<Entry> heap_;
  uint64_t next_sequence_ = 0;
};

}  // namespace wovenline
