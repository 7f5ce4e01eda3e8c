#include "lab/emulator/delay_queue.h"

#include <utility>

namespace wovenline {

void DelayQueue::Slot::append_datagram(DelayedDatagram* datagram) {
  datagram->next = nullptr;
  (first == nullptr ? first : last->next) = datagram;
  last = datagram;
}

DelayQueue::DelayQueue(Instant now, size_t capacity)
    : capacity_(capacity), slots_(kSlotCount), next_slot_number_(get_slot_number(now)) {}

DelayedDatagram* DelayQueue::push_datagram(Instant due_time) {
  if (free_datagrams_.empty()) {
    if (pool_.size() == capacity_) return nullptr;
    free_datagrams_.push_back(&pool_.emplace_back());
  }
  DelayedDatagram* datagram = free_datagrams_.back();
  free_datagrams_.pop_back();
  datagram->due_time = due_time;
  slots_[std::max(get_slot_number(due_time), next_slot_number_) % kSlotCount].append_datagram(datagram);
  return datagram;
}

std::vector<DelayedDatagram*>& DelayQueue::pop_due_datagrams(Instant now) {
  due_datagrams_.clear();
  for (; Instant{next_slot_number_ * kSlotDuration} <= now; ++next_slot_number_) {
    Slot& slot = slots_[next_slot_number_ % kSlotCount];
    for (DelayedDatagram* next = std::exchange(slot, {}).first; next != nullptr;) {
      DelayedDatagram* datagram = std::exchange(next, next->next);
      if (get_slot_number(datagram->due_time) <= next_slot_number_) {
        due_datagrams_.push_back(datagram);
      } else {
        slot.append_datagram(datagram);
      }
    }
  }
  free_datagrams_.insert(free_datagrams_.end(), due_datagrams_.begin(), due_datagrams_.end());
  return due_datagrams_;
}

Instant DelayQueue::find_next_due_time(Instant limit) const {
  if (free_datagrams_.size() == pool_.size()) return limit;
  for (int64_t number = next_slot_number_; Instant{number * kSlotDuration} < limit; ++number) {
    if (slots_[number % kSlotCount].first != nullptr) return Instant{number * kSlotDuration};
  }
  return limit;
}

}  // namespace wovenline
