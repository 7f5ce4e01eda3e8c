// One UDP socket of a caller.
#pragma once

#include <memory>
#include <span>

#include "common/datagram.h"

namespace wovenline {

// The buffers belong to the calling thread, so a process can hold thousands of ports. A thread calls flush_datagrams
// before any port that it has sent from is destroyed, or is used by another thread.
class UdpPort {
 public:
  struct Batch {
    // Valid until the thread's next receive_datagrams.
    std::span<const ReceivedDatagram> datagrams;
    bool may_have_more = false;
  };

  // Binds a free port. With the address "::" it also carries IPv4. Throws std::system_error if it cannot bind.
  explicit UdpPort(const IpAddress& ip);
  ~UdpPort();

  int get_fd() const;
  // 0 where the platform does not count the datagrams that overflow a socket's buffer.
  uint64_t get_receive_drop_count() const;
  // Whether the system has disabled the socket for good, as iOS does while the application is suspended.
  bool is_defunct() const { return is_defunct_; }

  Batch receive_datagrams();

  // See DatagramSink.
  static MutableBytes begin_datagram();
  void commit_datagram(const NetworkPath& path, size_t size);
  // Sends what the thread has committed, and returns how many datagrams the kernel has refused since the last call.
  static uint64_t flush_datagrams();

 private:
  // Over a second of a three-layer call, which is more than can still meet its deadline.
  static constexpr int kSocketBufferSize = 512 << 10;
  // A video frame, as a rule.
  static constexpr size_t kReceiveBatchSize = 16;

  struct Socket;
  struct ThreadBuffers;

  std::unique_ptr<Socket> socket_;
  bool is_defunct_ = false;
};

}  // namespace wovenline
