// Holds datagrams until their arrival time: a timing wheel over a pool of buffers. For one thread.
#pragma once

#include <deque>
#include <vector>

#include "common/datagram.h"
#include "common/units.h"

namespace wovenline {

class UdpSocket;

struct DelayedDatagram {
  Instant due_time;
  UdpSocket* socket = nullptr;
  NetworkPath path;
  uint16_t size = 0;
  DelayedDatagram* next = nullptr;
  std::array<uint8_t, kMaxDatagramSize> payload;

  MutableBytes get_payload() { return {payload.data(), size}; }
};

class DelayQueue {
 public:
  // The resolution: a datagram becomes due up to this much after its time, and never before.
  static constexpr Duration kSlotDuration = 32us;

  // capacity is the most datagrams held at once. Their memory is allocated on first use.
  DelayQueue(Instant now, size_t capacity);

  // Returns the datagram for the caller to fill, or null if the queue is full.
  DelayedDatagram* push_datagram(Instant due_time);
  // Returns the datagrams that are due, valid until the next push or pop. A datagram never passes one that was pushed
  // earlier with the same or an earlier due time.
  std::vector<DelayedDatagram*>& pop_due_datagrams(Instant now);
  // No datagram is due before the result, which is at most limit.
  Instant find_next_due_time(Instant limit) const;

 private:
  struct Slot {
    DelayedDatagram* first = nullptr;
    DelayedDatagram* last = nullptr;

    void append_datagram(DelayedDatagram* datagram);
  };

  // One revolution is about 1 s. A longer delay waits in its slot for several revolutions.
  static constexpr int64_t kSlotCount = 1 << 15;

  static int64_t get_slot_number(Instant time) {
    return (time.time_since_epoch() + kSlotDuration - 1us) / kSlotDuration;
  }

  size_t capacity_;
  std::deque<DelayedDatagram> pool_;
  std::vector<DelayedDatagram*> free_datagrams_;
  std::vector<DelayedDatagram*> due_datagrams_;
  std::vector<Slot> slots_;
  // The first slot that has not been popped.
  int64_t next_slot_number_;
};

}  // namespace wovenline
