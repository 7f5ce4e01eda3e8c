#pragma once

#include <deque>

#include "common/datagram.h"
#include "net/clocks.h"
#include "net/receive_batch.h"

namespace wovenline::rated_load {

// Emulates a link's whole round trip on the datagrams that arrive at sockets with SO_TIMESTAMP.
class DelayLine {
 public:
  explicit DelayLine(Duration delay) : delay_(delay) {}

  void read_socket(const UdpSocket& socket) {
    do {
      const std::span<const ReceivedDatagram> datagrams = batch_.receive_datagrams(socket);
      const Instant now = read_monotonic_clock();
      const MeshTime wall_time = read_wall_clock();
      for (const ReceivedDatagram& datagram : datagrams) {
        entries_.push_back({now - (wall_time - datagram.kernel_time) + delay_,
                            datagram.source,
                            {datagram.payload.begin(), datagram.payload.end()}});
      }
    } while (batch_.was_full());
  }

  // Calls visitor(source, datagram, due_time) for each datagram that is due.
  void drain_datagrams(Instant now, const auto& visitor) {
    for (; !entries_.empty() && entries_.front().due_time <= now; entries_.pop_front())
      visitor(entries_.front().source, MutableBytes(entries_.front().bytes), entries_.front().due_time);
  }

 private:
  struct Entry {
    Instant due_time;
    NetworkPath source;
    ByteVector bytes;
  };

  const Duration delay_;
  ReceiveBatch batch_{16};
  std::deque<Entry> entries_;
};

}  // namespace wovenline::rated_load
